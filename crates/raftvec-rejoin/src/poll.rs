//! Evaluates the replies of two consecutive polling rounds.
//!
//! One round is not sufficient: an entry can reach a follower that has already replied and be
//! committed with the forgotten acknowledgement, and the leader can then lose its unsynced copy
//! before it replies. The second round finds the entry on the follower.

mod data_loss;
mod obsolete_voters;
mod operator_commands;

use std::collections::{BTreeMap, BTreeSet};

use raftvec_mutation::{Mutation, is_enabled};

pub(crate) use self::operator_commands::OverrideState;
use crate::membership::{is_even, is_majority};
use crate::{DiskState, Membership, NodeId, RejoinConfig, ReplicaReport, WaitReason};

/// The replies of one round.
pub(crate) type Round<L> = BTreeMap<NodeId, ReplicaReport<L>>;

/// An upper bound on the votes and acknowledgements that the replica may have forgotten.
pub(crate) struct PollResult<L> {
    pub term: u64,
    pub floor: Option<L>,
    pub should_initialize: bool,
    pub is_voting_disabled: bool,
    pub has_lost_log: bool,
}

/// Two consecutive rounds and the local state.
pub(crate) struct Poll<'a, L> {
    pub config: &'a RejoinConfig,
    pub local: &'a ReplicaReport<L>,
    pub rounds: [&'a Round<L>; 2],
    pub override_state: &'a OverrideState,
    /// The floor of the last successful poll, also one from before a restart.
    pub stored_floor: Option<&'a L>,
    /// Whether this voter's log was empty at the start of an unfinished rejoin.
    pub has_lost_log: bool,
    /// The group's demotion epoch, as read from the catalog during the second round.
    pub demotion_epoch: Option<u64>,
    /// Nodes that were proven to have no replica when the override was applied.
    pub former_holders: &'a BTreeSet<NodeId>,
}

