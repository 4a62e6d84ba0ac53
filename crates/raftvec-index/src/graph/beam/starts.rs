//! The nodes from which a search starts, and further starts for regions that it has not entered.

use std::hint::select_unpredictable;

use super::{BeamSearch, EncodedQuery, Entry, Estimates, RecordBatch};

/// The number of entry points from which a search starts.
const START_NODE_COUNT: usize = 16;
const DESCENT_COUNT: usize = 12;
/// A query with a lower distance ratio is inside a cluster, and not between several.
const MIN_REFLECTING_RATIO: f32 = 1.2;
/// The width of the search for a mirror image.
const REFLECTED_BEAM_WIDTH: usize = 16;

impl BeamSearch<'_> {
    /// Adds the nearest of each of `START_NODE_COUNT` interleaved sets of entry points. Unlike the
    /// nearest of all, those are selected without a branch.
    #[inline(never)]
    pub(super) fn visit_near_entry_points(&mut self) {
        let (graph, mut estimates) = (self.graph, Estimates::default());
        let (mut slots, mut minima) = ([0; START_NODE_COUNT], [f32::NAN; START_NODE_COUNT]);
        graph
            .get_entry_points()
            .visit_batches(graph.slots, |batch| {
                self.query
                    .estimate_distances(self.precision, batch, &mut estimates);
                let groups = batch.get_slots().chunks(START_NODE_COUNT);
                for (group, distances) in
                    groups.zip(estimates.distances.as_chunks::<START_NODE_COUNT>().0)
                {
                    for (lane, &slot) in group.iter().enumerate() {
                        let is_farther = distances[lane] >= minima[lane];
                        slots[lane] = select_unpredictable(is_farther, slots[lane], slot);
                        minima[lane] =
                            select_unpredictable(is_farther, minima[lane], distances[lane]);
                    }
                }
            });
        let count = graph
            .get_entry_points()
            .get_slots()
            .len()
            .min(START_NODE_COUNT);
        self.frontier.add_entries(&slots[..count], &minima);
    }

    /// Visits the nodes around the mirror image of the nearest node, if the query may be between
    /// clusters and that node has changed. Returns whether it did, so that an expansion must follow.
    ///
    /// A query between clusters has near rows in several of them, and no path between those stays
    /// within the beam. But the others lie on the opposite side of the query from the one found.
    pub fn visit_opposite_region(&mut self) -> bool {
        let is_distant = self.assess_query().distance_ratio > MIN_REFLECTING_RATIO;
        let Some(nearest) = self.iter_slots().next().filter(|_| is_distant) else {
            return false;
        };
        if self.reflected_slot.replace(nearest) == Some(nearest) {
            return false;
        }
        let image = self
            .query
            .reflect_record(self.graph.slots.get_record(nearest));
        self.visit_nearest_nodes(&image, REFLECTED_BEAM_WIDTH);
        true
    }

    /// Visits the beam of a search of `width` for another `query`. An expansion must follow.
    pub fn visit_nearest_nodes(&mut self, query: &EncodedQuery, width: usize) {
        let mut search = BeamSearch::new(self.graph, query, &self.frontier.excluded_slots);
        search.expand_beam(width);
        self.visit_slots(&Vec::from_iter(search.iter_slots()));
    }

    /// Descends greedily from each of the nearest `DESCENT_COUNT` `positions`, for at most
    /// `max_length` edges. Returns where the descents end.
    pub(super) fn descend_from_nearest(
        &mut self,
        mut positions: Vec<Entry>,
        max_length: usize,
    ) -> Vec<u32> {
        if positions.len() > DESCENT_COUNT {
            positions.select_nth_unstable(DESCENT_COUNT);
            positions.truncate(DESCENT_COUNT);
        }
        let mut batches = Vec::from_iter(positions.iter().map(|_| RecordBatch::default()));
        let (mut ends, mut estimates) = (Vec::new(), Estimates::default());
        // The descents advance together, so that their cache misses overlap.
        for _ in 0..max_length {
            for position in &positions {
                self.graph.adjacency.prefetch_list(position.get_slot());
            }
            for (position, batch) in positions.iter().zip(&mut batches) {
                self.visited
                    .insert_neighbors(self.graph.adjacency, &[position.get_slot()], batch);
                self.graph.slots.load_records(batch, self.precision);
            }
            for (position, batch) in std::mem::take(&mut positions).into_iter().zip(&batches) {
                self.compare_batch(batch, &mut estimates);
                let is_included =
                    |entry: &Entry| !self.frontier.excluded_slots.contains(&entry.get_slot());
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

    pub(super) fn compare_entry_points(&self) -> Vec<Entry> {
        let (graph, mut estimates) = (self.graph, Estimates::default());
        let mut entries = Vec::with_capacity(graph.get_entry_points().get_slots().len());
        graph
            .get_entry_points()
            .visit_batches(graph.slots, |batch| {
                self.query
                    .estimate_distances(self.precision, batch, &mut estimates);
                entries.extend(iter_entries(batch.get_slots(), &estimates));
            });
        entries
    }
}

#[inline(always)]
fn iter_entries(slots: &[u32], estimates: &Estimates) -> impl Iterator<Item = Entry> {
    let pairs = slots.iter().zip(&estimates.distances);
    pairs.map(|(&slot, &distance)| Entry::new(slot, distance))
}
