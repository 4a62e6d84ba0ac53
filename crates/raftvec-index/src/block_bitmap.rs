//! A set of the rows of one block.

use bytemuck::{Pod, Zeroable};

use crate::SLOTS_PER_BLOCK;
use crate::kernels::Kernel;

const WORD_BITS: usize = u64::BITS as usize;
const WORD_COUNT: usize = SLOTS_PER_BLOCK as usize / WORD_BITS;
/// Offsets are listed on the stack, and appended to the output about this many at a time.
const BUFFER_LENGTH: usize = 4 * WORD_BITS;
/// The bits of a word are listed in groups, so that few branches depend on their number.
const GROUP_BIT_COUNT: usize = 4;

/// A set of `u16` offsets. It fits the L1 cache.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct BlockBitmap(pub [u64; WORD_COUNT]);

impl BlockBitmap {
    /// The set without offsets.
    pub const EMPTY: Self = Self([0; WORD_COUNT]);

    /// Replaces the word of each of `offsets` with `combine(word, bit_mask)`.
    #[inline]
    pub fn combine_offsets(&mut self, offsets: &[u16], combine: impl Fn(u64, u64) -> u64) {
        for &offset in offsets {
            let word = &mut self.0[usize::from(offset) / WORD_BITS];
            *word = combine(*word, 1 << (usize::from(offset) % WORD_BITS));
        }
    }

    /// Replaces each of the first words with `combine(word, other_word)`.
    #[inline]
    pub fn combine_words(&mut self, other_words: &[u64], combine: impl Fn(u64, u64) -> u64) {
        for (word, &other_word) in self.0.iter_mut().zip(other_words) {
            *word = combine(*word, other_word);
        }
    }

    /// Removes the offsets from `end` on.
    pub fn truncate(&mut self, end: usize) {
        if let Some((word, later_words)) = self.0[end / WORD_BITS..].split_first_mut() {
            *word &= (1 << (end % WORD_BITS)) - 1;
            later_words.fill(0);
        }
    }

    /// Appends `base` plus each offset to `output`, in ascending order.
    pub fn append_offsets(&self, base: u32, output: &mut Vec<u32>) {
        Kernel::get_fastest().run_vectorized(
            #[inline(always)]
            || self.append_offsets_inlined(base, output),
        );
    }

    #[inline(always)]
    fn append_offsets_inlined(&self, base: u32, output: &mut Vec<u32>) {
        let (mut word_indexes, mut word_count) = ([0u16; WORD_COUNT], 0);
        for (index, &word) in (0..).zip(&self.0) {
            word_indexes[word_count % WORD_COUNT] = index;
            word_count += usize::from(word != 0);
        }
        let (mut buffer, mut count) = ([0; BUFFER_LENGTH], 0);
        for &index in &word_indexes[..word_count] {
            if count + WORD_BITS + GROUP_BIT_COUNT > buffer.len() {
                output.extend(&buffer[..std::mem::take(&mut count)]);
            }
            let (mut word, first) = (
                self.0[usize::from(index)],
                base + u64::BITS * u32::from(index),
            );
            let end = count + word.count_ones() as usize;
            while count < end {
                for value in &mut buffer[count..][..GROUP_BIT_COUNT] {
                    *value = first + word.trailing_zeros();
                    word &= word.wrapping_sub(1);
                }
                count += GROUP_BIT_COUNT;
            }
            count = end;
        }
        output.extend(&buffer[..count]);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn offsets_below_the_end_are_listed_in_order_at_any_density() {
        let mut rng = StdRng::seed_from_u64(1);
        for (density, end) in [
            (0.001, 65_536),
            (0.1, 64),
            (0.5, 1_001),
            (1.0, 65_536),
            (1.0, 0),
        ] {
            let offsets = Vec::from_iter((0..=u16::MAX).filter(|_| rng.random_bool(density)));
            let (mut bitmap, mut actual) = (BlockBitmap::EMPTY, Vec::new());
            bitmap.combine_offsets(&offsets, |word, bit| word | bit);
            bitmap.truncate(end);
            bitmap.append_offsets(7, &mut actual);
            let expected = offsets.iter().filter(|&&offset| usize::from(offset) < end);
            assert!(expected.map(|&offset| 7 + u32::from(offset)).eq(actual));
        }
    }
}
