//! Segments that keep only their rows' keys in memory, and the rest of the data in their files or in
//! the segments that compaction replaced.
//!
//! Filters read that data in too many places for each to handle an error. A failed read therefore
//! gives a substitute and marks the table's [`FileAccess`], which every result is checked against.

use std::borrow::Cow;

use bytes::Bytes;
use raftvec_snapshot::Repository;

use super::row_data::RowData;
use super::storage::{FileData, Storage};
use super::{Column, FileAccess, Record, Segment, read_rows};

/// The part of a segment's data that stays in memory.
#[derive(Clone)]
pub(super) struct KeyData {
    /// The start of each row's data.
    pub rows: RowData,
    access: FileAccess,
}

impl KeyData {
    /// `rows` are segments and offsets.
    pub fn copy_keys<'a, R: Record>(
        rows: impl Iterator<Item = (&'a Segment<R>, usize)> + Clone,
        access: &FileAccess,
    ) -> Self {
        let keys = rows.map(|(segment, offset)| {
            // Only a forged file has a shorter row, and the restore then rejects it.
            let key_bytes = segment.get_record(offset).get_key_bytes();
            (segment.get_resident_data(offset).get(..key_bytes)).unwrap_or_default()
        });
        let mut rows = RowData::new(Column::with_capacity(keys.clone().map(<[u8]>::len).sum()));
        for (offset, key) in keys.enumerate() {
            rows.push(offset, &[key]);
        }
        let access = access.clone();
        Self { rows, access }
    }
}

impl<R: Record> Segment<R> {
    /// Returns an equal segment that reads its data from its file, unless it is unsealed or unsaved.
    pub fn leave_data_in_file(&self, repository: &Repository, access: &FileAccess) -> Option<Self> {
        let (file, checksum) = self
            .file
            .get()
            .filter(|_| self.is_sealed && self.is_data_resident())?;
        let data = FileData::new(
            repository.open_file(file).ok()?,
            checksum.length as usize,
            access,
        );
        // The columns of a loaded segment would keep its whole file in memory.
        let metadata = Bytes::from_owner(Column::from_slice(&self.encode_metadata()));
        let (mut segment, _) = Self::parse_metadata(metadata, *file).ok()?;
        segment.data = RowData::without_bytes(self.get_data_length(0)).with_ends(segment.data.ends);
        segment.set_storage(Storage::File(data));
        let rows = (0..self.get_row_count()).map(|offset| (self, offset));
        segment.key_data = Some(KeyData::copy_keys(rows, access));
        Some(segment)
    }

    /// Returns the size of the data that [`Self::leave_data_in_file`] can take out of memory.
    pub fn count_bytes_after_keys(&self) -> usize {
        if !self.is_sealed {
            return 0;
        }
        let count_key_bytes = || {
            self.iter_records()
                .map(|record| record.get_key_bytes())
                .sum()
        };
        self.get_data_bytes() - self.key_bytes.get_or_init(count_key_bytes)
    }

    pub fn is_data_resident(&self) -> bool {
        self.key_data.is_none()
    }

    /// Returns a row's data after its key, or no bytes after a failure.
    #[inline]
    pub fn get_data_after_key(&self, offset: usize) -> Cow<'_, [u8]> {
        let key_bytes = self.get_record(offset).get_key_bytes();
        let Some(keys) = &self.key_data else {
            return Cow::Borrowed(&self.data.get(offset)[key_bytes..]);
        };
        let mut bytes = Vec::new();
        let visit = &mut |data: &[u8]| bytes.extend_from_slice(&data[key_bytes..]);
        if self.get_data_length(offset) > key_bytes
            && let Err(error) = read_rows(&[(self, offset)], visit)
        {
            keys.access.record_failure(&error);
        }
        Cow::Owned(bytes)
    }
}
