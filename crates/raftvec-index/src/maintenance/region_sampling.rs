//! Samples a table's rows for the detection of its regions.

use std::time::Instant;

use rand::prelude::*;

use crate::regions::{
    GROUP_COUNT, MIN_SAMPLE_SIZE, RegionDetection, Regions, SAMPLE_SIZE, find_regions,
};
use crate::row_source::RowSource;
use crate::table::Table;

impl Table {
    /// Replaces the table's regions with those of a new sample, in about 40 ms at 128 dimensions.
    pub fn detect_regions(&self, rows: &(impl RowSource + ?Sized)) {
        let detection = RegionDetection {
            change_count: self.state.get_counters().change_count,
            start_time: Instant::now(),
            regions: self.sample_regions(rows),
        };
        self.region_detection.store(Some(detection.into()));
    }

    fn sample_regions(&self, rows: &(impl RowSource + ?Sized)) -> Option<Regions> {
        let rng = &mut SmallRng::seed_from_u64(self.state.get_counters().change_count);
        let mut groups = Vec::new();
        for group in (self.cells.get()?).group_cells(GROUP_COUNT, SAMPLE_SIZE, rng) {
            raftvec_priority::yield_if_due();
            let originals = self.read_originals(&group.sampled_slots, rows, &mut Vec::new());
            let mut vectors = Vec::from_iter(originals.into_iter().map(|original| original.vector));
            vectors.shuffle(rng);
            if vectors.len() >= MIN_SAMPLE_SIZE {
                groups.push((group.row_count as f64, vectors));
            }
        }
        find_regions(&groups, self.context.config.metric)
    }

    /// Treats the table as one region from now on.
    #[cfg(test)]
    pub fn disable_regions(&self) {
        let detection = RegionDetection {
            change_count: u64::MAX,
            start_time: Instant::now(),
            regions: None,
        };
        self.region_detection.store(Some(detection.into()));
    }
}
