//! The file format of a segment: a header, then each column as it is in memory.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use raftvec_snapshot::{FileHandle, FileRef, Repository, Result};

use super::column_file::{check_signature, pad_columns, take_column};
use super::record_column::RecordColumn;
use super::row_data::RowData;
use super::row_numbers::RowNumbers;
use super::{ParseResult, Record, Segment, ensure, hash_row_data};
use crate::snapshot::create_damage_error;

const FORMAT_VERSION: u32 = 4;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    format_version: u32,
    is_sealed: u32,
    first_row_number: u64,
    row_count: u32,
    listed_row_number_count: u32,
    data_end_count: u32,
    key_order_count: u32,
    data_bytes: u32,
    record_bytes: u32,
}

impl<R: Record> Segment<R> {
    /// Returns the segment's file if `repository` is known to have it.
    pub fn pin_file(&self, repository: &Repository) -> Option<FileHandle> {
        repository.pin_existing_file(self.file.get()?)
    }

    pub fn write_file(&self, repository: &Repository) -> Result<FileHandle> {
        let header = Header {
            magic: R::MAGIC,
            format_version: FORMAT_VERSION,
            is_sealed: self.is_sealed.into(),
            row_count: self.get_row_count() as u32,
            key_order_count: self.key_order.len() as u32,
            first_row_number: self.row_numbers.get(0),
            listed_row_number_count: self.row_numbers.as_listed().len() as u32,
            data_end_count: self.data.ends.len() as u32,
            data_bytes: self.data.as_bytes().len() as u32,
            record_bytes: self.records.as_bytes().len() as u32,
        };
        let parts = self.list_file_parts(&header);
        self.verify_row_checksums()
            .map_err(|reason| create_damage_error(repository, &FileRef::compute(&parts), reason))?;
        let handle = repository.write_file(&parts)?;
        self.file.get_or_init(|| handle.file_ref());
        Ok(handle)
    }

    /// Loads a segment whose columns point into the file.
    pub fn load(repository: &Repository, file: &FileRef) -> Result<Self> {
        let loaded = repository.load_file(file)?;
        Self::parse_file(loaded.bytes, *file)
            .map_err(|reason| create_damage_error(repository, file, reason))
    }

    fn list_file_parts<'a>(&'a self, header: &'a Header) -> Vec<&'a [u8]> {
        pad_columns(&[
            bytemuck::bytes_of(header),
            self.row_numbers.as_listed().as_bytes(),
            self.records.as_bytes(),
            self.checksums.as_bytes(),
            self.data.ends.as_bytes(),
            self.key_order.as_bytes(),
            self.data.as_bytes(),
        ])
    }

    /// Writing a row that was corrupted in memory would give it a valid file checksum, and
    /// transfers would copy it to other replicas.
    fn verify_row_checksums(&self) -> ParseResult<()> {
        for (offset, &checksum) in self.checksums.iter().enumerate() {
            ensure!(
                checksum == self.compute_checksum(offset, hash_row_data(self.get_data(offset))),
                "row_number={} in memory does not match its checksum",
                self.row_numbers.get(offset)
            );
        }
        Ok(())
    }

    fn parse_file(bytes: Bytes, file: FileRef) -> ParseResult<Self> {
        let mut remaining = bytes;
        let header = take_column::<Header>(&mut remaining, "header", 1)?[0];
        check_signature(
            (header.magic, header.format_version),
            (R::MAGIC, FORMAT_VERSION),
        )?;
        let row_count = header.row_count as usize;
        let is_sealed = header.is_sealed != 0;
        let max_row_count = R::MAX_SEGMENT_ROW_COUNT - usize::from(!is_sealed);
        ensure!(
            (1..=max_row_count).contains(&row_count),
            "row_count={row_count} is not from 1 to {max_row_count}"
        );
        let numbers = take_column(
            &mut remaining,
            "row_numbers",
            header.listed_row_number_count,
        )?;
        let records = RecordColumn::take_stored(
            &mut remaining,
            header.record_bytes,
            header.row_count,
            is_sealed,
        )?;
        let checksums = take_column(&mut remaining, "checksums", header.row_count)?;
        let data_ends = take_column(&mut remaining, "data_ends", header.data_end_count)?;
        let key_order = take_column::<u16>(&mut remaining, "key_order", header.key_order_count)?;
        let data = take_column(&mut remaining, "data", header.data_bytes)?;
        ensure!(
            remaining.is_empty(),
            "{} bytes follow the last column",
            remaining.len()
        );
        ensure!(
            key_order
                .iter()
                .all(|&offset| usize::from(offset) < row_count),
            "key_order has an offset beyond row_count={row_count}"
        );
        Ok(Self {
            row_numbers: RowNumbers::from_stored(header.first_row_number, row_count, numbers)?,
            records,
            checksums,
            data: RowData::from_stored(data, data_ends, row_count)?,
            key_order,
            is_sealed,
            file: file.into(),
        })
    }
}
