//! Narrows the search for a row's segment to one or a few segments.
//!
//! Every liveness check of a query, a replay or a restore finds a segment. A binary search over
//! hundreds of them was the largest cost of applying an operation (journal 040).

use std::ops::Range;
use std::sync::Arc;

/// At least half as many exist. Compaction makes the segments' ranges of row numbers uneven.
const MAX_BUCKETS_PER_SEGMENT: u64 = 8;

/// Divides the row numbers into buckets of equal width. It clones in constant time.
#[derive(Clone, Default)]
pub(super) struct SegmentDirectory {
    first_row_number: u64,
    bucket_shift: u32,
    segment_count: usize,
    /// For each bucket, the number of segments that start at or before its first row number.
    start_counts: Arc<[u32]>,
}

impl SegmentDirectory {
    /// `first_row_numbers` has the first row number of each segment, in ascending order.
    pub fn new(first_row_numbers: &[u64]) -> Self {
        let (Some(&first), Some(&last)) = (first_row_numbers.first(), first_row_numbers.last())
        else {
            return Self::default();
        };
        let max_bucket_count = MAX_BUCKETS_PER_SEGMENT * first_row_numbers.len() as u64;
        let bucket_width = ((last - first) / max_bucket_count + 1).next_power_of_two();
        let mut start_count = 0;
        let start_counts = (0..=(last - first) / bucket_width).map(|bucket_index| {
            start_count += first_row_numbers[start_count..]
                .iter()
                .take_while(|&&number| number <= first + bucket_index * bucket_width)
                .count();
            start_count as u32
        });
        Self {
            first_row_number: first,
            bucket_shift: bucket_width.ilog2(),
            segment_count: first_row_numbers.len(),
            start_counts: start_counts.collect(),
        }
    }

    /// Returns the segments that must be compared with `row_number`. All earlier ones start at or
    /// before it, and all later ones after it.
    #[inline]
    pub fn find_undecided_segments(&self, row_number: u64) -> Range<usize> {
        let Some(distance) = row_number.checked_sub(self.first_row_number) else {
            return 0..0;
        };
        let bucket_index = (distance >> self.bucket_shift) as usize;
        let get_start_count = |bucket_index| {
            let start_count = self.start_counts.get(bucket_index);
            start_count.map_or(self.segment_count, |&count: &u32| count as usize)
        };
        get_start_count(bucket_index)..get_start_count(bucket_index.saturating_add(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undecided_segments_contain_the_partition_point() {
        let even = Vec::from_iter((0..40).map(|index| 7 + 50 * index));
        let skewed = Vec::from_iter([3, 900].into_iter().chain(2_000..2_030));
        for numbers in [vec![], vec![0], vec![5], even, skewed, vec![1, 1 << 62]] {
            let directory = SegmentDirectory::new(&numbers);
            for row_number in (0..2_100).chain([1 << 62, u64::MAX]) {
                let expected = numbers.partition_point(|&number| number <= row_number);
                let Range { start, end } = directory.find_undecided_segments(row_number);
                assert!((start..=end).contains(&expected) && end <= numbers.len());
            }
        }
    }
}
