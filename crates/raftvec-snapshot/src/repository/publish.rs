//! Publication, retention and garbage collection of snapshots.

use std::collections::BTreeSet;
use std::io;

use super::file_name::{FileName, ManifestId, is_temporary_name};
use super::{Repository, Snapshot, State};
use crate::error::WithPath;
use crate::file_system::remove_or_warn;
use crate::{Error, Manifest, Result};

/// The newest snapshot and one fallback.
const RETAINED_SNAPSHOT_COUNT: usize = 2;
/// Upper bound on the encoding of a [`crate::SnapshotFile`], and of the state's description of it.
const MANIFEST_BYTES_PER_FILE: u64 = 80;
/// Allowance for a manifest's other fields.
const MANIFEST_FIXED_BYTES: u64 = 4096;

impl Repository {
    /// Makes `manifest` and its files durable, then collects garbage.
    ///
    /// The log may be trimmed only after this returns `Ok`. A manifest with the same
    /// `last_applied_index` is replaced.
    ///
    /// # Errors
    ///
    /// [`Error::Superseded`] if a complete snapshot with a greater index exists, and
    /// [`Error::MissingFile`] if `manifest` is incomplete. Earlier snapshots survive any error.
    pub fn publish(&self, manifest: Manifest) -> Result<Snapshot> {
        let result = self
            .pin_manifest(manifest)
            .and_then(|snapshot| self.add_snapshot(snapshot));
        if let Err(error) = self.collect_garbage() {
            tracing::warn!(%error, "snapshot garbage collection failed");
        }
        result
    }

    /// Fails with a full-disk error unless a manifest that lists `file_count` files fits now.
    pub fn check_manifest_space(&self, file_count: usize) -> Result<()> {
        let directory = &self.shared.directory;
        let available_bytes = self
            .file_system()
            .get_available_space(directory)
            .with_path(directory)?;
        if available_bytes < MANIFEST_FIXED_BYTES + file_count as u64 * MANIFEST_BYTES_PER_FILE {
            return Err(io::Error::from(io::ErrorKind::StorageFull)).with_path(directory);
        }
        Ok(())
    }

    fn add_snapshot(&self, snapshot: Snapshot) -> Result<Snapshot> {
        let _directory = self.lock_directory();
        let manifest = snapshot.manifest();
        self.check_publishable(manifest)?;
        let id = self.get_unused_manifest_id(manifest.last_applied_index);
        let name = FileName::Manifest(id);
        self.sync_directory()?;
        self.write_manifest(name, manifest)
            .inspect_err(|_| remove_or_warn(self.file_system(), &self.get_path(name)))?;
        self.lock_state().snapshots.insert(id, snapshot.clone());
        Ok(snapshot)
    }

    fn check_publishable(&self, manifest: &Manifest) -> Result<()> {
        if let Some(newest) = self.get_newest_snapshot()
            && newest.manifest().last_applied_index > manifest.last_applied_index
        {
            return Err(Error::Superseded {
                last_applied_index: manifest.last_applied_index,
                newest_index: newest.manifest().last_applied_index,
            });
        }
        match self.list_missing_files(manifest).first() {
            Some(&file) => Err(Error::MissingFile { file }),
            None => Ok(()),
        }
    }

    fn get_unused_manifest_id(&self, last_applied_index: u64) -> ManifestId {
        let existing_ids = self.list_manifest_ids(last_applied_index);
        ManifestId {
            last_applied_index,
            revision: existing_ids
                .last()
                .map_or(0, |id| id.revision.saturating_add(1)),
        }
    }

    fn list_manifest_ids(&self, last_applied_index: u64) -> Vec<ManifestId> {
        let state = self.lock_state();
        let ids = state.snapshots.keys().copied();
        ids.filter(|id| id.last_applied_index == last_applied_index)
            .collect()
    }

    /// Durably removes the snapshot at `last_applied_index`, if there is one. Its files remain
    /// until the next garbage collection, so a download can still reuse them.
    pub fn remove_snapshot(&self, last_applied_index: u64) -> Result<()> {
        let _directory = self.lock_directory();
        self.remove_manifests(&self.list_manifest_ids(last_applied_index))
    }

