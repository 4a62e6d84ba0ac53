//! Read replicas, from the measured load to Raft's membership.

use std::time::Duration;

use raftvec_api::{ConfigurePlacementRequest, ErrorCode, ShardPlacement};
use tokio::time::sleep;

use crate::test_cluster::TestCluster;
use crate::test_node::DiskImage;

pub fn get_placement(cluster: &TestCluster) -> ShardPlacement {
    cluster
        .get_any_process()
        .get_topology()
        .unwrap()
        .collections[0]
        .shards[0]
        .clone()
}

fn create_request(voter_count: u32, read_replica_count: u32) -> ConfigurePlacementRequest {
    ConfigurePlacementRequest {
        collection: "items".to_owned(),
        replication_factor: Some(voter_count),
        min_read_replicas: Some(read_replica_count),
        ..Default::default()
    }
}

pub async fn set_replica_counts(cluster: &TestCluster, voter_count: u32, read_replica_count: u32) {
    let request = create_request(voter_count, read_replica_count);
    cluster
        .get_any_process()
        .configure_placement(request)
        .await
        .unwrap();
    let has_counts = async || {
        let placement = get_placement(cluster);
        (
            placement.node_ids.len(),
            placement.read_replica_node_ids.len(),
        ) == (voter_count as usize, read_replica_count as usize)
    };
    cluster
        .wait_until("the shard has its replicas", has_counts)
        .await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn read_replicas_follow_the_measured_load() {
    let (mut cluster, collection) = TestCluster::start_with_collection(6, 1).await;
    for _ in 0..30 {
        let shards = Vec::from_iter(
            cluster
                .list_processes()
                .flat_map(|process| process.list_replicas()),
        );
        for shard in &shards {
            let mut totals = shard.machine.read_totals.lock();
            totals.cpu_time += Duration::from_secs(2) / shards.len() as u32;
            totals.read_count += 6_000 / shards.len() as u64;
        }
        cluster.write_to_all_shards(&collection).await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(get_placement(&cluster).read_replica_node_ids.len(), 3);
    assert_eq!(cluster.check_reads(&collection, 0).await, 6);
    let status = cluster
        .get_any_process()
        .get_cluster_status()
        .await
        .unwrap();
    let replicas = status.nodes.iter().flat_map(|node| &node.replicas);
    let [(tenant, load)] = raftvec_api::list_busiest_tenants(replicas, 5)[..] else {
        panic!("{status:?}");
    };
    assert_eq!(tenant, ("items", "hot"));
    assert!((1.5..2.5).contains(&load.cpu_cores), "{load:?}");

    sleep(Duration::from_mins(20)).await;
    cluster.wait_until_healthy().await;
    assert!(get_placement(&cluster).read_replica_node_ids.is_empty());
    assert_eq!(
        cluster
            .nodes
            .iter()
            .map(|node| node.count_shard_logs())
            .sum::<usize>(),
        3
    );
    let status = cluster
        .get_any_process()
        .get_cluster_status()
        .await
        .unwrap();
    let reasons = status
        .nodes
        .iter()
        .flat_map(|node| &node.recent_moves)
        .map(|moved| &*moved.reason);
    assert_eq!(
        Vec::from_iter(reasons),
        [["high_read_load"; 3], ["low_read_load"; 3]].concat()
    );
}

#[tokio::test(start_paused = true)]
async fn read_replicas_recover_and_never_block_the_voters() {
    let (mut cluster, collection) = TestCluster::start_with_collection(7, 1).await;
    set_replica_counts(&cluster, 3, 2).await;
    let placement = get_placement(&cluster);
    let get_index = |&node_id: &u64| node_id as usize - 1;
    let read_indexes = Vec::from_iter(placement.read_replica_node_ids.iter().map(get_index));

    cluster.nodes[read_indexes[0]]
        .restart_with_disk(DiskImage::create_empty())
        .await;
    cluster.write_to_all_shards(&collection).await;
    cluster.wait_until_healthy().await;

    cluster.kill_nodes(read_indexes.clone()).await;
    for index in placement.node_ids.iter().map(get_index) {
        cluster.nodes[index].lose_power().await;
    }
    for index in placement.node_ids.iter().map(get_index) {
        cluster.nodes[index].start();
    }
    cluster.write_to_all_shards(&collection).await;
    let are_replaced = async || {
        let node_ids = get_placement(&cluster).read_replica_node_ids;
        node_ids.len() == 2
            && node_ids
                .iter()
                .all(|node_id| !read_indexes.contains(&get_index(node_id)))
    };
    cluster
        .wait_until("the read replicas are replaced", are_replaced)
        .await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn replication_factor_changes_without_losing_a_write() {
    let (mut cluster, collection) = TestCluster::start_with_collection(5, 1).await;
    for (voter_count, read_replica_count) in [(3, 2), (5, 0), (1, 1), (3, 0)] {
        set_replica_counts(&cluster, voter_count, read_replica_count).await;
        cluster.write_to_all_shards(&collection).await;
    }
    let unknown_collection = ConfigurePlacementRequest {
        collection: "other".to_owned(),
        paused: Some(true),
        ..create_request(3, 0)
    };
    for (request, code) in [
        (create_request(0, 0), ErrorCode::InvalidArgument),
        (create_request(3, u32::MAX), ErrorCode::FailedPrecondition),
        (unknown_collection, ErrorCode::NotFound),
    ] {
        let error = cluster
            .get_process(0)
            .configure_placement(request)
            .await
            .unwrap_err();
        assert_eq!(error.code(), code, "{error}");
    }
    assert!(!cluster.get_process(0).is_balancing_paused());
}

#[tokio::test(start_paused = true)]
async fn restarted_node_opens_its_read_replicas_once_its_voters_serve() {
    let (mut cluster, _) = TestCluster::start_with_collection(4, 4).await;
    set_replica_counts(&cluster, 3, 1).await;
    let list_roles = |cluster: &TestCluster| {
        let replicas = cluster.get_process(3).get_node_status().replicas;
        let read_replica_count = replicas
            .iter()
            .filter(|replica| replica.is_read_replica)
            .count();
        (replicas.len() - read_replica_count, read_replica_count)
    };
    assert_eq!(list_roles(&cluster), (3, 1));

    cluster.kill_nodes([3]).await;
    cluster.isolate_node(3);
    cluster.start_nodes();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(list_roles(&cluster), (3, 0));
    assert!(cluster.get_process(3).get_node_status().is_purging);
    cluster.network.unblock_links();
    cluster.wait_until_healthy().await;
    assert_eq!(list_roles(&cluster), (3, 1));
}
