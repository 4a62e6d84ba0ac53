//! The sizes of cells and of encoded rows. They are part of the file format.

use crate::config::IndexConfig;
use crate::metric::Metric;
use crate::rotation::bound_mixing_error;

/// The rows whose sketches are interleaved, and the cells whose routing codes are.
pub(super) const LANE_COUNT: usize = 16;
/// The dimensions of one [`SignBlock`](super::kernels::SignBlock). Vectors are padded to a multiple.
pub(super) const CHUNK_LENGTH: usize = 128;
pub(super) const LINE_BYTES: usize = 64;
/// The greatest number of live rows in a cell.
pub(super) const MAX_CELL_ROW_COUNT: usize = 480;
/// A cell's newest rows are in a separate block of up to this many, which each append copies.
pub(super) const MAX_TAIL_ROW_COUNT: usize = 32;
/// A row's *position* in its cell is below this. The positions of the tail follow those of the base.
pub(super) const POSITION_COUNT: usize = MAX_CELL_ROW_COUNT + MAX_TAIL_ROW_COUNT;
pub(super) const BATCHES_PER_CELL: usize = POSITION_COUNT / LANE_COUNT;
/// Maintenance splits a cell with this many rows.
pub(super) const SPLIT_ROW_COUNT: usize = 384;
/// The approximate mean size of a cell in a growing table.
pub(super) const MEAN_CELL_ROW_COUNT: usize = 256;
/// A code starts with its scale and its bias, as f32.
pub(super) const CODE_HEADER_BYTES: usize = 8;
/// Up to this padded dimension, codes have more bits per dimension.
const MAX_LOW_DIMENSION: usize = 256;
/// A sketch covers at least one dimension in this many, because its error grows with that ratio.
const DIMENSIONS_PER_SKETCH_BIT: usize = 3;
/// The squared mean of the magnitude of a unit Gaussian.
const SIGN_GAIN: f32 = std::f32::consts::FRAC_2_PI;

/// A uniform quantizer that is optimal for a unit Gaussian.
#[derive(Clone, Copy)]
pub(super) struct Quantizer {
    /// From 1 to 4.
    pub bit_count: usize,
}

impl Quantizer {
    /// Returns the distance between two levels.
    pub fn get_step(self) -> f32 {
        [1.596, 0.996, 0.586, 0.335][self.bit_count - 1]
    }

    /// Returns the variance of an estimated product, relative to that of the product of random vectors.
    fn get_squared_error(self) -> f32 {
        [0.571, 0.135, 0.039, 0.0117][self.bit_count - 1]
    }

    /// Returns the approximate norm of a vector of `dimension` components whose code has the scale 1.
    pub fn get_norm_per_scale(self, dimension: usize) -> f32 {
        2.0 / self.get_step() / (1.0 + self.get_squared_error()) * (dimension as f32).sqrt()
    }

    /// Returns the standard deviation of an estimated product, per unit of the code's scale and of the
    /// other vector's norm.
    pub fn get_product_error(self) -> f32 {
        self.get_norm_per_scale(1) * self.get_squared_error().sqrt()
    }

    /// A level stands for the odd number `2 * level - get_max_level()`.
    pub fn get_max_level(self) -> u8 {
        (1 << self.bit_count) - 1
    }
}

#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub metric: Metric,
    /// A positive multiple of `CHUNK_LENGTH`.
    pub dimension: usize,
    /// The dimension before the padding.
    pub unpadded_dimension: usize,
    /// A sketch has the signs of this many leading chunks.
    pub sketch_chunk_count: usize,
    /// For the codes of rows.
    pub row_quantizer: Quantizer,
    /// For the routing codes of centroids.
    pub routing_quantizer: Quantizer,
}

impl Layout {
    pub fn new(config: IndexConfig) -> Self {
        let chunk_count = config.dimension.max(1).div_ceil(CHUNK_LENGTH);
        let dimension = chunk_count * CHUNK_LENGTH;
        let (row_bit_count, routing_bit_count) = match dimension {
            ..=MAX_LOW_DIMENSION => (4, 3),
            _ => (2, 1),
        };
        Self {
            metric: config.metric,
            dimension,
            unpadded_dimension: config.dimension,
            sketch_chunk_count: (chunk_count.div_ceil(DIMENSIONS_PER_SKETCH_BIT))
                .max(chunk_count.min(2)),
            row_quantizer: Quantizer {
                bit_count: row_bit_count,
            },
            routing_quantizer: Quantizer {
                bit_count: routing_bit_count,
            },
        }
    }

    pub fn get_sign_count(self) -> usize {
        self.sketch_chunk_count * CHUNK_LENGTH
    }

    /// Like [`Quantizer::get_product_error`], for a sketch. The variance is that of the signs' error, plus that
    /// of the dimensions without a sign.
    pub fn get_sketch_error(self) -> f32 {
        let share = self.get_sign_count() as f32 / self.dimension as f32;
        (share * (1.0 - SIGN_GAIN * share)).sqrt()
    }

    /// Returns, in the same unit, the greatest systematic error of a sketch. It has only leading components, so it
    /// underestimates the part of a product that the last components of the original vectors contribute.
    pub fn get_max_sketch_bias(self) -> f32 {
        let norm_per_scale =
            self.get_sign_count() as f32 * (SIGN_GAIN / self.dimension as f32).sqrt();
        bound_mixing_error(self.dimension) * norm_per_scale
    }

    /// Returns the size of the sketches of `LANE_COUNT` rows: their signs, and a line of factors.
    pub fn get_batch_line_count(self) -> usize {
        LANE_COUNT * self.get_sign_count() / 8 / LINE_BYTES + 1
    }

    pub fn get_code_bytes(self) -> usize {
        CODE_HEADER_BYTES + self.dimension * self.row_quantizer.bit_count / 8
    }

    /// Returns the number of sign blocks in the routing codes of `LANE_COUNT` cells.
    pub fn get_routing_block_count(self) -> usize {
        self.routing_quantizer.bit_count * self.dimension / CHUNK_LENGTH
    }
}
