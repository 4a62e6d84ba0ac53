//! Restarts of the whole cluster, service without the catalog, and the operator override.

use std::time::Duration;

use raftvec_api::{Collection, ErrorCode, ForceRejoinRequest};
use tokio::time::sleep;

use crate::test_cluster::{TestCluster, create_spec};
use crate::test_node::DiskImage;

/// Returns 6 nodes after a power loss on all of them. The catalog has 3 voters in 2 racks, and 6
/// voters in 3 racks.
async fn create_cluster_after_power_loss(rack_count: usize) -> (TestCluster, Collection) {
    let mut cluster = TestCluster::new(6, 3, 0);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.config.rack = format!("r{}", index % rack_count);
    }
    cluster.initialize().await;
    let collection = cluster.create_collection("items", 4, 3).await;
    assert!(
        cluster
            .get_process(0)
            .get_node_status()
            .catalog_replica
            .is_some()
    );
    for node in &mut cluster.nodes {
        node.lose_power().await;
    }
    (cluster, collection)
}

async fn force_rejoin(
    cluster: &TestCluster,
    collection: &str,
    accept_data_loss: bool,
) -> raftvec_api::Result<u32> {
    let request = ForceRejoinRequest {
        collection: collection.to_owned(),
        shard_index: None,
        accept_data_loss,
    };
    Ok(cluster
        .get_process(5)
        .force_rejoin(request)
        .await?
        .replica_count)
}

#[tokio::test(start_paused = true)]
async fn cluster_recovers_without_an_operator_after_power_loss_on_all_nodes() {
    let (mut cluster, collection) = create_cluster_after_power_loss(3).await;
    cluster.start_nodes();
    cluster.wait_until_healthy().await;
    cluster.write_to_all_shards(&collection).await;
}

#[tokio::test(start_paused = true)]
async fn shards_without_a_replica_on_a_dead_catalog_node_return_after_power_loss() {
    let (mut cluster, collection) = create_cluster_after_power_loss(2).await;
    cluster.nodes[1..].iter_mut().for_each(|node| node.start());
    sleep(Duration::from_secs(60)).await;
    let mut unaffected_count = 0;
    for (shard_index, placement) in (0..).zip(&collection.shards) {
        let is_unaffected = !placement.node_ids.contains(&1);
        assert_eq!(
            cluster.try_write(&collection, shard_index).await,
            is_unaffected
        );
        assert_eq!(
            cluster.check_reads(&collection, shard_index).await,
            if is_unaffected { 3 } else { 0 }
        );
        unaffected_count += usize::from(is_unaffected);
    }
    assert_eq!(unaffected_count, 2);

    let status = cluster.get_process(5).get_cluster_status().await.unwrap();
    assert_eq!(status.catalog_leader_node_id, None);
    assert!(!status.nodes[0].reachable);
    let waiting = status.nodes[1].catalog_replica.as_ref().unwrap();
    assert!(
        waiting.phase == "rejoining" && waiting.waiting_for.contains("{n000}"),
        "{waiting:?}"
    );

    cluster.start_nodes();
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn node_with_an_empty_disk_becomes_ready_without_the_catalog() {
    let (mut cluster, collection) = create_cluster_after_power_loss(2).await;
    cluster.start_nodes();
    cluster
        .delete_collection(&collection.spec.unwrap().name)
        .await
        .unwrap();
    let collection = cluster.create_collection("items", 2, 3).await;
    cluster.kill_nodes([0, 1]).await;
    cluster.nodes[5]
        .restart_with_disk(DiskImage::create_empty())
        .await;
    cluster
        .wait_until("the node is ready", async || {
            cluster.get_process(5).is_recovered()
        })
        .await;
    assert_eq!(cluster.check_reads(&collection, 1).await, 3);
    assert_eq!(
        cluster
            .get_process(5)
            .fetch_topology()
            .await
            .unwrap_err()
            .code(),
        ErrorCode::Unavailable
    );
}

#[tokio::test(start_paused = true)]
async fn override_names_its_risk_and_lets_the_cluster_replace_the_dead_node() {
    let (mut cluster, collection) = create_cluster_after_power_loss(2).await;
    cluster.nodes[1..].iter_mut().for_each(|node| node.start());
    sleep(Duration::from_secs(5)).await;
    let error = force_rejoin(&cluster, "items", false).await.unwrap_err();
    assert!(error.message.contains("permanently loses"), "{error}");
    assert_eq!(
        force_rejoin(&cluster, "missing", true)
            .await
            .unwrap_err()
            .code(),
        ErrorCode::NotFound
    );

    assert_eq!(force_rejoin(&cluster, "items", true).await, Ok(4));
    cluster.write_to_all_shards(&collection).await;
    assert_eq!(force_rejoin(&cluster, "", true).await, Ok(2));
    cluster.wait_until_healthy().await;
    assert_eq!(force_rejoin(&cluster, "", true).await, Ok(0));

    cluster.start_nodes();
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn override_restores_the_catalog_from_the_copy_on_another_node() {
    let mut cluster = TestCluster::new(6, 6, 0);
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.config.rack.clear());
    cluster.initialize().await;
    cluster.create_collection("temporary", 1, 3).await;
    let collection = cluster.create_collection("items", 1, 3).await;
    cluster.delete_collection("temporary").await.unwrap();
    cluster.kill_nodes(0..3).await;
    for node in &mut cluster.nodes[..3] {
        node.restart_with_disk(DiskImage::create_empty()).await;
    }
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.find_catalog_leader(), None);
    assert_eq!(force_rejoin(&cluster, "", true).await, Ok(3));
    cluster.wait_until_healthy().await;
    assert_eq!(
        cluster
            .get_process(0)
            .fetch_topology()
            .await
            .unwrap()
            .collections,
        [collection]
    );
}

