//! The definition of a miss: the share of the caller's final result that a search loses (journal 3600).

use crate::config::ResultCount;
use crate::metric::{Metric, Neighbor};

/// Each prefix that a caller may keep is this many times as long as the previous one.
const PREFIX_GROWTH_FACTOR: usize = 4;
/// Corrects the bias of a tail scale that is estimated from few scores.
const TAIL_SCALE_FACTOR: f32 = 1.2;
/// The relative variance of [`estimate_nearer_count`] for the best row.
const MEAN_VARIANCE_SHARE: f32 = 0.5;
/// The scale of the logistic distribution that approximates a unit Gaussian.
const LOGISTIC_SCALE: f32 = 0.59;

/// Returns the expected share of the caller's result that is lost if a search returns `found` instead of
/// `expected`, times the number of shards that it merges. The mean over those shards is thus the caller's loss.
/// Where `count` leaves open how many rows the caller keeps, the worst case counts.
///
/// Both lists are sorted nearest first, and rows with equal scores are interchangeable.
pub(crate) fn compute_miss_share(
    metric: Metric,
    count: ResultCount,
    found: &[Neighbor],
    expected: &[Neighbor],
) -> f32 {
    let selection = count.selection;
    let expected = &expected[..expected.partition_point(|hit| selection.admits_hit(metric, hit))];
    let mut unmatched = found.iter().peekable();
    let missed = Vec::from_iter(expected.iter().enumerate().filter(|(_, expected)| {
        (unmatched.next_if(|found| !metric.is_nearer(expected.score, found.score))).is_none()
    }));
    let other_shard_count = (selection.shard_count - 1) as f32;
    let positions = Vec::from_iter(missed.iter().map(|&(rank, hit)| {
        let nearer_count = estimate_nearer_count(metric, found, hit).min((rank + 1) as f32);
        (rank, other_shard_count * nearer_count)
    }));
    let min_length = selection.min_kept_count.div_ceil(selection.tenant_count);
    let compute_loss = |kept_count: usize| {
        let probabilities = positions.iter().map(|&(rank, mean_count)| {
            // The number of nearer rows in the other shards is Poisson distributed, with an uncertain mean.
            let variance =
                mean_count + MEAN_VARIANCE_SHARE * mean_count.powi(2) / (rank + 1) as f32;
            let slack = kept_count as f32 - rank as f32 - 0.5 - mean_count;
            1.0 / (1.0 + (-slack / (LOGISTIC_SCALE * variance.sqrt())).exp())
        });
        // A tenant's mean share of the result can be a fraction of a row.
        let row_weight = match kept_count == min_length {
            true => selection.get_max_row_weight(),
            false => selection.shard_count as f32 / kept_count as f32,
        };
        probabilities.sum::<f32>() * row_weight
    };
    let prefix_lengths = std::iter::successors(Some(min_length), |&length| {
        (length < selection.merged_k).then(|| selection.merged_k.min(length * PREFIX_GROWTH_FACTOR))
    });
    // A threshold or a filter may leave the caller with no more than these rows.
    let short_result_loss = match expected.len() < count.k {
        true => missed.len() as f32 / expected.len().max(1) as f32,
        false => 0.0,
    };
    (prefix_lengths.map(compute_loss)).fold(short_result_loss, f32::max)
}

