//! The stopping rule, which serves every k, filter and metric.
//!
//! A row's *standardized estimate* is its estimated score minus its cell's mean score, divided by the
//! cell's spread. A cell's *threshold* is the standardized target score, and cells are scanned by
//! ascending threshold. After each round, the search fits a tail to the best standardized estimates of
//! the cells that it has scanned. It stops when the tail predicts few unscanned cells above the target.

use super::ranking::{Ranking, TopScores};
use super::routing::CellEstimates;
use super::visit::Visit;
use crate::cells::kernels::{CellSimd, run_kernel};
use crate::cells::lanes::{
    Lanes, approximate_exp2, map_lanes, reduce_max, reduce_sum, select_max, select_min,
};
use crate::cells::layout::{LANE_COUNT, MEAN_CELL_ROW_COUNT};
use crate::kernels::{Kernel, iter_set_bits};

/// A search stops at this ratio of unscanned to scanned cells with a row above the target score. With
/// 0.05, means of two rows had a recall of 0.93 (journal 1401).
const MAX_MISS_SHARE: f32 = 0.025;
/// The target score is at most the best estimate of the cell with this rank. The k-th score alone would
/// let a query between two clusters stop in one of them.
const MIN_TARGET_RANK: usize = 16;
const MIN_CELL_COUNT: usize = 24;
/// A search scans at least this many selected rows per result, for `EXTRA_RESULT_COUNT` more than `k`.
const MIN_ROWS_PER_RESULT: usize = 16;
const EXTRA_RESULT_COUNT: usize = 8;
/// The tail is fitted to at most this many cells, and one per `MIN_ROWS_PER_TAIL_CELL` rows.
const MAX_TAIL_COUNT: usize = 40;
const MIN_ROWS_PER_TAIL_CELL: usize = 8;
/// A round aims at this share of the permitted misses, so that the next fit rarely needs another one.
const ROUND_MISS_SHARE: f32 = 0.8;
/// Priorities are clamped to this magnitude.
const MAX_PRIORITY: f32 = 1e3;
/// The search for a round's least priority starts with this step, and ends with as many bisections.
const FIRST_PRIORITY_STEP: f32 = 0.08;
const BISECTION_COUNT: usize = 4;

/// The share of rows above a threshold is `2^(offset - threshold² × decay)`.
#[derive(Clone, Copy)]
struct Tail {
    offset: f32,
    decay: f32,
}

impl Tail {
    /// Predicts that every row is above the target.
    const UNKNOWN: Self = Self {
        offset: 0.0,
        decay: 0.0,
    };

    /// Fits the best standardized estimates of the visits with more than the mean threshold. The nearer
    /// cells are no sample of the unscanned ones.
    fn fit_visits(visits: &[Visit], target_score: f32) -> Option<Self> {
        let get_threshold = |visit: &Visit| visit.standardize_score(target_score).clamp(0.0, 1.0);
        let sampled = visits.iter().filter(|visit| visit.is_sampled());
        let threshold_sum: f32 = sampled.clone().map(get_threshold).sum();
        // The factor keeps the cells of an equal threshold despite rounding.
        let min_threshold = 0.999 * threshold_sum / sampled.count() as f32;
        let (mut squares, mut expected_count, mut match_count) = (Vec::new(), 0.0, 0);
        for visit in visits {
            if visit.is_typical && get_threshold(visit) >= min_threshold {
                expected_count += visit.expected_count;
                match_count += visit.match_count as usize;
                if visit.match_count > 0 {
                    let maximum = visit.standardize_score(visit.best_estimate);
                    squares.push(maximum.clamp(0.0, 1.5).powi(2));
                }
            }
        }
        if visits.len() < MIN_CELL_COUNT || 2 * squares.len() < MIN_CELL_COUNT {
            return None;
        }
        let (cell_count, max_top_count) =
            (squares.len() as f32, match_count / MIN_ROWS_PER_TAIL_CELL);
        let top_count = (squares.len() / 2)
            .min(max_top_count)
            .clamp(1, MAX_TAIL_COUNT);
        let (top, &mut start, _) = squares.select_nth_unstable_by(top_count, |a, b| b.total_cmp(a));
        let mean_excess = top.iter().map(|value| value - start).sum::<f32>() / top_count as f32;
        // The share of the rows above `start`, if the cells' maxima are those of independent rows.
        let share =
            -(1.0 - (top_count as f32 + 0.5) / cell_count).ln() * cell_count / match_count as f32;
        // One scale fits the quantile and one the excesses over it. The greater one covers heavy tails.
        let quantile_scale = start / (0.25 / share).ln().max(0.5);
        let decay = std::f32::consts::LOG2_E / quantile_scale.max(mean_excess).max(1e-6);
        // A filter may select more rows near the query than elsewhere.
        let rate = share * (match_count as f32 / expected_count).max(1.0);
        Some(Self {
            offset: rate.log2() + start * decay,
            decay,
        })
    }
}

