//! Encodes rows and queries as int8 codes.
//!
//! A vector's residual (the vector minus the table's center) is rotated and rounded with a scale
//! of its own, so no value is ever clipped and nothing is trained. The center affects only the
//! width of the error bounds, and therefore speed.

use crate::config::IndexConfig;
use crate::kernels::Kernel;
use crate::metric::{Metric, compute_inner_product};
use crate::query::{EncodedQuery, FLOAT_TOLERANCE, Objective};
use crate::record::{
    GROUP_LENGTH, Header, Record, choose_scale, pack_record, round_to_code, round_to_record_code,
    sum_squares,
};
use crate::rotation::rotate_vector;

/// With fewer dimensions, the rotated components repeat a few values, whose rounding errors add up.
/// Many rows and queries also share each error (journal 131).
const MIN_REGULAR_DIMENSION: f32 = 64.0;
const MAX_ERROR_FACTOR: f32 = 3.0;

pub(crate) struct Quantizer {
    config: IndexConfig,
    /// Empty stands for the origin.
    center: Vec<f32>,
    /// The record of the zero vector, if the metric is cosine.
    zero_record: Option<Vec<u32>>,
}

impl Quantizer {
    pub fn new(config: IndexConfig, center: Vec<f32>) -> Self {
        let mut quantizer = Self {
            config,
            center,
            zero_record: None,
        };
        if config.metric == Metric::Cosine {
            quantizer.zero_record = Some(quantizer.encode_row(&vec![0.0; config.dimension]));
        }
        quantizer
    }

    pub fn get_center(&self) -> &[f32] {
        &self.center
    }

    pub fn get_record_word_count(&self) -> usize {
        self.get_code_length() / size_of::<u32>()
    }

    fn get_code_length(&self) -> usize {
        self.config.dimension.max(1).next_multiple_of(GROUP_LENGTH)
    }

    /// Returns the words of the vector's [`Record`](crate::record::Record).
    pub fn encode_row(&self, vector: &[f32]) -> Vec<u32> {
        let (mut residual, squared_norm) = self.compute_residual(vector, 1.0);
        let center_product = compute_inner_product(&residual[..self.center.len()], &self.center);
        // Cosine is estimated as the squared distance 2 - 2 * score. A zero vector has score 0 but
        // squared distance 1 from a unit vector, so the difference is added to its norm.
        let is_zero_direction =
            self.config.metric == Metric::Cosine && vector.iter().all(|&value| value == 0.0);
        let mut code = vec![0; residual.len()];
        Kernel::get_fastest().run_vectorized(
            #[inline(always)]
            || {
                rotate_vector(&mut residual);
                let scale = choose_scale(&residual);
                round_to_record_code(&residual, scale, &mut code);
                let code_norm = f64::from(scale).powi(2) * f64::from(sum_squares(&code));
                let header = Header {
                    scale: saturate_scale(scale, squared_norm),
                    squared_norm: code_norm as f32 + f32::from(is_zero_direction),
                    center_product: center_product as f32,
                };
                pack_record(header, &code)
            },
        )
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
        let (mut residual, squared_norm) = self.compute_residual(query, center_weight);
        let mut code = vec![0; residual.len()];
        let squared_code_norm = Kernel::get_fastest().run_vectorized(
            #[inline(always)]
            || {
                rotate_vector(&mut residual);
                round_to_code(&residual, &mut code)
            },
        );
        let scale = (squared_norm / f64::from(squared_code_norm.max(1))).sqrt() as f32;
        let mut query = EncodedQuery::new(
            code,
            saturate_scale(scale, squared_norm),
            squared_norm as f32,
            objective,
        );
        let error_factor = (MIN_REGULAR_DIMENSION / self.config.dimension as f32).sqrt();
        query.error_factor = error_factor.clamp(1.0, MAX_ERROR_FACTOR);
        if let Some(words) = &self.zero_record {
            query.set_zero_record(Record(words));
        }
        query
    }

    /// Returns `vector - center_weight * center`, padded to the code length, and its squared norm.
    fn compute_residual(&self, vector: &[f32], center_weight: f32) -> (Vec<f32>, f64) {
        let mut residual = Vec::with_capacity(self.get_code_length());
        residual.extend_from_slice(vector);
        for (value, &center) in residual.iter_mut().zip(&self.center) {
            *value = (f64::from(*value) - f64::from(center_weight) * f64::from(center)) as f32;
        }
        let squared_norm = compute_inner_product(&residual, &residual);
        residual.resize(self.get_code_length(), 0.0);
        (residual, squared_norm)
    }
}

/// Where estimates could overflow, an infinite scale makes the error bound infinite.
#[inline(always)]
fn saturate_scale(scale: f32, squared_norm: f64) -> f32 {
    if squared_norm < f64::from(f32::MAX / 8.0) {
        scale
    } else {
        f32::INFINITY
    }
}
