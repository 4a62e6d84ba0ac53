//! Nodes that return with another disk, another address or another node's name.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;

use crate::test_cluster::TestCluster;
use crate::test_node::DiskImage;

#[tokio::test(start_paused = true)]
async fn each_node_returns_with_an_intact_old_corrupt_or_empty_disk() {
    let (mut cluster, collection) = TestCluster::start_with_collection(3, 2).await;
    let topology = cluster.get_process(0).get_topology();
    for index in 0..3 {
        let old_disk = cluster.nodes[index].copy_disk();
        cluster.write_to_all_shards(&collection).await;
        cluster.kill_nodes([index]).await;
        let intact_disk = cluster.nodes[index].copy_disk();
        cluster.nodes[index].corrupt_node_files(2);
        let corrupt_disk = cluster.nodes[index].copy_disk();
        for disk in [
            intact_disk,
            old_disk,
            corrupt_disk,
            DiskImage::create_empty(),
        ] {
            cluster.nodes[index].restart_with_disk(disk).await;
            cluster.write_to_all_shards(&collection).await;
            cluster.wait_until_healthy().await;
            assert_eq!(cluster.get_process(index).get_topology(), topology);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn single_node_survives_one_damaged_node_file_and_is_never_initialized_again() {
    let (mut cluster, _) = TestCluster::start_with_collection(1, 1).await;
    cluster.kill_nodes([0]).await;
    let intact_files = cluster.nodes[0].files.copy_disk();
    cluster.nodes[0].corrupt_node_files(1);
    cluster.start_nodes();
    cluster.wait_until_healthy().await;

    cluster.kill_nodes([0]).await;
    cluster.nodes[0].files = intact_files;
    cluster.nodes[0].corrupt_node_files(2);
    cluster.start_nodes();
    let error = cluster.get_process(0).init_cluster().await.unwrap_err();
    assert!(error.message.contains("holds replicas"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn old_placement_deletes_no_replica() {
    let mut cluster = TestCluster::start_initialized(3).await;
    let old_files = cluster.nodes[2].copy_disk().files;
    cluster.create_collection("items", 2, 3).await;
    cluster.kill_nodes([2]).await;
    cluster.isolate_node(2);
    cluster.nodes[2].files = old_files;
    cluster.start_nodes();
    sleep(Duration::from_secs(15)).await;
    assert_eq!(cluster.nodes[2].count_shard_logs(), 2);
    cluster.network.unblock_links();
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn old_disk_of_a_former_single_voter_starts_no_second_history() {
    let mut cluster = TestCluster::start_initialized(2).await;
    let collection = cluster.create_collection("items", 1, 1).await;
    let old_disk = cluster.nodes[0].copy_disk();
    cluster.drain_node(0).await;
    cluster.write_to_all_shards(&collection).await;
    cluster.nodes[0].restart_with_disk(old_disk).await;
    for _ in 0..200 {
        assert_eq!(cluster.check_reads(&collection, 0).await, 1);
        assert_eq!(cluster.find_catalog_leader(), Some(1));
        sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn duplicate_of_a_running_node_is_refused() {
    let (mut cluster, _) = TestCluster::start_with_collection(3, 1).await;
    let topology = cluster.get_process(0).get_topology();
    for disk in [DiskImage::create_empty(), cluster.nodes[1].copy_disk()] {
        let duplicate = cluster.add_node();
        duplicate.config.name = "n001".to_owned();
        duplicate.restart_with_disk(disk).await;
        let message = duplicate.wait_for_fatal_error().await;
        assert!(
            message.contains("\"n001\" is in use by the node at host1:1"),
            "{message}"
        );
        duplicate.kill().await;
    }
    cluster.wait_until_healthy().await;
    assert_eq!(cluster.get_process(1).get_topology(), topology);
}

#[tokio::test(start_paused = true)]
async fn partitioned_node_stops_when_it_learns_that_it_was_replaced() {
    let (mut cluster, _) = TestCluster::start_with_collection(4, 4).await;
    cluster.add_node().config.name = "n003".to_owned();
    cluster.isolate_node(3);
    cluster.start_nodes();
    cluster
        .wait_until("the replacement is ready", async || {
            cluster.get_process(4).is_recovered()
        })
        .await;
    cluster.network.unblock_links();
    assert!(
        cluster.nodes[3]
            .wait_for_fatal_error()
            .await
            .contains("host4:1")
    );
    cluster.kill_nodes([3]).await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn disk_of_another_node_or_cluster_is_refused() {
    let (mut cluster, collection) = TestCluster::start_with_collection(3, 1).await;
    cluster.kill_nodes([0]).await;
    cluster.nodes[0].files = cluster.nodes[1].files.copy_disk();
    let error = cluster.nodes[0].try_start().unwrap_err();
    assert!(
        error.message.contains("belongs to node \"n001\""),
        "{error}"
    );

    let (other_cluster, _) = TestCluster::start_with_collection(3, 2).await;
    cluster.nodes[0]
        .restart_with_disk(other_cluster.nodes[0].copy_disk())
        .await;
    let message = cluster.nodes[0].wait_for_fatal_error().await;
    assert!(
        message.contains("the data directory belongs to cluster"),
        "{message}"
    );
    assert!(message.contains("keep the directory"), "{message}");
    assert_eq!(cluster.nodes[0].count_shard_logs(), 2);

    cluster.kill_nodes([1]).await;
    cluster.start_nodes();
    cluster.write_to_all_shards(&collection).await;
    assert_eq!(
        cluster.get_process(1).wait_for_fatal_error().now_or_never(),
        None
    );
}

#[tokio::test(start_paused = true)]
async fn changed_address_reaches_every_node() {
    let (mut cluster, collection) = TestCluster::start_with_collection(4, 4).await;
    for (address, disk) in [
        ("moved:1", cluster.nodes[1].copy_disk()),
        ("moved:2", DiskImage::create_empty()),
    ] {
        cluster.kill_nodes([1]).await;
        cluster.nodes[1].config.peer_address = address.to_owned();
        cluster.nodes[1].restart_with_disk(disk).await;
        cluster.write_to_all_shards(&collection).await;
        cluster
            .wait_until("the address is recorded", async || {
                cluster.get_process(3).get_topology().unwrap().nodes[1].peer_address == address
            })
            .await;
        cluster.wait_until_healthy().await;
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_returns_after_all_addresses_change() {
    let (mut cluster, collection) = TestCluster::start_with_collection(6, 4).await;
    cluster.kill_nodes(0..6).await;
    // Each node takes over another's address.
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.config.peer_address = format!("host{}:1", (index + 1) % 6);
    }
    cluster.start_nodes();
    cluster.write_to_all_shards(&collection).await;
    sleep(Duration::from_secs(15)).await;
    cluster.wait_until_healthy().await;
    let topology = cluster.get_process(0).get_topology().unwrap();
    assert!(
        topology
            .nodes
            .iter()
            .zip(&cluster.nodes)
            .all(|(record, node)| record.peer_address == node.config.peer_address)
    );
}

#[tokio::test(start_paused = true)]
async fn disks_can_be_replaced_in_turn_as_soon_as_each_node_is_ready() {
    let mut cluster = TestCluster::start_initialized(3).await;
    for index in 0..3 {
        cluster.nodes[index]
            .restart_with_disk(DiskImage::create_empty())
            .await;
        while !cluster.get_process(index).is_recovered() {
            sleep(Duration::from_millis(1)).await;
        }
    }
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn rack_with_the_catalog_leader_and_every_join_address_returns_empty() {
    const RACK_SIZE: usize = 3;
    let mut cluster = TestCluster::new(3 * RACK_SIZE, RACK_SIZE, 0);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.config.rack = format!("r{}", index / RACK_SIZE);
    }
    cluster.initialize().await;
    let collection = cluster.create_collection("items", 3, 3).await;
    cluster.write_to_all_shards(&collection).await;
    while let Some(leader @ RACK_SIZE..) = cluster.find_catalog_leader() {
        cluster.kill_nodes([leader]).await;
        sleep(Duration::from_secs(2)).await;
        cluster.start_nodes();
        cluster.wait_until_healthy().await;
    }
    let expected_topology = cluster.get_process(0).get_topology();

    cluster.kill_nodes(0..RACK_SIZE).await;
    cluster.write_to_all_shards(&collection).await;
    for node in &mut cluster.nodes[..RACK_SIZE] {
        node.restart_with_disk(DiskImage::create_empty()).await;
    }
    cluster.wait_until_healthy().await;
    assert_eq!(cluster.get_process(0).get_topology(), expected_topology);
}

#[tokio::test(start_paused = true)]
async fn single_node_without_join_addresses_registers_its_new_address() {
    let (mut cluster, _) = TestCluster::start_with_collection(1, 1).await;
    cluster.kill_nodes([0]).await;
    cluster.nodes[0].config.join_addresses.clear();
    cluster.nodes[0].config.peer_address = "moved:1".to_owned();
    cluster.start_nodes();
    let is_registered = async || {
        let topology = cluster.get_process(0).get_topology();
        topology.is_ok_and(|topology| topology.nodes[0].peer_address == "moved:1")
    };
    cluster
        .wait_until("the address is registered", is_registered)
        .await;
}

#[tokio::test(start_paused = true)]
async fn replaced_machine_exits_without_revoking_its_replacement() {
    for (has_markers, is_isolated) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut cluster, collection) = TestCluster::start_with_collection(3, 2).await;
        match has_markers {
            true => cluster.nodes[1].kill().await,
            false => cluster.nodes[1].lose_power().await,
        }
        let config = &mut cluster.add_node().config;
        (config.name, config.rack) = ("n001".to_owned(), "r1".to_owned());
        cluster.nodes[3].start();
        sleep(Duration::from_secs(5)).await;
        cluster.wait_until_healthy().await;
        cluster.isolate_node(2);
        sleep(Duration::from_secs(3)).await;

        let set_blocked = |cluster: &TestCluster, indexes: &[usize]| {
            cluster.network.unblock_links();
            indexes
                .iter()
                .for_each(|&index| cluster.isolate_node(index));
        };
        set_blocked(&cluster, if is_isolated { &[1, 2] } else { &[2] });
        cluster.nodes[1].start();
        sleep(Duration::from_secs(3)).await;
        set_blocked(&cluster, &[2]);
        let message = cluster.nodes[1].wait_for_fatal_error().await;
        assert!(message.contains("host3:1"), "{message}");
        cluster.kill_nodes([1, 2]).await;
        cluster.write_to_all_shards(&collection).await;
        sleep(Duration::from_secs(2)).await;
        assert_nodes_serve(&cluster, &[3]);
    }
}

/// Gives the name of the stopped node `index` to a new machine, and returns that machine's index.
async fn replace_machine(cluster: &mut TestCluster, index: usize) -> usize {
    let old_config = cluster.nodes[index].config.clone();
    let node = cluster.add_node();
    (node.config.name, node.config.rack) = (old_config.name, old_config.rack);
    node.start();
    sleep(Duration::from_secs(5)).await;
    cluster.wait_until_healthy().await;
    cluster.nodes.len() - 1
}

/// Asserts that the nodes `indexes` still run, and that none of their replicas has to rejoin.
fn assert_nodes_serve(cluster: &TestCluster, indexes: &[usize]) {
    for &index in indexes {
        let process = cluster.get_process(index);
        assert_eq!(process.wait_for_fatal_error().now_or_never(), None);
        let status = process.get_node_status();
        for replica in status.catalog_replica.iter().chain(&status.replicas) {
            assert_eq!(replica.phase, "serving", "{replica:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_machine_waits_for_a_replacement_that_misses_probes() {
    for is_other_node_down in [false, true] {
        let (mut cluster, collection) = TestCluster::start_with_collection(3, 2).await;
        cluster.nodes[1].lose_power().await;
        let replacement = replace_machine(&mut cluster, 1).await;
        if is_other_node_down {
            cluster.kill_nodes([2]).await;
        }
        cluster.write_to_all_shards(&collection).await;
        cluster.isolate_node(replacement);
        // The second start has whatever the first one has saved.
        for _ in 0..2 {
            cluster.nodes[1].kill().await;
            cluster.nodes[1].start();
            sleep(Duration::from_secs(8)).await;
        }
        cluster.network.unblock_links();
        let message = cluster.nodes[1].wait_for_fatal_error().await;
        assert!(message.contains("host3:1"), "{message}");
        cluster.kill_nodes([1]).await;
        cluster.write_to_all_shards(&collection).await;
        sleep(Duration::from_secs(5)).await;
        assert_nodes_serve(&cluster, &[0, replacement]);
    }
}

#[tokio::test(start_paused = true)]
async fn two_replaced_machines_that_reach_each_other_first_revoke_nothing() {
    for delay_ms in (2_000..2_500).step_by(100) {
        let (mut cluster, collection) = TestCluster::start_with_collection(3, 2).await;
        let old_disks = [1, 2].map(|index| cluster.nodes[index].copy_disk());
        for index in [1, 2] {
            cluster.nodes[index].lose_power().await;
            replace_machine(&mut cluster, index).await;
        }
        for old_address in ["host1:1", "host2:1"] {
            for address in ["host0:1", "host3:1", "host4:1"] {
                cluster.network.block_link(old_address, address);
                cluster.network.block_link(address, old_address);
            }
        }
        for (index, disk) in [1, 2].into_iter().zip(old_disks) {
            cluster.nodes[index].restart_with_disk(disk).await;
        }
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.network.unblock_links();
        for index in [1, 2] {
            let message = cluster.nodes[index].wait_for_fatal_error().await;
            assert!(message.contains("is in use"), "{message}");
        }
        cluster.kill_nodes([1, 2]).await;
        cluster.write_to_all_shards(&collection).await;
        sleep(Duration::from_secs(5)).await;
        assert_nodes_serve(&cluster, &[0, 3, 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_machine_returns_without_a_catalog_leader_if_its_replacement_is_lost() {
    let (mut cluster, collection) = TestCluster::start_with_collection(3, 2).await;
    cluster.nodes[1].lose_power().await;
    cluster.add_node().config.name = "n001".to_owned();
    cluster.nodes[3].start();
    sleep(Duration::from_secs(5)).await;
    cluster.write_to_all_shards(&collection).await;
    for node in &mut cluster.nodes {
        node.lose_power().await;
    }
    cluster.nodes[..3].iter_mut().for_each(|node| node.start());
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn replaced_machine_does_not_serve_with_a_voter_that_was_down_during_its_replacement() {
    let (mut cluster, collection) = TestCluster::start_with_collection(6, 1).await;
    let node_ids = &collection.shards[0].node_ids;
    let [current, replaced, demoted] = [0, 1, 2].map(|index| node_ids[index] as usize - 1);
    cluster.kill_nodes([demoted]).await;
    sleep(Duration::from_secs(8)).await;
    cluster.kill_nodes([replaced]).await;
    let first_machine = cluster.nodes[replaced].copy_machine();
    cluster.nodes[replaced].lose_power().await;
    let disk = DiskImage::create_empty();
    cluster.nodes[replaced].restart_with_disk(disk).await;
    cluster.write_to_all_shards(&collection).await;

    cluster.kill_nodes([current, replaced]).await;
    sleep(Duration::from_secs(1)).await;
    cluster.nodes[replaced].restore_machine(first_machine);
    cluster.nodes[replaced].start();
    cluster.nodes[demoted].start();
    sleep(Duration::from_secs(15)).await;
    assert!(cluster.find_catalog_leader().is_some());
    assert_eq!(cluster.check_reads(&collection, 0).await, 0);
    cluster.start_nodes();
    cluster.write_to_all_shards(&collection).await;
    cluster.wait_until_healthy().await;
}
