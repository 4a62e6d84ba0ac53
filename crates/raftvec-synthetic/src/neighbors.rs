//! Exact nearest neighbors by inner product, which is the cosine for unit-length vectors.

use std::ops::Range;

use ndarray::{Array2, ArrayView2};
use rayon::prelude::*;

/// Candidates for each matrix product. Their scores for 1,000 queries fit in the L2 cache.
const BLOCK_ROW_COUNT: usize = 256;
/// Independent partial sums, which let the compiler vectorize a sum of floats.
const LANE_COUNT: usize = 16;

/// A row and its similarity to a query.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbor {
    /// The id of the row.
    pub id: u64,
    /// Higher is nearer.
    pub score: f32,
}

/// Returns the inner product of two vectors.
///
/// # Panics
/// If their lengths differ.
pub fn compute_score(left: &[f32], right: &[f32]) -> f32 {
    assert_eq!(left.len(), right.len(), "the dimensions differ");
    let (left_chunks, left_rest) = left.as_chunks::<LANE_COUNT>();
    let (right_chunks, right_rest) = right.as_chunks::<LANE_COUNT>();
    let mut sums = [0.0; LANE_COUNT];
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        for lane in 0..LANE_COUNT {
            sums[lane] += left[lane] * right[lane];
        }
    }
    let rest = left_rest
        .iter()
        .zip(right_rest)
        .map(|(left, right)| left * right);
    sums.into_iter().chain(rest).sum()
}

/// Returns the `k` nearest of `rows`, which are pairs of id and vector, nearest first.
pub fn find_neighbors(
    query: &[f32],
    k: usize,
    rows: impl IntoIterator<Item = (u64, impl AsRef<[f32]>)>,
) -> Vec<Neighbor> {
    let mut nearest = Nearest::new(k);
    for (id, vector) in rows {
        let score = compute_score(query, vector.as_ref());
        nearest.insert(Neighbor { id, score });
    }
    nearest.neighbors
}

/// Rows whose vectors are generated on demand.
pub trait Candidates: Sync {
    /// Returns the number of rows.
    fn get_row_count(&self) -> usize;
    /// Returns the vector of a row.
    fn generate_vector(&self, row_index: usize) -> Vec<f32>;
    /// Returns the id of a row, or `None` if the query cannot see that row.
    fn get_visible_id(&self, row_index: usize, query_index: usize) -> Option<u64>;
}

/// Returns the `k` nearest visible candidates of each query, nearest first. It generates each
/// candidate once, and uses all cores.
///
/// # Panics
/// If the vectors differ in dimension.
pub fn find_neighbors_in_batch(
    queries: &[Vec<f32>],
    k: usize,
    candidates: &dyn Candidates,
) -> Vec<Vec<Neighbor>> {
    if queries.is_empty() {
        return Vec::new();
    }
    let query_matrix = build_matrix(queries);
    let row_count = candidates.get_row_count();
    let create_results = || vec![Nearest::new(k); queries.len()];
    let results = (0..row_count)
        .into_par_iter()
        .step_by(BLOCK_ROW_COUNT)
        .fold(create_results, |mut results, start| {
            let rows = start..row_count.min(start + BLOCK_ROW_COUNT);
            scan_block(query_matrix.view(), candidates, rows, &mut results);
            results
        })
        .reduce(create_results, |mut results, others| {
            for (nearest, other) in results.iter_mut().zip(others) {
                other
                    .neighbors
                    .into_iter()
                    .for_each(|neighbor| nearest.insert(neighbor));
            }
            results
        });
    results
        .into_iter()
        .map(|nearest| nearest.neighbors)
        .collect()
}

fn scan_block(
    queries: ArrayView2<f32>,
    candidates: &dyn Candidates,
    rows: Range<usize>,
    results: &mut [Nearest],
) {
    let vectors: Vec<_> = rows
        .clone()
        .map(|row| candidates.generate_vector(row))
        .collect();
    let scores = queries.dot(&build_matrix(&vectors).t());
    for (query_index, nearest) in results.iter_mut().enumerate() {
        for (row_index, &score) in rows.clone().zip(scores.row(query_index)) {
            if score > nearest.threshold
                && let Some(id) = candidates.get_visible_id(row_index, query_index)
            {
                nearest.insert(Neighbor { id, score });
            }
        }
    }
}

fn build_matrix(rows: &[Vec<f32>]) -> Array2<f32> {
    Array2::from_shape_vec((rows.len(), rows[0].len()), rows.concat())
        .expect("the dimensions differ")
}

/// The best `k` neighbors so far, nearest first.
#[derive(Clone)]
struct Nearest {
    k: usize,
    neighbors: Vec<Neighbor>,
    /// No neighbor with this score or less can be among the best `k`.
    threshold: f32,
}

impl Nearest {
    fn new(k: usize) -> Self {
        Self {
            k,
            neighbors: Vec::new(),
            threshold: f32::NEG_INFINITY,
        }
    }

    fn insert(&mut self, neighbor: Neighbor) {
        let index = self
            .neighbors
            .partition_point(|other| other.score >= neighbor.score);
        self.neighbors.insert(index, neighbor);
        if let Some(evicted) = self.neighbors.get(self.k) {
            self.threshold = evicted.score;
            self.neighbors.truncate(self.k);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Corpus, Model};

    /// Each query sees the rows whose index has the parity of its own.
    struct ParityRows(Vec<Vec<f32>>);

    impl Candidates for ParityRows {
        fn get_row_count(&self) -> usize {
            self.0.len()
        }

        fn generate_vector(&self, row_index: usize) -> Vec<f32> {
            self.0[row_index].clone()
        }

        fn get_visible_id(&self, row_index: usize, query_index: usize) -> Option<u64> {
            (row_index % 2 == query_index % 2).then_some(row_index as u64)
        }
    }

    fn list_ids(neighbors: &[Neighbor]) -> Vec<u64> {
        neighbors.iter().map(|neighbor| neighbor.id).collect()
    }

    #[test]
    fn neighbors_are_nearest_first() {
        let rows = [(1, [0.0, 1.0]), (2, [1.0, 0.0]), (3, [0.6, 0.8])];
        assert_eq!(list_ids(&find_neighbors(&[1.0, 0.0], 2, rows)), [2, 3]);
    }

    #[test]
    fn batch_agrees_with_single_queries() {
        let (corpus, model) = (Corpus::new(1, 2_000, 1), Model::new(1, 37));
        let embed = |index| model.embed(&corpus.generate_query(index).1);
        let rows = ParityRows((0..2_000).map(embed).collect());
        let queries: Vec<_> = (2_000..2_009).map(embed).collect();
        let results = find_neighbors_in_batch(&queries, 10, &rows);
        for (query_index, query) in queries.iter().enumerate() {
            let visible = (0..).zip(&rows.0).skip(query_index % 2).step_by(2);
            let expected = find_neighbors(query, 10, visible);
            assert_eq!(list_ids(&results[query_index]), list_ids(&expected));
        }
    }
}
