//! What an operator does to a group: the override, the statement about disks, a replacement, a shrink.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raftvec_replication::{NodeId, ReplicaPhase};
use raftvec_transport::{Handler, Service, TransportError};
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Cluster, REQUEST_TIMEOUT};

const SETTLING_TIME: Duration = Duration::from_secs(3);

/// Returns the leader, a stopped follower that has lost its disk, and a stopped follower that
/// lacks the last writes.
async fn leave_writes_only_on_leader(cluster: &mut Cluster) -> [NodeId; 3] {
    let [leader, wiped, lagging] = cluster.get_roles().await;
    cluster.kill_node(lagging).await;
    cluster.write_commands(10).await;
    cluster.wipe_node(wiped).await;
    [leader, wiped, lagging]
}

/// A follower without free disk space answers polls and heartbeats, but refuses commands.
fn set_catch_up_blocked(cluster: &Cluster, node_id: NodeId, is_blocked: bool) {
    let capacity_bytes = if is_blocked { 0 } else { u64::MAX };
    let file_system = &cluster.nodes[&node_id].file_system;
    file_system.set_capacity(capacity_bytes);
}

#[tokio::test(start_paused = true)]
async fn override_does_not_skip_a_replica_that_fails_during_the_catch_up() {
    let mut cluster = Cluster::start().await;
    let [leader, wiped, lagging] = leave_writes_only_on_leader(&mut cluster).await;
    set_catch_up_blocked(&cluster, wiped, true);
    cluster.start_node(wiped);
    sleep(SETTLING_TIME).await;
    assert!(cluster.get_replica(wiped).force_rejoin());
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.get_status(wiped).phase, ReplicaPhase::CatchingUp);

    cluster.kill_node(leader).await;
    set_catch_up_blocked(&cluster, wiped, false);
    cluster.start_node(lagging);
    cluster.assert_unavailable().await;
    cluster.start_node(leader);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn override_without_a_quorum_has_no_later_effect() {
    let mut cluster = Cluster::start().await;
    let old_disk = cluster.copy_disk(cluster.get_roles().await[1]);
    let [leader, restored, lagging] = leave_writes_only_on_leader(&mut cluster).await;
    cluster.kill_node(leader).await;
    cluster.restore_disk(restored, old_disk);
    cluster.start_node(restored);
    sleep(SETTLING_TIME).await;
    assert!(cluster.get_replica(restored).force_rejoin());
    sleep(SETTLING_TIME).await;

    cluster.start_node(lagging);
    cluster.assert_unavailable().await;
    cluster.start_node(leader);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn operator_statement_does_not_cover_a_disk_that_was_catching_up() {
    let mut cluster = Cluster::start().await;
    let old_disk = cluster.copy_disk(cluster.get_roles().await[1]);
    let [leader, restored, lagging] = leave_writes_only_on_leader(&mut cluster).await;
    cluster.restore_disk(restored, old_disk);
    cluster.nodes[&restored].log_disk.lose_power();
    for node_id in [restored, lagging] {
        set_catch_up_blocked(&cluster, node_id, true);
        cluster.start_node(node_id);
    }
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.get_status(restored).phase, ReplicaPhase::CatchingUp);

    cluster.cut_power(leader).await;
    for node_id in [restored, lagging] {
        cluster.cut_power(node_id).await;
        set_catch_up_blocked(&cluster, node_id, false);
        cluster.start_node(node_id);
    }
    sleep(SETTLING_TIME).await;
    for node_id in [restored, lagging] {
        assert!(cluster.get_replica(node_id).confirm_disks_not_restored());
    }
    cluster.assert_unavailable().await;
    assert!(cluster.get_status(restored).has_lost_data);
    cluster.start_node(leader);
    cluster.assert_converged().await;
    assert!(!cluster.get_status(restored).has_lost_data);
}

