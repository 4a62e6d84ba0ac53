//! Decides which replicas start to move, in which order and how many at a time.

use std::cmp::Ordering;

use raftvec_replication::NodeId;

use super::capacity::{CapacityTable, Purpose};
use super::costs::CostTable;
use super::placement::{NodeCounts, NodeSelector, get_catalog_size};
use super::{Plan, PlannedMove, Planner};
use crate::catalog::{Command, Group, MoveReason, ReplicaMove};

/// Replicas that one node receives at a time.
pub(super) const MAX_MOVES_PER_TARGET: usize = 2;
/// Bounds the share of the nodes that receive a replica at a time.
const NODES_PER_MOVE: usize = 16;
const MIN_MOVE_LIMIT: usize = 4;

/// Returns how many moves may run at a time in a cluster of `node_count` nodes.
pub(super) fn get_move_limit(node_count: usize) -> usize {
    (node_count / NODES_PER_MOVE).max(MIN_MOVE_LIMIT)
}

impl<'a> Planner<'a> {
    /// Also returns the capacities that remain.
    pub(super) fn plan_new_moves(self) -> (Plan, CapacityTable<'a>) {
        let mut scheduler = MoveScheduler::new(self);
        let move_limit = get_move_limit(self.state.nodes.len());
        scheduler.schedule_catalog_move();
        scheduler.schedule_evacuations(move_limit);
        scheduler.schedule_resizes(move_limit);
        if self.is_node_set_stable() {
            // The other half stays free, so that a repair never waits for rebalancing.
            scheduler.schedule_rebalancing(move_limit / 2);
        }
        (scheduler.plan, scheduler.capacities)
    }

    /// Returns false while a node may be restarting: its return would undo a rebalancing.
    fn is_node_set_stable(self) -> bool {
        let mut node_ids = self.state.nodes.keys();
        node_ids.all(|&node_id| self.observations.is_live(node_id) || self.is_dead(node_id))
    }

    pub(super) fn can_change_voters(self, group: &Group) -> bool {
        self.observations.count_serving_voters(group) > group.voters.len() / 2
            && self.observations.find_leader(group).is_some()
    }

    /// Returns a dead or draining voter, one that does not serve if there is a choice.
    fn find_voter_to_evacuate(self, group: &Group) -> Option<NodeId> {
        let voters = group.voters.iter().copied();
        voters
            .filter(|&voter| self.is_dead(voter) || self.is_draining(voter))
            .min_by_key(|&voter| self.observations.is_serving(group, voter))
    }
}

pub(super) struct MoveScheduler<'a> {
    pub planner: Planner<'a>,
    pub selector: NodeSelector<'a>,
    incoming_counts: NodeCounts,
    pub move_count: usize,
    capacities: CapacityTable<'a>,
    plan: Plan,
}

impl<'a> MoveScheduler<'a> {
    fn new(planner: Planner<'a>) -> Self {
        // A group without a majority copies nothing, so its move must not block other repairs.
        let targets: Vec<NodeId> = planner
            .state
            .list_groups()
            .filter_map(|group| {
                group
                    .get_move_target()
                    .filter(|_| planner.can_change_voters(group))
            })
            .collect();
        Self {
            planner,
            selector: NodeSelector::new(
                planner.state,
                CostTable::new(planner.state, planner.observations, |demand| demand.mean),
                |node_id| planner.observations.can_receive_replica(node_id),
            ),
            move_count: targets.len(),
            incoming_counts: targets.into_iter().collect(),
            capacities: CapacityTable::new(planner),
            plan: Plan::default(),
        }
    }

    /// The catalog is small and every repair depends on it, so the move limit does not apply.
    fn schedule_catalog_move(&mut self) {
        let state = self.planner.state;
        let group = &state.catalog_group;
        if group.pending_move.is_some() || !self.planner.can_change_voters(group) {
            return;
        }
        let (nodes, version) = (&state.nodes, state.extension.cluster_version);
        let is_live = |node_id| self.planner.observations.is_live(node_id);
        let may_return = |node_id| !self.planner.is_dead(node_id);
        let voter_count = group
            .voters
            .len()
            .min(get_catalog_size(nodes, version, may_return))
            .max(get_catalog_size(nodes, version, is_live));
        // An odd set blocks a reboot until it has demoted a silent voter, and an even set does not.
        let resize = self.find_resize(group, voter_count).filter(|(resize, _)| {
            let mut others = list_other_voters(group, resize.source).into_iter();
            group.voters.len() % 2 == 1 || others.all(|voter| is_live(voter) || !may_return(voter))
        });
        let proposal = resize.or_else(|| self.find_evacuation(group)).or_else(|| {
            let may_rebalance = self.planner.is_node_set_stable() && self.may_rebalance(group);
            self.find_rack_improvement(group).filter(|_| may_rebalance)
        });
        self.start_move(group, proposal);
    }

    /// Brings the shards to their collection's replication factor.
    fn schedule_resizes(&mut self, move_limit: usize) {
        for record in self.planner.state.list_active_collections() {
            let voter_count = record.spec.0.replication_factor as usize;
            for group in record
                .shards
                .iter()
                .filter(|group| group.voters.len() != voter_count)
            {
                if self.move_count < move_limit
                    && group.pending_move.is_none()
                    && self.planner.can_change_voters(group)
                {
                    self.start_move(group, self.find_resize(group, voter_count));
                }
            }
        }
    }

