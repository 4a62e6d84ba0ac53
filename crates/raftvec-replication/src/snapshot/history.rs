//! Measurements of the snapshots that an instance has saved. No I/O and no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use raftvec_snapshot::{FileRef, SnapshotFile};

use super::policy::{BYTES_PER_SECOND, Backlog};
use crate::recovery::RecoveryRates;

/// Snapshots may write this many bytes for each byte of the log, or of the rows that it appends.
const WRITE_BUDGET_FACTOR: u64 = 8;
/// The bytes by which they may exceed that, so that a small or idle group saves on time.
const WRITE_BURST_BYTES: u64 = 128 << 20;
/// The duration of a smaller save reflects the latency of fsync rather than the throughput.
const MIN_MEASURED_SAVE_BYTES: u64 = 16 << 20;
const MIN_MEASURED_LOG_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct SaveHistory {
    pub(super) last_save_duration: Duration,
    pub(super) last_save_bytes: u64,
    /// The sum of the backlogs that snapshots have replaced.
    pub(super) saved_backlog: Backlog,
    /// A full disk made the last save omit the derived files that an earlier snapshot had.
    pub(super) lacks_derived_files: bool,
    /// The log index of the first snapshot with each file of the newest one.
    file_indexes: BTreeMap<FileRef, u64>,
    /// The bytes written in excess of the write budget.
    excess_bytes: u64,
    /// The `total_appended_bytes` of the last save.
    saved_appended_bytes: u64,
    /// The highest throughput of a large save. The others competed with a bulk load.
    bytes_per_second: Option<f64>,
    /// The lowest over the large backlogs. A replay applies full batches beside no queries, so the
    /// mean would overestimate it several times.
    apply_seconds_per_byte: Option<f64>,
}

impl SaveHistory {
    /// Records the files of the newest snapshot, and returns the size of those that are new.
    pub(super) fn record_files(&mut self, snapshot_index: u64, files: &[SnapshotFile]) -> u64 {
        let previous_indexes = std::mem::take(&mut self.file_indexes);
        let mut new_bytes = 0;
        for SnapshotFile { file, .. } in files {
            let index = previous_indexes.get(file).copied().unwrap_or_else(|| {
                new_bytes += file.length;
                snapshot_index
            });
            self.file_indexes.insert(*file, index);
        }
        new_bytes
    }

    pub(super) fn record_save(
        &mut self,
        backlog: &Backlog,
        written_bytes: u64,
        duration: Duration,
    ) {
        (self.last_save_duration, self.last_save_bytes) = (duration, written_bytes);
        let total = &mut self.saved_backlog;
        total.entry_count += backlog.entry_count;
        total.byte_count += backlog.byte_count;
        total.apply_duration += backlog.apply_duration;
        total.derived_work.unsaved_duration += backlog.derived_work.unsaved_duration;
        // An idle group saves derived work despite the write budget. The excess of all those saves
        // would prevent the next one for minutes after writes resume (journal 2410).
        if backlog.byte_count == 0 {
            self.excess_bytes = self.excess_bytes.min(WRITE_BURST_BYTES);
        }
        self.excess_bytes =
            (self.excess_bytes + written_bytes).saturating_sub(self.get_write_budget(backlog));
        self.saved_appended_bytes = backlog.total_appended_bytes;
        if backlog.byte_count >= MIN_MEASURED_LOG_BYTES {
            let seconds = backlog.get_apply_seconds_per_byte();
            self.apply_seconds_per_byte =
                Some(seconds.min(self.apply_seconds_per_byte.unwrap_or(seconds)));
        }
        if written_bytes >= MIN_MEASURED_SAVE_BYTES && !duration.is_zero() {
            let throughput = written_bytes as f64 / duration.as_secs_f64();
            self.bytes_per_second = Some(throughput.max(self.bytes_per_second.unwrap_or(0.0)));
        }
    }

    pub(super) fn is_write_budget_exceeded(&self, backlog: &Backlog) -> bool {
        self.excess_bytes > WRITE_BURST_BYTES + self.get_write_budget(backlog)
    }

    fn get_write_budget(&self, backlog: &Backlog) -> u64 {
        let total_bytes = backlog.total_appended_bytes;
        let appended_bytes = total_bytes
            .checked_sub(self.saved_appended_bytes)
            .unwrap_or(total_bytes);
        backlog.byte_count.max(appended_bytes) * WRITE_BUDGET_FACTOR
    }

