//! The crate's error type.

use std::io;
use std::path::{Path, PathBuf};

use crate::FileRef;

/// Result of a repository or record operation.
pub type Result<T> = std::result::Result<T, Error>;

/// Failure of a repository or record operation.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file system failed.
    #[error("I/O error on {path:?}: {source}")]
    Io {
        /// File or directory of the failed operation.
        path: PathBuf,
        /// The file system's error.
        source: io::Error,
    },
    /// Stored or received bytes failed verification.
    #[error("{path:?} is damaged: {reason}")]
    Damaged {
        /// File that the bytes belong to.
        path: PathBuf,
        /// The check that failed.
        reason: String,
    },
    /// An intact file has a format that this build cannot read.
    #[error("{path:?} has format version={version}, supported_version={supported_version}")]
    UnsupportedVersion {
        /// The file.
        path: PathBuf,
        /// Version in the file.
        version: u32,
        /// Version that this build reads.
        supported_version: u32,
    },
    /// An intact file has content that this build cannot read without loss. Unlike damage, that is no
    /// reason to discard it.
    #[error("{path:?} has unsupported content: {reason}")]
    UnsupportedContent {
        /// The file.
        path: PathBuf,
        /// What the decoder found.
        reason: String,
    },
    /// The repository has no complete copy of a data file.
    #[error("data file {file} is missing")]
    MissingFile {
        /// The missing file.
        file: FileRef,
    },
    /// A manifest belongs to another cluster or Raft group.
    #[error(
        "manifest with cluster_id={cluster_id:032x} and group_id={group_id} does not belong to \
         the repository in {directory:?}"
    )]
    WrongGroup {
        /// The repository's directory.
        directory: PathBuf,
        /// Cluster id in the manifest.
        cluster_id: u128,
        /// Group id in the manifest.
        group_id: u64,
    },
    /// A snapshot was not published because a newer, complete one exists.
    #[error(
        "snapshot at last_applied_index={last_applied_index} is older than newest_index={newest_index}"
    )]
    Superseded {
        /// Position of the refused snapshot.
        last_applied_index: u64,
        /// Position of the newest complete snapshot.
        newest_index: u64,
    },
}

impl Error {
    /// Returns whether the operation can succeed once disk space is freed.
    pub fn is_disk_full(&self) -> bool {
        matches!(
            self.get_io_kind(),
            Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
        )
    }

    fn get_io_kind(&self) -> Option<io::ErrorKind> {
        match self {
            Self::Io { source, .. } => Some(source.kind()),
            _ => None,
        }
    }

    pub(crate) fn damaged(path: &Path, reason: impl ToString) -> Self {
        Self::Damaged {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::new(error.get_io_kind().unwrap_or(io::ErrorKind::Other), error)
    }
}

/// Adds the path to a file system error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|source| Error::Io {
            path: path.to_owned(),
            source,
        })
    }
}
