//! Nodes and commands on a machine with a faulty disk, a blocked log reader or no CA certificates.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_api::sharding::get_home_shard;
use raftvec_api::{CollectionSpec, GenerationSpec, Item, Metric, Vector};
use raftvec_faults::Preload;
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};
use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::{Value, json};

use crate::BINARY;

const TIMEOUT: Duration = Duration::from_mins(1);

async fn start_cluster_with_preloads(node_count: usize) -> Result<(LocalCluster, Vec<Preload>)> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, node_count))?;
    let mut preloads = Vec::new();
    for node in &mut cluster.nodes {
        let preload = Preload::create(node.data_directory.parent().unwrap())?;
        node.environment = preload.build_environment(&node.data_directory).into();
        preloads.push(preload);
    }
    cluster.start_nodes()?;
    cluster.initialize().await?;
    Ok((cluster, preloads))
}

#[tokio::test]
async fn node_serves_and_stops_while_its_standard_error_is_a_full_pipe() -> Result<()> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 1))?;
    let node = &mut cluster.nodes[0];
    let pipe_path = node.log_path.with_extension("pipe");
    mkfifoat(CWD, &pipe_path, Mode::RWXU)?;
    let mut options = File::options();
    options
        .read(true)
        .write(true)
        .custom_flags(libc::O_NONBLOCK);
    let mut pipe = options.open(&pipe_path)?;
    while pipe.write(b"\n").is_ok() {}
    // The cluster reads `log_path` after a failure, and a pipe would block it.
    let log_path = std::mem::replace(&mut node.log_path, pipe_path);
    node.start()?;
    node.log_path = log_path;
    cluster.initialize().await?;
    assert!(cluster.nodes[0].terminate().await?.success());
    Ok(())
}

#[tokio::test]
async fn follower_with_a_hung_disk_is_not_fully_ready() -> Result<()> {
    let (cluster, preloads) = start_cluster_with_preloads(3).await?;
    let client = cluster.connect()?;
    let spec = CollectionSpec {
        name: "a".into(),
        generations: vec![GenerationSpec {
            dimension: 1,
            metric: Metric::Euclidean.into(),
            ..GenerationSpec::default()
        }],
        ..CollectionSpec::default()
    };
    wait_until(TIMEOUT, || async {
        Ok(client.create_collection(spec.clone()).await?)
    })
    .await?;
    cluster.wait_until_ready().await?;
    let replicas = cluster.nodes[0].get_status().await?.replicas;
    let follower_index = usize::from(replicas.iter().any(|replica| replica.is_leader));
    preloads[follower_index].set_disk_conditions(false, 600_000);
    let item = Item {
        id: Some(1.into()),
        vectors: vec![Vector::new("", &[1.0])],
        ..Item::default()
    };
    let (session, follower) = (client.open_session("a"), &cluster.nodes[follower_index]);
    wait_until(TIMEOUT, || async {
        session.upsert(vec![item.clone()]).await?;
        ensure!(!follower.is_ready().await, "the follower is fully ready");
        let response = reqwest::get(format!("http://{}/metrics", follower.http_address)).await?;
        ensure!(
            response
                .text()
                .await?
                .contains("\nraftvec_node_disk_stalled 1\n")
        );
        Ok(())
    })
    .await
}

#[tokio::test]
async fn command_needs_no_system_certificates_for_plain_http() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 1)).await?;
    let node = &cluster.nodes[0];
    let absent_path = node.log_path.with_extension("absent");
    let output = tokio::process::Command::new(BINARY)
        .args([
            "cluster",
            "status",
            &format!("--url=http://{}", node.http_address),
        ])
        .envs(["SSL_CERT_FILE", "SSL_CERT_DIR"].map(|name| (name, &absent_path)))
        .output()
        .await?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn declaration_that_has_applied_is_not_reported_as_refused() -> Result<()> {
    let (cluster, preloads) = start_cluster_with_preloads(2).await?;
    let url = format!("http://{}", cluster.nodes[0].http_address);
    let put_json = async |path: &str, body: Value| {
        let request = reqwest::Client::new().put(format!("{url}{path}"));
        request.json(&body).send().await
    };
    let spec = json!({"vectors": {"size": 1, "distance": "Dot"}, "sharding_method": "custom",
        "shard_number": 2, "replication_factor": 1});
    put_json("/collections/a?timeout=60", spec)
        .await?
        .error_for_status()?;
    // Both tenants have home shard 1, and the declaration selects the emptier shard 0.
    let mut tenants = (0..)
        .map(|index| format!("t{index}"))
        .filter(|name| get_home_shard(name, 2) == 1);
    let upsert = json!({"shard_key": tenants.next(), "points": [{"id": 1, "vector": [1]}]});
    put_json("/collections/a/points?timeout=60", upsert)
        .await?
        .error_for_status()?;
    let replicas = cluster.nodes[0].get_status().await?.replicas;
    let full_index = replicas[0].shard_index as usize;
    preloads[full_index].set_disk_conditions(true, 0);
    let full_tenant = (0..)
        .map(|index| format!("t{index}"))
        .find(|name| get_home_shard(name, 2) == 0);
    wait_until(TIMEOUT, || async {
        // Only a failed write reveals the injected condition.
        let body = json!({"shard_key": full_tenant});
        put_json("/collections/a/shards?timeout=1", body).await?;
        ensure!(cluster.nodes[full_index].get_status().await?.is_disk_full);
        Ok(())
    })
    .await?;
    let path = format!("/raftvec/collections/a/tenants/{}", tenants.next().unwrap());
    let response = put_json(&path, json!({"expected_item_count": 10})).await?;
    assert_eq!(response.status(), 504, "{}", response.text().await?);
    preloads[full_index].set_disk_conditions(false, 0);
    wait_until(TIMEOUT, || async {
        put_json(&path, json!({"expected_item_count": 10}))
            .await?
            .error_for_status()?;
        Ok(())
    })
    .await
}