#[tokio::test(start_paused = true)]
async fn later_override_supersedes_one_that_it_does_not_know() {
    let mut cluster = Cluster::start().await;
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
    for (kept, missing, election_count) in [(2, 3, 5), (3, 2, 1)] {
        cluster.kill_node(missing).await;
        cluster.wipe_node(1).await;
        cluster.start_node(1);
        if cluster.nodes[&kept].host.is_none() {
            cluster.start_node(kept);
        }
        sleep(SETTLING_TIME).await;
        // Override epochs follow the system clock, which the test does not pause.
        std::thread::sleep(Duration::from_secs(1));
        assert!(cluster.get_replica(1).force_rejoin());
        sleep(SETTLING_TIME).await;
        cluster.acknowledged.truncate(1);
        for index in 0..election_count {
            let leader = cluster.wait_for_leader().await;
            cluster.restart_node(leader).await;
            cluster.assert_converged().await;
            let command = format!("command {index} with node {kept}");
            cluster.write_command(command.into()).await;
        }
        cluster.assert_converged().await;
    }
    cluster.start_node(2);
    cluster.restart_node(3).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn replaced_machine_returns_with_its_marker_and_does_not_vote() {
    for is_replacement_empty in [true, false] {
        let mut cluster = Cluster::start().await;
        let [leader, replaced, lagging] = cluster.get_roles().await;
        cluster.write_commands(1).await;
        cluster.kill_node(replaced).await;
        let first_machine = cluster.copy_machine(replaced);
        cluster.nodes[&replaced].log_disk.lose_power();
        if is_replacement_empty {
            cluster.nodes.remove(&replaced);
        }
        cluster.start_node(replaced);
        cluster.assert_converged().await;
        cluster.kill_node(lagging).await;
        cluster.write_commands(5).await;

        cluster.kill_node(leader).await;
        cluster.kill_node(replaced).await;
        cluster.restore_machine(replaced, first_machine);
        cluster.start_node(replaced);
        cluster.start_node(lagging);
        cluster.assert_unavailable().await;
        assert!(cluster.get_status(replaced).has_lost_data);
        cluster.start_node(leader);
        cluster.assert_converged().await;
    }
}

/// Holds each request until `start_time`.
struct DelayingHandler {
    inner: Arc<dyn Handler>,
    start_time: Instant,
}

#[async_trait::async_trait]
impl Handler for DelayingHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        sleep_until(self.start_time).await;
        self.inner.handle(request).await
    }
}

/// The leader learns the replacement's incarnation from the reply to its own poll. The delay moves
/// the replacement's poll across the interval at which the leader's log flushes by itself.
#[tokio::test(start_paused = true)]
async fn leader_that_is_killed_after_a_replacement_has_polled_it_detects_the_first_machine() {
    for delay_ms in (0..500).step_by(25) {
        let mut cluster = Cluster::start().await;
        let [leader, replaced, other] = cluster.get_roles().await;
        cluster.write_commands(1).await;
        cluster.assert_converged().await;
        cluster.kill_node(replaced).await;
        let first_machine = cluster.copy_machine(replaced);
        cluster.nodes[&replaced].log_disk.lose_power();
        sleep(SETTLING_TIME).await;
        let handler = Arc::new(DelayingHandler {
            inner: cluster.get_host(leader).get_raft_handler(),
            start_time: Instant::now() + Duration::from_millis(delay_ms),
        });
        let network = &cluster.network;
        network.register_handler(&leader.to_string(), Service::Raft, handler);
        cluster.start_node(replaced);
        let is_confirmed = || cluster.get_status(replaced).is_confirmed;
        cluster
            .wait_until("the replacement is confirmed", is_confirmed)
            .await;

        for node_id in [leader, replaced, other] {
            cluster.kill_node(node_id).await;
        }
        cluster.restore_machine(replaced, first_machine);
        cluster.start_node(replaced);
        cluster.start_node(leader);
        sleep(SETTLING_TIME).await;
        let status = cluster.get_status(replaced);
        assert!(status.has_lost_data, "delay_ms={delay_ms}: {status:?}");
        cluster.start_node(other);
        cluster.assert_converged().await;
    }
}

/// `cluster status` advises the override only if too few running voters have intact data.
#[tokio::test(start_paused = true)]
async fn replica_that_waits_for_intact_copies_reports_lost_data_and_needs_the_override() {
    let mut cluster = Cluster::start().await;
    let [lost, damaged, lagging] = cluster.get_roles().await;
    cluster.kill_node(lagging).await;
    cluster.write_until_trimmed().await;
    cluster.kill_node(lost).await;
    cluster.kill_node(damaged).await;
    cluster.corrupt_data_file(damaged, 0..10);
    cluster.start_node(damaged);
    cluster.start_node(lagging);
    sleep(SETTLING_TIME).await;
    cluster.get_replica(damaged).confirm_disks_not_restored();
    cluster.assert_unavailable().await;
    let status = cluster.get_status(damaged);
    assert!(status.waiting_for.unwrap().contains("intact copies"));
    assert!(status.has_lost_data);

    assert!(cluster.get_replica(damaged).force_rejoin());
    cluster.acknowledged.clear();
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
    assert!(!cluster.get_status(damaged).has_lost_data);
}