    fn schedule_evacuations(&mut self, move_limit: usize) {
        let planner = self.planner;
        let mut groups: Vec<&Group> = planner
            .state
            .list_active_shard_groups()
            .filter(|group| group.pending_move.is_none() && planner.can_change_voters(group))
            .collect();
        groups.sort_by_cached_key(|group| {
            let serving_count = planner.observations.count_serving_voters(group);
            (serving_count == group.voters.len(), serving_count)
        });
        for group in groups {
            if self.lacks_capacity(group) {
                self.plan.unplaceable_count += 1;
            } else if self.move_count < move_limit {
                self.start_move(group, self.find_evacuation(group));
            }
        }
    }

    /// Returns whether a voter must be evacuated and every possible target is too small.
    fn lacks_capacity(&self, group: &Group) -> bool {
        let Some(source) = self.planner.find_voter_to_evacuate(group) else {
            return false;
        };
        let targets = self.list_targets(group, Some(source));
        !targets.is_empty()
            && !targets
                .iter()
                .any(|&target| self.capacities.has_capacity(group, target, Purpose::Repair))
    }

    pub fn may_rebalance(&self, group: &Group) -> bool {
        self.planner.is_stable(group) && self.planner.find_voter_to_evacuate(group).is_none()
    }

    fn find_resize(&self, group: &Group, voter_count: usize) -> Option<Proposal> {
        let replica_move = match group.voters.len().cmp(&voter_count) {
            Ordering::Less if self.may_rebalance(group) => {
                create_move(None, Some(self.find_target(group, None, Purpose::Repair)?))
            }
            Ordering::Greater => self.find_shrink(group)?,
            _ => return None,
        };
        Some((replica_move, MoveReason::ReplicationFactor))
    }

    fn find_shrink(&self, group: &Group) -> Option<ReplicaMove> {
        let source = self
            .planner
            .find_voter_to_evacuate(group)
            .or_else(|| self.find_voter_in_largest_rack(group))?;
        let do_others_serve = list_other_voters(group, Some(source))
            .iter()
            .all(|&voter| self.planner.observations.is_serving(group, voter));
        // Removing a dead voter never lowers the number of failures that the others tolerate.
        (do_others_serve || self.planner.is_dead(source)).then_some(create_move(Some(source), None))
    }

    fn find_evacuation(&self, group: &Group) -> Option<Proposal> {
        let source = self.planner.find_voter_to_evacuate(group)?;
        let target = self.find_target(group, Some(source), Purpose::Repair)?;
        let replica_move = ReplicaMove {
            is_evacuation: true,
            ..create_move(Some(source), Some(target))
        };
        let reason = if self.planner.is_draining(source) {
            MoveReason::NodeDraining
        } else {
            MoveReason::NodeLost
        };
        Some((replica_move, reason))
    }

    /// Returns the most costly voter in the rack that has the most voters.
    pub fn find_voter_in_largest_rack(&self, group: &Group) -> Option<NodeId> {
        let costs = &self.selector.costs;
        let replica = costs.measure_replica(group);
        group.voters.iter().copied().max_by_key(|&voter| {
            (
                self.selector.count_in_same_rack(voter, &group.voters),
                costs.get_source_cost(replica, voter).get_total().to_bits(),
            )
        })
    }

    /// If all nodes in the best racks are busy, the move waits instead of using a worse rack. A
    /// repair prefers a read replica, which has the data already.
    pub fn find_target(
        &self,
        group: &Group,
        source: Option<NodeId>,
        purpose: Purpose,
    ) -> Option<NodeId> {
        let (members, mut others): (Vec<_>, Vec<_>) = self
            .list_targets(group, source)
            .into_iter()
            .partition(|&target| group.has_member(target));
        if purpose == Purpose::Repair {
            others.splice(..0, members);
        }
        others.into_iter().find(|&target| {
            self.incoming_counts.get(target) < MAX_MOVES_PER_TARGET
                && self.capacities.has_capacity(group, target, purpose)
        })
    }

    fn list_targets(&self, group: &Group, source: Option<NodeId>) -> Vec<NodeId> {
        let replica = self.selector.costs.measure_replica(group);
        let others = list_other_voters(group, source);
        self.selector
            .rank_targets(replica, &others, others.len() + 1, source)
    }

    pub fn start_move(&mut self, group: &Group, proposal: Option<Proposal>) {
        let Some((replica_move, reason)) = proposal.filter(|_| !self.plan.has_move(group)) else {
            return;
        };
        let ReplicaMove { source, target, .. } = replica_move;
        if let Some(target) = target {
            self.move_count += 1;
            self.incoming_counts.increment(target);
            self.capacities.reserve_voter(group, target);
        }
        if group.id != self.planner.state.catalog_group.id {
            let (costs, others) = (&mut self.selector.costs, list_other_voters(group, source));
            let replica = costs.measure_replica(group);
            source.inspect(|&source| costs.remove_voter(replica, source, &others));
            target.inspect(|&target| costs.add_voter(replica, target, &others));
        }
        self.plan.moves.push(PlannedMove {
            group_id: group.id,
            source,
            target,
            reason,
            is_read_replica: false,
        });
        self.plan.commands.push(Command::UpdateGroup {
            expected: group.clone(),
            updated: Group {
                pending_move: Some(replica_move),
                move_reason: self.planner.is_extended().then_some(reason),
                ..group.clone()
            },
        });
    }
}

pub(super) type Proposal = (ReplicaMove, MoveReason);

pub(super) fn create_move(source: Option<NodeId>, target: Option<NodeId>) -> ReplicaMove {
    ReplicaMove {
        source,
        target,
        is_evacuation: false,
    }
}

pub(super) fn list_other_voters(group: &Group, excluded: Option<NodeId>) -> Vec<NodeId> {
    group
        .voters
        .iter()
        .copied()
        .filter(|&voter| Some(voter) != excluded)
        .collect()
}
