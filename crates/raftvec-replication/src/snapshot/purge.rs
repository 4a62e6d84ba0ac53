//! Removes the snapshots and the log entries that hold data which the state machine has purged.

use std::convert::Infallible;
use std::time::Duration;

use raftvec_log::{GroupIdentity, GroupLog};
use raftvec_snapshot::{Repository, Snapshot};

use crate::group::Group;
use crate::handler::Rejection;
use crate::instance::Instance;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The log's value with the index through which the entries are removed and their erasure is
/// requested, as a little-endian u64.
const PURGED_INDEX_KEY: &str = "purged_index";

impl Group {
    fn read_purged_index(&self, snapshot: &Snapshot) -> u64 {
        self.state_machine.read_purged_index(snapshot.manifest())
    }
}

impl Instance {
    pub async fn purge_deleted_data(&self) -> Infallible {
        loop {
            self.wait_for_check(CHECK_INTERVAL).await;
            let swept_index = self.group.state_machine.get_swept_index();
            if swept_index > 0
                && swept_index > self.get_purged_index()
                && self.group.gate.is_open()
                && let Err(error) = self.purge_through(swept_index).await
            {
                tracing::warn!(%error, swept_index, "purging deleted data failed; retrying");
            }
            if let Err(error) = self.trim_damaged_entries().await {
                tracing::warn!(%error, "trimming damaged log entries failed; retrying");
            }
        }
    }

    /// Replaces the entries that the log store cannot copy with a snapshot.
    async fn trim_damaged_entries(&self) -> Result<(), Rejection> {
        let damaged_index = (self.group.host.log_store).get_damaged_index(self.group.group_id);
        if damaged_index < Some(self.log.get_first_index()) || !self.group.gate.is_open() {
            return Ok(());
        }
        if damaged_index > Some(self.applier.get_snapshot_index()) {
            self.save_snapshot().await?;
        }
        let _history = self.save_history.lock().await;
        self.release_fallback(self.applier.get_snapshot_index())
            .await
    }

    /// Returns a log index such that no snapshot holds data that was deleted at or before it. Nor
    /// does the log, once its store has no pending erasure.
    pub fn get_purged_index(&self) -> u64 {
        if self.group.state_machine.get_swept_index() == 0 {
            return 0;
        }
        let value = (self.open_group_log().ok()).and_then(|log| log.get_value(PURGED_INDEX_KEY));
        let log_index = value.and_then(|value| value.first_chunk().copied());
        let snapshots = self.applier.repository.list_snapshots();
        let indexes = (snapshots.iter()).map(|snapshot| self.group.read_purged_index(snapshot));
        indexes.fold(log_index.map_or(0, u64::from_le_bytes), u64::min)
    }

    /// Does the steps that need no waiting. The next call continues.
    async fn purge_through(&self, swept_index: u64) -> Result<(), Rejection> {
        let repository = &self.applier.repository;
        let is_purged = |snapshot: &Snapshot| self.group.read_purged_index(snapshot) >= swept_index;
        let has_purged_snapshot = || {
            repository
                .get_newest_snapshot()
                .is_some_and(|newest| is_purged(&newest))
        };
        if !has_purged_snapshot() {
            self.save_snapshot().await?;
        }
        let _history = self.save_history.lock().await;
        if !has_purged_snapshot() || self.does_follower_need_entry(swept_index) {
            return Ok(());
        }
        let snapshots = repository.list_snapshots().into_iter();
        let newest_outdated_index = snapshots
            .filter(|snapshot| !is_purged(snapshot))
            .map(|snapshot| snapshot.manifest().last_applied_index)
            .max();
        if let Some(index) = newest_outdated_index {
            let end_index = (index + 1).min(self.applier.get_snapshot_index());
            self.applier.remove_snapshots(0..end_index).await?;
        }
        if self.log.get_first_index() <= swept_index {
            // Raft removes the entries after this returns.
            return self.purge_log(swept_index).await;
        }
        let removal = (self.applier).access_repository(Repository::remove_unpublished_files);
        // A backup or a peer's download may still pin the files.
        if removal.await? {
            let log = self.open_group_log()?;
            log.sync().await?;
            self.group.host.log_store.request_erasure();
            log.put_value(PURGED_INDEX_KEY, swept_index.to_le_bytes().to_vec().into())?;
        }
        Ok(())
    }

    fn open_group_log(&self) -> raftvec_log::Result<GroupLog> {
        let host = &self.group.host;
        host.log_store.open_group(GroupIdentity {
            cluster_id: host.cluster_id.as_u128(),
            node_id: host.node_id,
            group_id: self.group.group_id,
        })
    }
}
