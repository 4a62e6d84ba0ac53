//! Encodes centroids, the residuals of rows, and the lookup tables of queries.
//!
//! A residual `r` is stored as odd integers `d` and a scale `s` with `s <d, r> = <r, r>`, so that
//! `s <d, v>` estimates `<r, v>` without a systematic error. For a row at `c + r` and a query `q`:
//!
//! ```text
//! score = score of c + bias + s <d, q>
//! ```
//!
//! The bias is 0 with `Dot`, and otherwise `-<r, r> / 2 - s <d, c>`. Its second term makes the error
//! proportional to the query's distance from the centroid, with one set of tables for all cells.

use bytemuck::Zeroable;

use super::blob::Blob;
use super::kernels::{CHUNK_BYTES, CellSimd, MAX_ENTRY_SUM, SignTable, vectorize};
use super::lanes::{Lanes, TINY, map_lanes, multiply_vectors, round_value, select_min, sum_pairs};
use super::layout::{CHUNK_LENGTH, CODE_HEADER_BYTES, LANE_COUNT, LINE_BYTES, Layout, Quantizer};
use crate::kernels::gather_bits;
use crate::metric::Metric;
use crate::record::find_max_magnitude;

const MAX_COMPONENT: f32 = 127.0;
/// Bounds a sketch's scale if its dimensions hold almost none of the residual.
const MIN_SKETCHED_NORM_SHARE: f32 = 1e-3;

/// Writes `values` to `components` as multiples of the returned step.
#[inline(always)]
fn round_to_bytes(values: &[f32], components: &mut [i8]) -> f32 {
    let step = find_max_magnitude(values).max(TINY) / MAX_COMPONENT;
    let factor = step.recip();
    for (component, value) in components.iter_mut().zip(values) {
        *component = round_value(value * factor) as i8;
    }
    step
}

/// Returns the scale of the signs of `head`, the leading components of a vector with `squared_norm`.
#[inline(always)]
fn compute_sign_scale(head: &[f32], squared_norm: f32) -> f32 {
    let min_sum = MIN_SKETCHED_NORM_SHARE * squared_norm.sqrt() + TINY;
    squared_norm / sum_pairs(head, head, |value, _| value.abs()).max(min_sum)
}

/// The levels of a vector under a [`Quantizer`].
struct Levels {
    values: Vec<u8>,
    max_level: f32,
}

impl Levels {
    #[inline(always)]
    fn new(quantizer: Quantizer, vector: &[f32], squared_norm: f32) -> Self {
        let step = quantizer.get_step() * (squared_norm / vector.len() as f32).sqrt();
        let (factor, half) = (step.max(TINY).recip(), 1i32 << (quantizer.bit_count - 1));
        let mut values = vec![0; vector.len()];
        for (level, &value) in values.iter_mut().zip(vector) {
            // The magnitude is rounded separately, so that the top bit is the sign.
            let scaled = select_min(value.abs() * factor - 0.499, (half - 1) as f32);
            let magnitude = round_value(scaled);
            *level = half.wrapping_add(if value > 0.0 { magnitude } else { !magnitude }) as u8;
        }
        Self {
            values,
            max_level: quantizer.get_max_level().into(),
        }
    }

    /// Returns the product of `vector` with the odd integers that the levels stand for.
    #[inline(always)]
    fn multiply_vector<T: Copy + Into<f32>>(&self, vector: &[T]) -> f32 {
        sum_pairs(&self.values, vector, |level, value| {
            (2.0 * f32::from(level) - self.max_level) * value.into()
        })
    }

    /// Returns bit `bit` of each level of each chunk.
    fn iter_plane(&self, bit: usize) -> impl Iterator<Item = [u8; CHUNK_BYTES]> {
        let chunks = self.values.as_chunks::<CHUNK_LENGTH>().0.iter();
        chunks.map(move |levels| {
            let shifted = levels.map(|level| level << (7 - bit));
            let words: [u32; 4] =
                std::array::from_fn(|word| gather_bits::<7>(&shifted[32 * word..][..32]));
            bytemuck::must_cast(words)
        })
    }
}

/// A point that is exactly its components times its scale. Clones share the components.
#[derive(Clone)]
pub(super) struct Centroid {
    pub components: Blob,
    pub scale: f32,
}

/// A short code of a centroid, which queries and inserts compare for every cell.
pub(super) struct RoutingCode {
    /// By plane, most significant first, and then by chunk.
    pub signs: Vec<[u8; CHUNK_BYTES]>,
    pub scale: f32,
    /// The scale of the leading signs alone, as many as a sketch has.
    pub sign_scale: f32,
    pub squared_norm: f32,
}

impl Centroid {
    pub fn new(vector: &[f32]) -> Self {
        let mut scale = 0.0;
        let components = Blob::new(vector.len() / LINE_BYTES, |lines| {
            scale = round_to_bytes(vector, bytemuck::must_cast_slice_mut(lines));
        });
        Self { components, scale }
    }

