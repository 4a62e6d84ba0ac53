//! Distance kernels, chosen at run time. This is the only module with CPU-specific code.

use std::sync::LazyLock;

/// The length of every code is a multiple of this.
pub(crate) const CODE_BLOCK_LENGTH: usize = 64;
const FLOAT_LANE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug)]
enum InstructionSet {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512Vnni,
}

/// An instruction set that this CPU supports. All kernels return identical results.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Kernel(InstructionSet);

impl Kernel {
    const PORTABLE: Self = Self(InstructionSet::Portable);

    pub fn get_fastest() -> Self {
        static FASTEST: LazyLock<Kernel> =
            LazyLock::new(|| Kernel::list_accelerated().pop().unwrap_or(Kernel::PORTABLE));
        *FASTEST
    }

    /// Lists the supported kernels other than the portable one, slowest first.
    fn list_accelerated() -> Vec<Self> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            let mut kernels = vec![Self(InstructionSet::Avx2)];
            if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vnni") {
                kernels.push(Self(InstructionSet::Avx512Vnni));
            }
            return kernels;
        }
        Vec::new()
    }

    /// Passes each item and the inner product of its code with `query` to `consume`.
    ///
    /// Components are in -127..=127. The loop is inside the kernel so that the iterator and
    /// `consume` are inlined into it, and dispatch is paid once per batch.
    #[inline]
    pub fn multiply_codes<'a, T>(
        self,
        query: &[i8],
        items: impl Iterator<Item = (T, &'a [i8])>,
        mut consume: impl FnMut(T, i32),
    ) {
        match self.0 {
            InstructionSet::Portable => {
                for (item, code) in items {
                    let pairs = query.iter().zip(code);
                    consume(
                        item,
                        pairs.map(|(&a, &b)| i32::from(a) * i32::from(b)).sum(),
                    );
                }
            }
            // SAFETY: `list_accelerated` creates this variant only after detecting AVX2.
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2 => unsafe { x86::multiply_codes_avx2(query, items, consume) },
            // SAFETY: `list_accelerated` creates this variant only after detecting both features.
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx512Vnni => unsafe {
                x86::multiply_codes_vnni(query, items, consume)
            },
        }
    }

    /// Sums `term` over the component pairs in f64, where no product of f32 values overflows.
    #[inline]
    pub fn sum_terms(self, a: &[f32], b: &[f32], term: impl Fn(f64, f64) -> f64) -> f64 {
        self.run_vectorized(
            #[inline(always)]
            || sum_terms_in_lanes(a, b, term),
        )
    }

    /// Compiles the inlined code of `operation` for wide registers. Its result does not change.
    #[inline(always)]
    pub fn run_vectorized<T>(self, operation: impl FnOnce() -> T) -> T {
        match self.0 {
            InstructionSet::Portable => operation(),
            // With AVX-512, the compiler turns the rotation into gathers, which are slower.
            // SAFETY: `list_accelerated` creates the other variants only after detecting AVX2.
            #[cfg(target_arch = "x86_64")]
            _ => unsafe { x86::run_with_avx2(operation) },
        }
    }
}

#[inline(always)]
fn sum_terms_in_lanes(a: &[f32], b: &[f32], term: impl Fn(f64, f64) -> f64) -> f64 {
    let (a_blocks, a_remainder) = a.as_chunks::<FLOAT_LANE_COUNT>();
    let (b_blocks, b_remainder) = b.as_chunks::<FLOAT_LANE_COUNT>();
    let mut sums = [0.0; FLOAT_LANE_COUNT];
    for (a, b) in a_blocks.iter().zip(b_blocks) {
        for lane in 0..FLOAT_LANE_COUNT {
            sums[lane] += term(a[lane].into(), b[lane].into());
        }
    }
    let remainder = a_remainder.iter().zip(b_remainder);
    remainder.fold(sums.iter().sum(), |sum, (&a, &b)| {
        sum + term(a.into(), b.into())
    })
}

/// Returns a mask with a bit for each of `words` that equals `expected`.
#[inline(always)]
pub(crate) fn find_equal_words(words: &[u32; 32], expected: u32) -> u32 {
    #[cfg(target_arch = "x86_64")]
    let masks = words.as_chunks::<4>().0.iter().map(|&lanes| {
        use std::arch::x86_64::{_mm_castsi128_ps, _mm_cmpeq_epi32, _mm_movemask_ps};
        let [lanes, expected] = [lanes, [expected; 4]].map(bytemuck::must_cast);
        // SAFETY: SSE2 is part of x86-64.
        unsafe { _mm_movemask_ps(_mm_castsi128_ps(_mm_cmpeq_epi32(lanes, expected))) as u32 }
    });
    #[cfg(not(target_arch = "x86_64"))]
    let masks = words.iter().map(|&word| u32::from(word == expected));
    let bits_per_mask = words.len() / masks.len();
    masks.rfold(0, |result, mask| result << bits_per_mask | mask)
}

