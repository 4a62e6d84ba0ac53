//! Finds the moves that no failure requires: to another rack, or to a node where a voter costs less.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use raftvec_replication::NodeId;

use super::capacity::Purpose;
use super::new_moves::{MoveScheduler, Proposal, create_move, list_other_voters};
use crate::catalog::{Group, MoveReason};

impl MoveScheduler<'_> {
    pub fn schedule_rebalancing(&mut self, move_limit: usize) {
        let state = self.planner.state;
        let mut groups: Vec<&Group> = state.list_active_shard_groups().collect();
        groups.retain(|group| self.may_rebalance(group));
        for group in &groups {
            if self.move_count < move_limit {
                self.start_move(group, self.find_rack_improvement(group));
            }
        }
        if self.move_count >= move_limit
            || state.is_balancing_paused()
            || self.planner.is_outage_in_progress()
        {
            return;
        }
        // A joining read replica is about to change the load of several nodes, and needs their time.
        let mut read_replicas = groups.iter().flat_map(|group| group.read_replicas.values());
        if read_replicas.any(|replica| !replica.is_published) {
            return;
        }
        let mut sources = self.list_costly_voters(&groups);
        sources.sort_by(|left, right| right.0.total_cmp(&left.0));
        for (_, group, source) in sources {
            if self.move_count < move_limit {
                self.start_move(group, self.find_cost_improvement(group, source));
            }
        }
    }

    pub fn find_rack_improvement(&self, group: &Group) -> Option<Proposal> {
        let nodes = &self.planner.state.nodes;
        let racks: BTreeSet<_> = group
            .voters
            .iter()
            .map(|voter| &nodes[voter].rack)
            .collect();
        if racks.len() == group.voters.len() || self.selector.get_rack_count() == 1 {
            return None;
        }
        let source = self.find_voter_in_largest_rack(group)?;
        let target = self.find_target(group, Some(source), Purpose::Repair)?;
        self.compare_rack_sharing(group, source, target)
            .is_lt()
            .then_some((
                create_move(Some(source), Some(target)),
                MoveReason::RackDiversity,
            ))
    }

    /// Lists the voters that would cost less on some node, each with an upper bound of the gain.
    fn list_costly_voters<'g>(&self, groups: &[&'g Group]) -> Vec<(f64, &'g Group, NodeId)> {
        let costs = &self.selector.costs;
        let find_least_cost = costs.create_cost_bound(self.selector.list_candidates());
        let mut sources = Vec::new();
        for &group in groups {
            let replica = costs.measure_replica(group);
            let least_cost = find_least_cost(replica);
            for &source in &group.voters {
                let gain = costs.get_source_cost(replica, source).get_total() - least_cost;
                sources.extend((gain > 0.0).then_some((gain, group, source)));
            }
        }
        sources
    }

    fn find_cost_improvement(&self, group: &Group, source: NodeId) -> Option<Proposal> {
        let costs = &self.selector.costs;
        let target = self.find_target(group, Some(source), Purpose::Optional)?;
        let replica = costs.measure_replica(group);
        let excess_peer_count = costs
            .peers
            .count_excess_peers(target, &list_other_voters(group, Some(source)));
        let source_cost = costs.get_source_cost(replica, source);
        let is_improvement = costs.get_target_cost_with_margin(replica, target, excess_peer_count)
            < source_cost.get_total()
            && self.compare_rack_sharing(group, source, target).is_le();
        let reason = source_cost.explain_move(costs.get_target_cost(replica, target));
        let is_settling = reason != MoveReason::ReplicaCountBalance
            && self
                .planner
                .observations
                .recent_arrivals
                .contains(&(group.id, source));
        (is_improvement && !is_settling)
            .then_some((create_move(Some(source), Some(target)), reason))
    }

    /// Compares how many other voters share a rack with `target` and with `source`.
    fn compare_rack_sharing(&self, group: &Group, source: NodeId, target: NodeId) -> Ordering {
        let others = list_other_voters(group, Some(source));
        let count_sharing = |node_id| self.selector.count_in_same_rack(node_id, &others);
        count_sharing(target).cmp(&count_sharing(source))
    }
}
