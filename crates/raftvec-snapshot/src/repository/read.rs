//! Verified reads of data files, quarantine and scrubbing.

use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use rayon::prelude::*;

use super::file_name::FileName;
use super::{FileHandle, Repository, Role};
use crate::confirmation::{DATA_FILE_DELAYS, confirm_damage};
use crate::data_file::{CHECKSUM_BYTES, Defect, TRAILER, verify_trailer};
use crate::error::WithPath;
use crate::{Block, Error, FileRef, Result};

/// The verified content of a data file.
#[derive(Clone, Debug)]
pub struct LoadedFile {
    /// The content, aligned to [`crate::BUFFER_ALIGNMENT`]. Later damage does not affect it.
    pub bytes: Bytes,
    /// Keeps the file in the repository.
    pub handle: FileHandle,
}

/// The outcome of [`Repository::scrub`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScrubReport {
    /// Summed content length of the intact files.
    pub verified_bytes: u64,
    /// Files that this pass found damaged or deleted.
    pub damaged_files: Vec<FileRef>,
    /// Number of damaged or deleted manifests that were restored from memory.
    pub rewritten_manifest_count: usize,
}

/// Why reading a data file failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReadFailure {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Defect(#[from] Defect),
}

impl Repository {
    /// Reads `file` and verifies its blocks in parallel. A damaged file is quarantined.
    pub fn load_file(&self, file: &FileRef) -> Result<LoadedFile> {
        match self.take_preloaded_file(file) {
            Some(loaded) => Ok(loaded),
            None => self.read_whole_file(file, FileRef::verify_in_parallel),
        }
    }

    pub(super) fn read_whole_file(
        &self,
        file: &FileRef,
        verify: fn(&FileRef, &[u8]) -> std::result::Result<(), Defect>,
    ) -> Result<LoadedFile> {
        let (bytes, handle) = self.read_or_quarantine(file, |path| {
            let mut bytes = self.file_system().read_file(path)?;
            verify(file, &bytes)?;
            bytes.truncate(file.length as usize);
            Ok(bytes)
        })?;
        Ok(LoadedFile { bytes, handle })
    }

    /// Loads `files` in parallel, and returns the results in the same order.
    pub fn load_files(&self, files: &[FileRef]) -> Vec<Result<LoadedFile>> {
        files.par_iter().map(|file| self.load_file(file)).collect()
    }

    /// Reads and verifies one block, or returns `None` if `block_index` is past the end. A damaged
    /// file is quarantined.
    pub fn read_block(&self, file: &FileRef, block_index: u64) -> Result<Option<Block>> {
        if block_index >= file.get_block_count() {
            return Ok(None);
        }
        let (block, _) = self.read_or_quarantine(file, |path| {
            let block = self.read_valid_block(path, file, block_index)?;
            Ok(block.ok_or(Defect::Block(block_index))?)
        })?;
        Ok(Some(block))
    }

    /// Reads `range` of a block with the whole block's checksum, or returns `None` if `range` is
    /// empty or exceeds the block. Only a read from offset 0 verifies the block, so the caller must
    /// verify the joined parts.
    pub fn read_block_part(
        &self,
        file: &FileRef,
        block_index: u64,
        range: Range<usize>,
    ) -> Result<Option<Block>> {
        if range.is_empty() || range.end > file.get_block_length(block_index) {
            return Ok(None);
        }
        if range.start == 0 {
            let block = self.read_block(file, block_index)?;
            return Ok(block.map(|block| Block {
                data: block.data.slice(range),
                ..block
            }));
        }
        let (part, _) = self.read_or_quarantine(file, |path| {
            let part = self.read_unverified_part(path, file, block_index, range.clone())?;
            Ok(part.ok_or(Defect::Block(block_index))?)
        })?;
        Ok(Some(part))
    }

    /// Verifies and pins `file`, on the calling thread. A damaged file is quarantined.
    pub fn verify_file(&self, file: &FileRef) -> Result<FileHandle> {
        let ((), handle) = self.read_or_quarantine(file, |path| self.verify_copy(path, file))?;
        Ok(handle)
    }

    pub(super) fn verify_copy(
        &self,
        path: &Path,
        file: &FileRef,
    ) -> std::result::Result<(), ReadFailure> {
        for index in 0..file.get_block_count() {
            self.read_valid_block(path, file, index)?
                .ok_or(Defect::Block(index))?;
        }
        let offset = file.get_trailer_offset();
        let trailer = self.file_system().read_at(path, offset, TRAILER.len())?;
        Ok(verify_trailer(&trailer)?)
    }

