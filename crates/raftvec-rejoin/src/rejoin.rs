//! The state machine that takes a replica from an unconfirmed disk to a confirmed one.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::poll::{OverrideState, Poll, PollResult, Round};
use crate::{DiskState, Membership, NodeId, ReplicaReport};

/// What the replica knows about its group from outside the group's own log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RejoinConfig {
    /// The node that hosts this replica.
    pub node_id: NodeId,
    /// The voters according to the placement. They are always polled, but their replies are
    /// required only while no reported configuration names another node.
    pub known_voters: BTreeSet<NodeId>,
    /// Whether the group is being created by an explicit command.
    pub may_initialize: bool,
    /// Whether the group's creation or restore is unfinished, so that a voter may never have had a log.
    pub is_being_created: bool,
    /// Whether a quorum of replies may be sufficient. It requires cluster version 2.
    pub may_skip_members: bool,
    /// Whether the group has no arbiter, so that an override cannot revoke a demotion that it gives up.
    pub is_demotion_irrevocable: bool,
    /// Whether an operator has stated that no disk of the group was restored or rolled back.
    pub are_disks_confirmed_not_restored: bool,
    /// Whether `known_voters` is only this node or omits it, and no verified placement has it as
    /// the only voter.
    pub is_single_voter_unverified: bool,
    /// Nodes that have a replica, whether they vote or not. Only the override polls them.
    pub replica_holders: BTreeSet<NodeId>,
    /// The voters in the placement that the last override was given with, or none.
    pub override_voters: BTreeSet<NodeId>,
    /// A leader that has tried to send entries. It is polled if no voter of the placement has a log.
    pub contacting_leader: Option<NodeId>,
}

/// What the caller does after a polling round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Start the next round without delay.
    PollAgain,
    /// Start the next round after a delay.
    Wait,
    /// Start Raft with elections disabled. This step is returned once.
    Start {
        /// If it exceeds the stored term, it must first be durably stored as already voted in.
        term: u64,
        /// Whether to write the group's first configuration.
        should_initialize: bool,
    },
}

/// Why a replica is not confirmed yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WaitReason<L> {
    /// These members have not replied in two consecutive rounds.
    Replies(BTreeSet<NodeId>),
    /// No member has a log, and the group is not being created.
    NoHistory,
    /// These replicas lost data and form a majority, so acknowledged writes may be lost.
    MajorityLostData(BTreeSet<NodeId>),
    /// The durable log has not reached this log id.
    Floor(L),
    /// Only this disk says that the replica is the only voter.
    UnverifiedSingleVoter,
    /// Under the override, this non-voter has the greatest log id. The caller copies its state.
    NonVoterLog(NodeId, L),
    /// Under the override, the local log is the greatest, and its voters can never form a quorum
    /// again. The caller appends a configuration of these voters.
    ObsoleteVoters(BTreeSet<NodeId>),
}