    pub fn is_same(&self, other: &Self) -> bool {
        self.components.get_id() == other.components.get_id()
    }

    #[inline(always)]
    pub fn get_components(&self) -> &[i8] {
        bytemuck::must_cast_slice(self.components.get_lines())
    }

    #[inline(always)]
    pub fn multiply_vector(&self, vector: &[f32]) -> f32 {
        let multiply = |component, value| f32::from(component) * value;
        self.scale * sum_pairs(self.get_components(), vector, multiply)
    }

    #[inline(always)]
    pub fn compute_squared_distance(&self, vector: &[f32]) -> f32 {
        sum_pairs(self.get_components(), vector, |component, value| {
            let difference = value - self.scale * f32::from(component);
            difference * difference
        })
    }

    pub fn decode_vector(&self) -> Vec<f32> {
        let components = self.get_components().iter();
        Vec::from_iter(components.map(|&value| self.scale * f32::from(value)))
    }

    pub fn encode_routing_code(&self, layout: Layout) -> RoutingCode {
        let (vector, quantizer) = (self.decode_vector(), layout.routing_quantizer);
        let squared_norm = multiply_vectors(&vector, &vector);
        let levels = Levels::new(quantizer, &vector, squared_norm);
        let planes = (0..quantizer.bit_count).rev();
        RoutingCode {
            signs: planes.flat_map(|bit| levels.iter_plane(bit)).collect(),
            scale: squared_norm / levels.multiply_vector(&vector).max(TINY),
            sign_scale: compute_sign_scale(&vector[..layout.get_sign_count()], squared_norm),
            squared_norm,
        }
    }
}

/// What a cell stores for one row.
pub(super) struct EncodedRow {
    pub slot: u32,
    pub signs: Vec<[u8; CHUNK_BYTES]>,
    /// The sketch's bias in the high half and its scale in the low half, as bfloat16.
    pub factors: u32,
    /// The header, and then the levels in the order of `CellSimd::multiply_code`.
    pub code: Vec<u8>,
    /// The squared norm of the residual. A cell keeps only its mean.
    pub squared_radius: f32,
}

/// Returns the scale and the bias of a sketch.
#[inline(always)]
pub(super) fn decode_factors(factors: u32) -> (f32, f32) {
    (
        f32::from_bits(factors << 16),
        f32::from_bits(factors & !0xFFFF),
    )
}

/// Returns the scale and the bias of a code, and its levels.
#[inline(always)]
pub(super) fn split_code(code: &[u8]) -> (f32, f32, &[u8]) {
    let (header, levels) = code.split_at(CODE_HEADER_BYTES);
    let [scale, bias]: [f32; 2] = bytemuck::pod_read_unaligned(header);
    (scale, bias, levels)
}

/// Returns the least bfloat16 that is at least `value`, in the high half.
fn round_up_to_bfloat(value: f32) -> u32 {
    (value.to_bits() + if value > 0.0 { 0xFFFF } else { 0 }) & !0xFFFF
}

/// A row in a table's frame.
pub(super) struct FramedRow {
    pub slot: u32,
    pub values: Vec<f32>,
    /// Added to the row's scores. With `Cosine`, a zero vector scores as if its squared distance from
    /// any query were 2 instead of 1.
    pub score_offset: f32,
}

impl EncodedRow {
    /// Returns a row without content, which only a search of original vectors can score.
    pub fn new_blank(layout: Layout, slot: u32) -> Self {
        Self {
            slot,
            signs: vec![[0; CHUNK_BYTES]; layout.sketch_chunk_count],
            factors: 0,
            code: vec![0; layout.get_code_bytes()],
            squared_radius: 0.0,
        }
    }

    pub fn new(layout: Layout, row: &FramedRow, centroid: &Centroid) -> Self {
        vectorize!(Self::encode_residual(layout, row, centroid))
    }

    #[inline(always)]
    fn encode_residual(layout: Layout, row: &FramedRow, centroid: &Centroid) -> Self {
        let (mut residual, components) = (row.values.clone(), centroid.get_components());
        for (value, &component) in residual.iter_mut().zip(components) {
            *value -= centroid.scale * f32::from(component);
        }
        let squared_radius = multiply_vectors(&residual, &residual);
        let compute_bias = |scale: f32, component_product: f32| match layout.metric {
            Metric::Dot => 0.0,
            _ => {
                row.score_offset - 0.5 * squared_radius - scale * centroid.scale * component_product
            }
        };

        let head = &residual[..layout.get_sign_count()];
        let sketch_scale = (compute_sign_scale(head, squared_radius).to_bits() + 0x8000) >> 16;
        let sign_product = sum_pairs(head, components, |value, component| {
            f32::from(component) * if value > 0.0 { 1.0 } else { -1.0 }
        });
        let sketch_bias = compute_bias(decode_factors(sketch_scale).0, sign_product);

        let bit_count = layout.row_quantizer.bit_count;
        let levels = Levels::new(layout.row_quantizer, &residual, squared_radius);
        let scale = squared_radius / levels.multiply_vector(&residual).max(TINY);
        let header = [
            scale,
            compute_bias(scale, levels.multiply_vector(components)),
        ];
        let mut code = vec![0; layout.get_code_bytes()];
        let (header_bytes, bytes) = code.split_at_mut(CODE_HEADER_BYTES);
        header_bytes.copy_from_slice(bytemuck::bytes_of(&header));
        for (field, levels) in levels.values.chunks(bytes.len()).enumerate() {
            for (byte, level) in bytes.iter_mut().zip(levels) {
                *byte |= level.wrapping_shl((field * bit_count) as u32);
            }
        }
        let signs = levels.iter_plane(bit_count - 1);
        Self {
            slot: row.slot,
            signs: signs.take(layout.sketch_chunk_count).collect(),
            factors: round_up_to_bfloat(sketch_bias) | sketch_scale,
            code,
            squared_radius,
        }
    }
}

