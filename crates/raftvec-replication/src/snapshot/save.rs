//! Saving snapshots.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use raftvec_mutation::Mutation;
use raftvec_snapshot::Repository;
use tokio::time::{Instant, sleep};

use super::SaveHistory;
use super::policy::{Backlog, SaveConditions, stagger_budget};
use crate::instance::Instance;
use crate::raft::{LogId, SnapshotMeta};
use crate::{ReplicationError, SnapshotWriter};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The least delay after a failed save, or after a save on a full disk.
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// After a save, the replica waits for this many times its duration, even if that exceeds the
/// recovery budget.
const SAVE_PAUSE_FACTOR: u32 = 3;
/// A slow save means that much is arriving, and a long pause would leave all of that unsaved.
const MAX_SAVE_PAUSE: Duration = Duration::from_secs(1);

/// A state that has yet to be saved.
pub(super) struct Capture {
    pub log_id: LogId,
    meta: SnapshotMeta,
    writer: Box<dyn SnapshotWriter>,
    backlog: Backlog,
    started_at: Instant,
}

impl Instance {
    /// Saves snapshots according to the policy, and trims the log as pins expire.
    pub async fn maintain_snapshots(&self) -> Infallible {
        let (mut last_applied_index, mut idle_since) = (0, Instant::now());
        loop {
            self.wait_for_check(CHECK_INTERVAL).await;
            let applied_index = self.group.gate.get_applied_index();
            if applied_index != last_applied_index {
                (last_applied_index, idle_since) = (applied_index, Instant::now());
            }
            let history = self.save_history.lock().await;
            self.trim_log(&history).await;
            let conditions = self.get_save_conditions(&history, idle_since.elapsed());
            drop(history);
            if self.snapshot_offer.borrow().is_some() {
                continue;
            }
            let requested_index = self.requested_snapshot_index.load(Ordering::Relaxed);
            let is_requested = self.applier.get_snapshot_index() < requested_index
                && requested_index <= applied_index;
            if !is_requested && !conditions.should_save() {
                self.release_large_fallback(&conditions).await;
                continue;
            }
            let started_at = Instant::now();
            let result = self.save_snapshot().await;
            if let Err(error) = &result {
                tracing::warn!(%error, "saving a snapshot failed");
            }
            sleep((started_at.elapsed() * SAVE_PAUSE_FACTOR).min(MAX_SAVE_PAUSE)).await;
            if result.is_err() || conditions.is_disk_full || conditions.lacks_derived_files {
                sleep(SAVE_RETRY_DELAY).await;
            }
        }
    }

    fn get_save_conditions(
        &self,
        history: &SaveHistory,
        idle_duration: Duration,
    ) -> SaveConditions {
        let voters = self.list_voters();
        let rank = self.get_rank(&voters).unwrap_or(0);
        let backlog = self.measure_backlog(history);
        SaveConditions {
            backlog,
            is_write_budget_exceeded: history.is_write_budget_exceeded(&backlog),
            budget: stagger_budget(self.group.host.config.recovery_budget, rank, voters.len()),
            snapshot_bytes: self.get_snapshot_bytes(),
            last_save_duration: history.last_save_duration,
            last_save_bytes: history.last_save_bytes,
            idle_duration,
            lacks_derived_files: history.lacks_derived_files,
            is_catching_up: !self.group.gate.is_open() && self.group.get_leader().is_some(),
            is_disk_full: self.group.services.disk_space.is_full(),
        }
    }

    fn measure_backlog(&self, history: &SaveHistory) -> Backlog {
        let snapshot_index = self.applier.get_snapshot_index();
        let applied_index = self.group.gate.get_applied_index();
        let unsaved_bytes = self.log.get_byte_count(snapshot_index + 1);
        Backlog {
            entry_count: applied_index.saturating_sub(snapshot_index),
            byte_count: unsaved_bytes.saturating_sub(self.log.get_byte_count(applied_index + 1)),
            total_appended_bytes: self.group.state_machine.get_appended_bytes(),
            apply_duration: self.applier.get_total_apply_duration()
                - history.saved_backlog.apply_duration,
            derived_work: self.group.state_machine.estimate_recovery_work(),
        }
    }

