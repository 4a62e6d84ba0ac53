//! Nodes and commands on a machine whose disk or log reader hangs, or that has no CA certificates.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_api::{CollectionSpec, GenerationSpec, Item, Metric, Vector};
use raftvec_faults::Preload;
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::BINARY;

const TIMEOUT: Duration = Duration::from_mins(1);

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
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 3))?;
    let mut preloads = Vec::new();
    for node in &mut cluster.nodes {
        let preload = Preload::create(node.data_directory.parent().unwrap())?;
        node.environment = preload.build_environment(&node.data_directory).into();
        preloads.push(preload);
    }
    cluster.start_nodes()?;
    cluster.initialize().await?;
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
