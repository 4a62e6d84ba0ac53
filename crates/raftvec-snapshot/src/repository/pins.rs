//! References that protect files from garbage collection.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use crate::{FileRef, Manifest, PreloadedFile};

/// Protects one data file from garbage collection until its last clone is dropped.
#[derive(Clone, Debug)]
pub struct FileHandle(Arc<FileRef>);

impl FileHandle {
    /// Returns the identity of the file.
    pub fn file_ref(&self) -> FileRef {
        *self.0
    }
}

/// A manifest whose files are protected from garbage collection until the last clone is dropped.
#[derive(Clone)]
pub struct Snapshot {
    manifest: Arc<Manifest>,
    _handles: Arc<[FileHandle]>,
    _preloaded_files: Arc<[PreloadedFile]>,
}

impl Snapshot {
    /// Returns the manifest.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Makes this value and its later clones keep `files` in memory.
    pub fn with_preloaded_files(self, files: Vec<PreloadedFile>) -> Self {
        Self {
            _preloaded_files: files.into(),
            ..self
        }
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Snapshot")
            .field("group_id", &self.manifest.group_id)
            .field("last_applied_index", &self.manifest.last_applied_index)
            .finish_non_exhaustive()
    }
}

/// Holds one clone of each handle. A file is pinned while another clone exists.
#[derive(Default)]
pub(super) struct PinTable(BTreeMap<FileRef, FileHandle>);

impl PinTable {
    /// Pins `file`, whether or not it exists yet.
    pub fn pin_file(&mut self, file: FileRef) -> FileHandle {
        self.0
            .entry(file)
            .or_insert_with(|| FileHandle(Arc::new(file)))
            .clone()
    }

    pub fn pin_manifest(&mut self, manifest: Manifest) -> Snapshot {
        let entries = manifest.contents.files.iter();
        Snapshot {
            _handles: entries.map(|entry| self.pin_file(entry.file)).collect(),
            manifest: Arc::new(manifest),
            _preloaded_files: Arc::default(),
        }
    }

    /// Removes the files whose handles have all been dropped.
    pub fn remove_released(&mut self) {
        self.0.retain(|_, handle| Arc::strong_count(&handle.0) > 1);
    }

    pub fn contains(&self, file: &FileRef) -> bool {
        self.0.contains_key(file)
    }
}
