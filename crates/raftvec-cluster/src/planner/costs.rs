//! The cost of hosting a replica on a node.
//!
//! A placement's total cost is the sum, over the nodes, of their squared utilizations of CPU and
//! memory and their squared voter counts. The scarcer resource therefore dominates. Each move lowers
//! that sum, so the placement settles unless the load changes.

use hashbrown::HashMap;
use raftvec_replication::NodeId;

use super::Observations;
use super::load::{Demand, compute_mean};
use super::peers::PeerTable;
use crate::catalog::{CatalogState, Group, MoveReason};

/// The utilization that one voter counts as, which spreads idle and empty shards.
const VOTER_UTILIZATION: f64 = 0.01;
/// A target's measured cost is multiplied by this, so that noise causes no move.
const MOVE_MARGIN: f64 = 1.2;
/// A move must also gain this much, which is half of the least gain of a move for the voter counts.
const MIN_MOVE_GAIN: f64 = VOTER_UTILIZATION * VOTER_UTILIZATION;
/// Adds to [`MOVE_MARGIN`] for each peer beyond the limit of [`PeerTable`].
const EXCESS_PEER_MARGIN: f64 = 0.1;

/// What a replica uses, or what a node has.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Resources {
    /// In reference cores.
    pub cpu: f64,
    pub memory_mib: f64,
}

#[derive(Clone, Copy, Default)]
struct NodeUsage {
    voter_count: usize,
    used: Resources,
    /// The part of `used` that read replicas have.
    read_replica_memory_mib: f64,
    capacity: Resources,
}

/// The increase of the total cost by one replica.
#[derive(Clone, Copy)]
pub(super) struct Cost {
    count: f64,
    cpu: f64,
    memory: f64,
}

impl Cost {
    pub fn get_total(self) -> f64 {
        self.count + self.cpu + self.memory
    }

    fn add_margin(self, excess_peer_count: usize) -> f64 {
        self.count
            + MIN_MOVE_GAIN
            + (self.cpu + self.memory)
                * (MOVE_MARGIN + EXCESS_PEER_MARGIN * excess_peer_count as f64)
    }

    /// Names the term that is reduced the most by a move to `target`.
    pub fn explain_move(self, target: Self) -> MoveReason {
        let gains = [
            (self.cpu - target.cpu, MoveReason::CpuBalance),
            (self.memory - target.memory, MoveReason::MemoryBalance),
            (self.count - target.count, MoveReason::ReplicaCountBalance),
        ];
        let greatest = gains
            .into_iter()
            .max_by(|left, right| left.0.total_cmp(&right.0));
        greatest.map_or(MoveReason::ReplicaCountBalance, |(_, reason)| reason)
    }
}

/// The usage of each node once the pending moves complete.
pub(super) struct CostTable<'a> {
    observations: &'a Observations,
    select_demand: fn(Demand) -> f64,
    nodes: HashMap<NodeId, NodeUsage>,
    mean_capacity: Resources,
    pub peers: PeerTable,
}

impl<'a> CostTable<'a> {
    pub fn new(
        state: &CatalogState,
        observations: &'a Observations,
        select_demand: fn(Demand) -> f64,
    ) -> Self {
        let create_usage = |&node_id: &NodeId| {
            let report = observations
                .nodes
                .get(&node_id)
                .and_then(|node| node.report.as_ref());
            let capacity = Resources {
                cpu: observations.load.get_capacity(node_id),
                memory_mib: report.map_or(0, |report| report.memory_capacity_mib).max(1) as f64,
            };
            (
                node_id,
                NodeUsage {
                    capacity,
                    ..NodeUsage::default()
                },
            )
        };
        let usages: Vec<_> = state.nodes.keys().map(create_usage).collect();
        let capacities = usages.iter().map(|(_, node)| node.capacity);
        let mut table = Self {
            observations,
            select_demand,
            mean_capacity: Resources {
                cpu: compute_mean(capacities.clone().map(|capacity| capacity.cpu)),
                memory_mib: compute_mean(capacities.map(|capacity| capacity.memory_mib)),
            },
            nodes: usages.into_iter().collect(),
            peers: PeerTable::default(),
        };
        for group in state.list_shard_groups() {
            let (replica, voters) = (table.measure_replica(group), group.get_voters_after_move());
            for (index, &voter) in voters.iter().enumerate() {
                table.add_voter(replica, voter, &voters[..index]);
            }
            for node_id in group.list_read_replicas() {
                table.add_read_replica(replica, node_id);
            }
        }
        table
    }

