//! Int8 codes, the distances estimated from them, and the error bounds of those estimates.
//!
//! A vector's residual (the vector minus the table's center) is rotated and rounded with a scale
//! of its own, so no value is ever clipped and nothing is trained. The center affects only the
//! width of the error bounds, and therefore speed.

use crate::kernels::{CODE_BLOCK_LENGTH, Kernel};
use crate::metric::compute_inner_product;
use crate::rotation::rotate_vector;
use crate::{IndexConfig, Metric};

/// Variance of the error of rounding to an integer.
const ROUNDING_VARIANCE: f32 = 1.0 / 12.0;
/// Half width of an error interval in standard deviations. A neighbor is lost only if two
/// intervals are disjoint in the wrong order, which takes 2.8 to 4 deviations of their difference.
const ERROR_DEVIATION_COUNT: f32 = 2.0;
/// Bounds the relative error of a few f32 operations.
const FLOAT_TOLERANCE: f32 = 4.0 * f32::EPSILON;
const WORDS_PER_CODE_BLOCK: usize = CODE_BLOCK_LENGTH / size_of::<u32>();

/// An encoded vector: `scale`, `squared_norm`, for [`Metric::Dot`] `center_product`, then the code.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a>(pub &'a [u32]);

impl<'a> Record<'a> {
    /// The code times this factor approximates the rotated residual and has exactly its norm.
    #[inline(always)]
    fn get_scale(self) -> f32 {
        f32::from_bits(self.0[0])
    }

    #[inline(always)]
    fn get_squared_norm(self) -> f32 {
        f32::from_bits(self.0[1])
    }

    /// Inner product of the residual and the center.
    #[inline(always)]
    fn get_center_product(self) -> f32 {
        f32::from_bits(self.0[2])
    }

    #[inline(always)]
    pub fn get_code(self) -> &'a [i8] {
        bytemuck::must_cast_slice(&self.0[self.0.len() % WORDS_PER_CODE_BLOCK..])
    }

    #[inline(always)]
    fn estimate_inner_product(self, other: Record, code_product: i32) -> f32 {
        self.get_scale() * other.get_scale() * code_product as f32
    }

    /// The estimate is symmetric, and exactly zero for equal records.
    #[inline(always)]
    pub fn estimate_squared_distance(self, other: Record, code_product: i32) -> f32 {
        let norm_sum = self.get_squared_norm() + other.get_squared_norm();
        let product = self.estimate_inner_product(other, code_product);
        (norm_sum * (1.0 - FLOAT_TOLERANCE) - 2.0 * product).max(0.0)
    }
}

pub(crate) struct Quantizer {
    config: IndexConfig,
    /// Empty stands for the origin.
    center: Vec<f32>,
}

impl Quantizer {
    pub fn new(config: IndexConfig, center: Vec<f32>) -> Self {
        Self { config, center }
    }

    pub fn get_center(&self) -> &[f32] {
        &self.center
    }

    pub fn get_record_word_count(&self) -> usize {
        self.get_header_word_count() + self.get_code_length() / size_of::<u32>()
    }

    fn get_header_word_count(&self) -> usize {
        2 + usize::from(self.config.metric == Metric::Dot)
    }

    fn get_code_length(&self) -> usize {
        self.config
            .dimension
            .max(1)
            .next_multiple_of(CODE_BLOCK_LENGTH)
    }

    /// Returns the words of the vector's [`Record`].
    pub fn encode_row(&self, vector: &[f32]) -> Vec<u32> {
        let mut words = self.encode_residual(vector, 1.0);
        // Cosine is estimated as the squared distance 2 - 2 * score. A zero vector has score 0 but
        // squared distance 1 from a unit vector, so the difference is added to its norm.
        if self.config.metric == Metric::Cosine && vector.iter().all(|&value| value == 0.0) {
            words[1] = (Record(&words).get_squared_norm() + 1.0).to_bits();
        }
        words
    }

    pub fn encode_query(&self, query: &[f32]) -> EncodedQuery {
        let (center_weight, objective) = match self.config.metric {
            // Normalized vectors have unit length only within f32 precision.
            Metric::Cosine => (
                1.0,
                Objective::SquaredDistance {
                    min_error: FLOAT_TOLERANCE,
                },
            ),
            Metric::Euclidean => (1.0, Objective::EUCLIDEAN),
            Metric::Dot => {
                let squared_norm = compute_inner_product(&self.center, &self.center);
                let center_weight = if squared_norm > 0.0 {
                    (compute_inner_product(query, &self.center) / squared_norm) as f32
                } else {
                    0.0
                };
                (center_weight, Objective::InnerProduct { center_weight })
            }
        };
        EncodedQuery {
            words: self.encode_residual(query, center_weight),
            objective,
        }
    }

