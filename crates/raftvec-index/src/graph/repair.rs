//! Replacement of edges whose targets are deleted.

use super::adjacency::iter_targets;
use super::{Candidate, Edge, Graph, MAX_DEGREE, SlotSet};
use crate::kernels::find_equal_words;

/// A list that keeps this many edges is not repaired. The reverse edges of new nodes refill it.
const REPAIRED_DEGREE: usize = 20;
/// Candidates that are tested for occlusion, per lost edge.
const CANDIDATES_PER_LOST_EDGE: usize = 8;

impl Graph<'_> {
    /// Replaces the edges from `owner` into `deleted` with edges to the deleted nodes' neighbors.
    pub fn repair_node(&self, owner: u32, deleted: &SlotSet) {
        // This check needs no lock, because an edge keeps its word until it is removed.
        let mut targets = iter_targets(owner, self.adjacency.iter_words(owner));
        if !targets.any(|target| deleted.contains(target)) {
            return;
        }
        let list = self.adjacency.lock_list(owner);
        let mut edges = list.to_vec();
        let lost: Vec<Edge> = edges
            .extract_if(.., |edge| deleted.contains(edge.get_target()))
            .collect();
        let target_degree = (edges.len() + lost.len()).min(REPAIRED_DEGREE);
        if edges.len() < target_degree {
            lost.iter()
                .for_each(|edge| self.adjacency.prefetch_list(edge.get_target()));
            edges
                .iter()
                .for_each(|edge| self.slots.prefetch_records(&[edge.get_target()]));
            let mut slots = Vec::with_capacity(lost.len() * MAX_DEGREE);
            for edge in &lost {
                slots.extend(
                    self.adjacency
                        .iter_edges(edge.get_target())
                        .map(Edge::get_target),
                );
            }
            // The list lost an edge, so at least one word remains for the owner.
            let mut excluded = [owner; MAX_DEGREE];
            for (word, edge) in excluded.iter_mut().zip(&edges) {
                *word = edge.get_target();
            }
            slots.retain(|&slot| !deleted.contains(slot) && find_equal_words(&excluded, slot) == 0);
            slots.sort_unstable();
            slots.dedup();
            let mut candidates = self.sort_by_distance(owner, &slots);
            candidates.truncate(lost.len() * CANDIDATES_PER_LOST_EDGE);
            self.add_replacements(&mut edges, &candidates, target_degree);
        }
        list.set_edges(&edges);
    }

    /// Prefers candidates that no existing edge leads toward, then the nearest.
    fn add_replacements(
        &self,
        edges: &mut Vec<Edge>,
        candidates: &[Candidate],
        target_degree: usize,
    ) {
        let mut occluded = Vec::new();
        for candidate in candidates {
            if edges.len() == target_degree {
                return;
            }
            let mut is_occluded = false;
            let targets = edges.iter().map(|edge| (edge.get_target(), ()));
            self.slots
                .estimate_node_distances(candidate.slot, targets, |(), distance| {
                    is_occluded |= distance < candidate.distance || distance == 0.0;
                });
            let destination = if is_occluded {
                &mut occluded
            } else {
                &mut *edges
            };
            destination.push(Edge::new(candidate.slot, false));
        }
        edges.extend(occluded);
        edges.truncate(target_degree);
    }
}