    /// Estimates the size of the `files` that a replica lacks whose log ends before `next_index`.
    /// Row files are identical on all replicas, and derived files are not.
    pub(super) fn estimate_missing_bytes(&self, files: &[SnapshotFile], next_index: u64) -> u64 {
        let missing_files = files.iter().filter(|entry| {
            let file_index = self.file_indexes.get(&entry.file);
            entry.is_derived || file_index.is_none_or(|&index| index >= next_index)
        });
        missing_files.map(|entry| entry.file.length).sum()
    }

    pub(super) fn get_recovery_rates(&self) -> RecoveryRates {
        let total = &self.saved_backlog;
        let log_bytes = total.byte_count.max(1) as f64;
        RecoveryRates {
            bytes_per_second: self.bytes_per_second.unwrap_or(BYTES_PER_SECOND),
            apply_seconds_per_byte: self
                .apply_seconds_per_byte
                .unwrap_or_else(|| total.get_apply_seconds_per_byte()),
            link_seconds_per_byte: total.derived_work.unsaved_duration.as_secs_f64() / log_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_budget_bounds_the_bytes_of_expensive_saves() {
        const SAVE_BYTES: u64 = 800 << 20;
        const LOG_BYTES: u64 = 4 << 30;
        let (mut history, mut backlog) = (SaveHistory::default(), Backlog::default());
        let mut written_bytes = 0;
        for _ in 0..LOG_BYTES >> 20 {
            backlog.byte_count += 1 << 20;
            if !history.is_write_budget_exceeded(&backlog) {
                history.record_save(&std::mem::take(&mut backlog), SAVE_BYTES, Duration::ZERO);
                written_bytes += SAVE_BYTES;
            }
        }
        assert!((7 * LOG_BYTES..9 * LOG_BYTES).contains(&written_bytes));
    }

    #[test]
    fn saves_of_an_idle_group_do_not_prevent_the_saves_of_later_writes() {
        const SAVE_BYTES: u64 = 16 << 20;
        let (mut history, idle_backlog) = (SaveHistory::default(), Backlog::default());
        for save_count in 1..=100 {
            history.record_save(&idle_backlog, SAVE_BYTES, Duration::ZERO);
            assert_eq!(
                history.is_write_budget_exceeded(&idle_backlog),
                save_count * SAVE_BYTES > WRITE_BURST_BYTES
            );
        }
        let is_exceeded = |byte_count| {
            history.is_write_budget_exceeded(&Backlog {
                byte_count,
                ..Backlog::default()
            })
        };
        assert!(is_exceeded(SAVE_BYTES / WRITE_BUDGET_FACTOR - 1));
        assert!(!is_exceeded(SAVE_BYTES / WRITE_BUDGET_FACTOR));
    }

    #[test]
    fn small_entries_that_append_many_rows_stay_within_the_write_budget() {
        const EDITED_BYTES: u64 = 40 << 20;
        let mut history = SaveHistory::default();
        // A restore resets the counter.
        for edit_count in (1..20).chain(1..20) {
            let backlog = Backlog {
                byte_count: 1 << 10,
                total_appended_bytes: edit_count * EDITED_BYTES,
                ..Backlog::default()
            };
            assert!(!history.is_write_budget_exceeded(&backlog));
            history.record_save(&backlog, EDITED_BYTES, Duration::ZERO);
        }
    }

    #[test]
    fn replica_lacks_the_derived_files_and_the_later_row_files() {
        let [old_rows, new_rows, index] =
            [(1, false), (10, false), (100, true)].map(|(length, is_derived)| SnapshotFile {
                file: FileRef::compute(&[&vec![0; length]]),
                is_derived,
            });
        let files = [old_rows, index, new_rows];
        let mut history = SaveHistory::default();
        assert_eq!(history.record_files(5, &files[..2]), 101);
        assert_eq!(history.record_files(9, &files), 10);
        let missing_bytes =
            [5, 6, 10].map(|next_index| history.estimate_missing_bytes(&files, next_index));
        assert_eq!(missing_bytes, [111, 110, 100]);
    }
}
