//! The snapshots and data files of one Raft group, in one directory.
//!
//! Invariants:
//! - A file gets its `.data` name only after its content is durable.
//! - A manifest is published only after the names of its data files are durable.
//! - A file is deleted only if it is not pinned. Every manifest on disk pins its files.

mod backup;
mod download;
mod file_name;
mod open;
mod open_file;
mod pins;
mod preload;
mod publish;
mod read;
mod syncing_file;
mod write;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

pub use self::backup::{format_data_file_name, parse_data_file_name};
pub use self::download::PartialFile;
use self::file_name::{FileName, ManifestId};
pub use self::open_file::OpenFile;
use self::pins::PinTable;
pub use self::pins::{FileHandle, Snapshot};
pub use self::preload::PreloadedFile;
pub use self::read::{LoadedFile, ScrubReport};
use crate::error::WithPath;
use crate::manifest::MANIFEST_VERSION;
use crate::{Error, FileRef, FileSystem, Manifest, Result, read_record, write_record};

/// The snapshots and data files of one Raft group. Clones share their state.
///
/// All methods may be called concurrently. Those that return no [`Result`] do no I/O and never
/// wait for any, so asynchronous code may call them directly.
#[derive(Clone)]
pub struct Repository {
    shared: Arc<Shared>,
}

/// What a repository's directory belongs to.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Replica,
    Backup,
}

struct Shared {
    role: Role,
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    cluster_id: u128,
    group_id: u64,
    temporary_file_count: AtomicU64,
    /// Serializes changes of directory entries with the matching changes of `state`. Acquired
    /// before `state`.
    directory_lock: Mutex<()>,
    /// Never held during I/O.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Files that have a `.data` name and are not known to be damaged.
    files: BTreeSet<FileRef>,
    /// Quarantined files that still have their `.data` name.
    pending_renames: BTreeSet<FileRef>,
    /// Files whose `.partial` copy has failed a write or a sync, and is now only read.
    unwritable_files: BTreeSet<FileRef>,
    pins: PinTable,
    snapshots: BTreeMap<ManifestId, Snapshot>,
    download: Option<Snapshot>,
    preloaded_files: BTreeMap<FileRef, Weak<Bytes>>,
    bytes_until_directory_sync: u64,
    quarantine_count: u64,
    manifest_damage: Vec<String>,
}

impl Repository {
    /// Returns the id of the cluster.
    pub fn cluster_id(&self) -> u128 {
        self.shared.cluster_id
    }

    /// Returns the id of the Raft group.
    pub fn group_id(&self) -> u64 {
        self.shared.group_id
    }

    /// Returns the path that `file` has when it is complete.
    pub fn get_file_path(&self, file: &FileRef) -> PathBuf {
        self.get_path(FileName::Data(*file))
    }

    /// Returns whether `file` is complete and not known to be damaged.
    pub fn has_file(&self, file: &FileRef) -> bool {
        self.lock_state().files.contains(file)
    }

    /// Pins `file` without reading it. Returns `None` unless [`Repository::has_file`] holds.
    pub fn pin_existing_file(&self, file: &FileRef) -> Option<FileHandle> {
        // Pinning first keeps garbage collection from removing the file after the check.
        let handle = self.pin_file(*file);
        self.has_file(file).then_some(handle)
    }

    /// Returns the number of files that any operation has quarantined since the repository was
    /// opened. When it rises, a snapshot may need repair.
    pub fn get_quarantine_count(&self) -> u64 {
        self.lock_state().quarantine_count
    }

    /// Returns, once, a description of each damaged manifest that [`Repository::open`] removed.
    pub fn take_manifest_damage(&self) -> Vec<String> {
        std::mem::take(&mut self.lock_state().manifest_damage)
    }

    /// Lists the published snapshots, newest first, including incomplete ones.
    pub fn list_snapshots(&self) -> Vec<Snapshot> {
        self.lock_state()
            .snapshots
            .values()
            .rev()
            .cloned()
            .collect()
    }

    /// Returns the newest published snapshot that is complete.
    pub fn get_newest_snapshot(&self) -> Option<Snapshot> {
        self.list_snapshots()
            .into_iter()
            .find(|snapshot| self.is_complete(snapshot))
    }

    /// Lists the files that `manifest` lacks to be complete. Derived files are never listed.
    pub fn list_missing_files(&self, manifest: &Manifest) -> Vec<FileRef> {
        let state = self.lock_state();
        let missing_files: BTreeSet<_> = (manifest.contents.files.iter())
            .filter(|entry| !entry.is_derived && !state.files.contains(&entry.file))
            .map(|entry| entry.file)
            .collect();
        missing_files.into_iter().collect()
    }

    fn is_complete(&self, snapshot: &Snapshot) -> bool {
        self.list_missing_files(snapshot.manifest()).is_empty()
    }

    fn check_group(&self, manifest: &Manifest) -> Result<()> {
        if (manifest.cluster_id, manifest.group_id) == (self.cluster_id(), self.group_id()) {
            return Ok(());
        }
        Err(Error::WrongGroup {
            directory: self.shared.directory.clone(),
            cluster_id: manifest.cluster_id,
            group_id: manifest.group_id,
        })
    }

    fn file_system(&self) -> &dyn FileSystem {
        &*self.shared.file_system
    }

    fn get_path(&self, name: FileName) -> PathBuf {
        self.shared.directory.join(name.to_string())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.shared.state.lock()
    }

    fn lock_directory(&self) -> MutexGuard<'_, ()> {
        self.shared.directory_lock.lock()
    }

    /// Protects `file` from garbage collection, whether it is complete or partial.
    pub fn pin_file(&self, file: FileRef) -> FileHandle {
        self.lock_state().pins.pin_file(file)
    }

    fn pin_manifest(&self, manifest: Manifest) -> Result<Snapshot> {
        self.check_group(&manifest)?;
        Ok(self.lock_state().pins.pin_manifest(manifest))
    }

    fn list_directory(&self) -> Result<Vec<String>> {
        let directory = &self.shared.directory;
        self.file_system()
            .list_directory(directory)
            .with_path(directory)
    }

    fn sync_directory(&self) -> Result<()> {
        let directory = &self.shared.directory;
        self.file_system()
            .sync_directory(directory)
            .with_path(directory)
    }

    fn remove_file(&self, name: FileName) -> Result<()> {
        let path = self.get_path(name);
        self.file_system().remove_file(&path).with_path(&path)
    }

    fn read_manifest(&self, name: FileName) -> Result<Option<Manifest>> {
        read_record(self.file_system(), &self.get_path(name), MANIFEST_VERSION)
    }

    /// Requires the directory lock.
    fn write_manifest(&self, name: FileName, manifest: &Manifest) -> Result<()> {
        write_record(
            self.file_system(),
            &self.get_path(name),
            MANIFEST_VERSION,
            manifest,
        )
    }

    /// Gives the synced file at `source_path` its `.data` name. Requires the directory lock.
    fn commit_file(&self, source_path: &Path, handle: &FileHandle) -> Result<()> {
        let path = self.get_file_path(&handle.file_ref());
        self.file_system()
            .rename(source_path, &path)
            .with_path(&path)?;
        let mut state = self.lock_state();
        state.files.insert(handle.file_ref());
        state.pending_renames.remove(&handle.file_ref());
        state.unwritable_files.remove(&handle.file_ref());
        Ok(())
    }
}

impl fmt::Debug for Repository {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Repository")
            .field("directory", &self.shared.directory)
            .finish_non_exhaustive()
    }
}
