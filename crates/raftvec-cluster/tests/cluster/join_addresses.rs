//! A node whose `--join` lists no other node.

use std::time::Duration;

use raftvec_api::ErrorCode;
use raftvec_transport::Service;
use tokio::time::sleep;

use crate::test_cluster::TestCluster;
use crate::test_node::DiskImage;

const MESSAGE: &str = "the --join of node \"n000\" lists no other node";
const SETTLING_TIME: Duration = Duration::from_secs(15);
const ALIAS: &str = "alias:1";
/// No address, the first node's own address, and another name for it.
const OWN_ADDRESS_LISTS: [&[&str]; 3] = [&[], &["host0:1"], &["host0:1", ALIAS]];

async fn restart_first_node(cluster: &mut TestCluster, join_addresses: &[&str]) {
    let node = &mut cluster.nodes[0];
    node.kill().await;
    node.config.join_addresses = join_addresses.iter().map(ToString::to_string).collect();
    node.start();
    let handler = node.get_process().get_handler(Service::Cluster);
    (cluster.network).register_handler(ALIAS, Service::Cluster, handler);
}

#[tokio::test(start_paused = true)]
async fn init_of_several_nodes_is_refused_if_one_lists_no_other() {
    for join_addresses in OWN_ADDRESS_LISTS {
        let mut cluster = TestCluster::new(3, 1, 0);
        restart_first_node(&mut cluster, join_addresses).await;
        cluster.start_nodes();
        let error = cluster.get_process(1).init_cluster().await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::FailedPrecondition);
        assert!(error.message.contains(MESSAGE), "{error}");

        restart_first_node(&mut cluster, &["host1:1"]).await;
        cluster.initialize().await;
        cluster.kill_nodes(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn init_on_an_empty_disk_creates_no_second_cluster_while_the_others_are_down() {
    let mut cluster = TestCluster::new(3, 2, 0);
    cluster.initialize().await;
    for index in 0..3 {
        cluster.kill_nodes(0..3).await;
        let (node, disk) = (&mut cluster.nodes[index], DiskImage::create_empty());
        node.restart_with_disk(disk).await;
        let error = node.get_process().init_cluster().await.unwrap_err();
        assert!(error.message.contains("every join address"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn single_node_grows_only_with_a_join_address_that_exposes_its_old_disk() {
    for join_addresses in OWN_ADDRESS_LISTS {
        let (mut cluster, collection) = TestCluster::start_with_collection(1, 1).await;
        assert!(cluster.get_process(0).get_node_status().warnings.is_empty());
        restart_first_node(&mut cluster, join_addresses).await;
        sleep(SETTLING_TIME).await;
        let old_disk = cluster.nodes[0].copy_disk();
        cluster.add_node().start();
        cluster.add_node().start();
        sleep(SETTLING_TIME).await;
        let status = cluster.get_process(0).get_cluster_status().await.unwrap();
        assert_eq!(status.nodes.len(), 1);
        assert!(status.warnings[0].contains(MESSAGE), "{status:?}");
        let reason = cluster.get_process(1).get_node_status().waiting_for;
        assert!(reason.contains(MESSAGE), "{reason}");

        restart_first_node(&mut cluster, &["host0:1", "host1:1"]).await;
        sleep(SETTLING_TIME).await;
        assert_eq!(cluster.count_serving_catalog_replicas(), 3);
        crate::read_replicas::set_replica_counts(&cluster, 3, 0).await;
        cluster.write_to_all_shards(&collection).await;
        for node in &mut cluster.nodes {
            node.lose_power().await;
        }
        cluster.nodes[0].restart_with_disk(old_disk).await;
        sleep(SETTLING_TIME).await;
        assert_eq!(cluster.check_reads(&collection, 0).await, 0);
        assert!(!cluster.try_write(&collection, 0).await);
        cluster.start_nodes();
        cluster.write_to_all_shards(&collection).await;
        cluster.wait_until_healthy().await;
        cluster.kill_nodes(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn member_that_lists_no_other_node_exits() {
    let (mut cluster, _) = TestCluster::start_with_collection(3, 1).await;
    for join_addresses in OWN_ADDRESS_LISTS {
        restart_first_node(&mut cluster, join_addresses).await;
        let message = cluster.nodes[0].wait_for_fatal_error().await;
        assert!(message.contains(MESSAGE), "{message}");
    }
    restart_first_node(&mut cluster, &["host2:1"]).await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn member_whose_alias_answers_late_warns_and_survives_the_failure_of_another() {
    let (mut cluster, collection) = TestCluster::start_with_collection(3, 1).await;
    restart_first_node(&mut cluster, &["late-alias:1"]).await;
    sleep(SETTLING_TIME).await;
    let handler = cluster.get_process(0).get_handler(Service::Cluster);
    (cluster.network).register_handler("late-alias:1", Service::Cluster, handler);
    sleep(SETTLING_TIME).await;
    let warnings = cluster.get_process(0).get_node_status().warnings;
    assert!(warnings[0].contains(MESSAGE), "{warnings:?}");
    for index in [1, 2] {
        cluster.nodes[index].kill().await;
        sleep(SETTLING_TIME).await;
        cluster.write_to_all_shards(&collection).await;
        cluster.start_nodes();
        cluster.wait_until_healthy().await;
    }
}
