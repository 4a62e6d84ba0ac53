//! Distances that are estimated from codes, and the error bounds of those estimates.

use crate::kernels::{Kernel, Simd, SimdOperation};
use crate::products::{BLOCK_LENGTH, Block, COARSE_STEP, QueryCode, map_block};
use crate::record::{HEADER_BIT_COUNT, Record, SCALE_BIT_COUNT};

/// The greatest number of records in one call of `estimate_distances`.
pub(crate) const BATCH_LENGTH: usize = 32;
/// Variance of the error of rounding to an integer.
const ROUNDING_VARIANCE: f32 = 1.0 / 12.0;
/// Half width of an error interval in standard deviations. A neighbor is lost only if two
/// intervals are disjoint in the wrong order, which takes 2.8 to 4 deviations of their difference.
const ERROR_DEVIATION_COUNT: f32 = 2.0;
/// Bounds the relative error of a few f32 operations.
pub(crate) const FLOAT_TOLERANCE: f32 = 4.0 * f32::EPSILON;

/// How much of a record an estimate reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Precision {
    /// The coarse plane. It is used only to traverse the graph.
    Coarse,
    /// Both planes.
    Full,
}

#[derive(Clone, Copy)]
pub(crate) enum Objective {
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
    pub const EUCLIDEAN: Self = Self::SquaredDistance {
        min_error: f32::MIN_POSITIVE,
    };
}

/// The results for a batch of records. The values after the last record are arbitrary.
#[derive(Default)]
pub(crate) struct Estimates {
    /// Lower is nearer.
    pub distances: [f32; BATCH_LENGTH],
    /// The half width of the interval around each distance that holds the true value. It is
    /// infinite or NaN if the magnitudes exceed the range of f32.
    pub errors: [f32; BATCH_LENGTH],
}

/// A query in the form that is compared with records.
pub(crate) struct EncodedQuery {
    pub kernel: Kernel,
    code: QueryCode,
    scale: f32,
    squared_norm: f32,
    objective: Objective,
}

impl EncodedQuery {
    /// `code * scale` approximates the rotated residual, and has `squared_norm`.
    pub fn new(code: Vec<i8>, scale: f32, squared_norm: f32, objective: Objective) -> Self {
        Self {
            kernel: Kernel::get_fastest(),
            code: QueryCode::new(code),
            scale,
            squared_norm,
            objective,
        }
    }

    /// Returns the query for a record's Euclidean neighbors, which define the graph for any metric.
    /// With [`Precision::Full`] its distances are symmetric, and exactly zero for equal records.
    pub fn from_record(record: Record) -> Self {
        let mut code = vec![0; record.get_code_length()];
        record.copy_code(&mut code);
        let (scale, squared_norm) = (record.get_scale(), record.get_squared_norm());
        Self::new(code, scale, squared_norm, Objective::EUCLIDEAN)
    }

    /// Returns the lowest precision that has the header fields which this query needs.
    pub fn get_min_precision(&self) -> Precision {
        match self.objective {
            Objective::InnerProduct { center_weight } if center_weight != 0.0 => Precision::Full,
            _ => Precision::Coarse,
        }
    }

    /// Sets the first `estimates` to those of at most `BATCH_LENGTH` `records`.
    pub fn estimate_distances(
        &self,
        precision: Precision,
        records: &[Record],
        estimates: &mut Estimates,
    ) {
        self.kernel.run_simd(Estimation {
            query: self,
            precision,
            records,
            estimates,
        });
    }

    /// Returns the distance that `record` would have if it were a perfect match.
    pub fn compute_ideal_distance(&self, record: Record) -> f32 {
        match self.objective {
            Objective::SquaredDistance { .. } => 0.0,
            Objective::InnerProduct { center_weight } => {
                -self.squared_norm.sqrt() * record.get_squared_norm().sqrt()
                    - center_weight * record.get_center_product()
            }
        }
    }

