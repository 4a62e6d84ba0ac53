//! Reboots and power losses while other nodes are lost.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use anyhow::ensure;
use futures::future::join_all;
use raftvec_api::*;
use raftvec_harness::{LocalNode, wait_until};

use crate::fixture::*;
use crate::site::Site;

/// Ten nodes in five racks, with ten shards.
async fn start_site(replication_factor: u32) -> Site {
    let spec = CollectionSpec {
        replication_factor,
        ..build_spec(10)
    };
    Site::start(10, 5, spec).await
}

#[tokio::test]
async fn nodes_reboot_in_turn_while_a_node_and_then_its_rack_are_dead() {
    let mut site = start_site(3).await;
    site.lose_nodes(&[0]).await;
    let peer = site.list_peers(0).await[0];
    site.reboot_node(peer).await;
    site.lose_nodes(&[5]).await;
    for node_index in site.list_running_nodes() {
        site.reboot_node(node_index).await;
    }
    // The demotions also last through a power loss on all other nodes.
    site.cut_power(&[]);
    site.check_recovery().await;
    site.check_return_of_lost_nodes().await;
}

#[tokio::test]
async fn two_of_five_replicas_reboot_in_turn_while_one_is_dead() {
    let mut site = start_site(5).await;
    site.lose_nodes(&[0]).await;
    for peer in site.list_peers(0).await.into_iter().take(2) {
        site.reboot_node(peer).await;
    }
    site.check_return_of_lost_nodes().await;
}

#[tokio::test]
async fn demoted_replica_stands_in_for_one_that_fails_later() {
    let mut site = start_site(3).await;
    site.lose_nodes(&[0]).await;
    let peer = site.list_peers(0).await[0];
    site.fixture.cluster.nodes[peer].kill().unwrap();
    site.fixture.cluster.nodes[0].start().unwrap();
    site.check_recovery().await;
    site.check_return_of_lost_nodes().await;
}

/// The catalog and the shards that have all their replicas return unaided. The others are listed,
/// take no node out of a load balancer, and return after one command.
async fn check_power_loss(lost_nodes: &[usize]) {
    let mut site = start_site(3).await;
    let mut expected_shards = BTreeSet::new();
    for &node_index in lost_nodes {
        let status = site.fixture.cluster.nodes[node_index].get_status().await;
        expected_shards.extend(
            status
                .unwrap()
                .replicas
                .iter()
                .map(|replica| replica.shard_index),
        );
    }
    let peer = site.list_peers(lost_nodes[0]).await[0];
    site.cut_power(lost_nodes);
    let list_outages = || async {
        let status = site.get_status().await?;
        let is_expected =
            |outage: &GroupOutage| outage.needs_operator && outage.collection == COLLECTION;
        let shards = status.outages.iter().map(|outage| outage.shard_index);
        ensure!(
            status.outages.iter().all(is_expected) && shards.eq(expected_shards.clone()),
            "{:?}",
            status.outages
        );
        Ok(())
    };
    wait_until(TIMEOUT, list_outages).await.unwrap();
    let report = site.run_command(peer, &["status"]).await.unwrap();
    let expected_advice = "Start n1, or, if no disk was restored, run `raftvec cluster recover";
    assert!(
        report.contains("NEEDS AN OPERATOR: passages/") && report.contains(expected_advice),
        "{report}"
    );
    let nodes = &site.fixture.cluster.nodes;
    let running_nodes = site.list_running_nodes().into_iter();
    join_all(running_nodes.map(|index| wait_for_load_balancer(&nodes[index]))).await;
    assert!(!nodes[peer].is_ready().await);

    let refusal = site.run_command(peer, &["recover"]).await.unwrap_err();
    assert!(
        refusal.to_string().contains("no_disk_restored is false"),
        "{refusal}"
    );
    site.recover_cluster(peer).await;
    site.check_return_of_lost_nodes().await;
}

#[tokio::test]
async fn moved_disk_needs_a_statement_about_its_former_machine() {
    let mut site = Site::start(3, 3, build_spec(1)).await;
    site.check_recovery().await;
    site.write_items().await;
    site.cut_power(&[1, 2]);
    let moved = &mut site.fixture.cluster.nodes[1];
    moved.runtime_directory.push("other-machine");
    moved.start().unwrap();
    site.wait_for_outages(2).await;
    let mut arguments = vec!["recover", "--no-disk-restored"];
    let refusal = site.run_command(0, &arguments).await.unwrap_err();
    let option = "--no-former-machine-returns";
    assert!(refusal.to_string().contains(option), "{refusal}");
    arguments.push(option);
    site.run_command(0, &arguments).await.unwrap();
    site.check_recovery().await;
}

