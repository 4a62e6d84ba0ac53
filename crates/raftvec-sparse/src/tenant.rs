//! The segments of one tenant, and the policy that merges and compacts them.

use std::ops::{Range, RangeInclusive};

use crate::config::IndexConfig;
use crate::live_segment::LiveSegment;
use crate::postings::{MAX_SEGMENT_ROW_COUNT, Postings};
use crate::vector::SparseVector;

/// A segment is rewritten once more than one in this many of its postings is dead.
const POSTINGS_PER_DEAD_POSTING: usize = 5;
/// A segment is merged with its successors once they have this many times its postings.
const MERGE_RATIO: usize = 3;

#[derive(Clone, Default)]
pub(crate) struct TenantIndex {
    /// Each has a live row, and its rows precede those of the next one.
    pub segments: Vec<LiveSegment>,
    /// The sum over [`Self::list_due_rewrites`].
    pub due_posting_count: usize,
}

/// Adjacent segments that should be replaced with one.
pub(crate) struct DueRewrite {
    pub segment_indexes: Range<usize>,
    /// The live and dead postings of the segments.
    pub posting_count: usize,
}

impl TenantIndex {
    /// `rows` are ascending, follow all existing rows, and have no empty vector.
    pub fn append_rows(&mut self, mut rows: &[(u64, &SparseVector)], max_posting_count: usize) {
        while !rows.is_empty() {
            let mut posting_count = 0;
            let fitting_rows =
                (rows.iter().take(MAX_SEGMENT_ROW_COUNT)).take_while(|(_, vector)| {
                    posting_count += vector.len();
                    posting_count <= max_posting_count
                });
            let (segment_rows, remaining_rows) = rows.split_at(fitting_rows.count().max(1));
            (self.segments).push(LiveSegment::new(Postings::from_vectors(segment_rows)));
            rows = remaining_rows;
        }
    }

    /// Returns the index of the first segment whose last row is at least `row`.
    pub fn find_segment_index(&self, row: u64) -> usize {
        (self.segments).partition_point(|segment| segment.get_last_row() < row)
    }

    /// Returns the segment and the offset of `row`, if it is live.
    pub fn find_live_row(&self, row: u64) -> Option<(&LiveSegment, usize)> {
        let segment = self.segments.get(self.find_segment_index(row))?;
        Some((segment, segment.find_live_row(row)?))
    }

    /// Removes those of `rows` that are live, and returns their number.
    pub fn remove_rows(&mut self, rows: &[u64]) -> usize {
        let removed_rows = rows.iter().filter(|&&row| {
            let segment_index = self.find_segment_index(row);
            (self.segments.get_mut(segment_index)).is_some_and(|segment| segment.remove_row(row))
        });
        removed_rows.count()
    }

    /// Yields the due rewrites that no earlier one overlaps.
    pub fn list_due_rewrites(&self, config: IndexConfig) -> impl Iterator<Item = DueRewrite> {
        let mut start = 0;
        std::iter::from_fn(move || {
            let rewrite = (start..self.segments.len())
                .find_map(|segment_index| self.find_due_rewrite(segment_index, config))?;
            start = rewrite.segment_indexes.end;
            Some(rewrite)
        })
    }

    /// Performs the due rewrites that have none of `reserved_rows`, and whose postings it can
    /// subtract from `budget`.
    pub fn rewrite_small_segments(
        &mut self,
        config: IndexConfig,
        reserved_rows: Option<RangeInclusive<u64>>,
        budget: &mut usize,
    ) {
        let mut start = 0;
        while start < self.segments.len() {
            if self.segments[start].live_posting_count <= *budget
                && let Some(rewrite) = self.find_due_rewrite(start, config)
                && rewrite.posting_count <= *budget
            {
                let sources = &self.segments[rewrite.segment_indexes.clone()];
                let is_reserved = |source: &LiveSegment| {
                    (reserved_rows.as_ref())
                        .is_some_and(|rows| rows.contains(&source.get_last_row()))
                };
                if !sources.iter().any(is_reserved) {
                    *budget -= rewrite.posting_count;
                    let merged = LiveSegment::merge_segments(sources);
                    self.segments.splice(rewrite.segment_indexes, [merged]);
                }
            }
            start += 1;
        }
    }

    fn find_due_rewrite(&self, start: usize, config: IndexConfig) -> Option<DueRewrite> {
        let max_posting_count = config.max_segment_posting_count as usize;
        let segment_indexes =
            start..start + count_due_segments(&self.segments[start..], max_posting_count)?;
        let sources = self.segments[segment_indexes.clone()].iter();
        Some(DueRewrite {
            posting_count: (sources.map(|source| source.segment.postings.offsets.len())).sum(),
            segment_indexes,
        })
    }
}

/// Returns how many of the first `segments` to rewrite as one, if the first is due for that.
fn count_due_segments(segments: &[LiveSegment], max_posting_count: usize) -> Option<usize> {
    let first = &segments[0];
    let (mut row_count, mut posting_count) = (first.live_row_count, first.live_posting_count);
    let mut segment_count = 1;
    for next in &segments[1..] {
        if row_count + next.live_row_count > MAX_SEGMENT_ROW_COUNT
            || posting_count + next.live_posting_count > max_posting_count
        {
            break;
        }
        row_count += next.live_row_count;
        posting_count += next.live_posting_count;
        segment_count += 1;
    }
    if posting_count >= (MERGE_RATIO + 1) * first.live_posting_count {
        return Some(segment_count);
    }
    let dead_count = first.count_dead_postings();
    (dead_count * POSTINGS_PER_DEAD_POSTING > dead_count + first.live_posting_count).then_some(1)
}
