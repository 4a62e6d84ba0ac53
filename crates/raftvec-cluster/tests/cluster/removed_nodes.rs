//! Nodes that start while most of the catalog's voters are down, and may have been removed.

use std::time::Duration;

use raftvec_api::{Collection, RecoverClusterRequest, RemoveNodeRequest};
use tokio::time::sleep;

use crate::test_cluster::{TestCluster, create_spec};
use crate::test_node::DiskImage;

const SETTLING_TIME: Duration = Duration::from_secs(15);

/// Nodes 0 to 2 have the catalog. The returned collection's shard is on the first
/// `replication_factor` of nodes 3, 4 and 0.
async fn start_cluster(replication_factor: u32) -> (TestCluster, Collection) {
    let mut cluster = TestCluster::new(5, 3, 0);
    for node in &mut cluster.nodes {
        node.config.rack.clear();
    }
    cluster.initialize().await;
    cluster.create_collection("other", 1, 3).await;
    let collection = cluster
        .create_collection("items", 1, replication_factor)
        .await;
    let voters = &collection.shards[0].node_ids;
    let expected = &[4, 5, 1][..replication_factor as usize];
    assert!(expected.iter().all(|id| voters.contains(id)), "{voters:?}");
    (cluster, collection)
}

async fn remove_nodes(cluster: &TestCluster, names: &[&str]) {
    for &name in names {
        let request = RemoveNodeRequest { name: name.into() };
        cluster.get_process(0).remove_node(request).await.unwrap();
    }
}

/// Checks repeatedly, because a node could serve only briefly after its start.
async fn assert_shard_never_serves(cluster: &mut TestCluster, collection: &Collection) {
    let deadline = tokio::time::Instant::now() + SETTLING_TIME;
    while tokio::time::Instant::now() < deadline {
        assert_eq!(cluster.check_reads(collection, 0).await, 0);
        assert!(!cluster.try_write(collection, 0).await);
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn removed_nodes_that_start_first_do_not_serve_a_deleted_collection() {
    for (replication_factor, is_rebooted) in [(3, false), (3, true), (1, false), (1, true)] {
        let (mut cluster, collection) = start_cluster(replication_factor).await;
        for node in &mut cluster.nodes[3..] {
            match is_rebooted {
                true => node.lose_power().await,
                false => node.kill().await,
            }
        }
        cluster.delete_collection("items").await.unwrap_err();
        remove_nodes(&cluster, &["n003", "n004"]).await;
        cluster.delete_collection("items").await.unwrap();
        cluster.create_collection("items", 1, 3).await;
        cluster.kill_nodes(0..3).await;
        cluster.nodes[3..].iter_mut().for_each(|node| node.start());
        assert_shard_never_serves(&mut cluster, &collection).await;
        cluster.nodes[0].start();
        let message = cluster.nodes[3].wait_for_fatal_error().await;
        assert!(message.contains("was removed"), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn empty_disk_that_copies_a_removed_nodes_catalog_does_not_confirm_it() {
    let (mut cluster, collection) = start_cluster(3).await;
    cluster.kill_nodes(3..5).await;
    cluster.delete_collection("items").await.unwrap_err();
    remove_nodes(&cluster, &["n003", "n004"]).await;
    cluster.delete_collection("items").await.unwrap();
    cluster.kill_nodes(0..3).await;
    cluster.nodes[3..].iter_mut().for_each(|node| node.start());
    cluster.nodes[0]
        .restart_with_disk(DiskImage::create_empty())
        .await;
    assert_shard_never_serves(&mut cluster, &collection).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_waits_for_a_partitioned_node_with_which_a_removed_node_could_serve() {
    for replication_factor in [3, 1] {
        let (mut cluster, collection) = start_cluster(replication_factor).await;
        cluster.kill_nodes([3]).await;
        cluster.isolate_node(4);
        cluster.delete_collection("items").await.unwrap_err();
        remove_nodes(&cluster, &["n003"]).await;
        let creation = cluster
            .get_process(0)
            .create_collection(create_spec("items", 1, 3));
        let error = creation.await.unwrap_err();
        assert!(error.message.contains(r#"["n004"]"#), "{error}");

        cluster.network.unblock_links();
        cluster.delete_collection("items").await.unwrap();
        cluster.kill_nodes(0..3).await;
        cluster.nodes[3].start();
        assert_shard_never_serves(&mut cluster, &collection).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_restart_in_turn_without_the_catalog() {
    for replication_factor in [3, 1] {
        let (mut cluster, collection) = start_cluster(replication_factor).await;
        // Only a node that shares no group with node 3 remains in the second case.
        let (stopped_indexes, restarted_indexes) = match replication_factor {
            3 => (1..3, vec![0, 3, 4]),
            _ => (0..3, vec![3]),
        };
        cluster.kill_nodes(stopped_indexes).await;
        for index in restarted_indexes.repeat(2) {
            cluster.kill_nodes([index]).await;
            cluster.nodes[index].start();
            sleep(SETTLING_TIME).await;
            assert!(cluster.get_process(index).is_ready(), "node {index}");
            assert!(cluster.try_write(&collection, 0).await);
            let answer_count = cluster.check_reads(&collection, 0).await;
            assert_eq!(answer_count, replication_factor as usize);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn recover_command_resumes_nodes_that_restart_without_the_catalog() {
    let (mut cluster, collection) = start_cluster(3).await;
    cluster.kill_nodes(0..5).await;
    cluster.nodes[3..].iter_mut().for_each(|node| node.start());
    sleep(SETTLING_TIME).await;
    let process = cluster.get_process(3);
    assert!(!process.is_ready());
    let outages = process.get_cluster_status().await.unwrap().outages;
    let outage = outages.iter().find(|outage| outage.collection == "items");
    let description = &outage.unwrap().description;
    assert!(description.contains("not been removed"), "{description}");
    let request = RecoverClusterRequest {
        no_disk_restored: true,
        no_former_machine_returns: false,
    };
    process.recover_cluster(request).await.unwrap();
    assert_eq!(cluster.check_reads(&collection, 0).await, 2);
}
