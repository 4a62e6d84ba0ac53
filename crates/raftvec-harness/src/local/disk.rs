//! Operations on the directories of a node.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use tempfile::TempDir;
use walkdir::WalkDir;

use super::LocalNode;

/// A copy of a data directory.
pub struct DiskCopy(TempDir);

impl LocalNode {
    /// Removes the data directory of the stopped node.
    pub fn wipe_disk(&self) -> Result<()> {
        self.ensure_stopped()?;
        remove_directory(&self.data_directory)
    }

    /// Removes the runtime directory of the stopped node, as a reboot does.
    pub fn simulate_reboot(&self) -> Result<()> {
        self.ensure_stopped()?;
        remove_directory(&self.runtime_directory)
    }

    /// Copies the data directory. The node must be stopped or paused.
    pub fn copy_disk(&self) -> Result<DiskCopy> {
        let directory = TempDir::new_in(&self.supervisor.disk_directory)?;
        copy_directory(&self.data_directory, directory.path())?;
        Ok(DiskCopy(directory))
    }

    /// Replaces the data directory of the stopped node with `copy`.
    pub fn restore_disk(&self, copy: &DiskCopy) -> Result<()> {
        self.wipe_disk()?;
        copy_directory(copy.0.path(), &self.data_directory)
    }

    /// Drops the files of the stopped node, and no others, from the page cache.
    pub fn evict_page_cache(&self) -> Result<()> {
        self.ensure_stopped()?;
        for entry in WalkDir::new(&self.data_directory) {
            let file = File::open(entry?.path())?;
            // The kernel does not drop dirty pages.
            file.sync_all()?;
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        }
        Ok(())
    }

    /// Returns the size of the data directory, without files that vanish while it is listed.
    pub fn get_disk_bytes(&self) -> u64 {
        let entries = WalkDir::new(&self.data_directory).into_iter().flatten();
        entries
            .flat_map(|entry| entry.metadata())
            .map(|metadata| metadata.len())
            .sum()
    }
}

fn remove_directory(directory: &Path) -> Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {directory:?}")),
    }
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(&path)?;
        } else {
            fs::copy(entry.path(), &path)
                .with_context(|| format!("cannot copy {:?}", entry.path()))?;
        }
    }
    Ok(())
}
