//! Insertion of nodes, and the anchors that keep them reachable.

use hashbrown::HashSet;
use rand::prelude::*;

use super::{BeamSearch, Candidate, Edge, Graph, MAX_DEGREE};
use crate::kernels::prefetch_slice;
use crate::query::EncodedQuery;

const LINK_BEAM_WIDTH: usize = 64;
/// Narrower than any query's beam, so a query expands every node that this search does.
pub(super) const ANCHOR_BEAM_WIDTH: usize = 16;
/// Finds the neighbors that are outside the clusters from which the hints come.
const HINT_BEAM_WIDTH: usize = 40;
/// More than the beam, because the search may order its nodes by imprecise distances.
const HINT_CANDIDATE_COUNT: usize = 68;
const MIN_HINT_COUNT: usize = 16;
/// With fewer, a node may be the only way into its cluster, and a search must find its anchor.
const MIN_OLDER_NEIGHBOR_COUNT: usize = 2;
/// Leaves most of a list to the edges that pruning selects.
const MAX_ANCHOR_COUNT: usize = 8;
const MAX_ANCHOR_DEPTH: usize = 64;
/// A node at this multiple of the squared distance to near neighbors is in another cluster.
const CLUSTER_DISTANCE_RATIO: f32 = 1.5;
const NEIGHBORS_PER_NEAR_NEIGHBOR: usize = 4;

