//! Starts this build on all the disks of a stopped cluster of each release.

use anyhow::{Result, ensure};
use raftvec_api::{ErrorCode, FULL_STOP_UPGRADE_STEP, ForceRejoinRequest, ReplicaStatus};
use raftvec_harness::{LocalCluster, LocalNode, wait_until};
use serde_json::json;

use crate::contents::Contents;
use crate::log_archive::open_log_archive;
use crate::replay::wait_for_current_write_effects;
use crate::upgrade::check_equal_digests;
use crate::version_2::{contains_purged_tenant, wait_until_purged};
use crate::writer::build_items;
use crate::{COLLECTION, TIMEOUT, open_session};

pub async fn wait_for_catalog_replica(
    node: &LocalNode,
    condition: fn(&ReplicaStatus) -> bool,
) -> Result<()> {
    let check_replica = async || {
        let replica = node.get_status().await?.catalog_replica;
        ensure!(replica.as_ref().is_some_and(condition), "{replica:?}");
        Ok(())
    };
    wait_until(TIMEOUT, check_replica).await
}

#[tokio::test]
async fn entries_of_release_0_1_replay_with_equal_digests() -> Result<()> {
    check_replay("0.1.0").await
}

#[tokio::test]
async fn entries_of_release_0_2_replay_with_equal_digests() -> Result<()> {
    check_replay("0.2.0").await
}

#[tokio::test]
async fn entries_of_release_0_3_replay_with_equal_digests() -> Result<()> {
    check_replay("0.3.0").await
}

#[tokio::test]
async fn entries_of_release_0_4_replay_with_equal_digests() -> Result<()> {
    check_replay("0.4.0").await
}

async fn check_replay(release: &str) -> Result<()> {
    let (_directory, mut cluster, expected) = open_log_archive(release)?;
    cluster.start_nodes()?;
    check_upgraded_cluster(&cluster, &expected).await?;
    let replicas = cluster.nodes[0].get_status().await?.replicas;
    let has_replayed = |replica: &ReplicaStatus| replica.transferred_bytes == 0;
    assert!(replicas.iter().all(has_replayed), "{replicas:?}");
    Ok(())
}

async fn check_upgraded_cluster(cluster: &LocalCluster, expected: &Contents) -> Result<()> {
    cluster.wait_until_ready().await?;
    Contents::read(cluster).await?.assert_matches(expected);
    wait_for_current_write_effects(cluster, 1).await?;
    check_equal_digests(cluster, &[0, 1, 2]).await
}

#[tokio::test]
async fn collection_that_release_0_1_deleted_leaves_the_log_files() -> Result<()> {
    let (directory, mut cluster, _) = open_log_archive("0.1.0")?;
    assert!(contains_purged_tenant(directory.path()));
    cluster.start_nodes()?;
    cluster.wait_until_ready().await?;
    wait_until_purged(&cluster).await?;
    assert!(!contains_purged_tenant(directory.path()));
    Ok(())
}

#[tokio::test]
async fn cluster_of_release_0_1_serves_once_its_lost_node_is_replaced() -> Result<()> {
    check_upgrade_with_lost_node("0.1.0").await
}

#[tokio::test]
async fn cluster_of_release_0_2_serves_once_its_lost_node_is_replaced() -> Result<()> {
    check_upgrade_with_lost_node("0.2.0").await
}

#[tokio::test]
async fn cluster_of_release_0_3_serves_once_its_lost_node_is_replaced() -> Result<()> {
    check_upgrade_with_lost_node("0.3.0").await
}

#[tokio::test]
async fn override_ends_an_upgrade_without_the_lost_node() -> Result<()> {
    let (_directory, mut cluster, expected) = open_log_archive("0.3.0")?;
    let nodes = &mut cluster.nodes[..2];
    nodes.iter_mut().try_for_each(LocalNode::start)?;
    for node in nodes.iter() {
        wait_for_catalog_replica(node, |replica| replica.is_blocked_by_rejoin_rule).await?;
    }
    let client = cluster.connect()?;
    wait_until(TIMEOUT, || async {
        for collection in ["", COLLECTION] {
            let request = ForceRejoinRequest {
                collection: collection.into(),
                shard_index: None,
                accept_data_loss: true,
            };
            client.force_rejoin(request).await?;
        }
        for node in &cluster.nodes[..2] {
            ensure!(node.is_ready().await, "{:?}", node.get_status().await?);
        }
        Ok(())
    })
    .await?;
    Contents::read(&cluster).await?.assert_matches(&expected);
    Ok(())
}

async fn check_upgrade_with_lost_node(release: &str) -> Result<()> {
    let (_directory, mut cluster, expected) = open_log_archive(release)?;
    let nodes = &mut cluster.nodes[..2];
    nodes.iter_mut().try_for_each(LocalNode::start)?;
    for node in nodes.iter() {
        wait_for_catalog_replica(node, |replica| replica.is_blocked_by_rejoin_rule).await?;
    }
    let (http, address) = (
        reqwest::Client::builder().no_proxy().build()?,
        nodes[0].http_address,
    );
    // A replica that has not polled yet ignores the command.
    wait_until(TIMEOUT, async || {
        let request = http.post(format!("http://{address}/raftvec/cluster/recover"));
        request
            .json(&json!({"no_disk_restored": true}))
            .send()
            .await?;
        for node in nodes.iter() {
            let status = node.get_status().await?;
            let mut replicas = status.replicas.iter().chain(&status.catalog_replica);
            ensure!(
                replicas.all(|replica| replica.phase == "serving"),
                "{status:?}"
            );
        }
        Ok(())
    })
    .await?;

    assert!(!nodes[0].is_ready().await);
    let session = open_session(&cluster)?.with_tenant("single");
    let result = session.upsert(build_items(0..100, 9, &["v1"])).await;
    let error = result.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unavailable);
    assert!(error.message.contains(FULL_STOP_UPGRADE_STEP), "{error}");
    let url = format!("http://{address}/collections/{COLLECTION}/points/delete");
    let request = http
        .post(url)
        .json(&json!({"shard_key": "single", "filter": {}}));
    let response = request.send().await?;
    assert_eq!(response.status(), 503);
    assert!(response.text().await?.contains(FULL_STOP_UPGRADE_STEP));

    cluster.nodes[2].wipe_disk()?;
    cluster.nodes[2].start()?;
    check_upgraded_cluster(&cluster, &expected).await
}
