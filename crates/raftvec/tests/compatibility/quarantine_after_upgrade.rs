//! An override during an upgrade lets no node of either release merge or serve a lost move.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftvec_api::sharding::get_home_shard;
use raftvec_api::{CollectionSpec, ForceRejoinRequest, TenantMoveState};
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use raftvec_server::Quarantine;

use crate::full_stop_upgrade::wait_for_catalog_replica;
use crate::releases::{PREVIOUS_RELEASE, find_release_binary};
use crate::writer::{build_items, build_spec};
use crate::{BINARY, TIMEOUT};

const COLLECTION: &str = "overridden";
const TENANT: &str = "acme";
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);

/// A tenant's move that the disk of its home shard's only replica no longer has.
pub struct LostMove {
    home_index: usize,
    target_index: usize,
}

async fn find_node_index(cluster: &LocalCluster, shard_index: u32) -> Result<usize> {
    for (index, node) in cluster.nodes.iter().enumerate() {
        let replicas = node.get_status().await?.replicas;
        if (replicas.iter())
            .any(|known| known.collection == COLLECTION && known.shard_index == shard_index)
        {
            return Ok(index);
        }
    }
    None.context("no node has the shard")
}

async fn restart_node(node: &mut LocalNode, binary: impl AsRef<Path>) -> Result<()> {
    ensure!(node.terminate().await?.success());
    node.binary = binary.as_ref().to_owned();
    node.start()?;
    node.wait_until_ready().await
}

async fn start_upgraded_node(node: &mut LocalNode) -> Result<()> {
    node.binary = BINARY.into();
    node.start()?;
    wait_for_catalog_replica(node, |replica| replica.phase == "serving").await
}

impl LostMove {
    /// Moves a tenant, and leaves the node of its home shard stopped, with its earlier disk. If
    /// `target_binary` is set, the target's node restarts with it before that.
    pub async fn create(cluster: &mut LocalCluster, target_binary: Option<&str>) -> Result<Self> {
        let spec = CollectionSpec {
            shard_count: 2,
            replication_factor: 1,
            ..build_spec(COLLECTION)
        };
        let client = cluster.connect()?;
        client.create_collection(spec).await?;
        cluster.wait_until_ready().await?;
        let session = client.open_session(COLLECTION).with_timeout(TIMEOUT);
        let session = session.with_tenant(TENANT);
        session.upsert(build_items(0..10, 0, &["v1"])).await?;
        let home_shard = get_home_shard(TENANT, 2);
        let home_index = find_node_index(cluster, home_shard).await?;
        let target_index = find_node_index(cluster, 1 - home_shard).await?;
        cluster.nodes[home_index].kill()?;
        let disk_copy = cluster.nodes[home_index].copy_disk()?;
        cluster.start_nodes()?;
        let finish_move = || async {
            let tenant_move = session.move_tenant(vec![1 - home_shard]).await?;
            ensure!(tenant_move.state() == TenantMoveState::Finished);
            Ok(())
        };
        wait_until(TIMEOUT, finish_move).await?;
        session.upsert(build_items(10..15, 0, &["v1"])).await?;
        if let Some(binary) = target_binary {
            restart_node(&mut cluster.nodes[target_index], binary).await?;
        }
        cluster.nodes[home_index].kill()?;
        cluster.nodes[home_index].restore_disk(&disk_copy)?;
        Ok(Self {
            home_index,
            target_index,
        })
    }

    /// Starts the home shard's node, and overrides the shard with that node's own command.
    pub async fn override_home_shard(&self, cluster: &mut LocalCluster) -> Result<()> {
        if cluster.nodes[self.home_index].get_pid().is_none() {
            cluster.nodes[self.home_index].start()?;
        }
        let node = &cluster.nodes[self.home_index];
        wait_until(TIMEOUT, || async {
            let output = tokio::process::Command::new(&node.binary)
                .args(["cluster", "force-rejoin", "--accept-data-loss"])
                .args(["--collection", COLLECTION])
                .arg(format!("--url=http://{}", node.http_address))
                .output()
                .await?;
            let replicas = node.get_status().await?.replicas;
            let is_serving = replicas.iter().all(|replica| replica.phase == "serving");
            ensure!(!replicas.is_empty() && is_serving, "{output:?}");
            Ok(())
        })
        .await
    }
}