impl<L: fmt::Debug> WaitReason<L> {
    /// Returns the reason as a message for an operator.
    pub fn describe(&self, format_nodes: impl Fn(&BTreeSet<NodeId>) -> String) -> String {
        match self {
            Self::Replies(node_ids) => {
                format!(
                    "waiting for poll replies from nodes {}",
                    format_nodes(node_ids)
                )
            }
            Self::NoHistory => {
                "no replica has a log, and the group is not being created".to_owned()
            }
            Self::MajorityLostData(node_ids) => format!(
                "nodes {} lost data and form a majority; acknowledged writes may be lost, so only \
                 the operator override resumes the group",
                format_nodes(node_ids)
            ),
            Self::UnverifiedSingleVoter => {
                "waiting for other nodes to confirm that this is still the only voter".to_owned()
            }
            Self::NonVoterLog(node_id, log_id) => format!(
                "waiting for a snapshot at log id {log_id:?} from nodes {}",
                format_nodes(&[*node_id].into())
            ),
            Self::ObsoleteVoters(node_ids) => {
                format!("making nodes {} the voters", format_nodes(node_ids))
            }
            Self::Floor(log_id) => {
                format!("waiting for the durable log to reach log id {log_id:?}")
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase<L> {
    /// Raft is stopped.
    Polling {
        wait_reason: Option<WaitReason<L>>,
    },
    /// Raft runs and acknowledges entries, with restricted voting.
    CatchingUp {
        floor: Option<L>,
        is_voting_disabled: bool,
    },
    Confirmed,
}

/// The rejoin state of one replica. A restart polls again, and keeps only the floor and
/// [`Self::has_lost_log`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Rejoin<L> {
    config: RejoinConfig,
    phase: Phase<L>,
    previous_round: Round<L>,
    override_state: OverrideState,
    stored_floor: Option<L>,
    has_lost_log: bool,
    demotion_epoch: Option<u64>,
    former_holders: BTreeSet<NodeId>,
}

impl<L: Clone + Ord> Rejoin<L> {
    /// Creates the state for a starting replica.
    ///
    /// A confirmed disk with an empty log polls too, because the process may have stopped between
    /// confirming the disk and initializing the group.
    pub fn new(config: RejoinConfig, local: &ReplicaReport<L>) -> Self {
        let phase = if local.disk_state == DiskState::Confirmed && local.last_log_id.is_some() {
            Phase::Confirmed
        } else {
            Phase::Polling { wait_reason: None }
        };
        Self {
            config,
            phase,
            previous_round: Round::new(),
            override_state: OverrideState::Absent,
            stored_floor: None,
            has_lost_log: false,
            demotion_epoch: None,
            former_holders: BTreeSet::new(),
        }
    }

    /// Sets the floor of an earlier rejoin that has not finished. The disk may lack acknowledged
    /// entries up to it, even if it has not been restored since.
    pub fn with_stored_floor(self, stored_floor: Option<L>) -> Self {
        Self {
            stored_floor,
            ..self
        }
    }

    /// Sets [`Self::has_lost_log`] to the value of an earlier rejoin that has not finished.
    pub fn with_lost_log(self, has_lost_log: bool) -> Self {
        Self {
            has_lost_log,
            ..self
        }
    }

    /// Returns whether this voter began with an empty log and no marker. The caller stores it with
    /// the floor, because a log that has partly caught up looks intact.
    pub fn has_lost_log(&self) -> bool {
        self.has_lost_log
    }

    /// Returns the floor, which the caller stores from [`Step::Start`] until the disk is confirmed.
    pub fn get_floor(&self) -> Option<L> {
        match &self.phase {
            Phase::CatchingUp { floor, .. } => floor.clone(),
            _ => None,
        }
    }

    /// Returns whether no voter in the last round reached the stored floor.
    pub fn is_below_stored_floor(&self, local: &ReplicaReport<L>) -> bool {
        let poll = self.create_poll(local, [&self.previous_round; 2]);
        poll.is_below_stored_floor()
    }

    /// Returns whether the next round should read the group's demotion epoch from the catalog,
    /// which is at least `known_epoch`.
    pub fn needs_demotion_epoch(&self, local: &ReplicaReport<L>, known_epoch: u64) -> bool {
        let poll = self.create_poll(local, [&self.previous_round; 2]);
        poll.needs_demotion_epoch(known_epoch)
    }

    /// Records, for the current round only, a linearizable read that began in it. After an earlier
    /// read, a leader could commit an entry with the demoted voter and a forgotten acknowledgement,
    /// and lose its own unsynced copy before it is polled.
    ///
    /// The catalog must have recorded the replica's incarnation before that read.
    pub fn set_demotion_epoch(&mut self, epoch: u64) {
        self.demotion_epoch = Some(epoch);
    }

    /// Returns the nodes that may have left the group, if the current round decides an override.
    pub fn list_possible_former_holders(
        &self,
        local: &ReplicaReport<L>,
    ) -> Option<BTreeSet<NodeId>> {
        let voters = &self.config.override_voters;
        (self.override_state == OverrideState::Requested && !voters.is_empty())
            .then(|| &self.get_poll_targets(local) - voters)
    }

    /// Records those of [`Self::list_possible_former_holders`] that are proven to have no replica.
    pub fn set_former_holders(&mut self, node_ids: BTreeSet<NodeId>) {
        self.former_holders = node_ids;
    }

    fn create_poll<'a>(
        &'a self,
        local: &'a ReplicaReport<L>,
        rounds: [&'a Round<L>; 2],
    ) -> Poll<'a, L> {
        Poll {
            config: &self.config,
            local,
            rounds,
            override_state: &self.override_state,
            stored_floor: self.stored_floor.as_ref(),
            has_lost_log: self.has_lost_log,
            demotion_epoch: self.demotion_epoch,
            former_holders: &self.former_holders,
        }
    }

    /// Replaces the configuration, after the placement has changed.
    pub fn set_config(&mut self, config: RejoinConfig) {
        self.config = config;
    }

    /// Returns the nodes to poll in the next round.
    pub fn get_poll_targets(&self, local: &ReplicaReport<L>) -> BTreeSet<NodeId> {
        let reports = self.previous_round.values().chain([local]);
        let config = &self.config;
        let holders = config
            .replica_holders
            .union(&config.override_voters)
            .copied();
        let has_no_history = self.get_wait_reason() == Some(WaitReason::NoHistory);
        reports
            .clone()
            .flat_map(ReplicaReport::iter_memberships)
            .flat_map(Membership::iter_polled_members)
            .chain(reports.flat_map(|report| report.admitting_voters.iter().copied()))
            .chain(self.config.known_voters.iter().copied())
            .chain(holders.filter(|_| self.is_forced()))
            .chain(self.config.contacting_leader.filter(|_| has_no_history))
            .filter(|&node_id| node_id != self.config.node_id)
            .collect()
    }

    /// Returns whether the last round has a reply from every node that may hold a log of the group.
    pub fn have_all_targets_replied(&self, local: &ReplicaReport<L>) -> bool {
        let targets = &self.get_poll_targets(local) - &self.former_holders;
        targets
            .iter()
            .all(|id| self.previous_round.contains_key(id))
    }

    /// Returns whether `replies` has every required reply, so that the caller need not wait for
    /// the remaining targets.
    pub fn is_round_complete(
        &self,
        local: &ReplicaReport<L>,
        replies: &BTreeMap<NodeId, ReplicaReport<L>>,
    ) -> bool {
        let poll = self.create_poll(local, [replies; 2]);
        self.override_state != OverrideState::Requested
            && !matches!(
                poll.evaluate(),
                Err(WaitReason::Replies(_) | WaitReason::NoHistory)
            )
    }

    /// Consumes one round's replies. Their requests must have been sent after the previous call
    /// returned. A node that does not host the group must not reply.
    pub fn finish_round(
        &mut self,
        local: &ReplicaReport<L>,
        replies: BTreeMap<NodeId, ReplicaReport<L>>,
    ) -> Step {
        let poll = self.create_poll(local, [&self.previous_round, &replies]);
        let outcome = poll.evaluate();
        if let Ok(result) = &outcome {
            assert!(
                (replies.values().chain([local])).all(|report| report.term <= result.term),
                "term {} is below that of a report",
                result.term
            );
        }
        let has_new_responder = replies
            .keys()
            .any(|node_id| !self.previous_round.contains_key(node_id));
        if self.override_state == OverrideState::Requested {
            use WaitReason::{NonVoterLog, ObsoleteVoters};
            if matches!(outcome, Ok(_) | Err(NonVoterLog(..) | ObsoleteVoters(_))) {
                self.override_state = OverrideState::Applied(poll.list_responders());
            } else if !has_new_responder {
                self.override_state = OverrideState::Absent;
            }
        }
        self.previous_round = replies;
        self.demotion_epoch = None;
        match outcome {
            Ok(result) => {
                let step = self.apply_poll_result(result);
                self.stored_floor = self.get_floor();
                step
            }
            Err(reason) => {
                if let Phase::Polling { wait_reason } = &mut self.phase {
                    *wait_reason = Some(reason);
                }
                if has_new_responder {
                    Step::PollAgain
                } else {
                    Step::Wait
                }
            }
        }
    }

    fn apply_poll_result(&mut self, result: PollResult<L>) -> Step {
        match &mut self.phase {
            Phase::Polling { .. } => {
                self.has_lost_log |= result.has_lost_log;
                self.phase = Phase::CatchingUp {
                    floor: result.floor,
                    is_voting_disabled: result.is_voting_disabled,
                };
                Step::Start {
                    term: result.term,
                    should_initialize: result.should_initialize,
                }
            }
            // Every complete poll gives a sufficient floor, so the lowest one applies. The floor
            // must be able to decrease, because its entry may be uncommitted and disappear.
            Phase::CatchingUp {
                floor,
                is_voting_disabled,
            } => {
                *floor = floor.take().min(result.floor);
                *is_voting_disabled = result.is_voting_disabled;
                Step::Wait
            }
            Phase::Confirmed => Step::Wait,
        }
    }

    /// Withdraws a [`Step::Start`] on which the caller has not acted. An override stays in effect.
    pub fn repeat_poll(&mut self) {
        self.phase = Phase::Polling { wait_reason: None };
    }

    /// Returns whether the disk may be confirmed, given its last synced log id.
    pub fn is_floor_reached(&self, durable_log_id: Option<&L>) -> bool {
        match &self.phase {
            Phase::Polling { .. } => false,
            Phase::CatchingUp { floor, .. } => durable_log_id >= floor.as_ref(),
            Phase::Confirmed => true,
        }
    }

    /// Records that the marker is written. Call it only after [`Self::is_floor_reached`].
    pub fn mark_confirmed(&mut self) {
        assert!(
            !matches!(self.phase, Phase::Polling { .. }),
            "a disk is confirmed only after a complete poll"
        );
        self.phase = Phase::Confirmed;
        self.previous_round.clear();
    }

    /// Returns whether the replica may campaign and accept a leadership transfer.
    pub fn is_confirmed(&self) -> bool {
        self.phase == Phase::Confirmed
    }

    /// Returns whether a vote or pre-vote request may be passed on to Raft.
    pub fn may_vote(&self, candidate_last_log_id: Option<&L>) -> bool {
        !matches!(
            self.phase,
            Phase::CatchingUp {
                is_voting_disabled: true,
                ..
            }
        ) && self.is_floor_reached(candidate_last_log_id)
    }

    /// Applies the operator override: the next poll needs only a quorum, and later polls need the
    /// replicas that answered it. Writes that only unreachable or damaged replicas held are lost.
    /// If that poll fails, the override expires.
    pub fn force(&mut self) {
        self.override_state = OverrideState::Requested;
        self.former_holders.clear();
    }

    /// Returns whether another override would keep and give up the same replicas as the one in
    /// effect, given the `replies` of a round that waited for every target.
    pub fn is_override_redundant(
        &self,
        local: &ReplicaReport<L>,
        replies: &BTreeMap<NodeId, ReplicaReport<L>>,
    ) -> bool {
        self.create_poll(local, [replies; 2]).has_same_responders()
    }

    /// Returns whether a replica that answered the override is known to have lost data.
    pub fn has_damaged_responder(&self) -> bool {
        matches!(&self.override_state, OverrideState::Applied(responders)
            if responders.values().any(|&has_lost_data| has_lost_data))
    }

    /// Returns whether the override is in effect.
    pub fn is_forced(&self) -> bool {
        self.override_state != OverrideState::Absent
    }

    /// Returns what the replica waits for, or `None` before the first round and once confirmed.
    pub fn get_wait_reason(&self) -> Option<WaitReason<L>> {
        match &self.phase {
            Phase::Polling { wait_reason } => wait_reason.clone(),
            Phase::CatchingUp { floor, .. } => floor.clone().map(WaitReason::Floor),
            Phase::Confirmed => None,
        }
    }
}
