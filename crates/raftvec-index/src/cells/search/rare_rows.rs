//! The last round of a search, for rare rows that no sample of scanned rows predicts.
//!
//! A short vector, or a row that shares a rare subject with the query, can be in a cell of any topic. It
//! is a result only if the ordinary rows explain little of the query: the best rows of the nearest cells
//! are far from it, and hardly above their cells' means. The less they explain, the higher the threshold
//! up to which cells are scanned, whatever the stopping rule or a graph has concluded (journal 1870).

use super::query::EncodedQuery;
use super::visit::Visit;
use crate::cells::layout::MEAN_CELL_ROW_COUNT;

/// The *level* is the median of the best standardized estimates of this many nearest cells.
const LEVEL_CELL_COUNT: usize = 48;
/// The *distance ratio* is the median, over this many nearest cells, for a row at that level.
const DISTANCE_CELL_COUNT: usize = 5;
/// It exceeds the ratio of the nearest cell by at most this, because a topic may have only that cell.
const MAX_DISTANCE_EXCESS: f32 = 0.2;
/// The threshold is the distance ratio, less `LEVEL_WEIGHT` times the level, plus `THRESHOLD_OFFSET`.
const LEVEL_WEIGHT: f32 = 3.0;
const THRESHOLD_OFFSET: f32 = 0.3;
/// A row needs a residual of over one radius along the query to exceed this. With its ordinary noise, such
/// a row is about as far from its centroid as an outlier.
const MAX_THRESHOLD: f32 = 1.0;
/// The maximum of `n` standardized estimates grows with about this power of `ln(n)`.
const MAXIMUM_GROWTH_EXPONENT: f32 = 0.7;

/// Returns the threshold under which every cell must be scanned. It does not depend on a filter.
pub(super) fn find_required_threshold(query: &EncodedQuery, visits: &[Visit]) -> f32 {
    let mut near_visits = Vec::from_iter(visits.iter().filter(|visit| visit.is_typical));
    let compare_means = |a: &&Visit, b: &&Visit| b.mean.total_cmp(&a.mean);
    if near_visits.len() > LEVEL_CELL_COUNT {
        near_visits.select_nth_unstable_by(LEVEL_CELL_COUNT, compare_means);
        near_visits.truncate(LEVEL_CELL_COUNT);
    }
    near_visits.sort_unstable_by(compare_means);
    let level = find_median(near_visits.iter().copied().filter_map(estimate_level)).unwrap_or(0.0);
    let ratios = near_visits.iter().take(DISTANCE_CELL_COUNT).map(|visit| {
        query.compute_distance_ratio(visit.cell, visit.mean + level / visit.inverse_spread)
    });
    let Some((nearest_ratio, median_ratio)) = ratios.clone().next().zip(find_median(ratios)) else {
        return MAX_THRESHOLD;
    };
    let distance_ratio = median_ratio.min(nearest_ratio + MAX_DISTANCE_EXCESS);
    (distance_ratio - LEVEL_WEIGHT * level + THRESHOLD_OFFSET).min(MAX_THRESHOLD)
}

/// Returns the best standardized estimate that `visit` would have with `MEAN_CELL_ROW_COUNT` selected rows.
fn estimate_level(visit: &Visit) -> Option<f32> {
    (visit.match_count > 1).then(|| {
        let logarithm_ratio = (MEAN_CELL_ROW_COUNT as f32).log(visit.match_count as f32);
        visit.standardize_score(visit.best_estimate) * logarithm_ratio.powf(MAXIMUM_GROWTH_EXPONENT)
    })
}

fn find_median(values: impl Iterator<Item = f32>) -> Option<f32> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f32::total_cmp);
    values.get(values.len() / 2).copied()
}
