//! Connects new nodes that are near each other, but that their searches did not find.
//!
//! The first rows of a distant topic attach to different old nodes, and so do rows that are linked
//! at the same time. Each later row joins only the component that its own search enters.

use super::link::has_duplicate;
use super::{Candidate, Edge, Graph, MAX_DEGREE};
use crate::query::EncodedQuery;

/// A search for a node must find the new nodes among this many of its nearest.
const CHECKED_NEIGHBOR_COUNT: usize = 10;

/// What a narrow search for a node's own vector found before the node was connected.
pub(crate) struct Connectivity {
    pub is_reached: bool,
    pub has_missed_neighbors: bool,
}

impl Graph<'_> {
    /// Adds edges from and to `slot` if a search for it misses a near one of the linked `new_slots`.
    pub fn connect_node(&self, slot: u32, new_slots: &[u32]) -> Connectivity {
        let found = self.find_nearest_nodes(slot);
        let missed = self.list_missed_nodes(slot, &found, new_slots);
        let connectivity = Connectivity {
            is_reached: self.is_reached_from(slot, &found),
            has_missed_neighbors: !missed.is_empty(),
        };
        if connectivity.has_missed_neighbors {
            let seeds = [&found, &missed].map(|nodes| nodes.iter().take(MAX_DEGREE));
            let seeds = Vec::from_iter(seeds.into_iter().flatten().map(|node| node.slot));
            for edge in self.select_new_edges(&self.search_from_seeds(slot, &seeds)) {
                self.add_edge(slot, edge);
                self.add_edge(edge.get_target(), Edge::new(slot, false));
            }
        }
        connectivity
    }

    /// Returns those of `new_slots` that belong among the nearest of `found`, nearest first.
    fn list_missed_nodes(
        &self,
        slot: u32,
        found: &[Candidate],
        new_slots: &[u32],
    ) -> Vec<Candidate> {
        if has_duplicate(found) {
            return Vec::new();
        }
        let last_checked = found.get(CHECKED_NEIGHBOR_COUNT - 1);
        let limit = last_checked.map_or(f32::INFINITY, |node| node.distance);
        let query = EncodedQuery::from_record(self.slots.get_record(slot));
        let mut missed = Vec::new();
        self.slots
            .estimate_near_distances(&query, new_slots, limit, |slots, estimates| {
                for (&other, &distance) in slots.iter().zip(&estimates.distances) {
                    // The search keeps one copy of each vector, so distances are compared.
                    let is_found = || found.iter().any(|node| node.distance == distance);
                    if distance < limit && other != slot && !is_found() {
                        missed.push(other);
                    }
                }
                limit
            });
        self.sort_by_distance(slot, &missed)
    }
}
