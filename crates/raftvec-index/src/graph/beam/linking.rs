//! Explores the clusters around a node that is being linked.
//!
//! A beam stays in the cluster where it finds near nodes first. Nodes that are linked from it alone
//! get no edges to other clusters, or none to their own, and the graph loses its navigability as
//! they replace the nodes that were linked while it was sparse.

use super::{BeamSearch, Entry, Estimates, Extent, RecordBatch};

const DESCENT_COUNT: usize = 12;
const MAX_DESCENT_LENGTH: usize = 2;

impl BeamSearch<'_> {
    /// Descends greedily from each of the nearest entry points, whether or not it is within the
    /// beam. Returns where the descents end. The beam takes the near nodes that they visit.
    pub(in crate::graph) fn descend_from_entry_points(&mut self) -> Vec<u32> {
        let mut positions = self.list_nearest_entry_points(DESCENT_COUNT);
        let mut batches = Vec::from_iter(positions.iter().map(|_| RecordBatch::default()));
        let (mut ends, mut estimates) = (Vec::new(), Estimates::default());
        // The descents advance together, so that their cache misses overlap.
        for _ in 0..MAX_DESCENT_LENGTH {
            for position in &positions {
                self.graph.adjacency.prefetch_list(position.get_slot());
            }
            for (position, batch) in positions.iter().zip(&mut batches) {
                batch.count = 0;
                self.add_neighbors(position.get_slot(), batch);
                batch.load_records(self.graph.slots, self.precision);
            }
            for (position, batch) in std::mem::take(&mut positions).into_iter().zip(&batches) {
                self.compare_batch(batch, &mut estimates);
                let is_included =
                    |entry: &Entry| Some(entry.get_slot()) != self.frontier.excluded_slot;
                match iter_entries(batch.get_slots(), &estimates)
                    .filter(is_included)
                    .min()
                {
                    Some(next) if next < position => positions.push(next),
                    _ => ends.push(position),
                }
            }
        }
        ends.into_iter()
            .chain(positions)
            .map(Entry::get_slot)
            .collect()
    }

    /// Returns the nearest `count` visited nodes, expanded or not.
    pub(in crate::graph) fn list_nearest_visited(&mut self, count: usize) -> Vec<u32> {
        self.frontier.set_extent(Extent {
            min_width: count,
            margin: None,
        });
        self.iter_slots().collect()
    }

    fn list_nearest_entry_points(&self, count: usize) -> Vec<Entry> {
        let (graph, mut estimates) = (self.graph, Estimates::default());
        let mut entries = Vec::with_capacity(graph.get_entry_points().get_slots().len());
        graph
            .get_entry_points()
            .visit_batches(graph.slots, |batch| {
                self.query
                    .estimate_distances(self.precision, batch, &mut estimates);
                entries.extend(iter_entries(batch.get_slots(), &estimates));
            });
        if entries.len() > count {
            entries.select_nth_unstable(count);
            entries.truncate(count);
        }
        entries
    }
}

#[inline(always)]
fn iter_entries(slots: &[u32], estimates: &Estimates) -> impl Iterator<Item = Entry> {
    let pairs = slots.iter().zip(&estimates.distances);
    pairs.map(|(&slot, &distance)| Entry::new(slot, distance))
}
