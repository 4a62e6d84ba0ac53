//! Incremental saves.
//!
//! A *file* is a sequence of *sections*, each the postings of one segment, of any tenant. The *root*
//! lists the files, and each current segment's section and dead rows. A save writes only the
//! segments that the previous save lacks, and those of the files that it drops.

mod load;
mod root;
mod save;
mod section;

use std::collections::HashMap;

pub use root::FileId;
use root::{SectionLocation, StoredFile};
pub use save::SaveMode;

/// Storage for immutable files. It may drop any file that is not pinned.
pub trait FileStore {
    /// Why a file cannot be read or written.
    type Error: std::fmt::Display;

    /// Pins `file` and returns true, unless it no longer exists.
    fn pin_file(&self, file: FileId) -> bool;

    /// Returns the content of `file`.
    fn read_file(&self, file: FileId) -> Result<impl AsRef<[u8]>, Self::Error>;

    /// Stores and pins a file.
    fn write_file(&self, bytes: &[u8]) -> Result<FileId, Self::Error>;
}

/// The result of a save or a load, which the next save builds on. The default has no file.
#[derive(Default)]
pub struct SavedIndex {
    root: Vec<u8>,
    files: Vec<StoredFile>,
    /// By segment id.
    locations: HashMap<u64, SectionLocation>,
}

impl SavedIndex {
    /// Returns the bytes to pass to [`crate::SparseIndex::load`].
    pub fn get_root(&self) -> &[u8] {
        &self.root
    }

    /// Yields the files that the root refers to.
    pub fn list_files(&self) -> impl Iterator<Item = FileId> {
        self.files.iter().map(|file| file.id)
    }
}