    /// Requires the directory lock.
    fn remove_manifests(&self, ids: &[ManifestId]) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        for &id in ids {
            self.remove_file(FileName::Manifest(id))?;
        }
        // The files stay pinned until no crash can bring the manifests back.
        self.sync_directory()?;
        self.lock_state()
            .snapshots
            .retain(|id, _| !ids.contains(id));
        Ok(())
    }

    /// Removes obsolete manifests and every file that is not pinned.
    ///
    /// Dropping a handle does no I/O, so call this after a failed save and periodically.
    pub fn collect_garbage(&self) -> Result<()> {
        let _directory = self.lock_directory();
        self.remove_manifests(&self.list_obsolete_manifests())?;
        if let Some((download, newest)) = self.get_download().zip(self.get_newest_snapshot())
            && download.manifest().last_applied_index <= newest.manifest().last_applied_index
        {
            self.remove_download()?;
        }
        let names = self.list_directory()?;
        let garbage = take_garbage(&mut self.lock_state(), &names);
        if !garbage.is_empty() {
            // A failed publication removes its manifest without a sync. If a crash brought that
            // manifest back, it would refer to removed files.
            self.sync_directory()?;
        }
        garbage
            .into_iter()
            .try_for_each(|name| self.remove_file(name))
    }

    /// Collects garbage, and returns whether every remaining file belongs to a published snapshot.
    /// If so, no crash brings another one back.
    pub fn remove_unpublished_files(&self) -> Result<bool> {
        self.collect_garbage()?;
        let snapshots = self.list_snapshots();
        let entries = (snapshots.iter()).flat_map(|snapshot| &snapshot.manifest().contents.files);
        let published = BTreeSet::from_iter(entries.map(|entry| entry.file));
        let is_published = |name: &String| match FileName::parse(name) {
            Some(FileName::Data(file) | FileName::Partial(file)) => published.contains(&file),
            _ => !is_temporary_name(name),
        };
        let is_complete = self.list_directory()?.iter().all(is_published);
        self.sync_directory()?;
        Ok(is_complete)
    }

    /// Lists all manifests except the two newest, which a peer may be able to repair if they are
    /// incomplete, and the two newest complete ones.
    fn list_obsolete_manifests(&self) -> Vec<ManifestId> {
        let snapshots = self.lock_state().snapshots.clone();
        let mut complete_indexes = Vec::new();
        let mut retained_count = 0;
        let mut obsolete_ids = Vec::new();
        for (id, snapshot) in snapshots.into_iter().rev() {
            let is_complete = self.is_complete(&snapshot);
            let rank = if is_complete {
                complete_indexes.len()
            } else {
                retained_count
            };
            if rank >= RETAINED_SNAPSHOT_COUNT || complete_indexes.contains(&id.last_applied_index)
            {
                obsolete_ids.push(id);
                continue;
            }
            retained_count += 1;
            if is_complete {
                complete_indexes.push(id.last_applied_index);
            }
        }
        obsolete_ids
    }
}

/// Marks unpinned files as absent, and returns those of `names` that can be removed. A later
/// writer of the same content sees the file as absent, and renames its copy only after the
/// removal because it needs the directory lock.
fn take_garbage(state: &mut State, names: &[String]) -> Vec<FileName> {
    let State {
        files,
        pending_renames,
        unwritable_files,
        pins,
        ..
    } = state;
    pins.remove_released();
    files.retain(|file| pins.contains(file));
    pending_renames.retain(|file| pins.contains(file));
    unwritable_files.retain(|file| pins.contains(file));
    let is_garbage = |name: &FileName| match name {
        FileName::Data(file) => !files.contains(file) && !pending_renames.contains(file),
        FileName::Partial(file) => files.contains(file) || !pins.contains(file),
        FileName::Manifest(_) | FileName::Download => false,
    };
    names
        .iter()
        .filter_map(|name| FileName::parse(name))
        .filter(is_garbage)
        .collect()
}
