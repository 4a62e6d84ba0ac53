//! Float arithmetic that the compiler vectorizes. Its results do not depend on the instruction set.

use super::layout::LANE_COUNT;

pub(super) type Lanes = [f32; LANE_COUNT];

/// Keeps a divisor positive.
pub(super) const TINY: f32 = 1e-30;

#[inline(always)]
pub(super) fn map_lanes<T: Copy + Default>(mut compute: impl FnMut(usize) -> T) -> [T; LANE_COUNT] {
    let mut lanes = [T::default(); LANE_COUNT];
    for (lane, value) in lanes.iter_mut().enumerate() {
        *value = compute(lane);
    }
    lanes
}

/// Unlike `f32::max`, this is one instruction. It returns `right` if either is NaN.
#[inline(always)]
pub(super) fn select_max(left: f32, right: f32) -> f32 {
    if left > right { left } else { right }
}

#[inline(always)]
pub(super) fn select_min(left: f32, right: f32) -> f32 {
    if left < right { left } else { right }
}

/// Returns `values` in the lanes for which `mask` has a bit, and `other` in the rest.
#[inline(always)]
pub(super) fn select_lanes(mask: u32, values: &Lanes, other: f32) -> Lanes {
    let bits: [u32; LANE_COUNT] = map_lanes(|lane| 1 << lane);
    map_lanes(|lane| match mask & bits[lane] {
        0 => other,
        _ => values[lane],
    })
}

#[inline(always)]
fn reduce_lanes(values: Lanes, combine: impl Fn(f32, f32) -> f32) -> f32 {
    // Otherwise the compiler narrows the preceding loop to the two lanes of the last step.
    let values = std::hint::black_box(values);
    let eight: [f32; 8] = std::array::from_fn(|lane| combine(values[lane], values[lane + 8]));
    let four: [f32; 4] = std::array::from_fn(|lane| combine(eight[lane], eight[lane + 4]));
    combine(combine(four[0], four[2]), combine(four[1], four[3]))
}

#[inline(always)]
pub(super) fn reduce_sum(values: Lanes) -> f32 {
    reduce_lanes(values, |left, right| left + right)
}

#[inline(always)]
pub(super) fn reduce_max(values: Lanes) -> f32 {
    reduce_lanes(values, select_max)
}

/// Sums `term` over the pairs of `left` and `right`, whose length is a multiple of 32.
#[inline(always)]
pub(super) fn sum_pairs<A: Copy, B: Copy>(
    left: &[A],
    right: &[B],
    term: impl Fn(A, B) -> f32,
) -> f32 {
    const LENGTH: usize = 2 * LANE_COUNT;
    let mut sums = [0.0; LENGTH];
    for (left, right) in (left.as_chunks::<LENGTH>().0.iter()).zip(right.as_chunks::<LENGTH>().0) {
        for lane in 0..LENGTH {
            sums[lane] += term(left[lane], right[lane]);
        }
    }
    reduce_sum(map_lanes(|lane| sums[lane] + sums[LANE_COUNT + lane]))
}

#[inline(always)]
pub(super) fn multiply_vectors(left: &[f32], right: &[f32]) -> f32 {
    sum_pairs(left, right, |left, right| left * right)
}

#[inline(always)]
pub(super) fn compute_squared_distance(left: &[f32], right: &[f32]) -> f32 {
    sum_pairs(left, right, |left, right| (left - right) * (left - right))
}

/// Rounds a `value` of magnitude under 2^22 to the nearest integer.
#[inline(always)]
pub(super) fn round_value(value: f32) -> i32 {
    // Adding 1.5 * 2^23 leaves the nearest integer in the low mantissa bits.
    const OFFSET: f32 = 12_582_912.0;
    ((value + OFFSET).to_bits()).wrapping_sub(OFFSET.to_bits()) as i32
}
