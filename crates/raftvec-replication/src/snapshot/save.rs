//! Saving snapshots and trimming the log.
//!
//! Invariant: the log is trimmed only up to a published snapshot. That is the previous one, which
//! stays as a fallback, unless the disk is full.

use std::convert::Infallible;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use raftvec_mutation::Mutation;
use raftvec_snapshot::Repository;
use tokio::time::{Instant, sleep};

use super::policy::{Backlog, PinConditions, SaveConditions, stagger_budget};
use crate::ReplicationError;
use crate::handler::Rejection;
use crate::instance::Instance;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The least delay after a failed save, or after a save on a full disk.
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Measurements of the snapshots that this instance has saved.
#[derive(Default)]
pub(crate) struct SaveHistory {
    last_save_duration: Duration,
    /// The applier's total apply duration at the last capture.
    saved_apply_duration: Duration,
    /// The sums over the backlogs that snapshots have replaced.
    total_recovery_duration: Duration,
    total_log_bytes: u64,
    /// A full disk made the last save omit the derived files that an earlier snapshot had.
    lacks_derived_files: bool,
}

impl Instance {
    /// Saves snapshots according to the policy, and trims the log as pins expire.
    pub async fn maintain_snapshots(&self) -> Infallible {
        let (mut last_applied_index, mut idle_since) = (0, Instant::now());
        loop {
            sleep(CHECK_INTERVAL).await;
            let applied_index = self.group.gate.get_applied_index();
            if applied_index != last_applied_index {
                (last_applied_index, idle_since) = (applied_index, Instant::now());
            }
            let history = self.save_history.lock().await;
            self.trim_log(&history).await;
            let conditions = self.get_save_conditions(&history, idle_since.elapsed());
            drop(history);
            if !conditions.should_save() || self.snapshot_offer.borrow().is_some() {
                continue;
            }
            let started_at = Instant::now();
            let result = self.save_snapshot().await;
            if let Err(error) = &result {
                tracing::warn!(%error, "saving a snapshot failed");
            }
            // Saving takes at most half of the time, even if the budget cannot be met.
            sleep(started_at.elapsed()).await;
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
        SaveConditions {
            backlog: self.measure_backlog(history),
            budget: stagger_budget(self.group.host.config.recovery_budget, rank, voters.len()),
            snapshot_bytes: self.get_snapshot_bytes(),
            last_save_duration: history.last_save_duration,
            idle_duration,
            lacks_derived_files: history.lacks_derived_files,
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
            apply_duration: self.applier.get_total_apply_duration() - history.saved_apply_duration,
            derived_work: self.group.state_machine.estimate_recovery_work(),
        }
    }

    fn get_snapshot_bytes(&self) -> u64 {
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
        let (started_at, backlog) = (Instant::now(), self.measure_backlog(&history));
        let (meta, writer) = self
            .applier
            .capture_snapshot()
            .await
            .map_err(ReplicationError::from_storage)?;
        let log_id = meta.last_log_id.filter(|log_id| log_id.index > 0);
        let log_id = log_id.ok_or_else(|| {
            ReplicationError::Unavailable("the replica has applied no entry".to_owned())
        })?;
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
        history.last_save_duration = started_at.elapsed();
        history.saved_apply_duration += backlog.apply_duration;
        history.total_recovery_duration += backlog.estimate_recovery_duration();
        history.total_log_bytes += backlog.byte_count;
        self.group.diagnostics.lock().snapshots_saved += 1;
        tracing::info!(snapshot_index, duration = ?history.last_save_duration, "saved a snapshot");

        if self.group.services.disk_space.is_full() || history.lacks_derived_files {
            self.release_fallback(snapshot_index)
                .await
                .map_err(ReplicationError::from_storage)?;
        }
        self.trim_log(&history).await;
        Ok(snapshot_index)
    }

    /// Frees the log and the snapshots before the published snapshot at `snapshot_index`.
    async fn release_fallback(&self, snapshot_index: u64) -> Result<(), Rejection> {
        self.purge_log(snapshot_index).await?;
        self.applier.remove_snapshots(0..snapshot_index).await?;
        Ok(self
            .applier
            .access_repository(Repository::collect_garbage)
            .await?)
    }

    async fn trim_log(&self, history: &SaveHistory) {
        let newest_index = self.applier.get_snapshot_index();
        let snapshots = self.applier.repository.list_snapshots().into_iter();
        let previous_index = snapshots
            .map(|snapshot| snapshot.manifest().last_applied_index)
            .find(|&index| index < newest_index);
        let Some(previous_index) = previous_index else {
            return;
        };
        let first_kept_index = self
            .find_first_pinned_index(history)
            .min(previous_index + 1);
        if first_kept_index > self.log.get_first_index() {
            // The next check retries after an error.
            _ = self.purge_log(first_kept_index - 1).await;
        }
    }

    fn find_first_pinned_index(&self, history: &SaveHistory) -> u64 {
        // A former leader's pins no longer advance.
        if !self.raft.is_leader() {
            return u64::MAX;
        }
        let snapshot_bytes = self.get_snapshot_bytes();
        let replay_seconds_per_byte =
            history.total_recovery_duration.as_secs_f64() / history.total_log_bytes.max(1) as f64;
        let valid_pins = self.followers.list_pins().into_iter().filter(|pin| {
            let conditions = PinConditions {
                missing_bytes: self.log.get_byte_count(pin.next_index),
                silence_duration: pin.renewed_at.elapsed(),
                snapshot_bytes,
                replay_seconds_per_byte,
            };
            pin.next_index >= self.log.get_first_index()
                && conditions.should_keep_log(&self.group.host.config)
        });
        valid_pins
            .map(|pin| pin.next_index)
            .min()
            .unwrap_or(u64::MAX)
    }

    /// Makes Raft remove the entries up to `last_index`, which a published snapshot must cover.
    async fn purge_log(&self, last_index: u64) -> Result<(), Rejection> {
        // Raft purges only up to the snapshot that it knows of.
        self.raft.trigger().snapshot().await?;
        let mut metrics = self.raft.data_metrics();
        let registration =
            metrics.wait_until(|metrics| metrics.snapshot.index() >= Some(last_index));
        tokio::time::timeout(SAVE_RETRY_DELAY, registration).await??;
        self.raft.trigger().purge_log(last_index).await?;
        self.followers.release_entries(last_index);
        Ok(())
    }
}
