//! Chooses nodes for replicas: different racks first, then the least cost.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hashbrown::HashMap;
use raftvec_api::CLUSTER_VERSION_2;
use raftvec_replication::NodeId;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::Observations;
use super::costs::{CostTable, Resources};
use super::peers::list_ordered_pairs;
use crate::catalog::{CatalogState, NodeRecord};

const LEADER_PASS_COUNT: usize = 16;
/// So small that its cost only orders the nodes that have equally many voters, by their bytes.
const ADDED_REPLICA: Resources = Resources {
    cpu: 0.0,
    memory_mib: 0.001,
};

/// A number of replicas or leaderships for each node.
#[derive(Default)]
pub(super) struct NodeCounts(BTreeMap<NodeId, usize>);

impl NodeCounts {
    pub fn get(&self, node_id: NodeId) -> usize {
        self.0.get(&node_id).copied().unwrap_or(0)
    }

    pub fn increment(&mut self, node_id: NodeId) {
        *self.0.entry(node_id).or_default() += 1;
    }

    pub fn decrement(&mut self, node_id: NodeId) {
        self.0.insert(node_id, self.get(node_id).saturating_sub(1));
    }

    /// Returns whether moving one unit from `source` to `target` reduces their difference.
    pub fn is_imbalanced(&self, source: NodeId, target: NodeId) -> bool {
        self.get(source) >= self.get(target) + 2
    }
}

impl FromIterator<NodeId> for NodeCounts {
    fn from_iter<I: IntoIterator<Item = NodeId>>(node_ids: I) -> Self {
        let mut counts = Self::default();
        node_ids
            .into_iter()
            .for_each(|node_id| counts.increment(node_id));
        counts
    }
}

/// Selects among the nodes that may receive a replica.
pub(super) struct NodeSelector<'a> {
    nodes: &'a BTreeMap<NodeId, NodeRecord>,
    candidates_by_rack: BTreeMap<&'a str, Vec<NodeId>>,
    pub costs: CostTable<'a>,
}

impl<'a> NodeSelector<'a> {
    pub fn new(
        state: &'a CatalogState,
        costs: CostTable<'a>,
        is_live: impl Fn(NodeId) -> bool,
    ) -> Self {
        let mut candidates_by_rack = BTreeMap::<_, Vec<_>>::new();
        for (&node_id, node) in &state.nodes {
            if !node.is_draining && is_live(node_id) {
                candidates_by_rack
                    .entry(node.rack.as_str())
                    .or_default()
                    .push(node_id);
            }
        }
        Self {
            nodes: &state.nodes,
            candidates_by_rack,
            costs,
        }
    }

    pub fn get_rack_count(&self) -> usize {
        self.candidates_by_rack.len()
    }

    pub fn list_candidates(&self) -> impl Iterator<Item = NodeId> {
        self.candidates_by_rack.values().flatten().copied()
    }

    /// Counts the nodes among `voters` that are in the rack of `node_id`.
    pub fn count_in_same_rack(&self, node_id: NodeId, voters: &[NodeId]) -> usize {
        let rack = &self.nodes[&node_id].rack;
        voters
            .iter()
            .filter(|voter| self.nodes[voter].rack == *rack)
            .count()
    }

    /// Sums the shards whose reads `node_id` and each of `voters` take over from each other's rack,
    /// and those that they take over from each other.
    fn count_failover_shards(&self, node_id: NodeId, voters: &[NodeId]) -> (usize, usize) {
        let (mut rack_count, mut node_count) = (0, 0);
        for (survivor, lost_id) in list_ordered_pairs(node_id, voters) {
            let rack = &self.nodes[&lost_id].rack;
            for (&peer, &shard_count) in self.costs.peers.list_peers(survivor) {
                rack_count += shard_count * usize::from(self.nodes[&peer].rack == *rack);
                node_count += shard_count * usize::from(peer == lost_id);
            }
        }
        (rack_count, node_count)
    }

