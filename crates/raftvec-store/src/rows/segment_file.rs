//! The file format of a segment: a header, then each column as it is in memory.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use raftvec_snapshot::{FileHandle, FileRef, Repository, Result};

use super::column::Column;
use super::{MAX_SEGMENT_ROW_COUNT, ParseResult, Record, Segment, ensure};
use crate::snapshot::create_damage_error;

const FORMAT_VERSION: u32 = 1;
/// Every column starts at a multiple of this many bytes.
const COLUMN_ALIGNMENT: usize = 64;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    format_version: u32,
    is_sealed: u32,
    row_count: u32,
    key_order_count: u32,
    data_bytes: u32,
}

impl<R: Record> Segment<R> {
    /// Returns the segment's file, which is written only if `repository` lacks it.
    pub fn save(&self, repository: &Repository) -> Result<FileHandle> {
        if let Some(handle) = self
            .file
            .get()
            .and_then(|file| repository.pin_existing_file(file))
        {
            return Ok(handle);
        }
        let header = Header {
            magic: R::MAGIC,
            format_version: FORMAT_VERSION,
            is_sealed: self.is_sealed.into(),
            row_count: self.get_row_count() as u32,
            key_order_count: self.key_order.len() as u32,
            data_bytes: self.data.len() as u32,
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
        let sections = [
            bytemuck::bytes_of(header),
            self.row_numbers.as_bytes(),
            self.records.as_bytes(),
            self.checksums.as_bytes(),
            self.data_ends.as_bytes(),
            self.key_order.as_bytes(),
            self.data.as_bytes(),
        ];
        let add_padding = |section: &'a [u8]| {
            let padding_bytes = section.len().next_multiple_of(COLUMN_ALIGNMENT) - section.len();
            [section, &[0; COLUMN_ALIGNMENT][..padding_bytes]]
        };
        sections.into_iter().flat_map(add_padding).collect()
    }

    /// Writing a row that was corrupted in memory would give it a valid file checksum, and
    /// transfers would copy it to other replicas.
    fn verify_row_checksums(&self) -> ParseResult<()> {
        for (offset, &checksum) in self.checksums.iter().enumerate() {
            ensure!(
                checksum == self.compute_checksum(offset),
                "row_number={} in memory does not match its checksum",
                self.row_numbers[offset]
            );
        }
        Ok(())
    }

    fn parse_file(bytes: Bytes, file: FileRef) -> ParseResult<Self> {
        let mut remaining = bytes;
        let header = take_column::<Header>(&mut remaining, "header", 1)?[0];
        ensure!(
            (header.magic, header.format_version) == (R::MAGIC, FORMAT_VERSION),
            "magic={} and format_version={}; expected {} and {FORMAT_VERSION}",
            header.magic.escape_ascii(),
            header.format_version,
            R::MAGIC.escape_ascii()
        );
        let segment = Self {
            row_numbers: take_column(&mut remaining, "row_numbers", header.row_count)?,
            records: take_column(&mut remaining, "records", header.row_count)?,
            checksums: take_column(&mut remaining, "checksums", header.row_count)?,
            data_ends: take_column(&mut remaining, "data_ends", header.row_count)?,
            key_order: take_column(&mut remaining, "key_order", header.key_order_count)?,
            data: take_column(&mut remaining, "data", header.data_bytes)?,
            is_sealed: header.is_sealed != 0,
            file: file.into(),
        };
        ensure!(
            remaining.is_empty(),
            "{} bytes follow the last column",
            remaining.len()
        );
        segment.check_columns()?;
        Ok(segment)
    }

    /// Checks what accessors rely on to stay in bounds.
    fn check_columns(&self) -> ParseResult<()> {
        let row_count = self.get_row_count();
        let max_row_count = MAX_SEGMENT_ROW_COUNT - usize::from(!self.is_sealed);
        ensure!(
            (1..=max_row_count).contains(&row_count),
            "row_count={row_count} is not from 1 to {max_row_count}"
        );
        ensure!(
            self.row_numbers.is_sorted_by(|left, right| left < right),
            "row_numbers are not ascending"
        );
        ensure!(
            self.data_ends.is_sorted() && self.data_ends[row_count - 1] as usize == self.data.len(),
            "data_ends do not ascend to data_bytes={}",
            self.data.len()
        );
        ensure!(
            self.key_order
                .iter()
                .all(|&offset| usize::from(offset) < row_count),
            "key_order has an offset beyond row_count={row_count}"
        );
        Ok(())
    }
}

fn take_column<T: Pod>(
    remaining: &mut Bytes,
    name: &str,
    element_count: u32,
) -> ParseResult<Column<T>> {
    let length = element_count as usize * size_of::<T>();
    let padded_length = length.next_multiple_of(COLUMN_ALIGNMENT);
    ensure!(
        padded_length <= remaining.len(),
        "{name} needs {padded_length} bytes, but {} remain",
        remaining.len()
    );
    Column::from_bytes(remaining.split_to(padded_length).slice(..length))
        .ok_or_else(|| format!("{name} is misaligned"))
}
