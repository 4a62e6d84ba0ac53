//! The I/O of the rejoin rule. [`raftvec_rejoin`] makes the decisions.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::FusedFuture;
use futures::{FutureExt, StreamExt};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use raftvec_mutation::Mutation;
use raftvec_rejoin::{Rejoin, RejoinConfig, ReplicaReport, Step, WaitReason};

use super::LocalState;
use super::history::{get_override_term, get_statement_term};
use crate::ReplicaPhase;
use crate::error::Failure;
use crate::group::{Group, Placement, wait_for_value};
use crate::instance::Instance;
use crate::protocol::RaftRequest;
use crate::raft::{LogPosition, RaftLog};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The same during a download, whose donors have no CPU to spare.
const DOWNLOAD_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Quick retries from every rejoining replica would delay the catalog's own recovery.
const CATALOG_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Ends [`crate::ReplicaStatus::waiting_for`] if the replica ignores a statement about the disks.
pub const FORMER_MACHINE_MESSAGE: &str = "this disk has last served on another machine";

type SharedRejoin = Mutex<Rejoin<LogPosition>>;

/// Waits until Raft may start: at once for a confirmed disk, and otherwise after a complete poll.
pub(crate) async fn wait_for_rejoin_start(
    local_state: &LocalState,
) -> Result<SharedRejoin, Failure> {
    let LocalState { group, log, .. } = local_state;
    let record = group.get_rejoin_record();
    group.is_replaced.send_replace(false);
    let rejoin = Rejoin::new(create_config(group), &group.create_report(log))
        .with_lost_log(record.has_lost_log());
    let rejoin = Mutex::new(rejoin.with_stored_floor(record.read_floor()?));
    if rejoin.lock().is_confirmed() {
        // A release before 0.3.0 may have finished the rejoin.
        record.write_lost_log(false)?;
        record.write_machine()?;
        return Ok(rejoin);
    }
    group.enter_recovery_phase(ReplicaPhase::PollingPeers);
    group.merge_catalog_incarnations();
    record.start_incarnation(group.get_unix_time())?;
    loop {
        if group.is_rejoin_forced.swap(false, Ordering::Relaxed) {
            rejoin.lock().force();
        }
        let config = create_config(group);
        match run_poll_round(group, log, &rejoin, config.clone()).await {
            Step::PollAgain => {}
            Step::Wait => {
                let wait_reason = rejoin.lock().get_wait_reason();
                match wait_reason {
                    Some(WaitReason::NonVoterLog(donor, position)) => {
                        local_state.copy_peer_state(donor, position).await?
                    }
                    Some(WaitReason::ObsoleteVoters(voters)) => {
                        let has_waited = revoke_unknown_demotions(group, log, &rejoin).await?;
                        if !has_waited {
                            local_state.replace_obsolete_voters(voters).await?
                        }
                    }
                    _ => {}
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Step::Start {
                mut term,
                should_initialize,
            } => {
                if rejoin.lock().is_forced() {
                    if revoke_unknown_demotions(group, log, &rejoin).await? {
                        rejoin.lock().repeat_poll();
                        continue;
                    }
                    term = get_override_term(term, group.get_unix_time());
                } else if config.are_disks_confirmed_not_restored {
                    term = get_statement_term(term, group.get_unix_time());
                }
                let floor = rejoin.lock().get_floor();
                if floor > group.create_report(log).last_log_id {
                    record.write_floor(floor)?;
                    record.write_lost_log(rejoin.lock().has_lost_log())?;
                    log.sync().await?;
                }
                log.adopt_term(term, config.node_id).await?;
                if should_initialize {
                    local_state.initialize_group(config.known_voters).await?;
                }
                group.seed.lock().take();
                return Ok(rejoin);
            }
        }
    }
}

/// An unreachable replica may hold a demotion that the override gives up. A later poll would rely
/// on it, and skip a voter that has the only intact copy of the override's history.
///
/// Such a demotion was committed on a responder that has since lost it. Unless one is known to have
/// lost data, the group resumes without a catalog leader, and [`Instance::finish_revocation`] retries.
/// Returns whether it has waited, during which a replica with later entries may have returned.
async fn revoke_unknown_demotions(
    group: &Group,
    log: &RaftLog,
    rejoin: &SharedRejoin,
) -> Result<bool, Failure> {
    let local = group.create_report(log);
    if group.get_arbiter().is_none()
        || !group.supports_roles()
        || rejoin.lock().have_all_targets_replied(&local)
        || raftvec_mutation::is_enabled(Mutation::KeepDemotionAfterOverride)
    {
        return Ok(false);
    }
    group.get_rejoin_record().write_pending_revocation(true)?;
    let mut has_waited = false;
    while !group.try_pending_revocation().await && rejoin.lock().has_damaged_responder() {
        group.set_overridable_wait(Some(
            "waiting for the catalog to record the override".to_owned(),
        ));
        tokio::time::sleep(CATALOG_RETRY_DELAY).await;
        has_waited = true;
    }
    Ok(has_waited)
}

fn create_config(group: &Group) -> RejoinConfig {
    let Placement {
        known_voters,
        may_initialize,
    } = group.placement.lock().clone();
    let arbiter = group.host.demotion_arbiter.as_ref();
    let is_one_of_several_voters =
        known_voters.len() > 1 && known_voters.contains(&group.host.node_id);
    RejoinConfig {
        node_id: group.host.node_id,
        is_single_voter_unverified: !is_one_of_several_voters
            && arbiter.is_some_and(|arbiter| !arbiter.is_verified_single_voter(group.group_id)),
        replica_holders: group.replica_holders.lock().clone(),
        override_voters: group.override_placement.lock().voters.clone(),
        contacting_leader: *group.contacting_leader.lock(),
        known_voters,
        may_initialize: may_initialize || group.seed.lock().is_some(),
        is_being_created: group.is_being_created.load(Ordering::Relaxed),
        may_skip_members: group.supports_roles(),
        is_demotion_irrevocable: group.get_arbiter().is_none()
            && !raftvec_mutation::is_enabled(Mutation::KeepDemotionAfterOverride),
        are_disks_confirmed_not_restored: group
            .are_disks_confirmed_not_restored
            .load(Ordering::Relaxed),
    }
}

async fn run_poll_round(
    group: &Group,
    log: &RaftLog,
    rejoin: &SharedRejoin,
    mut config: RejoinConfig,
) -> Step {
    let are_disks_confirmed_not_restored = config.are_disks_confirmed_not_restored;
    let has_former_machine = group.may_former_machine_vote();
    config.are_disks_confirmed_not_restored &= !has_former_machine;
    rejoin.lock().set_config(config);
    let targets = rejoin.lock().get_poll_targets(&group.create_report(log));
    let mut responses = group.poll_peers(targets);
    let mut reports = BTreeMap::new();
    let mut epoch_read = pin!(read_demotion_epoch(group, log, rejoin).fuse());
    let mut holder_check = pin!(check_former_holders(group, log, rejoin).fuse());
    loop {
        tokio::select! {
            biased;
            Some((node_id, response)) = responses.next() => {
                reports.insert(node_id, response.report);
            }
            () = &mut epoch_read, if !epoch_read.is_terminated() => {}
            () = &mut holder_check, if !holder_check.is_terminated() => {}
            else => break,
        }
        if rejoin
            .lock()
            .is_round_complete(&group.create_report(log), &reports)
        {
            break;
        }
    }
    let mut rejoin = rejoin.lock();
    let local = group.create_report(log);
    let step = rejoin.finish_round(&local, reports);
    // The operator's statement does not cover a disk that returns later.
    if are_disks_confirmed_not_restored && step != Step::PollAgain {
        group
            .are_disks_confirmed_not_restored
            .store(false, Ordering::Relaxed);
    }
    group.diagnostics.lock().is_below_stored_floor = rejoin.is_below_stored_floor(&local);
    let wait_reason = rejoin.get_wait_reason();
    group.set_overridable_wait(wait_reason.map(|reason| {
        let description = reason.describe(|ids| group.format_nodes(ids));
        match reason {
            WaitReason::Replies(_) if has_former_machine => {
                format!("{description}; {FORMER_MACHINE_MESSAGE}")
            }
            _ => description,
        }
    }));
    step
}

/// The catalog is one more target of the round, if a demoted voter could be skipped.
async fn read_demotion_epoch(group: &Group, log: &RaftLog, rejoin: &SharedRejoin) {
    let (local, known_epoch) = (group.create_report(log), group.get_catalog_epoch());
    if !rejoin.lock().needs_demotion_epoch(&local, known_epoch) {
        return;
    }
    match group.record_incarnation_and_read_epoch().await {
        Some(epoch) => rejoin.lock().set_demotion_epoch(epoch),
        None => tokio::time::sleep(CATALOG_RETRY_DELAY).await,
    }
}

async fn check_former_holders(group: &Group, log: &RaftLog, rejoin: &SharedRejoin) {
    let local = group.create_report(log);
    let node_ids = rejoin.lock().list_possible_former_holders(&local);
    if let Some(node_ids) = node_ids {
        let former_holders = group.find_former_holders(node_ids).await;
        rejoin.lock().set_former_holders(former_holders);
    }
}

impl Group {
    /// A voter that the poll skips does not learn the new incarnation. It would form a quorum with
    /// the former machine, and neither could tell that from a restart.
    fn may_former_machine_vote(&self) -> bool {
        self.get_rejoin_record().has_former_machine()
            && !self.list_peers().is_empty()
            && !raftvec_mutation::is_enabled(Mutation::IgnoreFormerMachine)
    }

    /// Returns this replica's reply to a poll.
    pub fn create_poll_reply(&self, log: &RaftLog) -> ReplicaReport<LogPosition> {
        let report = self.create_report(log);
        report.into_reply(self.get_rejoin_record().has_lost_log())
    }

    /// Describes the local log and its marker.
    pub fn create_report(&self, log: &RaftLog) -> ReplicaReport<LogPosition> {
        let mut admitting_voters = self.placement.lock().known_voters.clone();
        if admitting_voters.contains(&self.host.node_id) {
            admitting_voters.clear();
        }
        log.create_report(admitting_voters)
    }
}

impl Instance {
    /// Waits until the log reaches the floor, confirms the disk, and enables elections.
    pub async fn confirm_disk(&self) -> Result<(), Failure> {
        if !self.is_confirmed() {
            tokio::select! {
                biased;
                () = self.wait_for_floor() => {}
                result = self.lower_floor() => result?,
            }
            self.group.get_rejoin_record().write_floor(None)?;
            self.group.get_rejoin_record().write_lost_log(false)?;
            self.group.get_rejoin_record().write_machine()?;
            self.log.confirm_disk().await?;
            self.rejoin.lock().mark_confirmed();
        }
        self.group.set_overridable_wait(None);
        self.group.diagnostics.lock().is_below_stored_floor = false;
        self.group.is_rejoin_forced.store(false, Ordering::Relaxed);
        self.group
            .are_disks_confirmed_not_restored
            .store(false, Ordering::Relaxed);
        self.raft.runtime_config().elect(true);
        Ok(())
    }

    /// Has a new entry committed if a poll, in this run or an earlier one, may have skipped a voter.
    /// That voter may still count what this replica forgot, so the recovery is complete, and
    /// another disk may fail, only once the entry is applied here.
    pub async fn commit_barrier_entry(&self) {
        let (group, members) = (&self.group, self.log.get_effective_members());
        if !group.supports_roles()
            || !members.has_voter(group.host.node_id)
            || !members.may_poll_skip_counted_voter()
            || raftvec_mutation::is_enabled(Mutation::OmitBarrierEntry)
        {
            return;
        }
        loop {
            let leader_vote = *group.leader_vote.borrow();
            let leader_change = group.wait_for_leader_change(leader_vote);
            if self.request_barrier_entry().await {
                return;
            }
            _ = tokio::time::timeout(POLL_INTERVAL, leader_change).await;
        }
    }

    async fn request_barrier_entry(&self) -> bool {
        let timeout = self.group.host.config.get_request_timeout();
        match self.get_other_leader() {
            Some(leader) => {
                let call = self
                    .group
                    .call_peer::<()>(leader, RaftRequest::CommitBarrier, timeout);
                call.await.is_ok()
            }
            None => self.raft.write_blank().await.is_ok(),
        }
    }

    /// The last accepted entry counts as durable, because confirming the disk syncs it first.
    fn is_floor_reached(&self) -> bool {
        let last_log_id = self.group.create_report(&self.log).last_log_id;
        self.rejoin.lock().is_floor_reached(last_log_id.as_ref())
    }

    async fn wait_for_floor(&self) {
        let mut metrics = self.raft.data_metrics();
        while !self.is_floor_reached() {
            if metrics.changed().await.is_err() {
                std::future::pending().await
            }
        }
    }

    /// Repeats the poll, because the floor's entry may be uncommitted and disappear.
    async fn lower_floor(&self) -> Result<(), Failure> {
        while !self.is_floor_reached() {
            tokio::time::sleep(POLL_INTERVAL).await;
            let download_end = wait_for_value(&self.snapshot_offer, Option::is_none);
            _ = tokio::time::timeout(DOWNLOAD_POLL_INTERVAL, download_end).await;
            run_poll_round(
                &self.group,
                &self.log,
                &self.rejoin,
                create_config(&self.group),
            )
            .await;
            // The term can be raised only while Raft is stopped.
            let is_forced = &self.group.is_rejoin_forced;
            if is_forced.swap(false, Ordering::Relaxed) && !self.is_override_redundant().await {
                is_forced.store(true, Ordering::Relaxed);
                return Err(Failure::Recoverable(
                    "the operator override requires a new term".to_owned(),
                ));
            }
        }
        Ok(())
    }

    /// A redundant override must not raise the term, which would depose the leader.
    async fn is_override_redundant(&self) -> bool {
        let (group, rejoin) = (&self.group, &self.rejoin);
        if !rejoin.lock().is_forced() {
            return false;
        }
        rejoin.lock().set_config(create_config(group));
        let local = group.create_report(&self.log);
        let responses = group.poll_peers(rejoin.lock().get_poll_targets(&local));
        let replies = responses.map(|(node_id, response)| (node_id, response.report));
        let replies = replies.collect().await;
        rejoin.lock().is_override_redundant(&local, &replies)
    }
}
