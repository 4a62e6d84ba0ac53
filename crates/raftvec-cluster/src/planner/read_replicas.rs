//! Adds and removes read replicas.
//!
//! A shard's *outage utilization* is the share of their CPU that its reads would take on the replicas
//! that survive the worst failure of a rack or a node. A shard gains read replicas while that is well
//! above the utilization of the mean node, and loses them when it has stayed far below. Until a
//! collection has a measured load, the same rule applies to its [expected](super::expected_load) one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raftvec_replication::NodeId;

use super::capacity::{CapacityTable, Purpose};
use super::costs::{CostTable, Resources};
use super::expected_load::EXPECTED_UTILIZATION;
use super::load::Demand;
use super::new_moves::MAX_MOVES_PER_TARGET;
use super::placement::{NodeCounts, NodeSelector};
use super::{Plan, PlannedMove, Planner};
use crate::catalog::{CollectionRecord, Command, Group, MoveReason, ReadReplica};

/// A replica that uses fewer reference cores than this is not worth another copy of the shard.
const MIN_REPLICA_CPU: f64 = 0.1;
/// The limit of the outage utilization, relative to the mean utilization. The lower ratio applies in
/// a busy cluster, once the higher one would give more than [`BUSY_UTILIZATION`].
const MAX_IMBALANCE: f64 = 1.5;
const BUSY_MAX_IMBALANCE: f64 = 1.15;
const BUSY_UTILIZATION: f64 = 0.35;
/// A read replica is removed if the others would stay below this share of the limit.
const REMOVAL_RATIO: f64 = 0.6;
/// A new catalog leader does not know recent peaks, so it waits this long before a removal.
const MIN_HISTORY_DURATION: Duration = Duration::from_mins(2);
/// A read replica whose node returns within this time is kept.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the share of the nodes that receive a read replica at a time.
const NODES_PER_JOINING_REPLICA: usize = 4;
const MIN_JOINING_LIMIT: usize = 6;

struct ReadReplicaPlanner<'a> {
    planner: Planner<'a>,
    selector: NodeSelector<'a>,
    capacities: CapacityTable<'a>,
    incoming_counts: NodeCounts,
    /// The nodes that are low on memory and have yet to lose a read replica for that.
    shedding_node_ids: BTreeSet<NodeId>,
    remaining_addition_count: usize,
    is_outage_in_progress: bool,
    /// The sum of all shards' demands, divided by the capacity of all nodes.
    mean_utilization: Demand,
    moves: Vec<PlannedMove>,
}

