//! Codes of `BITS` bits per component for rotated unit vectors.
//!
//! They have no header and are aligned to cache lines, which is the best case for every width.

use std::arch::x86_64::*;

use bytemuck::must_cast;
use rayon::prelude::*;

use crate::matrix::{GROUP_LENGTH, Matrix};

pub struct Codes<const BITS: usize>(pub Matrix);

/// An int8 code and the sum of its components.
pub struct Query(Vec<i8>, i32);

impl Query {
    pub fn new(vector: &[f32]) -> Self {
        let factor = (vector.len() as f32).sqrt() / Codes::<8>::STEP;
        let code = Vec::from_iter(vector.iter().map(|value| (value * factor).round() as i8));
        let sum = code.iter().map(|&component| i32::from(component)).sum();
        Self(code, sum)
    }
}

impl<const BITS: usize> Codes<BITS> {
    const MAX_LEVEL: i32 = (1 << BITS) - 1;
    /// The best uniform step for a standard normal variable.
    const STEP: f32 = match BITS {
        1 => 1.596,
        4 => 0.335,
        _ => 0.033,
    };

    pub fn new(vectors: &Matrix) -> Self {
        let row_bytes = vectors.get_vector(0).len() * BITS / 8;
        let mut codes = Matrix::new(vectors.get_row_count(), row_bytes);
        let rows = codes.bytes.par_chunks_mut(row_bytes).enumerate();
        rows.for_each(|(row, code)| Self::encode_vector(vectors.get_vector(row as u32), code));
        Self(codes)
    }

    fn encode_vector(vector: &[f32], code: &mut [u8]) {
        let (step, middle) = (
            Self::STEP / (vector.len() as f32).sqrt(),
            Self::MAX_LEVEL as f32 / 2.0,
        );
        let round_value = |value: f32| (value / step + middle + 0.5).min(2.0 * middle) as u8;
        // The gain makes the code's product with its own vector 1, so no factor needs to be stored.
        let mut gain = 1.0;
        for _ in 0..3 {
            let products = vector
                .iter()
                .map(|&value| value * (f32::from(round_value(gain * value)) - middle));
            gain /= step * products.sum::<f32>();
        }
        for (index, &value) in vector.iter().enumerate() {
            let (byte, shift) = match BITS {
                1 => (index / 8, index % 8),
                4 => (index / GROUP_LENGTH * 64 + index % 64, index / 64 % 2 * 4),
                _ => (index, 0),
            };
            code[byte] |= round_value(gain * value) << shift;
        }
    }

    /// Returns a positive multiple of the estimated inner product.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vnni")]
    pub fn compute_score(&self, query: &Query, row: u32) -> i32 {
        let mut sums = [_mm512_setzero_si512(); 2];
        let groups = self.0.get_bytes(row).chunks_exact(GROUP_LENGTH * BITS / 8);
        for (code, &components) in groups.zip(query.0.as_chunks::<GROUP_LENGTH>().0) {
            let components: [__m512i; 2] = must_cast(components);
            let load_line = |index: usize| must_cast(code.as_chunks::<64>().0[index]);
            for half in 0..2 {
                let levels = match (BITS, half) {
                    (1, _) => {
                        _mm512_maskz_set1_epi8(u64::from_le_bytes(code.as_chunks().0[half]), 1)
                    }
                    (4, 0) => _mm512_and_si512(load_line(0), _mm512_set1_epi8(15)),
                    (4, _) => {
                        _mm512_and_si512(_mm512_srli_epi16::<4>(load_line(0)), _mm512_set1_epi8(15))
                    }
                    _ => load_line(half),
                };
                sums[half] = _mm512_dpbusd_epi32(sums[half], levels, components[half]);
            }
        }
        2 * _mm512_reduce_add_epi32(_mm512_add_epi32(sums[0], sums[1])) - Self::MAX_LEVEL * query.1
    }
}
