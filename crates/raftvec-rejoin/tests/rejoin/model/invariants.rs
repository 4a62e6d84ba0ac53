//! The properties that every state must have.

use raftvec_rejoin::DiskState;

use super::Scenario;
use super::node::{MAX_NODES, Role};
use super::state::GroupState;

/// Enough replies for a node to finish a partial round, discover the members and poll them twice.
const MAX_RECOVERY_REPLIES: usize = 4 * MAX_NODES;

impl GroupState {
    pub fn has_one_leader_per_term(&self) -> bool {
        !self.has_term_with_two_leaders
    }

    pub fn leaders_have_committed_entries(&self) -> bool {
        let mut leaders = self
            .nodes
            .iter()
            .filter(|node| matches!(node.role, Role::Leader { .. }));
        leaders.all(|leader| {
            self.committed
                .iter()
                .enumerate()
                .all(|(index, (entry, commit_term))| {
                    leader.term < *commit_term || leader.log.get(index) == Some(entry)
                })
        })
    }

    /// Returns whether polling alone, with no help from a current leader, allows an election.
    pub fn is_leader_electable(&self, scenario: &Scenario) -> bool {
        let is_running = |node_index: &usize| !scenario.lost_nodes.contains(node_index);
        let running_nodes = (0..self.nodes.len()).filter(is_running);
        let mut state = self.clone();
        for _ in 0..MAX_RECOVERY_REPLIES {
            if running_nodes
                .clone()
                .any(|node_index| state.can_win_election(scenario, node_index))
            {
                return true;
            }
            for node_index in running_nodes.clone() {
                state.read_demotion_epoch(scenario, node_index);
                state.nodes[node_index].read_placement(scenario, node_index);
                let targets = state.nodes[node_index].list_pending_targets(scenario);
                if let Some(peer) = targets.into_iter().find(is_running) {
                    state.poll_peer(scenario, node_index, peer, &scenario.lost_nodes);
                }
                state.nodes[node_index].confirm_if_floor_reached();
            }
        }
        false
    }

    /// Returns whether most voters have lost their logs. Only the override may then resume the group.
    pub fn has_damaged_majority(&self, scenario: &Scenario) -> bool {
        scenario.has_concurrent_disk_loss
            && scenario.is_quorum(0, |index| {
                let node = &self.nodes[index];
                node.log.is_empty() || node.has_lost_log || node.disk_state == DiskState::DataLost
            })
    }

    fn can_win_election(&self, scenario: &Scenario, node_index: usize) -> bool {
        let candidate = &self.nodes[node_index];
        candidate.may_campaign(scenario, node_index)
            && scenario.is_quorum(candidate.get_stage().unwrap(), |index| {
                self.may_count(scenario, node_index, index)
                    && self.nodes[index].may_vote_for(candidate)
            })
    }
}
