//! An override that loses a move before the cluster version has risen.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftvec_api::sharding::get_home_shard;
use raftvec_api::*;
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use serde_json::json;

use crate::override_during_upgrade::{send_cluster_command, wait_for_catalog_replica};
use crate::releases::{RELEASE_0_2, find_release_binary};
use crate::writer::{build_generation, build_items};
use crate::{BINARY, COLLECTION, TIMEOUT, open_session};

async fn upgrade_node(node: &mut LocalNode) -> Result<()> {
    node.binary = BINARY.into();
    node.restart()?;
    wait_for_catalog_replica(node, |replica| replica.phase == "serving").await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn tenant_whose_move_is_lost_takes_no_write_until_cluster_version_3() -> Result<()> {
    let previous_binary = find_release_binary(RELEASE_0_2.name)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(previous_binary, 3)).await?;
    for node in &cluster.nodes {
        wait_for_catalog_replica(node, |replica| replica.phase == "serving").await?;
    }
    let spec = CollectionSpec {
        name: COLLECTION.into(),
        shard_count: 2,
        replication_factor: 1,
        multi_tenant: true,
        generations: vec![build_generation("v1")],
        ..CollectionSpec::default()
    };
    let client = cluster.connect()?;
    let request = ConfigurePlacementRequest {
        paused: Some(true),
        ..ConfigurePlacementRequest::default()
    };
    wait_until(TIMEOUT, || async {
        Ok(client.configure_placement(request.clone()).await?)
    })
    .await?;
    client.create_collection(spec).await?;
    let mut names = (0..)
        .map(|index| format!("t{index}"))
        .filter(|name| get_home_shard(name, 2) == 0);
    let [moved_name, unmoved_name] = [(); 2].map(|()| names.next().unwrap());
    let moved = open_session(&cluster)?.with_tenant(&moved_name);
    moved.upsert(build_items(0..20, 0, &["v1"])).await?;
    let check_move = async || {
        let tenant_move = moved.move_tenant(vec![1]).await?;
        ensure!(tenant_move.state() == TenantMoveState::Finished);
        Ok(())
    };
    wait_until(TIMEOUT, check_move).await?;

    let mut shard_indexes = Vec::new();
    for node in &cluster.nodes {
        let replicas = node.get_status().await?.replicas;
        shard_indexes.push(replicas.first().map(|replica| replica.shard_index));
    }
    let find_node = |shard_index| {
        let node_index = shard_indexes.iter().position(|&known| known == shard_index);
        node_index.with_context(|| format!("{shard_indexes:?} lacks {shard_index:?}"))
    };
    let (home, target, old) = (find_node(Some(0))?, find_node(Some(1))?, find_node(None)?);
    upgrade_node(&mut cluster.nodes[target]).await?;
    cluster.nodes[home].kill()?;
    cluster.nodes[home].wipe_disk()?;
    upgrade_node(&mut cluster.nodes[home]).await?;

    let body = json!({"collection": COLLECTION, "accept_data_loss": true});
    let check_refusal = async || {
        let response = send_cluster_command(&cluster.nodes[home], "force-rejoin", body.clone());
        let response = response.await?.to_string();
        ensure!(response.contains("needs release 0.3.0"), "{response}");
        Ok(())
    };
    wait_until(TIMEOUT, check_refusal).await?;
    cluster.nodes[old].kill()?;
    let (moved, unmoved) = (
        open_session(&cluster)?.with_tenant(&moved_name),
        open_session(&cluster)?.with_tenant(&unmoved_name),
    );
    let write_after_override = async || {
        send_cluster_command(&cluster.nodes[home], "force-rejoin", body.clone()).await?;
        let session = unmoved.with_timeout(Duration::from_secs(5));
        Ok(session.upsert(build_items(0..5, 0, &["v1"])).await?)
    };
    wait_until(TIMEOUT, write_after_override).await?;
    let session = moved.with_timeout(Duration::from_secs(3));
    assert!(
        session
            .upsert(build_items(20..30, 0, &["v1"]))
            .await
            .is_err()
    );

    upgrade_node(&mut cluster.nodes[old]).await?;
    moved.upsert(build_items(20..30, 0, &["v1"])).await?;
    assert_eq!(moved.count(None).await?, 30);
    assert_eq!(unmoved.count(None).await?, 5);
    Ok(())
}
