//! Decides which replies come from disks that may lack acknowledged entries.

use std::collections::BTreeSet;

use super::Poll;
use crate::membership::is_majority;
use crate::{DiskState, NodeId, WaitReason};

impl<L: Clone + Ord> Poll<'_, L> {
    /// Fails if the replicas that lost data could have committed an entry among themselves.
    pub(super) fn check_data_loss(&self) -> Result<(), WaitReason<L>> {
        let damaged = self.list_damaged_voters();
        let is_damaged = |node_id: &NodeId| damaged.contains(node_id);
        if self
            .get_voter_sets()
            .iter()
            .any(|voters| is_majority(voters, is_damaged))
        {
            return Err(WaitReason::MajorityLostData(damaged));
        }
        Ok(())
    }

    /// An empty disk loses its marker in a reboot. It still counts, because every voter has had a
    /// log once its promotion has begun or the group's creation has ended.
    pub(super) fn list_damaged_voters(&self) -> BTreeSet<NodeId> {
        let (voter_sets, is_created) = (self.get_voter_sets(), self.is_group_created());
        self.iter_reports()
            .filter(|(_, report)| {
                report.disk_state == DiskState::DataLost
                    || (is_created && report.is_unconfirmed_and_empty())
            })
            .map(|(node_id, _)| node_id)
            .chain(self.has_lost_log.then_some(self.config.node_id))
            .filter(|node_id| voter_sets.iter().any(|voters| voters.contains(node_id)))
            .collect()
    }

    fn is_group_created(&self) -> bool {
        !self.config.may_initialize
            && !self.config.is_being_created
            && self
                .iter_reports()
                .any(|(_, report)| report.last_log_id.is_some())
    }
}