/// For the cells of one group.
struct GroupForecast {
    /// Minus the thresholds, and the minimum for cells without pending rows.
    priorities: Lanes,
    pending_counts: Lanes,
    /// The predicted rows above the target score.
    miss_counts: Lanes,
}

pub(super) struct StoppingRule {
    effective_k: usize,
    selectivity: f32,
    /// Replaces the number of selected rows at which the first round ends.
    pub first_round_size: Option<f32>,
    /// The share of the results that only this search can find. The others may all be missed.
    pub unlinked_share: f32,
    forecasts: Vec<GroupForecast>,
}

impl StoppingRule {
    /// The rule covers the nearest `effective_k` rows among the share `selectivity` of the table.
    pub fn new(effective_k: usize, selectivity: f32) -> Self {
        Self {
            effective_k,
            selectivity,
            first_round_size: None,
            unlinked_share: 1.0,
            forecasts: Vec::new(),
        }
    }

    /// Removes the cells of the next round from `estimates`, and returns their indexes with their expected
    /// numbers of selected rows. There are none if the search is complete.
    pub fn plan_round(
        &mut self,
        estimates: &mut CellEstimates,
        visits: &[Visit],
        ranking: &Ranking,
    ) -> Vec<(usize, f32)> {
        let (mut target_score, mut tail) = (estimates.first_target, None);
        if ranking.get_kth_score() > f32::MIN {
            target_score = self.find_target_score(visits, ranking);
            tail = Tail::fit_visits(visits, target_score);
        }
        let max_miss_count = tail.map_or(0.0, |_| {
            let is_hit = |visit: &&Visit| visit.is_sampled() && visit.best_estimate >= target_score;
            // The rows that `find_row` rejects may all be in the scanned cells.
            let hit_count =
                visits.iter().filter(is_hit).count() as f32 * ranking.get_accepted_share();
            // The actual misses grow with about the root of the permitted ones (journal 1600).
            MAX_MISS_SHARE * (0.5 / self.unlinked_share).max(1.0).powi(2) * hit_count.max(1.0)
        });
        let max_row_count = self.find_round_size(visits, ranking.get_k());
        run_kernel!(Kernel::get_fastest(), |simd| {
            self.forecast_misses(estimates, target_score, tail.unwrap_or(Tail::UNKNOWN));
            match self.find_min_priority(max_miss_count, max_row_count) {
                Some(min_priority) => self.take_cells(simd, estimates, min_priority),
                None => Vec::new(),
            }
        })
    }

    #[inline(always)]
    fn take_cells(
        &self,
        simd: impl CellSimd,
        estimates: &mut CellEstimates,
        min_priority: f32,
    ) -> Vec<(usize, f32)> {
        let mut round = Vec::with_capacity(4 * MIN_CELL_COUNT);
        for (index, (group, forecast)) in
            estimates.groups.iter_mut().zip(&self.forecasts).enumerate()
        {
            for lane in iter_set_bits(simd.find_greater_lanes(&forecast.priorities, min_priority)) {
                let expected_count = std::mem::take(&mut group.pending_counts[lane]);
                round.push((index * LANE_COUNT + lane, expected_count));
            }
        }
        round
    }

    fn find_target_score(&self, visits: &[Visit], ranking: &Ranking) -> f32 {
        let mut cell_scores = TopScores::new(MIN_TARGET_RANK);
        for visit in visits.iter().filter(|visit| visit.is_sampled()) {
            cell_scores.insert_score(visit.best_estimate);
        }
        let cell_score = cell_scores.0.into_iter().rfind(|&score| score > f32::MIN);
        ranking.best_estimates.0[self.effective_k - 1].min(cell_score.unwrap_or(f32::MAX))
    }

