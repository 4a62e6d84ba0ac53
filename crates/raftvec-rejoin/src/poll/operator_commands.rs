//! The replies that suffice after an operator's override, or statement about the disks.

use std::collections::{BTreeMap, BTreeSet};

use super::Poll;
use crate::membership::is_majority;
use crate::{DiskState, NodeId, WaitReason};

/// The progress of the operator override.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum OverrideState {
    Absent,
    /// The next poll decides which replicas are given up.
    Requested,
    /// The replicas that answered that poll, and whether each had lost data. Later polls need them.
    Applied(BTreeMap<NodeId, bool>),
}

impl<L: Clone + Ord> Poll<'_, L> {
    /// Returns each node that replied in either round, and whether it has lost data.
    pub fn list_responders(&self) -> BTreeMap<NodeId, bool> {
        self.iter_reports()
            .map(|(node_id, report)| {
                let has_lost_data = report.disk_state == DiskState::DataLost;
                (node_id, has_lost_data || report.is_unconfirmed_and_empty())
            })
            .collect()
    }

    /// Without a quorum the override could not resume the group, but it would confirm this disk.
    pub(super) fn check_override_quorum(&self) -> Result<(), WaitReason<L>> {
        self.check_replies(&self.rounds[1].keys().copied().collect())?;
        let responders =
            Vec::from_iter(self.rounds[1].keys().copied().chain([self.config.node_id]));
        if self.find_obsolete_log().is_some() {
            return Ok(());
        }
        let mut memberships = self.iter_live_memberships();
        if memberships.any(|membership| membership.has_quorum(&responders)) {
            return self.check_quorum_intersection();
        }
        self.check_replies(&self.get_members())
    }

    /// Fails if one of the override's `responders` is unreachable or has lost data since.
    pub(super) fn check_override_responders(
        &self,
        responders: &BTreeMap<NodeId, bool>,
    ) -> Result<(), WaitReason<L>> {
        self.check_replies(&responders.keys().copied().collect())?;
        let mut damaged = self.list_responders();
        damaged.retain(|id, has_lost_data| *has_lost_data && responders.get(id) == Some(&false));
        if damaged.is_empty() {
            return Ok(());
        }
        Err(WaitReason::MajorityLostData(damaged.into_keys().collect()))
    }

    /// Returns whether exactly the override's responders replied, and none has lost data since.
    pub fn has_same_responders(&self) -> bool {
        matches!(self.override_state, OverrideState::Applied(responders)
            if self.list_responders().keys().eq(responders.keys())
                && self.check_override_responders(responders).is_ok())
    }

    /// Fails on a voter if a replica that cannot campaign has a log beyond `floor`. A leader would
    /// overwrite it. Both rounds must show it, because a running leader's log grows between replies.
    pub(super) fn check_non_voter_logs(&self, floor: Option<&L>) -> Result<(), WaitReason<L>> {
        let is_voter = |voters: &&BTreeSet<_>| voters.contains(&self.config.node_id);
        let log_ids = self.rounds[0].iter().filter_map(|(&node_id, first)| {
            let second = self.rounds[1].get(&node_id)?;
            let log_id = first.last_log_id.as_ref().min(second.last_log_id.as_ref());
            Some((log_id?, node_id))
        });
        match log_ids.max() {
            Some((log_id, node_id))
                if Some(log_id) > floor && self.get_voter_sets().iter().any(is_voter) =>
            {
                Err(WaitReason::NonVoterLog(node_id, log_id.clone()))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the operator has stated that no disk was restored, and a majority replied.
    /// The statement covers no disk that is empty, is known to have lost data, or was catching up.
    pub(super) fn has_unrestored_majority(&self) -> bool {
        let has_history = |node_id: &NodeId| {
            let mut reports = self.iter_reports().filter(|(id, _)| id == node_id);
            self.has_replied(*node_id)
                && reports.all(|(_, report)| {
                    report.disk_state != DiskState::DataLost && report.last_log_id.is_some()
                })
        };
        self.config.are_disks_confirmed_not_restored
            && has_history(&self.config.node_id)
            && !self.is_below_stored_floor()
            && self
                .get_voter_sets()
                .iter()
                .all(|voters| is_majority(voters, has_history))
    }

    /// Returns whether no voter that replied reaches the floor of an unfinished catch-up.
    pub fn is_below_stored_floor(&self) -> bool {
        self.compute_floor(&self.get_members()).as_ref() < self.stored_floor
    }
}
