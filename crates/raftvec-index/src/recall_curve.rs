//! Chooses the least sufficient search effort from the measured recall of sampled queries.

use crate::calibration::{SearchEffort, WIDTH_EXPONENT};
use crate::coverage::Coverage;
use crate::graph::get_min_beam_width;

/// The lower confidence bound of the mean recall must reach this. The promise is 0.95.
const TARGET_RECALL: f32 = 0.96;
const STANDARD_ERROR_COUNT: f32 = 2.0;
/// A margin at least gives the median query this width. A fixed width often reaches the target by
/// itself, but only a margin widens the beam of an unusual query.
const MIN_MEDIAN_WIDTH: f32 = 20.0;
/// The share of the calibrated queries that are not hard.
const HARD_WIDTH_QUANTILE: f32 = 0.85;
/// A beam of this many times the median width is hard, however many sampled queries had one.
const MAX_HARD_WIDTH_RATIO: f32 = 3.0;
/// The range of margins that are considered. Data of low intrinsic dimension has the greatest.
const MARGIN_RANGE: (f32, f32) = (1e-3, 1e3);
const BISECTION_COUNT: usize = 12;

/// One query's result for one k at one beam width.
#[derive(Clone, Copy)]
pub(crate) struct Observation {
    pub width: f32,
    /// A search with at most this margin stops at `width` or earlier.
    pub margin: f32,
    pub recall: f32,
    pub nearest_distance: f32,
}

/// One query's observations for one k, in ascending order of width and margin.
#[derive(Clone, Default)]
pub(crate) struct RecallCurve(Vec<Observation>);

impl RecallCurve {
    pub fn add_observation(&mut self, mut observation: Observation) {
        let previous_margin = self.0.last().map_or(0.0, |last| last.margin);
        observation.margin = observation.margin.max(previous_margin);
        self.0.push(observation);
    }

    /// Returns the width and the recall at which a search would stop.
    fn replay_search(&self, margin: f32, min_width: f32) -> Option<(f32, f32)> {
        let index = self
            .0
            .partition_point(|point| point.margin < margin || point.width < min_width);
        let before = self.0.get(index.saturating_sub(1))?;
        let Some(after) = self.0.get(index) else {
            let width = before.width * (margin / before.margin).powi(WIDTH_EXPONENT);
            return Some((width.max(min_width), before.recall));
        };
        // An undefined quotient is NaN, which `max` ignores.
        let weight = ((margin - before.margin) / (after.margin - before.margin))
            .max((min_width - before.width) / (after.width - before.width))
            .max(0.0);
        Some((
            before.width + weight * (after.width - before.width),
            before.recall + weight * (after.recall - before.recall),
        ))
    }
}

/// The result of searching for all sampled queries with one margin.
struct Evaluation {
    effort: SearchEffort,
    mean_recall: f32,
    is_sufficient: bool,
}

/// Returns the least sufficient effort for `k` and its mean recall, unless its mean width exceeds
/// `max_width`.
pub(crate) fn choose_effort(
    curves: &[RecallCurve],
    k: usize,
    max_width: usize,
) -> Option<(SearchEffort, f32)> {
    let (mut low, mut high) = (find_min_margin(curves), MARGIN_RANGE.1);
    let mut sufficient = None;
    for _ in 0..BISECTION_COUNT {
        let margin = (low * high).sqrt();
        let evaluation = evaluate_margin(curves, margin, k, max_width)?;
        if evaluation.is_sufficient {
            (high, sufficient) = (margin, Some((evaluation.effort, evaluation.mean_recall)));
        } else {
            low = margin;
        }
    }
    sufficient.filter(|(effort, _)| effort.mean_width <= max_width as f32)
}

/// Returns the distances at which queries have good recall with `margin`.
pub(crate) fn measure_coverage(curves: &[RecallCurve], k: usize, margin: f32) -> Coverage {
    Coverage::new(Vec::from_iter(curves.iter().filter_map(|curve| {
        let (_, recall) = curve.replay_search(margin, get_min_beam_width(k) as f32)?;
        Some((curve.0.last()?.nearest_distance, recall))
    })))
}

/// Queries whose nearest rows are all copies of one vector have no margin, and do not count.
fn find_min_margin(curves: &[RecallCurve]) -> f32 {
    let points = curves.iter().filter_map(|RecallCurve(points)| {
        points.iter().rfind(|point| point.width <= MIN_MEDIAN_WIDTH)
    });
    let mut margins = Vec::from_iter(points.map(|point| point.margin));
    margins.retain(|margin| (MARGIN_RANGE.0..MARGIN_RANGE.1).contains(margin));
    margins.sort_unstable_by(f32::total_cmp);
    *margins.get(margins.len() / 2).unwrap_or(&MARGIN_RANGE.0)
}

fn evaluate_margin(
    curves: &[RecallCurve],
    margin: f32,
    k: usize,
    max_width: usize,
) -> Option<Evaluation> {
    let (mut widths, recalls): (Vec<f32>, Vec<f32>) = curves
        .iter()
        .filter_map(|curve| curve.replay_search(margin, get_min_beam_width(k) as f32))
        // A search that would be wider becomes a scan.
        .map(|(width, recall)| (width.min(2.0 * max_width as f32), recall))
        .unzip();
    widths.sort_unstable_by(f32::total_cmp);
    let count = widths.len() as f32;
    let get_quantile = |share: f32| widths.get((count * share) as usize).copied();
    let effort = SearchEffort {
        margin,
        min_width: 0.0,
        mean_width: widths.iter().sum::<f32>() / count,
        hard_width: get_quantile(HARD_WIDTH_QUANTILE)?
            .min(MAX_HARD_WIDTH_RATIO * get_quantile(0.5)?),
    };
    let mean_recall = recalls.iter().sum::<f32>() / count;
    let squares = recalls.iter().map(|recall| (recall - mean_recall).powi(2));
    let standard_error = squares.sum::<f32>().sqrt() / count;
    // The last term allows for one query with recall 0 that the sample happened not to contain.
    let lower_bound = mean_recall - STANDARD_ERROR_COUNT * standard_error - 1.0 / count;
    Some(Evaluation {
        effort,
        mean_recall,
        is_sufficient: lower_bound >= TARGET_RECALL,
    })
}
