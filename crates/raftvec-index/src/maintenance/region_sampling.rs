//! Samples a table's rows for the detection of its regions.

use std::time::Instant;

use rand::prelude::*;

use crate::regions::{
    Group, MIN_SAMPLE_SIZE, RegionDetection, SAMPLE_SIZE, find_fine_regions, find_regions,
};
use crate::row_source::RowSource;
use crate::table::Table;

const GROUP_COUNT: usize = 64;
const FINE_GROUP_COUNT: usize = 256;
/// A fine detection that found no regions is repeated after one change per this many slots.
const SLOTS_PER_FINE_CHANGE: u32 = 2;

impl Table {
    /// Replaces the table's regions with those of a new sample, in about 40 ms at 128 dimensions. A fine
    /// detection adds up to 2.5 s.
    pub fn detect_regions(&self, rows: &(impl RowSource + ?Sized)) {
        let (counters, start_time) = (self.state.get_counters(), Instant::now());
        let (rng, metric) = (
            &mut SmallRng::seed_from_u64(counters.change_count),
            self.context.config.metric,
        );
        let mut regions = find_regions(&self.sample_groups(GROUP_COUNT, rows, rng), metric);
        let mut next_fine_change_count = (self.region_detection.load().as_ref())
            .map_or(0, |detection| detection.next_fine_change_count);
        if regions.is_none() && counters.change_count >= next_fine_change_count {
            regions =
                find_fine_regions(self.sample_groups(FINE_GROUP_COUNT, rows, rng), metric, rng);
            if regions.is_none() {
                next_fine_change_count =
                    counters.change_count + u64::from(counters.slot_count / SLOTS_PER_FINE_CHANGE);
            }
        }
        let detection = RegionDetection {
            regions,
            change_count: counters.change_count,
            next_fine_change_count,
            start_time,
        };
        self.region_detection.store(Some(detection.into()));
    }

    fn sample_groups(
        &self,
        group_count: usize,
        rows: &(impl RowSource + ?Sized),
        rng: &mut SmallRng,
    ) -> Vec<Group> {
        let Some(cells) = self.cells.get() else {
            return Vec::new();
        };
        let mut groups = Vec::new();
        for group in cells.group_cells(group_count, SAMPLE_SIZE, rng) {
            raftvec_priority::yield_if_due();
            let originals = self.read_originals(&group.sampled_slots, rows, &mut Vec::new());
            let mut vectors = Vec::from_iter(originals.into_iter().map(|original| original.vector));
            vectors.shuffle(rng);
            if vectors.len() >= MIN_SAMPLE_SIZE {
                groups.push((group.row_count as f64, vectors));
            }
        }
        groups
    }

    /// Treats the table as one region from now on.
    #[cfg(test)]
    pub fn disable_regions(&self) {
        let detection = RegionDetection {
            change_count: u64::MAX,
            next_fine_change_count: u64::MAX,
            start_time: Instant::now(),
            regions: None,
        };
        self.region_detection.store(Some(detection.into()));
    }
}
