//! The write ids of a deleted collection, after faults of its voters.

use std::time::Duration;

use raftvec_api::{ErrorCode, RemoveNodeRequest};
use raftvec_transport::encode_message;
use tokio::time::sleep;

use crate::test_cluster::TestCluster;
use crate::test_node::DiskImage;

/// Simulated time in which a started node deletes its replica and copies the ids.
const COPY_DURATION: Duration = Duration::from_secs(20);

async fn assert_has_all_ids(cluster: &TestCluster, node_index: usize) {
    let process = cluster.get_process(node_index);
    let sets = process.fetch_deleted_writes("items").await.unwrap();
    for value in cluster.acknowledged_values.values().flatten() {
        assert!(sets[0].contains_id(&encode_message(value), 0), "{value}");
    }
}

fn list_voter_indexes(cluster: &TestCluster) -> Vec<usize> {
    let has_replica = |&index: &usize| !cluster.get_process(index).list_replicas().is_empty();
    (0..cluster.nodes.len()).filter(has_replica).collect()
}

#[tokio::test(start_paused = true)]
async fn isolated_voter_that_missed_writes_never_reports_only_its_own_ids() {
    let (mut cluster, collection) = TestCluster::start_with_collection(3, 1).await;
    cluster.kill_nodes([2]).await;
    cluster.write_to_all_shards(&collection).await;
    assert_eq!(cluster.delete_collection("items").await, Ok(true));
    cluster.start_nodes();
    // The partition begins before a message could fetch the other voters' ids.
    let has_saved_ids = || {
        let paths = cluster.nodes[2].list_files("");
        (paths.iter()).any(|path| path.to_string_lossy().contains("deleted-writes-"))
    };
    let wait_for_file = async {
        while !has_saved_ids() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(COPY_DURATION, wait_for_file)
        .await
        .unwrap();
    cluster.isolate_node(2);
    match cluster.get_process(2).fetch_deleted_writes("items").await {
        Ok(_) => assert_has_all_ids(&cluster, 2).await,
        Err(error) => assert_eq!(error.code(), ErrorCode::Unavailable),
    }
    cluster.network.unblock_links();
    cluster.wait_until_healthy().await;
    assert_has_all_ids(&cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn majority_of_voters_has_all_ids() {
    let (mut cluster, collection) = TestCluster::start_with_collection(3, 1).await;
    cluster.kill_nodes([2]).await;
    cluster.write_to_all_shards(&collection).await;
    assert_eq!(cluster.delete_collection("items").await, Ok(true));
    assert_has_all_ids(&cluster, 0).await;
}

#[tokio::test(start_paused = true)]
async fn ids_survive_the_replacement_of_each_disk() {
    let (mut cluster, _) = TestCluster::start_with_collection(3, 1).await;
    assert_eq!(cluster.delete_collection("items").await, Ok(true));
    for index in 0..3 {
        let node = &mut cluster.nodes[index];
        node.restart_with_disk(DiskImage::create_empty()).await;
        sleep(COPY_DURATION).await;
        cluster.wait_until_healthy().await;
    }
    assert_has_all_ids(&cluster, 0).await;
}

#[tokio::test(start_paused = true)]
async fn ids_survive_the_removal_of_all_voters() {
    let mut cluster = TestCluster::start_initialized(4).await;
    cluster.create_collection("items", 1, 1).await;
    let voter_index = list_voter_indexes(&cluster)[0];
    let other_index = (voter_index + 1) % 4;
    assert_eq!(cluster.delete_collection("items").await, Ok(true));
    cluster.drain_node(voter_index).await;
    sleep(COPY_DURATION).await;
    cluster.kill_nodes([voter_index]).await;
    let name = cluster.nodes[voter_index].config.name.clone();
    let process = cluster.get_process(other_index);
    process
        .remove_node(RemoveNodeRequest { name })
        .await
        .unwrap();
    assert_has_all_ids(&cluster, other_index).await;
}