    pub(super) fn get_snapshot_bytes(&self) -> u64 {
        let snapshot = self.applier.repository.get_newest_snapshot();
        snapshot.map_or(0, |snapshot| snapshot.manifest().get_total_bytes())
    }

    fn has_derived_files(&self) -> bool {
        let snapshot = self.applier.repository.get_newest_snapshot();
        snapshot.is_some_and(|snapshot| {
            snapshot
                .manifest()
                .contents
                .files
                .iter()
                .any(|file| file.is_derived)
        })
    }

    pub async fn save_snapshot(&self) -> Result<u64, ReplicationError> {
        let mut history = self.save_history.lock().await;
        let capture = self.capture_state(&mut history).await?;
        self.save_capture(&mut history, capture).await
    }

    pub(super) async fn capture_state(
        &self,
        history: &mut SaveHistory,
    ) -> Result<Capture, ReplicationError> {
        // The files of a loaded or installed snapshot must not count as written by this save.
        self.record_newest_files(history);
        let (started_at, backlog) = (Instant::now(), self.measure_backlog(history));
        let (meta, writer) = self
            .applier
            .capture_snapshot()
            .await
            .map_err(ReplicationError::from_storage)?;
        let log_id = meta.last_log_id.filter(|log_id| log_id.index > 0);
        let log_id = log_id.ok_or_else(|| {
            ReplicationError::Unavailable("the replica has applied no entry".to_owned())
        })?;
        Ok(Capture {
            log_id,
            meta,
            writer,
            backlog,
            started_at,
        })
    }

    pub(super) async fn save_capture(
        &self,
        history: &mut SaveHistory,
        capture: Capture,
    ) -> Result<u64, ReplicationError> {
        let Capture {
            log_id,
            meta,
            writer,
            backlog,
            started_at,
        } = capture;
        let snapshot_index = log_id.index;
        if raftvec_mutation::is_enabled(Mutation::TrimBeforeSnapshotDurable) {
            _ = self.log.purge_entries(log_id).await;
            _ = self.log.sync().await;
        }
        let expects_derived_files = history.lacks_derived_files || self.has_derived_files();
        if let Err(error) = self.applier.write_snapshot(meta, writer).await {
            _ = self
                .applier
                .access_repository(Repository::collect_garbage)
                .await;
            // The fallback may occupy the space that the next attempt needs.
            if self.group.services.disk_space.is_full()
                && let Some(newest) = self.applier.repository.get_newest_snapshot()
            {
                _ = self
                    .release_fallback(newest.manifest().last_applied_index)
                    .await;
            }
            return Err(ReplicationError::from_storage(error));
        }
        history.lacks_derived_files = expects_derived_files && !self.has_derived_files();
        let written_bytes = self.record_newest_files(history);
        history.record_save(&backlog, written_bytes, started_at.elapsed());
        self.group.diagnostics.lock().snapshots_saved += 1;
        tracing::info!(snapshot_index, written_bytes, duration = ?history.last_save_duration, "saved a snapshot");

        if self.group.services.disk_space.is_full() || history.lacks_derived_files {
            self.release_fallback(snapshot_index)
                .await
                .map_err(ReplicationError::from_storage)?;
        }
        self.trim_log(history).await;
        Ok(snapshot_index)
    }

    fn record_newest_files(&self, history: &mut SaveHistory) -> u64 {
        let snapshot = self.applier.repository.get_newest_snapshot();
        snapshot.map_or(0, |snapshot| {
            let manifest = snapshot.manifest();
            history.record_files(manifest.last_applied_index, &manifest.contents.files)
        })
    }
}
