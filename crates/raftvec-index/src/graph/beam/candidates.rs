//! Finds the candidates of a filter around a beam, without computing a distance.

use super::{BeamSearch, Entry, MAX_DEGREE, Status, iter_targets};
use crate::candidate_set::CandidateSet;

/// The edge lists that are prefetched together.
const LIST_GROUP_LENGTH: usize = 16;

impl BeamSearch<'_> {
    /// Lists the `candidates` among the visited nodes, and among the neighbors of the nearest
    /// `node_count` of those outside the beam. A slot may repeat.
    pub fn list_near_candidates(
        &mut self,
        candidates: &CandidateSet,
        node_count: usize,
    ) -> Vec<u32> {
        let mut entries = self.frontier.overflow.as_mut_slice();
        if node_count < entries.len() {
            entries = entries.select_nth_unstable(node_count).0;
        }
        let unexpanded = entries
            .iter()
            .filter(|entry| entry.has_status(Status::Unexpanded));
        let nodes = Vec::from_iter(unexpanded.map(|entry| entry.get_slot()));
        // The nearest come first, so that a scan soon has a tight threshold.
        let mut slots = Vec::with_capacity(4 * nodes.len());
        for visited in [&self.frontier.beam, &self.frontier.overflow] {
            for entries in visited.chunks(MAX_DEGREE) {
                candidates.select_members(entries.iter().map(|entry| entry.get_slot()), &mut slots);
            }
        }
        self.append_neighbors(candidates, &nodes, &mut slots);
        slots
    }

    /// Appends the `candidates` among the neighbors of `nodes` to `slots`. A slot may repeat.
    #[inline(never)]
    pub fn append_neighbors(&self, candidates: &CandidateSet, nodes: &[u32], slots: &mut Vec<u32>) {
        let adjacency = self.graph.adjacency;
        let mut loaded: &[u32] = &[];
        for loading in nodes.chunks(LIST_GROUP_LENGTH).chain([loaded]) {
            loading
                .iter()
                .for_each(|&node| adjacency.prefetch_list(node));
            for &node in std::mem::replace(&mut loaded, loading) {
                match adjacency.find_saved_list(node) {
                    Some(words) => candidates.select_members(iter_targets(node, words), slots),
                    None => candidates
                        .select_members(iter_targets(node, adjacency.iter_words(node)), slots),
                }
            }
        }
    }

    /// Counts the visited nodes that are nearer than `distance`.
    pub fn count_nearer_nodes(&self, distance: f32) -> usize {
        let limit = Entry::new(0, distance);
        let count_entries =
            |entries: &[Entry]| entries.iter().filter(|&&entry| entry < limit).count();
        count_entries(&self.frontier.beam) + count_entries(&self.frontier.overflow)
    }
}
