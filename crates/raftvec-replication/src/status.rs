//! What a replica reports to operators.

use std::collections::BTreeSet;
use std::fmt;

use openraft::LogIdOptionExt;
use raftvec_rejoin::DiskState;
use serde::{Deserialize, Serialize};

use crate::group::Group;
use crate::{NodeId, RecoveryProgress};

/// The stage of a replica's life cycle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplicaPhase {
    /// Loading or repairing a local snapshot, and replaying the log after it.
    #[default]
    LoadingSnapshot,
    /// Polling peers, because the disk is not known to be current.
    PollingPeers,
    /// Downloading or installing a peer's snapshot.
    FetchingSnapshot,
    /// Applying entries up to a commit position obtained after the start, or after 2 s in which no
    /// leader confirmed one.
    CatchingUp,
    /// Answering reads.
    Serving,
    /// Shut down or removed.
    Stopped,
}

impl fmt::Display for ReplicaPhase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::LoadingSnapshot => "loading",
            Self::PollingPeers => "rejoining",
            Self::FetchingSnapshot => "transferring",
            Self::CatchingUp => "catching_up",
            Self::Serving => "serving",
            Self::Stopped => "failed",
        })
    }
}

/// A replica's view of itself. An absent index is 0, and counters start when the replica is opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The stage of the life cycle.
    pub phase: ReplicaPhase,
    /// Whether this replica is the leader.
    pub is_leader: bool,
    /// The leader, if it is known.
    pub leader: Option<NodeId>,
    /// The current Raft term.
    pub term: u64,
    /// The voters, of both configurations during a joint change.
    pub voters: BTreeSet<NodeId>,
    /// The members that are about to become voters.
    pub learners: BTreeSet<NodeId>,
    /// The other members that do not vote. A new voter is one of them while it catches up.
    pub read_replicas: BTreeSet<NodeId>,
    /// The voter that polls may skip, because it did not answer.
    pub demoted_voter: Option<NodeId>,
    /// Whether the replica has neither served nor made progress for several seconds.
    pub is_stalled: bool,
    /// The group has no requests, and this replica has stopped its periodic messages.
    pub is_quiescent: bool,
    /// Whether it is stalled by the rejoin rule, so that a majority of running voters is not enough.
    pub is_blocked_by_rejoin_rule: bool,
    /// Whether the log is empty, is known to lack acknowledged entries, or cannot finish a catch-up,
    /// or the state is damaged and no peer has repaired it.
    pub has_lost_data: bool,
    /// Whether the disk is known to hold everything that this replica has acknowledged.
    pub is_confirmed: bool,
    /// Whether `read_replicas` has this replica.
    pub is_read_replica: bool,
    /// The index of the oldest entry that is not trimmed.
    pub first_log_index: u64,
    /// The index of the newest accepted entry.
    pub last_log_index: u64,
    /// The index of the newest local entry that is known to be committed.
    pub committed_index: u64,
    /// The index of the newest applied entry.
    pub applied_index: u64,
    /// The position of the newest snapshot.
    pub snapshot_index: u64,
    /// The snapshots hold no data that was deleted at or before this index. Nor does the log, unless
    /// [`crate::ReplicaHost::is_erasing_log`] holds.
    pub purged_index: u64,
    /// The size of the entries that are not trimmed.
    pub log_bytes: u64,
    /// The number of snapshots saved.
    pub snapshots_saved: u64,
    /// The number of peers' snapshots installed.
    pub snapshots_installed: u64,
    /// The snapshot bytes received from peers.
    pub transferred_bytes: u64,
    /// The number of times that damage was found.
    pub repair_count: u64,
    /// The damage that was found last.
    pub last_damage: Option<String>,
    /// What prevents progress.
    pub waiting_for: Option<String>,
    /// Present during a recovery.
    pub recovery: Option<RecoveryProgress>,
}

