//! What a search remembers about a scanned cell.

use super::query::{CellErrors, EncodedQuery, compute_spread_weight};
use crate::cells::cell::Cell;
use crate::cells::lanes::TINY;
use crate::metric::Metric;

pub(super) struct Visit<'a> {
    pub cell: &'a Cell,
    pub centroid_score: f32,
    pub errors: CellErrors,
    /// The mean score of the cell's rows.
    pub mean: f32,
    pub inverse_spread: f32,
    /// The number of selected rows that was expected before the scan, and the actual one.
    pub expected_count: f32,
    pub match_count: u32,
    /// The greatest estimate from a selected row's sketch.
    pub best_estimate: f32,
    /// False if the rows are no sample of other cells: for near duplicates, and for an overflow cell.
    pub is_typical: bool,
}

impl<'a> Visit<'a> {
    /// Returns a visit without rows.
    #[inline(always)]
    pub fn new(query: &EncodedQuery, cell: &'a Cell, squared_centroid_norm: f32) -> Self {
        let (metric, squared_radius) = (query.layout.metric, cell.header.squared_radius);
        let (centroid_score, mean) = if metric == Metric::Dot {
            let score = cell.centroid.multiply_vector(&query.values);
            (score, score)
        } else {
            let score = -0.5 * cell.centroid.compute_squared_distance(&query.values);
            (score, score - 0.5 * squared_radius)
        };
        let variance = compute_spread_weight(metric, mean, squared_radius) * squared_radius;
        Self {
            cell,
            centroid_score,
            errors: query.compute_errors(cell, centroid_score, squared_centroid_norm),
            mean,
            inverse_spread: (variance + TINY).sqrt().recip(),
            expected_count: 0.0,
            match_count: 0,
            best_estimate: f32::MIN,
            is_typical: false,
        }
    }

    pub fn is_sampled(&self) -> bool {
        self.is_typical && self.match_count > 0
    }

    /// Returns the distance of `score` from the mean, in spreads.
    pub fn standardize_score(&self, score: f32) -> f32 {
        (score - self.mean) * self.inverse_spread
    }
}
