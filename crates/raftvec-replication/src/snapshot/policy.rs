//! When to save a snapshot and which entries to keep for followers. No I/O and no clock.

use std::time::Duration;

use crate::recovery::{RecoveryMethod, RecoveryRates};
use crate::{RecoveryWork, ReplicationConfig};

/// The assumed throughput of reading the log, and of the disk until it has been measured.
pub(super) const BYTES_PER_SECOND: f64 = 200e6;
/// The assumed time to find and decode an entry, apart from applying it.
const SECONDS_PER_ENTRY: f64 = 10e-6;
/// A log of this size may always stay, however small the snapshot is.
const MIN_LOG_LIMIT_BYTES: u64 = 32 << 20;
/// On a full disk, an idle replica keeps a fallback of at most this size.
const FULL_DISK_FALLBACK_LIMIT_BYTES: u64 = 1 << 20;
/// A responding follower may always be this far behind, however small the snapshot is.
const MIN_PIN_LIMIT_BYTES: u64 = 256 << 20;
/// A follower that has not responded for this long is absent.
const ABSENCE_THRESHOLD: Duration = Duration::from_secs(3);
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);
/// An idle group saves a small amount of work after this many durations of the last save.
const IDLE_SAVE_FACTOR: u32 = 10;
/// It also waits for as long as the last save's bytes take at this rate. Each save rewrites the open
/// segments, which are megabytes however few rows are new.
const IDLE_SAVE_BYTES_PER_SECOND: f64 = 100e3;
const MAX_IDLE_SAVE_DELAY: Duration = Duration::from_secs(30);
/// Entries that were applied in less time cannot have deleted many rows.
const MIN_BULK_APPLY_DURATION: Duration = Duration::from_millis(5);

/// The log and the derived work after the newest snapshot.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    pub entry_count: u64,
    pub byte_count: u64,
    /// [`crate::StateMachine::get_appended_bytes`] after the last entry.
    pub total_appended_bytes: u64,
    pub apply_duration: Duration,
    pub derived_work: RecoveryWork,
}

impl Backlog {
    pub fn get_apply_seconds_per_byte(&self) -> f64 {
        self.estimate_apply_duration().as_secs_f64() / self.byte_count.max(1) as f64
    }

    fn estimate_apply_duration(&self) -> Duration {
        self.apply_duration + Duration::from_secs_f64(self.entry_count as f64 * SECONDS_PER_ENTRY)
    }

    fn estimate_recovery_duration(&self) -> Duration {
        Duration::from_secs_f64(self.byte_count as f64 / BYTES_PER_SECOND)
            + self.estimate_apply_duration()
            + self.derived_work.unsaved_duration
    }
}

/// The inputs of the decision to save a snapshot.
#[derive(Clone, Copy, Default)]
pub(super) struct SaveConditions {
    pub backlog: Backlog,
    /// This replica's share of the recovery budget.
    pub budget: Duration,
    pub snapshot_bytes: u64,
    pub last_save_duration: Duration,
    /// The size of the files that the last save wrote.
    pub last_save_bytes: u64,
    /// The time since an entry was applied.
    pub idle_duration: Duration,
    pub is_disk_full: bool,
    /// Whether earlier saves have written more than the log since then justifies.
    pub is_write_budget_exceeded: bool,
    pub lacks_derived_files: bool,
    /// Whether the replica follows a leader but does not serve yet. A save would delay that.
    pub is_catching_up: bool,
}

impl SaveConditions {
    pub fn should_save(&self) -> bool {
        let backlog = &self.backlog;
        let is_over_budget = backlog.estimate_recovery_duration() > self.budget;
        let is_due = if self.is_write_budget_exceeded {
            // An idle group receives no further log that would restore the write budget.
            is_over_budget && self.has_finished_derived_work()
        } else {
            is_over_budget || self.has_finished_derived_work()
        };
        (is_due && !self.is_catching_up)
            || backlog.byte_count > self.get_log_limit()
            // Deletes free space only once a snapshot replaces the files and the log before them.
            || (self.is_disk_full && backlog.entry_count > 0)
            || self.lacks_derived_files
            || self.is_idle_after_bulk_change()
    }

    /// Deletes leave little log and no derived work, so no other condition returns their space.
    fn is_idle_after_bulk_change(&self) -> bool {
        self.backlog.apply_duration >= MIN_BULK_APPLY_DURATION && self.has_long_been_idle()
    }

    fn has_long_been_idle(&self) -> bool {
        self.idle_duration >= MIN_IDLE_DURATION.max(self.last_save_duration) * IDLE_SAVE_FACTOR
    }