    #[inline(always)]
    fn estimate_coarse<S: Simd>(&self, simd: S, records: &Block<Record>) -> [Block<f32>; 2] {
        let [products, squared_norms] = self.code.multiply_coarse(simd, records);
        let scales = map_block!(|lane| records[lane].get_scale());
        let length = self.code.get_length() as f32;
        let step = COARSE_STEP as f32 * self.get_mean_step(SCALE_BIT_COUNT);
        let steps = map_block!(|lane| step * scales[lane]);
        let products = map_block!(|lane| self.scale * scales[lane] * products[lane] as f32);
        let Objective::SquaredDistance { min_error } = self.objective else {
            let errors = map_block!(|lane| self.bound_product_error(0.5 * steps[lane]));
            return [map_block!(|lane| -products[lane]), errors];
        };
        // The mean of the squared rounding error is subtracted, so only its deviation remains.
        let (bias, bias_factor) = (
            length * ROUNDING_VARIANCE * step * step,
            length.sqrt() / 3.0,
        );
        let distances = map_block!(|lane| {
            let squared_norm = scales[lane] * scales[lane] * (squared_norms[lane] as f32 - bias);
            self.squared_norm + squared_norm - 2.0 * products[lane]
        });
        let errors = map_block!(|lane| {
            bound_distance_error(distances[lane], steps[lane], bias_factor) + min_error
        });
        [distances, errors]
    }

    #[inline(always)]
    fn estimate_full<S: Simd>(&self, simd: S, records: &Block<Record>) -> [Block<f32>; 2] {
        let products = self.code.multiply_full(simd, records);
        let scales = map_block!(|lane| records[lane].get_scale());
        let products = map_block!(|lane| self.scale * scales[lane] * products[lane] as f32);
        match self.objective {
            Objective::SquaredDistance { min_error } => {
                let squared_norms = map_block!(|lane| records[lane].get_squared_norm());
                let distances = map_block!(|lane| {
                    let norm_sum = self.squared_norm + squared_norms[lane];
                    (norm_sum * (1.0 - FLOAT_TOLERANCE) - 2.0 * products[lane]).max(0.0)
                });
                let mean_step = self.get_mean_step(HEADER_BIT_COUNT);
                let bias_factor = self.code.get_length() as f32 * ROUNDING_VARIANCE;
                let errors = map_block!(|lane| {
                    let step = self.scale + mean_step * scales[lane];
                    bound_distance_error(distances[lane], step, bias_factor) + min_error
                });
                [distances, errors]
            }
            Objective::InnerProduct { center_weight } => {
                let offsets = map_block!(|lane| center_weight * records[lane].get_center_product());
                let errors = map_block!(|lane| {
                    self.bound_product_error(scales[lane]) + FLOAT_TOLERANCE * offsets[lane].abs()
                });
                [map_block!(|lane| -products[lane] - offsets[lane]), errors]
            }
        }
    }

    /// Returns the root mean square of the rounding steps, if `doubled_count` are 2 and the others 1.
    #[inline(always)]
    fn get_mean_step(&self, doubled_count: usize) -> f32 {
        (1.0 + 3.0 * doubled_count as f32 / self.code.get_length() as f32).sqrt()
    }

    /// The rotated components are near Gaussian, so their root mean square is under half of the
    /// largest, 127. Using that for the norms avoids squares, which could underflow.
    #[inline(always)]
    fn bound_product_error(&self, step: f32) -> f32 {
        let deviation = 127.0 * (self.code.get_length() as f32 * ROUNDING_VARIANCE).sqrt();
        ERROR_DEVIATION_COUNT * deviation * self.scale * step + f32::MIN_POSITIVE
    }
}

/// For a difference d with rounding error e: |d + e|^2 - |d|^2 = 2 d.e + |e|^2. The last term is at
/// most `bias_factor * step^2`.
#[inline(always)]
fn bound_distance_error(distance: f32, step: f32, bias_factor: f32) -> f32 {
    let deviation = (distance.abs() * ROUNDING_VARIANCE).sqrt();
    step * (2.0 * ERROR_DEVIATION_COUNT * deviation + bias_factor * step)
}

struct Estimation<'a> {
    query: &'a EncodedQuery,
    precision: Precision,
    records: &'a [Record<'a>],
    estimates: &'a mut Estimates,
}