impl Planner<'_> {
    pub(super) fn plan_read_replicas(self, capacities: CapacityTable<'_>, plan: &mut Plan) {
        let has_read_replicas = |group: &Group| !group.read_replicas.is_empty();
        if self.observations.load.is_idle()
            && self.state.extension.min_read_replica_counts.is_empty()
            && !self.state.list_shard_groups().any(has_read_replicas)
        {
            return;
        }
        let mut replica_planner = ReadReplicaPlanner::new(self, capacities);
        let mut shards: Vec<(f64, &CollectionRecord, &Group)> = Vec::new();
        for record in self.state.list_active_collections() {
            for group in record.shards.iter().filter(|group| !plan.has_move(group)) {
                let demand = (self.observations.load.get_demand(group.id)).get_recent_or_expected();
                shards.push((demand / group.list_members().count() as f64, record, group));
            }
        }
        // Memory and transfers go to the busiest replicas first, and are taken from the idlest.
        shards.sort_by(|left, right| right.0.total_cmp(&left.0));
        let mut updates: Vec<Group> = shards.iter().map(|&(.., group)| group.clone()).collect();
        for updated in updates.iter_mut().rev() {
            replica_planner.update_existing_replicas(updated);
        }
        for (updated, &(_, record, _)) in updates.iter_mut().zip(&shards) {
            replica_planner.adjust_replica_count(
                updated,
                self.state.get_min_read_replica_count(record) as usize,
            );
        }
        let changes = shards.into_iter().zip(updates);
        for ((.., group), updated) in changes.filter(|((.., group), updated)| *group != updated) {
            let expected = group.clone();
            plan.commands
                .push(Command::UpdateGroup { expected, updated });
        }
        plan.moves.extend(replica_planner.moves);
    }

    /// Returns why the node must lose its read replicas, whatever their load.
    pub(super) fn find_eviction_reason(self, node_id: NodeId) -> Option<MoveReason> {
        let observations = self.observations;
        if self.is_draining(node_id) {
            Some(MoveReason::NodeDraining)
        } else if observations
            .is_unreachable_for(node_id, UNREACHABLE_TIMEOUT.min(self.replace_delay))
        {
            Some(MoveReason::NodeLost)
        } else {
            let report = observations.get_report(node_id)?;
            report.is_full().then_some(MoveReason::NodeFull)
        }
    }

    /// A node that is still closing a removed replica is about to regain its memory.
    fn list_shedding_nodes(self) -> impl Iterator<Item = NodeId> {
        let (state, observations) = (self.state, self.observations);
        state.nodes.keys().copied().filter(move |&node_id| {
            observations.is_low_on_memory(node_id)
                && !state.list_shard_groups().any(|group| {
                    !group.has_member(node_id) && observations.get_replica(group, node_id).is_some()
                })
        })
    }

    /// Returns the surviving capacity and replica count after the failure that leaves the least.
    /// A failure that costs the majority stops the reads anyway, so it does not count.
    fn find_worst_outage(self, group: &Group, members: &[NodeId]) -> (f64, usize) {
        let mut racks = BTreeMap::<&str, Vec<NodeId>>::new();
        for &node_id in members {
            racks
                .entry(&self.state.nodes[&node_id].rack)
                .or_default()
                .push(node_id);
        }
        let sum_capacities = |node_ids: &[NodeId]| -> f64 {
            node_ids
                .iter()
                .map(|&node_id| self.observations.load.get_capacity(node_id))
                .sum()
        };
        let keeps_majority = |lost: &&[NodeId]| {
            let lost_voters = lost.iter().filter(|node_id| group.voters.contains(node_id));
            lost_voters.count() * 2 < group.voters.len()
        };
        let failures = racks.values().map(Vec::as_slice).chain(members.chunks(1));
        let lost = failures
            .filter(keeps_majority)
            .max_by(|left, right| sum_capacities(left).total_cmp(&sum_capacities(right)))
            .unwrap_or_default();
        (
            sum_capacities(members) - sum_capacities(lost),
            members.len() - lost.len(),
        )
    }
}

impl<'a> ReadReplicaPlanner<'a> {
    fn new(planner: Planner<'a>, capacities: CapacityTable<'a>) -> Self {
        let (state, observations) = (planner.state, planner.observations);
        let node_ids = state.nodes.keys().copied();
        let usable_ids =
            node_ids.filter(|&node_id| planner.find_eviction_reason(node_id).is_none());
        let capacity: f64 = usable_ids
            .map(|node_id| observations.load.get_capacity(node_id))
            .sum();
        let mut mean_utilization = Demand {
            expected: EXPECTED_UTILIZATION,
            ..Demand::default()
        };
        let mut joining_ids = Vec::new();
        for group in state.list_shard_groups() {
            let demand = observations.load.get_demand(group.id);
            mean_utilization.recent += demand.recent / capacity.max(1.0);
            mean_utilization.peak += demand.peak / capacity.max(1.0);
            if planner.can_change_voters(group) {
                let joining = group
                    .read_replicas
                    .iter()
                    .filter(|(_, replica)| !replica.is_published);
                joining_ids.extend(joining.map(|(&node_id, _)| node_id));
            }
        }
        let joining_limit = (state.nodes.len() / NODES_PER_JOINING_REPLICA).max(MIN_JOINING_LIMIT);
        let move_targets = state.list_shard_groups().filter_map(Group::get_move_target);
        let costs = CostTable::new(state, observations, Demand::get_recent_or_expected);
        Self {
            planner,
            selector: NodeSelector::new(state, costs, |node_id| {
                observations.can_receive_replica(node_id)
            }),
            capacities,
            remaining_addition_count: joining_limit.saturating_sub(joining_ids.len()),
            is_outage_in_progress: planner.is_outage_in_progress(),
            incoming_counts: joining_ids.into_iter().chain(move_targets).collect(),
            shedding_node_ids: planner.list_shedding_nodes().collect(),
            mean_utilization,
            moves: Vec::new(),
        }
    }