    /// Lists the best nodes to join `voters` in a group of `voter_count`, the least costly first. All
    /// of them share a rack with equally few voters. `source` is the node that leaves the group, and
    /// is never listed.
    pub fn rank_targets(
        &self,
        replica: Resources,
        voters: &[NodeId],
        voter_count: usize,
        source: Option<NodeId>,
    ) -> Vec<NodeId> {
        let mut targets = Vec::new();
        let mut cluster_counts = HashMap::<u64, usize>::new();
        let mut rack_counts = HashMap::<(u64, &str), usize>::new();
        for (&rack, rack_nodes) in &self.candidates_by_rack {
            let shared_count = self.count_in_same_rack(rack_nodes[0], voters);
            for &node_id in rack_nodes {
                if voters.contains(&node_id) || Some(node_id) == source {
                    continue;
                }
                let excess_count = self.costs.peers.count_excess_peers(node_id, voters);
                let cost = self
                    .costs
                    .get_target_cost_with_margin(replica, node_id, excess_count);
                // The bits of a positive float have its order.
                let cost = cost.to_bits();
                *cluster_counts.entry(cost).or_default() += 1;
                *rack_counts.entry((cost, rack)).or_default() += 1;
                targets.push((shared_count, cost, excess_count, rack, node_id));
            }
        }
        let rank_target = |(shared_count, cost, excess_count, rack, node_id)| {
            // A rack goes first if each of the groups that the nodes of this cost can fill needs one
            // of its nodes. Otherwise the last of them could all be in one rack.
            let group_count = (cluster_counts[&cost] + voters.len()) / voter_count;
            let rack_count = rack_counts[&(cost, rack)];
            let required_count = Some(rack_count).filter(|&count| count >= group_count);
            let failover_counts = self.count_failover_shards(node_id, voters);
            (
                shared_count,
                cost,
                Reverse(required_count),
                excess_count,
                failover_counts,
                Reverse(rack_count),
                node_id,
            )
        };
        let mut ranked = Vec::from_iter(targets.into_iter().map(rank_target));
        ranked.sort_unstable();
        let best = ranked.chunk_by(|left, right| left.0 == right.0).next();
        best.into_iter()
            .flatten()
            .map(|&(.., node_id)| node_id)
            .collect()
    }

    /// Chooses the voters of a new group, or returns `None` if there are too few candidates.
    fn place_group(&mut self, replica: Resources, voter_count: usize) -> Option<Vec<NodeId>> {
        let mut voters = Vec::new();
        for _ in 0..voter_count {
            let target = *self
                .rank_targets(replica, &voters, voter_count, None)
                .first()?;
            self.costs.add_voter(replica, target, &voters);
            voters.push(target);
        }
        Some(voters)
    }
}

/// Returns how many voters the catalog should have.
///
/// Six survive any two nodes or one rack, and any four of them can reboot without the others. They
/// need usable nodes, at most two in a rack. Five are used only with five racks: in fewer racks
/// they tolerate no more rack failures than three do.
pub(super) fn get_catalog_size(
    nodes: &BTreeMap<NodeId, NodeRecord>,
    cluster_version: u32,
    is_usable: impl Fn(NodeId) -> bool,
) -> usize {
    let remaining_nodes = nodes.iter().filter(|(_, node)| !node.is_draining);
    let mut usable_counts = BTreeMap::<_, usize>::new();
    for (&node_id, node) in remaining_nodes.clone() {
        *usable_counts.entry(&node.rack).or_default() += usize::from(is_usable(node_id));
    }
    let slot_count: usize = usable_counts.values().map(|&count| count.min(2)).sum();
    match (remaining_nodes.count(), usable_counts.len()) {
        _ if slot_count >= 6 && cluster_version >= CLUSTER_VERSION_2 => 6,
        (_, 5..) => 5,
        (3.., _) => 3,
        _ => 1,
    }
}

/// Creates the state of a new cluster, or returns `None` if `nodes` is empty.
pub(crate) fn plan_cluster(
    nodes: impl IntoIterator<Item = NodeRecord>,
    cluster_version: u32,
) -> Option<CatalogState> {
    let mut state = CatalogState::new((1..).zip(nodes).collect(), Vec::new());
    state.extension.cluster_version = cluster_version;
    let voter_count = get_catalog_size(&state.nodes, cluster_version, |_| true);
    state.catalog_group.voters = place_shards(&state, |_| true, 1, voter_count as u32)?.pop()?;
    Some(state)
}

/// How many shards prefer each node as their leader, and the sum for each rack.
pub(super) struct LeaderCounts<'a> {
    nodes: &'a BTreeMap<NodeId, NodeRecord>,
    by_node: NodeCounts,
    by_rack: BTreeMap<&'a str, usize>,
}

