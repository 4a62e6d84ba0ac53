//! Upgrades a cluster of the previous release one node at a time, under writes.
//!
//! `scripts/test` builds that release and sets `RAFTVEC_RELEASE_DIRECTORY`.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, future};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use raftvec_api::{Error, ErrorCode, MAX_CLUSTER_VERSION};
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use tokio::process::{Child, Command};

use crate::backups::run_directory_command;
use crate::checked_client::CheckedClient;
use crate::contents::Contents;
use crate::releases::{PREVIOUS_CLUSTER_VERSION, PREVIOUS_RELEASE, find_release_binary};
use crate::snapshots::compute_digests;
use crate::versioned_writes::send_versioned_writes;
use crate::writer::{GRAPH_ARGUMENT, GRAPH_TENANT, build_spec, check_indexed, load_tenants};
use crate::{BINARY, COLLECTION, TIMEOUT, check_recall, open_session};

const PROXY_PORT_OFFSET: u16 = 100;
/// Unless something holds it, the version rises within this time.
const HOLD_TIME: Duration = Duration::from_secs(5);
/// A node holds the version for this long after its start.
const START_HOLD_TIME: Duration = Duration::from_secs(30);
const CLIENT_COUNT: u64 = 6;
/// Each client sends this many writes after a node has returned.
const WRITES_PER_STEP: usize = 30;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Kept,
    Empty,
}

struct Upgrade {
    cluster: LocalCluster,
    clients: Vec<CheckedClient>,
    /// It has the previous release until all nodes are upgraded.
    proxy: Child,
    proxy_url: String,
    restart_count: u64,
}

impl Upgrade {
    async fn start(previous_binary: &Path) -> Result<Self> {
        let cluster = LocalCluster::start(ClusterOptions {
            arguments: vec![GRAPH_ARGUMENT.into()],
            ..ClusterOptions::new(previous_binary, 3)
        })
        .await?;
        cluster
            .connect()?
            .create_collection(build_spec(COLLECTION))
            .await?;
        let session = open_session(&cluster)?;
        load_tenants(&session).await?;
        session
            .with_tenant("client-0")
            .declare_tenant_shards(3)
            .await?;
        wait_until(TIMEOUT, || check_indexed(&cluster)).await?;
        let create_client = |seed| CheckedClient::new(&session, format!("client-{seed}"), seed);
        let clients = (0..CLIENT_COUNT)
            .map(create_client)
            .collect::<Result<_>>()?;
        let (proxy, proxy_url) = start_proxy(previous_binary, &cluster).await?;
        let mut upgrade = Self {
            cluster,
            clients,
            proxy,
            proxy_url,
            restart_count: 0,
        };
        upgrade.check_cluster().await?;
        Ok(upgrade)
    }

    /// Restarts one node with `binary`, while the clients use the other nodes.
    async fn replace_node(&mut self, node_index: usize, binary: &Path, disk: Disk) -> Result<()> {
        println!("restarting node_index={node_index} with {binary:?} and disk={disk:?}");
        if disk == Disk::Empty {
            self.trim_logs().await?;
        }
        let mut urls = self.list_urls();
        urls.remove(node_index);
        let session = open_session(&self.cluster)?;
        self.restart_count += 1;
        let (node, is_finished) = (&mut self.cluster.nodes[node_index], AtomicBool::new(false));
        let restart_node = async {
            ensure!(node.terminate().await?.success());
            if disk == Disk::Empty {
                node.wipe_disk()?;
            }
            node.binary = binary.to_owned();
            node.start()?;
            node.wait_until_ready().await?;
            is_finished.store(true, Ordering::Relaxed);
            Ok(())
        };
        let may_continue = |_| !is_finished.load(Ordering::Relaxed);
        tokio::try_join!(
            restart_node,
            send_versioned_writes(&session, PREVIOUS_CLUSTER_VERSION, self.restart_count),
            run_clients(&mut self.clients, &urls, may_continue)
        )?;
        if disk == Disk::Empty {
            let replicas = node.get_status().await?.replicas;
            ensure!(
                replicas.iter().all(|replica| replica.transferred_bytes > 0),
                "{replicas:?}"
            );
        }
        self.check_cluster().await
    }

