//! Finds a replica whose contents differ from the majority's.

use std::collections::BTreeMap;

use raftvec_replication::NodeId;

use super::{Instruction, Planner, Task};
use crate::catalog::Group;

impl Planner<'_> {
    /// Rebuilds a replica only if a majority of the voters serve and agree on another digest at
    /// the same log index, so the discarded copy is never needed.
    pub(super) fn plan_rebuild(self, group: &Group) -> Option<Task> {
        let mut voters_by_digest = BTreeMap::<(u64, u64), Vec<NodeId>>::new();
        for &voter in &group.voters {
            let replica = self
                .observations
                .get_replica(group, voter)
                .filter(|replica| replica.is_serving);
            for &entry in replica.into_iter().flat_map(|replica| &replica.digests) {
                voters_by_digest.entry(entry).or_default().push(voter);
            }
        }
        let is_majority = |voters: &[NodeId]| voters.len() > group.voters.len() / 2;
        voters_by_digest
            .iter()
            .find_map(|(&(log_index, digest), voters)| {
                let mut at_same_index =
                    voters_by_digest.range((log_index, 0)..=(log_index, u64::MAX));
                (!is_majority(voters) && at_same_index.any(|(_, others)| is_majority(others))).then(
                    || Task::new(group, voters[0], Instruction::Rebuild { log_index, digest }),
                )
            })
    }
}
