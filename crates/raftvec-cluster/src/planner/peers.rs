//! Counts the shards that each pair of nodes shares.
//!
//! A node's *peers* are the other voters of its shards. They take over its reads when it fails, so
//! it needs several. But the loss of any two peers costs a shard its majority, so it has a limit.

use hashbrown::HashMap;
use raftvec_replication::NodeId;

/// More spread a rack's reads no better. Journal 1800 compares limits.
const MAX_PEER_COUNT: usize = 6;

/// For each node and each of its peers, the shards of which both are voters.
#[derive(Default)]
pub(super) struct PeerTable(HashMap<NodeId, HashMap<NodeId, usize>>);

impl PeerTable {
    pub fn add_voter(&mut self, node_id: NodeId, other_voters: &[NodeId]) {
        for (first, second) in list_ordered_pairs(node_id, other_voters) {
            *self.0.entry(first).or_default().entry(second).or_default() += 1;
        }
    }

    pub fn remove_voter(&mut self, node_id: NodeId, other_voters: &[NodeId]) {
        for (first, second) in list_ordered_pairs(node_id, other_voters) {
            let peers = self.0.entry(first).or_default();
            if let Some(shard_count @ 2..) = peers.remove(&second) {
                peers.insert(second, shard_count - 1);
            }
        }
    }

    /// Lists the peers of `node_id`, each with the number of shared shards.
    pub fn list_peers(&self, node_id: NodeId) -> impl Iterator<Item = (&NodeId, &usize)> {
        self.0.get(&node_id).into_iter().flatten()
    }

    /// Counts the `voters` that would become peers of `node_id` although one of the two has the limit.
    pub fn count_excess_peers(&self, node_id: NodeId, voters: &[NodeId]) -> usize {
        let has_limit =
            |node_id| (self.0.get(&node_id)).is_some_and(|peers| peers.len() >= MAX_PEER_COUNT);
        let is_excess = |&&voter: &&NodeId| {
            (has_limit(node_id) || has_limit(voter))
                && self.list_peers(node_id).all(|(&peer, _)| peer != voter)
        };
        voters.iter().filter(is_excess).count()
    }
}

/// Pairs `node_id` with each of `others`, in both orders.
pub(super) fn list_ordered_pairs(
    node_id: NodeId,
    others: &[NodeId],
) -> impl Iterator<Item = (NodeId, NodeId)> {
    (others.iter()).flat_map(move |&other| [(node_id, other), (other, node_id)])
}