#[tokio::test(start_paused = true)]
async fn node_with_a_cold_replica_serves_but_is_not_ready() {
    let (cluster, _) = TestCluster::start_with_collection(3, 2).await;
    cluster.wait_until_healthy().await;
    let process = cluster.get_process(0);
    let shard = &process.list_replicas()[1];
    for is_cold in [true, false] {
        *shard.machine.is_cold.lock() = is_cold;
        assert!(shard.replica.is_serving());
        assert_eq!([process.is_ready(), process.is_recovered()], [!is_cold; 2]);
    }
}

/// Makes the first replica that node `index` opens during `change` cold, and checks the readiness.
async fn check_new_cold_replica(cluster: &TestCluster, index: usize, change: impl Future) {
    let process = cluster.get_process(index);
    let make_cold = async {
        while process.list_replicas().is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        let shard = process.list_replicas()[0].clone();
        *shard.machine.is_cold.lock() = true;
        shard
    };
    let (_, shard) = tokio::join!(change, make_cold);
    // Once the replica has been warm, the load of a snapshot counts again.
    for (is_cold, is_ready) in [(true, true), (false, true), (true, false)] {
        *shard.machine.is_cold.lock() = is_cold;
        sleep(Duration::from_secs(5)).await;
        assert_eq!([process.is_ready(), process.is_recovered()], [is_ready; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn activation_of_a_cold_collection_leaves_its_nodes_ready() {
    let cluster = TestCluster::start_initialized(3).await;
    let creation = async {
        let (process, spec) = (cluster.get_any_process(), create_spec("items", 1, 3));
        process.create_collection(spec).await.unwrap();
    };
    check_new_cold_replica(&cluster, 1, creation).await;
}

#[tokio::test(start_paused = true)]
async fn promotion_of_a_cold_replica_leaves_its_node_ready() {
    let (cluster, _) = TestCluster::start_with_collection(4, 1).await;
    cluster.wait_until_healthy().await;
    let (spare_indexes, voter_indexes): (Vec<_>, Vec<_>) =
        (0..4).partition(|&index| cluster.get_process(index).list_replicas().is_empty());
    let drain = cluster.drain_node(voter_indexes[0]);
    check_new_cold_replica(&cluster, spare_indexes[0], drain).await;
}

#[tokio::test(start_paused = true)]
async fn catalog_of_five_voters_recovers_when_a_demoted_voter_restores_the_majority() {
    let mut cluster = TestCluster::start_initialized(5).await;
    cluster.kill_nodes([4]).await;
    // The voter is demoted after 15 s, and would be removed after 20 s.
    sleep(Duration::from_secs(18)).await;
    cluster.kill_nodes([2, 3]).await;
    sleep(Duration::from_secs(5)).await;
    cluster.nodes[4].start();
    let is_recovered = async || cluster.count_serving_catalog_replicas() == 3;
    cluster.wait_until("the catalog serves", is_recovered).await;
}
