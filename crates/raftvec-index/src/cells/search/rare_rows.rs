//! The last round of a search, for rare rows that no sample of scanned rows predicts.
//!
//! A short vector, or a row that shares a rare subject with the query, can be in a cell of any topic. It
//! is a result only if the query's ordinary neighbors are far. The farther they are, the higher the
//! threshold up to which cells are scanned whatever the stopping rule or a graph has concluded (journal 1870).

use super::query::EncodedQuery;
use super::visit::Visit;

/// The ordinary neighbors are the best rows of this many nearest cells. Their median ignores rare rows.
const NEAR_CELL_COUNT: usize = 5;
/// The threshold is the neighbors' squared distance, in squared radii, less this.
const DISTANCE_RATIO_OFFSET: f32 = 0.9;
/// A row needs a residual of over one radius along the query to exceed this. With its ordinary noise, such
/// a row is about as far from its centroid as an outlier.
const MAX_THRESHOLD: f32 = 1.0;

/// Returns the threshold under which every cell must be scanned.
pub(super) fn find_required_threshold(query: &EncodedQuery, visits: &[Visit]) -> f32 {
    let mut near_visits = Vec::from_iter(visits.iter().filter(|visit| visit.is_sampled()));
    if near_visits.len() > NEAR_CELL_COUNT {
        near_visits.select_nth_unstable_by(NEAR_CELL_COUNT, |a, b| b.mean.total_cmp(&a.mean));
        near_visits.truncate(NEAR_CELL_COUNT);
    }
    let compute_ratio =
        |visit: &&Visit| query.compute_distance_ratio(visit.cell, visit.best_estimate);
    let mut ratios = Vec::from_iter(near_visits.iter().map(compute_ratio));
    ratios.sort_unstable_by(f32::total_cmp);
    let median = ratios.get(ratios.len() / 2).unwrap_or(&f32::INFINITY);
    (median - DISTANCE_RATIO_OFFSET).min(MAX_THRESHOLD)
}
