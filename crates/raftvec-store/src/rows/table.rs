//! A sequence of segments and the liveness of their rows.

use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};
use std::sync::Arc;

use rayon::prelude::*;

use super::capacity::can_preallocate;
use super::column::Column;
use super::segment_directory::SegmentDirectory;
use super::spare_columns::take_column;
use super::{FileAccess, Liveness, ParseResult, Record, Segment, ensure};
use crate::prefetch::{prefetch_element, prefetch_value};

/// Where a row is stored. Compaction changes a row's location, but never its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    pub segment_index: usize,
    pub offset: usize,
}

/// Sums over a set of rows.
#[derive(Clone, Copy, Default)]
pub(crate) struct RowTotals {
    pub row_count: usize,
    pub bytes: usize,
    pub checksum_sum: u64,
}

impl RowTotals {
    fn from_row<R: Record>(segment: &Segment<R>, offset: usize) -> Self {
        Self {
            row_count: 1,
            bytes: segment.get_row_bytes(offset),
            checksum_sum: segment.checksums[offset].into(),
        }
    }
}

impl AddAssign for RowTotals {
    fn add_assign(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.bytes += other.bytes;
        self.checksum_sum = self.checksum_sum.wrapping_add(other.checksum_sum);
    }
}

impl SubAssign for RowTotals {
    fn sub_assign(&mut self, other: Self) {
        self.row_count -= other.row_count;
        self.bytes -= other.bytes;
        self.checksum_sum = self.checksum_sum.wrapping_sub(other.checksum_sum);
    }
}

impl Sum for RowTotals {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut totals = Self::default();
        parts.for_each(|part| totals += part);
        totals
    }
}

/// A segment with the liveness of its rows at one log position.
#[derive(Clone)]
pub(crate) struct TableSegment<R> {
    /// A copy of the first row's number, so that the search for a segment follows no pointer.
    first_row_number: u64,
    pub rows: Arc<Segment<R>>,
    pub liveness: Liveness,
    pub(super) live: RowTotals,
}

impl<R: Record> TableSegment<R> {
    /// `rows` must not be empty.
    pub fn new(rows: Segment<R>, liveness: Liveness) -> Self {
        let live_offsets = (0..rows.get_row_count()).filter(|&offset| liveness.is_live(offset));
        Self {
            first_row_number: rows.row_numbers.get(0),
            live: live_offsets
                .map(|offset| RowTotals::from_row(&rows, offset))
                .sum(),
            rows: Arc::new(rows),
            liveness,
        }
    }

    fn prefetch_row(&self, offset: usize) {
        self.liveness.prefetch_bit(offset);
        prefetch_element(self.rows.row_numbers.as_listed(), offset);
        self.rows.records.prefetch_record(offset);
        prefetch_element(&self.rows.checksums, offset);
        prefetch_element(&self.rows.data.ends, offset);
    }

    /// Returns the totals of the rows, which must be live and distinct.
    #[inline]
    fn delete_rows(&mut self, offsets: impl ExactSizeIterator<Item = usize> + Clone) -> RowTotals {
        debug_assert!(offsets.clone().all(|offset| self.liveness.is_live(offset)));
        if offsets.len() == self.live.row_count && self.rows.is_sealed {
            self.liveness = Liveness::with_dead_rows(self.rows.get_row_count());
            return std::mem::take(&mut self.live);
        }
        self.liveness.mark_dead_rows(offsets.clone());
        let totals = offsets
            .map(|offset| RowTotals::from_row(&self.rows, offset))
            .sum();
        self.live -= totals;
        totals
    }

    pub fn iter_live_offsets(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.get_row_count()).filter(|&offset| self.liveness.is_live(offset))
    }
}

/// Rows numbered in order of appending. A clone costs a few words per segment and is unaffected by
/// later changes.
#[derive(Clone)]
pub(crate) struct Table<R> {
    /// Not empty individually, and in ascending order of row numbers. Only the last may be unsealed.
    pub segments: Vec<TableSegment<R>>,
    directory: SegmentDirectory,
    pub next_row_number: u64,
    pub live: RowTotals,
    /// Size of all rows, live and dead.
    pub total_bytes: usize,
    pub(super) segment_bytes: usize,
    /// Size of the rows that the current entry appended. It is zero between entries.
    pub(super) appended_bytes: usize,
    /// Size of the rows that were appended since the table was created or loaded. It differs
    /// between replicas.
    pub total_appended_bytes: u64,
    /// Likewise for the segments that compaction has replaced.
    pub total_replaced_bytes: u64,
    /// Shared by all clones.
    pub file_access: FileAccess,
}

