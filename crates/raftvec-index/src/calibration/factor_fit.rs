//! Raises fitted margins until a further set of queries has sufficient recall.

use super::evaluation::{Evaluation, MAX_MARGIN, MIN_RECALL_BOUND, find_least_sufficient};
use super::fit::is_region_sufficient;
use super::{FittedProfile, MarginProfile, RecallCurve};

/// A few rows that no search finds could otherwise make every query scan.
const MAX_FOLLOW_UP_FACTOR: f32 = 2.0;
/// Rows that need more are mostly outside the regions.
const MAX_REGION_FACTOR: f32 = 3.0;
/// Compensates for the standard error of a set that a new topic fills.
const UNUSUAL_ROW_RESERVE: f32 = 0.005;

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

/// Returns the factors for the region margins and for all margins with which they suffice for the
/// unusual `rows`. It prefers the former, for which few queries pay.
pub(crate) fn fit_unusual_rows(
    rows: &[RecallCurve],
    margins: MarginProfile,
    max_width: usize,
) -> (f32, FittedFactor) {
    let max_width = max_width as f32;
    let is_sufficient =
        |factor| is_region_sufficient(rows, margins.scale_region_margins(factor), max_width);
    // Many small sets are measured and the greatest factor is kept, so noise must not raise it.
    let is_insufficient =
        Evaluation::new(rows, margins, max_width).is_clearly_insufficient(UNUSUAL_ROW_RESERVE);
    let (mut region_factor, mut margin_factor) = (1.0, 1.0);
    if is_insufficient {
        let factor = find_least_sufficient(1.0, is_sufficient).unwrap_or(MAX_MARGIN);
        region_factor = factor.min(MAX_REGION_FACTOR);
    }
    let margins = margins.scale_region_margins(region_factor);
    if region_factor == MAX_REGION_FACTOR {
        let is_sufficient = |factor| {
            Evaluation::new(rows, margins.scale_margins(factor), max_width)
                .is_sufficient_for_small_group(0.0)
        };
        margin_factor = find_least_sufficient(1.0, is_sufficient).unwrap_or(MAX_MARGIN);
    }
    let recall = Evaluation::new(rows, margins.scale_margins(margin_factor), max_width).mean_recall;
    (
        region_factor,
        FittedFactor {
            margin_factor,
            recall,
        },
    )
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
            let evaluate = |set| Evaluation::new(set, scale(margins, factor), max_width);
            follow_ups.is_empty()
                || evaluate(follow_ups).is_sufficient_for_follow_ups(&evaluate(rows))
        };
        Some(scale(margins, find_least_sufficient(1.0, is_sufficient)?))
    });
    candidates
        .chain([margins.scale_margins(MAX_FOLLOW_UP_FACTOR)])
        .filter_map(|margins| FittedProfile::new(rows, margins, max_width))
        .min_by(|a, b| a.mean_width.total_cmp(&b.mean_width))
}
