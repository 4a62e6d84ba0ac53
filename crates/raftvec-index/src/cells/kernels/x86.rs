//! [`CellSimd`] for AVX2, and for AVX-512 with VNNI.

use std::arch::x86_64::*;

use bytemuck::{must_cast, must_cast_ref};

use super::{CellSimd, SignBlock, SignTable};
use crate::cells::lanes::Lanes;
use crate::cells::layout::LANE_COUNT;
use crate::kernels::x86::{Avx2, Avx512};

/// Adds the two halves of `sums`, each of which has a byte for each column of a `SignBlock`.
#[inline(always)]
fn widen_sums(_: Avx2, sums: __m256i) -> [i32; LANE_COUNT] {
    let [even, odd]: [__m128i; 2] = must_cast(sums);
    // SAFETY: The first argument proves that the CPU has the instructions, and none takes a pointer.
    unsafe {
        let pairs = _mm256_add_epi16(_mm256_cvtepi8_epi16(even), _mm256_cvtepi8_epi16(odd));
        must_cast([
            _mm256_madd_epi16(pairs, _mm256_set1_epi32(1)),
            _mm256_srai_epi32::<16>(pairs),
        ])
    }
}

impl CellSimd for Avx2 {
    #[inline(always)]
    fn sum_entries(self, block: &SignBlock, table: &SignTable) -> [i32; LANE_COUNT] {
        let signs: &[__m256i; 8] = must_cast_ref(block);
        let [low, high]: &[[__m256i; 8]; 2] = must_cast_ref(table);
        // SAFETY: `self` proves that the CPU has the instructions, and none takes a pointer.
        unsafe {
            let (mask, mut sums) = (_mm256_set1_epi8(15), _mm256_setzero_si256());
            for index in 0..signs.len() {
                let shifted = _mm256_srli_epi16::<4>(signs[index]);
                for (entries, nibbles) in [(low[index], signs[index]), (high[index], shifted)] {
                    let values = _mm256_shuffle_epi8(entries, _mm256_and_si256(nibbles, mask));
                    sums = _mm256_add_epi8(sums, values);
                }
            }
            widen_sums(self, sums)
        }
    }

    #[inline(always)]
    fn multiply_code<const BITS: usize>(self, code: &[u8], query: &[i8]) -> i32 {
        assert_eq!(query.len(), code.len() * (8 / BITS));
        // SAFETY: `self` proves that the CPU has the instructions. By the assertion, each load from
        // `query` is within it.
        unsafe {
            let (mask, ones) = (_mm256_set1_epi8((1 << BITS) - 1), _mm256_set1_epi16(1));
            let mut sums = _mm256_setzero_si256();
            for (index, &bytes) in code.as_chunks::<32>().0.iter().enumerate() {
                let mut products = _mm256_setzero_si256();
                for field in 0..8 / BITS {
                    let shift = _mm_cvtsi32_si128((field * BITS) as i32);
                    let levels = _mm256_and_si256(_mm256_srl_epi16(must_cast(bytes), shift), mask);
                    let address = query.as_ptr().add(field * code.len() + 32 * index);
                    let terms = _mm256_maddubs_epi16(levels, _mm256_loadu_si256(address.cast()));
                    products = _mm256_add_epi16(products, terms);
                }
                sums = _mm256_add_epi32(sums, _mm256_madd_epi16(products, ones));
            }
            let sums: [i32; 8] = must_cast(sums);
            sums.into_iter().fold(0, i32::wrapping_add)
        }
    }

    #[inline(always)]
    fn find_greater_lanes(self, values: &Lanes, limit: f32) -> u32 {
        let [low, high]: [__m256; 2] = must_cast(*values);
        // SAFETY: `self` proves that the CPU has the instructions, and none takes a pointer.
        unsafe {
            let limit = _mm256_set1_ps(limit);
            let low_mask = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GT_OQ>(low, limit));
            let high_mask = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GT_OQ>(high, limit));
            (low_mask | high_mask << 8) as u32
        }
    }
}

impl CellSimd for Avx512 {
    #[inline(always)]
    fn sum_entries(self, block: &SignBlock, table: &SignTable) -> [i32; LANE_COUNT] {
        let signs: &[__m512i; 4] = must_cast_ref(block);
        let [low, high]: &[[__m512i; 4]; 2] = must_cast_ref(table);
        // SAFETY: `self` proves that the CPU has the instructions, and none takes a pointer.
        unsafe {
            let (mask, mut sums) = (_mm512_set1_epi8(15), _mm512_setzero_si512());
            for index in 0..signs.len() {
                let shifted = _mm512_srli_epi16::<4>(signs[index]);
                for (entries, nibbles) in [(low[index], signs[index]), (high[index], shifted)] {
                    let values = _mm512_shuffle_epi8(entries, _mm512_and_si512(nibbles, mask));
                    sums = _mm512_add_epi8(sums, values);
                }
            }
            let [first, second]: [__m256i; 2] = must_cast(sums);
            widen_sums(self.avx2, _mm256_add_epi8(first, second))
        }
    }

    #[inline(always)]
    fn multiply_code<const BITS: usize>(self, code: &[u8], query: &[i8]) -> i32 {
        let (lines, []) = code.as_chunks::<64>() else {
            return self.avx2.multiply_code::<BITS>(code, query);
        };
        assert_eq!(query.len(), code.len() * (8 / BITS));
        // SAFETY: `self` proves that the CPU has the instructions. By the assertion, each load from
        // `query` is within it.
        unsafe {
            let (mask, mut sums) = (_mm512_set1_epi8((1 << BITS) - 1), _mm512_setzero_si512());
            for (index, &bytes) in lines.iter().enumerate() {
                for field in 0..8 / BITS {
                    let shift = _mm_cvtsi32_si128((field * BITS) as i32);
                    let levels = _mm512_and_si512(_mm512_srl_epi16(must_cast(bytes), shift), mask);
                    let address = query.as_ptr().add(field * code.len() + 64 * index);
                    sums = _mm512_dpbusd_epi32(sums, levels, _mm512_loadu_si512(address.cast()));
                }
            }
            _mm512_reduce_add_epi32(sums)
        }
    }

    #[inline(always)]
    fn find_greater_lanes(self, values: &Lanes, limit: f32) -> u32 {
        // SAFETY: `self` proves that the CPU has the instructions, and none takes a pointer.
        unsafe {
            _mm512_cmp_ps_mask::<_CMP_GT_OQ>(must_cast(*values), _mm512_set1_ps(limit)).into()
        }
    }
}
