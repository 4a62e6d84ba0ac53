//! Errors of the log store.

use std::io;
use std::path::{Path, PathBuf};

use crate::GroupIdentity;

/// The result of a log operation.
pub type Result<T> = std::result::Result<T, LogError>;

/// Why a log operation failed.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// Another process has the log open. Nothing was changed.
    #[error("log directory {directory:?} is locked by another process")]
    Locked {
        /// The log directory.
        directory: PathBuf,
    },
    /// The operating system refused an operation.
    #[error("cannot access {path:?}: {source}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
    /// The stored group belongs to another cluster or node.
    #[error("the log holds {stored:?}, expected {expected:?}")]
    IdentityMismatch {
        /// The identity on disk.
        stored: GroupIdentity,
        /// The identity that the caller passed.
        expected: GroupIdentity,
    },
    /// The log was written by an incompatible release. Nothing was changed.
    #[error("the record of group_id={group_id} has unsupported format_version={format_version}")]
    UnsupportedVersion {
        /// The group.
        group_id: u64,
        /// The version on disk.
        format_version: u8,
    },
    /// An append would leave a gap or overwrite entries.
    #[error("append at first_index={first_index}, expected next_index={next_index}")]
    NonContiguous {
        /// The index that the caller passed.
        first_index: u64,
        /// The index after the last entry.
        next_index: u64,
    },
    /// An entry cannot be read. The caller revokes the confirmation, removes the entry and rejoins.
    #[error("entry index={index} of group_id={group_id} is corrupt: {reason}")]
    Corrupt {
        /// The group.
        group_id: u64,
        /// The first unreadable entry in the requested range.
        index: u64,
        /// The backend's description of the damage.
        reason: String,
    },
    /// The store is closed, or the group was removed.
    #[error("the log is closed")]
    Closed,
}

impl LogError {
    /// Returns a function for `map_err` that attaches `path` to an I/O error.
    pub(crate) fn attach_path(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Io {
            path: path.to_owned(),
            source,
        }
    }
}
