//! Trimming the log, and releasing the fallback snapshot.
//!
//! Invariant: the log is trimmed only up to a published snapshot. That is the previous one, which
//! stays as a fallback, unless the disk is full.

use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use raftvec_snapshot::Repository;

use super::SaveHistory;
use super::policy::{PinConditions, SaveConditions};
use super::scrub::list_files;
use crate::handler::Rejection;
use crate::instance::Instance;

const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(2);
/// A follower that lacks at most this much keeps its pin when the fallback is released. The disks
/// of a group tend to fill together, and a peer's snapshot does not fit on a full one.
const MAX_TAIL_BYTES: u64 = 4 << 20;
/// The silence after which that follower loses its pin too. A restart takes less.
const TAIL_PIN_TIMEOUT: Duration = Duration::from_mins(1);

impl Instance {
    pub(super) async fn release_large_fallback(&self, conditions: &SaveConditions) {
        let history = self.save_history.lock().await;
        let snapshot_index = self.applier.get_snapshot_index();
        if self.group.gate.is_open()
            && conditions.should_release_fallback(|| self.get_fallback_bytes(snapshot_index))
            && self.find_first_pinned_index(&history) > snapshot_index
        {
            // The next check retries after an error.
            _ = self.release_fallback(snapshot_index).await;
        }
    }

    fn get_fallback_bytes(&self, snapshot_index: u64) -> u64 {
        let files = list_files(&self.applier.repository.list_snapshots());
        let total_bytes =
            files.iter().map(|file| file.length).sum::<u64>() + self.log.get_byte_count(0);
        total_bytes
            .saturating_sub(self.get_snapshot_bytes() + self.log.get_byte_count(snapshot_index + 1))
    }

    /// Frees the log and the snapshots before the published snapshot at `snapshot_index`.
    pub(super) async fn release_fallback(&self, snapshot_index: u64) -> Result<(), Rejection> {
        self.purge_log_before_tail(snapshot_index).await?;
        self.applier.remove_snapshots(0..snapshot_index).await?;
        Ok(self
            .applier
            .access_repository(Repository::collect_garbage)
            .await?)
    }

    pub(super) async fn trim_log(&self, history: &SaveHistory) {
        let newest_index = self.applier.get_snapshot_index();
        let snapshots = self.applier.repository.list_snapshots().into_iter();
        let previous_index = snapshots
            .map(|snapshot| snapshot.manifest().last_applied_index)
            .find(|&index| index < newest_index);
        let Some(previous_index) = previous_index else {
            if self.group.services.disk_space.is_full() {
                // The next check retries after an error.
                _ = self.purge_log_before_tail(newest_index).await;
            }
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
        let snapshot = self.applier.repository.get_newest_snapshot();
        let files = snapshot
            .as_ref()
            .map_or(&[][..], |snapshot| &snapshot.manifest().contents.files);
        let snapshot_bytes = self.get_snapshot_bytes();
        let valid_pins = self.followers.list_pins().into_iter().filter(|pin| {
            let conditions = PinConditions {
                missing_bytes: self.log.get_byte_count(pin.next_index),
                silence_duration: pin.renewed_at.elapsed(),
                snapshot_bytes,
                missing_file_bytes: history.estimate_missing_bytes(files, pin.next_index),
                rates: history.get_recovery_rates(),
            };
            let should_keep_log = conditions.should_keep_log(&self.group.host.config);
            if !should_keep_log {
                // Each check repeats this until the entries are trimmed.
                tracing::debug!(
                    next_index = pin.next_index,
                    ?conditions,
                    "an absent follower will need a snapshot"
                );
            }
            should_keep_log && pin.next_index >= self.log.get_first_index()
        });
        valid_pins
            .map(|pin| pin.next_index)
            .min()
            .unwrap_or(u64::MAX)
    }

    /// Returns whether this leader has a follower that lacks the entry at `log_index`, and is
    /// responding or may only be restarting.
    pub(super) fn does_follower_need_entry(&self, log_index: u64) -> bool {
        let mut pins = self.followers.list_pins().into_iter();
        self.raft.is_leader()
            && pins.any(|pin| {
                pin.next_index <= log_index && pin.renewed_at.elapsed() < TAIL_PIN_TIMEOUT
            })
    }

    /// Purges the entries up to `snapshot_index`, except for the few that a follower may lack.
    async fn purge_log_before_tail(&self, snapshot_index: u64) -> Result<(), Rejection> {
        let last_index = self
            .find_first_tail_index()
            .map_or(snapshot_index, |index| {
                snapshot_index.min(index.saturating_sub(1))
            });
        if last_index >= self.log.get_first_index().max(1) {
            self.purge_log(last_index).await?;
        }
        Ok(())
    }

    fn find_first_tail_index(&self) -> Option<u64> {
        let is_tail = |&index: &u64| self.log.get_byte_count(index) <= MAX_TAIL_BYTES;
        if self.group.services.disk_space.is_exhausted() {
            None
        } else if self.group.get_leader() == Some(self.group.host.node_id) {
            let pins = self.followers.list_pins().into_iter();
            pins.filter(|pin| pin.renewed_at.elapsed() < TAIL_PIN_TIMEOUT)
                .map(|pin| pin.next_index)
                .filter(is_tail)
                .min()
        } else if self.group.get_leader().is_none() || !self.group.gate.is_serving() {
            // This replica may be about to win an election.
            Some(self.log.get_first_index()).filter(is_tail)
        } else {
            None
        }
    }

    /// Makes Raft remove the entries up to `last_index`, which a published snapshot must cover.
    pub(super) async fn purge_log(&self, last_index: u64) -> Result<(), Rejection> {
        // Raft purges only up to the snapshot that it knows of.
        self.raft.trigger().snapshot().await?;
        let mut metrics = self.raft.data_metrics();
        let registration =
            metrics.wait_until(|metrics| metrics.snapshot.index() >= Some(last_index));
        tokio::time::timeout(REGISTRATION_TIMEOUT, registration).await??;
        let snapshot_index = self.applier.get_snapshot_index();
        assert!(
            last_index <= snapshot_index,
            "last_index={last_index} exceeds the durable snapshot_index={snapshot_index}"
        );
        self.raft.trigger().purge_log(last_index).await?;
        self.followers.release_entries(last_index);
        Ok(())
    }
}
