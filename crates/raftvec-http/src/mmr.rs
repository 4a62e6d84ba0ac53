//! Maximal marginal relevance: selects hits that are near the query but not near each other.

use raftvec_api::{Hit, Metric, QueryResult};

/// Independent partial sums let the compiler vectorize a sum of floats.
const LANE_COUNT: usize = 16;

struct Candidate {
    hit: Hit,
    /// Padded with zeros to a multiple of [`LANE_COUNT`].
    values: Vec<f32>,
    query_similarity: f32,
    /// The highest similarity to a selected hit.
    redundancy: f32,
}

/// Replaces the hits, which must have their vectors, with `count` of them in order of selection.
/// A `diversity` of 0 keeps the nearest ones, and 1 ignores the query after the first hit.
pub fn select_diverse_hits(mut result: QueryResult, diversity: f32, count: usize) -> QueryResult {
    let metric = result.metric();
    let mut candidates: Vec<_> = std::mem::take(&mut result.hits)
        .into_iter()
        .map(|hit| Candidate::new(hit, &result.generation, metric))
        .collect();
    let mut best_index = 0;
    while result.hits.len() < count && !candidates.is_empty() {
        let selected = candidates.remove(best_index);
        let mut best_gain = f32::NEG_INFINITY;
        best_index = 0;
        for (index, candidate) in candidates.iter_mut().enumerate() {
            let similarity = compute_similarity(metric, &candidate.values, &selected.values);
            candidate.redundancy = candidate.redundancy.max(similarity);
            let gain =
                (1.0 - diversity) * candidate.query_similarity - diversity * candidate.redundancy;
            if gain > best_gain {
                (best_index, best_gain) = (index, gain);
            }
        }
        result.hits.push(selected.hit);
    }
    result
}

impl Candidate {
    fn new(hit: Hit, generation: &str, metric: Metric) -> Self {
        let vector = hit
            .item
            .as_ref()
            .and_then(|item| item.find_vector(generation));
        let mut values = vector.map(|vector| vector.to_floats()).unwrap_or_default();
        values.resize(values.len().next_multiple_of(LANE_COUNT), 0.0);
        Self {
            query_similarity: match metric {
                Metric::Euclidean => -hit.score.powi(2),
                Metric::Cosine | Metric::Dot => hit.score,
            },
            redundancy: f32::NEG_INFINITY,
            values,
            hit,
        }
    }
}

/// Higher is nearer. Like Qdrant, it uses the squared Euclidean distance.
fn compute_similarity(metric: Metric, left: &[f32], right: &[f32]) -> f32 {
    match metric {
        Metric::Euclidean => -sum_terms(left, right, |x, y| (x - y) * (x - y)),
        // Cosine vectors are normalized when they are stored.
        Metric::Cosine | Metric::Dot => sum_terms(left, right, |x, y| x * y),
    }
}

fn sum_terms(left: &[f32], right: &[f32], compute_term: impl Fn(f32, f32) -> f32) -> f32 {
    let mut sums = [0.0; LANE_COUNT];
    for (left, right) in left
        .chunks_exact(LANE_COUNT)
        .zip(right.chunks_exact(LANE_COUNT))
    {
        for lane in 0..LANE_COUNT {
            sums[lane] += compute_term(left[lane], right[lane]);
        }
    }
    sums.iter().sum()
}
