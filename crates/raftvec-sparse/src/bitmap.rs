//! Bit operations on slices of words.

use std::iter::successors;

pub(crate) const WORD_BITS: usize = u64::BITS as usize;

/// Bits beyond the last word are clear.
#[inline]
pub(crate) fn is_bit_set(words: &[u64], offset: usize) -> bool {
    (words.get(offset / WORD_BITS)).is_some_and(|word| word >> (offset % WORD_BITS) & 1 != 0)
}

#[inline]
pub(crate) fn set_bit(words: &mut [u64], offset: usize) {
    words[offset / WORD_BITS] |= 1 << (offset % WORD_BITS);
}

/// Yields the offsets of the set bits in ascending order.
pub(crate) fn list_set_bits(words: &[u64]) -> impl Iterator<Item = usize> {
    words.iter().enumerate().flat_map(|(word_index, &word)| {
        successors(Some(word), |bits| Some(bits & bits.wrapping_sub(1)))
            .take_while(|&bits| bits != 0)
            .map(move |bits| word_index * WORD_BITS + bits.trailing_zeros() as usize)
    })
}
