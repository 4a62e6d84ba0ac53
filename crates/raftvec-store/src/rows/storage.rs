//! Where the data of a sealed, evictable segment is, and how rows are read from there.
//!
//! All views share a segment's storage, and it changes without affecting them. Every read from a
//! file is verified with the rows' checksums, which are always in memory.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use arc_swap::{ArcSwap, Guard};
use raftvec_snapshot::{Error, OpenFile, Result};

use super::segment::find_row;
use super::{Column, Record, Segment, hash_row_data};
use crate::prefetch::prefetch_value;

/// The reads of this many rows are started together, so that their latencies overlap.
const BATCH_ROW_COUNT: usize = 64;
/// The hardware prefetcher continues a longer row.
const PREFETCHED_BYTES: usize = 1024;

pub(super) enum Storage<R> {
    Memory(Column<u8>),
    File(FileData),
    /// The segments that compaction replaced. None of them had this variant at the time. They may lack
    /// their `key_data`, so only [`read_rows`] reads them.
    Sources(Vec<Arc<Segment<R>>>),
}

/// The state of the reads from one table's files. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct FileAccess(Arc<(AtomicUsize, OnceLock<String>)>);

impl FileAccess {
    /// Returns whether a read of the table may have to wait for a file.
    pub fn has_open_files(&self) -> bool {
        self.0.0.load(Relaxed) > 0
    }

    /// Must precede any use of the substitute for a row that could not be read.
    pub fn record_failure(&self, error: &Error) {
        self.0.1.get_or_init(|| error.to_string());
    }

    pub fn get_failure(&self) -> Option<&String> {
        self.0.1.get()
    }
}

/// The data column of a segment file.
pub(super) struct FileData {
    pub file: OpenFile,
    pub start: usize,
    pub access: FileAccess,
}

impl FileData {
    pub fn new(file: OpenFile, start: usize, access: &FileAccess) -> Self {
        access.0.0.fetch_add(1, Relaxed);
        let access = access.clone();
        Self {
            file,
            start,
            access,
        }
    }

    /// Loads and verifies the whole file, and returns the `length` bytes of its data.
    pub fn load_column(&self, length: usize) -> Result<Column<u8>> {
        let bytes = self
            .file
            .load_content()?
            .bytes
            .slice(self.start..self.start + length);
        Ok(Column::from_bytes(bytes).expect("bytes need no alignment"))
    }
}

impl Drop for FileData {
    fn drop(&mut self) {
        self.access.0.0.fetch_sub(1, Relaxed);
    }
}

/// Calls `visit` with the data of each of `rows`, which are segments and offsets, in order. The data
/// is aligned for `f32` if the rows' length is.
pub(crate) fn read_rows<R: Record>(
    rows: &[(&Segment<R>, usize)],
    visit: &mut dyn FnMut(&[u8]),
) -> Result<()> {
    let mut buffer = Vec::new();
    for batch in rows.chunks(BATCH_ROW_COUNT) {
        let runs = batch
            .chunk_by(|left, right| std::ptr::eq(left.0, right.0) && left.1 + 1 == right.1)
            .map(|run| (run[0].0, run[0].1..run[0].1 + run.len()));
        for (segment, offsets) in runs.clone().filter(|_| batch.len() > 1) {
            segment.prefetch_run(offsets);
        }
        for (segment, offsets) in runs {
            segment.read_run(offsets, &mut buffer, visit)?;
        }
    }
    Ok(())
}

impl<R: Record> Segment<R> {
    /// Moves the data of a sealed segment to a storage, if its record permits that.
    pub(super) fn make_evictable(&mut self) {
        if R::IS_EVICTABLE && self.is_sealed {
            let bytes = std::mem::replace(&mut self.data.bytes, Column::with_capacity(0));
            self.set_storage(Storage::Memory(bytes));
        }
    }

    pub(super) fn set_storage(&mut self, storage: Storage<R>) {
        self.storage = Some(Arc::new(ArcSwap::from_pointee(storage)));
    }

    pub(super) fn load_storage(&self) -> Option<Guard<Arc<Storage<R>>>> {
        self.storage.as_ref().map(|storage| storage.load())
    }