    /// Divides the demand equally, although clients prefer faster replicas. A replica's usage then
    /// does not depend on its node, which the convergence needs.
    pub fn measure_replica(&self, group: &Group) -> Resources {
        let demand = (self.select_demand)(self.observations.load.get_demand(group.id));
        Resources {
            cpu: demand / (group.voters.len() + group.read_replicas.len()) as f64,
            memory_mib: self.observations.get_size_mib(group) as f64,
        }
    }

    pub fn add_read_replica(&mut self, replica: Resources, node_id: NodeId) {
        self.add_replica(replica, node_id);
        self.nodes
            .entry(node_id)
            .or_default()
            .read_replica_memory_mib += replica.memory_mib;
    }

    fn add_replica(&mut self, replica: Resources, node_id: NodeId) {
        let used = &mut self.nodes.entry(node_id).or_default().used;
        used.cpu += replica.cpu;
        used.memory_mib += replica.memory_mib;
    }

    pub fn add_voter(&mut self, replica: Resources, node_id: NodeId, other_voters: &[NodeId]) {
        self.add_replica(replica, node_id);
        self.nodes.entry(node_id).or_default().voter_count += 1;
        self.peers.add_voter(node_id, other_voters);
    }

    pub fn remove_voter(&mut self, replica: Resources, node_id: NodeId, other_voters: &[NodeId]) {
        self.nodes
            .insert(node_id, self.subtract_voter(replica, node_id));
        self.peers.remove_voter(node_id, other_voters);
    }

    /// Returns the node's utilization if it also had `replica`.
    pub fn compute_cpu_utilization(&self, replica: Resources, node_id: NodeId) -> f64 {
        let node = &self.nodes[&node_id];
        (node.used.cpu + replica.cpu) / node.capacity.cpu
    }

    /// Returns what removing the voter on `source` saves. The bytes of read replicas do not count.
    /// They chose the cheapest nodes, so a voter that left one would only crowd another node.
    pub fn get_source_cost(&self, replica: Resources, source: NodeId) -> Cost {
        let mut node = self.subtract_voter(replica, source);
        node.used.memory_mib -= node.read_replica_memory_mib;
        self.compute_cost(replica, &node)
    }

    pub fn get_target_cost(&self, replica: Resources, target: NodeId) -> Cost {
        self.compute_cost(replica, &self.nodes[&target])
    }

    /// A move is worthwhile if this is less than the source's cost.
    pub fn get_target_cost_with_margin(
        &self,
        replica: Resources,
        target: NodeId,
        excess_peer_count: usize,
    ) -> f64 {
        self.get_target_cost(replica, target)
            .add_margin(excess_peer_count)
    }

    /// Returns a function that gives a replica's least cost, with the margin, on any of `targets`.
    pub fn create_cost_bound(
        &self,
        targets: impl Iterator<Item = NodeId>,
    ) -> impl Fn(Resources) -> f64 {
        let mut nodes: Vec<NodeUsage> = targets.map(|target| self.nodes[&target]).collect();
        nodes.sort_by_key(|node| node.voter_count);
        move |replica| {
            let mut least_cost = f64::INFINITY;
            for node in &nodes {
                let cost = self.compute_cost(replica, node);
                least_cost = least_cost.min(cost.add_margin(0));
                if cost.count >= least_cost {
                    break;
                }
            }
            least_cost
        }
    }

    fn subtract_voter(&self, replica: Resources, node_id: NodeId) -> NodeUsage {
        let mut node = self.nodes[&node_id];
        node.voter_count = node.voter_count.saturating_sub(1);
        node.used.cpu -= replica.cpu;
        node.used.memory_mib -= replica.memory_mib;
        node
    }

    /// Weighting each node by its capacity makes equal utilization the optimum.
    fn compute_cost(&self, replica: Resources, node: &NodeUsage) -> Cost {
        let compute_increase = |get_amount: fn(Resources) -> f64| {
            let added = get_amount(replica);
            added / get_amount(self.mean_capacity) * (2.0 * get_amount(node.used) + added)
                / get_amount(node.capacity)
        };
        Cost {
            count: VOTER_UTILIZATION.powi(2) * (2 * node.voter_count + 1) as f64,
            cpu: compute_increase(|resources| resources.cpu),
            memory: compute_increase(|resources| resources.memory_mib),
        }
    }
}
