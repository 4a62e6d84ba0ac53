//! Replicas that return with an empty, old or unconfirmed disk.

use std::time::Duration;

use raftvec_replication::{NodeId, ReplicaPhase, ReplicationConfig};
use tokio::time::sleep;

use crate::cluster::Cluster;

/// A and B acknowledge a write while C is down. Then A stops, and B returns on an older copy of its
/// disk, together with C. Returns A, B and C.
async fn roll_back_the_only_running_copy(cluster: &mut Cluster) -> [NodeId; 3] {
    let [a, b, c] = cluster.get_roles().await;
    cluster.write_commands(3).await;
    cluster.assert_converged().await;
    let old_disk = cluster.copy_disk(b);
    cluster.kill_node(c).await;
    cluster.write_commands(1).await;
    sleep(Duration::from_secs(1)).await;
    cluster.kill_node(a).await;
    cluster.kill_node(b).await;
    cluster.restore_disk(b, old_disk);
    cluster.start_node(b);
    cluster.start_node(c);
    cluster.assert_unavailable().await;
    [a, b, c]
}

#[tokio::test(start_paused = true)]
async fn old_disk_waits_for_the_replica_that_has_the_acknowledged_write() {
    let mut cluster = Cluster::start().await;
    let [a, b, _] = roll_back_the_only_running_copy(&mut cluster).await;
    let status = cluster.get_status(b);
    assert_eq!(
        (status.phase, status.is_confirmed),
        (ReplicaPhase::PollingPeers, false)
    );
    assert!(status.waiting_for.unwrap().contains(&format!("{{{a}}}")));
    cluster.start_node(a);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn override_resumes_without_the_write_and_the_returning_replica_rebuilds() {
    let mut cluster = Cluster::start().await;
    let [a, b, c] = roll_back_the_only_running_copy(&mut cluster).await;
    assert!(!cluster.get_replica(c).force_rejoin());
    assert!(cluster.get_replica(b).force_rejoin());
    cluster.acknowledged.pop();
    cluster.assert_converged().await;
    cluster.write_commands(5).await;

    cluster.start_node(a);
    cluster.assert_converged().await;
    assert!(
        cluster
            .get_status(a)
            .last_damage
            .unwrap()
            .contains("contradicts")
    );
}

#[tokio::test(start_paused = true)]
async fn each_replica_in_turn_returns_with_an_empty_disk() {
    let mut cluster = Cluster::start().await;
    cluster.write_commands(3).await;
    for node_id in 1..=3 {
        cluster.wipe_node(node_id).await;
        cluster.start_node(node_id);
        cluster.assert_converged().await;
        assert!(cluster.get_status(node_id).is_confirmed);
        cluster.write_until_trimmed().await;
    }
}

#[tokio::test(start_paused = true)]
async fn group_recovers_without_an_operator_after_power_loss_on_all_nodes() {
    let mut cluster = Cluster::start().await;
    cluster.write_until_trimmed().await;
    for _ in 0..5 {
        cluster.write_commands(3).await;
        for node_id in 1..=3 {
            cluster.cut_power(node_id).await;
        }
        (1..=3).for_each(|node_id| cluster.start_node(node_id));
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn empty_disks_never_initialize_a_second_history() {
    let mut cluster = Cluster::start().await;
    cluster.write_commands(1).await;
    for node_id in 1..=3 {
        cluster.wipe_node(node_id).await;
    }
    (1..=3).for_each(|node_id| cluster.start_node(node_id));
    cluster.assert_unavailable().await;
}

#[tokio::test(start_paused = true)]
async fn leader_returns_with_an_empty_disk_while_two_of_six_voters_are_down() {
    let mut cluster = Cluster::start_with(6, ReplicationConfig::default()).await;
    let leader = cluster.wait_for_leader().await;
    cluster.kill_node(leader % 6 + 1).await;
    cluster.kill_node((leader + 1) % 6 + 1).await;
    cluster.write_commands(3).await;
    cluster.wipe_node(leader).await;
    cluster.start_node(leader);
    cluster.assert_converged().await;
}

async fn assert_data_loss_blocks_polls(cluster: &Cluster, node_ids: [NodeId; 2]) {
    sleep(Duration::from_secs(20)).await;
    for status in node_ids.map(|node_id| cluster.get_status(node_id)) {
        assert_eq!(status.phase, ReplicaPhase::PollingPeers);
        assert!(status.waiting_for.unwrap().contains("lost data"));
    }
}

#[tokio::test(start_paused = true)]
async fn only_current_disks_recover_after_a_majority_has_polled_with_empty_ones() {
    for are_disks_current in [true, false] {
        let mut cluster = Cluster::start().await;
        cluster.write_commands(3).await;
        cluster.assert_converged().await;
        let mut disks = [1, 2].map(|node_id| cluster.copy_disk(node_id));
        cluster.write_commands(1).await;
        cluster.assert_converged().await;
        cluster.kill_node(1).await;
        cluster.kill_node(2).await;
        if are_disks_current {
            disks = [1, 2].map(|node_id| cluster.copy_disk(node_id));
        }
        for node_id in [1, 2] {
            cluster.wipe_disk(node_id);
            cluster.start_node(node_id);
        }
        assert_data_loss_blocks_polls(&cluster, [1, 2]).await;
        cluster.restart_node(1).await;
        assert_data_loss_blocks_polls(&cluster, [1, 2]).await;

        cluster.kill_node(1).await;
        cluster.kill_node(2).await;
        for (node_id, disk) in (1..).zip(disks) {
            cluster.restore_disk(node_id, disk);
            cluster.start_node(node_id);
        }
        if are_disks_current {
            cluster.assert_converged().await;
        } else {
            assert_data_loss_blocks_polls(&cluster, [1, 2]).await;
        }
    }
}
