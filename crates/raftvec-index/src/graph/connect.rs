//! Connects new nodes that are near each other, but that their searches did not find.
//!
//! The first rows of a distant topic attach to different old nodes, and so do rows that are linked
//! at the same time. Each later row joins only the component that its own search enters.

use super::link::{ANCHOR_BEAM_WIDTH, has_duplicate};
use super::{BeamSearch, Candidate, Edge, Graph, MAX_DEGREE};
use crate::query::EncodedQuery;

/// A search for a node must find the new nodes among this many of its nearest.
const CHECKED_NEIGHBOR_COUNT: usize = 10;
/// A node with edges to fewer of those nearest nodes was linked without them, in another component.
const MIN_NEAR_EDGE_COUNT: usize = 2;

/// What a narrow search for a node's own vector found before the node was connected.
pub(crate) struct Connectivity {
    pub is_reached: bool,
    pub has_missed_neighbors: bool,
    /// The targets of the node's edges if it was in another component than its nearest nodes, or else empty.
    pub component_slots: Vec<u32>,
}

impl Graph<'_> {
    /// Adds edges from and to `slot` if a search for it misses a near one of the linked `new_slots`,
    /// if it lacks edges to its nearest nodes, or if `is_forced` is set.
    pub fn connect_node(&self, slot: u32, new_slots: &[u32], is_forced: bool) -> Connectivity {
        let found = self.find_nearest_nodes(slot);
        let missed = self.list_missed_nodes(slot, &found, new_slots);
        let connectivity = Connectivity {
            is_reached: self.is_reached_from(slot, &found),
            has_missed_neighbors: !missed.is_empty(),
            component_slots: self.list_component_slots(slot, [&found[..], &missed].concat()),
        };
        if is_forced
            || connectivity.has_missed_neighbors
            || !connectivity.component_slots.is_empty()
        {
            let seeds = [&found, &missed].map(|nodes| nodes.iter().take(MAX_DEGREE));
            let seeds = Vec::from_iter(seeds.into_iter().flatten().map(|node| node.slot));
            for edge in self.select_new_edges(&self.search_from_seeds(slot, &seeds)) {
                self.add_edge(slot, edge);
                self.add_edge(edge.get_target(), Edge::new(slot, false));
            }
        }
        connectivity
    }

    /// Anchors the best of the linked `new_slots` that a narrow search for `query` misses, if it belongs
    /// among the first results.
    ///
    /// Edges follow Euclidean distances. The greatest dot products are at the border of a cluster, where
    /// a row may have no edge from the other results although a search for its own position finds it.
    pub fn anchor_missed_result(&self, query: &EncodedQuery, new_slots: &[u32]) {
        let mut search = BeamSearch::new(self, query, &[]);
        search.expand_beam(ANCHOR_BEAM_WIDTH);
        let mut found = Vec::from_iter(search.iter_slots());
        found.retain(|&slot| self.slots.is_linked(slot));
        let Some(&last_checked) = found.get(CHECKED_NEIGHBOR_COUNT - 1) else {
            return;
        };
        let (mut found_distances, mut limit, mut missed) = (Vec::new(), 0.0, None);
        self.slots
            .estimate_distances(query, found.iter().copied(), |slots, estimates| {
                for (&slot, &distance) in slots.iter().zip(&estimates.distances) {
                    found_distances.push(distance);
                    if slot == last_checked {
                        limit = distance;
                    }
                }
            });
        self.slots
            .estimate_near_distances(query, new_slots, limit, |slots, estimates| {
                for (&slot, &distance) in slots.iter().zip(&estimates.distances) {
                    // Distances are compared, so that a copy of a result does not count as missed.
                    if distance < limit && !found_distances.contains(&distance) {
                        (limit, missed) = (distance, Some(slot));
                    }
                }
                limit
            });
        if let Some(slot) = missed.filter(|slot| !found.contains(slot)) {
            let anchor = Edge::new(slot, true);
            found.iter().any(|&owner| self.add_edge(owner, anchor));
        }
    }

    /// Returns [`Connectivity::component_slots`]. A few edges between two components already let a
    /// search reach `slot`, but a query that is merely near it needs the edges of its nearest nodes.
    fn list_component_slots(&self, slot: u32, mut nodes: Vec<Candidate>) -> Vec<u32> {
        nodes.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        let targets = Vec::from_iter(self.adjacency.iter_edges(slot).map(Edge::get_target));
        let is_separate = nodes.get(..CHECKED_NEIGHBOR_COUNT).is_some_and(|nearest| {
            let neighbors = nearest.iter().filter(|node| targets.contains(&node.slot));
            !has_duplicate(nearest) && neighbors.count() < MIN_NEAR_EDGE_COUNT
        });
        if is_separate { targets } else { Vec::new() }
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
