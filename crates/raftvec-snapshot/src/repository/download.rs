//! Storage of snapshots and files that arrive from peers.
//!
//! A partial file has the layout of a complete one, and each block is written with its checksum.
//! The blocks that verify are the record of progress, so there is no separate state to keep
//! consistent across crashes.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use super::file_name::FileName;
use super::syncing_file::SyncingFile;
use super::{FileHandle, Repository, Role, Snapshot};
use crate::data_file::{Defect, MAX_CONTENT_BYTES, TRAILER};
use crate::file_system::remove_or_warn;
use crate::{BLOCK_BYTES, Block, Error, FileRef, Manifest, Result};

/// A download needs the disk's whole throughput, so it syncs only after every fourth block.
const SYNC_INTERVAL_BYTES: usize = 4 * BLOCK_BYTES - BLOCK_BYTES / 2;
/// Synced blocks survive a power loss only under a durable name. This bounds the summed length of
/// the partial files without one, at fewer syncs than one for each file.
const DIRECTORY_SYNC_INTERVAL_BYTES: u64 = 16 << 20;

impl Repository {
    /// Records `manifest` as the snapshot being downloaded, replacing the previous one.
    ///
    /// Its complete and partial files are kept, across restarts too, until a snapshot with the
    /// same or a greater index is published or [`Repository::abandon_download`] is called.
    pub fn begin_download(&self, manifest: Manifest) -> Result<Snapshot> {
        let snapshot = self.pin_manifest(manifest)?;
        let _directory = self.lock_directory();
        self.write_manifest(FileName::Download, snapshot.manifest())?;
        self.lock_state().download = Some(snapshot.clone());
        Ok(snapshot)
    }

    /// Returns the snapshot that [`Repository::begin_download`] recorded, while it is kept.
    pub fn get_download(&self) -> Option<Snapshot> {
        self.lock_state().download.clone()
    }

    /// Drops the derived files of the local snapshots from the page cache. The download that
    /// supersedes them then reuses that memory, which is faster than touching new memory (journal 044).
    pub fn evict_derived_files(&self) {
        for snapshot in self.list_snapshots() {
            let entries = snapshot.manifest().contents.files.iter();
            for entry in entries.filter(|entry| entry.is_derived) {
                self.file_system()
                    .evict_file(&self.get_file_path(&entry.file));
            }
        }
    }

    /// Removes the download and the files that only it pins.
    pub fn abandon_download(&self) -> Result<()> {
        let directory = self.lock_directory();
        self.remove_download()?;
        drop(directory);
        self.collect_garbage()
    }

    /// Requires the directory lock.
    pub(super) fn remove_download(&self) -> Result<()> {
        self.remove_file(FileName::Download)?;
        self.lock_state().download = None;
        Ok(())
    }

    /// Opens `file` to receive blocks, keeping the valid blocks of an interrupted download or a
    /// quarantined copy. If that copy has failed a write or a sync, its sectors may be bad, so the
    /// blocks go to a temporary file. The copy is kept until that file is complete and durable.
    pub fn open_partial_file(&self, file: &FileRef) -> Result<PartialFile> {
        let path = self.get_path(FileName::Partial(*file));
        if file.length > MAX_CONTENT_BYTES {
            return Err(Error::damaged(&path, Defect::Length(file.length)));
        }
        let handle = self.pin_file(*file);
        let directory = self.lock_directory();
        self.rename_quarantined_file(file)?;
        let is_temporary = self.lock_state().unwritable_files.contains(file);
        let output_path = if is_temporary {
            self.allocate_temporary_path()
        } else {
            path.clone()
        };
        let output = SyncingFile::open(self.file_system(), output_path, SYNC_INTERVAL_BYTES)
            .inspect_err(|error| self.record_output_error(file, error))?;
        drop(directory);
        let missing_blocks = (0..file.get_block_count()).collect();
        let partial = PartialFile {
            repository: self.clone(),
            handle,
            is_temporary,
            state: Mutex::new(PartialState {
                output,
                missing_blocks,
            }),
        };
        if self.is_directory_sync_due(file) {
            self.sync_directory()?;
        }
        // After a failed sync, blocks verify from the page cache, but no later sync stores them
        // unless they are written again.
        // An unreadable block counts as missing, because overwriting it can repair the sector.
        for index in 0..file.get_block_count() {
            if let Ok(Some(block)) = self.read_valid_block(&path, file, index) {
                partial.write_block(index, &block)?;
            }
        }
        Ok(partial)
    }