impl<L: Clone + Ord> Poll<'_, L> {
    /// Returns the bound that the replies prove, or what is missing to prove one.
    pub fn evaluate(&self) -> Result<PollResult<L>, WaitReason<L>> {
        let members = self.get_members();
        let mut result = PollResult {
            term: self
                .iter_reports()
                .map(|(_, report)| report.term)
                .fold(0, u64::max),
            floor: self.compute_floor(&members),
            should_initialize: false,
            is_voting_disabled: self.is_voting_disabled(),
            has_lost_log: self.local.is_unconfirmed_and_empty()
                && self.list_damaged_voters().contains(&self.config.node_id),
        };
        if self.is_proven_non_voter() {
            return Ok(result);
        }
        match self.override_state {
            OverrideState::Absent if self.has_unrestored_majority() => {}
            OverrideState::Absent => self.check_evidence(&members)?,
            OverrideState::Requested => self.check_override_quorum()?,
            OverrideState::Applied(_) if is_enabled(Mutation::KeepOverrideInEffect) => {}
            OverrideState::Applied(responders) => self.check_override_responders(responders)?,
        }
        if self.is_forced() {
            self.check_obsolete_log()?;
            self.check_non_voter_logs(result.floor.as_ref())?;
        }
        if self
            .iter_reports()
            .all(|(_, report)| report.last_log_id.is_none())
        {
            if !self.config.may_initialize && !self.is_forced() {
                return Err(WaitReason::NoHistory);
            }
            // Not even the override may create a second history beside an unreachable one.
            self.check_replies(&members)?;
            result.should_initialize = true;
        }

        Ok(result)
    }

    fn is_forced(&self) -> bool {
        *self.override_state != OverrideState::Absent
    }

    /// Fails unless the replies bound what the replica may have forgotten, without an operator.
    fn check_evidence(&self, members: &BTreeSet<NodeId>) -> Result<(), WaitReason<L>> {
        self.check_replies(&(&self.get_required_members() | &self.get_admitting_voters()))?;
        if members.len() == 1 {
            // No other member could report that the group has grown since.
            self.check_replies(&self.config.known_voters)?;
        }
        self.check_data_loss()?;
        let is_voter = [members, &self.config.known_voters]
            .iter()
            .any(|node_ids| node_ids.contains(&self.config.node_id));
        let is_unverified =
            self.config.is_single_voter_unverified && !is_enabled(Mutation::TrustOldPlacement);
        if members.len() == 1 && is_voter && is_unverified {
            return Err(WaitReason::UnverifiedSingleVoter);
        }
        Ok(())
    }

    fn iter_reports(&self) -> impl Iterator<Item = (NodeId, &ReplicaReport<L>)> {
        let replies = self.rounds.into_iter().flatten();
        replies
            .map(|(&node_id, report)| (node_id, report))
            .chain([(self.config.node_id, self.local)])
    }

    /// Iterates over the configurations under which a quorum can still form: the newest
    /// committed one and every later one.
    fn iter_live_memberships(&self) -> impl Iterator<Item = &Membership<L>> {
        let committed_log_id = self
            .iter_reports()
            .filter_map(|(_, report)| report.committed_membership.as_ref())
            .map(|membership| &membership.log_id)
            .max();
        self.iter_reports()
            .flat_map(|(_, report)| report.iter_memberships())
            .filter(move |membership| Some(&membership.log_id) >= committed_log_id)
    }

    fn get_voter_sets(&self) -> Vec<&BTreeSet<NodeId>> {
        let mut voter_sets: Vec<_> = self
            .iter_live_memberships()
            .flat_map(|membership| &membership.voter_sets)
            .collect();
        if voter_sets.is_empty() {
            voter_sets.push(&self.config.known_voters);
        }
        voter_sets
    }

    /// Returns every node that may still count a forgotten vote or acknowledgement. That includes
    /// learners: one may hold the only copy of the entry that promotes it, and be a candidate.
    fn get_members(&self) -> BTreeSet<NodeId> {
        let learners = self
            .iter_live_memberships()
            .flat_map(|membership| &membership.learners);
        self.get_voter_sets()
            .into_iter()
            .flatten()
            .chain(learners)
            .copied()
            .collect()
    }

    /// Returns the members whose replies are needed, given those that have replied.
    ///
    /// A majority of an even set includes an intact copy of every committed entry, unless several
    /// voters have lost data and form a majority with those that have not replied.
    ///
    /// A promotion from an even set is safe by its old half, so learners are not needed. That does
    /// not extend to a joint configuration with an odd half, which may continue alone, nor to an odd
    /// set with a demoted voter: a revocation changes its quorums without a commit.
    fn get_required_members(&self) -> BTreeSet<NodeId> {
        if !self.config.may_skip_members || self.iter_live_memberships().next().is_none() {
            return self.get_members();
        }
        let mut required = BTreeSet::new();
        for membership in self.iter_live_memberships() {
            let voter_sets = membership.voter_sets.iter();
            if voter_sets.clone().all(is_even) || is_enabled(Mutation::PollMajorityOfOddSet) {
                let damaged = self.list_damaged_voters();
                let lacks_replies = |voters: &&_| {
                    !is_majority(voters, |&id| self.has_replied(id))
                        || is_majority(voters, |id| !self.has_replied(*id) || damaged.contains(id))
                };
                required.extend(voter_sets.filter(lacks_replies).flatten());
            } else {
                let skippable_voter = self.get_skippable_voter(membership);
                let members = membership.iter_polled_members();
                required.extend(members.filter(|&id| Some(id) != skippable_voter));
            }
        }
        required
    }

    /// Returns the voter that has not led under `membership`, and has no committed entry alone.
    fn get_skippable_voter(&self, membership: &Membership<L>) -> Option<NodeId> {
        let demotion = membership.demotion?;
        let is_unrevoked = Some(demotion.epoch) == self.demotion_epoch
            || is_enabled(Mutation::SkipDemotedVoterWithoutCatalog);
        let damaged = self.list_damaged_voters();
        let is_unknown =
            |node_id: &NodeId| *node_id == demotion.node_id || damaged.contains(node_id);
        let may_hold_only_copy = membership.may_count_demoted_voter()
            && (membership.voter_sets.iter()).any(|voters| is_majority(voters, is_unknown));
        // Of three voters, it and this replica may have continued by an override without the third.
        let may_have_lost_override = self.config.is_demotion_irrevocable
            && !membership.may_count_demoted_voter()
            && damaged.contains(&self.config.node_id);
        (is_unrevoked && !demotion.is_ending && !may_hold_only_copy && !may_have_lost_override)
            .then_some(demotion.node_id)
    }

    /// Returns whether knowing the demotion epoch could reduce the required replies.
    pub fn needs_demotion_epoch(&self, known_epoch: u64) -> bool {
        self.iter_live_memberships()
            .filter_map(|membership| membership.demotion)
            .filter(|demotion| demotion.node_id != self.config.node_id)
            .any(|demotion| !demotion.is_ending && demotion.epoch >= known_epoch)
    }

    /// Returns the voters that are admitting an unconfirmed replica.
    ///
    /// That replica's node may have been a voter earlier and deleted its log when it was removed.
    /// Its reply then says nothing about the obsolete configurations that still name it, but the
    /// admitting voters know the current one.
    fn get_admitting_voters(&self) -> BTreeSet<NodeId> {
        self.iter_reports()
            .filter(|(_, report)| report.disk_state != DiskState::Confirmed)
            .flat_map(|(_, report)| report.admitting_voters.iter().copied())
            .collect()
    }

    /// Returns whether a confirmed majority shows that this node's promotion is not committed.
    ///
    /// Any quorum that counted this node was then a joint one, which is safe by its old half
    /// alone. A new replica can therefore join while the voter that it replaces is dead.
    fn is_proven_non_voter(&self) -> bool {
        let is_confirmed = |node_id: &NodeId| {
            self.rounds.iter().all(|round| {
                round
                    .get(node_id)
                    .is_some_and(|report| report.disk_state == DiskState::Confirmed)
            })
        };
        self.iter_live_memberships().next().is_some()
            && !self
                .iter_live_memberships()
                .any(|membership| membership.has_voter(self.config.node_id))
            && self
                .get_voter_sets()
                .iter()
                .all(|voters| is_majority(voters, is_confirmed))
    }

    fn has_replied(&self, node_id: NodeId) -> bool {
        node_id == self.config.node_id
            || self.rounds.iter().all(|round| round.contains_key(&node_id))
    }

    fn check_replies(&self, members: &BTreeSet<NodeId>) -> Result<(), WaitReason<L>> {
        let missing: BTreeSet<NodeId> = members
            .iter()
            .copied()
            .filter(|&node_id| !self.has_replied(node_id))
            .collect();
        if missing.is_empty() {
            Ok(())
        } else {
            Err(WaitReason::Replies(missing))
        }
    }

    /// Returns the greatest log id among the members that can campaign. An entry that only a
    /// learner holds is not committed, and no leader would ever replicate it.
    fn compute_floor(&self, members: &BTreeSet<NodeId>) -> Option<L> {
        self.iter_reports()
            .filter(|(node_id, report)| {
                let membership = report.effective_membership.as_ref();
                members.contains(node_id)
                    && membership.is_none_or(|membership| membership.has_voter(*node_id))
            })
            .filter_map(|(_, report)| report.last_log_id.clone())
            .max()
    }

    /// A replica that knows it lost data abstains, unless an election may depend on its vote: if the
    /// other counted voters that replied are no majority, or during a membership change, when the
    /// new voter may refuse every candidate.
    fn is_voting_disabled(&self) -> bool {
        let voter_sets = self.get_voter_sets();
        let demoted = self
            .iter_live_memberships()
            .find_map(|membership| Some(membership.demotion?.node_id));
        let is_other_counted_voter = |&node_id: &NodeId| {
            self.has_replied(node_id)
                && ![Some(self.config.node_id), demoted].contains(&Some(node_id))
        };
        self.local.disk_state == DiskState::DataLost
            && !self.is_forced()
            && voter_sets.iter().all(|voters| {
                *voters == voter_sets[0] && is_majority(voters, is_other_counted_voter)
            })
    }
}
