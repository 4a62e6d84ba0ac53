//! Distances that are estimated from codes, and the error bounds of those estimates.

mod estimation;

pub(crate) use estimation::Estimates;

use crate::kernels::Kernel;
use crate::metric::compute_inner_product;
use crate::products::{COARSE_STEP, QueryCode};
use crate::record::{HEADER_BIT_COUNT, Precision, Record, SCALE_BIT_COUNT, round_to_code};

/// Variance of the error of rounding to an integer.
const ROUNDING_VARIANCE: f32 = 1.0 / 12.0;
/// Half width of an error interval in standard deviations. A neighbor is lost only if two
/// intervals are disjoint in the wrong order, which takes 2.8 to 4 deviations of their difference.
const ERROR_DEVIATION_COUNT: f32 = 2.0;
/// Bounds the relative error of a few f32 operations.
pub(crate) const FLOAT_TOLERANCE: f32 = 4.0 * f32::EPSILON;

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

/// The greatest magnitudes in the headers of some records.
#[derive(Clone, Copy, Default)]
pub(crate) struct HeaderLimits {
    scale: f32,
    squared_norm: f32,
    center_product: f32,
}

impl HeaderLimits {
    pub fn new<'a>(records: impl Iterator<Item = Record<'a>>) -> Self {
        records.fold(Self::default(), |limits, record| Self {
            scale: limits.scale.max(record.get_scale()),
            squared_norm: limits.squared_norm.max(record.get_squared_norm()),
            center_product: limits.center_product.max(record.get_center_product().abs()),
        })
    }
}

/// A query in the form that is compared with records.
pub(crate) struct EncodedQuery {
    pub kernel: Kernel,
    /// Widens the error intervals of sketches and of [`Precision::Full`]. At least 1.
    pub error_factor: f32,
    code: QueryCode,
    scale: f32,
    squared_norm: f32,
    objective: Objective,
    /// The expected squared norm of the error of rounding all components to integers.
    unit_squared_error: f32,
    /// By `Precision`.
    roundings: [Rounding; 2],
    /// The uncorrected coarse distance and the scale that identify a zero vector, or NaN.
    zero_estimate: [f32; 2],
}

/// Describes the rounding error of a record's code, in units of its scale.
#[derive(Clone, Copy)]
struct Rounding {
    /// The root mean square of the components' steps.
    step: f32,
    /// Bounds the effect of the squared error on a distance, in squared steps.
    bias_factor: f32,
}

