//! Derives [`FittedProfile::growth_limit`](super::FittedProfile::growth_limit) from the probes.

use super::get_quantile;

/// The probes with a greater distance growth are too few for the mean recall to show their misses.
const COVERED_GROWTH_QUANTILE: f32 = 0.9;
/// At least one probe in this many counts as ordinary.
const PROBES_PER_ORDINARY_PROBE: usize = 10;

/// Returns `None` if `growths`, which has one value of at least 1 per probe, is empty.
///
/// A probe in a small cluster, such as a group of near duplicates, does not cover other queries with
/// the same growth: its other results may be near, and theirs distant. The limit therefore comes from
/// the ordinary probes, which end where a growth exceeds the square of the median of the lower ones.
pub(super) fn find_growth_limit(mut growths: Vec<f32>) -> Option<f32> {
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
