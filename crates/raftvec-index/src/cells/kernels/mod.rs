//! The integer kernels of cells, for each instruction set. All return identical results.

#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use bytemuck::{Pod, Zeroable};

use super::lanes::{Lanes, map_lanes};
use super::layout::{CHUNK_LENGTH, LANE_COUNT};

pub(super) const CHUNK_BYTES: usize = CHUNK_LENGTH / 8;
/// The entries that the even bytes of one vector's signs select in a [`SignTable`] sum to at most this
/// magnitude, and so do those of the odd bytes. The kernels therefore add them as bytes.
pub(super) const MAX_ENTRY_SUM: i8 = i8::MAX;

/// The signs of 16 vectors in 128 dimensions: by byte, then by vector. Vectors `i` and `i + 8` share a
/// 16-bit word.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct SignBlock([[u8; LANE_COUNT]; CHUNK_BYTES]);

impl SignBlock {
    #[inline(always)]
    fn get_column(lane: usize) -> usize {
        lane % 8 * 2 + lane / 8 % 2
    }

    pub fn set_signs(&mut self, lane: usize, signs: &[u8; CHUNK_BYTES]) {
        for (bytes, &byte) in self.0.iter_mut().zip(signs) {
            bytes[Self::get_column(lane)] = byte;
        }
    }

    pub fn get_signs(&self, lane: usize) -> [u8; CHUNK_BYTES] {
        std::array::from_fn(|index| self.0[index][Self::get_column(lane)])
    }
}

/// For the low and the high nibble of each byte of signs, the sums of four query components under the 16
/// combinations of signs.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct SignTable(pub [[[i8; 16]; CHUNK_BYTES]; 2]);

/// An instruction set. Call its methods inside [`run_kernel`], with every frame inlined.
pub(super) trait CellSimd: Copy {
    /// Sums the entries that each vector's signs select.
    fn sum_entries(self, block: &SignBlock, table: &SignTable) -> [i32; LANE_COUNT];

    /// Returns the product of `query` with the levels in `code`, whose length is a multiple of 32.
    /// Field `f` of byte `i`, counted from the lowest `BITS` bits, is component `f * code.len() + i`.
    fn multiply_code<const BITS: usize>(self, code: &[u8], query: &[i8]) -> i32;

    /// Returns a bit for each of `values` that exceeds `limit`.
    fn find_greater_lanes(self, values: &Lanes, limit: f32) -> u32;

    /// Returns each vector's sum of signed query components, in steps of the tables. `tables` has at
    /// least the length of `blocks`.
    #[inline(always)]
    fn sum_signs(self, blocks: &[SignBlock], tables: &[SignTable]) -> [i32; LANE_COUNT] {
        let mut sums = [0i32; LANE_COUNT];
        for (block, table) in blocks.iter().zip(tables) {
            let terms = self.sum_entries(block, table);
            sums = map_lanes(|lane| sums[lane].wrapping_add(terms[lane]));
        }
        sums
    }
}

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl CellSimd for Portable {
    fn sum_entries(
        self,
        block: &SignBlock,
        SignTable([low, high]): &SignTable,
    ) -> [i32; LANE_COUNT] {
        let mut sums = [0; LANE_COUNT];
        for ((bytes, low), high) in block.0.iter().zip(low).zip(high) {
            for (lane, sum) in sums.iter_mut().enumerate() {
                let byte = usize::from(bytes[SignBlock::get_column(lane)]);
                *sum += i32::from(low[byte & 15]) + i32::from(high[byte >> 4]);
            }
        }
        sums
    }

    fn multiply_code<const BITS: usize>(self, code: &[u8], query: &[i8]) -> i32 {
        let mut sum = 0i32;
        for (field, query) in query.chunks_exact(code.len()).enumerate() {
            for (&byte, &component) in code.iter().zip(query) {
                let level = byte >> (field * BITS) & ((1 << BITS) - 1);
                sum = sum.wrapping_add(i32::from(level) * i32::from(component));
            }
        }
        sum
    }

    fn find_greater_lanes(self, values: &Lanes, limit: f32) -> u32 {
        let flags = values.iter().map(|&value| u32::from(value > limit));
        flags.rfold(0, |mask, flag| mask << 1 | flag)
    }
}

/// Evaluates `$body` with `$simd` bound to the [`CellSimd`] of `$kernel`, compiled for its instructions.
macro_rules! run_kernel {
    ($kernel:expr, |$simd:ident| $body:expr) => {
        match $kernel.0 {
            $crate::kernels::InstructionSet::Portable => {
                let $simd = $crate::cells::kernels::Portable;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            $crate::kernels::InstructionSet::Avx2($simd) => $simd.run_inlined(
                #[inline(always)]
                || $body,
            ),
            #[cfg(target_arch = "x86_64")]
            $crate::kernels::InstructionSet::Avx512($simd) => $simd.run_inlined(
                #[inline(always)]
                || $body,
            ),
        }
    };
}
pub(super) use run_kernel;

/// Evaluates the float arithmetic of `$body` with wide registers.
macro_rules! vectorize {
    ($body:expr) => {
        $crate::kernels::Kernel::get_fastest().run_vectorized(
            #[inline(always)]
            || $body,
        )
    };
}
pub(super) use vectorize;