/// Returns how many rows of another shard are expected to be nearer than `hit`, if the scores have an
/// exponential tail. A row that leads `found` by far, as a duplicate does, has none.
fn estimate_nearer_count(metric: Metric, found: &[Neighbor], hit: &Neighbor) -> f32 {
    let [nearer @ .., last] = found else {
        return 0.0;
    };
    let get_lead = |hit: &Neighbor| match metric {
        Metric::Euclidean => last.score - hit.score,
        Metric::Cosine | Metric::Dot => hit.score - last.score,
    };
    let scale = TAIL_SCALE_FACTOR * nearer.iter().map(get_lead).sum::<f32>() / nearer.len() as f32;
    // Without a scale this is NaN, and the row counts as kept.
    (found.len() as f32 * (-get_lead(hit) / scale).exp()).max(0.0)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_distr::StandardNormal;

    use super::*;
    use crate::config::ResultSelection;

    fn create_neighbors(scores: impl IntoIterator<Item = f32>) -> Vec<Neighbor> {
        Vec::from_iter(
            (0..)
                .zip(scores)
                .map(|(row, score)| Neighbor { row, score }),
        )
    }

    fn create_count(k: usize, selection: ResultSelection) -> ResultCount {
        ResultCount {
            selection,
            ..k.into()
        }
        .resolve_defaults()
    }

    #[test]
    fn equal_scores_are_interchangeable() {
        let found = create_neighbors([1.0, 3.0, 3.0, 4.0]);
        let expected = create_neighbors([1.0, 2.0, 3.0, 3.0]);
        let count = create_count(4, ResultSelection::default());
        assert_eq!(
            compute_miss_share(Metric::Euclidean, count, &found, &expected),
            0.25
        );
    }

    #[test]
    fn miss_is_a_share_of_the_rows_that_the_caller_keeps() {
        for (missed_rank, min_kept_count, score_threshold, expected_share) in [
            (0, 0, None, 0.01),
            (0, 5, None, 0.2),
            (5, 5, None, 0.05),
            (99, 5, None, 0.01),
            (0, 0, Some(2.0), 0.5),
            (2, 0, Some(2.0), 0.0),
            (0, 0, Some(500.0), 0.01),
        ] {
            let ranks = (0..=100u8).filter(|&rank| rank != missed_rank);
            let found = create_neighbors(ranks.map(f32::from));
            let expected = create_neighbors((0..100u8).map(f32::from));
            let selection = ResultSelection {
                min_kept_count,
                score_threshold,
                ..ResultSelection::default()
            };
            let count = create_count(100, selection);
            let share = compute_miss_share(Metric::Euclidean, count, &found, &expected);
            assert_eq!(share, expected_share, "{missed_rank}, {selection:?}");
        }
    }

    #[test]
    fn miss_counts_for_equal_tenants_and_for_one_that_holds_the_whole_result() {
        for (k, tenant_count, missed_rank, expected_share) in [
            (1, 16, 0, 16.0),
            (4, 16, 0, 4.0),
            (8, 2, 0, 0.25),
            (4, 16, 3, 0.25),
        ] {
            let ranks = (0..=k).filter(|&rank| rank != missed_rank);
            let found = create_neighbors(ranks.map(f32::from));
            let expected = create_neighbors((0u8..k).map(f32::from));
            let selection = ResultSelection {
                tenant_count,
                ..ResultSelection::default()
            };
            let count = create_count(k.into(), selection);
            let share = compute_miss_share(Metric::Euclidean, count, &found, &expected);
            assert_eq!(share, expected_share, "{k}, {missed_rank}, {selection:?}");
        }
    }

    #[test]
    fn mean_over_the_shards_covers_the_loss_of_the_merged_result() {
        let mut rng = SmallRng::seed_from_u64(1);
        for (shard_count, merged_k, k) in [(16, 10, 5), (16, 1, 1), (8, 10, 7), (16, 100, 16)] {
            let selection = ResultSelection {
                shard_count,
                merged_k,
                ..ResultSelection::default()
            };
            // One shard misses its row of `missed_rank`, which is a duplicate if `lead` is positive.
            for (missed_rank, lead) in [(0, 0.0), (k / 3, 0.0), (0, 4.0)] {
                let (mut estimate, mut loss) = (0.0, 0.0);
                for _ in 0..1000 {
                    let mut sample_scores = |count| {
                        let samples = (&mut rng).sample_iter(StandardNormal).take(count);
                        let mut scores: Vec<f32> = samples.collect();
                        scores.sort_unstable_by(|a, b| b.total_cmp(a));
                        scores
                    };
                    let others = sample_scores(100 * (shard_count - 1));
                    let mut scores = sample_scores(100);
                    scores[0] += lead;
                    let expected = create_neighbors(scores[..k].to_vec());
                    let missed_score = scores.remove(missed_rank);
                    let found = create_neighbors(scores[..k].to_vec());
                    let count = create_count(k, selection);
                    estimate += compute_miss_share(Metric::Dot, count, &found, &expected);
                    let rank = missed_rank + others.partition_point(|&score| score > missed_score);
                    loss += f32::from(rank < merged_k) * shard_count as f32 / merged_k as f32;
                }
                let max_ratio = if merged_k == 1 { 32.0 } else { 1.5 };
                assert!(
                    (0.95 * loss..=max_ratio * loss).contains(&estimate),
                    "{selection:?}, {missed_rank}, {lead}: estimate={estimate}, loss={loss}"
                );
            }
        }
    }
}