    /// Afterwards a node with an empty disk needs snapshots that the running releases have written.
    async fn trim_logs(&mut self) -> Result<()> {
        let (client, urls) = (self.cluster.connect()?, self.list_urls());
        for _ in 0..2 {
            run_clients(&mut self.clients, &urls, |write_index| write_index < 3).await?;
            for address in self.cluster.list_grpc_addresses() {
                client.save_snapshots(&address).await?;
            }
        }
        Ok(())
    }

    /// Writes through every node, and then reads each node's own replicas.
    async fn check_cluster(&mut self) -> Result<()> {
        let urls = self.list_urls();
        run_clients(&mut self.clients, &urls, |write_index| {
            write_index < WRITES_PER_STEP
        })
        .await?;
        for node in &self.cluster.connect()?.refresh_topology().await?.nodes {
            let session = open_session(&self.cluster)?.with_read_node(node.id);
            for client in &self.clients {
                retry_during_election(&self.cluster, || client.check_contents(&session)).await?;
            }
            let graph_session = session.with_tenant(GRAPH_TENANT);
            retry_during_election(&self.cluster, || check_recall(&graph_session)).await?;
        }
        check_node_logs(&self.cluster)
    }

    fn list_urls(&self) -> Vec<String> {
        let nodes = self.cluster.nodes.iter();
        nodes
            .map(|node| format!("http://{}", node.http_address))
            .chain([self.proxy_url.clone()])
            .collect()
    }

    async fn check_cluster_version(&self, expected: u32) -> Result<()> {
        let topology = self.cluster.connect()?.refresh_topology().await?;
        ensure!(topology.get_cluster_version() == expected, "{topology:?}");
        Ok(())
    }
}

/// Returns the process and its URL. It uses a port of the first node's IP address.
pub async fn start_proxy(binary: &Path, cluster: &LocalCluster) -> Result<(Child, String)> {
    let mut address = cluster.nodes[0].http_address;
    address.set_port(address.port() + PROXY_PORT_OFFSET);
    let seeds = cluster.list_grpc_addresses().join(",");
    let mut command = Command::new(binary);
    command.args([
        "proxy",
        "--seeds",
        &seeds,
        "--http-addr",
        &address.to_string(),
    ]);
    let proxy = command.env_clear().kill_on_drop(true).spawn()?;
    let (url, client) = (
        format!("http://{address}"),
        reqwest::Client::builder().no_proxy().build()?,
    );
    wait_until(TIMEOUT, async || {
        let response = client.get(format!("{url}/readyz")).send().await?;
        Ok(response.error_for_status().map(drop)?)
    })
    .await?;
    Ok((proxy, url))
}

/// A session with a read node does not retry a read that the node refuses during an election.
/// A refusal without a change of a leader is an error, as is a wrong answer.
async fn retry_during_election<F>(cluster: &LocalCluster, run_check: impl Fn() -> F) -> Result<()>
where
    F: Future<Output = Result<()>>,
{
    let get_code = |error: &anyhow::Error| error.downcast_ref().map(Error::code);
    let run_attempt = || async {
        match run_check().await {
            Err(error) if get_code(&error) == Some(ErrorCode::Unavailable) => Err(error),
            result => Ok(result),
        }
    };
    let change_count = count_leader_changes(cluster)?;
    let refusal = match run_attempt().await {
        Ok(result) => return result,
        Err(refusal) => refusal,
    };
    wait_until(TIMEOUT, run_attempt).await??;
    ensure!(
        count_leader_changes(cluster)? > change_count,
        "a read was refused without an election: {refusal}"
    );
    Ok(())
}

