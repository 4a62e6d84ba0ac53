//! Replacement of replicas, changes of the node set, and leadership.

use std::time::Duration;

use raftvec_api::{ErrorCode, RemoveNodeRequest};
use raftvec_transport::encode_message;
use tokio::time::sleep;

use crate::test_cluster::{REPLACE_DELAY, TestCluster};
use crate::test_node::{DiskImage, Process};

fn count_shard_leaders(process: &Process) -> usize {
    process
        .get_node_status()
        .replicas
        .iter()
        .filter(|replica| replica.is_leader)
        .count()
}

#[tokio::test(start_paused = true)]
async fn replicas_of_a_dead_catalog_leader_are_replaced_only_after_the_delay() {
    let (mut cluster, collection) = TestCluster::start_with_collection(4, 4).await;
    for _ in 0..2 {
        cluster.write_to_all_shards(&collection).await;
        for process in cluster.list_processes() {
            process.save_snapshots().await.unwrap();
        }
    }
    cluster.kill_nodes(cluster.find_catalog_leader()).await;
    let topology = cluster.get_any_process().get_topology();
    sleep(REPLACE_DELAY - Duration::from_secs(1)).await;
    assert_eq!(cluster.get_any_process().fetch_topology().await, topology);

    cluster.wait_until_healthy().await;
    assert_eq!(cluster.count_serving_catalog_replicas(), 3);
    cluster.kill_nodes(cluster.find_catalog_leader()).await;
    cluster.write_to_all_shards(&collection).await;
    cluster.start_nodes();
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn repair_continues_on_another_node_when_its_target_dies() {
    let (mut cluster, _) = TestCluster::start_with_collection(8, 1).await;
    cluster.kill_nodes([2]).await;
    // The leader still counts the next target as live when the delay ends.
    sleep(REPLACE_DELAY - Duration::from_millis(700)).await;
    cluster.kill_nodes([3]).await;
    let has_move_to_dead_node = async || {
        let moves = cluster
            .get_any_process()
            .get_cluster_status()
            .await
            .unwrap()
            .moves;
        moves
            .iter()
            .any(|replica_move| replica_move.target_node_id == 4)
    };
    cluster
        .wait_until("a move to the dead node starts", has_move_to_dead_node)
        .await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn added_nodes_receive_replicas_and_leaderships() {
    let (mut cluster, _) = TestCluster::start_with_collection(3, 10).await;
    cluster.add_node().start();
    cluster.add_node().start();
    let is_balanced =
        |process: &Process| process.list_replicas().len() == 6 && count_shard_leaders(process) == 2;
    cluster
        .wait_until("the nodes are balanced", async || {
            cluster.list_processes().all(is_balanced)
        })
        .await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn drained_node_is_removed_and_its_id_is_not_reused() {
    let (mut cluster, _) = TestCluster::start_with_collection(4, 4).await;
    cluster.create_collection("unreplicated", 4, 1).await;
    let request = RemoveNodeRequest {
        name: "n001".to_owned(),
    };
    let error = cluster
        .get_process(0)
        .remove_node(request.clone())
        .await
        .unwrap_err();
    assert!(error.message.contains("drain it"), "{error}");

    cluster.drain_node(1).await;
    cluster
        .wait_until("its logs are deleted", async || {
            cluster.nodes[1].count_shard_logs() == 0
        })
        .await;
    assert_eq!(
        cluster.set_draining(2, true).await.unwrap_err().code(),
        ErrorCode::FailedPrecondition
    );
    let old_disk = cluster.nodes[1].copy_disk();
    cluster.get_process(0).remove_node(request).await.unwrap();
    assert!(
        cluster.nodes[1]
            .wait_for_fatal_error()
            .await
            .contains("was removed")
    );
    cluster.nodes[1].restart_with_disk(old_disk).await;
    assert!(
        cluster.nodes[1]
            .wait_for_fatal_error()
            .await
            .contains("was removed")
    );

    cluster.nodes[1]
        .restart_with_disk(DiskImage::create_empty())
        .await;
    cluster.wait_until_healthy().await;
    assert_eq!(cluster.get_process(1).get_node_id(), Some(5));
}

#[tokio::test(start_paused = true)]
async fn cancelled_drain_returns_replicas_to_the_node() {
    let (cluster, _) = TestCluster::start_with_collection(5, 5).await;
    cluster.drain_node(0).await;
    cluster
        .wait_until("the catalog has shrunk", async || {
            cluster.count_serving_catalog_replicas() == 3
        })
        .await;
    cluster.set_draining(0, false).await.unwrap();
    let is_restored = async || {
        cluster.get_process(0).list_replicas().len() == 3
            && cluster.count_serving_catalog_replicas() == 5
    };
    cluster
        .wait_until("the node has its share", is_restored)
        .await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn shutdown_transfers_leadership_and_a_restart_regains_it() {
    let (mut cluster, _) = TestCluster::start_with_collection(3, 6).await;
    let index = cluster.find_catalog_leader().unwrap();
    cluster.get_process(index).shutdown().await;
    cluster.kill_nodes([index]).await;
    assert_eq!(
        cluster
            .list_processes()
            .map(count_shard_leaders)
            .sum::<usize>(),
        6
    );
    assert!(cluster.find_catalog_leader().is_some());

    cluster.start_nodes();
    let is_balanced = async || {
        cluster
            .list_processes()
            .all(|process| count_shard_leaders(process) == 2)
    };
    cluster
        .wait_until("leaders are balanced", is_balanced)
        .await;
}

#[tokio::test(start_paused = true)]
async fn diverged_leader_or_follower_is_rebuilt() {
    let (mut cluster, collection) = TestCluster::start_with_collection(3, 1).await;
    for index in 0..3 {
        cluster.write_to_all_shards(&collection).await;
        cluster.wait_until_healthy().await;
        let shard = cluster
            .get_process(index)
            .get_replica(&collection.uuid, 0)
            .unwrap();
        let expected = shard.machine.list_values();
        shard.machine.corrupt_first_value();
        cluster
            .wait_until("the replica is rebuilt", async || {
                shard.machine.list_values() == expected
            })
            .await;
    }
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn repair_waits_for_enough_memory_but_a_node_always_recovers_its_own_replica() {
    let mut cluster = TestCluster::new(4, 3, 0);
    for node in &mut cluster.nodes {
        // Enough for an empty replica. The reported capacity is rounded down to 0.
        node.memory_bytes = 1 << 20;
    }
    cluster.initialize().await;
    cluster.create_collection("items", 1, 3).await;
    let mut processes = cluster.list_processes();
    let leader = processes
        .position(|process| count_shard_leaders(process) == 1)
        .unwrap();
    drop(processes);
    let replica = cluster.get_process(leader).list_replicas()[0]
        .replica
        .clone();
    let padded_command = encode_message(&(0_u64, vec![0_u8; 3 << 20]));
    replica
        .propose(padded_command, REPLACE_DELAY)
        .await
        .unwrap();

    for has_spare_node in [false, true] {
        cluster.kill_nodes([leader]).await;
        sleep(2 * REPLACE_DELAY).await;
        let catalog_leader = cluster.get_process(cluster.find_catalog_leader().unwrap());
        let status = catalog_leader.get_node_status().catalog_replica.unwrap();
        assert!(status.waiting_for.contains("enough memory"), "{status:?}");
        assert_eq!(
            cluster
                .list_processes()
                .flat_map(Process::list_replicas)
                .count(),
            2
        );
        if has_spare_node {
            cluster.add_node().start();
        } else {
            cluster.nodes[leader]
                .restart_with_disk(DiskImage::create_empty())
                .await;
        }
        cluster.wait_until_healthy().await;
    }
}
