//! Spreads shard leadership over the nodes.

use std::time::Duration;

use raftvec_replication::NodeId;

use super::placement::LeaderCounts;
use super::{Instruction, Planner, Task};
use crate::catalog::{CATALOG_GROUP_ID, Command, Group};

/// Each transfer pauses one shard's writes for a round trip, so few run at a time.
pub(super) const MAX_LEADER_CHANGES_PER_PLAN: usize = 8;

/// A node in a restart loop, or whose disk is repeatedly full or stalled, never reaches this
/// uptime, so it is not given leadership.
const MIN_LEADER_UPTIME: Duration = Duration::from_secs(30);

/// A leader is replaced by a voter whose steal time is this many percent of the CPU time lower. Every
/// write and linearizable read waits for the leader's stalls. See journal/2081-stalled-leaders.md.
const MIN_STEAL_ADVANTAGE: u32 = 10;
/// The preferred leader regains its shard once it is at most this far above the best voter.
const MAX_RETURN_STEAL_EXCESS: u32 = 3;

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

    /// Returns a shard's leadership to its preferred leader once that node has stayed up, or moves
    /// it away from a node with much steal time.
    pub(super) fn plan_leadership_return(self, group: &Group) -> Option<Task> {
        if group.id == CATALOG_GROUP_ID {
            return None;
        }
        let (leader, _) = self.observations.find_leader(group)?;
        let successor = self.select_successor(group, leader)?;
        (leader != successor && self.is_stable(group))
            .then(|| Task::new(group, leader, Instruction::TransferLeadership(successor)))
    }

    fn select_successor(self, group: &Group, leader: NodeId) -> Option<NodeId> {
        let get_steal_percent = |node_id| {
            Some(
                self.observations
                    .get_report(node_id)?
                    .extension
                    .steal_percent,
            )
        };
        let get_candidate = |&node_id: &NodeId| {
            let uptime = self.observations.nodes.get(&node_id)?.uptime;
            Some((get_steal_percent(node_id)?, node_id)).filter(|_| uptime >= MIN_LEADER_UPTIME)
        };
        let leader_percent = get_steal_percent(leader)?;
        let (best_percent, best) = group.voters.iter().filter_map(get_candidate).min()?;
        match get_candidate(&group.voters[0]) {
            Some((percent, preferred))
                if percent <= best_percent.min(leader_percent) + MAX_RETURN_STEAL_EXCESS =>
            {
                Some(preferred)
            }
            _ => (leader_percent >= best_percent + MIN_STEAL_ADVANTAGE).then_some(best),
        }
    }

    pub(super) fn plan_leadership_transfer(self, group: &Group) -> Option<Task> {
        let (leader, _) = self.observations.find_leader(group)?;
        let preferred = group.voters[0];
        (leader != preferred && self.is_stable(group))
            .then(|| Task::new(group, leader, Instruction::TransferLeadership(preferred)))
    }

    pub(super) fn is_stable(self, group: &Group) -> bool {
        group.pending_move.is_none() && self.observations.are_all_voters_serving(group)
    }
}
