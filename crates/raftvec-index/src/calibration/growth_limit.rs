//! Derives the growth limits of a [`FittedProfile`](super::FittedProfile) from the probes.

use serde::{Deserialize, Serialize};

use super::margin_profile::interpolate_geometrically;
use super::{DistanceGrowth, RecallCurve, get_quantile};

/// The probes with a greater distance growth are too few for the mean recall to show their misses.
const COVERED_GROWTH_QUANTILE: f32 = 0.9;
/// At least one probe in this many counts as ordinary.
const PROBES_PER_ORDINARY_PROBE: usize = 10;
/// The ends of the ramp of [`DistantGrowthLimit`], as quantiles of the stored rows' tail distances.
const TAIL_DISTANCE_QUANTILES: [f32; 2] = [COVERED_GROWTH_QUANTILE, 0.99];

/// The growth limit of a query whose [tail distance](crate::graph::BeamSearch::compute_tail_distance)
/// exceeds those of the stored rows. Only synthetic probes cover such a query, so the rows' limit does
/// not apply. That limit is far greater if all rows are in small clusters.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DistantGrowthLimit {
    /// Up to this tail distance, the rows' limit applies.
    start_distance: f32,
    /// From this tail distance on, `growth` applies if it is lower.
    end_distance: f32,
    growth: DistanceGrowth,
}

impl DistantGrowthLimit {
    /// Returns `None` if `rows` or all of `synthetic_sets` are empty.
    pub(super) fn fit(rows: &[RecallCurve], synthetic_sets: &[Vec<RecallCurve>]) -> Option<Self> {
        let mut distances = Vec::from_iter(rows.iter().map(|row| row.tail_distance));
        distances.sort_unstable_by(f32::total_cmp);
        let [start, end] = TAIL_DISTANCE_QUANTILES.map(|share| get_quantile(&distances, share));
        // The set with the least limit is the one that is outside all small clusters.
        let limits = synthetic_sets
            .iter()
            .filter_map(|set| fit_growth_limit(set));
        Some(Self {
            start_distance: start?,
            end_distance: end?,
            growth: limits.reduce(|a, b| lower_limit(a, b, 1.0))?,
        })
    }

    /// Returns the limit for a query with `tail_distance`, which is at most `row_limit`.
    pub fn get_limit(self, row_limit: DistanceGrowth, tail_distance: f32) -> DistanceGrowth {
        if tail_distance <= self.start_distance {
            return row_limit;
        }
        let weight =
            (tail_distance - self.start_distance) / (self.end_distance - self.start_distance);
        lower_limit(row_limit, self.growth, weight.min(1.0))
    }
}

/// Interpolates each factor of `limit` geometrically toward that of `target`, if that is lower.
fn lower_limit(limit: DistanceGrowth, target: DistanceGrowth, weight: f32) -> DistanceGrowth {
    let lower_factor = |factor: f32, target: f32| {
        interpolate_geometrically(target.min(factor), factor, 1.0 - weight)
    };
    DistanceGrowth {
        from_nearest: lower_factor(limit.from_nearest, target.from_nearest),
        from_mean: lower_factor(limit.from_mean, target.from_mean),
    }
}

/// Returns `None` if `curves` is empty.
pub(super) fn fit_growth_limit(curves: &[RecallCurve]) -> Option<DistanceGrowth> {
    let growths = curves.iter().map(|curve| curve.distance_growth);
    Some(DistanceGrowth {
        from_nearest: find_growth_limit(
            growths.clone().map(|growth| growth.from_nearest).collect(),
        )?,
        from_mean: find_growth_limit(growths.map(|growth| growth.from_mean).collect())?,
    })
}

/// Returns `None` if `growths`, which has one value of at least 1 per probe, is empty.
///
/// A probe in a small cluster, such as a group of near duplicates, does not cover other queries with
/// the same growth: its other results may be near, and theirs distant. The limit therefore comes from
/// the ordinary probes, which end where a growth exceeds the square of the median of the lower ones.
fn find_growth_limit(mut growths: Vec<f32>) -> Option<f32> {
    growths.sort_unstable_by(f32::total_cmp);
    let is_outlier = |&index: &usize| {
        let median = growths[index / 2];
        // A growth of 1 means that the codes cannot tell the distances apart.
        median > 1.0 && growths[index] > median * median
    };
    let mut indexes = growths.len() / PROBES_PER_ORDINARY_PROBE..growths.len();
    let ordinary_count = indexes.find(is_outlier).unwrap_or(growths.len());
    get_quantile(&growths[..ordinary_count], COVERED_GROWTH_QUANTILE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_in_small_clusters_do_not_raise_the_limit() {
        let ordinary_growths = Vec::from_iter((100..=200).map(|step| 1.0 + step as f32 / 1000.0));
        for clustered_count in [0, 25, 100, 800] {
            let growths = [ordinary_growths.clone(), vec![5.0; clustered_count]].concat();
            assert_eq!(find_growth_limit(growths), Some(ordinary_growths[90]));
        }
        assert_eq!(find_growth_limit(vec![5.0; 100]), Some(5.0));
    }
}