/// Starts loading the first cache lines of `values`. The hardware prefetcher continues from there.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub(crate) fn prefetch_slice<T>(values: &[T]) {
    #[cfg(target_arch = "x86_64")]
    for line in 0..size_of_val(values).div_ceil(64).min(8) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: SSE is part of x86-64, and the address is inside `values`.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(values.as_ptr().cast::<i8>().add(line * 64)) };
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::must_cast;

    #[target_feature(enable = "avx2")]
    pub fn run_with_avx2<T>(operation: impl FnOnce() -> T) -> T {
        operation()
    }

    /// `maddubs` needs one unsigned operand, so the query's signs are moved to the code.
    #[target_feature(enable = "avx2")]
    pub fn multiply_codes_avx2<'a, T>(
        query: &[i8],
        items: impl Iterator<Item = (T, &'a [i8])>,
        mut consume: impl FnMut(T, i32),
    ) {
        let query_blocks = query.as_chunks::<32>().0;
        for (item, code) in items {
            let mut sums = _mm256_setzero_si256();
            for (&a, &b) in query_blocks.iter().zip(code.as_chunks::<32>().0) {
                let (a, b) = (must_cast(a), must_cast(b));
                let pairs = _mm256_maddubs_epi16(_mm256_abs_epi8(a), _mm256_sign_epi8(b, a));
                sums = _mm256_add_epi32(sums, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
            }
            let lanes: [i32; 8] = must_cast(sums);
            consume(item, lanes.into_iter().fold(0, i32::wrapping_add));
        }
    }

    /// `dpbusd` needs one unsigned operand, so 128 is added to the code and the accumulator starts
    /// at -128 times the sum of the query.
    #[target_feature(enable = "avx512f,avx512vnni")]
    pub fn multiply_codes_vnni<'a, T>(
        query: &[i8],
        items: impl Iterator<Item = (T, &'a [i8])>,
        mut consume: impl FnMut(T, i32),
    ) {
        let query_blocks = query.as_chunks::<64>().0;
        let offset = _mm512_set1_epi8(i8::MIN);
        let mut excess = _mm512_setzero_si512();
        for &block in query_blocks {
            excess = _mm512_dpbusd_epi32(excess, offset, must_cast(block));
        }
        let initial_sums = _mm512_sub_epi32(_mm512_setzero_si512(), excess);
        let add_product = |sums, (&a, &b): (&[i8; 64], &[i8; 64])| {
            _mm512_dpbusd_epi32(sums, _mm512_xor_si512(must_cast(b), offset), must_cast(a))
        };
        for (item, code) in items {
            let sums = match (query_blocks, code.as_chunks().0) {
                // At 128 dimensions, the setup of the unrolled loop would cost more than its body.
                ([a, b], [c, d]) => add_product(add_product(initial_sums, (a, c)), (b, d)),
                (_, blocks) => {
                    let mut sums = initial_sums;
                    for pair in query_blocks.iter().zip(blocks) {
                        sums = add_product(sums, pair);
                    }
                    sums
                }
            };
            consume(item, _mm512_reduce_add_epi32(sums));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn multiply_pair(kernel: Kernel, a: &[i8], b: &[i8]) -> i32 {
        let mut result = 0;
        kernel.multiply_codes(a, [((), b)].into_iter(), |(), product| result = product);
        result
    }

    #[test]
    fn code_kernels_agree_on_random_and_extreme_codes() {
        let mut rng = StdRng::seed_from_u64(1);
        for length in (CODE_BLOCK_LENGTH..=4096).step_by(CODE_BLOCK_LENGTH) {
            let mut sample_code = || (0..length).map(|_| rng.random_range(-127..=127)).collect();
            let codes = [
                sample_code(),
                sample_code(),
                vec![127; length],
                vec![-127; length],
            ];
            for kernel in Kernel::list_accelerated() {
                for (a, b) in codes.iter().flat_map(|a| codes.iter().map(move |b| (a, b))) {
                    let expected = multiply_pair(Kernel::PORTABLE, a, b);
                    assert_eq!(
                        multiply_pair(kernel, a, b),
                        expected,
                        "{kernel:?}, {length}"
                    );
                }
            }
        }
    }

    #[test]
    fn float_kernels_agree_with_each_other_and_a_sequential_sum() {
        let mut rng = StdRng::seed_from_u64(2);
        for dimension in (1..70).chain([768, 4096]) {
            let a: Vec<f32> = (0..dimension).map(|_| rng.random()).collect();
            let b: Vec<f32> = (0..dimension).map(|_| rng.random()).collect();
            let expected: f64 = a
                .iter()
                .zip(&b)
                .map(|(&a, &b)| f64::from(a) * f64::from(b))
                .sum();
            let portable = Kernel::PORTABLE.sum_terms(&a, &b, |a, b| a * b);
            assert!((portable - expected).abs() < 1e-9);
            for kernel in Kernel::list_accelerated() {
                assert_eq!(kernel.sum_terms(&a, &b, |a, b| a * b), portable);
            }
        }
    }
}