impl Group {
    pub fn get_phase(&self) -> ReplicaPhase {
        if self.gate.is_serving() {
            ReplicaPhase::Serving
        } else {
            self.diagnostics.lock().recovery_phase
        }
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let diagnostics = self.diagnostics.lock().clone();
        let leader = self.get_leader();
        let mut status = ReplicaStatus {
            phase: self.get_phase(),
            is_leader: leader == Some(self.host.node_id),
            leader,
            applied_index: self.gate.get_applied_index(),
            snapshots_saved: diagnostics.snapshots_saved,
            snapshots_installed: diagnostics.snapshots_installed,
            transferred_bytes: self.transfer_progress.get_report().transferred_bytes,
            repair_count: diagnostics.repair_count,
            last_damage: diagnostics.last_damage,
            ..ReplicaStatus::default()
        };
        if let Some(log) = self.log.load_full() {
            let summary = log.get_summary();
            let membership = summary.get_effective_membership();
            let report = self.create_poll_reply(&log);
            status.has_lost_data = report.disk_state == DiskState::DataLost
                || report.last_log_id.is_none()
                || diagnostics.is_below_stored_floor;
            status.term = summary.get_term();
            status.voters = membership.voter_ids().collect();
            status.learners = membership.membership().learners.clone();
            status.read_replicas = membership.membership().read_replicas.clone();
            let demotion = self.get_active_demotion(&membership);
            status.demoted_voter = demotion.map(|demotion| demotion.node_id);
            status.is_read_replica = status.read_replicas.contains(&self.host.node_id);
            status.first_log_index = summary.purged.next_index();
            status.last_log_index = summary.get_last_accepted().index().unwrap_or(0);
            status.committed_index = summary.get_committed().index().unwrap_or(0);
            status.log_bytes = log.get_byte_count(0);
        }
        let mut is_loading = false;
        if let Some(instance) = self.instance.load_full() {
            is_loading = instance.applier.is_loading();
            status.is_confirmed = instance.is_confirmed();
            status.snapshot_index = instance.applier.get_snapshot_index();
            status.purged_index = instance.get_purged_index();
        }
        let is_fetching = status.phase == ReplicaPhase::FetchingSnapshot;
        let uncounted_voter = diagnostics.uncounted_voter.filter(|&node_id| {
            status.phase != ReplicaPhase::Serving && status.demoted_voter == Some(node_id)
        });
        let recovery_wait = diagnostics
            .overridable_wait
            .filter(|_| !is_fetching)
            .or_else(|| Some(self.describe_demotion_wait(uncounted_voter?, &status)));
        // Only the override ends a wait that precedes the load.
        status.has_lost_data |=
            status.phase == ReplicaPhase::LoadingSnapshot && recovery_wait.is_some();
        let is_waiting = recovery_wait.is_some()
            || status.phase == ReplicaPhase::Stopped
            || (status.phase == ReplicaPhase::CatchingUp && !is_loading);
        let instance = self.instance.load();
        status.is_quiescent = instance
            .as_ref()
            .is_some_and(|instance| instance.is_quiescent());
        status.is_stalled = self
            .stall_detector
            .lock()
            .observe_status(&status, is_waiting);
        status.is_blocked_by_rejoin_rule = status.is_stalled && recovery_wait.is_some();
        status.waiting_for = diagnostics
            .stop_reason
            .or(recovery_wait)
            .or_else(|| self.describe_wait(&status));
        status.recovery = self.get_recovery_progress(&status);
        status
    }

    fn describe_demotion_wait(&self, demoted_voter: NodeId, status: &ReplicaStatus) -> String {
        let advice = match self.get_arbiter() {
            Some(_) => "",
            None => "; if the others cannot form one, run `raftvec cluster recover`",
        };
        format!(
            "waiting for a quorum of voters {}; node {} was demoted while it was down{advice}",
            self.format_nodes(&(&status.voters - &[demoted_voter].into())),
            self.host.address_resolver.get_node_name(demoted_voter)
        )
    }

    fn describe_wait(&self, status: &ReplicaStatus) -> Option<String> {
        if self.services.disk_space.is_full() {
            let reserve_bytes = self.host.config.disk_reserve_bytes;
            return Some(format!(
                "waiting for {reserve_bytes} bytes of free disk space"
            ));
        }
        match (status.phase, status.leader) {
            (ReplicaPhase::FetchingSnapshot, _) => {
                let report = self.transfer_progress.get_report();
                Some(format!(
                    "waiting for a peer's snapshot: {} of {} bytes",
                    report.completed_bytes, report.total_bytes
                ))
            }
            (ReplicaPhase::CatchingUp | ReplicaPhase::Serving, None) => Some(format!(
                "waiting for a majority of voters {} to elect a leader",
                self.format_nodes(&status.voters)
            )),
            (ReplicaPhase::CatchingUp, Some(leader)) => Some(format!(
                "waiting to apply a commit position that a majority confirms; last known leader: {}; applied_index={}",
                self.host.address_resolver.get_node_name(leader),
                status.applied_index
            )),
            _ => None,
        }
    }
}