    /// Publishes the read replicas that serve, and removes those that their nodes cannot keep.
    fn update_existing_replicas(&mut self, group: &mut Group) {
        for node_id in Vec::from_iter(group.list_read_replicas()) {
            let lacks_memory = self.shedding_node_ids.remove(&node_id)
                || self.capacities.is_overcommitted(node_id);
            let memory_reason = lacks_memory.then_some(MoveReason::NodeFull);
            if let Some(reason) = self.planner.find_eviction_reason(node_id).or(memory_reason) {
                self.remove_replica(group, node_id, reason);
            } else if self.planner.observations.is_serving(group, node_id) {
                group
                    .read_replicas
                    .entry(node_id)
                    .and_modify(|replica| replica.is_published = true);
            }
        }
    }

    fn adjust_replica_count(&mut self, group: &mut Group, min_count: usize) {
        if group.list_read_replicas().count() > min_count
            && let Some(node_id) = self.find_unneeded_replica(group)
        {
            let reason = match group.read_replicas[&node_id].reason {
                MoveReason::HighReadLoad | MoveReason::ExpectedReadLoad => MoveReason::LowReadLoad,
                reason => reason,
            };
            return self.remove_replica(group, node_id, reason);
        }
        while let Some(reason) = self.find_addition_reason(group, min_count)
            && let Some(target) = self.find_target(group, reason)
        {
            let is_published = false;
            group.read_replicas.insert(
                target,
                ReadReplica {
                    is_published,
                    reason,
                },
            );
            let replica = self.selector.costs.measure_replica(group);
            self.selector.costs.add_read_replica(replica, target);
            self.capacities.reserve_read_replica(group, target);
            self.incoming_counts.increment(target);
            self.remaining_addition_count -= 1;
            self.moves.push(PlannedMove {
                group_id: group.id,
                source: None,
                target: Some(target),
                reason,
                is_read_replica: true,
            });
        }
    }

    fn remove_replica(&mut self, group: &mut Group, node_id: NodeId, reason: MoveReason) {
        self.capacities.release_read_replica(group, node_id);
        group.read_replicas.remove(&node_id);
        self.moves.push(PlannedMove {
            group_id: group.id,
            source: Some(node_id),
            target: None,
            reason,
            is_read_replica: true,
        });
    }

    /// Returns the members that will take reads. A node that is rebooting still counts: copying
    /// shards would slow the replicas that carry its load.
    fn list_usable_members(&self, group: &Group) -> Vec<NodeId> {
        let mut members = group.get_members_after_move();
        let observations = self.planner.observations;
        members.retain(|&node_id| !observations.is_unreachable_for(node_id, UNREACHABLE_TIMEOUT));
        members
    }

    /// Returns the outage utilization of `members`, divided by its limit.
    fn compute_load_ratio(
        &self,
        group: &Group,
        members: &[NodeId],
        select_demand: fn(Demand) -> f64,
    ) -> f64 {
        let demand = select_demand(self.planner.observations.load.get_demand(group.id));
        if demand == 0.0 {
            return 0.0;
        }
        let (capacity, replica_count) = self.planner.find_worst_outage(group, members);
        let mean = select_demand(self.mean_utilization);
        let limit = (mean * MAX_IMBALANCE)
            .min(BUSY_UTILIZATION)
            .max(mean * BUSY_MAX_IMBALANCE);
        (demand / capacity / limit).min(demand / replica_count as f64 / MIN_REPLICA_CPU)
    }