    /// Verifies every data file and manifest. Damaged files are quarantined.
    pub fn scrub(&self) -> Result<ScrubReport> {
        let mut report = ScrubReport {
            rewritten_manifest_count: self.scrub_manifests(),
            ..ScrubReport::default()
        };
        let files = self.lock_state().files.clone();
        for file in files {
            match self.verify_file(&file) {
                Ok(_) => report.verified_bytes += file.length,
                Err(Error::Damaged { .. }) => report.damaged_files.push(file),
                // The file was collected or quarantined since it was listed.
                Err(Error::MissingFile { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(report)
    }

    /// Rewrites the damaged manifests from memory and returns their number. A failure, such as a
    /// full disk, is only logged so that the data files are still verified.
    pub fn scrub_manifests(&self) -> usize {
        let _directory = self.lock_directory();
        let snapshots = self.lock_state().snapshots.clone();
        let mut rewritten_count = 0;
        for (id, snapshot) in snapshots {
            let name = FileName::Manifest(id);
            if matches!(self.read_manifest(name), Ok(Some(stored)) if stored == *snapshot.manifest())
            {
                continue;
            }
            tracing::warn!(path = ?self.get_path(name), "rewriting a damaged snapshot manifest");
            match self.write_manifest(name, snapshot.manifest()) {
                Ok(()) => rewritten_count += 1,
                Err(error) => tracing::warn!(%error, "failed to rewrite a snapshot manifest"),
            }
        }
        rewritten_count
    }

    /// Reads a block of the copy of `file` at `path`, or returns `None` if the block is invalid.
    pub(super) fn read_valid_block(
        &self,
        path: &Path,
        file: &FileRef,
        index: u64,
    ) -> io::Result<Option<Block>> {
        let block =
            self.read_unverified_part(path, file, index, 0..file.get_block_length(index))?;
        Ok(block.filter(|block| block.is_valid(file, index)))
    }

    /// Returns `None` if the copy at `path` ends before the block's checksum.
    fn read_unverified_part(
        &self,
        path: &Path,
        file: &FileRef,
        index: u64,
        range: Range<usize>,
    ) -> io::Result<Option<Block>> {
        let read_at = |offset, length| self.file_system().read_at(path, offset, length);
        let checksum = read_at(file.get_checksum_offset(index), CHECKSUM_BYTES)?;
        let Ok(checksum) = checksum.try_into() else {
            return Ok(None);
        };
        let data = read_at(
            file.get_block_offset(index) + range.start as u64,
            range.len(),
        )?
        .into();
        Ok(Some(Block { checksum, data }))
    }

    /// Runs `read` on the path of `file` while the file is pinned. A backup has no other copy, so
    /// its files are never quarantined.
    pub(super) fn read_or_quarantine<T>(
        &self,
        file: &FileRef,
        mut read: impl FnMut(&Path) -> std::result::Result<T, ReadFailure>,
    ) -> Result<(T, FileHandle)> {
        let handle = self
            .pin_existing_file(file)
            .ok_or(Error::MissingFile { file: *file })?;
        let path = self.get_file_path(file);
        let is_content_missing = |error: &io::Error| {
            matches!(
                error.kind(),
                io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
            )
        };
        let mut read_once = || {
            read(&path).or_else(|failure| match failure {
                ReadFailure::Io(error) if !is_content_missing(&error) => {
                    Err(error).with_path(&path)
                }
                failure => Err(Error::damaged(&path, failure)),
            })
        };
        let result = match self.shared.role {
            Role::Replica => confirm_damage(DATA_FILE_DELAYS, read_once),
            Role::Backup => return Ok((read_once()?, handle)),
        };
        if let Err(error @ Error::Damaged { .. }) = &result {
            self.quarantine_file(file, error);
        }
        Ok((result?, handle))
    }

    /// Turns `file` into a partial file, so that a repair transfers only its damaged blocks.
    ///
    /// The rename need not be durable: every read verifies, so a restarted process finds the damage
    /// again. If it fails, the repair repeats it.
    fn quarantine_file(&self, file: &FileRef, cause: &Error) {
        let _directory = self.lock_directory();
        if !self.lock_state().files.remove(file) {
            return;
        }
        self.lock_state().quarantine_count += 1;
        self.lock_state().pending_renames.insert(*file);
        let rename_result = self.rename_quarantined_file(file);
        tracing::warn!(%cause, ?rename_result, "quarantined a snapshot file");
    }

    /// Gives `file` its `.partial` name if its quarantine has not yet. Requires the directory lock.
    pub(super) fn rename_quarantined_file(&self, file: &FileRef) -> Result<()> {
        if !self.lock_state().pending_renames.contains(file) {
            return Ok(());
        }
        let path = self.get_file_path(file);
        let partial_path = self.get_path(FileName::Partial(*file));
        if let Err(error) = self.file_system().rename(&path, &partial_path)
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(error).with_path(&path);
        }
        self.lock_state().pending_renames.remove(file);
        Ok(())
    }
}
