//! `cluster init`, and nodes that join later.

use std::time::Duration;

use futures::future::join_all;
use raftvec_api::ErrorCode;
use tokio::time::sleep;

use crate::test_cluster::TestCluster;
use crate::test_node::DiskImage;

#[tokio::test(start_paused = true)]
async fn nodes_wait_for_init_and_a_repeated_init_changes_nothing() {
    let mut cluster = TestCluster::new(3, 3, 0);
    cluster.start_nodes();
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.list_processes().all(|process| !process.is_ready()));
    let error = cluster.get_process(0).get_topology().unwrap_err();
    assert!(error.message.contains("raftvec cluster init"), "{error}");

    let first = cluster.get_process(2).init_cluster().await.unwrap();
    assert!(cluster.list_processes().all(|process| process.is_ready()));
    assert_eq!(cluster.count_serving_catalog_replicas(), 3);
    let second = cluster.get_process(1).init_cluster().await.unwrap();
    assert_eq!(
        (first.already_initialized, second.already_initialized),
        (false, true)
    );
    assert_eq!(first.topology, second.topology);
}

#[tokio::test(start_paused = true)]
async fn concurrent_inits_create_one_cluster() {
    for join_address_count in [2, 3, 6] {
        let mut cluster = TestCluster::new(6, join_address_count, 0);
        cluster.start_nodes();
        let responses = join_all(
            cluster
                .list_processes()
                .map(|process| process.init_cluster()),
        )
        .await;
        let responses: Vec<_> = responses.into_iter().map(Result::unwrap).collect();
        assert_eq!(
            responses
                .iter()
                .filter(|response| !response.already_initialized)
                .count(),
            1
        );
        cluster.wait_until_healthy().await;
        assert_eq!(
            cluster.get_process(5).get_topology().unwrap().nodes.len(),
            6
        );
        assert_eq!(cluster.count_serving_catalog_replicas(), 6);
        cluster.kill_nodes(0..6).await;
    }
}

#[tokio::test(start_paused = true)]
async fn init_on_empty_disks_is_refused_while_a_join_address_is_down() {
    let mut cluster = TestCluster::start_initialized(3).await;
    cluster.kill_nodes(0..3).await;
    for node in &mut cluster.nodes[..2] {
        node.restart_with_disk(DiskImage::create_empty()).await;
    }
    let error = cluster.get_process(0).init_cluster().await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unavailable);
    assert!(error.message.contains("host2:1"), "{error}");
    cluster.start_nodes();
    assert!(
        cluster
            .get_process(0)
            .init_cluster()
            .await
            .unwrap()
            .already_initialized
    );
}

#[tokio::test(start_paused = true)]
async fn init_on_a_seed_with_an_empty_disk_rejoins_the_cluster() {
    let mut cluster = TestCluster::new(3, 2, 0);
    cluster.initialize().await;
    cluster.create_collection("items", 1, 3).await;
    cluster.nodes[0]
        .restart_with_disk(DiskImage::create_empty())
        .await;
    let response = cluster.get_process(0).init_cluster().await.unwrap();
    assert!(response.already_initialized);
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn init_on_the_only_seed_is_refused_once_a_member_has_contacted_it() {
    let mut cluster = TestCluster::new(3, 2, 0);
    cluster.initialize().await;
    cluster.nodes[0].config.name = "renamed".to_owned();
    cluster.nodes[0].config.join_addresses.truncate(1);
    cluster.nodes[0]
        .restart_with_disk(DiskImage::create_empty())
        .await;
    for stopped_indexes in [0..0, 1..3] {
        cluster.kill_nodes(stopped_indexes).await;
        let error = cluster.get_process(0).init_cluster().await.unwrap_err();
        assert!(error.message.contains("has contacted this node"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn init_refuses_duplicate_names() {
    let mut cluster = TestCluster::new(3, 3, 0);
    cluster.nodes[2].config.name = "n001".to_owned();
    cluster.start_nodes();
    let error = cluster.get_process(0).init_cluster().await.unwrap_err();
    assert!(error.message.contains("name \"n001\" is in use"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn init_survives_power_loss_at_any_time() {
    for delay_ms in (370..430).step_by(3).chain((430..1_500).step_by(60)) {
        println!("power loss after {delay_ms} ms");
        let mut cluster = TestCluster::new(3, 3, delay_ms);
        cluster.start_nodes();
        let _ = tokio::time::timeout(
            Duration::from_millis(delay_ms),
            cluster.get_process(1).init_cluster(),
        )
        .await;
        for node in &mut cluster.nodes {
            node.lose_power().await;
        }
        cluster.start_nodes();
        cluster.get_process(2).init_cluster().await.unwrap();
        cluster.create_collection("items", 1, 3).await;
        cluster.wait_until_healthy().await;
        cluster.kill_nodes(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn later_nodes_register_and_the_catalog_grows() {
    let mut cluster = TestCluster::start_initialized(1).await;
    cluster
        .restart_first_node_with_join_address("host1:1")
        .await;
    for expected in [3, 5] {
        cluster.add_node().start();
        cluster.add_node().start();
        cluster
            .wait_until("the catalog has grown", async || {
                cluster.count_serving_catalog_replicas() == expected
            })
            .await;
        cluster.wait_until_healthy().await;
    }
    cluster.kill_nodes([0, 1]).await;
    cluster.create_collection("items", 2, 3).await;
}
