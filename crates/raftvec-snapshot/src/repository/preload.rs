//! Loading of files ahead of the restore that needs them.
//!
//! A download waits mostly for the disk or the network, so it has CPU time to spare for mapping and
//! verifying the files that are complete.

use std::sync::Arc;

use bytes::Bytes;

use super::{LoadedFile, Repository};
use crate::{FileRef, Result};

/// Keeps the verified content of a file in memory until its last clone is dropped.
#[derive(Clone)]
pub struct PreloadedFile {
    _bytes: Arc<Bytes>,
}

impl Repository {
    /// Reads and verifies `file` on the calling thread. While the result exists, the next
    /// [`Repository::load_file`] of `file` does no I/O. A damaged file is quarantined.
    pub fn preload_file(&self, file: &FileRef) -> Result<PreloadedFile> {
        let loaded = self.read_whole_file(file, FileRef::verify_sequentially)?;
        let bytes = Arc::new(loaded.bytes);
        self.lock_state()
            .preloaded_files
            .insert(*file, Arc::downgrade(&bytes));
        Ok(PreloadedFile { _bytes: bytes })
    }

    /// Returns whether the next [`Repository::load_file`] of `file` needs no I/O.
    pub fn is_preloaded(&self, file: &FileRef) -> bool {
        let state = self.lock_state();
        (state.preloaded_files.get(file)).is_some_and(|bytes| bytes.strong_count() > 0)
    }

    /// Starts reading `files` into the page cache, in this order.
    pub fn prefetch_files(&self, files: impl Iterator<Item = FileRef>) {
        let paths = files.map(|file| self.get_file_path(&file));
        self.file_system().prefetch_files(paths.collect());
    }

    pub(super) fn take_preloaded_file(&self, file: &FileRef) -> Option<LoadedFile> {
        let bytes = self.lock_state().preloaded_files.remove(file)?.upgrade()?;
        Some(LoadedFile {
            bytes: Bytes::clone(&bytes),
            handle: self.pin_existing_file(file)?,
        })
    }
}
