//! A fixed pseudorandom rotation, applied before quantization.
//!
//! It spreads an outlier dimension over all components and makes rounding errors independent of
//! the data, which the error bounds in `quantizer` rely on. It is part of the file format.

use std::sync::LazyLock;

use xxhash_rust::xxh3::xxh3_64;

const SIGN_COUNT: usize = 4096;
const MAX_ROUND_COUNT: usize = 3;

static SIGNS: LazyLock<Vec<f32>> = LazyLock::new(|| {
    (0..(MAX_ROUND_COUNT * SIGN_COUNT) as u32)
        .map(|index| {
            if xxh3_64(&index.to_le_bytes()) & 1 == 0 {
                1.0
            } else {
                -1.0
            }
        })
        .collect()
});

/// Applies rounds of sign flips and Hadamard transforms. If the length is not a power of two, the
/// rounds alternate between the longest prefix and suffix whose length is.
#[inline(always)]
pub(crate) fn rotate_vector(vector: &mut [f32]) {
    let window_length = 1 << vector.len().ilog2();
    let suffix_start = vector.len() - window_length;
    let round_count = if suffix_start == 0 {
        2
    } else {
        MAX_ROUND_COUNT
    };
    let factor = (window_length as f32).sqrt().recip();
    for (round, signs) in SIGNS.chunks(SIGN_COUNT).take(round_count).enumerate() {
        let window = &mut vector[round % 2 * suffix_start..][..window_length];
        for block in window.chunks_mut(SIGN_COUNT) {
            for (component, sign) in block.iter_mut().zip(signs) {
                *component *= sign * factor;
            }
        }
        apply_hadamard_transform(window);
    }
}

/// Returns the greatest error of a cosine that is estimated from the leading components of rotated vectors, apart
/// from noise. The components beyond the first window reach those only through its overlap with the second, which
/// is small if `length` is just under a power of two (journal 3603).
pub(crate) fn bound_mixing_error(length: usize) -> f32 {
    let length_ratio = length as f32 / (1 << length.ilog2()) as f32;
    let lost_share = (length_ratio - 1.0).powi(2);
    // A row with more energy in those components has a greater scale, which makes up for the loss.
    lost_share * (1.0 - length_ratio.recip()).sqrt()
}

#[inline(always)]
fn apply_hadamard_transform(values: &mut [f32]) {
    for block in values.as_chunks_mut().0 {
        let lanes = apply_lane_butterflies::<2>(apply_lane_butterflies::<1>(*block));
        *block = apply_lane_butterflies::<8>(apply_lane_butterflies::<4>(lanes));
    }
    for stage in 4..values.len().ilog2() {
        apply_butterflies(values, 1 << stage);
    }
}

#[inline(always)]
fn apply_butterflies(values: &mut [f32], stride: usize) {
    for block in values.chunks_exact_mut(2 * stride) {
        let (low, high) = block.split_at_mut(stride);
        for (a, b) in low.iter_mut().zip(high) {
            (*a, *b) = (*a + *b, *a - *b);
        }
    }
}

/// Equals `apply_butterflies`, in a form that compiles to a shuffle, a multiplication and an addition.
#[inline(always)]
fn apply_lane_butterflies<const STRIDE: usize>(lanes: [f32; 16]) -> [f32; 16] {
    let mut result = [0.0; 16];
    for (lane, value) in result.iter_mut().enumerate() {
        let sign = if lane & STRIDE == 0 { 1.0 } else { -1.0 };
        *value = lanes[lane ^ STRIDE] + sign * lanes[lane];
    }
    result
}
