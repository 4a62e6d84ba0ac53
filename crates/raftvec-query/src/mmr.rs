//! Maximal marginal relevance: selects hits that are near the query but not near each other.

use std::time::Instant;

use raftvec_api::{Error, Metric, Result, Vector};
use raftvec_client::{RetainedMemory, run_by_size};

use crate::hit_source::TenantHit;

/// Independent partial sums let the compiler vectorize a sum of floats.
const LANE_COUNT: usize = 16;
/// One job compares about this many bytes of vectors, in a few milliseconds. Other requests' jobs run
/// between them.
const STEP_BYTES: usize = 32 << 20;

struct Candidate {
    hit: TenantHit,
    /// It shares its values with `hit`.
    vector: Vector,
    query_similarity: f32,
    /// The highest similarity to a selected hit.
    redundancy: f32,
}

/// Returns `count` of the hits, which must have their vectors, in order of selection.
/// A `diversity` of 0 keeps the nearest ones, and 1 ignores the query after the first hit.
pub async fn select_diverse_hits(
    hits: Vec<TenantHit>,
    generation: String,
    (metric, diversity): (Metric, f32),
    count: usize,
    deadline: Instant,
) -> Result<Vec<TenantHit>> {
    let count = count.min(hits.len());
    let vectors = (hits.iter()).flat_map(|hit| hit.hit.item.as_ref()?.find_vector(&generation));
    let pass_bytes = vectors
        .map(|vector| vector.values.len())
        .sum::<usize>()
        .max(1);
    // The hits wait for each step's thread.
    let hit_bytes = hits.iter().map(TenantHit::measure_bytes).sum();
    let _memory = RetainedMemory::reserve_allocated(hit_bytes)?;
    let create_candidate = |hit| Candidate::new(hit, &generation, metric);
    let mut selection = Selection {
        candidates: hits.into_iter().map(create_candidate).collect(),
        ..Selection::default()
    };
    while selection.hits.len() < count {
        if Instant::now() >= deadline {
            return Err(Error::deadline_exceeded(format!(
                "mmr has selected {} of {count} hits within the query's timeout",
                selection.hits.len()
            )));
        }
        let pass_count = (STEP_BYTES.div_ceil(pass_bytes)).min(count - selection.hits.len());
        let run_step = move || {
            (0..pass_count).for_each(|_| selection.select_next_hit(metric, diversity));
            Ok(selection)
        };
        selection = run_by_size(pass_count * pass_bytes, run_step).await?;
    }
    Ok(selection.hits)
}

#[derive(Default)]
struct Selection {
    hits: Vec<TenantHit>,
    candidates: Vec<Candidate>,
    /// The candidate to select next.
    best_index: usize,
}

impl Selection {
    fn select_next_hit(&mut self, metric: Metric, diversity: f32) {
        let selected = self.candidates.remove(self.best_index);
        let mut best_gain = f32::NEG_INFINITY;
        self.best_index = 0;
        for (index, candidate) in self.candidates.iter_mut().enumerate() {
            let similarity = compute_similarity(metric, &candidate.vector, &selected.vector);
            candidate.redundancy = candidate.redundancy.max(similarity);
            let gain =
                (1.0 - diversity) * candidate.query_similarity - diversity * candidate.redundancy;
            if gain > best_gain {
                (self.best_index, best_gain) = (index, gain);
            }
        }
        self.hits.push(selected.hit);
    }
}

impl Candidate {
    fn new(hit: TenantHit, generation: &str, metric: Metric) -> Self {
        let vector = hit
            .hit
            .item
            .as_ref()
            .and_then(|item| item.find_vector(generation));
        Self {
            query_similarity: match metric {
                Metric::Euclidean => -hit.hit.score.powi(2),
                Metric::Cosine | Metric::Dot => hit.hit.score,
            },
            redundancy: f32::NEG_INFINITY,
            vector: vector.cloned().unwrap_or_default(),
            hit,
        }
    }
}

/// Higher is nearer. Like Qdrant, it uses the squared Euclidean distance.
fn compute_similarity(metric: Metric, left: &Vector, right: &Vector) -> f32 {
    match metric {
        Metric::Euclidean => -sum_terms(left, right, |x, y| (x - y) * (x - y)),
        // Cosine vectors are normalized when they are stored.
        Metric::Cosine | Metric::Dot => sum_terms(left, right, |x, y| x * y),
    }
}

fn sum_terms(left: &Vector, right: &Vector, compute_term: impl Fn(f32, f32) -> f32) -> f32 {
    let mut sums = [0.0; LANE_COUNT];
    let compute_term = |x, y| compute_term(f32::from_le_bytes(x), f32::from_le_bytes(y));
    let [(left_chunks, left_rest), (right_chunks, right_rest)] =
        [left, right].map(|vector| vector.values.as_chunks().0.as_chunks::<LANE_COUNT>());
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        for lane in 0..LANE_COUNT {
            sums[lane] += compute_term(left[lane], right[lane]);
        }
    }
    for (sum, (&x, &y)) in sums.iter_mut().zip(left_rest.iter().zip(right_rest)) {
        *sum += compute_term(x, y);
    }
    sums.iter().sum()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use raftvec_api::{ErrorCode, Hit, Item, Vector};

    use super::*;

    #[test]
    fn similarity_includes_the_values_after_the_last_whole_chunk() {
        let [left, right] = [2.0, 5.0].map(|value| Vector::new("a", &[value; 2 * LANE_COUNT + 3]));
        assert_eq!(compute_similarity(Metric::Dot, &left, &right), 350.0);
        assert_eq!(compute_similarity(Metric::Euclidean, &left, &right), -315.0);
    }

    #[tokio::test]
    async fn selection_of_several_steps_keeps_its_order_and_stops_at_its_deadline() {
        const HIT_COUNT: usize = 300;
        let select_hits = async |timeout| {
            let hits = (0..HIT_COUNT).map(|index| TenantHit {
                tenant_index: index,
                order_value: None,
                hit: Hit {
                    item: Some(Item {
                        vectors: vec![Vector::new("a", &[1.0; 256])],
                        ..Item::default()
                    }),
                    score: -(index as f32),
                    ..Hit::default()
                },
            });
            let (scoring, deadline) = ((Metric::Dot, 0.5), Instant::now() + timeout);
            select_diverse_hits(hits.collect(), "a".into(), scoring, HIT_COUNT, deadline).await
        };
        let hits = select_hits(Duration::from_hours(1)).await.unwrap();
        assert!(hits.iter().map(|hit| hit.tenant_index).eq(0..HIT_COUNT));
        let error = select_hits(Duration::ZERO).await.err().unwrap();
        assert_eq!(error.code(), ErrorCode::DeadlineExceeded);
    }
}