impl<R: Record> Table<R> {
    pub fn new(segment_bytes: usize) -> Self {
        Self {
            segments: Vec::new(),
            directory: SegmentDirectory::default(),
            next_row_number: 0,
            live: RowTotals::default(),
            total_bytes: 0,
            segment_bytes,
            appended_bytes: 0,
            total_appended_bytes: 0,
            total_replaced_bytes: 0,
            file_access: FileAccess::default(),
        }
    }

    pub fn from_segments(
        segments: Vec<TableSegment<R>>,
        next_row_number: u64,
        segment_bytes: usize,
        file_access: FileAccess,
    ) -> ParseResult<Self> {
        ensure!(
            next_row_number < 1 << 63,
            "next_row_number={next_row_number} is out of range"
        );
        let mut upper_bound = next_row_number;
        for segment in segments.iter().rev() {
            let last_row_number = segment
                .rows
                .row_numbers
                .get(segment.rows.get_row_count() - 1);
            ensure!(
                last_row_number < upper_bound,
                "a segment ends with row_number={last_row_number}; expected less than {upper_bound}"
            );
            upper_bound = segment.first_row_number;
        }
        Ok(Self {
            live: segments.iter().map(|segment| segment.live).sum(),
            total_bytes: segments
                .iter()
                .map(|segment| segment.rows.get_total_bytes())
                .sum(),
            directory: build_directory(&segments),
            segments,
            next_row_number,
            segment_bytes,
            appended_bytes: 0,
            total_appended_bytes: 0,
            total_replaced_bytes: 0,
            file_access,
        })
    }

    pub fn get_segment(&self, location: Location) -> &Segment<R> {
        &self.segments[location.segment_index].rows
    }

    pub fn get_record(&self, location: Location) -> R {
        self.get_segment(location).get_record(location.offset)
    }

    pub fn get_row_number(&self, location: Location) -> u64 {
        self.get_segment(location).row_numbers.get(location.offset)
    }

    /// Returns `None` if the row is dead, compacted away or not yet appended.
    #[inline]
    pub fn find_live_row(&self, row_number: u64) -> Option<Location> {
        let segment_index = self.find_segment(row_number)?;
        let segment = &self.segments[segment_index];
        let offset = segment.rows.row_numbers.find_offset(row_number)?;
        segment.liveness.is_live(offset).then_some(Location {
            segment_index,
            offset,
        })
    }

    /// Starts loading everything but the data of the rows with `row_numbers` into the cache. Returns
    /// the number and the location of those that are stored, live or not.
    ///
    /// Finding a row is a chain of cache misses. Each loop starts the same step for all rows.
    pub fn prefetch_rows(&self, row_numbers: impl Iterator<Item = u64>) -> Vec<(u64, Location)> {
        let mut rows = Vec::with_capacity(row_numbers.size_hint().0);
        rows.extend(row_numbers.filter_map(|row_number| {
            let segment_index = self.find_segment(row_number)?;
            prefetch_value(&*self.segments[segment_index].rows);
            Some((
                row_number,
                Location {
                    segment_index,
                    offset: 0,
                },
            ))
        }));
        for &(row_number, location) in &rows {
            self.get_segment(location)
                .row_numbers
                .prefetch_offset(row_number);
        }
        rows.retain_mut(|(row_number, location)| {
            let segment = &self.segments[location.segment_index];
            let Some(offset) = segment.rows.row_numbers.find_offset(*row_number) else {
                return false;
            };
            location.offset = offset;
            segment.prefetch_row(offset);
            true
        });
        rows
    }

    /// Returns the index of the only segment that can have `row_number`.
    #[inline]
    fn find_segment(&self, row_number: u64) -> Option<usize> {
        let undecided = self.directory.find_undecided_segments(row_number);
        let start_count = undecided.start
            + self.segments[undecided]
                .partition_point(|segment| segment.first_row_number <= row_number);
        start_count.checked_sub(1)
    }

