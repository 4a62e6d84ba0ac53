//! A directory on this machine that holds backups.

use std::collections::HashSet;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use raftvec_snapshot::{
    FileSystem, Manifest, OsFileSystem, Repository, has_record_magic, read_record, write_record,
};

use crate::record::{BackupRecord, ShardFile, format_shard_name, parse_shard_name};

const OWNER_ONLY_MODE: u32 = 0o700;

/// It is locked against conflicting use by other processes. Names are relative to it.
pub(crate) struct Directory {
    pub path: PathBuf,
    _lock: File,
}

impl Directory {
    /// Opens or creates the directory for backups, which excludes every other use.
    pub fn open_for_writing(path: &Path) -> Result<Self> {
        // Opening a shard makes the new directories durable.
        DirBuilder::new()
            .recursive(true)
            .mode(OWNER_ONLY_MODE)
            .create(path)
            .with_context(|| format!("cannot create {path:?}"))?;
        Self::open(path, File::try_lock)
    }

    /// Opens the directory for restores.
    pub fn open_for_reading(path: &Path) -> Result<Self> {
        Self::open(path, File::try_lock_shared)
    }

    fn open(path: &Path, lock: fn(&File) -> Result<(), std::fs::TryLockError>) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        lock(&file).with_context(|| format!("another backup or restore is using {path:?}"))?;
        Ok(Self {
            path: path.to_owned(),
            _lock: file,
        })
    }

    /// The names are sorted.
    pub fn list_names(&self) -> Result<Vec<String>> {
        let names = OsFileSystem.list_directory(&self.path);
        names.with_context(|| format!("cannot list {:?}", self.path))
    }

    pub fn is_record(&self, name: &str) -> Result<bool> {
        let path = self.path.join(name);
        Ok(!path.is_dir() && has_record_magic(&OsFileSystem, &path)?)
    }

    pub fn read_record(&self, name: &str, version: u32) -> Result<Option<BackupRecord>> {
        Ok(read_record(&OsFileSystem, &self.path.join(name), version)?)
    }

    pub fn write_record(&self, name: &str, record: &BackupRecord) -> Result<()> {
        for shard_index in 0..record.manifests.len() as u32 {
            OsFileSystem.sync_directory(&self.get_shard_path(shard_index))?;
        }
        let (path, version) = (self.path.join(name), record.kind as u32);
        Ok(write_record(&OsFileSystem, &path, version, record)?)
    }

    pub fn remove_records(&self, names: impl Iterator<Item = String>) -> Result<()> {
        for path in names.map(|name| self.path.join(name)) {
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
        }
        Ok(OsFileSystem.sync_directory(&self.path)?)
    }

    pub fn remove_unused_files(&self, used_files: &HashSet<ShardFile>) -> Result<()> {
        for shard_index in (self.list_names()?.iter()).filter_map(|name| parse_shard_name(name)) {
            let repository = self.open_shard(shard_index)?;
            let _handles: Vec<_> = (used_files.iter())
                .filter(|used| used.shard_index == shard_index)
                .map(|used| repository.pin_file(used.file))
                .collect();
            repository.collect_garbage()?;
        }
        Ok(())
    }

    /// Opens the data files of a shard, and recovers those of `manifest` that are quarantined but intact.
    pub fn open_snapshot(&self, shard_index: u32, manifest: &Manifest) -> Result<Repository> {
        let repository = self.open_shard(shard_index)?;
        for entry in &manifest.contents.files {
            repository.recover_quarantined_file(&entry.file)?;
        }
        Ok(repository)
    }

    fn open_shard(&self, shard_index: u32) -> Result<Repository> {
        let path = self.get_shard_path(shard_index);
        Ok(Repository::open_backup(Arc::new(OsFileSystem), &path)?)
    }

    fn get_shard_path(&self, shard_index: u32) -> PathBuf {
        self.path.join(format_shard_name(shard_index))
    }
}
