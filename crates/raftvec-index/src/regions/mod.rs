//! The *regions* of a table: large sets of rows with empty space between them, as a multilingual embedding
//! model gives each language (journal 2200).
//!
//! A beam stays in the query's region, because every typical row of another is farther. Yet one row of that
//! region may be the nearest of all: the one that differs from the query only by the regions' offset. It is
//! the nearest row of the query *translated* by that offset, for which a narrow beam suffices.

mod detection;

use std::time::{Duration, Instant};

pub(crate) use self::detection::{
    Group, MIN_SAMPLE_SIZE, SAMPLE_SIZE, find_fine_regions, find_regions,
};
use crate::metric::{compute_inner_product, compute_squared_distance};
use crate::table_state::Counters;

/// A detection is due after one change of the graph per this many slots, and at least the next number.
const SLOTS_PER_CHANGE: u64 = 50;
const MIN_URGENT_CHANGE_COUNT: u64 = 4096;
/// It is also due after this many changes, which can fill a cell, once the last one is `max_region_age` old.
const MIN_CHANGE_COUNT: u64 = 256;
/// Both sides of the comparison in [`Regions::translate_query`] are estimates, with errors of a few percent.
const SQUARED_DISTANCE_TOLERANCE: f64 = 1.1;

struct Region {
    center: Vec<f32>,
    /// The root mean square of the rows' distances from `center`.
    radius: f64,
}

/// At least two regions.
pub(crate) struct Regions {
    regions: Vec<Region>,
    /// With `Dot`, the rows' norm. A query of that norm has the same order by distance as by product.
    query_norm: Option<f32>,
}

impl Regions {
    /// Returns `query` as translated to each other region in which that may find a row within `squared_distance`
    /// of `query`.
    pub fn translate_query(&self, query: &[f32], squared_distance: f32) -> Vec<Vec<f32>> {
        let scale = self.query_norm.map_or(1.0, |norm| {
            (f64::from(norm) / compute_inner_product(query, query).sqrt()) as f32
        });
        let query = Vec::from_iter(query.iter().map(|value| scale * value));
        let measure_region = |region: &Region| compute_squared_distance(&query, &region.center);
        let (own_distance, own_index) = (self.regions.iter().map(measure_region).zip(0..))
            .min_by(|a, b| a.0.total_cmp(&b.0))
            .expect("there are regions");
        let own_center = &self.regions[own_index].center;
        let is_near = |&(index, region): &(usize, &Region)| {
            // A translation that ends outside the region is that much farther from its rows.
            let excess = (own_distance.sqrt() - region.radius).max(0.0);
            index != own_index
                && compute_squared_distance(own_center, &region.center) + excess * excess
                    <= SQUARED_DISTANCE_TOLERANCE * f64::from(squared_distance)
        };
        let translate = |(_, region): (usize, &Region)| {
            let pairs = query.iter().zip(region.center.iter().zip(own_center));
            Vec::from_iter(pairs.map(|(value, (to, from))| value + (to - from)))
        };
        let regions = self.regions.iter().enumerate();
        regions.filter(is_near).map(translate).collect()
    }
}

/// The result of a table's last detection.
pub(crate) struct RegionDetection {
    /// Most tables have none.
    pub regions: Option<Regions>,
    /// The table's `change_count` at the start.
    pub change_count: u64,
    /// The `change_count` from which [`find_fine_regions`] runs if [`find_regions`] finds none.
    pub next_fine_change_count: u64,
    pub start_time: Instant,
}

impl RegionDetection {
    pub fn is_outdated(&self, counters: Counters, max_age: Duration) -> bool {
        let change_count = counters.change_count.saturating_sub(self.change_count);
        let limit = MIN_URGENT_CHANGE_COUNT.max(u64::from(counters.slot_count) / SLOTS_PER_CHANGE);
        change_count >= limit
            || (change_count >= MIN_CHANGE_COUNT && self.start_time.elapsed() >= max_age)
    }

    pub fn get_memory_bytes(&self) -> usize {
        let regions = self.regions.iter().flat_map(|regions| &regions.regions);
        (regions.map(|region| size_of::<Region>() + size_of_val(&region.center[..]))).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detection_is_outdated_after_many_changes_or_after_few_and_a_delay() {
        let detection = RegionDetection {
            regions: None,
            change_count: 1_000_000,
            next_fine_change_count: 0,
            start_time: Instant::now(),
        };
        for (change_count, max_age, expected) in [
            (19_999, Duration::MAX, false),
            (20_000, Duration::MAX, true),
            (255, Duration::ZERO, false),
            (256, Duration::ZERO, true),
        ] {
            let counters = Counters {
                slot_count: 1_000_000,
                linked_count: 1_000_000,
                live_share: 1.0,
                change_count: detection.change_count + change_count,
            };
            let is_outdated = detection.is_outdated(counters, max_age);
            assert_eq!(is_outdated, expected, "change_count={change_count}");
        }
    }
}
