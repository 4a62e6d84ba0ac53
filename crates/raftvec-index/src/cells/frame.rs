//! The coordinates in which a table's vectors are encoded.

use serde::{Deserialize, Serialize};

use super::kernels::vectorize;
use super::lanes::multiply_vectors;
use super::layout::Layout;
use crate::metric::{Metric, compute_inner_product, compute_squared_distance, normalize_vector};
use crate::parse::{LoadError, LoadResult, check_equal};
use crate::rotation::rotate_vector;

/// The product of two such squared norms is far from overflowing an f32.
const MAX_SQUARED_NORM: f32 = 1e15;
const MAX_SCALE_EXPONENT: f64 = 120.0;

/// A center that is subtracted from all vectors, and a factor that follows.
///
/// Results do not depend on it, but speed does: searches compare original vectors if the rows share
/// an offset of over about 30 times their spread, or have norms outside about 1e-6 to 1e7.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    /// Empty stands for the origin.
    center: Vec<f32>,
    /// A power of two, and 1 with `Cosine`.
    scale: f32,
}

impl Default for Frame {
    fn default() -> Self {
        Self {
            center: Vec::new(),
            scale: 1.0,
        }
    }
}

fn find_median<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    let (index, compare) = (values.len() / 2, |a: &T, b: &T| {
        a.partial_cmp(b).expect("components are finite")
    });
    *values.select_nth_unstable_by(index, compare).1
}

impl Frame {
    /// Returns the frame in which the median of `sample` is the origin, and the median norm about 1.
    pub fn fit_sample(metric: Metric, sample: &[&[f32]]) -> Self {
        let Some(first) = sample.first() else {
            return Self::default();
        };
        let find_component = |axis: usize| find_median(sample.iter().map(|vector| vector[axis]));
        let center = Vec::from_iter((0..first.len()).map(find_component));
        let distances = (sample.iter()).map(|vector| compute_squared_distance(vector, &center));
        let exponent = match find_median(distances) {
            squared_distance if squared_distance == 0.0 || metric == Metric::Cosine => 0.0,
            squared_distance => -0.5 * squared_distance.log2(),
        };
        let exponent = exponent.clamp(-MAX_SCALE_EXPONENT, MAX_SCALE_EXPONENT);
        Self {
            center,
            scale: exponent.round().exp2() as f32,
        }
    }

    /// Returns the center, which is empty if that is the origin.
    pub fn get_center(&self) -> &[f32] {
        &self.center
    }

    /// Returns the factor, at least 1, by which the scales of the two frames differ.
    pub fn compute_scale_ratio(&self, other: &Self) -> f32 {
        (self.scale / other.scale).max(other.scale / self.scale)
    }

    pub(super) fn validate(&self, dimension: usize) -> LoadResult {
        if !self.center.is_empty() {
            check_equal("center dimension", self.center.len(), dimension)?;
        }
        if self.scale > 0.0 && self.scale.is_finite() && self.center.iter().all(|x| x.is_finite()) {
            return Ok(());
        }
        Err(LoadError::Malformed(format!(
            "a frame has scale={}, or a center that is not finite",
            self.scale
        )))
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.center[..])
    }

    /// Returns a row in this frame, rotated and padded, unless its estimates could overflow.
    pub(super) fn transform_row(&self, layout: Layout, vector: &[f32]) -> Option<Vec<f32>> {
        let mut values = Vec::with_capacity(layout.dimension);
        values.extend_from_slice(vector);
        if layout.metric == Metric::Cosine {
            // Rounding to float16 changes the norm, by which an exact score is divided.
            normalize_vector(&mut values);
        }
        vectorize!({
            for (value, center) in values.iter_mut().zip(&self.center) {
                *value -= center;
            }
            values.iter_mut().for_each(|value| *value *= self.scale);
        });
        rotate_padded(layout, values)
    }

    /// Like `transform_row`, for a query that does not have a constant score.
    pub(super) fn transform_query(
        &self,
        layout: Layout,
        query: &[f32],
    ) -> Option<(Vec<f32>, ScoreConversion)> {
        let scale = f64::from(self.scale);
        let (offset, factor) = match layout.metric {
            Metric::Cosine => (1.0, 1.0),
            Metric::Euclidean => (0.0, 0.5 * scale * scale),
            Metric::Dot => {
                let norm = compute_inner_product(query, query).sqrt();
                let offset = compute_inner_product(&query[..self.center.len()], &self.center);
                (offset, scale / norm)
            }
        };
        let values = if layout.metric == Metric::Dot {
            let mut direction = query.to_vec();
            normalize_vector(&mut direction);
            rotate_padded(layout, direction)
        } else {
            self.transform_row(layout, query)
        };
        Some((values?, ScoreConversion { offset, factor }))
    }
}

fn rotate_padded(layout: Layout, mut values: Vec<f32>) -> Option<Vec<f32>> {
    values.resize(layout.dimension, 0.0);
    let squared_norm = vectorize!({
        rotate_vector(&mut values);
        multiply_vectors(&values, &values)
    });
    (squared_norm <= MAX_SQUARED_NORM).then_some(values)
}

/// Converts the exact results of one query to scores in a frame.
#[derive(Clone, Copy)]
pub(super) struct ScoreConversion {
    offset: f64,
    factor: f64,
}

impl ScoreConversion {
    /// `sort_key` is from an [`ExactSearch`](crate::ExactSearch).
    pub fn convert_sort_key(self, sort_key: f64) -> f32 {
        ((-sort_key - self.offset) * self.factor) as f32
    }
}
