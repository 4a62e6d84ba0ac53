//! Loading the local state while Raft already runs.
//!
//! The replica receives its missing entries during the load. Its
//! acknowledgements and votes depend only on the log, so they are valid even if the snapshot proves
//! damaged. Raft then stops, and [`LocalState::load`] repairs the snapshot.

use openraft::LogIdOptionExt;
use raftvec_rejoin::DiskState;
use raftvec_snapshot::Snapshot;

use super::LocalState;
use crate::ReplicaPhase;
use crate::error::Failure;
use crate::raft::{Applier, SnapshotMeta};

pub(crate) struct BackgroundLoad {
    local_state: LocalState,
    snapshot: Snapshot,
    /// Raft applies the entries from this index.
    end_index: u64,
}

impl LocalState {
    /// Returns `None` unless the disk is confirmed and its committed log continues the newest
    /// snapshot.
    pub fn prepare_background_load(&self) -> Result<Option<BackgroundLoad>, Failure> {
        let Some(snapshot) = self.applier.repository.get_newest_snapshot() else {
            return Ok(None);
        };
        let meta = Applier::decode_position(&snapshot)?;
        let committed = self.log.get_committed();
        if self.group.create_report(&self.log).disk_state != DiskState::Confirmed
            || *self.group.needs_rebuild.borrow()
            || meta.last_log_id.next_index() < self.log.get_first_index()
            || meta.last_log_id > committed
        {
            return Ok(None);
        }
        self.log.adopt_snapshot(&meta)?;
        let end_index = committed.next_index();
        let summary = self.log.get_summary();
        let target = SnapshotMeta {
            last_log_id: committed,
            last_membership: summary
                .get_membership_before(end_index)
                .cloned()
                .unwrap_or_default(),
        };
        self.applier.begin_background_load(meta, target);
        Ok(Some(BackgroundLoad {
            local_state: self.clone(),
            snapshot,
            end_index,
        }))
    }
}

impl BackgroundLoad {
    pub async fn run(self) -> Result<(), Failure> {
        let LocalState { group, applier, .. } = &self.local_state;
        let meta = applier.replace_state(Some(self.snapshot.clone())).await?;
        if let Some(path) = self.local_state.find_missing_file(&self.snapshot) {
            return Err(Failure::Recoverable(format!("{path:?} was not loaded")));
        }
        self.local_state
            .replay_log(meta.last_log_id.next_index()..self.end_index)
            .await?;
        applier.finish_background_load();
        if group.get_phase() == ReplicaPhase::LoadingSnapshot {
            group.enter_recovery_phase(ReplicaPhase::CatchingUp);
        }
        Ok(())
    }
}
