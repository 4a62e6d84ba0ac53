//! Errors, classified by what the caller does next.

use raftvec_log::LogError;

use crate::{NodeId, ReplicaPhase};

/// Why a proposal was not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command will never apply. Send it to the leader.
    #[error("this replica is not the leader; leader={leader:?}")]
    NotLeader {
        /// The leader, if it is known.
        leader: Option<NodeId>,
    },
    /// The command will never apply.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The command may have applied, or may apply later.
    #[error("the outcome of the write is unknown: {0}")]
    Unknown(String),
}

/// Why the leader did not append a command to its log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The leader's lease has expired.
    #[error("the leader cannot reach a majority of the replicas")]
    NoMajority,
    /// Too many bytes wait for fsync, replication or apply.
    #[error("the queue of unapplied writes is full")]
    Overloaded,
    /// The log cannot be written until space is freed.
    #[error("the disk is full")]
    DiskFull,
    /// The command exceeds [`crate::MAX_COMMAND_BYTES`].
    #[error("command size={size} exceeds limit={limit} bytes")]
    TooLarge {
        /// The size of the command in bytes.
        size: usize,
        /// The largest accepted size.
        limit: usize,
    },
}

/// Why this replica cannot answer a read. Another replica may be able to.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The replica has not caught up since its start or its last snapshot installation.
    #[error("the replica is not serving; phase={0}")]
    Recovering(ReplicaPhase),
    /// No leader confirmed a read index before the timeout.
    #[error("no majority confirmed a read index before the timeout")]
    NoMajority,
    /// The replica did not apply the required entries before the timeout.
    #[error("applied_index={applied_index} is less than required_index={required_index}")]
    Behind {
        /// The session's index or the read index.
        required_index: u64,
        /// The index of the last applied entry.
        applied_index: u64,
    },
}

/// Why an administrative operation failed. Every such operation may be retried.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplicationError {
    /// The operation must run on the leader.
    #[error("this replica is not the leader; leader={leader:?}")]
    NotLeader {
        /// The leader, if it is known.
        leader: Option<NodeId>,
    },
    /// The operation did not finish in time, and may be partly done.
    #[error("timeout: {0}")]
    Timeout(String),
    /// The replica or its group cannot run the operation now.
    #[error("{0}")]
    Unavailable(String),
    /// An argument is invalid.
    #[error("{0}")]
    InvalidArgument(String),
    /// A disk operation failed.
    #[error("storage failure: {0}")]
    Storage(String),
}

impl ReplicationError {
    pub(crate) fn from_storage(error: impl ToString) -> Self {
        Self::Storage(error.to_string())
    }
}

/// Why an instance of a replica ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    /// The replica starts again from its disk.
    #[error("{0}")]
    Recoverable(String),
    /// An operation on the snapshot directory failed without evidence of damage, such as with
    /// `EMFILE`. The replica starts again from its disk.
    #[error("{0}")]
    SnapshotIo(String),
    /// The log store is closed, or the disk belongs to another cluster or format version.
    #[error("{0}")]
    Fatal(String),
}

impl Failure {
    pub fn from_stopped_instance() -> Self {
        Self::Recoverable("the replica is stopping".to_owned())
    }
}

impl From<Failure> for std::io::Error {
    fn from(failure: Failure) -> Self {
        Self::other(failure)
    }
}

impl From<LogError> for Failure {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Corrupt { .. } | LogError::Io { .. } => Self::Recoverable(error.to_string()),
            _ => Self::Fatal(error.to_string()),
        }
    }
}

impl From<raftvec_snapshot::Error> for Failure {
    fn from(error: raftvec_snapshot::Error) -> Self {
        use raftvec_snapshot::Error::{Io, UnsupportedContent, UnsupportedVersion, WrongGroup};
        match error {
            UnsupportedContent { .. } | UnsupportedVersion { .. } | WrongGroup { .. } => {
                Self::Fatal(error.to_string())
            }
            Io { .. } => Self::SnapshotIo(error.to_string()),
            _ => Self::Recoverable(error.to_string()),
        }
    }
}
