//! The recovery steps that open, align and replay the local log.

use std::ops::Range;
use std::sync::Arc;

use openraft::LogIdOptionExt;
use raftvec_rejoin::DiskState;
use raftvec_snapshot::Repository;
use tokio_util::sync::CancellationToken;

use super::RejoinRecord;
use crate::error::Failure;
use crate::group::Group;
use crate::raft::{Applier, RaftLog, SnapshotMeta};

/// A replica's storage before its state is loaded.
#[derive(Clone)]
pub(crate) struct LocalState {
    pub group: Arc<Group>,
    pub log: Arc<RaftLog>,
    pub applier: Arc<Applier>,
}

impl LocalState {
    /// Opens the log, after which the replica answers polls.
    pub async fn open(
        group: &Arc<Group>,
        repository: Repository,
        instance_token: &CancellationToken,
    ) -> Result<Self, Failure> {
        let store = group.host.open_log(group.group_id)?;
        if group.rejoin_record.get().is_none() {
            _ = group.rejoin_record.set(RejoinRecord::load(store.clone())?);
        }
        let log = Arc::new(
            RaftLog::open(store, instance_token.clone(), |damage| {
                group.record_damage(damage)
            })
            .await?,
        );
        if log.get_vote().is_none() && !repository.list_snapshots().is_empty() {
            group.record_damage("a snapshot exists, but the log is missing".to_owned());
            log.revoke_confirmation()?;
        }
        let snapshot = repository.get_newest_snapshot();
        group.timeline.lock().local_snapshot_bytes =
            snapshot.map_or(0, |snapshot| snapshot.manifest().get_total_bytes());
        group.log.store(Some(log.clone()));
        let applier = Arc::new(Applier::new(
            group.clone(),
            log.clone(),
            repository,
            instance_token.clone(),
        ));
        Ok(Self {
            group: group.clone(),
            log,
            applier,
        })
    }

    /// Lets Raft start before the load, and returns the index from which it applies entries.
    /// Returns `None` unless the disk is confirmed and its committed log continues the newest
    /// snapshot.
    pub(super) fn defer_load(&self) -> Result<Option<u64>, Failure> {
        let Some(snapshot) = self.applier.repository.get_newest_snapshot() else {
            return Ok(None);
        };
        let meta = Applier::decode_position(&snapshot)?;
        let committed = self.log.get_committed();
        if self.group.create_report(&self.log).disk_state != DiskState::Confirmed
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
        self.applier.defer_load(meta, target);
        Ok(Some(end_index))
    }

    /// Prepares the log for a replay from the loaded snapshot at `meta`. `corrupt_index` is an entry
    /// that the previous instance could not read.
    pub(super) async fn prepare_log(
        &self,
        meta: &SnapshotMeta,
        corrupt_index: Option<u64>,
    ) -> Result<(), Failure> {
        self.group.set_overridable_wait(None);
        if let Some(index) = corrupt_index {
            self.remove_corrupt_entry(index, meta).await?;
        }
        self.align_log(meta).await?;
        self.adopt_reported_commit().await
    }

    async fn remove_corrupt_entry(&self, index: u64, meta: &SnapshotMeta) -> Result<(), Failure> {
        self.group
            .record_damage(format!("log entry {index} is corrupt"));
        match meta.last_log_id {
            // The snapshot holds the entry's effect, so nothing is lost.
            Some(snapshot_id) if index < snapshot_id.index => {
                self.align_log(meta).await?;
                self.log.purge_entries(snapshot_id).await
            }
            _ => {
                self.log
                    .discard_tail(index, |damage| self.group.record_damage(damage))
                    .await
            }
        }
    }

    /// Makes the log continue the loaded snapshot. A crash during an installation, or a repair from
    /// a peer, leaves a log that ends before the snapshot or contradicts it.
    async fn align_log(&self, meta: &SnapshotMeta) -> Result<(), Failure> {
        let Some(snapshot_id) = meta.last_log_id else {
            return Ok(());
        };
        self.log
            .adopt_term(snapshot_id.leader_id.term, self.group.host.node_id)
            .await?;
        if self.log.get_committed() >= Some(snapshot_id)
            || self.log.contains_entry(snapshot_id).await?
        {
            return self.log.adopt_snapshot(meta);
        }
        // Entries that follow a contradicting one were never committed.
        if self.log.get_summary().last.index() > Some(snapshot_id.index) {
            self.log.truncate_entries(Some(snapshot_id))?;
        }
        self.log.adopt_snapshot(meta)?;
        self.log.purge_entries(snapshot_id).await
    }

    /// Applies the committed entries in `range`, reading each batch while the previous one is
    /// applied. openraft's own replay is sequential and has no byte limit.
    pub(super) async fn replay_log(&self, range: Range<u64>) -> Result<(), Failure> {
        let replay = async {
            let mut batch = self.log.read_batch(range.clone()).await?;
            while let Some(last_entry) = batch.last() {
                let read = self.log.read_batch(last_entry.log_id.index + 1..range.end);
                (batch, _) =
                    futures::future::try_join(read, self.applier.apply_entries(batch)).await?;
            }
            Ok(())
        };
        self.group.time_recovery_step("replay", replay).await
    }
}
