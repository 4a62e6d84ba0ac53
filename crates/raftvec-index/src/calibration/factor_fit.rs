//! Raises fitted margins until a further set of queries has sufficient recall.

use super::evaluation::{Evaluation, MIN_RECALL_BOUND, find_least_sufficient};
use super::fit::is_region_sufficient;
use super::{FittedProfile, MarginProfile, RecallCurve};

/// A few rows that no search finds could otherwise make every query scan.
const MAX_FOLLOW_UP_FACTOR: f32 = 2.0;

pub(crate) struct FittedFactor {
    pub margin_factor: f32,
    /// The mean recall with that factor.
    pub recall: f32,
}

/// Returns the least factor from 1 on by which `margins` suffice for `curves`.
pub(crate) fn fit_margin_factor(
    curves: &[RecallCurve],
    margins: MarginProfile,
    max_width: usize,
) -> FittedFactor {
    let evaluate =
        |factor| Evaluation::new(curves, margins.scale_margins(factor), max_width as f32);
    let factor = find_least_sufficient(1.0, |factor| evaluate(factor).is_sufficient());
    FittedFactor {
        // An infinite factor makes the expected width infinite too, so every query scans.
        margin_factor: factor.unwrap_or(f32::INFINITY),
        recall: factor.map_or(1.0, |factor| evaluate(factor).mean_recall),
    }
}

/// Like `fit_margin_factor`, for a sample of the newest rows. Many such samples are measured, so the
/// factor stays 1 unless the recall is below the promise. It then also suffices for the harder half.
pub(crate) fn fit_recent_rows(
    rows: &mut [RecallCurve],
    margins: MarginProfile,
    max_width: usize,
) -> FittedFactor {
    let recall = Evaluation::new(rows, margins, max_width as f32).mean_recall;
    if rows.is_empty() || recall >= MIN_RECALL_BOUND {
        return FittedFactor {
            margin_factor: 1.0,
            recall,
        };
    }
    rows.sort_by(|a, b| a.get_initial_margin().total_cmp(&b.get_initial_margin()));
    let [all, hard] = [rows.len(), rows.len().div_ceil(2)]
        .map(|count| fit_margin_factor(&rows[..count], margins, max_width));
    std::cmp::max_by(all, hard, |a, b| {
        a.margin_factor.total_cmp(&b.margin_factor)
    })
}

/// Returns the least factor from 1 on by which the region margins suffice for `rows`.
pub(crate) fn fit_region_factor(
    rows: &[RecallCurve],
    margins: MarginProfile,
    max_width: usize,
) -> FittedFactor {
    let max_width = max_width as f32;
    let is_sufficient =
        |factor| is_region_sufficient(rows, margins.scale_region_margins(factor), max_width);
    let margin_factor = find_least_sufficient(1.0, is_sufficient).unwrap_or(1.0);
    let margins = margins.scale_region_margins(margin_factor);
    FittedFactor {
        margin_factor,
        recall: Evaluation::new(rows, margins, max_width).mean_recall,
    }
}

/// Raises `margins` for `follow_ups`, which are rows near the probes that missed results. It scales
/// the near margin or all of them, whichever costs the random `rows` less.
pub(crate) fn fit_follow_ups(
    rows: &[RecallCurve],
    follow_ups: &[RecallCurve],
    margins: MarginProfile,
    max_width: usize,
) -> Option<FittedProfile> {
    let max_width = max_width as f32;
    let scalings = [
        MarginProfile::scale_near_margin,
        MarginProfile::scale_margins,
    ];
    let candidates = scalings.into_iter().filter_map(|scale| {
        let is_sufficient = |factor| {
            follow_ups.is_empty()
                || Evaluation::new(follow_ups, scale(margins, factor), max_width)
                    .is_sufficient_for_small_group(0.0)
        };
        Some(scale(margins, find_least_sufficient(1.0, is_sufficient)?))
    });
    candidates
        .chain([margins.scale_margins(MAX_FOLLOW_UP_FACTOR)])
        .filter_map(|margins| FittedProfile::new(rows, margins, max_width))
        .min_by(|a, b| a.mean_width.total_cmp(&b.mean_width))
}
