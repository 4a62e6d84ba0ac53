//! The interface between a replica and the state that it replicates.

use std::time::Duration;

use bytes::Bytes;
use raftvec_snapshot::{FileHandle, Manifest, Repository, Result, SnapshotContents};

use crate::ApplyError;

/// Deterministic state that is built from a log of commands.
///
/// `apply`, `capture_snapshot`, `restore` and `reset` run one at a time on the blocking executor.
/// The other methods run on asynchronous threads and must not block.
pub trait StateMachine: Send + Sync + 'static {
    /// Applies consecutive committed entries and returns one result for each. An entry is its log
    /// index and its command, which is `None` for Raft's own entries. The log starts at index 0.
    ///
    /// After an error, the next call is `restore` or `reset`.
    fn apply(
        &self,
        entries: &[(u64, Option<Bytes>)],
    ) -> std::result::Result<Vec<Bytes>, ApplyError>;

    /// Like `apply`, and what a replica calls. The state may write files of its next snapshot to
    /// `repository`, to free memory.
    fn apply_with_repository(
        &self,
        entries: &[(u64, Option<Bytes>)],
        _repository: Option<&Repository>,
    ) -> std::result::Result<Vec<Bytes>, ApplyError> {
        self.apply(entries)
    }

    /// Returns a key for the only part of the state that `command` changes for readers, if it has one.
    /// Reads of other scopes need not wait for the command. It must be brief.
    fn get_command_scope(&self, _command: &Bytes) -> Option<u64> {
        None
    }

    /// Captures the current state. It delays `apply`, so the I/O belongs in the returned writer.
    fn capture_snapshot(&self) -> Box<dyn SnapshotWriter>;

    /// Replaces all state. After an error, the next call is `restore` or `reset`.
    fn restore(&self, repository: &Repository, manifest: &Manifest) -> Result<()>;

    /// Returns to the empty state and releases all files.
    fn reset(&self);

    /// Returns whether reads are slow until a restored state has been loaded into memory. The replica
    /// leaves the reads to busy peers meanwhile, and its node is not ready.
    fn is_cold(&self) -> bool {
        false
    }

    /// Estimates the derived work that a restart from the last snapshot would repeat.
    fn estimate_recovery_work(&self) -> RecoveryWork {
        RecoveryWork::default()
    }

    /// Returns a counter of the bytes that `apply` has added to the state, which can far exceed the
    /// size of its entries. The counter may be reset.
    fn get_appended_bytes(&self) -> u64 {
        0
    }

    /// Returns the number of queued units of derived work, in constant time. Followers report it to
    /// their leader.
    fn get_pending_work_count(&self) -> u64 {
        0
    }

    /// Returns the bytes per second that the group should write at most, or `u64::MAX`. Followers
    /// report it to their leader.
    fn get_max_write_rate(&self) -> u64 {
        u64::MAX
    }

    /// Returns how much data the state may still add. Followers report it to their leader.
    fn get_available_memory_bytes(&self) -> u64 {
        u64::MAX
    }

    /// Shows a follower a command before it reports its memory. The command may be shown again, and
    /// may never commit.
    fn observe_command(&self, _command: &Bytes) {}

    /// Returns whether a follower may take a command that commits without it. If not, it stays
    /// behind, which is better than being killed at each replay.
    fn has_memory_for_command(&self, _command: &Bytes) -> bool {
        true
    }

    /// After a restore without some derived files, returns whether recomputing them costs less than
    /// fetching and loading a peer's snapshot.
    fn can_recompute_lost_files(&self) -> bool {
        false
    }

    /// Returns a store that may have files of this group's snapshots. An empty replica asks it first.
    fn get_file_source(&self) -> Option<std::sync::Arc<dyn raftvec_transfer::FileSource>> {
        None
    }

    /// Returns recent pairs of a log index and the digest of the state at it, in ascending order.
    fn get_digests(&self) -> Vec<(u64, u64)> {
        Vec::new()
    }

    /// Returns a log index such that the state holds no data that was deleted at or before it. The
    /// replica then removes the log and the snapshots that do.
    fn get_swept_index(&self) -> u64 {
        0
    }

    /// Returns the cause if a read outside `apply` has failed and left the state unusable. The replica
    /// then repairs its snapshot and restores it.
    fn get_storage_failure(&self) -> Option<String> {
        None
    }

    /// Returns an index like [`Self::get_swept_index`] for the files of `manifest`.
    fn read_purged_index(&self, _manifest: &Manifest) -> u64 {
        0
    }
}

/// Writes captured state while later entries are applied.
pub trait SnapshotWriter: Send {
    /// Writes the snapshot's files. The handles pin them until the manifest is published.
    fn write(
        self: Box<Self>,
        repository: &Repository,
    ) -> Result<(SnapshotContents, Vec<FileHandle>)>;
}

impl<F> SnapshotWriter for F
where
    F: FnOnce(&Repository) -> Result<(SnapshotContents, Vec<FileHandle>)> + Send,
{
    fn write(
        self: Box<Self>,
        repository: &Repository,
    ) -> Result<(SnapshotContents, Vec<FileHandle>)> {
        self(repository)
    }
}

/// The state of the work that a state machine does outside `apply`, such as linking a graph.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecoveryWork {
    /// The time to repeat the work that is finished but is in no snapshot.
    pub unsaved_duration: Duration,
    /// Whether more work is queued.
    pub has_pending_work: bool,
}