async fn wait_for_load_balancer(node: &LocalNode) {
    let client = reqwest::Client::new();
    let probe = || async {
        let request = client.get(format!("http://{}/readyz", node.http_address));
        Ok(request.send().await?.error_for_status()?)
    };
    wait_until(TIMEOUT, probe).await.unwrap();
}

#[tokio::test]
async fn one_command_recovers_after_a_power_loss_with_a_lost_node() {
    check_power_loss(&[0]).await;
}

#[tokio::test]
async fn one_command_recovers_after_a_power_loss_with_a_lost_rack() {
    check_power_loss(&[0, 5]).await;
}

#[tokio::test]
async fn one_command_recovers_the_catalog_too() {
    let mut site = Site::start(3, 3, build_spec(2)).await;
    site.cut_power(&[0]);
    assert_eq!(site.wait_for_outages(3).await[0].collection, "");
    site.recover_cluster(1).await;
    site.check_return_of_lost_nodes().await;
}

#[tokio::test]
async fn one_of_three_nodes_reboots_while_another_is_dead() {
    let mut site = Site::start(3, 3, build_spec(2)).await;
    site.lose_nodes(&[0]).await;
    site.reboot_node(1).await;

    // Nothing can revoke the catalog's own demotion, so this order needs the command.
    site.fixture.cluster.nodes[2].kill().unwrap();
    site.fixture.cluster.nodes[0].start().unwrap();
    site.wait_for_outages(3).await;
    site.recover_cluster(1).await;
    site.check_return_of_lost_nodes().await;
}

/// Makes the node advertise an address at which nothing listens, and returns that address.
fn advertise_unreachable_address(node: &mut LocalNode) -> SocketAddr {
    let address = SocketAddr::new(node.peer_address.ip(), node.peer_address.port() + 1);
    node.arguments
        .push(format!("--advertise-peer-addr={address}"));
    address
}

/// The target sends heartbeats but receives no entry, so its moves cannot finish.
#[tokio::test]
async fn power_loss_during_a_move_needs_nothing_from_its_target() {
    let mut site = Site::start(3, 3, build_spec(1)).await;
    let target = site.fixture.cluster.add_node().unwrap();
    advertise_unreachable_address(target);
    target.start().unwrap();
    target.wait_until_ready().await.unwrap();
    let previous_index = site.fixture.get_replica_status(1).await.applied_index;
    site.run_command(1, &["drain", "n1"]).await.unwrap();
    let check_moves = || async {
        let moves = site.get_status().await?.moves;
        ensure!(
            moves.len() == 2,
            "expected the shard and the catalog: {moves:?}"
        );
        let applied_index = site.fixture.get_replica_status(1).await.applied_index;
        ensure!(
            applied_index > previous_index,
            "the target is no member yet"
        );
        Ok(())
    };
    wait_until(TIMEOUT, check_moves).await.unwrap();
    site.cut_power(&[3]);
    site.check_recovery().await;
}

/// As a pod whose name is published only once it is ready.
#[tokio::test]
async fn node_becomes_ready_before_its_peers_can_reach_it() {
    let mut site = Site::start(6, 3, build_spec(1)).await;
    let node_index = site.list_replica_nodes().await[1];
    let node = &mut site.fixture.cluster.nodes[node_index];
    let advertised_address = advertise_unreachable_address(node);
    node.kill().unwrap();
    node.simulate_reboot().unwrap();
    site.write_items().await;
    let node = &mut site.fixture.cluster.nodes[node_index];
    node.start().unwrap();
    wait_for_load_balancer(node).await;
    assert!(!node.is_ready().await);

    let (listener, peer_address) = (
        tokio::net::TcpListener::bind(advertised_address)
            .await
            .unwrap(),
        node.peer_address,
    );
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut outbound = tokio::net::TcpStream::connect(peer_address).await?;
                tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
            });
        }
    });
    site.check_recovery().await;
}