    /// Appends a row whose data is the concatenation of `data_parts`. `data_hash` is its
    /// [`hash_row_data`](super::hash_row_data), if that is known.
    pub fn append_row(
        &mut self,
        record: R,
        data_parts: &[&[u8]],
        data_hash: Option<u64>,
    ) -> Location {
        if self
            .segments
            .last()
            .is_none_or(|segment| segment.rows.is_sealed)
        {
            self.open_segment();
        }
        let segment_index = self.segments.len() - 1;
        let segment = &mut self.segments[segment_index];
        let rows = Arc::make_mut(&mut segment.rows);
        let offset = rows.append_row(self.next_row_number, record, data_parts, data_hash);
        if rows.get_total_bytes() >= self.segment_bytes
            || rows.get_row_count() == R::MAX_SEGMENT_ROW_COUNT
        {
            rows.seal();
        }
        let totals = RowTotals::from_row(rows, offset);
        segment.live += totals;
        self.live += totals;
        self.total_bytes += totals.bytes;
        self.appended_bytes += totals.bytes;
        self.total_appended_bytes += totals.bytes as u64;
        self.next_row_number += 1;
        Location {
            segment_index,
            offset,
        }
    }

    /// The row at `location` must be live.
    pub fn delete_row(&mut self, location: Location) {
        self.delete_rows(&[location]);
    }

    /// The rows at `locations` must be live and distinct.
    #[inline]
    pub fn delete_rows(&mut self, locations: &[Location]) {
        for run in locations.chunk_by(|left, right| left.segment_index == right.segment_index) {
            let offsets = run.iter().map(|location| location.offset);
            self.live -= self.segments[run[0].segment_index].delete_rows(offsets);
        }
    }

    /// Deletes the live rows whose records satisfy `is_match`, on all cores.
    pub fn delete_rows_where(&mut self, is_match: impl Fn(&R) -> bool + Sync) {
        let totals = self.segments.par_iter_mut().map(|segment| {
            let offsets = segment.iter_live_offsets();
            let offsets = Vec::from_iter(
                offsets.filter(|&offset| is_match(&segment.rows.get_record(offset))),
            );
            segment.delete_rows(offsets.iter().copied())
        });
        self.live -= totals.sum();
    }

    /// A segment without a preallocation grows with its rows, so a small table stays small.
    fn open_segment(&mut self) {
        let rows = (self.segments.last())
            .and_then(|previous| self.preallocate_successor(&previous.rows))
            .unwrap_or_else(|| Segment::with_capacity(0, Column::with_capacity(0)));
        self.segments.push(TableSegment {
            first_row_number: self.next_row_number,
            rows: Arc::new(rows),
            liveness: Liveness::default(),
            live: RowTotals::default(),
        });
        self.update_directory();
    }

    /// Must follow every change to the list of segments.
    pub(super) fn update_directory(&mut self) {
        self.directory = build_directory(&self.segments);
    }

    /// Expects a segment to resemble `previous`, which avoids the copying. Returns `None` if that
    /// takes over twice the size of `previous`, as after a purge, or if memory is scarce.
    fn preallocate_successor(&self, previous: &Segment<R>) -> Option<Segment<R>> {
        let uniform_length = previous.data.get_uniform_length();
        let (row_count, data_bytes) = match uniform_length {
            Some(length) => {
                let row_count = self
                    .segment_bytes
                    .div_ceil(Segment::<R>::FIXED_ROW_BYTES + length)
                    .min(R::MAX_SEGMENT_ROW_COUNT);
                (row_count, row_count * length)
            }
            None => (
                previous.get_row_count().next_power_of_two(),
                previous.get_data_bytes().next_power_of_two(),
            ),
        };
        if row_count > 2 * previous.get_row_count()
            || !can_preallocate(row_count * Segment::<R>::FIXED_ROW_BYTES + data_bytes)
        {
            return None;
        }
        let data = match uniform_length {
            Some(_) => take_column(data_bytes),
            None => Column::with_capacity(data_bytes),
        };
        Some(Segment::with_capacity(row_count, data))
    }
}

fn build_directory<R>(segments: &[TableSegment<R>]) -> SegmentDirectory {
    let first_row_numbers = segments.iter().map(|segment| segment.first_row_number);
    SegmentDirectory::new(&Vec::from_iter(first_row_numbers))
}
