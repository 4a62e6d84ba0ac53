//! The queries that a calibration describes, by the distance to their nearest rows.
//!
//! Recall is not monotonic in that distance. A query between two clusters can be harder than one
//! inside a cluster and than one that is far from all of them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The measured queries are divided into this many groups by their distance.
const GROUP_COUNT: usize = 20;
/// Below the target, because a group is small and some are harder than the mean.
const MIN_GROUP_RECALL: f32 = 0.92;
/// Nothing is known about the distances between two consecutive ones that differ by this factor.
const MIN_GAP_RATIO: f32 = 1.15;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// The distances at which groups of queries had good recall.
    ranges: Vec<RangeInclusive<f32>>,
    /// The least distance of the farthest such group. A few outliers do not raise it.
    max_common_distance: f32,
}

impl Coverage {
    /// `results` holds the distance and the recall of each measured query.
    pub fn new(mut results: Vec<(f32, f32)>) -> Self {
        results.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
        let mut coverage = Self::default();
        for group in results.chunks(results.len() / GROUP_COUNT + 1) {
            let recall_sum: f32 = group.iter().map(|(_, recall)| recall).sum();
            if recall_sum >= MIN_GROUP_RECALL * group.len() as f32 {
                let runs = group.chunk_by(|far, near| far.0 < MIN_GAP_RATIO * near.0);
                coverage
                    .ranges
                    .extend(runs.map(|run| run[run.len() - 1].0..=run[0].0));
                coverage.max_common_distance =
                    coverage.max_common_distance.max(group[group.len() - 1].0);
            }
        }
        coverage
    }

    pub fn contains_distance(&self, distance: f32) -> bool {
        self.ranges.iter().any(|range| range.contains(&distance))
    }

    /// Returns how many times `distance` exceeds nearly all of those with good recall, at least 1.
    pub fn compute_distance_ratio(&self, distance: f32) -> f32 {
        (distance / self.max_common_distance).max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coverage_excludes_gaps_failing_groups_and_outliers() {
        let create_results = |start: f32, count: u8, recall| {
            (0..count).map(move |index| (start + f32::from(index) / 100.0, recall))
        };
        let results = [
            (1.0, 100, 1.0),
            (10.0, 50, 0.6),
            (20.0, 48, 1.0),
            (500.0, 2, 1.0),
        ];
        let results = results
            .into_iter()
            .flat_map(|(start, count, recall)| create_results(start, count, recall));
        let coverage = Coverage::new(results.collect());
        let actual =
            [1.5, 5.0, 10.2, 20.3, 100.0].map(|distance| coverage.contains_distance(distance));
        assert_eq!(actual, [true, false, false, true, false]);
        assert_eq!(coverage.compute_distance_ratio(100.0).round(), 5.0);
    }
}
