//! What the hits of one prefetch contribute to a fused score.

use crate::{Metric, RankFusion, ScoreFusion};

/// Qdrant's default. The customary 60 of other systems corresponds to 61.
const DEFAULT_RANK_CONSTANT: u32 = 2;
/// Scores within three deviations of their mean are mapped to the range from 0 to 1.
const DEVIATIONS_PER_UNIT: f64 = 6.0;

fn get_weight(weights: &[f32], prefetch_index: usize) -> f64 {
    weights
        .get(prefetch_index)
        .map_or(1.0, |&weight| weight.into())
}

/// Returns the share of each of the first `hit_count` ranks.
pub(crate) fn compute_rank_scores(
    fusion: &RankFusion,
    prefetch_index: usize,
    hit_count: usize,
) -> Vec<f64> {
    let weight = get_weight(&fusion.weights, prefetch_index);
    let constant = f64::from(fusion.k.unwrap_or(DEFAULT_RANK_CONSTANT));
    Vec::from_iter((1..=hit_count).map(|rank| weight / (rank as f64 + weight * (constant - 1.0))))
}

/// Returns the share of each of `scores`.
pub(crate) fn normalize_scores(
    fusion: &ScoreFusion,
    prefetch_index: usize,
    scores: &[f64],
    metric: Metric,
) -> Vec<f64> {
    let weight = get_weight(&fusion.weights, prefetch_index);
    if scores.iter().all(|&score| score == scores[0]) {
        return vec![weight * 0.5; scores.len()];
    }
    let mean = scores.iter().sum::<f64>() / scores.len() as f64;
    let squared_sum: f64 = scores.iter().map(|score| (score - mean).powi(2)).sum();
    let deviation = (squared_sum / (scores.len() - 1) as f64).sqrt();
    let unit = match metric {
        Metric::Euclidean => -DEVIATIONS_PER_UNIT * deviation,
        Metric::Cosine | Metric::Dot => DEVIATIONS_PER_UNIT * deviation,
    };
    Vec::from_iter(
        scores
            .iter()
            .map(|score| weight * (0.5 + (score - mean) / unit)),
    )
}
