//! One replica of the model: abstract Raft state around the real rejoin logic.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrayvec::ArrayVec;
use raftvec_rejoin::{
    DiskState, Incarnations, Membership, NodeId, Rejoin, RejoinConfig, ReplicaReport, Step,
};

use super::{Scenario, Weakening};

pub const MAX_NODES: usize = 6;
pub const INITIAL_ENTRY: Entry = Entry {
    term: 0,
    stage: 0,
    rollback_count: 0,
};

/// Term and index.
pub type LogId = (u8, u8);
pub type Report = ReplicaReport<LogId>;
pub type Log<T = Entry> = ArrayVec<T, 7>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    /// The configuration in effect from this entry on, as an index into `Scenario::stages`.
    pub stage: u8,
    /// The number of rollbacks before the proposal, in scenarios that need a barrier entry.
    pub rollback_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// Raft has not been started.
    Stopped,
    Follower,
    Candidate {
        votes: [bool; MAX_NODES],
    },
    Leader {
        matched_lengths: [u8; MAX_NODES],
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    pub rejoin: Rejoin<LogId>,
    pub replies: BTreeMap<NodeId, Report>,
    /// The epoch that a weakened rule takes for a new read in each round.
    pub reused_epoch: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub term: u8,
    pub has_voted: bool,
    /// Includes the entries that the snapshot has replaced.
    pub log: Log,
    pub unsynced_count: u8,
    pub snapshot_length: u8,
    pub committed_stage: Option<u8>,
    /// The committed stage when this replica was created again, after its removal.
    pub readmission_stage: Option<u8>,
    pub disk_state: DiskState,
    pub role: Role,
    pub stored_floor: Option<LogId>,
    pub has_lost_log: bool,
    /// Whether Raft has not started since a rollback, in scenarios with the operator's statement.
    pub is_restored: bool,
    /// Whether the last poll asked for a configuration that has not been appended yet.
    pub has_obsolete_voters: bool,
    pub incarnations: Incarnations,
    pub replaced_machine: Option<Arc<Node>>,
    /// Absent once the rejoin logic has confirmed the replica.
    pub recovery: Option<Arc<Recovery>>,
}

fn get_last_log_id(log: &[Entry]) -> Option<LogId> {
    log.last().map(|entry| (entry.term, log.len() as u8 - 1))
}

impl Node {
    pub fn new(is_initialized: bool) -> Self {
        Self {
            term: 0,
            has_voted: false,
            log: is_initialized
                .then_some(INITIAL_ENTRY)
                .into_iter()
                .collect(),
            unsynced_count: 0,
            snapshot_length: 0,
            readmission_stage: None,
            committed_stage: is_initialized.then_some(0),
            disk_state: if is_initialized {
                DiskState::Confirmed
            } else {
                DiskState::Unconfirmed
            },
            role: Role::Stopped,
            stored_floor: None,
            has_lost_log: false,
            is_restored: false,
            has_obsolete_voters: false,
            incarnations: Incarnations::default(),
            replaced_machine: None,
            recovery: None,
        }
    }

    pub fn get_stage(&self) -> Option<u8> {
        self.log.last().map(|entry| entry.stage)
    }

    pub fn get_synced_log(&self) -> &[Entry] {
        &self.log[..self.log.len() - usize::from(self.unsynced_count)]
    }

    pub fn create_report(&self, scenario: &Scenario) -> Report {
        let reported_log = match scenario.weakening {
            Some(Weakening::ReportSyncedPosition) => self.get_synced_log(),
            Some(Weakening::OmitSnapshotPosition)
                if self.log.len() == usize::from(self.snapshot_length) =>
            {
                &[]
            }
            _ => &self.log,
        };
        let readmission_stage = self
            .readmission_stage
            .filter(|_| !scenario.is_weakened(Weakening::OmitAdmittingVoters));
        Report {
            admitting_voters: readmission_stage
                .map(|stage| scenario.stages[usize::from(stage)].voter_sets[0].clone())
                .unwrap_or_default(),
            disk_state: self.disk_state,
            term: self.term.into(),
            last_log_id: get_last_log_id(reported_log),
            committed_membership: self.find_membership(scenario, self.committed_stage),
            effective_membership: self.find_membership(scenario, self.get_stage()),
        }
    }

