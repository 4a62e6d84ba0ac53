//! Overrides and moves while a node runs whose intact replica the catalog no longer lists.

use std::time::Duration;

use tokio::time::sleep;

use crate::overrides::{SETTLING_TIME, convert_to_indexes, force_rejoin, wipe_nodes};
use crate::read_replicas::get_placement;
use crate::test_cluster::TestCluster;

async fn kill_and_drain_node(cluster: &mut TestCluster, index: usize) {
    sleep(SETTLING_TIME).await;
    cluster.kill_nodes([index]).await;
    cluster.drain_node(index).await;
    sleep(SETTLING_TIME).await;
}

async fn check_shard_override_without_a_catalog_leader(start_count: usize) {
    for voter_index in (0..3).rev() {
        let (mut cluster, collection) = TestCluster::start_with_collection(5, 1).await;
        let former_voter = convert_to_indexes(&collection.shards[0].node_ids)[voter_index];
        kill_and_drain_node(&mut cluster, former_voter).await;
        let voters = convert_to_indexes(&get_placement(&cluster).node_ids);
        wipe_nodes(&mut cluster, &voters).await;
        for _ in 0..start_count {
            cluster.kill_nodes([former_voter]).await;
            cluster.start_nodes();
            sleep(2 * SETTLING_TIME).await;
        }
        assert_eq!(cluster.find_catalog_leader(), None);
        force_rejoin(&cluster, "items").await.unwrap();
        sleep(SETTLING_TIME).await;
        cluster.check_reads(&collection, 0).await;
        force_rejoin(&cluster, "").await.unwrap();
        cluster.wait_until_healthy().await;
        assert_eq!(cluster.check_reads(&collection, 0).await, 3);
        let is_deleted = async || cluster.nodes[former_voter].count_shard_logs() == 0;
        cluster
            .wait_until("the former voter's replica is deleted", is_deleted)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn shard_override_without_a_catalog_leader_keeps_the_log_of_a_former_voter() {
    check_shard_override_without_a_catalog_leader(1).await;
}

/// At its second start, the former voter's stored copy of the catalog omits its replica.
#[tokio::test(start_paused = true)]
async fn shard_override_keeps_the_log_of_a_former_voter_that_has_restarted() {
    check_shard_override_without_a_catalog_leader(2).await;
}

#[tokio::test(start_paused = true)]
async fn catalog_resumes_if_a_former_voter_wins_the_election_after_an_override() {
    // The seed decides which replica wins the election.
    for seed in 0..12 {
        let mut cluster = TestCluster::new(5, 5, seed);
        cluster.initialize().await;
        let former_voter = cluster.find_catalog_leader().unwrap();
        kill_and_drain_node(&mut cluster, former_voter).await;
        let voters = Vec::from_iter((0..5).filter(|&index| {
            let process = cluster.nodes[index].process.as_ref();
            process.is_some_and(|process| process.get_node_status().catalog_replica.is_some())
        }));
        assert_eq!(voters.len(), 3);
        wipe_nodes(&mut cluster, &voters).await;
        cluster.start_nodes();
        sleep(2 * SETTLING_TIME).await;
        force_rejoin(&cluster, "").await.unwrap();
        cluster.wait_until_healthy().await;
        cluster.create_collection("items", 1, 3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn former_voter_keeps_a_replica_that_is_promoted_while_its_deletion_is_queued() {
    let mut cluster = TestCluster::start_initialized(4).await;
    // Its groups have lower ids, so their deletions come first.
    cluster.create_collection("older", 128, 3).await;
    let collection = cluster.create_collection("items", 1, 3).await;
    let voters = convert_to_indexes(&collection.shards[0].node_ids);
    let former_voter = voters[2];
    cluster.kill_nodes([former_voter]).await;
    sleep(SETTLING_TIME).await;
    cluster.delete_collection("older").await.unwrap();
    cluster.drain_node(former_voter).await;
    cluster.start_nodes();
    let node = &cluster.nodes[former_voter];
    node.set_max_fsync_ms(1_000);
    let log_count = node.count_shard_logs();
    let has_started = async || node.count_shard_logs() < log_count;
    cluster.wait_until("a log is deleted", has_started).await;

    cluster.set_draining(former_voter, false).await.unwrap();
    cluster.set_draining(voters[1], true).await.unwrap();
    let is_voter = async || {
        let topology = cluster.get_process(voters[0]).get_topology().unwrap();
        convert_to_indexes(&topology.collections[0].shards[0].node_ids).contains(&former_voter)
    };
    cluster.wait_until("the shard moves back", is_voter).await;
    assert!(node.count_shard_logs() > 1, "the queue is already empty");
    for _ in 0..120_000 {
        assert_ne!(node.count_shard_logs(), 0, "a voter's log is deleted");
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(node.count_shard_logs(), 1);
    cluster.wait_until_healthy().await;
}
