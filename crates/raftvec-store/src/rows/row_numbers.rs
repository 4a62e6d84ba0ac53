//! The ascending numbers of a segment's rows, and the offset of the row with a given number.

use super::column::Column;
use super::{ParseResult, ensure};
use crate::prefetch::prefetch_element;

const NUMBERS_PER_RANK_WORD: u64 = u32::BITS as u64;

#[derive(Clone, Copy, Default)]
struct RankWord {
    /// A bit for each number that a row has.
    presence_bits: u32,
    /// Offset of the row of the lowest set bit.
    first_offset: u32,
}

#[derive(Clone)]
pub(crate) struct RowNumbers {
    first: u64,
    count: usize,
    /// Empty while the numbers are consecutive, as they are until the first compaction.
    listed: Column<u64>,
    /// Covers the numbers from `first`. If it is empty, `listed` is searched instead.
    rank_words: Box<[RankWord]>,
}

impl RowNumbers {
    pub(super) fn new() -> Self {
        Self {
            first: 0,
            count: 0,
            listed: Column::with_capacity(0),
            rank_words: Box::default(),
        }
    }

    pub(super) fn from_stored(first: u64, count: usize, listed: Column<u64>) -> ParseResult<Self> {
        ensure!(first < 1 << 63, "first_row_number={first} is out of range");
        ensure!(
            listed.is_empty()
                || (listed.len(), listed[0]) == (count, first)
                    && listed.is_sorted_by(|left, right| left < right),
            "row_numbers are not {count} ascending numbers from first_row_number={first}"
        );
        let mut numbers = Self {
            first,
            count,
            listed,
            rank_words: Box::default(),
        };
        numbers.build_rank_words();
        Ok(numbers)
    }

    pub fn len(&self) -> usize {
        self.count
    }

    #[inline]
    pub fn get(&self, offset: usize) -> u64 {
        self.listed
            .get(offset)
            .copied()
            .unwrap_or(self.first + offset as u64)
    }

    pub(super) fn as_listed(&self) -> &Column<u64> {
        &self.listed
    }

    #[inline]
    pub(super) fn find_offset(&self, row_number: u64) -> Option<usize> {
        let distance = row_number.checked_sub(self.first)?;
        if self.listed.is_empty() {
            return (distance < self.count as u64).then_some(distance as usize);
        }
        if self.rank_words.is_empty() {
            return self.listed.binary_search(&row_number).ok();
        }
        let word = self
            .rank_words
            .get((distance / NUMBERS_PER_RANK_WORD) as usize)?;
        let bit = 1 << (distance % NUMBERS_PER_RANK_WORD);
        let offset = word.first_offset + (word.presence_bits & (bit - 1)).count_ones();
        (word.presence_bits & bit != 0).then_some(offset as usize)
    }

    /// Starts loading what [`Self::find_offset`] reads.
    #[inline]
    pub(super) fn prefetch_offset(&self, row_number: u64) {
        let word_index = row_number.wrapping_sub(self.first) / NUMBERS_PER_RANK_WORD;
        prefetch_element(&self.rank_words, word_index as usize);
    }

    /// `row_number` must exceed all others.
    #[inline]
    pub(super) fn push(&mut self, row_number: u64) {
        if self.count == 0 {
            self.first = row_number;
        }
        let consecutive_number = self.first + self.count as u64;
        if row_number != consecutive_number {
            if self.listed.is_empty() {
                (self.first..consecutive_number).for_each(|number| self.listed.push(number));
            }
            self.listed.push(row_number);
            self.rank_words = Box::default();
        }
        self.count += 1;
    }

    /// Must follow the last push.
    pub(super) fn seal(&mut self) {
        self.listed.shrink_to_fit();
        self.build_rank_words();
    }

    /// Makes [`Self::find_offset`] take constant time, unless that needs over a word for each row.
    fn build_rank_words(&mut self) {
        let Some(last) = self.listed.last() else {
            return;
        };
        let word_count = ((last - self.first) / NUMBERS_PER_RANK_WORD) as usize + 1;
        if word_count > self.count {
            return;
        }
        self.rank_words = vec![RankWord::default(); word_count].into();
        for (offset, number) in self.listed.iter().enumerate().rev() {
            let distance = number - self.first;
            let word = &mut self.rank_words[(distance / NUMBERS_PER_RANK_WORD) as usize];
            word.presence_bits |= 1 << (distance % NUMBERS_PER_RANK_WORD);
            word.first_offset = offset as u32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_ranked_and_sparse_numbers_are_found() {
        for stride in [1, 3, 31, 1_000] {
            let expected = Vec::from_iter((5..10).chain((10..).step_by(stride).take(100)));
            let mut numbers = RowNumbers::new();
            expected.iter().for_each(|&number| numbers.push(number));
            numbers.build_rank_words();
            assert!(
                (0..numbers.len())
                    .map(|offset| numbers.get(offset))
                    .eq(expected.clone())
            );
            for number in (0..200 * stride as u64).chain([u64::MAX]) {
                assert_eq!(
                    numbers.find_offset(number),
                    expected.binary_search(&number).ok()
                );
            }
        }
    }
}
