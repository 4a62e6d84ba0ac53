//! The part of the stopping rule that only the dot metric needs.
//!
//! A search finds a row by expanding one of its Euclidean neighbors. The greatest dot products belong
//! to rows with a greater norm than those neighbors, which therefore rank far behind them. In a dense
//! topic that gap exceeds the calibrated margin, so all of the topic's queries would miss the same rows.

use super::BeamSearch;
use crate::graph::frontier::MEAN_SAMPLE_COUNT;
use crate::graph::{Edge, MAX_DEGREE};

/// The share of the results' neighbors whose norm must not exclude them from the beam. If that
/// applies to each edge independently, it excludes all of three incoming edges in under 2% of the cases.
const COVERED_NEIGHBOR_PERCENT: usize = 75;

impl BeamSearch<'_> {
    /// Makes the following expansions reach the distances that the nearest `rank` nodes would have with
    /// the norms of their neighbors. Returns whether that raised the margin beyond the beam.
    pub fn reassess_norms(&mut self, rank: usize) -> bool {
        let slots = self.graph.slots;
        let get_ideal_distance = |slot| self.query.compute_ideal_distance(slots.get_record(slot));
        let stride = (rank / MEAN_SAMPLE_COUNT).max(1);
        let nodes = self.frontier.iter_distinct().step_by(stride);
        let mut distances = Vec::with_capacity(MEAN_SAMPLE_COUNT * MAX_DEGREE);
        for node in nodes.take(MEAN_SAMPLE_COUNT) {
            let excess = node.get_distance() - get_ideal_distance(node.get_slot());
            let edges = self.graph.adjacency.iter_edges(node.get_slot());
            let targets = edges.map(Edge::get_target);
            distances.extend(targets.map(|target| get_ideal_distance(target) + excess));
        }
        let Some((last, last_index)) = self
            .frontier
            .beam
            .last()
            .zip(distances.len().checked_sub(1))
        else {
            return false;
        };
        let index = last_index * COVERED_NEIGHBOR_PERCENT / 100;
        let distance = *distances.select_nth_unstable_by(index, f32::total_cmp).1;
        let is_raised = distance > last.get_distance()
            && self.min_distance.is_none_or(|limit| distance > limit);
        if is_raised {
            self.min_distance = Some(distance);
        }
        is_raised
    }
}
