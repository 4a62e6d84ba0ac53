//! Exact scores on original vectors.

use crate::kernels::Kernel;

/// The capacity of a list of candidates that is enough for a typical query.
pub(crate) const INITIAL_CAPACITY: usize = 32;

/// How vectors are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Metric {
    /// Cosine of rows and queries that the caller has passed to [`normalize_vector`]. A row may have
    /// been rounded since, so the inner product is divided by its norm.
    Cosine,
    /// Inner product.
    Dot,
    /// Euclidean distance.
    Euclidean,
}

/// One result of a search.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbor {
    /// The row's sequence number.
    pub row: u64,
    /// The value of [`Metric::compute_score`] for the query and the row's original vector.
    pub score: f32,
}

impl Metric {
    /// Returns the cosine or inner product (higher is nearer), or the Euclidean distance (lower is
    /// nearer), of the query `a` and the row `b`.
    pub fn compute_score(self, a: &[f32], b: &[f32]) -> f32 {
        self.convert_to_score(self.compute_sort_key(a, b))
    }

    /// Returns whether `score` is strictly nearer than `other_score`.
    pub(crate) fn is_nearer(self, score: f32, other_score: f32) -> bool {
        match self {
            Self::Cosine | Self::Dot => score > other_score,
            Self::Euclidean => score < other_score,
        }
    }

    /// Returns whether every row has the score 0 for `query`, so that any result is correct.
    pub(crate) fn has_constant_score(self, query: &[f32]) -> bool {
        self != Self::Euclidean && query.iter().all(|&value| value == 0.0)
    }

    /// Lower is nearer for every metric.
    fn compute_sort_key(self, a: &[f32], b: &[f32]) -> f64 {
        match self {
            Self::Cosine => {
                -compute_inner_product(a, b) * find_normalization_factor(b).unwrap_or(1.0)
            }
            Self::Dot => -compute_inner_product(a, b),
            Self::Euclidean => compute_squared_distance(a, b),
        }
    }

    fn convert_to_score(self, sort_key: f64) -> f32 {
        let score = match self {
            Self::Cosine | Self::Dot => -sort_key,
            Self::Euclidean => sort_key.sqrt(),
        };
        (score as f32).clamp(f32::MIN, f32::MAX)
    }
}

pub(crate) fn compute_inner_product(a: &[f32], b: &[f32]) -> f64 {
    Kernel::get_fastest().sum_terms(a, b, |a, b| a * b)
}

pub(crate) fn compute_squared_distance(a: &[f32], b: &[f32]) -> f64 {
    Kernel::get_fastest().sum_terms(a, b, |a, b| (a - b) * (a - b))
}

/// Returns the reciprocal of the norm, unless that is 0, or 1 within f32 precision.
fn find_normalization_factor(vector: &[f32]) -> Option<f64> {
    let norm = compute_inner_product(vector, vector).sqrt();
    (norm > 0.0 && (norm - 1.0).abs() > f64::from(f32::EPSILON)).then(|| norm.recip())
}

/// Scales `vector` to unit length, whatever its magnitude. A zero vector stays zero. A vector that
/// has unit length up to rounding is unchanged, so storing a stored vector again is exact.
pub fn normalize_vector(vector: &mut [f32]) {
    if let Some(factor) = find_normalization_factor(vector) {
        Kernel::get_fastest().run_vectorized(
            #[inline(always)]
            move || {
                for component in vector {
                    *component = (f64::from(*component) * factor) as f32;
                }
            },
        );
    }
}

/// Keeps the `k` nearest of the vectors that it is offered.
pub struct ExactSearch<'a> {
    metric: Metric,
    query: &'a [f32],
    k: usize,
    /// Sort keys and rows.
    nearest: Vec<(f64, u64)>,
    threshold: f64,
}

impl<'a> ExactSearch<'a> {
    /// Creates a search that has seen no vector.
    pub fn new(metric: Metric, query: &'a [f32], k: usize) -> Self {
        Self {
            metric,
            query,
            k,
            nearest: Vec::with_capacity(INITIAL_CAPACITY),
            threshold: f64::INFINITY,
        }
    }

    /// Compares the query with `vector`. Each `row` may be offered once.
    pub fn offer_vector(&mut self, row: u64, vector: &[f32]) {
        let sort_key = self.metric.compute_sort_key(self.query, vector);
        if sort_key > self.threshold {
            return;
        }
        self.nearest.push((sort_key, row));
        if self.nearest.len() > self.k.saturating_mul(2) {
            self.threshold = self
                .nearest
                .select_nth_unstable_by(self.k, compare_keys)
                .1
                .0;
            self.nearest.truncate(self.k);
        }
    }

    /// Iterates over the sort keys of at least the `k` nearest rows so far.
    pub(crate) fn iter_sort_keys(&self) -> impl Iterator<Item = f64> {
        self.nearest.iter().map(|&(sort_key, _)| sort_key)
    }

    /// Returns the sort key of the k-th nearest row so far, if there is one. `k` is positive.
    pub(crate) fn find_kth_sort_key(&mut self) -> Option<f64> {
        (self.nearest.len() >= self.k).then(|| {
            self.nearest
                .select_nth_unstable_by(self.k - 1, compare_keys)
                .1
                .0
        })
    }

    /// Returns the nearest rows: nearest first, ties by ascending row.
    pub fn into_neighbors(mut self) -> Vec<Neighbor> {
        self.nearest.sort_unstable_by(compare_keys);
        let convert = |(sort_key, row)| Neighbor {
            row,
            score: self.metric.convert_to_score(sort_key),
        };
        self.nearest.into_iter().take(self.k).map(convert).collect()
    }
}

fn compare_keys(a: &(f64, u64), b: &(f64, u64)) -> std::cmp::Ordering {
    a.0.total_cmp(&b.0).then(a.1.cmp(&b.1))
}

/// Returns the `k` nearest of the `(row, vector)` pairs: nearest first, ties by ascending row.
pub fn search_exact<'a>(
    metric: Metric,
    query: &[f32],
    k: usize,
    vectors: impl IntoIterator<Item = (u64, &'a [f32])>,
) -> Vec<Neighbor> {
    let mut search = ExactSearch::new(metric, query, k);
    for (row, vector) in vectors {
        search.offer_vector(row, vector);
    }
    search.into_neighbors()
}
