//! The file format of a segment: a header, then each column as it is in memory.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use raftvec_snapshot::{BLOCK_BYTES, FileHandle, FileRef, OpenFile, Repository, Result};

use super::column_file::{COLUMN_ALIGNMENT, check_signature, pad_columns, take_column};
use super::record_column::RecordColumn;
use super::row_data::RowData;
use super::row_numbers::RowNumbers;
use super::storage::{FileData, Storage};
use super::{Column, FileAccess, ParseResult, Record, Segment, ensure, hash_row_data};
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

/// Covers the part of a segment file before its data, which can therefore be loaded alone.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct MetadataChecksum {
    pub length: u32,
    pub hash: u64,
}

impl MetadataChecksum {
    fn compute(metadata: &[u8]) -> Self {
        Self {
            length: metadata.len() as u32,
            hash: hash_row_data(metadata),
        }
    }
}

impl<R: Record> Segment<R> {
    /// Returns the segment's file if `repository` is known to have it.
    pub fn pin_file(&self, repository: &Repository) -> Option<FileHandle> {
        repository.pin_existing_file(&self.get_file()?)
    }

    pub fn get_file(&self) -> Option<FileRef> {
        self.file.get().map(|&(file, _)| file)
    }

    /// Returns what [`Self::open`] needs, if the segment is evictable and has a file.
    pub fn get_metadata_checksum(&self) -> Option<(FileRef, MetadataChecksum)> {
        self.file
            .get()
            .copied()
            .filter(|_| R::IS_EVICTABLE && self.is_sealed)
    }

    /// Returns the part of the file before the data.
    pub(super) fn encode_metadata(&self) -> Vec<u8> {
        let header = Header {
            magic: R::MAGIC,
            format_version: FORMAT_VERSION,
            is_sealed: self.is_sealed.into(),
            row_count: self.get_row_count() as u32,
            key_order_count: self.key_order.len() as u32,
            first_row_number: self.row_numbers.get(0),
            listed_row_number_count: self.row_numbers.as_listed().len() as u32,
            data_end_count: self.data.ends.len() as u32,
            data_bytes: self.get_data_bytes() as u32,
            record_bytes: self.records.as_bytes().len() as u32,
        };
        pad_columns(&[
            bytemuck::bytes_of(&header),
            self.row_numbers.as_listed().as_bytes(),
            self.records.as_bytes(),
            self.checksums.as_bytes(),
            self.data.ends.as_bytes(),
            self.key_order.as_bytes(),
        ])
        .concat()
    }

    pub fn write_file(&self, repository: &Repository) -> Result<FileHandle> {
        let (metadata, data) = (self.encode_metadata(), self.collect_data()?);
        let parts = pad_columns(&[&metadata, &data]);
        // Writing a row that was corrupted in memory would give it a valid file checksum, and
        // transfers would copy it to other replicas.
        if !self.has_valid_checksums(0..self.get_row_count(), &data) {
            let reason = "a row in memory does not match its checksum".to_owned();
            return Err(create_damage_error(
                repository,
                &FileRef::compute(&parts),
                reason,
            ));
        }
        let handle = repository.write_file(&parts)?;
        (self.file).get_or_init(|| (handle.file_ref(), MetadataChecksum::compute(&metadata)));
        if self.is_in_memory() && self.can_replace_sources() {
            self.replace_storage(Storage::Memory(data));
        }
        Ok(handle)
    }

    /// Loads a segment whose columns point into the file.
    pub fn load(repository: &Repository, file: &FileRef) -> Result<Self> {
        let bytes = repository.load_file(file)?.bytes;
        Self::parse_file(bytes, *file)
            .map_err(|reason| create_damage_error(repository, file, reason))
    }

    /// Loads an evictable segment, but leaves its data in the file if it is sealed. Without
    /// `checksum`, verifying the metadata takes the file's first block.
    pub fn open(
        repository: &Repository,
        file: OpenFile,
        checksum: Option<MetadataChecksum>,
        access: &FileAccess,
    ) -> Result<Self> {
        let file_ref = file.file_ref();
        let prefix = match checksum {
            Some(expected) => {
                let mut bytes = vec![0; (expected.length as usize).min(BLOCK_BYTES)];
                file.read_verified(&mut bytes, 0, |bytes| {
                    MetadataChecksum::compute(bytes) == expected
                })?;
                bytes.into()
            }
            None => {
                (repository.read_block(&file_ref, 0)?).map_or_else(Bytes::new, |block| block.data)
            }
        };
        let (mut segment, data) = Self::parse_uniform_metadata(&prefix, file_ref)
            .map_err(|reason| create_damage_error(repository, &file_ref, reason))?;
        if !segment.is_sealed {
            return Self::load(repository, &file_ref);
        }
        segment.set_storage(Storage::File(FileData::new(file, data.start, access)));
        Ok(segment)
    }

    fn parse_file(bytes: Bytes, file: FileRef) -> ParseResult<Self> {
        let (mut segment, data) = Self::parse_metadata(bytes.clone(), file)?;
        let data = Column::from_bytes(bytes.slice(data)).ok_or("data is misaligned")?;
        segment.data = RowData::from_stored(data, segment.data.ends, segment.row_numbers.len())?;
        segment.make_evictable();
        Ok(segment)
    }

    /// Like [`Self::parse_metadata`], but copies the metadata and requires rows of one length.
    fn parse_uniform_metadata(prefix: &[u8], file: FileRef) -> ParseResult<(Self, Range<usize>)> {
        let copy_bytes = |bytes| Bytes::from_owner(Column::from_slice(bytes));
        let (mut segment, data) = Self::parse_metadata(copy_bytes(prefix), file)?;
        if data.start < prefix.len() {
            (segment, _) = Self::parse_metadata(copy_bytes(&prefix[..data.start]), file)?;
        }
        let row_count = segment.get_row_count();
        ensure!(
            segment.data.ends.is_empty() && data.len().is_multiple_of(row_count),
            "data_bytes={} is not row_count={row_count} parts of one length",
            data.len()
        );
        segment.data = RowData::without_bytes(data.len() / row_count);
        Ok((segment, data))
    }

    /// Returns a segment without data, and the range of that in `file`, which starts with `prefix`.
    pub(super) fn parse_metadata(
        prefix: Bytes,
        file: FileRef,
    ) -> ParseResult<(Self, Range<usize>)> {
        let mut remaining = prefix.clone();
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
        let mut data = RowData::without_bytes(0);
        data.ends = take_column(&mut remaining, "data_ends", header.data_end_count)?;
        let key_order = take_column::<u16>(&mut remaining, "key_order", header.key_order_count)?;
        let data_start = prefix.len() - remaining.len();
        let data_end = data_start + header.data_bytes as usize;
        ensure!(
            data_end.next_multiple_of(COLUMN_ALIGNMENT) as u64 == file.length,
            "the data ends at offset={data_end}, but the file has length={}",
            file.length
        );
        ensure!(
            key_order
                .iter()
                .all(|&offset| usize::from(offset) < row_count),
            "key_order has an offset beyond row_count={row_count}"
        );
        let segment = Self {
            row_numbers: RowNumbers::from_stored(header.first_row_number, row_count, numbers)?,
            records,
            checksums,
            data,
            storage: None,
            key_data: None,
            key_bytes: Default::default(),
            key_order,
            is_sealed,
            file: (file, MetadataChecksum::compute(&prefix[..data_start])).into(),
        };
        Ok((segment, data_start..data_end))
    }
}
