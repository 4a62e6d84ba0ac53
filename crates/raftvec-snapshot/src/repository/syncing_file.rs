//! A writable file that bounds its unsynced bytes and never retries a failure.

use std::io;
use std::path::{Path, PathBuf};

use crate::error::WithPath;
use crate::{FileSystem, Result, WritableFile};

/// An fsync of the Raft log can wait for the dirty pages of other files, so they are kept few.
pub(super) struct SyncingFile {
    path: PathBuf,
    /// `Err` after a failure: an fsync that follows a failed one can succeed without the data.
    file: std::result::Result<Box<dyn WritableFile>, io::ErrorKind>,
    unsynced_bytes: usize,
    sync_interval_bytes: usize,
}

impl SyncingFile {
    pub fn open(
        file_system: &dyn FileSystem,
        path: PathBuf,
        sync_interval_bytes: usize,
    ) -> Result<Self> {
        Ok(Self {
            file: Ok(file_system.open_for_writing(&path).with_path(&path)?),
            path,
            unsynced_bytes: 0,
            sync_interval_bytes,
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn get_unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    /// Returns whether the next write syncs first.
    pub fn is_sync_due(&self) -> bool {
        self.unsynced_bytes > self.sync_interval_bytes
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        // Syncing before the write lets a short trailer share the final sync.
        if self.is_sync_due() {
            self.sync()?;
        }
        self.unsynced_bytes += data.len();
        self.run_operation(|file| file.write_at(offset, data))
    }

    pub fn sync(&mut self) -> Result<()> {
        self.unsynced_bytes = 0;
        self.run_operation(|file| file.sync())
    }

    fn run_operation(
        &mut self,
        operation: impl FnOnce(&mut dyn WritableFile) -> io::Result<()>,
    ) -> Result<()> {
        let result = match &mut self.file {
            Ok(file) => operation(file.as_mut()),
            Err(kind) => Err(io::Error::new(*kind, "an earlier write or sync failed")),
        };
        result
            .inspect_err(|error| self.file = Err(error.kind()))
            .with_path(&self.path)
    }
}