impl<'a> LeaderCounts<'a> {
    pub fn from_state(state: &'a CatalogState) -> Self {
        let nodes = &state.nodes;
        let mut counts = Self {
            nodes,
            by_node: NodeCounts::default(),
            by_rack: nodes.values().map(|node| (&*node.rack, 0)).collect(),
        };
        for group in state.list_shard_groups() {
            counts.add_leader(group.voters[0]);
        }
        counts
    }

    /// Returns the index of the voter that leads the fewest shards. The rack's count breaks ties,
    /// so that the loss of a rack causes no more than its share of elections.
    pub fn select_leader_index(&self, voters: &[NodeId]) -> usize {
        let get_counts = |voter| (self.by_node.get(voter), self.by_rack[self.get_rack(voter)]);
        (0..voters.len())
            .min_by_key(|&index| get_counts(voters[index]))
            .unwrap_or(0)
    }

    /// Returns whether moving one leadership from `source` to `target` reduces their difference.
    pub fn is_imbalanced(&self, source: NodeId, target: NodeId) -> bool {
        self.by_node.is_imbalanced(source, target)
    }

    pub fn move_leader(&mut self, source: NodeId, target: NodeId) {
        self.remove_leader(source);
        self.add_leader(target);
    }

    fn remove_leader(&mut self, node_id: NodeId) {
        self.by_node.decrement(node_id);
        *self.by_rack.entry(self.get_rack(node_id)).or_default() -= 1;
    }

    fn add_leader(&mut self, node_id: NodeId) {
        self.by_node.increment(node_id);
        *self.by_rack.entry(self.get_rack(node_id)).or_default() += 1;
    }

    fn get_rack(&self, node_id: NodeId) -> &'a str {
        &self.nodes[&node_id].rack
    }
}

/// Chooses the voters of each shard of a new collection, or returns `None` if fewer than
/// `replication_factor` nodes can take replicas.
pub(crate) fn place_shards(
    state: &CatalogState,
    is_live: impl Fn(NodeId) -> bool,
    shard_count: u32,
    replication_factor: u32,
) -> Option<Vec<Vec<NodeId>>> {
    // A new shard is empty and idle, so only the numbers of voters matter.
    let (observations, replica) = (&Observations::default(), Resources::default());
    place_groups(
        state,
        observations,
        replica,
        is_live,
        shard_count,
        replication_factor,
    )
}

/// Like [`place_shards`], for shards that a collection gains. Each is about to receive a large
/// tenant's slice, so among nodes with equally many voters it gets those with the fewest bytes.
pub(crate) fn place_added_shards(
    state: &CatalogState,
    observations: &Observations,
    is_live: impl Fn(NodeId) -> bool,
    shard_count: u32,
    replication_factor: u32,
) -> Option<Vec<Vec<NodeId>>> {
    place_groups(
        state,
        observations,
        ADDED_REPLICA,
        is_live,
        shard_count,
        replication_factor,
    )
}

fn place_groups(
    state: &CatalogState,
    observations: &Observations,
    replica: Resources,
    is_live: impl Fn(NodeId) -> bool,
    shard_count: u32,
    replication_factor: u32,
) -> Option<Vec<Vec<NodeId>>> {
    let costs = CostTable::new(state, observations, |demand| demand.mean);
    let mut selector = NodeSelector::new(state, costs, is_live);
    let mut leader_counts = LeaderCounts::from_state(state);
    let mut groups = Vec::new();
    for _ in 0..shard_count {
        let mut voters = selector.place_group(replica, replication_factor as usize)?;
        let leader_index = leader_counts.select_leader_index(&voters);
        voters.swap(0, leader_index);
        leader_counts.add_leader(voters[0]);
        groups.push(voters);
    }
    // An early choice can leave a later group with only busy voters. The shuffle changes the choice
    // among equal counts, which can make room for another group's leader.
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..LEADER_PASS_COUNT {
        for voters in &mut groups {
            leader_counts.remove_leader(voters[0]);
            voters.shuffle(&mut random);
            let leader_index = leader_counts.select_leader_index(voters);
            voters.swap(0, leader_index);
            leader_counts.add_leader(voters[0]);
        }
    }
    Some(groups)
}
