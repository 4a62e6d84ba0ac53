//! Describes how well a node is linked, so that calibration can measure the worst linked ones.

use super::{Edge, Graph};

/// The number of a node's nearest neighbors whose degrees are summed.
const NEAR_NEIGHBOR_COUNT: usize = 3;

pub(crate) struct LinkStatistics {
    /// The number of edges of the node's nearest neighbors. It is low in a topic of a few rows, where
    /// one edge to a dense topic occludes all others.
    pub local_degree: usize,
    /// The mean squared length of the node's edges.
    pub mean_edge_length: f32,
}

impl Graph<'_> {
    pub fn compute_link_statistics(&self, slot: u32) -> LinkStatistics {
        let targets = Vec::from_iter(self.adjacency.iter_edges(slot).map(Edge::get_target));
        let neighbors = self.sort_by_distance(slot, &targets);
        let near_slots = neighbors
            .iter()
            .take(NEAR_NEIGHBOR_COUNT)
            .map(|node| node.slot);
        let length_sum: f32 = neighbors.iter().map(|node| node.distance).sum();
        LinkStatistics {
            local_degree: near_slots
                .map(|slot| self.adjacency.iter_edges(slot).count())
                .sum(),
            mean_edge_length: length_sum / neighbors.len().max(1) as f32,
        }
    }
}
