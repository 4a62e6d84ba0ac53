//! The override of a log from before a change of the voters.

use std::collections::BTreeSet;

use super::Poll;
use crate::membership::is_majority;
use crate::{NodeId, ReplicaReport, WaitReason};

impl<L: Clone + Ord> Poll<'_, L> {
    fn find_greatest_log(&self) -> Option<(NodeId, &ReplicaReport<L>)> {
        self.iter_reports()
            .max_by_key(|(_, report)| report.last_log_id.as_ref())
    }

    /// Needs a reply from every voter of the placement if a majority of them can be disjoint from a
    /// quorum of the greatest log. A silent one could otherwise lead a second history.
    pub(super) fn check_quorum_intersection(&self) -> Result<(), WaitReason<L>> {
        let placed_voters = &self.config.override_voters;
        let intersects = |voters: &BTreeSet<NodeId>| {
            let unplaced_count = (&(voters - placed_voters) - self.former_holders).len();
            let shared_count = (voters.len() / 2 + 1).saturating_sub(unplaced_count);
            2 * shared_count >= placed_voters.len()
        };
        let report = self.find_greatest_log().map(|(_, report)| report);
        match report.and_then(|report| report.effective_membership.as_ref()) {
            Some(membership) if membership.voter_sets.iter().any(intersects) => Ok(()),
            _ => self.check_replies(placed_voters),
        }
    }

    /// Returns the node with the greatest log id and that id, if the voters of that log can never
    /// form a quorum again, and a majority of the placement's voters has replied.
    ///
    /// A silent voter counts as possibly running, so no second leader can exist beside that of a
    /// new configuration.
    pub(super) fn find_obsolete_log(&self) -> Option<(NodeId, &L)> {
        let (node_id, report) = self.find_greatest_log()?;
        let membership = report.effective_membership.as_ref()?;
        let possible_voters = Vec::from_iter(&membership.list_voters() - self.former_holders);
        let is_obsolete = !membership.has_quorum(&possible_voters)
            && is_majority(&self.config.override_voters, |&id| self.has_replied(id));
        Some((node_id, report.last_log_id.as_ref()?)).filter(|_| is_obsolete)
    }

    /// Fails on a voter of the placement while the greatest log is obsolete. Any other replica
    /// starts Raft, so that its log can be copied.
    pub(super) fn check_obsolete_log(&self) -> Result<(), WaitReason<L>> {
        let voters: &BTreeSet<NodeId> = &self.config.override_voters;
        match self.find_obsolete_log() {
            Some((node_id, log_id)) if voters.contains(&self.config.node_id) => {
                Err(if self.local.last_log_id.as_ref() == Some(log_id) {
                    WaitReason::ObsoleteVoters(voters.clone())
                } else {
                    WaitReason::NonVoterLog(node_id, log_id.clone())
                })
            }
            _ => Ok(()),
        }
    }
}
