//! Explores the clusters around a node that is being linked.
//!
//! A beam stays in the cluster where it finds near nodes first. Nodes that are linked from it alone
//! get no edges to other clusters, or none to their own, and the graph loses its navigability as
//! they replace the nodes that were linked while it was sparse.

use super::BeamSearch;

const MAX_DESCENT_LENGTH: usize = 2;

impl BeamSearch<'_> {
    /// Descends greedily from each of the nearest entry points, whether or not it is within the
    /// beam. Returns where the descents end. The beam takes the near nodes that they visit.
    pub(in crate::graph) fn descend_from_entry_points(&mut self) -> Vec<u32> {
        self.descend_from_nearest(self.compare_entry_points(), MAX_DESCENT_LENGTH)
    }

    /// Returns the nearest `count` visited nodes, expanded or not.
    pub(in crate::graph) fn list_nearest_visited(&mut self, count: usize) -> Vec<u32> {
        self.widen_beam(count);
        self.iter_slots().collect()
    }
}