    /// Returns the data of all rows, which it reads row by row unless it is in memory.
    pub(super) fn collect_data(&self) -> Result<Column<u8>> {
        match self.load_storage().as_deref().map(Arc::as_ref) {
            None => return Ok(self.data.bytes.clone()),
            Some(Storage::Memory(bytes)) => return Ok(bytes.clone()),
            Some(_) => {}
        }
        let mut bytes = Column::with_capacity(self.get_data_bytes());
        let rows = Vec::from_iter((0..self.get_row_count()).map(|offset| (self, offset)));
        read_rows(&rows, &mut |data| {
            raftvec_priority::yield_if_due();
            bytes.extend_from_slice(data);
        })?;
        Ok(bytes)
    }

    pub(super) fn get_data_bytes(&self) -> usize {
        self.data.get_start(self.get_row_count())
    }

    /// Returns whether `bytes` is the data of the rows at `offsets`.
    pub(super) fn has_valid_checksums(&self, offsets: Range<usize>, bytes: &[u8]) -> bool {
        let rows = offsets.clone().zip(self.split_rows(offsets, bytes));
        rows.into_iter().all(|(offset, data)| {
            self.checksums[offset] == self.compute_checksum(offset, hash_row_data(data))
        })
    }

    fn get_byte_range(&self, offsets: &Range<usize>) -> Range<usize> {
        self.data.get_start(offsets.start)..self.data.get_start(offsets.end)
    }

    fn split_rows<'a>(
        &'a self,
        offsets: Range<usize>,
        bytes: &'a [u8],
    ) -> impl Iterator<Item = &'a [u8]> {
        let start = self.data.get_start(offsets.start);
        offsets.map(move |offset| {
            &bytes[self.data.get_start(offset) - start..self.data.get_start(offset + 1) - start]
        })
    }

    fn locate_in_sources<'a>(
        &self,
        sources: &'a [Arc<Self>],
        offsets: Range<usize>,
    ) -> impl Iterator<Item = (&'a Self, usize)> {
        offsets.map(|offset| {
            let row = find_row(sources, self.row_numbers.get(offset));
            let (source, offset) = row.expect("the sources hold every row that was merged");
            (&**source, offset)
        })
    }

    /// Starts loading the rows at `offsets` from memory or from the disk.
    pub fn prefetch_run(&self, offsets: Range<usize>) {
        let range = self.get_byte_range(&offsets);
        let prefetch = |bytes: &[u8]| prefetch_value(&bytes[..bytes.len().min(PREFETCHED_BYTES)]);
        match self.load_storage().as_deref().map(Arc::as_ref) {
            None => prefetch(&self.data.bytes[range]),
            Some(Storage::Memory(bytes)) => prefetch(&bytes[range]),
            Some(Storage::File(FileData { file, start, .. })) => {
                file.prefetch_range((start + range.start) as u64, range.len());
            }
            // Reading a longer run is a batch by itself.
            Some(Storage::Sources(_)) if offsets.len() > 1 => {}
            Some(Storage::Sources(sources)) => {
                for (source, offset) in self.locate_in_sources(sources, offsets) {
                    source.prefetch_run(offset..offset + 1);
                }
            }
        }
    }

    fn read_run(
        &self,
        offsets: Range<usize>,
        buffer: &mut Vec<u32>,
        visit: &mut dyn FnMut(&[u8]),
    ) -> Result<()> {
        let (range, storage) = (self.get_byte_range(&offsets), self.load_storage());
        let bytes = match storage.as_deref().map(Arc::as_ref) {
            None => &self.data.bytes[range],
            Some(Storage::Memory(bytes)) => &bytes[range],
            Some(Storage::File(FileData { file, start, .. })) => {
                buffer.resize(range.len().div_ceil(size_of::<u32>()), 0);
                let bytes = &mut bytemuck::cast_slice_mut(buffer)[..range.len()];
                let is_valid = |bytes: &[u8]| self.has_valid_checksums(offsets.clone(), bytes);
                file.read_verified(bytes, (start + range.start) as u64, is_valid)?;
                bytes
            }
            Some(Storage::Sources(sources)) => {
                let rows = Vec::from_iter(self.locate_in_sources(sources, offsets));
                return read_rows(&rows, visit);
            }
        };
        self.split_rows(offsets, bytes).for_each(visit);
        Ok(())
    }
}
