//! Turns a range of postings into a bitmap, without visiting most of them.
//!
//! If each row has one value, the rows of a range are the symmetric difference of two prefixes of
//! the postings. A few prefixes are stored as bitmaps, and any other differs little from one of them.

use std::ops::{BitOr, BitXor, Range};

use bytes::Bytes;
use raftvec_index::BlockBitmap;

use crate::prefetch::prefetch_value;
use crate::rows::{Column, ParseResult, take_column};

/// Each takes one bit for each row.
const MAX_BITMAP_COUNT: u32 = 16;

pub(super) struct PrefixBitmaps {
    /// The number of postings in each prefix, ascending. The first is 0, and has no bitmap.
    lengths: Vec<u32>,
    words: Column<u64>,
    words_per_bitmap: usize,
}

impl PrefixBitmaps {
    /// `postings` has each row once.
    pub fn build(posting_starts: &[u32], postings: &[u16]) -> Self {
        let lengths = select_lengths(posting_starts);
        let words_per_bitmap = postings.len().div_ceil(64);
        let mut words = Column::with_capacity((lengths.len() - 1) * words_per_bitmap);
        let mut bitmap = BlockBitmap::EMPTY;
        for &[start, end] in lengths.array_windows() {
            bitmap.combine_offsets(&postings[start as usize..end as usize], u64::bitor);
            words.extend_from_slice(&bitmap.0[..words_per_bitmap]);
        }
        Self {
            lengths,
            words,
            words_per_bitmap,
        }
    }

    /// Takes [`Self::as_bytes`] from the start of `bytes`. `posting_starts` ascends to `row_count`.
    pub fn parse(bytes: &mut Bytes, posting_starts: &[u32], row_count: u32) -> ParseResult<Self> {
        let (lengths, words_per_bitmap) = (select_lengths(posting_starts), row_count.div_ceil(64));
        Ok(Self {
            words: take_column(
                bytes,
                "bitmaps",
                (lengths.len() as u32 - 1) * words_per_bitmap,
            )?,
            words_per_bitmap: words_per_bitmap as usize,
            lengths,
        })
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.words.as_bytes()
    }

    /// Inverts the bits of the rows in `postings[range]`.
    pub fn toggle_rows(&self, postings: &[u16], range: Range<usize>, bitmap: &mut BlockBitmap) {
        let prefixes = [range.start, range.end].map(|length| {
            let index = find_nearest(&self.lengths, length as u32);
            let words =
                index.saturating_sub(1) * self.words_per_bitmap..index * self.words_per_bitmap;
            let stored_length = self.lengths[index] as usize;
            let difference = length.min(stored_length)..length.max(stored_length);
            (&self.words[words], &postings[difference])
        });
        if range.len() <= prefixes[0].1.len() + prefixes[1].1.len() + self.words_per_bitmap {
            prefetch_value(&postings[range.clone()]);
            return bitmap.combine_offsets(&postings[range], u64::bitxor);
        }
        // These are too short for the hardware prefetcher.
        for (words, difference) in prefixes {
            prefetch_value(words);
            prefetch_value(difference);
        }
        for (words, difference) in prefixes {
            bitmap.combine_words(words, u64::bitxor);
            bitmap.combine_offsets(difference, u64::bitxor);
        }
    }
}

/// Spreads the prefixes evenly, but ends them only between values, as conditions do.
fn select_lengths(posting_starts: &[u32]) -> Vec<u32> {
    let step = posting_starts[posting_starts.len() - 1].div_ceil(MAX_BITMAP_COUNT);
    let targets = (1..=MAX_BITMAP_COUNT).map(|count| count.saturating_mul(step));
    let mut lengths = vec![0];
    lengths.extend(targets.map(|target| posting_starts[find_nearest(posting_starts, target)]));
    lengths.dedup();
    lengths
}

/// Returns the index of the value nearest to `target`. `values` is sorted and not empty.
fn find_nearest(values: &[u32], target: u32) -> usize {
    let index = values[1..].partition_point(|&value| value <= target);
    let is_nearer = |&next: &u32| next.abs_diff(target) < values[index].abs_diff(target);
    index + usize::from(values.get(index + 1).is_some_and(is_nearer))
}
