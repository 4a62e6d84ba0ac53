//! A run of rows in columnar layout.

use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use bytemuck::Pod;
use raftvec_snapshot::FileRef;
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::MetadataChecksum;
use super::column::Column;
use super::keyed_file::KeyData;
use super::record_column::RecordColumn;
use super::row_data::RowData;
use super::row_numbers::RowNumbers;
use super::storage::Storage;

/// The fixed-size part of a row: up to three 64-bit words.
pub(crate) trait Record: Pod + Send + Sync {
    /// The first bytes of a segment file with this kind of record.
    const MAGIC: [u8; 8];
    /// Rows at which a segment is sealed. It bounds what a snapshot writes again and what one step
    /// of compaction copies. Offsets must fit a `u16`.
    const MAX_SEGMENT_ROW_COUNT: usize;
    /// Whether the data of a sealed segment may leave memory. All rows then have one length.
    const IS_EVICTABLE: bool = false;

    /// Returns the record that the row with `row_number` usually has, if there is one.
    fn predict_record(_row_number: u64) -> Option<Self> {
        None
    }

    /// Returns the number of bytes at the start of the row's data that belong to its key.
    fn get_key_bytes(&self) -> usize {
        0
    }

    /// Returns the value of [`Segment::key_order`] for a segment that is being sealed.
    fn compute_key_order(_segment: &Segment<Self>) -> Vec<u16> {
        Vec::new()
    }
}

/// Rows in ascending order of their numbers. A row is a record and variable-length data.
#[derive(Clone)]
pub(crate) struct Segment<R> {
    pub row_numbers: RowNumbers,
    /// Empty while every row has the result of [`Record::predict_record`].
    pub(super) records: RecordColumn<R>,
    /// Computed when a row is first appended. Compaction copies it.
    pub(super) checksums: Column<u32>,
    pub data: RowData,
    /// Holds the data instead, if the segment is sealed and [`Record::IS_EVICTABLE`], or has `key_data`.
    pub(super) storage: Option<Arc<ArcSwap<Storage<R>>>>,
    /// Set if the data of a record that is not [`Record::IS_EVICTABLE`] is in `storage`.
    pub(super) key_data: Option<KeyData>,
    /// The size of all rows' keys, once [`Self::count_bytes_after_keys`] has needed it.
    pub(super) key_bytes: OnceLock<usize>,
    /// Row offsets in key order. Empty until the segment is sealed, and if records have no key.
    pub key_order: Column<u16>,
    /// A sealed segment never changes.
    pub is_sealed: bool,
    /// The file with exactly these rows, once it is written or loaded. It is not pinned, so that a
    /// snapshot that fails on a full disk releases its space.
    pub(super) file: OnceLock<(FileRef, MetadataChecksum)>,
}

impl<R: Record> Segment<R> {
    /// Counts the row number and the data end, whether or not they are implicit.
    pub(super) const FIXED_ROW_BYTES: usize =
        size_of::<u64>() + size_of::<R>() + 2 * size_of::<u32>();

    /// `data` must be empty.
    pub(super) fn with_capacity(row_count: usize, data: Column<u8>) -> Self {
        Self {
            row_numbers: RowNumbers::new(),
            records: RecordColumn::with_capacity(R::predict_record(0).map_or(row_count, |_| 0)),
            checksums: Column::with_capacity(row_count),
            data: RowData::new(data),
            storage: None,
            key_data: None,
            key_bytes: OnceLock::new(),
            key_order: Column::with_capacity(0),
            is_sealed: false,
            file: OnceLock::new(),
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_numbers.len()
    }

    #[inline]
    pub fn get_record(&self, offset: usize) -> R {
        if self.records.is_empty()
            && let Some(record) = R::predict_record(self.row_numbers.get(offset))
        {
            return record;
        }
        self.records.get(offset)
    }

    pub fn iter_records(&self) -> impl Iterator<Item = R> {
        (0..self.get_row_count()).map(|offset| self.get_record(offset))
    }

    /// Returns the part of a row's data that is always in memory, which includes its key. The record
    /// must not be [`Record::IS_EVICTABLE`].
    #[inline]
    pub fn get_resident_data(&self, offset: usize) -> &[u8] {
        let keys = self.key_data.as_ref();
        keys.map_or(&self.data, |keys| &keys.rows).get(offset)
    }

    pub fn get_data_length(&self, offset: usize) -> usize {
        self.data.get_start(offset + 1) - self.data.get_start(offset)
    }

    pub(super) fn get_total_bytes(&self) -> usize {
        self.get_row_count() * Self::FIXED_ROW_BYTES + self.data.get_start(self.get_row_count())
    }

    pub(super) fn get_row_bytes(&self, offset: usize) -> usize {
        Self::FIXED_ROW_BYTES + self.get_data_length(offset)
    }

    /// Appends a row whose data is the concatenation of `data_parts`, and returns its offset.
    pub(super) fn append_row(
        &mut self,
        row_number: u64,
        record: R,
        data_parts: &[&[u8]],
        data_hash: Option<u64>,
    ) -> usize {
        let offset = self.get_row_count();
        debug_assert!(!self.is_sealed);
        self.file.take();
        self.data.push(offset, data_parts);
        self.push_record(row_number, record);
        let data_hash = data_hash.unwrap_or_else(|| hash_row_data(self.data.get(offset)));
        self.checksums
            .push(self.compute_checksum(offset, data_hash));
        offset
    }

    #[inline]
    pub(super) fn push_record(&mut self, row_number: u64, record: R) {
        let is_predicted = R::predict_record(row_number)
            .is_some_and(|predicted| bytemuck::bytes_of(&predicted) == bytemuck::bytes_of(&record));
        if !self.records.is_empty() {
            self.records.push(record);
        } else if !is_predicted {
            let omitted = (0..self.row_numbers.len())
                .filter_map(|offset| R::predict_record(self.row_numbers.get(offset)));
            omitted.for_each(|record| self.records.push(record));
            self.records.push(record);
        }
        self.row_numbers.push(row_number);
    }

    pub(super) fn seal(&mut self) {
        let key_order = R::compute_key_order(self);
        self.key_order.extend_from_slice(&key_order);
        self.key_order.shrink_to_fit();
        self.records.pack_records();
        self.data.ends.shrink_to_fit();
        self.row_numbers.seal();
        self.is_sealed = true;
        self.file.take();
        self.make_evictable();
    }

    pub(super) fn compute_checksum(&self, offset: usize, data_hash: u64) -> u32 {
        let record = self.get_record(offset);
        let seed = xxh3_64_with_seed(bytemuck::bytes_of(&record), self.row_numbers.get(offset));
        (seed ^ data_hash) as u32
    }
}

/// Returns the first of `segments` that has `row_number`, and the row's offset in it.
pub(super) fn find_row<R>(
    segments: &[Arc<Segment<R>>],
    row_number: u64,
) -> Option<(&Arc<Segment<R>>, usize)> {
    let mut segments = segments.iter();
    segments.find_map(|segment| Some((segment, segment.row_numbers.find_offset(row_number)?)))
}

/// Returns the part of a row's checksum that does not depend on its number or its record.
pub(crate) fn hash_row_data(data: &[u8]) -> u64 {
    XxHash3_64::oneshot(data)
}
