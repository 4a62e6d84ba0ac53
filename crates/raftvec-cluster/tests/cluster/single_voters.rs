//! A rebooted replica whose disk says that it is the only voter.

use std::time::Duration;

use raftvec_api::RecoverClusterRequest;
use tokio::time::sleep;

use crate::read_replicas::{get_placement, set_replica_counts};
use crate::test_cluster::TestCluster;
use crate::test_node::DiskImage;

const SETTLING_TIME: Duration = Duration::from_secs(15);

async fn cut_power(cluster: &mut TestCluster) {
    for node in &mut cluster.nodes {
        node.lose_power().await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_disk_of_a_single_voter_does_not_serve_before_its_peers_start() {
    for is_drained in [false, true] {
        let mut cluster = TestCluster::start_initialized(4).await;
        let collection = cluster.create_collection("items", 1, 1).await;
        let index = collection.shards[0].node_ids[0] as usize - 1;
        let old_disk = cluster.nodes[index].copy_disk();
        if is_drained {
            cluster.drain_node(index).await;
        } else {
            set_replica_counts(&cluster, 3, 0).await;
        }
        cluster.write_to_all_shards(&collection).await;
        cut_power(&mut cluster).await;
        cluster.nodes[index].restart_with_disk(old_disk).await;
        sleep(SETTLING_TIME).await;
        assert_eq!(cluster.check_reads(&collection, 0).await, 0);
        assert!(!cluster.try_write(&collection, 0).await);
        cluster.start_nodes();
        cluster.write_to_all_shards(&collection).await;
        cluster.wait_until_healthy().await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_disk_of_a_single_node_does_not_lead_the_catalog() {
    let mut cluster = TestCluster::start_initialized(1).await;
    let old_disk = cluster.nodes[0].copy_disk();
    for _ in 0..2 {
        let address = cluster.add_node().config.peer_address.clone();
        cluster.restart_first_node_with_join_address(&address).await;
    }
    cluster.start_nodes();
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.count_serving_catalog_replicas(), 3);
    cluster.create_collection("items", 1, 3).await;
    cut_power(&mut cluster).await;
    cluster.nodes[0].restart_with_disk(old_disk).await;
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.find_catalog_leader(), None);
    cluster.start_nodes();
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn recover_command_resumes_a_single_voter_without_the_catalog() {
    let mut cluster = TestCluster::start_initialized(3).await;
    let collection = cluster.create_collection("items", 1, 1).await;
    cut_power(&mut cluster).await;
    cluster.nodes[collection.shards[0].node_ids[0] as usize - 1].start();
    sleep(SETTLING_TIME).await;
    let process = cluster.get_any_process();
    let outages = process.get_cluster_status().await.unwrap().outages;
    let description = &outages.last().unwrap().description;
    assert!(description.contains("cluster recover"), "{outages:?}");
    let request = RecoverClusterRequest {
        no_disk_restored: true,
        no_former_machine_returns: false,
    };
    process.recover_cluster(request).await.unwrap();
    assert_eq!(cluster.check_reads(&collection, 0).await, 1);
}

#[tokio::test(start_paused = true)]
async fn unlisted_old_replica_does_not_replace_a_voter_with_an_empty_disk() {
    let mut cluster = TestCluster::new(5, 3, 0);
    for node in &mut cluster.nodes {
        node.config.rack.clear();
    }
    cluster.initialize().await;
    // The first collection occupies the catalog's nodes.
    cluster.create_collection("other", 1, 3).await;
    let collection = cluster.create_collection("items", 1, 1).await;
    let source = collection.shards[0].node_ids[0] as usize - 1;
    let old_disk = cluster.nodes[source].copy_disk();
    cluster.drain_node(source).await;
    cluster.write_to_all_shards(&collection).await;
    let target = get_placement(&cluster).node_ids[0] as usize - 1;
    assert!(source >= 3 && target >= 3);
    let intact_disk = cluster.nodes[target].copy_disk();
    for index in [source, target] {
        cluster.nodes[index].lose_power().await;
    }
    for (index, disk) in [(source, old_disk), (target, DiskImage::create_empty())] {
        cluster.nodes[index].restart_with_disk(disk).await;
    }
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.check_reads(&collection, 0).await, 0);
    assert!(!cluster.try_write(&collection, 0).await);
    let status = cluster.get_any_process().get_cluster_status().await;
    assert!(status.unwrap().outages[0].needs_operator);

    cluster.nodes[target].lose_power().await;
    cluster.nodes[target].restart_with_disk(intact_disk).await;
    cluster.wait_until_healthy().await;
    let is_deleted = async || cluster.nodes[source].count_shard_logs() == 0;
    cluster
        .wait_until("the old replica is deleted", is_deleted)
        .await;
}