/// A vector in the form that multiplies it with the levels of a code.
pub(super) struct ByteVector {
    components: Vec<i8>,
    /// The value of one unit of a component.
    pub step: f32,
    /// The product of `components` with the offset of the levels.
    level_offset: i32,
    bit_count: usize,
    pub squared_norm: f32,
}

impl ByteVector {
    pub fn new(layout: Layout, vector: &[f32]) -> Self {
        let mut components = vec![0; vector.len()];
        vectorize!({
            round_to_bytes(vector, &mut components);
            let product = sum_pairs(&components, vector, |component, value| {
                f32::from(component) * value
            });
            let terms = components.iter().map(|&component| i32::from(component));
            let squared_norm = multiply_vectors(vector, vector);
            Self {
                // With this step, the rounding error is orthogonal to the vector.
                step: squared_norm / product.max(TINY),
                level_offset: i32::from(layout.row_quantizer.get_max_level())
                    * terms.fold(0, i32::wrapping_add),
                bit_count: layout.row_quantizer.bit_count,
                squared_norm,
                components,
            }
        })
    }

    /// Returns the product with the odd integers that the `levels` of a row's code stand for.
    #[inline(always)]
    pub fn multiply_levels(&self, simd: impl CellSimd, levels: &[u8]) -> f32 {
        let product = match self.bit_count {
            2 => simd.multiply_code::<2>(levels, &self.components),
            _ => simd.multiply_code::<4>(levels, &self.components),
        };
        self.step * (2 * product - self.level_offset) as f32
    }
}

/// The tables that multiply one vector with signs.
pub(super) struct SignTables {
    /// One per chunk.
    pub tables: Vec<SignTable>,
    /// The value of one unit of an entry.
    pub step: f32,
    pub squared_norm: f32,
}

impl SignTables {
    pub fn new(vector: &[f32]) -> Self {
        vectorize!(Self::compute_tables(vector))
    }

    /// Returns the standard deviation that the rounding of the entries adds to a sum over `sign_count` signs.
    pub fn compute_rounding_error(&self, sign_count: usize) -> f32 {
        self.step * (sign_count as f32 / 4.0 / 12.0).sqrt()
    }

    #[inline(always)]
    fn compute_tables(vector: &[f32]) -> Self {
        let mut max_sum = TINY;
        for chunk in vector.as_chunks::<CHUNK_LENGTH>().0 {
            let mut sums = Lanes::default();
            for values in chunk.as_chunks::<LANE_COUNT>().0 {
                sums = map_lanes(|lane| sums[lane] + values[lane].abs());
            }
            // The components of the even bytes of signs, and those of the odd ones.
            for sums in std::hint::black_box(sums).as_chunks::<8>().0 {
                max_sum = max_sum.max(sums.iter().sum());
            }
        }
        // Rounding adds up to half a step to each of the `CHUNK_BYTES` entries of a sum.
        let step = max_sum / (f32::from(MAX_ENTRY_SUM) - 0.5 * CHUNK_BYTES as f32);
        let nibbles = vector.as_chunks::<4>().0;
        let factors: [Lanes; 4] = std::array::from_fn(|bit| {
            map_lanes(|signs| if signs >> bit & 1 == 1 { 1.0 } else { -1.0 } / step)
        });
        let mut tables = vec![SignTable::zeroed(); vector.len() / CHUNK_LENGTH];
        for (table, nibbles) in tables.iter_mut().zip(nibbles.chunks(2 * CHUNK_BYTES)) {
            for (index, [a, b, c, d]) in nibbles.iter().enumerate() {
                let entries = map_lanes(|signs| {
                    let low = a * factors[0][signs] + b * factors[1][signs];
                    let high = c * factors[2][signs] + d * factors[3][signs];
                    round_value(low + high) as i8
                });
                // Otherwise the compiler vectorizes across nibbles, with scattered stores.
                table.0[index % 2][index / 2] = std::hint::black_box(entries);
            }
        }
        Self {
            tables,
            step,
            squared_norm: multiply_vectors(vector, vector),
        }
    }
}
