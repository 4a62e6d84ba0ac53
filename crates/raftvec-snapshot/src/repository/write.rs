//! Creation of data files from local content.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use super::file_name::format_temporary_name;
use super::syncing_file::SyncingFile;
use super::{FileHandle, Repository};
use crate::data_file::TRAILER;
use crate::file_system::remove_or_warn;
use crate::{BLOCK_BYTES, FileRef, Result, confirm_loaded_files};

/// Every block is synced alone, so the log waits for at most one (journal 100).
const SYNC_INTERVAL_BYTES: usize = BLOCK_BYTES - 1;

impl Repository {
    /// Stores the concatenation of `parts` as a data file.
    ///
    /// If the file exists, it is verified and nothing is written. A damaged copy is replaced.
    pub fn write_file(&self, parts: &[&[u8]]) -> Result<FileHandle> {
        let file = FileRef::compute(parts);
        if let Ok(handle) = self.verify_file(&file) {
            return Ok(handle);
        }
        let path = self.allocate_temporary_path();
        self.write_and_commit(&path, file, parts)
            .inspect_err(|_| remove_or_warn(self.file_system(), &path))
    }

    pub(super) fn allocate_temporary_path(&self) -> PathBuf {
        let shared = &self.shared;
        let number = shared.temporary_file_count.fetch_add(1, Ordering::Relaxed);
        shared.directory.join(format_temporary_name(number))
    }

    /// Writes one block at a time. A larger write would allocate huge pages in the page cache, whose
    /// first touch can occupy a core for milliseconds (journal 043).
    fn write_and_commit(&self, path: &Path, file: FileRef, parts: &[&[u8]]) -> Result<FileHandle> {
        let mut output =
            SyncingFile::open(self.file_system(), path.to_owned(), SYNC_INTERVAL_BYTES)?;
        let (mut block_index, mut footer) = (0, Vec::new());
        visit_blocks(parts, |block| {
            output.write_at(file.get_block_offset(block_index), block)?;
            footer.extend(file.compute_checksum(block_index, block));
            block_index += 1;
            Ok(())
        })?;
        footer.extend(TRAILER);
        output.write_at(file.length, &footer)?;
        output.sync()?;

        confirm_loaded_files();
        let handle = self.pin_file(file);
        let _directory = self.lock_directory();
        self.commit_file(path, &handle)?;
        Ok(handle)
    }
}

/// Calls `visit` with each block of the concatenation of `parts`. It copies only the blocks that
/// span parts, and a short last one.
fn visit_blocks(parts: &[&[u8]], mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
    let mut buffer = Vec::new();
    for mut part in parts.iter().copied() {
        while let Some(prefix) = part.split_off(..BLOCK_BYTES - buffer.len()) {
            if buffer.is_empty() {
                visit(prefix)?;
            } else {
                buffer.extend_from_slice(prefix);
                visit(&buffer)?;
                buffer.clear();
            }
        }
        buffer.extend_from_slice(part);
    }
    buffer.chunks(BLOCK_BYTES).try_for_each(visit)
}