    fn find_membership(&self, scenario: &Scenario, stage: Option<u8>) -> Option<Membership<LogId>> {
        let stage = if scenario.is_weakened(Weakening::ReportInitialMembership) {
            0
        } else {
            stage?
        };
        let index = self.log.iter().position(|entry| entry.stage == stage)?;
        let log_id = get_last_log_id(&self.log[..=index])?;
        let mut membership = scenario.stages[usize::from(stage)].with_log_id(log_id);
        if scenario.is_weakened(Weakening::OmitLearners) {
            membership.learners.clear();
        }
        Some(membership)
    }

    /// Even `kill -9` loses unsynced entries, since they may not have been written yet.
    pub fn restart_process(&mut self, scenario: &Scenario, node_index: usize) {
        self.truncate_log(self.get_synced_log().len());
        self.has_obsolete_voters = false;
        if scenario.is_weakened(Weakening::InitializeWithoutPoll) && self.log.is_empty() {
            *self = Self::new(true);
        }
        let local = self.create_report(scenario);
        let mut rejoin = Rejoin::new(
            scenario.create_rejoin_config(node_index, self.readmission_stage.unwrap_or(0)),
            &local,
        )
        .with_stored_floor(self.stored_floor)
        .with_lost_log(self.has_lost_log);
        if scenario.has_incarnations() && !rejoin.is_confirmed() {
            self.incarnations.start_incarnation(0);
        }
        self.role = if rejoin.is_confirmed() {
            Role::Follower
        } else {
            Role::Stopped
        };
        if rejoin.get_poll_targets(&local).is_empty()
            && let Step::Start {
                term,
                should_initialize,
            } = rejoin.finish_round(&local, BTreeMap::new())
        {
            self.start_raft(scenario, term as u8, should_initialize);
        }
        self.recovery = (!rejoin.is_confirmed()).then(|| {
            Arc::new(Recovery {
                rejoin,
                replies: BTreeMap::new(),
                reused_epoch: scenario.is_weakened(Weakening::SkipEpochRead).then_some(0),
            })
        });
    }

    pub fn truncate_log(&mut self, length: usize) {
        self.log.truncate(length);
        self.unsynced_count = 0;
        self.snapshot_length = self.snapshot_length.min(length as u8);
        self.committed_stage = self.committed_stage.min(self.get_stage());
    }

    /// Returns the nodes that have not replied in the current round.
    pub fn list_pending_targets(&self, scenario: &Scenario) -> Vec<usize> {
        let Some(recovery) = &self.recovery else {
            return Vec::new();
        };
        if scenario.is_weakened(Weakening::KeepFirstFloor) && self.role != Role::Stopped {
            return Vec::new();
        }
        let targets = recovery
            .rejoin
            .get_poll_targets(&self.create_report(scenario))
            .into_iter();
        targets
            .filter(|node_id| !recovery.replies.contains_key(node_id))
            .map(|node_id| node_id as usize)
            .collect()
    }

    pub fn set_rejoin_config(&mut self, config: RejoinConfig) {
        if let Some(recovery) = &mut self.recovery {
            Arc::make_mut(recovery).rejoin.set_config(config);
        }
    }

    pub fn force_rejoin(&mut self) {
        if let Some(recovery) = &mut self.recovery {
            Arc::make_mut(recovery).rejoin.force();
        }
    }

    pub fn read_placement(&mut self, scenario: &Scenario, node_index: usize) {
        if scenario.has_placement_read {
            let last_stage = scenario.stages.len() as u8 - 1;
            self.set_rejoin_config(scenario.create_rejoin_config(node_index, last_stage));
        }
    }

    /// Reads the epoch if the rejoin logic asks for it.
    /// Returns whether the poll needed the epoch.
    pub fn read_demotion_epoch(&mut self, scenario: &Scenario, epoch: u8) -> bool {
        let local = self.create_report(scenario);
        if let Some(recovery) = &mut self.recovery
            && recovery.rejoin.needs_demotion_epoch(&local, 0)
        {
            let recovery = Arc::make_mut(recovery);
            recovery.rejoin.set_demotion_epoch(epoch.into());
            if scenario.is_weakened(Weakening::ReuseEpochRead) {
                recovery.reused_epoch = Some(epoch);
            }
            return true;
        }
        false
    }

