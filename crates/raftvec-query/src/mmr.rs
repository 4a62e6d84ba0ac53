//! Maximal marginal relevance: selects hits that are near the query but not near each other.

use raftvec_api::Metric;

use crate::hit_source::TenantHit;

/// Independent partial sums let the compiler vectorize a sum of floats.
const LANE_COUNT: usize = 16;

struct Candidate {
    hit: TenantHit,
    /// Padded with zeros to a multiple of [`LANE_COUNT`].
    values: Vec<f32>,
    query_similarity: f32,
    /// The highest similarity to a selected hit.
    redundancy: f32,
}

/// Returns `count` of the hits, which must have their vectors, in order of selection.
/// A `diversity` of 0 keeps the nearest ones, and 1 ignores the query after the first hit.
pub fn select_diverse_hits(
    hits: Vec<TenantHit>,
    generation: &str,
    metric: Metric,
    diversity: f32,
    count: usize,
) -> Vec<TenantHit> {
    let mut selected_hits = Vec::new();
    let mut candidates: Vec<_> = hits
        .into_iter()
        .map(|hit| Candidate::new(hit, generation, metric))
        .collect();
    let mut best_index = 0;
    while selected_hits.len() < count && !candidates.is_empty() {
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
        selected_hits.push(selected.hit);
    }
    selected_hits
}

impl Candidate {
    fn new(hit: TenantHit, generation: &str, metric: Metric) -> Self {
        let vector = hit
            .hit
            .item
            .as_ref()
            .and_then(|item| item.find_vector(generation));
        let mut values = vector.map(|vector| vector.to_floats()).unwrap_or_default();
        values.resize(values.len().next_multiple_of(LANE_COUNT), 0.0);
        Self {
            query_similarity: match metric {
                Metric::Euclidean => -hit.hit.score.powi(2),
                Metric::Cosine | Metric::Dot => hit.hit.score,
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
