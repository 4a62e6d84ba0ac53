//! Demoted voters, their revocation, and old disks around both.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use raftvec_mutation::{Mutation, enable_on_thread};
use raftvec_replication::{DemotionArbiter, GroupId, NodeId, ReplicationConfig};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::membership::change_voters;

/// Longer than a demotion or a recovery takes, and shorter than a demotion without an arbiter.
const SETTLING_TIME: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct TestArbiter {
    pub epoch: AtomicU64,
    pub is_down: AtomicBool,
    incarnations: Mutex<BTreeMap<NodeId, u64>>,
}

#[async_trait]
impl DemotionArbiter for TestArbiter {
    fn covers_group(&self, _group_id: GroupId) -> bool {
        true
    }

    /// The voters that a node is started with are current.
    fn is_verified_single_voter(&self, _: GroupId) -> bool {
        true
    }

    fn get_known_epoch(&self, _group_id: GroupId) -> u64 {
        self.epoch.load(SeqCst)
    }

    async fn read_epoch(&self, _group_id: GroupId) -> Option<u64> {
        (!self.is_down.load(SeqCst)).then(|| self.epoch.load(SeqCst))
    }

    async fn record_incarnation(
        &self,
        group_id: GroupId,
        node_id: NodeId,
        incarnation: u64,
    ) -> Option<(u64, u64)> {
        let epoch = self.read_epoch(group_id).await?;
        let mut incarnations = self.incarnations.lock();
        let recorded = incarnations.entry(node_id).or_default();
        *recorded = incarnation.max(*recorded);
        Some((epoch, *recorded))
    }

    fn list_incarnations(&self, _group_id: GroupId) -> Vec<(NodeId, u64)> {
        Vec::from_iter(self.incarnations.lock().clone())
    }

    async fn revoke_epoch(&self, _group_id: GroupId, epoch: u64) {
        if !self.is_down.load(SeqCst) {
            self.epoch.fetch_max(epoch + 1, SeqCst);
        }
    }
}

pub async fn start_with_arbiter() -> (Cluster, Arc<TestArbiter>, [NodeId; 3]) {
    let (mut cluster, arbiter) = (Cluster::start().await, Arc::new(TestArbiter::default()));
    cluster.arbiter = Some(arbiter.clone());
    for node_id in 1..=3 {
        cluster.restart_node(node_id).await;
    }
    cluster.write_commands(3).await;
    cluster.assert_converged().await;
    let roles = cluster.get_roles().await;
    (cluster, arbiter, roles)
}

pub async fn kill_and_demote(cluster: &mut Cluster, node_id: NodeId) {
    cluster.kill_node(node_id).await;
    let survivor = node_id % 3 + 1;
    let is_demoted = || cluster.get_status(survivor).demoted_voter == Some(node_id);
    cluster.wait_until("the voter is demoted", is_demoted).await;
    sleep(Duration::from_secs(1)).await;
}

/// Returns whether every replica of `node_ids` either waits or has every acknowledged command.
pub async fn is_no_write_lost(cluster: &Cluster, node_ids: [NodeId; 2]) -> bool {
    sleep(SETTLING_TIME).await;
    node_ids.into_iter().all(|node_id| {
        !cluster.get_replica(node_id).is_serving()
            || *cluster.nodes[&node_id].state.commands.lock() == cluster.acknowledged
    })
}

#[tokio::test(start_paused = true)]
async fn voters_lose_power_while_the_third_is_demoted() {
    let (mut cluster, _, [a, b, c]) = start_with_arbiter().await;
    kill_and_demote(&mut cluster, a).await;
    for _ in 0..2 {
        for node_id in [b, c] {
            cluster.cut_power(node_id).await;
        }
        [b, c].into_iter().for_each(|id| cluster.start_node(id));
        cluster.write_commands(1).await;
        cluster.assert_converged().await;
    }
    cluster.start_node(a);
    cluster.assert_converged().await;
    assert_eq!(cluster.get_status(a).demoted_voter, None);
}