    /// Records a reply, and ends the round at the earliest permitted moment. The requests to
    /// `silent_nodes` time out.
    pub fn receive_reply(
        &mut self,
        scenario: &Scenario,
        peer_index: usize,
        report: Report,
        silent_nodes: &[usize],
    ) {
        let local = self.create_report(scenario);
        let pending_targets = self.list_pending_targets(scenario).into_iter();
        let pending_count = pending_targets
            .filter(|target| *target != peer_index && !silent_nodes.contains(target))
            .count();
        let Recovery {
            rejoin,
            replies,
            reused_epoch,
        } = Arc::make_mut(self.recovery.as_mut().unwrap());
        if let Some(epoch) = *reused_epoch {
            rejoin.set_demotion_epoch(epoch.into());
        }
        replies.insert(peer_index as NodeId, report);
        if scenario.is_weakened(Weakening::SkipOneMember) && pending_count == 1 {
            rejoin.force();
        } else if pending_count > 0 && !rejoin.is_round_complete(&local, replies) {
            return;
        }
        let replies = std::mem::take(replies);
        let round_count = if scenario.is_weakened(Weakening::PollOneRound) {
            2
        } else {
            1
        };
        for replies in std::iter::repeat_n(replies, round_count) {
            if let Step::Start {
                term,
                should_initialize,
            } = rejoin.finish_round(&local, replies)
            {
                if scenario.has_statement && !scenario.is_weakened(Weakening::OmitStoredFloor) {
                    self.stored_floor = rejoin.get_floor();
                }
                self.has_lost_log =
                    rejoin.has_lost_log() && !scenario.is_weakened(Weakening::OmitLostLogFlag);
                return self.start_raft(scenario, term as u8, should_initialize);
            }
        }
    }

    /// A round without replies discards the previous one, which merges many states.
    pub fn finish_empty_round(&mut self, scenario: &Scenario) {
        let local = self.create_report(scenario);
        if let Some(recovery) = self.recovery.as_mut().map(Arc::make_mut) {
            recovery.replies.clear();
            recovery.rejoin.finish_round(&local, BTreeMap::new());
        }
    }

    fn start_raft(&mut self, scenario: &Scenario, term: u8, should_initialize: bool) {
        self.is_restored = false;
        self.role = Role::Follower;
        if term > self.term {
            (self.term, self.has_voted) = (term, true);
        }
        if should_initialize {
            self.log.push(INITIAL_ENTRY);
        }
        if scenario.is_weakened(Weakening::WriteMarkerBeforeFloor) {
            self.disk_state = DiskState::Confirmed;
        }
    }

    pub fn confirm_if_floor_reached(&mut self) {
        let durable_log_id = get_last_log_id(self.get_synced_log());
        if self
            .recovery
            .take_if(|recovery| recovery.rejoin.is_floor_reached(durable_log_id.as_ref()))
            .is_some()
        {
            (self.stored_floor, self.has_lost_log) = (None, false);
            self.disk_state = DiskState::Confirmed;
        }
    }

    pub fn may_campaign(&self, scenario: &Scenario, node_index: usize) -> bool {
        self.recovery.is_none()
            && self
                .get_stage()
                .is_some_and(|stage| scenario.is_voter(stage, node_index))
    }

    /// Returns whether the logs permit a vote for `candidate`, whatever the term.
    pub fn may_vote_for(&self, candidate: &Self) -> bool {
        let log_id = get_last_log_id(&candidate.log);
        self.role != Role::Stopped
            && log_id >= get_last_log_id(&self.log)
            && self
                .recovery
                .as_ref()
                .is_none_or(|recovery| recovery.rejoin.may_vote(log_id.as_ref()))
    }

    /// Stores a vote, which also syncs the log.
    pub fn save_vote(&mut self, term: u8, role: Role) {
        (self.term, self.has_voted, self.role, self.unsynced_count) = (term, true, role, 0);
    }

    /// Handles an append request that ends with `log`, and returns whether it is acknowledged.
    pub fn accept_entries(&mut self, term: u8, log: &[Entry], committed_stage: Option<u8>) -> bool {
        if self.role == Role::Stopped || term < self.term {
            return false;
        }
        self.save_vote(term, Role::Follower);
        if !self.log.starts_with(log) {
            self.log = log.iter().copied().collect();
        }
        let received_stage = log.last().map(|entry| entry.stage);
        self.committed_stage = self
            .committed_stage
            .max(committed_stage.min(received_stage));
        true
    }
}