fn count_leader_changes(cluster: &LocalCluster) -> Result<usize> {
    let logs = (cluster.nodes.iter()).map(|node| fs::read_to_string(&node.log_path));
    logs.map(|log| Ok(log?.matches("leader changed").count()))
        .sum()
}

fn check_node_logs(cluster: &LocalCluster) -> Result<()> {
    for node in &cluster.nodes {
        let log = fs::read_to_string(&node.log_path)?;
        let is_problem = |line: &&str| {
            [
                "repairing the replica",
                "is not a valid command",
                "cannot apply",
            ]
            .iter()
            .any(|text| line.contains(text))
        };
        assert_eq!(log.lines().find(is_problem), None, "node {}", node.name);
    }
    Ok(())
}

/// Also fails if the replicas agree only because one was repaired.
pub async fn check_equal_digests(cluster: &LocalCluster, node_indexes: &[usize]) -> Result<()> {
    let contents = Contents::read(cluster).await?;
    let expected = compute_digests(cluster, node_indexes[0], &contents).await?;
    for &node_index in &node_indexes[1..] {
        let digests = compute_digests(cluster, node_index, &contents).await?;
        assert_eq!(digests, expected, "node_index={node_index}");
    }
    check_node_logs(cluster)
}

async fn run_clients(
    clients: &mut [CheckedClient],
    urls: &[String],
    may_continue: impl Fn(usize) -> bool,
) -> Result<()> {
    let run_client = async |client: &mut CheckedClient| {
        for write_index in (0..).take_while(|&write_index| may_continue(write_index)) {
            client
                .write_and_check(&urls[write_index % urls.len()])
                .await?;
        }
        anyhow::Ok(())
    };
    try_join_all(clients.iter_mut().map(&run_client))
        .await
        .map(drop)
}

async fn check_start_is_refused(node: &mut LocalNode, expected_text: &str) -> Result<()> {
    fs::write(&node.log_path, "")?;
    node.start()?;
    let mut get_exit_status = || node.try_wait()?.context("the node still runs");
    let status = wait_until(TIMEOUT, || future::ready(get_exit_status())).await?;
    let log = fs::read_to_string(&node.log_path)?;
    ensure!(
        !status.success() && log.contains(expected_text),
        "{status}: {log}"
    );
    Ok(())
}

