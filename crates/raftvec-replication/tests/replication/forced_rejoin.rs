//! A replica returns to a group whose history differs from its own.

use std::time::Duration;

use raftvec_replication::{NodeId, ReadConsistency, ReplicationConfig};
use tokio::time::sleep;

use crate::cluster::Cluster;

const CONVERGENCE_DELAY: Duration = Duration::from_secs(10);

/// Nodes 1 and 2 return on disks from before `election_count` elections and continue by the
/// override. Node 3 stays down, with a later term and a longer log.
async fn force_rejoin_on_old_disks(election_count: usize) -> Cluster {
    let mut cluster = Cluster::start().await;
    cluster.write_commands(3).await;
    cluster.assert_converged().await;
    sleep(CONVERGENCE_DELAY).await;
    let old_disks = [1, 2].map(|node_id| (node_id, cluster.copy_disk(node_id)));
    for _ in 0..election_count {
        let leader = cluster.wait_for_leader().await;
        cluster.restart_node(leader).await;
        cluster.assert_converged().await;
        cluster.write_commands(10).await;
        cluster.assert_converged().await;
    }
    for node_id in 1..=3 {
        cluster.kill_node(node_id).await;
    }
    for (node_id, disk) in old_disks {
        cluster.restore_disk(node_id, disk);
        cluster.start_node(node_id);
    }
    sleep(CONVERGENCE_DELAY).await;
    for node_id in [1, 2] {
        assert!(cluster.get_replica(node_id).force_rejoin());
    }
    cluster.acknowledged.truncate(3);
    cluster.assert_converged().await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn write_after_the_override_survives_the_return_of_a_replica_with_a_later_term() {
    for election_count in 1..=5 {
        let mut cluster = force_rejoin_on_old_disks(election_count).await;
        cluster.write_command("after the override".into()).await;
        cluster.start_node(3);
        assert_eq!(cluster.wait_for_first_read(3).await, cluster.acknowledged);
        sleep(CONVERGENCE_DELAY).await;
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn override_after_a_complete_poll_lets_the_missing_replica_rebuild() {
    let mut cluster = Cluster::start().await;
    let [leader, wiped, lagging] = cluster.get_roles().await;
    cluster.write_commands(3).await;
    sleep(CONVERGENCE_DELAY).await;
    cluster.kill_node(lagging).await;
    cluster.write_commands(10).await;
    sleep(CONVERGENCE_DELAY).await;
    cluster.wipe_node(wiped).await;
    // The restarted leader answers the poll, but cannot be elected without `lagging`.
    cluster.block_link(leader, lagging);
    cluster.block_link(lagging, leader);
    cluster.restart_node(leader).await;
    cluster.start_node(wiped);
    cluster.start_node(lagging);
    sleep(CONVERGENCE_DELAY).await;
    let waiting_for = cluster.get_status(wiped).waiting_for.unwrap();
    assert!(waiting_for.contains("durable log"), "{waiting_for}");

    cluster.kill_node(leader).await;
    cluster.network.unblock_links();
    assert!(cluster.get_replica(wiped).force_rejoin());
    cluster.acknowledged.truncate(3);
    cluster.write_command("after the override".into()).await;
    cluster.start_node(leader);
    cluster.assert_converged().await;
}

/// Rolls back two replicas together with their markers, as restoring virtual machines does, and
/// lets them commit another history. Returns the third node, which is down.
async fn fork_history_without_override(cluster: &mut Cluster) -> NodeId {
    let [intact, b, c] = cluster.get_roles().await;
    cluster.write_commands(3).await;
    sleep(CONVERGENCE_DELAY).await;
    let machines = [b, c].map(|node_id| (node_id, cluster.copy_machine(node_id)));
    cluster.write_commands(10).await;
    sleep(CONVERGENCE_DELAY).await;
    for node_id in [b, c, intact] {
        cluster.kill_node(node_id).await;
    }
    for (node_id, machine) in machines {
        cluster.restore_machine(node_id, machine);
        cluster.start_node(node_id);
    }
    cluster.acknowledged.truncate(3);
    cluster.assert_converged().await;
    intact
}

#[tokio::test(start_paused = true)]
async fn contradicted_replica_keeps_the_only_copy_until_the_override() {
    let mut cluster = Cluster::start().await;
    let intact = fork_history_without_override(&mut cluster).await;
    cluster.start_node(intact);
    // The second start finds the same contradiction only if the first one kept the log.
    for _ in 0..2 {
        cluster.restart_node(intact).await;
        sleep(CONVERGENCE_DELAY).await;
        assert!(!cluster.get_replica(intact).is_serving());
        let waiting_for = cluster.get_status(intact).waiting_for.unwrap();
        assert!(waiting_for.contains("only copy"), "{waiting_for}");
    }
    assert!(cluster.get_replica(intact).force_rejoin());
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn contradicted_replica_installs_no_snapshot_of_the_other_history() {
    let config = ReplicationConfig {
        log_pin_timeout: CONVERGENCE_DELAY,
        ..ReplicationConfig::default()
    };
    let mut cluster = Cluster::start_with(3, config).await;
    let intact = fork_history_without_override(&mut cluster).await;
    cluster.write_until_trimmed().await;
    cluster.start_node(intact);
    sleep(CONVERGENCE_DELAY).await;
    let status = cluster.get_status(intact);
    assert_eq!(status.snapshots_installed, 0);
    assert!(status.waiting_for.unwrap().contains("only copy"));
}

#[tokio::test(start_paused = true)]
async fn session_read_at_a_lost_index_sees_the_writes_after_the_override() {
    let mut cluster = force_rejoin_on_old_disks(3).await;
    let consistency = ReadConsistency::Session {
        index: 30,
        max_staleness: CONVERGENCE_DELAY,
    };
    for node_id in [1, 2] {
        cluster.write_commands(1).await;
        let commands = cluster.read_commands(node_id, consistency).await;
        assert_eq!(commands.unwrap(), cluster.acknowledged);
    }
}
