//! The crate's error type.

use raftvec_snapshot::FileRef;

/// Why a fetch failed. A later call may succeed, and reuses what this one stored.
#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    /// No donor offered a snapshot that is recent enough.
    #[error("no reachable donor has a snapshot at or after minimum_index={minimum_index}")]
    NoSnapshot {
        /// The lowest acceptable log index.
        minimum_index: u64,
    },
    /// No donor supplied some block of a required file.
    #[error("no reachable donor has an intact copy of file {file}")]
    FileUnavailable {
        /// The incomplete file.
        file: FileRef,
    },
    /// The local repository failed.
    #[error(transparent)]
    Repository(#[from] raftvec_snapshot::Error),
}
