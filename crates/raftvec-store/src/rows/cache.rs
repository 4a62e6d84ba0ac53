//! Moves the data of evictable segments between memory and their files.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use raftvec_priority::{ThreadPriority, lower_thread_priority, release_reserved_core};
use raftvec_snapshot::{FileRef, Repository, Result};

use super::storage::{FileData, Storage};
use super::{FileAccess, Record, Segment, Table};

/// The caller measures the memory again after about this many loads of each thread.
const SEGMENTS_PER_READER: usize = 4;

/// Data is evicted only to these files, unless apply spills it. Any other would keep its space after a
/// save that fails on a full disk.
pub(crate) fn list_published_files(repository: &Repository) -> BTreeSet<FileRef> {
    let snapshot = repository.get_newest_snapshot();
    let entries = (snapshot.iter()).flat_map(|snapshot| &snapshot.manifest().contents.files);
    entries.map(|entry| entry.file).collect()
}

impl<R: Record> Segment<R> {
    /// Returns whether no read of the segment needs a file.
    pub fn is_in_memory(&self) -> bool {
        match self.load_storage().as_deref().map(Arc::as_ref) {
            None | Some(Storage::Memory(_)) => true,
            Some(Storage::File(_)) => false,
            Some(Storage::Sources(sources)) => sources.iter().all(|source| source.is_in_memory()),
        }
    }

    /// Returns whether the data of any row is in memory.
    pub fn has_data_in_memory(&self) -> bool {
        match self.load_storage().as_deref().map(Arc::as_ref) {
            Some(Storage::Sources(sources)) => sources.iter().any(|source| source.is_in_memory()),
            _ => self.is_in_memory(),
        }
    }

    pub fn has_sources(&self) -> bool {
        (self.load_storage()).is_some_and(|storage| matches!(**storage, Storage::Sources(_)))
    }

    pub(super) fn replace_storage(&self, replacement: Storage<R>) {
        if let Some(storage) = &self.storage {
            storage.store(Arc::new(replacement));
        }
    }

    fn cache_data(&self) -> Result<()> {
        let storage = self.load_storage().map(arc_swap::Guard::into_inner);
        let bytes = match storage.as_deref() {
            Some(Storage::File(file)) => file.load_column(self.get_data_bytes())?,
            Some(Storage::Sources(sources)) => {
                // Reading their live rows one run at a time would take several times as long.
                let mut uncached = sources.iter().filter(|source| !source.is_in_memory());
                uncached.try_for_each(|source| source.cache_data())?;
                self.collect_data()?
            }
            _ => return Ok(()),
        };
        self.replace_storage(Storage::Memory(bytes));
        Ok(())
    }

    /// Writes a sealed segment's file if that is missing, and makes its storage read it. If the segment
    /// has no storage, it returns an equal one that does.
    pub fn spill_data(&self, repository: &Repository, access: &FileAccess) -> Result<Option<Self>> {
        let handle = (self.pin_file(repository)).map_or_else(|| self.write_file(repository), Ok)?;
        if self.is_data_resident() {
            return Ok(self.leave_data_in_file(repository, access));
        }
        self.evict_data(repository, &BTreeSet::from([handle.file_ref()]), access);
        Ok(None)
    }

    /// Returns whether the storage changed.
    fn evict_data(
        &self,
        repository: &Repository,
        pinned_files: &BTreeSet<FileRef>,
        access: &FileAccess,
    ) -> bool {
        let is_evictable =
            (self.load_storage()).is_some_and(|storage| !matches!(**storage, Storage::File(_)));
        if let Some((file, metadata)) = self.file.get()
            && is_evictable
            && pinned_files.contains(file)
            && let Ok(file) = repository.open_file(file)
        {
            let data = FileData::new(file, metadata.length as usize, access);
            self.replace_storage(Storage::File(data));
            return true;
        }
        false
    }
}

impl<R: Record> Table<R> {
    /// Returns the size of the data that reads may have to wait for.
    pub fn get_uncached_bytes(&self) -> usize {
        let segments = self.segments.iter().map(|segment| &segment.rows);
        let uncached = segments.filter(|segment| !segment.is_in_memory());
        uncached.map(|segment| segment.get_data_bytes()).sum()
    }

    /// Returns whether every segment has its own copy of its data in memory.
    pub fn is_fully_cached(&self) -> bool {
        self.segments.iter().all(|segment| {
            (segment.rows.load_storage())
                .is_none_or(|storage| matches!(**storage, Storage::Memory(_)))
        })
    }

    /// Returns the size of the data of the sealed segments, wherever it is.
    pub fn get_evictable_bytes(&self) -> usize {
        let segments = self.segments.iter().map(|segment| &segment.rows);
        let evictable = segments.filter(|segment| segment.storage.is_some());
        evictable.map(|segment| segment.get_data_bytes()).sum()
    }

    /// Gives a few segments their own copy of their data in memory, and returns whether any got one.
    /// Without a `reader_count`, it only merges the sources of a compacted segment that are in memory,
    /// which frees their dead rows. Otherwise it first reads files, on that many threads.
    pub fn cache_next_segments(&self, reader_count: usize) -> bool {
        let segments = self.segments.iter().map(|segment| &segment.rows);
        let queue = Mutex::new(segments.clone().filter(|segment| !segment.is_in_memory()));
        // An error has quarantined the file, which starts its repair.
        let loaded_count = AtomicUsize::new(0);
        let load_segments = || {
            while loaded_count.load(Relaxed) < SEGMENTS_PER_READER * reader_count
                && let Some(segment) = { queue.lock().next() }
            {
                loaded_count.fetch_add(segment.cache_data().is_ok().into(), Relaxed);
            }
        };
        std::thread::scope(|scope| {
            let uncached = segments.clone().filter(|segment| !segment.is_in_memory());
            for _ in uncached.take(reader_count).skip(1) {
                let builder = std::thread::Builder::new().name("vector-loading".into());
                _ = builder.spawn_scoped(scope, || {
                    lower_thread_priority(ThreadPriority::Reduced);
                    load_segments();
                    release_reserved_core();
                });
            }
            load_segments();
        });
        let mut compacted = segments.filter(|segment| segment.can_replace_sources());
        loaded_count.into_inner() > 0
            || compacted.any(|segment| segment.is_in_memory() && segment.replace_sources())
    }

    /// Makes segments read their files until `excess_bytes` of memory are released. Compacted
    /// segments that are not in memory release their sources in any case. Returns whether any did.
    pub fn evict_segments(&self, repository: &Repository, excess_bytes: &mut usize) -> bool {
        let published_files = std::cell::LazyCell::new(|| list_published_files(repository));
        let mut has_released_sources = false;
        for segment in self.segments.iter().map(|segment| &segment.rows) {
            let (is_in_memory, has_sources) = (segment.is_in_memory(), segment.has_sources());
            let is_due = if is_in_memory {
                *excess_bytes > 0
            } else {
                has_sources
            };
            if is_due && segment.evict_data(repository, &published_files, &self.file_access) {
                let released_bytes = usize::from(is_in_memory) * segment.get_data_bytes();
                *excess_bytes = excess_bytes.saturating_sub(released_bytes);
                has_released_sources |= has_sources;
            }
        }
        has_released_sources
    }
}
