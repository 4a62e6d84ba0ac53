//! Estimates a query's distances from a batch of records, with SIMD.

use super::{EncodedQuery, FLOAT_TOLERANCE, Objective};
use crate::kernels::{Simd, SimdOperation};
use crate::record::{Precision, Record, read_center_product, read_scale, read_squared_norm};
use crate::record_batch::{BATCH_LENGTH, Block, RecordBatch, RecordBlock, map_block};

/// The results for a batch of records. The values after the last record are arbitrary.
#[derive(bytemuck::Zeroable)]
pub(crate) struct Estimates {
    /// Lower is nearer.
    pub distances: [f32; BATCH_LENGTH],
    /// The results of [`EncodedQuery::bound_error`]. Set only by [`Precision::Full`].
    pub errors: [f32; BATCH_LENGTH],
    /// The scales of the records. Set only by [`Precision::Coarse`].
    pub scales: [f32; BATCH_LENGTH],
}

impl Default for Estimates {
    #[inline(always)]
    fn default() -> Self {
        bytemuck::Zeroable::zeroed()
    }
}

impl Estimates {
    #[inline(always)]
    pub fn compute_lower_bounds(&self) -> [f32; BATCH_LENGTH] {
        let mut lower_bounds = self.distances;
        for (bound, error) in lower_bounds.iter_mut().zip(&self.errors) {
            *bound -= error;
        }
        lower_bounds
    }
}

impl EncodedQuery {
    /// Sets the first `estimates` to those of `records`.
    pub fn estimate_distances(
        &self,
        precision: Precision,
        records: &RecordBatch,
        estimates: &mut Estimates,
    ) {
        self.kernel.run_simd(Estimation {
            query: self,
            precision,
            records,
            estimates,
        });
    }

    /// Makes coarse estimates give `record`, which encodes the zero vector, the distance of cosine 0.
    /// Its correction is in the header's norm, which the coarse plane lacks.
    pub fn set_zero_record(&mut self, record: Record) {
        let (mut batch, mut estimates) = (RecordBatch::default(), Estimates::default());
        batch.count = 1;
        batch.set_records(record.get_code_length(), |_| record);
        self.estimate_distances(Precision::Coarse, &batch, &mut estimates);
        self.zero_estimate = [estimates.distances[0], estimates.scales[0]];
    }

    /// Returns the distances and the scales.
    #[inline(always)]
    fn estimate_coarse<S: Simd>(&self, simd: S, records: RecordBlock) -> [Block<f32>; 2] {
        let [products, squared_norms] = self.code.multiply_coarse(simd, records);
        let scales = map_block!(|lane| read_scale(records.get_lines(lane, 0).0));
        let products = map_block!(|lane| self.scale * scales[lane] * products[lane] as f32);
        if let Objective::InnerProduct { .. } = self.objective {
            return [map_block!(|lane| -products[lane]), scales];
        }
        let step = self.roundings[Precision::Coarse as usize].step;
        let [zero_distance, zero_scale] = self.zero_estimate;
        let bias = self.unit_squared_error * step * step;
        let distances = map_block!(|lane| {
            let squared_norm = scales[lane] * scales[lane] * (squared_norms[lane] as f32 - bias);
            let distance = self.squared_norm + squared_norm - 2.0 * products[lane];
            let is_zero = (distance == zero_distance) & (scales[lane] == zero_scale);
            distance + f32::from(is_zero)
        });
        [distances, scales]
    }

    /// Returns the distances and their error bounds.
    #[inline(always)]
    fn estimate_full<S: Simd>(&self, simd: S, records: RecordBlock) -> [Block<f32>; 2] {
        let products = self.code.multiply_full(simd, records);
        let scales = map_block!(|lane| read_scale(records.get_lines(lane, 0).0));
        let products = map_block!(|lane| self.scale * scales[lane] * products[lane] as f32);
        match self.objective {
            Objective::SquaredDistance { .. } => {
                let distances = map_block!(|lane| {
                    let norm_sum =
                        self.squared_norm + read_squared_norm(records.get_lines(lane, 0).1);
                    (norm_sum * (1.0 - FLOAT_TOLERANCE) - 2.0 * products[lane]).max(0.0)
                });
                let errors = map_block!(|lane| self.bound_error(
                    Precision::Full,
                    distances[lane],
                    scales[lane]
                ));
                [distances, errors]
            }
            Objective::InnerProduct { center_weight } => {
                let offsets = map_block!(
                    |lane| center_weight * read_center_product(records.get_lines(lane, 0).1)
                );
                let distances = map_block!(|lane| -products[lane] - offsets[lane]);
                let errors = map_block!(|lane| {
                    self.bound_error(Precision::Full, distances[lane], scales[lane])
                        + FLOAT_TOLERANCE * offsets[lane].abs()
                });
                [distances, errors]
            }
        }
    }
}

struct Estimation<'a> {
    query: &'a EncodedQuery,
    precision: Precision,
    records: &'a RecordBatch<'a>,
    estimates: &'a mut Estimates,
}

impl SimdOperation for Estimation<'_> {
    #[inline(always)]
    fn run_with<S: Simd>(self, simd: S) {
        let Estimates {
            distances,
            errors,
            scales,
        } = self.estimates;
        let (distances, errors) = (distances.as_chunks_mut().0, errors.as_chunks_mut().0);
        let blocks = self.records.iter_blocks().enumerate();
        match self.precision {
            Precision::Coarse => {
                for (index, block) in blocks {
                    [distances[index], scales.as_chunks_mut().0[index]] =
                        self.query.estimate_coarse(simd, block);
                }
            }
            Precision::Full => {
                for (index, block) in blocks {
                    [distances[index], errors[index]] = self.query.estimate_full(simd, block);
                }
            }
        }
    }
}
