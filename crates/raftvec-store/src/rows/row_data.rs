//! The variable-length data of a segment's rows.

use super::column::Column;
use super::{ParseResult, ensure};

#[derive(Clone)]
pub(crate) struct RowData {
    /// Empty if the segment has a [`Storage`](super::storage::Storage).
    pub(super) bytes: Column<u8>,
    /// Where each row's part of `bytes` ends. Empty while all rows have `first_row_bytes`.
    pub(super) ends: Column<u32>,
    first_row_bytes: usize,
}

impl RowData {
    pub(super) fn new(bytes: Column<u8>) -> Self {
        Self {
            bytes,
            ends: Column::with_capacity(0),
            first_row_bytes: 0,
        }
    }

    /// `row_count` must be positive.
    pub(super) fn from_stored(
        bytes: Column<u8>,
        ends: Column<u32>,
        row_count: usize,
    ) -> ParseResult<Self> {
        let is_valid = match ends.last() {
            Some(&end) => {
                ends.len() == row_count && ends.is_sorted() && end as usize == bytes.len()
            }
            None => bytes.len().is_multiple_of(row_count),
        };
        ensure!(
            is_valid,
            "data_ends do not divide data_bytes={} into row_count={row_count} parts",
            bytes.len()
        );
        let first_row_bytes = ends
            .first()
            .map_or(bytes.len() / row_count, |&end| end as usize);
        Ok(Self {
            bytes,
            ends,
            first_row_bytes,
        })
    }

    /// Describes rows of `row_bytes` each, whose data is elsewhere. No row may be pushed.
    pub(super) fn without_bytes(row_bytes: usize) -> Self {
        Self {
            first_row_bytes: row_bytes,
            ..Self::new(Column::with_capacity(0))
        }
    }

    pub(super) fn with_ends(self, ends: Column<u32>) -> Self {
        Self { ends, ..self }
    }

    /// Returns the length that all rows have, if there is one.
    pub fn get_uniform_length(&self) -> Option<usize> {
        self.ends.is_empty().then_some(self.first_row_bytes)
    }

    pub(super) fn get(&self, offset: usize) -> &[u8] {
        &self.bytes[self.get_start(offset)..self.get_start(offset + 1)]
    }

    /// Appends the concatenation of `parts`. `offset` must be the number of rows.
    pub(super) fn push(&mut self, offset: usize, parts: &[&[u8]]) {
        let start = self.bytes.len();
        for part in parts.iter().filter(|part| !part.is_empty()) {
            self.bytes.extend_from_slice(part);
        }
        self.push_length(offset, self.bytes.len() - start);
    }

    /// Like [`Self::push`], for a row whose data is elsewhere.
    #[inline]
    pub(super) fn push_length(&mut self, offset: usize, length: usize) {
        if offset == 0 {
            self.first_row_bytes = length;
        } else if self.get_uniform_length() != Some(length) {
            let end = self.get_start(offset) + length;
            for earlier_offset in self.ends.len()..offset {
                self.ends
                    .push(((earlier_offset + 1) * self.first_row_bytes) as u32);
            }
            self.ends.push(end as u32);
        }
    }

    /// Returns the summed length of the rows before `offset`.
    pub(super) fn get_start(&self, offset: usize) -> usize {
        let previous_end = offset
            .checked_sub(1)
            .and_then(|previous| self.ends.get(previous));
        previous_end.map_or(offset * self.first_row_bytes, |&end| end as usize)
    }
}
