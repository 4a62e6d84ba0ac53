//! Spreads shard leadership over the nodes.

use std::time::Duration;

use super::placement::LeaderCounts;
use super::{Instruction, Planner, Task};
use crate::catalog::{CATALOG_GROUP_ID, Command, Group};

/// Each transfer pauses one shard's writes for a round trip, so few run at a time.
pub(super) const MAX_LEADER_CHANGES_PER_PLAN: usize = 8;

/// A node in a restart loop, or whose disk is repeatedly full or stalled, never reaches this
/// uptime, so it is not given leadership.
const MIN_LEADER_UPTIME: Duration = Duration::from_secs(30);

impl Planner<'_> {
    /// Changes preferred leaders where moves have left them unevenly spread.
    pub(super) fn plan_preferred_leaders(self) -> Vec<Command> {
        let mut leader_counts = LeaderCounts::from_state(self.state);
        self.state
            .list_active_shard_groups()
            .filter(|group| self.is_stable(group))
            .filter_map(|group| {
                let index = leader_counts.select_leader_index(&group.voters);
                let (current, selected) = (group.voters[0], group.voters[index]);
                leader_counts.is_imbalanced(current, selected).then(|| {
                    leader_counts.move_leader(current, selected);
                    let mut updated = group.clone();
                    updated.voters.swap(0, index);
                    Command::UpdateGroup {
                        expected: group.clone(),
                        updated,
                    }
                })
            })
            .take(MAX_LEADER_CHANGES_PER_PLAN)
            .collect()
    }

    /// Returns a shard's leadership to its preferred leader once that node has stayed up.
    pub(super) fn plan_leadership_return(self, group: &Group) -> Option<Task> {
        let uptime = self.observations.nodes.get(&group.voters[0])?.uptime;
        if group.id == CATALOG_GROUP_ID || uptime < MIN_LEADER_UPTIME {
            return None;
        }
        self.plan_leadership_transfer(group)
    }

    pub(super) fn plan_leadership_transfer(self, group: &Group) -> Option<Task> {
        let (leader, _) = self.observations.find_leader(group)?;
        let preferred = group.voters[0];
        (leader != preferred && self.is_stable(group))
            .then(|| Task::new(group, leader, Instruction::TransferLeadership(preferred)))
    }

    /// Returns whether an optional change of the leader or the voters may start. It would compete with a
    /// tenant's move, and could abort it during its freeze.
    pub(super) fn is_stable(self, group: &Group) -> bool {
        let mut replicas = self.observations.list_voter_extensions(group);
        group.pending_move.is_none()
            && self.observations.are_all_voters_serving(group)
            && !replicas.any(|replica| replica.has_tenant_move)
    }
}