async fn run_upgrade(upgrade: &mut Upgrade, previous: &Path) -> Result<()> {
    let current = Path::new(BINARY);
    let backup = tempfile::tempdir()?;
    run_directory_command(
        previous,
        &upgrade.cluster,
        &["backup", COLLECTION],
        backup.path(),
    )
    .await?;
    let backup_contents = Contents::read(&upgrade.cluster).await?;

    for (node_index, binary, disk) in [
        (0, current, Disk::Empty),
        (1, current, Disk::Kept),
        (2, previous, Disk::Empty),
        // A node may go back until the last one is upgraded.
        (1, previous, Disk::Kept),
        (1, current, Disk::Kept),
    ] {
        upgrade.replace_node(node_index, binary, disk).await?;
        upgrade
            .check_cluster_version(PREVIOUS_CLUSTER_VERSION)
            .await?;
    }
    // Both releases take part in this split.
    let session = open_session(&upgrade.cluster)?.with_tenant("client-1");
    session.move_tenant(vec![0, 1, 2]).await?;
    upgrade.check_cluster().await?;
    upgrade.cluster.nodes[2].kill()?;
    let old_disk = upgrade.cluster.nodes[2].copy_disk()?;
    upgrade.cluster.nodes[2].start()?;
    upgrade.cluster.wait_until_ready().await?;
    check_equal_digests(&upgrade.cluster, &[0, 1, 2]).await?;
    upgrade.replace_node(2, current, Disk::Kept).await?;
    // The proxy keeps working, and holds the version.
    let hold_end = Instant::now() + START_HOLD_TIME + HOLD_TIME;
    let urls = [upgrade.proxy_url.clone()];
    run_clients(&mut upgrade.clients, &urls, |_| Instant::now() < hold_end).await?;
    upgrade
        .check_cluster_version(PREVIOUS_CLUSTER_VERSION)
        .await?;
    let warnings = upgrade
        .cluster
        .connect()?
        .get_cluster_status()
        .await?
        .warnings;
    let names_proxy = |warning: &String| warning.contains("a proxy, command or Rust client");
    ensure!(warnings.iter().any(names_proxy), "{warnings:?}");
    upgrade.proxy.kill().await?;
    upgrade.proxy = start_proxy(current, &upgrade.cluster).await?.0;
    upgrade.check_cluster().await?;
    wait_until(TIMEOUT, || {
        upgrade.check_cluster_version(MAX_CLUSTER_VERSION)
    })
    .await?;
    upgrade.check_cluster().await?;

    let node = &mut upgrade.cluster.nodes[2];
    node.terminate().await?;
    node.binary = previous.to_owned();
    let file_error = format!(
        "version={MAX_CLUSTER_VERSION}, supported_version={}",
        PREVIOUS_CLUSTER_VERSION
    );
    let peer_error = format!("the cluster has version {MAX_CLUSTER_VERSION}");
    check_start_is_refused(node, &file_error).await?;
    node.wipe_disk()?;
    check_start_is_refused(node, &peer_error).await?;
    node.restore_disk(&old_disk)?;
    check_start_is_refused(node, &peer_error).await?;
    node.binary = current.to_owned();
    node.start()?;
    node.wait_until_ready().await?;
    upgrade.check_cluster().await?;
    check_equal_digests(&upgrade.cluster, &[0, 1, 2]).await?;

    let arguments = ["backup", COLLECTION];
    let result = run_directory_command(previous, &upgrade.cluster, &arguments, backup.path()).await;
    let message = result.unwrap_err().to_string();
    ensure!(message.contains("use that of release"), "{message}");
    let cluster = &upgrade.cluster;
    cluster.connect()?.delete_collection(COLLECTION).await?;
    let result = run_directory_command(previous, cluster, &["restore"], backup.path()).await;
    let message = result.unwrap_err().to_string();
    ensure!(message.contains("use that of release"), "{message}");
    run_directory_command(current, cluster, &["restore"], backup.path()).await?;
    let contents = Contents::read(cluster).await?;
    contents.assert_same_data(&backup_contents);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn proxy_of_the_previous_release_holds_the_version_from_a_nodes_start() -> Result<()> {
    let previous = find_release_binary(PREVIOUS_RELEASE)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(&previous, 1)).await?;
    let client = cluster.connect()?;
    client.create_collection(build_spec(COLLECTION)).await?;
    let (_proxy, url) = start_proxy(&previous, &cluster).await?;
    cluster.nodes[0].binary = BINARY.into();
    cluster.nodes[0].restart()?;
    cluster.wait_until_ready().await?;
    let mut writer = CheckedClient::new(&open_session(&cluster)?, "acme".into(), 0)?;
    tokio::time::sleep(HOLD_TIME).await;
    writer.write_and_check(&url).await?;
    let version = client.refresh_topology().await?.get_cluster_version();
    assert_eq!(version, PREVIOUS_CLUSTER_VERSION);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn rolling_upgrade_keeps_every_answer_and_then_refuses_the_previous_release() -> Result<()> {
    let previous = find_release_binary(PREVIOUS_RELEASE)?;
    let mut upgrade = Upgrade::start(&previous).await?;
    // A panic prints the nodes' logs.
    run_upgrade(&mut upgrade, &previous).await.unwrap();
    let write_counts = upgrade.clients.iter().map(|client| client.write_count);
    println!("checked {} writes", write_counts.sum::<u64>());
    Ok(())
}