#[tokio::test(start_paused = true)]
async fn change_to_voters_without_a_running_majority_is_refused() {
    let mut cluster = Cluster::start().await;
    let [leader, dead, _] = cluster.get_roles().await;
    cluster.kill_node(dead).await;
    let replica = cluster.get_replica(leader);
    let change = replica.change_members([leader, dead].into(), [].into(), REQUEST_TIMEOUT);
    assert!(change.await.is_err());
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn repeated_override_neither_restarts_the_catch_up_nor_prevents_an_election() {
    for interval_ms in [5, 30, 100, 250] {
        let mut cluster = Cluster::start().await;
        cluster.write_commands(10).await;
        cluster.assert_converged().await;
        cluster.kill_node(1).await;
        for node_id in [2, 3] {
            cluster.wipe_node(node_id).await;
        }
        (1..=3).for_each(|node_id| cluster.start_node(node_id));
        for node_id in [2, 3] {
            set_catch_up_blocked(&cluster, node_id, true);
        }
        sleep(SETTLING_TIME).await;
        let repeat_override = async || {
            for _ in 0..SETTLING_TIME.as_millis() as u64 / interval_ms {
                (1..=3).for_each(|node_id| _ = cluster.get_replica(node_id).force_rejoin());
                sleep(Duration::from_millis(interval_ms)).await;
            }
        };
        let list_epochs = || [2, 3].map(|id| cluster.get_replica(id).get_override_epoch());
        repeat_override().await;
        let epochs = list_epochs();
        repeat_override().await;
        assert_eq!(list_epochs(), epochs, "interval_ms={interval_ms}");

        for node_id in [2, 3] {
            set_catch_up_blocked(&cluster, node_id, false);
        }
        repeat_override().await;
        let is_serving = |node_id| cluster.get_replica(node_id).is_serving();
        assert!((1..=3).all(is_serving), "interval_ms={interval_ms}");
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_override_gives_up_a_replica_that_was_lost_during_the_catch_up() {
    let mut cluster = Cluster::start().await;
    let [leader, wiped, lagging] = leave_writes_only_on_leader(&mut cluster).await;
    set_catch_up_blocked(&cluster, wiped, true);
    cluster.start_node(wiped);
    sleep(SETTLING_TIME).await;
    assert!(cluster.get_replica(wiped).force_rejoin());
    sleep(SETTLING_TIME).await;
    cluster.kill_node(leader).await;
    set_catch_up_blocked(&cluster, wiped, false);
    cluster.start_node(lagging);
    sleep(SETTLING_TIME).await;

    assert!(cluster.get_replica(wiped).force_rejoin());
    cluster.acknowledged.clear();
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

/// The peers poll under the same command, and give up a replica that does not answer.
#[tokio::test(start_paused = true)]
async fn replica_answers_polls_while_the_override_restarts_it() {
    let mut cluster = Cluster::start().await;
    let [leader, restored, wiped] = cluster.get_roles().await;
    let old_disk = cluster.copy_disk(restored);
    cluster.write_commands(10).await;
    cluster.assert_converged().await;
    cluster.kill_node(restored).await;
    cluster.restore_disk(restored, old_disk);
    set_catch_up_blocked(&cluster, restored, true);
    cluster.start_node(restored);
    sleep(SETTLING_TIME).await;
    cluster.kill_node(leader).await;
    cluster.wipe_node(wiped).await;
    cluster.start_node(wiped);
    sleep(SETTLING_TIME).await;

    assert!(cluster.get_replica(restored).force_rejoin());
    let is_restarting = || cluster.get_status(restored).phase == ReplicaPhase::LoadingSnapshot;
    cluster
        .wait_until("the replica restarts", is_restarting)
        .await;
    assert!(cluster.get_replica(wiped).force_rejoin());
    cluster.acknowledged.clear();
    set_catch_up_blocked(&cluster, restored, false);
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}