impl EncodedQuery {
    /// `code * scale` approximates the rotated residual, and has `squared_norm`.
    pub fn new(code: Vec<i8>, scale: f32, squared_norm: f32, objective: Objective) -> Self {
        let length = code.len() as f32;
        let compute_mean_step =
            |doubled_count: usize| (1.0 + 3.0 * doubled_count as f32 / length).sqrt();
        Self {
            unit_squared_error: length * ROUNDING_VARIANCE,
            roundings: [
                Rounding {
                    step: COARSE_STEP as f32 * compute_mean_step(SCALE_BIT_COUNT),
                    // The mean of the squared error is subtracted, so only its deviation remains.
                    bias_factor: length.sqrt() / 3.0,
                },
                Rounding {
                    step: compute_mean_step(HEADER_BIT_COUNT),
                    bias_factor: length * ROUNDING_VARIANCE,
                },
            ],
            kernel: Kernel::get_fastest(),
            error_factor: 1.0,
            zero_estimate: [f32::NAN; 2],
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

    /// Returns the query for the Euclidean neighbors of `record`'s mirror image about this query's
    /// direction.
    pub fn reflect_record(&self, record: Record) -> Self {
        let (axis, mut image) = (self.decode_code(), Self::from_record(record).decode_code());
        let weight = 2.0 * compute_inner_product(&axis, &image) as f32 / self.squared_norm;
        for (component, axis_component) in image.iter_mut().zip(axis) {
            *component = weight * axis_component - *component;
        }
        let mut code = vec![0; image.len()];
        let squared_norm = record.get_squared_norm();
        let scale = (squared_norm / round_to_code(&image, &mut code).max(1) as f32).sqrt();
        Self::new(code, scale, squared_norm, Objective::EUCLIDEAN)
    }

    /// Returns the lowest precision that has the header fields which this query needs.
    pub fn get_min_precision(&self) -> Precision {
        match self.objective {
            Objective::InnerProduct { center_weight } if center_weight != 0.0 => Precision::Full,
            _ => Precision::Coarse,
        }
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

    /// Converts the excess of `record`'s distance over the ideal one to a squared distance. The order by inner
    /// product does not depend on the query's norm, which therefore counts as that of the record.
    pub fn convert_to_squared_distance(&self, excess: f32, record: Record) -> f32 {
        match self.objective {
            Objective::SquaredDistance { .. } => excess,
            Objective::InnerProduct { .. } => {
                2.0 * excess * record.get_squared_norm().sqrt() / self.squared_norm.sqrt()
            }
        }
    }

    /// Makes `record`'s `distance` comparable between queries. An inner product becomes the cosine distance
    /// of the residuals, because its order does not depend on the query's norm.
    pub fn normalize_distance(&self, distance: f32, record: Record) -> f32 {
        match self.objective {
            Objective::SquaredDistance { .. } => distance,
            Objective::InnerProduct { .. } => {
                let norm_product = self.squared_norm.sqrt() * record.get_squared_norm().sqrt();
                (distance - self.compute_ideal_distance(record)) / norm_product
            }
        }
    }

    /// Returns the rotated residual that the code approximates.
    pub fn decode_code(&self) -> Vec<f32> {
        let components = self.code.components.iter();
        components
            .map(|&component| self.scale * f32::from(component))
            .collect()
    }

    /// Returns the greatest squared distance from the query's code of a record within `limits` whose
    /// estimate, less its error bound, is at most `threshold`.
    pub fn bound_code_distance(&self, threshold: f32, limits: HeaderLimits) -> f32 {
        let norm_sum = self.squared_norm + limits.squared_norm;
        let max_estimate =
            threshold + self.bound_error(Precision::Full, 2.0 * norm_sum, limits.scale);
        let distance = match self.objective {
            Objective::SquaredDistance { .. } => max_estimate,
            Objective::InnerProduct { center_weight } => {
                norm_sum + 2.0 * (max_estimate + center_weight.abs() * limits.center_product)
            }
        };
        distance + FLOAT_TOLERANCE * norm_sum
    }

    /// Returns the half width of the interval around the estimate `distance` that holds the true
    /// value, for a record with `scale`. It is infinite or NaN if the magnitudes overflow.
    #[inline(always)]
    pub fn bound_error(&self, precision: Precision, distance: f32, scale: f32) -> f32 {
        let Rounding { step, bias_factor } = self.roundings[precision as usize];
        let deviation_count = match precision {
            Precision::Coarse => ERROR_DEVIATION_COUNT,
            Precision::Full => ERROR_DEVIATION_COUNT * self.error_factor,
        };
        match self.objective {
            // For a difference d with rounding error e: |d + e|^2 - |d|^2 = 2 d.e + |e|^2.
            Objective::SquaredDistance { min_error } => {
                let step = self.scale + step * scale;
                let deviation = (distance.abs() * ROUNDING_VARIANCE).sqrt();
                step * (2.0 * deviation_count * deviation + bias_factor * step) + min_error
            }
            // The rotated components are near Gaussian, so their root mean square is under half of
            // the largest, 127. Using that for the norms avoids squares, which could underflow.
            Objective::InnerProduct { .. } => {
                let deviation = 63.5 * (self.unit_squared_error * (1.0 + step * step)).sqrt();
                deviation_count * deviation * self.scale * scale + f32::MIN_POSITIVE
            }
        }
    }

    /// Returns the greatest coarse estimate of a record whose true distance is at most `threshold`.
    /// Only one side of the comparison has an error, so this takes two error bounds.
    pub fn bound_coarse_distance(&self, threshold: f32, max_scale: f32) -> f32 {
        threshold + 2.0 * self.bound_error(Precision::Coarse, threshold, max_scale)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_distr::StandardNormal;

    use super::*;
    use crate::metric::compute_squared_distance;
    use crate::quantizer::Quantizer;
    use crate::record_batch::{BATCH_LENGTH, RecordBatch};
    use crate::{IndexConfig, Metric};

    const PRECISIONS: [Precision; 2] = [Precision::Coarse, Precision::Full];

    fn estimate_all(
        query: &EncodedQuery,
        precision: Precision,
        words: &[Vec<u32>],
    ) -> Vec<[f32; 2]> {
        let mut records = RecordBatch::default();
        (records.slots, records.count) = (std::array::from_fn(|slot| slot as u32), words.len());
        records.set_records(query.code.get_length(), |slot| {
            Record(&words[slot as usize])
        });
        let mut estimates = Estimates::default();
        query.estimate_distances(precision, &records, &mut estimates);
        let get_estimate = |index: usize| {
            let (distance, scale) = (
                estimates.distances[index],
                Record(&words[index]).get_scale(),
            );
            [distance, query.bound_error(precision, distance, scale)]
        };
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
