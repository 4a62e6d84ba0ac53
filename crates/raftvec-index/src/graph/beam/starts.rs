//! The nodes from which a search starts, and further starts for regions that it has not entered.

use std::hint::select_unpredictable;

use super::{BeamSearch, Entry, Estimates, RecordBatch};

/// The number of entry points from which a search starts.
const START_NODE_COUNT: usize = 16;
const DESCENT_COUNT: usize = 12;
const MAX_SAMPLE_DESCENT_LENGTH: usize = 4;
/// The expected number of sampled nodes in a region that has as many nodes as the beam.
const SAMPLES_PER_REGION: usize = 8;
/// Keeps the cost of the sample at about a third of that of the beam.
const MAX_SAMPLES_PER_BEAM_NODE: usize = 8;
const CLUSTER_NODES_PER_BEAM_NODE: usize = 4;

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
        estimates.distances[..START_NODE_COUNT].copy_from_slice(&minima);
        let count = graph
            .get_entry_points()
            .get_slots()
            .len()
            .min(START_NODE_COUNT);
        self.frontier
            .add_entries(&slots[..count], &estimates.distances);
    }

    /// Returns whether `explore_other_regions` is likely to sample a cluster of a few times as many
    /// nodes as the beam.
    pub fn can_sample_regions(&self, slot_count: u32) -> bool {
        let sample_count = MAX_SAMPLES_PER_BEAM_NODE * self.get_width();
        sample_count * CLUSTER_NODES_PER_BEAM_NODE * self.get_width() >= slot_count as usize
    }

    /// Descends from the nearest of a sample of the slots below `slot_count`. Another expansion
    /// must follow.
    ///
    /// A query that is far from all rows can have near rows in several clusters, between which no
    /// path stays within the beam, and not every cluster has an entry point.
    pub fn explore_other_regions(&mut self, slot_count: u32) {
        let (source, width) = (self.graph.slots, self.get_width().max(1));
        let count = (SAMPLES_PER_REGION * slot_count as usize / width)
            .min(MAX_SAMPLES_PER_BEAM_NODE * width);
        // Multiples of the golden ratio are spread evenly, and unlike a stride have no period.
        let fractions = (0..count as u32).map(|index| u64::from(index.wrapping_mul(0x9E37_79B9)));
        let slots = fractions.map(|fraction| ((fraction * u64::from(slot_count)) >> 32) as u32);
        let mut slots = Vec::from_iter(slots);
        slots.retain(|&slot| source.is_linked(slot));
        let mut entries = self.compare_entry_points();
        source.estimate_batches(
            self.query,
            self.precision,
            slots.into_iter(),
            |slots, estimates| {
                self.frontier.add_entries(slots, &estimates.distances);
                entries.extend(iter_entries(slots, estimates));
            },
        );
        entries.retain(|entry| self.frontier.beam.last().is_some_and(|last| entry > last));
        self.descend_from_nearest(entries, MAX_SAMPLE_DESCENT_LENGTH);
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
