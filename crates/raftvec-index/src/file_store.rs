//! What the index needs from the storage of its files.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Identifies a file of a [`FileStore`] by its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    /// Hash of the content.
    pub hash: u128,
    /// Length of the content in bytes.
    pub length: u64,
}

/// Storage for immutable files. It may drop any file that is not pinned.
pub trait FileStore: Sync {
    /// Why a file cannot be read or written.
    type Error: std::fmt::Display;

    /// Pins `file` and returns true, unless it no longer exists.
    fn pin_file(&self, file: FileId) -> bool;

    /// Returns the verified content of `file`. A loaded index keeps it until its first maintenance.
    fn read_file(&self, file: FileId) -> Result<Bytes, Self::Error>;

    /// Returns whether a load may keep `byte_count` bytes of files, which are then in memory twice
    /// for a while. Otherwise it copies and releases one file after another, which takes longer.
    fn may_keep_files(&self, _byte_count: u64) -> bool {
        true
    }

    /// Stores and pins a file.
    fn write_file(&self, bytes: &[u8]) -> Result<FileId, Self::Error>;
}