/// Waits until both copies of the lost move are in quarantine, and keeps the newer if `keeps_copy`.
pub async fn check_quarantine(cluster: &LocalCluster, keeps_copy: bool) -> Result<()> {
    let client = cluster.connect()?;
    let fetch_collection = || async {
        let collection = client.fetch_collection(COLLECTION).await?;
        collection.context("the collection is missing")
    };
    let collection = wait_until(TIMEOUT, fetch_collection).await?;
    let quarantine = Quarantine::open(&client, &collection).await?;
    let find_tenant = || async {
        let tenant = quarantine.list_tenants(None).await?.pop();
        (tenant.filter(|tenant| !tenant.reason.is_empty())).context("no tenant is quarantined")
    };
    let copies = wait_until(TIMEOUT, find_tenant).await?.copies;
    assert_eq!(
        Vec::from_iter(copies.iter().map(|copy| copy.get_item_count())),
        [15, 10]
    );
    if keeps_copy {
        let choices = [(TENANT.to_owned(), copies[0].clone())];
        wait_until(TIMEOUT, || async {
            Ok(quarantine.keep_copies(&choices).await?)
        })
        .await?;
        let session = client.open_session(COLLECTION).with_timeout(TIMEOUT);
        assert_eq!(session.with_tenant(TENANT).count(None).await?, 15);
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn override_during_an_upgrade_keeps_both_copies_of_a_lost_move() -> Result<()> {
    let previous_binary = find_release_binary(PREVIOUS_RELEASE)?;
    for is_home_upgraded in [true, false] {
        let mut cluster = LocalCluster::start(ClusterOptions::new(&previous_binary, 3)).await?;
        let target_binary = (!is_home_upgraded).then_some(BINARY);
        let lost_move = LostMove::create(&mut cluster, target_binary).await?;
        if is_home_upgraded {
            cluster.nodes[lost_move.home_index].binary = BINARY.into();
        }
        lost_move.override_home_shard(&mut cluster).await?;
        check_quarantine(&cluster, true).await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn override_without_a_catalog_leader_lets_neither_release_serve_a_lost_move() -> Result<()> {
    let previous_binary = find_release_binary(PREVIOUS_RELEASE)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(&previous_binary, 3)).await?;
    let lost_move = LostMove::create(&mut cluster, Some(BINARY)).await?;
    let home_index = lost_move.home_index;
    start_upgraded_node(&mut cluster.nodes[home_index]).await?;
    for index in (0..3).filter(|&index| index != home_index) {
        cluster.nodes[index].terminate().await?;
    }
    lost_move.override_home_shard(&mut cluster).await?;
    cluster.start_nodes()?;
    for binary in [Path::new(BINARY), &previous_binary] {
        restart_node(&mut cluster.nodes[home_index], binary).await?;
        let session = cluster.connect()?.open_session(COLLECTION);
        let session = session.with_tenant(TENANT).with_timeout(REFUSAL_TIMEOUT);
        let result = session.upsert(build_items(20..21, 0, &["v1"])).await;
        assert!(result.unwrap_err().is_refusal());
    }
    restart_node(&mut cluster.nodes[home_index], BINARY).await?;
    check_quarantine(&cluster, true).await
}

#[tokio::test]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn override_during_an_upgrade_needs_no_missing_node() -> Result<()> {
    let previous_binary = find_release_binary(PREVIOUS_RELEASE)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(&previous_binary, 3)).await?;
    let lost_move = LostMove::create(&mut cluster, Some(BINARY)).await?;
    start_upgraded_node(&mut cluster.nodes[lost_move.home_index]).await?;
    let other_index = 3 - lost_move.home_index - lost_move.target_index;
    cluster.nodes[other_index].terminate().await?;
    let (client, home_shard) = (cluster.connect()?, get_home_shard(TENANT, 2));
    wait_until(TIMEOUT, || async {
        let request = ForceRejoinRequest {
            collection: COLLECTION.into(),
            shard_index: Some(home_shard),
            accept_data_loss: true,
        };
        ensure!(client.force_rejoin(request).await?.replica_count == 1);
        Ok(())
    })
    .await?;
    check_quarantine(&cluster, true).await?;
    cluster.nodes[other_index].binary = BINARY.into();
    cluster.start_nodes()?;
    cluster.wait_until_ready().await
}