    fn find_addition_reason(&self, group: &Group, min_count: usize) -> Option<MoveReason> {
        let (state, observations) = (self.planner.state, self.planner.observations);
        let is_overloaded = |select_demand| {
            !state.is_balancing_paused()
                && !self.is_outage_in_progress
                && self.compute_load_ratio(group, &self.list_usable_members(group), select_demand)
                    > 1.0
        };
        let reason = if group.list_read_replicas().count() < min_count {
            MoveReason::MinReadReplicas
        } else if is_overloaded(|demand| demand.recent) {
            MoveReason::HighReadLoad
        } else if state.extension.cluster_version >= raftvec_api::CLUSTER_VERSION_4
            && (observations.load.expected.copyable_group_ids).contains(&group.id)
            && is_overloaded(|demand| demand.expected)
        {
            MoveReason::ExpectedReadLoad
        } else {
            return None;
        };
        let serving_count = group
            .list_members()
            .filter(|&node_id| observations.is_serving(group, node_id))
            .count();
        // Copies share the rate of their busy donors. Fewer at a time relieve the shard sooner.
        let max_joining_count = match reason {
            MoveReason::ExpectedReadLoad => serving_count,
            _ => (serving_count / 2).max(1),
        };
        // A voter's recovery needs the same donors, and restores the tolerance of failures.
        let is_recovering =
            |&voter: &NodeId| observations.is_live(voter) && !observations.is_serving(group, voter);
        let may_add = self.remaining_addition_count > 0
            && !group.voters.iter().any(is_recovering)
            && group.list_members().count() < serving_count + max_joining_count
            && self.planner.can_change_voters(group);
        may_add.then_some(reason)
    }

    /// Prefers the racks with the fewest members, and then the least cost. A node that would be as
    /// busy as the shard's replicas in an outage only shifts the problem, and copies slowly.
    fn find_target(&self, group: &Group, reason: MoveReason) -> Option<NodeId> {
        let (costs, members) = (&self.selector.costs, Vec::from_iter(group.list_members()));
        let load = &self.planner.observations.load;
        let demand = load.get_demand(group.id).get_recent_or_expected();
        let replica = Resources {
            cpu: demand / (members.len() + 1) as f64,
            ..costs.measure_replica(group)
        };
        let outage_utilization = demand
            / self
                .planner
                .find_worst_outage(group, &self.list_usable_members(group))
                .0;
        let is_suitable = |&target: &NodeId| {
            !members.contains(&target)
                && self.incoming_counts.get(target) < MAX_MOVES_PER_TARGET
                && self
                    .capacities
                    .has_capacity(group, target, Purpose::Optional)
                && (reason != MoveReason::ExpectedReadLoad
                    || !load.expected.indexing_node_ids.contains(&target))
                && (reason == MoveReason::MinReadReplicas
                    || costs.compute_cpu_utilization(replica, target) < outage_utilization)
        };
        let rank_target = |target| {
            let cost = costs.get_target_cost(replica, target).get_total();
            (
                self.selector.count_in_same_rack(target, &members),
                cost.to_bits(),
                target,
            )
        };
        let targets = self.selector.list_candidates().filter(is_suitable);
        targets.map(rank_target).min().map(|(.., target)| target)
    }

    /// All demands must be low. Otherwise the next plan could add the replica again.
    fn find_unneeded_replica(&self, group: &Group) -> Option<NodeId> {
        let (state, load) = (self.planner.state, &self.planner.observations.load);
        let may_follow_load = !state.is_balancing_paused() && load.duration >= MIN_HISTORY_DURATION;
        let members = self.list_usable_members(group);
        let compute_remaining_ratio = |node_id| {
            let others =
                Vec::from_iter(members.iter().copied().filter(|&member| member != node_id));
            let compute_ratio =
                |select_demand| self.compute_load_ratio(group, &others, select_demand);
            let mut ratio =
                compute_ratio(|demand| demand.recent).max(compute_ratio(|demand| demand.peak));
            if group.read_replicas[&node_id].reason == MoveReason::ExpectedReadLoad {
                ratio = ratio.max(compute_ratio(|demand| demand.expected));
            }
            (ratio, node_id)
        };
        group
            .list_read_replicas()
            .filter(|node_id| {
                may_follow_load
                    || group.read_replicas[node_id].reason == MoveReason::MinReadReplicas
            })
            .map(compute_remaining_ratio)
            .filter(|&(ratio, _)| ratio < REMOVAL_RATIO)
            .min_by(|left, right| left.0.total_cmp(&right.0))
            .map(|(_, node_id)| node_id)
    }
}