#[tokio::test(start_paused = true)]
async fn idle_group_demotes_a_dead_leader_or_follower() {
    for role_index in 0..2 {
        let (mut cluster, _, roles) = start_with_arbiter().await;
        sleep(Duration::from_secs(60)).await;
        kill_and_demote(&mut cluster, roles[role_index]).await;
        cluster.cut_power(roles[2]).await;
        cluster.start_node(roles[2]);
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn demoted_voter_stands_in_for_a_failed_one_once_the_catalog_answers() {
    let (mut cluster, arbiter, [a, b, c]) = start_with_arbiter().await;
    kill_and_demote(&mut cluster, a).await;
    cluster.write_commands(1).await;
    cluster.kill_node(c).await;
    arbiter.is_down.store(true, SeqCst);
    cluster.start_node(a);
    let is_blocked = || cluster.get_status(b).is_blocked_by_rejoin_rule;
    cluster.wait_until("the replica stalls", is_blocked).await;
    arbiter.is_down.store(false, SeqCst);
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn demoted_voter_counts_again_without_the_catalog() {
    let (mut cluster, arbiter, [a, _, c]) = start_with_arbiter().await;
    kill_and_demote(&mut cluster, a).await;
    arbiter.is_down.store(true, SeqCst);
    cluster.start_node(a);
    cluster.assert_converged().await;
    cluster.kill_node(c).await;
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn operator_revokes_a_demotion_that_has_no_arbiter() {
    let mut cluster = Cluster::start().await;
    let [a, b, c] = cluster.get_roles().await;
    kill_and_demote(&mut cluster, a).await;
    cluster.write_commands(1).await;
    assert!(!cluster.get_replica(b).confirm_disks_not_restored());
    cluster.kill_node(c).await;
    cluster.start_node(a);
    let is_blocked = || cluster.get_status(b).is_blocked_by_rejoin_rule;
    cluster.wait_until("the replica stalls", is_blocked).await;
    assert!(cluster.get_replica(b).confirm_disks_not_restored());
    cluster.write_commands(1).await;
    cluster.start_node(c);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn operator_revokes_a_demotion_after_the_group_has_grown_to_four_voters() {
    let mut cluster = Cluster::start().await;
    let [leader, failed, demoted] = cluster.get_roles().await;
    kill_and_demote(&mut cluster, demoted).await;
    cluster.start_node(4);
    change_voters(&mut cluster, [1, 2, 3, 4].into()).await;
    cluster.write_commands(1).await;
    cluster.kill_node(failed).await;
    cluster.start_node(demoted);
    let is_blocked = || cluster.get_status(leader).is_blocked_by_rejoin_rule;
    cluster.wait_until("the replica stalls", is_blocked).await;
    let reason = cluster.get_status(leader).waiting_for.unwrap();
    assert!(reason.contains("cluster recover"), "{reason}");
    for node_id in [leader, demoted, 4] {
        cluster.get_replica(node_id).confirm_disks_not_restored();
    }
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

/// The leader keeps trying to end the demotion through the log, and pauses its requests every 3.2 s.
#[tokio::test(start_paused = true)]
async fn operator_revokes_a_demotion_at_any_point_of_the_leaders_attempt_to_end_it() {
    for delay_ms in (0..3200).step_by(230) {
        let mut cluster = Cluster::start().await;
        let [leader, failed, demoted] = cluster.get_roles().await;
        kill_and_demote(&mut cluster, demoted).await;
        cluster.write_commands(1).await;
        cluster.kill_node(failed).await;
        cluster.start_node(demoted);
        let is_blocked = || cluster.get_status(leader).is_blocked_by_rejoin_rule;
        cluster.wait_until("the replica stalls", is_blocked).await;
        sleep(Duration::from_millis(delay_ms)).await;
        assert!(cluster.get_replica(leader).confirm_disks_not_restored());
        sleep(SETTLING_TIME).await;
        let status = cluster.get_status(leader);
        assert_eq!(status.demoted_voter, None, "delay_ms={delay_ms}");
        cluster.write_commands(1).await;
        cluster.assert_converged().await;
        for node_id in [leader, demoted] {
            cluster.kill_node(node_id).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn operator_statement_does_not_cover_a_disk_that_returns_later() {
    let mut cluster = Cluster::start().await;
    cluster.write_commands(1).await;
    for node_id in 1..=3 {
        cluster.cut_power(node_id).await;
    }
    for node_id in [1, 2] {
        cluster.start_node(node_id);
        sleep(SETTLING_TIME).await;
        assert!(cluster.get_replica(node_id).confirm_disks_not_restored());
        sleep(SETTLING_TIME).await;
    }
    assert!(!cluster.get_status(1).is_confirmed);
    assert!(cluster.get_replica(1).confirm_disks_not_restored());
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

/// The steps of [`check_old_disk`], after one of which B's disk is copied.
const STEP_COUNT: usize = 8;

/// A is down and is demoted. Then C is down, and A returns and acknowledges writes with B, before
/// and after C's demotion. Then A stops, and B returns on the copy, together with C.
async fn check_old_disk(copy_step: usize, is_copy_live: bool, is_catalog_down: bool) -> bool {
    let (mut cluster, arbiter, [a, b, c]) = start_with_arbiter().await;
    let mut old_disk = None;
    for step in 0..STEP_COUNT {
        match step {
            0 | 3 | 6 => _ = cluster.write_commands(1).await,
            1 => cluster.kill_node(a).await,
            2 | 7 => sleep(SETTLING_TIME).await,
            4 => cluster.kill_node(c).await,
            _ => cluster.start_node(a),
        }
        if step == copy_step {
            if !is_copy_live {
                cluster.restart_node(b).await;
            }
            old_disk = Some(cluster.copy_disk(b));
        }
    }
    cluster.write_commands(1).await;
    cluster.kill_node(a).await;
    cluster.cut_power(b).await;
    cluster.restore_disk(b, old_disk.unwrap());
    arbiter.is_down.store(is_catalog_down, SeqCst);
    [b, c].into_iter().for_each(|id| cluster.start_node(id));
    if !is_no_write_lost(&cluster, [b, c]).await {
        return false;
    }
    cluster.start_node(a);
    cluster.assert_converged().await;
    true
}

#[tokio::test(start_paused = true)]
async fn old_disk_loses_no_write_whenever_it_was_copied() {
    for copy_step in 0..STEP_COUNT {
        for [is_copy_live, is_catalog_down] in [[false; 2], [true, false], [false, true], [true; 2]]
        {
            assert!(
                check_old_disk(copy_step, is_copy_live, is_catalog_down).await,
                "copy_step={copy_step} is_copy_live={is_copy_live} is_catalog_down={is_catalog_down}"
            );
        }
    }
}

/// The demoted A returns while C is down and the catalog cannot be reached. If B gets a write
/// acknowledged then, A stops, and B returns on an earlier copy of its disk, together with C.
async fn check_write_with_the_demoted_voter() -> bool {
    let (mut cluster, arbiter, [a, b, c]) = start_with_arbiter().await;
    kill_and_demote(&mut cluster, a).await;
    let old_disk = cluster.copy_disk(b);
    arbiter.is_down.store(true, SeqCst);
    cluster.kill_node(c).await;
    cluster.start_node(a);
    sleep(SETTLING_TIME).await;
    for node_id in [a, b] {
        if cluster.propose_on(node_id, "late").await.is_ok() {
            cluster.acknowledged.push("late".into());
        }
    }
    cluster.cut_power(a).await;
    cluster.cut_power(b).await;
    cluster.restore_disk(b, old_disk);
    arbiter.is_down.store(false, SeqCst);
    [b, c].into_iter().for_each(|id| cluster.start_node(id));
    is_no_write_lost(&cluster, [b, c]).await
}

/// Returns whether a rebooted one of four voters serves only after a new entry.
async fn check_barrier_entry() -> bool {
    let mut cluster = Cluster::start_with(4, ReplicationConfig::default()).await;
    let last_index = cluster.write_commands(1).await;
    let leader = cluster.wait_for_leader().await;
    let [dead, rebooted] = [leader % 4 + 1, (leader + 1) % 4 + 1];
    cluster.kill_node(dead).await;
    cluster.cut_power(rebooted).await;
    cluster.start_node(rebooted);
    cluster.assert_converged().await;
    cluster.get_status(rebooted).applied_index > last_index
}

#[tokio::test(start_paused = true)]
async fn each_deliberate_bug_fails_a_check_that_passes_without_it() {
    let run_check = async |mutation| match mutation {
        Mutation::PollMajorityOfOddSet => check_old_disk(0, true, false).await,
        Mutation::SkipDemotedVoterWithoutCatalog => check_old_disk(3, true, true).await,
        Mutation::CountDemotedVoter => check_write_with_the_demoted_voter().await,
        _ => check_barrier_entry().await,
    };
    for mutation in [
        Mutation::PollMajorityOfOddSet,
        Mutation::SkipDemotedVoterWithoutCatalog,
        Mutation::CountDemotedVoter,
        Mutation::OmitBarrierEntry,
    ] {
        assert!(run_check(mutation).await, "fails without {mutation:?}");
        let _guard = enable_on_thread(mutation);
        let is_detected = !run_check(mutation).await;
        assert_eq!(is_detected, cfg!(debug_assertions), "{mutation:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn demoted_one_of_five_voters_restores_the_majority_without_an_arbiter() {
    for failed_offsets in [[0, 2], [2, 3]] {
        let mut cluster = Cluster::start_with(5, ReplicationConfig::default()).await;
        let leader = cluster.wait_for_leader().await;
        let get_voter = |offset| (leader - 1 + offset) % 5 + 1;
        let demoted = get_voter(4);
        cluster.kill_node(demoted).await;
        cluster.write_commands(1).await;
        let is_demoted = || cluster.get_status(leader).demoted_voter == Some(demoted);
        cluster.wait_until("the voter is demoted", is_demoted).await;
        cluster.write_commands(1).await;
        for offset in failed_offsets {
            cluster.kill_node(get_voter(offset)).await;
        }
        sleep(SETTLING_TIME).await;
        cluster.start_node(demoted);
        cluster.write_commands(1).await;
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn status_names_the_command_if_only_the_demoted_one_of_five_voters_can_lead() {
    let mut cluster = Cluster::start_with(5, ReplicationConfig::default()).await;
    let leader = cluster.wait_for_leader().await;
    let [demoted, rebooted, b, c] = [0, 1, 2, 3].map(|offset| (leader + offset) % 5 + 1);
    cluster.kill_node(demoted).await;
    cluster.write_commands(1).await;
    let is_demoted = || cluster.get_status(leader).demoted_voter == Some(demoted);
    cluster.wait_until("the voter is demoted", is_demoted).await;
    let last_index = cluster.write_commands(1).await;
    cluster.assert_converged().await;
    cluster.cut_power(rebooted).await;
    for node_id in [b, c] {
        cluster.kill_node(node_id).await;
    }
    cluster.start_node(demoted);
    let command = "only on the demoted voter";
    assert!(cluster.propose_on(leader, command).await.is_err());
    cluster.acknowledged.push(command.into());
    let has_longest_log = || cluster.get_status(demoted).last_log_index > last_index;
    cluster
        .wait_until("the demoted voter has the longest log", has_longest_log)
        .await;
    cluster.wipe_node(leader).await;
    for node_id in [leader, rebooted, b, c] {
        cluster.start_node(node_id);
    }
    sleep(SETTLING_TIME).await;

    let waiting_for = cluster.get_status(demoted).waiting_for.unwrap();
    assert!(waiting_for.contains("cluster recover"), "{waiting_for}");
    for node_id in 1..=5 {
        cluster.get_replica(node_id).confirm_disks_not_restored();
    }
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

/// A group in which a voter serves is not reported as an outage.
#[tokio::test(start_paused = true)]
async fn demoted_voter_does_not_serve_while_the_leader_cannot_commit() {
    let mut cluster = Cluster::start().await;
    let [leader, failed, demoted] = cluster.get_roles().await;
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
    cluster.nodes[&failed].log_disk.set_max_fsync_ms(1 << 30);
    cluster.isolate_node(demoted);
    let is_demoted = || cluster.get_status(leader).demoted_voter == Some(demoted);
    cluster.wait_until("the voter is demoted", is_demoted).await;
    cluster.kill_node(failed).await;
    cluster.network.unblock_links();
    let is_blocked = || cluster.get_status(leader).is_blocked_by_rejoin_rule;
    cluster.wait_until("the replica stalls", is_blocked).await;
    assert!(!cluster.get_replica(demoted).is_serving());
    assert!(cluster.get_replica(leader).confirm_disks_not_restored());
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

/// A known issue: a group without an arbiter grows from three voters to four while one is demoted.
/// That voter returns after another is lost, and does not count until `cluster recover`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "was demoted while it was down")]
async fn demoted_one_of_four_voters_restores_the_majority_without_an_arbiter() {
    let mut cluster = Cluster::start().await;
    let [leader, lost, demoted] = cluster.get_roles().await;
    kill_and_demote(&mut cluster, demoted).await;
    cluster.start_node(4);
    change_voters(&mut cluster, (1..=4).collect()).await;
    cluster.kill_node(lost).await;
    cluster.start_node(demoted);
    sleep(SETTLING_TIME).await;
    let status = cluster.get_status(leader);
    assert!(
        cluster.get_replica(leader).is_serving(),
        "{:?}",
        status.waiting_for
    );
}
