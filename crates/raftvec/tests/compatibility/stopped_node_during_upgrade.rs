//! Upgrades in which one node keeps the version from rising: it is stopped, or lacks a join address.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftvec_api::{CLUSTER_VERSION_3, MAX_CLUSTER_VERSION};
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::full_stop_upgrade::wait_for_catalog_replica;
use crate::log_archive::open_log_archive;
use crate::releases::{PREVIOUS_CLUSTER_VERSION, PREVIOUS_RELEASE, find_release_binary};
use crate::{BINARY, TIMEOUT};

/// Longer than the catalog leader keeps a heartbeat.
const OBSERVATION_TIME: Duration = Duration::from_secs(4);

async fn find_catalog_leader(nodes: &[LocalNode]) -> Result<usize> {
    let mut leader_index = None;
    for (index, node) in nodes.iter().enumerate() {
        let replica = node.get_status().await?.catalog_replica;
        leader_index =
            leader_index.or(replica.and_then(|replica| replica.is_leader.then_some(index)));
    }
    leader_index.context("the catalog has no leader")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn version_stays_while_an_upgraded_node_is_stopped() -> Result<()> {
    let previous_binary = find_release_binary(PREVIOUS_RELEASE)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(previous_binary, 4)).await?;
    let client = cluster.connect()?;
    let check_version = async |expected| {
        let version = client.refresh_topology().await?.get_cluster_version();
        ensure!(version == expected, "cluster_version={version}");
        Ok(())
    };
    let nodes = &mut cluster.nodes;
    for node in &mut nodes[..3] {
        node.binary = BINARY.into();
        node.restart()?;
        wait_for_catalog_replica(node, |replica| replica.phase == "serving").await?;
    }
    let leader_index = wait_until(TIMEOUT, || find_catalog_leader(nodes)).await?;
    let stopped_index = (leader_index + 1) % 3;
    sleep(OBSERVATION_TIME / 2).await;
    nodes[stopped_index].kill()?;
    nodes[3].binary = BINARY.into();
    nodes[3].restart()?;
    sleep(OBSERVATION_TIME).await;
    wait_until(TIMEOUT, || check_version(PREVIOUS_CLUSTER_VERSION)).await?;
    nodes[stopped_index].start()?;
    wait_until(TIMEOUT, || check_version(MAX_CLUSTER_VERSION)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_with_one_join_address_warns_and_keeps_its_version() -> Result<()> {
    const WARNING: &str = "lists no other node";
    let (_directory, mut cluster, _) = open_log_archive("0.3.0")?;
    for node in &mut cluster.nodes {
        node.join_addresses.truncate(1);
    }
    cluster.start_nodes()?;
    for node in &cluster.nodes {
        wait_for_catalog_replica(node, |replica| replica.phase == "serving").await?;
    }
    // The catalog leader has every node's heartbeat by then.
    sleep(OBSERVATION_TIME).await;
    cluster.add_node()?.start()?;
    wait_until(TIMEOUT, || async {
        let reason = cluster.nodes[3].get_status().await?.waiting_for;
        ensure!(reason.contains(WARNING), "{reason}");
        Ok(())
    })
    .await?;
    let client = cluster.connect()?;
    let check_topology = async |expected| {
        let topology = client.refresh_topology().await?;
        let actual = (topology.get_cluster_version(), topology.nodes.len());
        ensure!(
            actual == expected,
            "(cluster_version, node_count)={actual:?}"
        );
        Ok(())
    };
    check_topology((CLUSTER_VERSION_3, 3)).await?;
    let join_address = cluster.nodes[1].peer_address;
    let first_node = &mut cluster.nodes[0];
    assert!(first_node.get_status().await?.warnings[0].contains(WARNING));
    assert!(std::fs::read_to_string(&first_node.log_path)?.contains(WARNING));

    first_node.join_addresses.push(join_address);
    first_node.restart()?;
    wait_until(TIMEOUT, || check_topology((MAX_CLUSTER_VERSION, 4))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn version_stays_while_the_only_join_address_may_be_an_alias() -> Result<()> {
    let (_directory, mut cluster, _) = open_log_archive("0.3.0")?;
    let alias = TcpListener::bind((cluster.nodes[0].peer_address.ip(), 0)).await?;
    cluster.nodes[0].join_addresses = vec![alias.local_addr()?];
    cluster.start_nodes()?;
    for node in &cluster.nodes {
        wait_for_catalog_replica(node, |replica| replica.phase == "serving").await?;
    }
    let (client, node) = (cluster.connect()?, &cluster.nodes[0]);
    let check_warning = async |expected_text| {
        sleep(OBSERVATION_TIME).await;
        let version = client.refresh_topology().await?.get_cluster_version();
        assert_eq!(version, CLUSTER_VERSION_3);
        let warnings = node.get_status().await?.warnings;
        ensure!(
            warnings
                .iter()
                .any(|warning| warning.contains(expected_text)),
            "{warnings:?}"
        );
        Ok(())
    };
    wait_until(TIMEOUT, || check_warning("no other node has answered")).await?;
    let peer_address = node.peer_address;
    tokio::spawn(async move {
        while let Ok((mut source, _)) = alias.accept().await {
            tokio::spawn(async move {
                let mut target = TcpStream::connect(peer_address).await?;
                tokio::io::copy_bidirectional(&mut source, &mut target).await
            });
        }
    });
    wait_until(TIMEOUT, || check_warning("lists no other node")).await
}