    /// Returns the number of selected rows at which the next round ends.
    fn find_round_size(&self, visits: &[Visit], k: usize) -> f32 {
        let min_count = ((MIN_CELL_COUNT * MEAN_CELL_ROW_COUNT) as f32 * self.selectivity)
            .max((MIN_ROWS_PER_RESULT * (k + EXTRA_RESULT_COUNT)) as f32);
        let scanned_count: f32 = visits.iter().map(|visit| visit.expected_count).sum();
        if scanned_count == 0.0 {
            // A short first round gives the second one a real target.
            return self.first_round_size.unwrap_or(min_count / 4.0);
        }
        let growth = if visits.len() > 2 * MIN_CELL_COUNT {
            0.7
        } else {
            2.0
        };
        (min_count - scanned_count).max(growth * scanned_count)
    }

    #[inline(always)]
    fn forecast_misses(&mut self, estimates: &CellEstimates, target_score: f32, tail: Tail) {
        self.forecasts.clear();
        self.forecasts.reserve(estimates.groups.len());
        for group in &estimates.groups {
            let counts = group.pending_counts;
            let priorities = map_lanes(|lane| {
                let priority = (group.means[lane] - target_score) * group.inverse_spreads[lane];
                select_max(select_min(priority, MAX_PRIORITY), -MAX_PRIORITY)
            });
            self.forecasts.push(GroupForecast {
                priorities: map_lanes(|lane| {
                    if counts[lane] > 0.0 {
                        priorities[lane]
                    } else {
                        f32::MIN
                    }
                }),
                pending_counts: counts,
                miss_counts: map_lanes(|lane| {
                    let signed_square = priorities[lane] * priorities[lane].abs();
                    counts[lane] * approximate_exp2(signed_square * tail.decay + tail.offset)
                }),
            });
        }
    }

    /// Returns the pending rows of the cells above `min_priority`, and the predicted misses of the others.
    #[inline(always)]
    fn evaluate_round(&self, min_priority: f32) -> (f32, f32) {
        let (mut row_sums, mut miss_sums) = (Lanes::default(), Lanes::default());
        for group in &self.forecasts {
            let weights = map_lanes(|lane| f32::from(group.priorities[lane] > min_priority));
            row_sums =
                map_lanes(|lane| row_sums[lane] + weights[lane] * group.pending_counts[lane]);
            miss_sums =
                map_lanes(|lane| miss_sums[lane] + (1.0 - weights[lane]) * group.miss_counts[lane]);
        }
        (reduce_sum(row_sums), reduce_sum(miss_sums))
    }

    /// Returns whether a round of the cells above `min_priority` is large enough, or leaves few enough misses.
    #[inline(always)]
    fn is_round_sufficient(
        &self,
        min_priority: f32,
        max_miss_count: f32,
        max_row_count: f32,
    ) -> bool {
        let (row_count, miss_count) = self.evaluate_round(min_priority);
        row_count >= max_row_count || miss_count <= max_miss_count
    }

    /// Returns the priority above which the next round scans cells, or `None` if the search is complete.
    #[inline(always)]
    fn find_min_priority(&self, max_miss_count: f32, max_row_count: f32) -> Option<f32> {
        let mut maxima = [f32::MIN; LANE_COUNT];
        for group in &self.forecasts {
            maxima = map_lanes(|lane| select_max(group.priorities[lane], maxima[lane]));
        }
        let (mut high, mut step) = (reduce_max(maxima), FIRST_PRIORITY_STEP);
        if high == f32::MIN || self.evaluate_round(f32::MAX).1 <= max_miss_count {
            return None;
        }
        let permitted_count = ROUND_MISS_SHARE * max_miss_count;
        while step < 4.0 * MAX_PRIORITY
            && !self.is_round_sufficient(high - step, permitted_count, max_row_count)
        {
            (high, step) = (high - step, 2.0 * step);
        }
        for _ in 0..BISECTION_COUNT {
            step /= 2.0;
            if !self.is_round_sufficient(high - step, permitted_count, max_row_count) {
                high -= step;
            }
        }
        Some(high - step)
    }
}