    /// Encodes `vector - center_weight * center`.
    fn encode_residual(&self, vector: &[f32], center_weight: f32) -> Vec<u32> {
        let mut residual = Vec::with_capacity(self.get_code_length());
        residual.extend_from_slice(vector);
        for (value, &center) in residual.iter_mut().zip(&self.center) {
            *value = (f64::from(*value) - f64::from(center_weight) * f64::from(center)) as f32;
        }
        let squared_norm = compute_inner_product(&residual, &residual);
        let center_product = compute_inner_product(&residual, &self.center);
        residual.resize(self.get_code_length(), 0.0);

        let mut words = vec![0; self.get_record_word_count()];
        let (header, code) = words.split_at_mut(self.get_header_word_count());
        let squared_code_norm = Kernel::get_fastest().run_vectorized(
            #[inline(always)]
            || {
                rotate_vector(&mut residual);
                round_to_code(&residual, bytemuck::must_cast_slice_mut(code))
            },
        );
        // Where estimates could overflow, an infinite scale makes the error bound infinite.
        let scale = if squared_norm < f64::from(f32::MAX / 8.0) {
            (squared_norm / f64::from(squared_code_norm.max(1))).sqrt()
        } else {
            f64::INFINITY
        };
        for (word, value) in header.iter_mut().zip([scale, squared_norm, center_product]) {
            *word = (value as f32).to_bits();
        }
        words
    }
}

/// Scales the largest magnitude to 127 and rounds. Returns the squared norm of `code`.
#[inline(always)]
fn round_to_code(values: &[f32], code: &mut [i8]) -> i32 {
    // Adding 1.5 * 2^23 leaves the nearest integer in the low mantissa bits. Unlike `round` and a
    // saturating cast, this vectorizes on every target, as does the maximum of bit patterns.
    const ROUNDING_OFFSET: f32 = 12_582_912.0;
    let max_bits = values
        .iter()
        .fold(0, |max, value| value.abs().to_bits().max(max));
    let factor = (127.0 / f32::from_bits(max_bits)).min(f32::MAX);
    for (component, value) in code.iter_mut().zip(values) {
        *component = (value * factor + ROUNDING_OFFSET).to_bits() as i8;
    }
    code.iter()
        .map(|&component| i32::from(component).pow(2))
        .fold(0, i32::wrapping_add)
}

#[derive(Clone, Copy)]
enum Objective {
    SquaredDistance {
        min_error: f32,
    },
    /// The query is `center_weight * center` plus its residual. The first part's product with a
    /// row is exact, so a large common offset adds no quantization error.
    InnerProduct {
        center_weight: f32,
    },
}

impl Objective {
    const EUCLIDEAN: Self = Self::SquaredDistance {
        min_error: f32::MIN_POSITIVE,
    };
}

/// A query in the form that is compared with records. Lower distances are nearer.
pub(crate) struct EncodedQuery {
    words: Vec<u32>,
    objective: Objective,
}

impl EncodedQuery {
    /// Returns the query for a record's Euclidean neighbors, which define the graph for any metric.
    pub fn from_record(record: Record) -> Self {
        Self {
            words: record.0.to_vec(),
            objective: Objective::EUCLIDEAN,
        }
    }

    #[inline(always)]
    pub fn get_record(&self) -> Record<'_> {
        Record(&self.words)
    }

    #[inline(always)]
    pub fn estimate_distance(&self, record: Record, code_product: i32) -> f32 {
        let query = self.get_record();
        match self.objective {
            Objective::SquaredDistance { .. } => {
                query.estimate_squared_distance(record, code_product)
            }
            Objective::InnerProduct { center_weight } => {
                -query.estimate_inner_product(record, code_product)
                    - center_weight * record.get_center_product()
            }
        }
    }

    /// Returns the half width of the interval around the estimate `distance` that holds the true
    /// value. It is infinite or NaN if the magnitudes exceed the range of f32.
    #[inline(always)]
    pub fn compute_error_bound(&self, record: Record, distance: f32) -> f32 {
        let query = self.get_record();
        let deviation_factor = ERROR_DEVIATION_COUNT * ROUNDING_VARIANCE.sqrt();
        match self.objective {
            // For a difference d with rounding error e: |d + e|^2 - |d|^2 = 2 d.e + |e|^2.
            Objective::SquaredDistance { min_error } => {
                let step = query.get_scale() + record.get_scale();
                let bias_factor = query.get_code().len() as f32 * ROUNDING_VARIANCE;
                step * (2.0 * deviation_factor * distance.sqrt() + bias_factor * step) + min_error
            }
            // The rotated components are near Gaussian, so their root mean square is under half of
            // the largest, 127. Using that for the norms avoids squares, which could underflow.
            Objective::InnerProduct { center_weight } => {
                let code_norm_sum = 127.0 * (query.get_code().len() as f32).sqrt();
                deviation_factor * code_norm_sum * query.get_scale() * record.get_scale()
                    + FLOAT_TOLERANCE * (center_weight * record.get_center_product()).abs()
                    + f32::MIN_POSITIVE
            }
        }
    }

    /// Returns the distance that `record` would have if it were a perfect match.
    pub fn compute_ideal_distance(&self, record: Record) -> f32 {
        match self.objective {
            Objective::SquaredDistance { .. } => 0.0,
            Objective::InnerProduct { center_weight } => {
                -self.get_record().get_squared_norm().sqrt() * record.get_squared_norm().sqrt()
                    - center_weight * record.get_center_product()
            }
        }
    }
}