    /// Selects the output of the next attempt. A full disk has no space for a second copy.
    fn record_output_error(&self, file: &FileRef, error: &Error) {
        let unwritable_files = &mut self.lock_state().unwritable_files;
        if error.is_disk_full() {
            unwritable_files.remove(file);
        } else {
            unwritable_files.insert(*file);
        }
    }

    fn is_directory_sync_due(&self, opened_file: &FileRef) -> bool {
        let mut state = self.lock_state();
        let remaining_bytes = state
            .bytes_until_directory_sync
            .checked_sub(opened_file.length);
        state.bytes_until_directory_sync = remaining_bytes.unwrap_or(DIRECTORY_SYNC_INTERVAL_BYTES);
        remaining_bytes.is_none()
    }
}

/// A data file that receives its blocks in any order. Dropping it keeps the `.partial` file.
pub struct PartialFile {
    repository: Repository,
    handle: FileHandle,
    /// The output is a temporary file, and not the `.partial` file.
    is_temporary: bool,
    state: Mutex<PartialState>,
}

struct PartialState {
    output: SyncingFile,
    missing_blocks: BTreeSet<u64>,
}

impl PartialFile {
    /// Lists the indexes of the blocks that have not been written, in ascending order.
    pub fn list_missing_blocks(&self) -> Vec<u64> {
        self.state.lock().missing_blocks.iter().copied().collect()
    }

    /// Returns the bytes that the next sync writes to the disk.
    pub fn get_unsynced_bytes(&self) -> usize {
        self.state.lock().output.get_unsynced_bytes()
    }

    /// Returns whether the next [`Self::write_block`] syncs the earlier blocks.
    pub fn is_sync_due(&self) -> bool {
        self.state.lock().output.is_sync_due()
    }

    /// Verifies and writes a block.
    ///
    /// # Errors
    ///
    /// After [`Error::Damaged`] the file is unchanged, and another copy of the block may be
    /// written. After any other error the file must be opened again. It is never removed, because
    /// a quarantined file can be the only copy.
    pub fn write_block(&self, block_index: u64, block: &Block) -> Result<()> {
        let file = self.handle.file_ref();
        if !block.is_valid(&file, block_index) {
            let path = self.repository.get_file_path(&file);
            return Err(Error::damaged(&path, Defect::Block(block_index)));
        }
        let mut state = self.state.lock();
        let output = &mut state.output;
        // In this order, only the first of the two writes can sync.
        (output.write_at(file.get_checksum_offset(block_index), &block.checksum))
            .and_then(|()| output.write_at(file.get_block_offset(block_index), &block.data))
            .inspect_err(|error| self.repository.record_output_error(&file, error))?;
        state.missing_blocks.remove(&block_index);
        Ok(())
    }

    /// Syncs the file and adds it to the repository. Fails if a block is missing.
    pub fn finish(&self) -> Result<FileHandle> {
        let file = self.handle.file_ref();
        let mut state = self.state.lock();
        if !state.missing_blocks.is_empty() {
            return Err(Error::MissingFile { file });
        }
        (state.output.write_at(file.get_trailer_offset(), TRAILER))
            .and_then(|()| state.output.sync())
            .inspect_err(|error| self.repository.record_output_error(&file, error))?;
        let _directory = self.repository.lock_directory();
        // A local writer or a concurrent download may have completed the same file. In a backup,
        // a damaged copy keeps its name until it is replaced here.
        if !self.repository.has_file(&file) || self.repository.shared.role == Role::Backup {
            self.repository
                .commit_file(state.output.path(), &self.handle)?;
        }
        Ok(self.handle.clone())
    }
}

impl Drop for PartialFile {
    fn drop(&mut self) {
        if self.is_temporary {
            remove_or_warn(
                self.repository.file_system(),
                self.state.get_mut().output.path(),
            );
        }
    }
}
