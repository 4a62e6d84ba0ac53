//! The segments of one tenant, and the policy that merges and compacts them.

use std::ops::Range;

use crate::live_segment::LiveSegment;
use crate::postings::{MAX_SEGMENT_ROW_COUNT, Postings};
use crate::vector::SparseVector;

/// A segment is rewritten once more than one in this many of its postings is dead.
const POSTINGS_PER_DEAD_POSTING: usize = 5;
/// A segment is merged with its successors once they have this many times its postings.
const MERGE_RATIO: usize = 3;

#[derive(Clone, Default)]
pub(crate) struct TenantIndex {
    /// The rows of a segment precede those of the next one.
    pub segments: Vec<LiveSegment>,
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

    /// Returns the segment index and the offset of `row`, if it is live.
    pub fn find_live_row(&self, row: u64) -> Option<(usize, usize)> {
        let segment_index = self.find_segment_index(row);
        let segment = self.segments.get(segment_index)?;
        let offset = segment.get_rows().binary_search(&row).ok()?;
        segment.is_live(offset).then_some((segment_index, offset))
    }

    /// Performs the merges and rewrites that are due. Each copies at most `max_posting_count`
    /// postings, unless one row has more.
    pub fn compact_segments(&mut self, max_posting_count: usize) {
        self.segments.retain(|segment| segment.live_row_count > 0);
        let mut start = 0;
        while start < self.segments.len() {
            if let Some(segment_count) = plan_rewrite(&self.segments[start..], max_posting_count) {
                self.rewrite_segments(start..start + segment_count);
            }
            start += 1;
        }
    }

    /// Replaces the segments in `range` with one that holds their live rows.
    pub fn rewrite_segments(&mut self, range: Range<usize>) {
        let merged = LiveSegment::merge_segments(&self.segments[range.clone()]);
        self.segments.splice(range, merged);
    }
}

/// Returns how many of the first `segments` to rewrite as one, if the first is due for that.
fn plan_rewrite(segments: &[LiveSegment], max_posting_count: usize) -> Option<usize> {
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