impl SimdOperation for Estimation<'_> {
    #[inline(always)]
    fn run_with<S: Simd>(self, simd: S) {
        let Estimates { distances, errors } = self.estimates;
        let (distances, errors) = (distances.as_chunks_mut().0, errors.as_chunks_mut().0);
        for (index, records) in self.records.chunks(BLOCK_LENGTH).enumerate() {
            let block = map_block!(|lane| records[lane.min(records.len() - 1)]);
            [distances[index], errors[index]] = match self.precision {
                Precision::Coarse => self.query.estimate_coarse(simd, &block),
                Precision::Full => self.query.estimate_full(simd, &block),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_distr::StandardNormal;

    use super::*;
    use crate::metric::{compute_inner_product, compute_squared_distance};
    use crate::quantizer::Quantizer;
    use crate::{IndexConfig, Metric};

    const PRECISIONS: [Precision; 2] = [Precision::Coarse, Precision::Full];

    fn estimate_all(
        query: &EncodedQuery,
        precision: Precision,
        words: &[Vec<u32>],
    ) -> Vec<[f32; 2]> {
        let records = Vec::from_iter(words.iter().map(|words| Record(words)));
        let mut estimates = Estimates::default();
        query.estimate_distances(precision, &records, &mut estimates);
        let get_estimate = |index: usize| [estimates.distances[index], estimates.errors[index]];
        (0..words.len()).map(get_estimate).collect()
    }

    fn sample_vectors(rng: &mut StdRng, count: usize, dimension: usize) -> Vec<Vec<f32>> {
        let sample_vector = |_| rng.sample_iter(StandardNormal).take(dimension).collect();
        (0..count).map(sample_vector).collect()
    }

    #[test]
    fn kernels_agree_on_random_and_extreme_codes() {
        let mut rng = StdRng::seed_from_u64(1);
        for length in (128..=4096).step_by(128) {
            let mut sample_code =
                || Vec::from_iter((0..length).map(|_| 2 * rng.random_range(-59..=59)));
            let mut codes = Vec::from_iter((0..length / 128 % 30).map(|_| sample_code()));
            codes.extend([126, -126].map(|extreme| {
                [vec![extreme / 126 * 118; 16], vec![extreme; length - 16]].concat()
            }));
            let header = crate::record::Header {
                scale: 1.0,
                squared_norm: 1e9,
                center_product: 0.0,
            };
            let words = Vec::from_iter(
                codes
                    .iter()
                    .map(|code| crate::record::pack_record(header, code)),
            );
            for code in [sample_code(), vec![127; length], vec![-127; length]] {
                let objective = Objective::InnerProduct { center_weight: 0.0 };
                let mut query = EncodedQuery::new(code.clone(), 1.0, 1e9, objective);
                for ([actual, _], other) in estimate_all(&query, Precision::Full, &words)
                    .into_iter()
                    .zip(&codes)
                {
                    let products = code
                        .iter()
                        .zip(other)
                        .map(|(&a, &b)| i32::from(a) * i32::from(b));
                    assert_eq!(actual, -products.sum::<i32>() as f32, "length={length}");
                }
                for (objective, precision) in [objective, Objective::EUCLIDEAN]
                    .into_iter()
                    .flat_map(|objective| PRECISIONS.map(|precision| (objective, precision)))
                {
                    (query.objective, query.kernel) = (objective, Kernel::PORTABLE);
                    let expected = estimate_all(&query, precision, &words);
                    for kernel in Kernel::list_accelerated() {
                        query.kernel = kernel;
                        let actual = estimate_all(&query, precision, &words);
                        assert_eq!(
                            actual, expected,
                            "{kernel:?}, {precision:?}, length={length}"
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn error_bounds_hold_for_nine_of_ten_estimates() {
        let mut rng = StdRng::seed_from_u64(2);
        for (metric, dimension) in [
            (Metric::Dot, 100),
            (Metric::Euclidean, 128),
            (Metric::Euclidean, 768),
        ] {
            let quantizer = Quantizer::new(IndexConfig { dimension, metric }, Vec::new());
            let rows = sample_vectors(&mut rng, BATCH_LENGTH, dimension);
            let words = Vec::from_iter(rows.iter().map(|row| quantizer.encode_row(row)));
            for precision in PRECISIONS {
                let mut miss_count = 0;
                for query in sample_vectors(&mut rng, 100, dimension) {
                    let estimates =
                        estimate_all(&quantizer.encode_query(&query), precision, &words);
                    for ([distance, error], row) in estimates.into_iter().zip(&rows) {
                        let expected = match metric {
                            Metric::Dot => -compute_inner_product(&query, row),
                            _ => compute_squared_distance(&query, row),
                        };
                        miss_count += usize::from((distance - expected as f32).abs() > error);
                    }
                }
                assert!(
                    miss_count < 10 * BATCH_LENGTH,
                    "{metric:?}, {precision:?}: miss_count={miss_count}"
                );
            }
            let own_query = EncodedQuery::from_record(Record(&words[0]));
            assert_eq!(estimate_all(&own_query, Precision::Full, &words)[0][0], 0.0);
        }
    }
}
