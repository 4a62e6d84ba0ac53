//! Rewrites segments without their dead rows. Every decision depends on the table alone, so all
//! replicas produce the same segments.

use std::ops::Range;

use super::table::RowTotals;
use super::{Liveness, Record, Segment, Table, TableSegment};

/// A table is compacted while more than one in this many bytes is dead.
const BYTES_PER_DEAD_BYTE: usize = 5;
/// A table may also hold one in this many of `segment_bytes` as dead bytes, so that a small table
/// is not rewritten after every entry.
const SEGMENT_BYTES_PER_SLACK_BYTE: usize = 256;
/// A rewrite frees about a quarter of what it copies or more, so this keeps up with any request.
const COPIED_BYTES_PER_APPENDED_BYTE: usize = 8;

/// Adjacent segments that were replaced with one that holds their live rows in the same order, or
/// with none if they had no live row.
pub(crate) struct Rewrite<R> {
    pub segment_indexes: Range<usize>,
    pub old_segments: Vec<TableSegment<R>>,
}

impl<R> Rewrite<R> {
    /// Returns the row count of the replacement.
    pub fn count_live_rows(&self) -> usize {
        let segments = self.old_segments.iter();
        segments.map(|segment| segment.live.row_count).sum()
    }
}

impl<R: Record> TableSegment<R> {
    fn get_dead_bytes(&self) -> usize {
        self.rows.get_total_bytes() - self.live.bytes
    }
}

impl<R: Record> Table<R> {
    pub fn needs_compaction(&self) -> bool {
        let dead_bytes = self.total_bytes - self.live.bytes;
        dead_bytes > self.total_bytes / BYTES_PER_DEAD_BYTE + self.get_slack_bytes()
    }

    /// Does one log entry's share of compaction. No rewrite starts once the copied bytes exceed
    /// `extra_bytes` plus a multiple of what the entry appended.
    pub fn compact_segments(
        &mut self,
        extra_bytes: usize,
        mut on_rewrite: impl FnMut(&Rewrite<R>),
    ) {
        let appended_bytes = std::mem::take(&mut self.appended_bytes);
        let budget_bytes = extra_bytes + COPIED_BYTES_PER_APPENDED_BYTE * appended_bytes;
        let mut copied_bytes = 0;
        while self.needs_compaction()
            && copied_bytes <= budget_bytes
            && let Some(segment_index) = self.find_sparsest_segment()
        {
            let (segment_indexes, live) = self.add_small_neighbors(segment_index);
            on_rewrite(&self.rewrite_segments(segment_indexes, live));
            copied_bytes += live.bytes;
        }
    }

    /// Rewrites the first segment that has dead rows and ends at or after `row_number`, and
    /// subtracts the copied bytes from `budget_bytes`. Returns the first row number of the segments
    /// after it, or `None` if no dead row can remain there.
    pub fn purge_segment(
        &mut self,
        row_number: u64,
        budget_bytes: &mut usize,
        on_rewrite: impl FnOnce(&Rewrite<R>),
    ) -> Option<u64> {
        let segment_index = self.segments.iter().position(|segment| {
            let numbers = &segment.rows.row_numbers;
            segment.get_dead_bytes() > 0 && numbers.get(numbers.len() - 1) >= row_number
        })?;
        let (segment_indexes, live) = self.add_small_neighbors(segment_index);
        let next_segment = self.segments.get(segment_indexes.end);
        let next_row_number = next_segment.map(|segment| segment.rows.row_numbers.get(0));
        on_rewrite(&self.rewrite_segments(segment_indexes, live));
        *budget_bytes = budget_bytes.saturating_sub(live.bytes);
        next_row_number
    }

    fn get_slack_bytes(&self) -> usize {
        self.segment_bytes / SEGMENT_BYTES_PER_SLACK_BYTE
    }

    /// Returns the segment with the highest fraction of dead bytes, which frees the most per byte
    /// copied.
    fn find_sparsest_segment(&self) -> Option<usize> {
        let candidates = self.segments.iter().enumerate().filter(|(_, segment)| {
            segment.rows.is_sealed || segment.get_dead_bytes() > self.get_slack_bytes()
        });
        candidates
            .max_by_key(|(_, segment)| {
                (segment.get_dead_bytes() << 16) / segment.rows.get_total_bytes()
            })
            .map(|(segment_index, _)| segment_index)
    }

    /// Extends a rewrite over adjacent sealed segments that are at most half full, while the
    /// result fits one segment.
    fn add_small_neighbors(&self, segment_index: usize) -> (Range<usize>, RowTotals) {
        let mut live = self.segments[segment_index].live;
        let mut try_add = |neighbor: &&TableSegment<R>| {
            let fits =
                |size: usize, sum: usize, limit: usize| size <= limit / 2 && sum + size <= limit;
            let is_added = neighbor.rows.is_sealed
                && fits(neighbor.live.bytes, live.bytes, self.segment_bytes)
                && fits(
                    neighbor.live.row_count,
                    live.row_count,
                    R::MAX_SEGMENT_ROW_COUNT,
                );
            if is_added {
                live += neighbor.live;
            }
            is_added
        };
        let (earlier, later) = (
            &self.segments[..segment_index],
            &self.segments[segment_index + 1..],
        );
        let start = segment_index - earlier.iter().rev().take_while(&mut try_add).count();
        let end = segment_index + 1 + later.iter().take_while(&mut try_add).count();
        (start..end, live)
    }

    fn rewrite_segments(&mut self, segment_indexes: Range<usize>, live: RowTotals) -> Rewrite<R> {
        let sources = &self.segments[segment_indexes.clone()];
        self.total_bytes -= sources
            .iter()
            .map(TableSegment::get_dead_bytes)
            .sum::<usize>();
        let mut rows = Vec::with_capacity(live.row_count);
        for source in sources {
            rows.extend(
                source
                    .iter_live_offsets()
                    .map(|offset| (&source.rows, offset)),
            );
        }
        let replacement = (!rows.is_empty())
            .then(|| Segment::merge_rows(&rows, &self.file_access))
            .map(|merged| TableSegment::new(merged, Liveness::default()));
        self.total_replaced_bytes += (sources.iter())
            .map(|source| source.rows.get_total_bytes() as u64)
            .sum::<u64>();
        let old_segments = self
            .segments
            .splice(segment_indexes.clone(), replacement)
            .collect();
        self.update_directory();
        Rewrite {
            segment_indexes,
            old_segments,
        }
    }
}