    /// `get_fallback_bytes` returns the size of the log and the files that only the fallback needs.
    /// An idle group saves no further snapshot that would replace them.
    pub fn should_release_fallback(&self, get_fallback_bytes: impl FnOnce() -> u64) -> bool {
        let limit_bytes = if self.is_disk_full {
            FULL_DISK_FALLBACK_LIMIT_BYTES
        } else {
            self.get_log_limit()
        };
        self.has_long_been_idle() && get_fallback_bytes() > limit_bytes
    }

    fn get_log_limit(&self) -> u64 {
        MIN_LOG_LIMIT_BYTES.max(self.snapshot_bytes / 2)
    }

    fn has_finished_derived_work(&self) -> bool {
        let RecoveryWork {
            unsaved_duration,
            has_pending_work,
        } = self.backlog.derived_work;
        let is_worth_saving = unsaved_duration >= self.last_save_duration
            || self.idle_duration >= self.get_idle_save_delay();
        !has_pending_work
            && !unsaved_duration.is_zero()
            && self.idle_duration >= MIN_IDLE_DURATION
            && is_worth_saving
    }

    /// Returns the idle time after which work is saved that takes less time to repeat than to save.
    fn get_idle_save_delay(&self) -> Duration {
        let seconds = self.last_save_bytes as f64 / IDLE_SAVE_BYTES_PER_SECOND;
        (Duration::from_secs_f64(seconds).min(MAX_IDLE_SAVE_DELAY))
            .max(self.last_save_duration * IDLE_SAVE_FACTOR)
    }
}

/// Gives each voter a different share of `budget`, so that they rarely save at the same time.
pub(super) fn stagger_budget(budget: Duration, rank: u32, voter_count: usize) -> Duration {
    budget.mul_f64(1.0 - 0.4 * f64::from(rank) / voter_count.max(1) as f64)
}

/// The inputs of the decision to keep the entries that one follower lacks.
#[derive(Clone, Copy, Debug)]
pub(super) struct PinConditions {
    pub missing_bytes: u64,
    /// The time since the follower's last response.
    pub silence_duration: Duration,
    pub snapshot_bytes: u64,
    /// The part of `snapshot_bytes` that the follower lacks.
    pub missing_file_bytes: u64,
    pub rates: RecoveryRates,
}

impl PinConditions {
    pub fn should_keep_log(&self, config: &ReplicationConfig) -> bool {
        if self.missing_bytes > MIN_PIN_LIMIT_BYTES.max(self.snapshot_bytes)
            || self.silence_duration > config.log_pin_timeout
        {
            return false;
        }
        // Trimming ahead of a follower that is catching up would restart its transfer forever.
        self.silence_duration < ABSENCE_THRESHOLD
            || self
                .rates
                .choose_method(self.missing_bytes, self.missing_file_bytes)
                == RecoveryMethod::Replay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_that_catches_up_saves_only_to_bound_its_log() {
        let should_save = |byte_count, is_catching_up| {
            SaveConditions {
                backlog: Backlog {
                    byte_count,
                    ..Backlog::default()
                },
                is_catching_up,
                ..SaveConditions::default()
            }
            .should_save()
        };
        assert!(should_save(MIN_LOG_LIMIT_BYTES, false));
        assert!(!should_save(MIN_LOG_LIMIT_BYTES, true));
        assert!(should_save(MIN_LOG_LIMIT_BYTES + 1, true));
    }

    #[test]
    fn pause_between_small_writes_causes_no_large_save() {
        let should_save = |unsaved_ms, last_save_bytes, idle_s| {
            SaveConditions {
                backlog: Backlog {
                    derived_work: RecoveryWork {
                        unsaved_duration: Duration::from_millis(unsaved_ms),
                        has_pending_work: false,
                    },
                    ..Backlog::default()
                },
                budget: Duration::from_millis(500),
                last_save_duration: Duration::from_millis(20),
                last_save_bytes,
                idle_duration: Duration::from_secs(idle_s),
                ..SaveConditions::default()
            }
            .should_save()
        };
        assert!(!should_save(2, 6 << 20, 29));
        assert!(should_save(2, 6 << 20, 30));
        assert!(should_save(2, 64 << 10, 1));
        assert!(should_save(20, 6 << 20, 1));
        assert!(should_save(501, 6 << 20, 0));
    }

    #[test]
    fn idle_group_saves_after_many_deletes_but_not_after_an_election() {
        let should_save = |apply_ms, idle_s| {
            SaveConditions {
                backlog: Backlog {
                    entry_count: 1,
                    apply_duration: Duration::from_millis(apply_ms),
                    ..Backlog::default()
                },
                budget: Duration::from_secs(10),
                idle_duration: Duration::from_secs(idle_s),
                ..SaveConditions::default()
            }
            .should_save()
        };
        assert!(should_save(50, 10));
        assert!(!should_save(50, 1));
        assert!(!should_save(0, 1_000));
    }
}