impl Graph<'_> {
    /// Adds edges from and to `slot`. Returns false if no node can anchor it, in which case the
    /// caller makes it an entry point.
    ///
    /// `nearest` are linked nodes, nearest first.
    pub fn link_node(&self, slot: u32, nearest: &[Candidate]) -> bool {
        let edges = self.select_new_edges(nearest);
        for edge in &edges {
            self.adjacency.prefetch_for_write(edge.get_target());
        }
        self.adjacency.lock_list(slot).set_edges(&edges);
        let is_anchored = self.add_anchor(slot, nearest);
        for owner in edges.into_iter().map(Edge::get_target) {
            if !self.adjacency.lock_list(owner).try_add_target(slot) {
                self.add_edge(owner, Edge::new(slot, false));
            }
        }
        is_anchored
    }

    /// Returns the edges to a diverse subset of `nearest`.
    pub(super) fn select_new_edges(&self, nearest: &[Candidate]) -> Vec<Edge> {
        let candidates = nearest
            .iter()
            .map(|node| (Edge::new(node.slot, false), node.distance));
        self.select_edges(&Vec::from_iter(candidates))
    }

    /// Returns whether a search that expands `nearest` finds `slot` or a copy of it.
    pub(super) fn is_reached_from(&self, slot: u32, nearest: &[Candidate]) -> bool {
        let mut edges = nearest
            .iter()
            .flat_map(|node| self.adjacency.iter_edges(node.slot));
        has_duplicate(nearest) || edges.any(|edge| edge.get_target() == slot)
    }

    /// Replaces the lost anchor of `slot`. The result is as for `link_node`.
    pub fn anchor_node(&self, slot: u32) -> bool {
        let parents = self.list_older_neighbors(slot);
        let add_anchor = |node: &Candidate| self.add_edge(node.slot, Edge::new(slot, true));
        (parents.len() >= MIN_OLDER_NEIGHBOR_COUNT
            && !has_duplicate(&parents)
            && parents.iter().any(add_anchor))
            || self.add_anchor(slot, &self.find_nearest_nodes(slot))
    }

    /// Returns the linked nodes with lower row numbers that have edges from and to `slot`, nearest
    /// first. Anchors from such nodes form no cycle, so they need no search to prove reachability.
    fn list_older_neighbors(&self, slot: u32) -> Vec<Candidate> {
        let mut neighbors = Vec::from_iter(self.adjacency.iter_edges(slot).map(Edge::get_target));
        for &neighbor in &neighbors {
            self.slots.prefetch_row(neighbor);
            self.adjacency.prefetch_list(neighbor);
        }
        neighbors.retain(|&neighbor| {
            self.slots.is_linked(neighbor)
                && self.slots.get_row(neighbor) < self.slots.get_row(slot)
                && self
                    .adjacency
                    .iter_edges(neighbor)
                    .any(|edge| edge.get_target() == slot)
        });
        self.sort_by_distance(slot, &neighbors)
    }

    /// Adds an anchor to `slot` if a narrow search for its own vector does not reach it.
    /// Returns false if that search ends in another cluster, so that `slot` should be an entry point.
    pub fn ensure_reachable_by_search(&self, slot: u32) -> bool {
        let nearest = self.find_nearest_nodes(slot);
        if self.is_reached_from(slot, &nearest) {
            return true;
        }
        self.add_anchor(slot, &nearest);
        let targets: Vec<u32> = self
            .adjacency
            .iter_edges(slot)
            .map(Edge::get_target)
            .collect();
        let neighbors = self.sort_by_distance(slot, &targets);
        let pair = nearest
            .first()
            .zip(neighbors.get(neighbors.len() / NEIGHBORS_PER_NEAR_NEIGHBOR));
        pair.is_none_or(|(found, neighbor)| {
            found.distance <= CLUSTER_DISTANCE_RATIO * neighbor.distance
        })
    }

    /// Returns the linked `hints`, nearest first, or `None` if they are too few or are mostly copies
    /// of one vector. `hints` are distinct slots that are probably near `slot`.
    ///
    /// If `should_refine` is set, the result includes the nodes that a search from them finds.
    pub fn rank_hints(
        &self,
        slot: u32,
        hints: &[u32],
        should_refine: bool,
    ) -> Option<Vec<Candidate>> {
        hints
            .iter()
            .for_each(|&hint| prefetch_slice(self.slots.states.get(hint)));
        let mut seeds = hints.to_vec();
        seeds.retain(|&hint| self.slots.is_linked(hint));
        if seeds.len() < MIN_HINT_COUNT {
            return None;
        }
        let nearest = if should_refine {
            self.search_from_seeds(slot, &seeds)
        } else {
            self.sort_by_distance(slot, &seeds)
        };
        let distinct_count = nearest.chunk_by(|a, b| a.distance == b.distance).count();
        (2 * distinct_count > nearest.len()).then_some(nearest)
    }

    pub(super) fn search_from_seeds(&self, slot: u32, seeds: &[u32]) -> Vec<Candidate> {
        self.slots.prefetch_records(seeds);
        self.run_search(slot, seeds, |search| {
            search.expand_beam(HINT_BEAM_WIDTH);
            [&search.list_nearest_visited(HINT_CANDIDATE_COUNT), seeds].concat()
        })
    }

    /// Returns the candidates of a slot that has no hints, nearest first.
    pub fn search_candidates(&self, slot: u32) -> Vec<Candidate> {
        self.run_search(slot, &[], |search| {
            search.expand_beam(ANCHOR_BEAM_WIDTH);
            let mut slots = search.descend_from_entry_points();
            search.expand_beam(LINK_BEAM_WIDTH);
            slots.extend(search.iter_expanded());
            slots
        })
    }

    pub(super) fn find_nearest_nodes(&self, slot: u32) -> Vec<Candidate> {
        self.run_search(slot, &[], |search| {
            search.expand_beam(ANCHOR_BEAM_WIDTH);
            search.iter_expanded().collect()
        })
    }

    /// Passes a search for `slot` that excludes it to `explore`. Returns the linked nodes among the
    /// result, nearest first.
    fn run_search(
        &self,
        slot: u32,
        seeds: &[u32],
        explore: impl FnOnce(&mut BeamSearch) -> Vec<u32>,
    ) -> Vec<Candidate> {
        let query = EncodedQuery::from_record(self.slots.get_record(slot));
        let mut search = BeamSearch::new(self, &query, &[slot]);
        search.skip_duplicates();
        search.set_seeds(seeds);
        let mut slots = explore(&mut search);
        for &slot in &slots {
            prefetch_slice(self.slots.states.get(slot));
        }
        self.slots.prefetch_records(&slots);
        let mut distinct_slots = HashSet::with_capacity(slots.len());
        slots.retain(|&slot| distinct_slots.insert(slot) && self.slots.is_linked(slot));
        self.sort_by_distance(slot, &slots)
    }

    fn add_anchor(&self, slot: u32, nearest: &[Candidate]) -> bool {
        let anchor = Edge::new(slot, true);
        // Copies of one vector form a tree, and leave the anchors of the nodes around them unused.
        (!has_duplicate(nearest) && nearest.iter().any(|node| self.add_edge(node.slot, anchor)))
            || nearest
                .iter()
                .any(|node| self.add_anchor_below(node.slot, slot))
    }

    /// Follows the anchors nearest to `slot` from `parent` until a node can take one more. Ties are
    /// broken at random, which keeps a tree of duplicates balanced.
    fn add_anchor_below(&self, mut parent: u32, slot: u32) -> bool {
        let mut rng = SmallRng::seed_from_u64(slot.into());
        for _ in 0..MAX_ANCHOR_DEPTH {
            if self.add_edge(parent, Edge::new(slot, true)) {
                return true;
            }
            let anchors = self
                .adjacency
                .iter_edges(parent)
                .filter(|edge| edge.is_anchor());
            let mut children: Vec<u32> = anchors.map(Edge::get_target).collect();
            children.retain(|&child| child != slot && self.slots.is_linked(child));
            children.shuffle(&mut rng);
            match self.sort_by_distance(slot, &children).first() {
                Some(child) => parent = child.slot,
                None => break,
            }
        }
        false
    }

    /// Returns `slots` in stable order of their distance from `origin`.
    pub(super) fn sort_by_distance(&self, origin: u32, slots: &[u32]) -> Vec<Candidate> {
        let convert = |(index, distance): (usize, f32)| Candidate {
            slot: slots[index],
            distance,
        };
        self.rank_slots(origin, slots).map(convert).collect()
    }

    /// Returns false if `edge` is an anchor and `owner` has `MAX_ANCHOR_COUNT` others.
    pub(super) fn add_edge(&self, owner: u32, edge: Edge) -> bool {
        let list = self.adjacency.lock_list(owner);
        let mut edges = list.to_vec();
        if edges.contains(&Edge::new(edge.get_target(), true)) {
            return true;
        }
        if edge.is_anchor()
            && edges.iter().filter(|edge| edge.is_anchor()).count() >= MAX_ANCHOR_COUNT
        {
            return false;
        }
        match edges
            .iter_mut()
            .find(|other| other.get_target() == edge.get_target())
        {
            Some(existing) => *existing = edge,
            None => edges.push(edge),
        }
        if edges.len() > MAX_DEGREE {
            edges = self.prune_edges(owner, &edges);
        }
        list.set_edges(&edges);
        true
    }
}

pub(super) fn has_duplicate(nearest: &[Candidate]) -> bool {
    nearest.first().is_some_and(|node| node.distance == 0.0)
}
