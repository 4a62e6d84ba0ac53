//! The removal of dead rows from all segments, however few they are.
//!
//! A *sweep* visits every segment once, in the log entries that the leader proposes for it. The
//! replicas then replace the snapshots and the log that precede it (`docs/guides/purge.md`).

mod discarded_data;
mod refusals;
mod requests;

use std::time::Duration;

use raftvec_api::CLUSTER_VERSION_1;
use raftvec_api::shard_command::Kind;

use crate::view::View;

/// A requested sweep waits for the previous purge, which it would otherwise restart. A backup can
/// delay that, so it waits at most for the time that writing the shard's rows takes at this rate.
const WAIT_BYTES_PER_SECOND: usize = 16 << 20;

/// The progress of a shard's purges. Times are Unix times in seconds, from the leader's clock.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct PurgeState {
    /// The last entry that needs a sweep at once. It affects only what a leader proposes.
    pub requested_index: u64,
    /// When a leader noticed that rows had died since the last sweep started.
    pub deletion_time_s: Option<u64>,
    pub started_index: u64,
    pub started_time_s: u64,
    /// [`View::count_deletions`] at `started_index`.
    pub started_deletion_count: u64,
    /// Present during a sweep.
    pub cursor: Option<Cursor>,
    /// No segment has a row that was dead at this log index.
    pub swept_index: u64,
}

/// The first row that the sweep has not visited. It visits the items, and then the generations.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Cursor {
    pub generation_id: Option<u64>,
    pub row_number: u64,
}

impl PurgeState {
    pub fn record_deletion_time(&mut self, time_s: u64) {
        self.deletion_time_s.get_or_insert(time_s);
    }
}

impl View {
    /// Returns the log index through which the started and the requested purges remove data.
    pub fn get_purge_target_index(&self) -> u64 {
        // Release 0.1.0 deletes a tenant without a request.
        let may_lack_request = self.format_version == CLUSTER_VERSION_1
            && self.config.spec.multi_tenant
            && self.count_deletions() > 0;
        let target_index = self.purge.requested_index.max(self.purge.started_index);
        target_index.max(may_lack_request.into())
    }

    /// Returns a log index such that neither the segments nor the indexes hold data that was deleted at it.
    pub fn get_purgeable_index(&self) -> u64 {
        let indexes =
            (self.generations.iter()).map(|generation| generation.index.get_purged_index());
        let indexes = indexes.chain([self.sparse_indexes.get_purged_index()]);
        indexes.fold(self.purge.swept_index, u64::min)
    }

    /// A sweep has the time from before its proposal, so it follows every write acknowledged by then.
    /// A time in the future comes from a wrong clock, and proves nothing.
    pub fn get_purge_target_time_s(&self, time_s: u64) -> u64 {
        match self.count_deletions() == self.purge.started_deletion_count {
            true => time_s,
            false if self.purge.started_time_s > time_s => 0,
            false => self.purge.started_time_s,
        }
    }

    /// Makes the leader start a sweep that covers the current entry.
    pub fn request_purge(&mut self) {
        self.purge.requested_index = self.applied_index;
    }

    /// Returns the command that starts or continues a sweep, if one is due at `time_s`.
    pub fn plan_purge_step(
        &self,
        time_s: u64,
        interval: Duration,
        get_purged_index: impl FnOnce() -> u64,
    ) -> Option<Kind> {
        let purge = &self.purge;
        // A time in the future comes from a wrong clock, and must not delay a purge for long.
        let has_passed = |since_s: u64, duration_s| time_s.abs_diff(since_s) >= duration_s;
        let max_wait_s = (self.get_row_bytes() / WAIT_BYTES_PER_SECOND) as u64;
        let is_requested = purge.requested_index > purge.started_index
            && (has_passed(purge.started_time_s, max_wait_s)
                || get_purged_index() >= purge.started_index);
        let is_scheduled =
            (purge.deletion_time_s).is_some_and(|since_s| has_passed(since_s, interval.as_secs()));
        // Once the clocks had passed that time, it would confirm the deletions up to it.
        let has_wrong_time = purge.started_time_s > time_s;
        (purge.cursor.is_some() || is_requested || is_scheduled || has_wrong_time)
            .then_some(Kind::AdvancePurgeAtTimeS(time_s))
    }

    /// Returns the command that starts the interval until the next sweep, if rows or markers need one.
    pub fn plan_purge_schedule(&self, time_s: u64) -> Option<Kind> {
        (self.purge.deletion_time_s.is_none()
            && (self.count_deletions() != self.purge.started_deletion_count
                || self.do_markers_need_purge(time_s)))
        .then_some(Kind::SchedulePurgeAtTimeS(time_s))
    }

    /// Starts a sweep unless one is in progress, and rewrites about one segment.
    pub fn advance_purge(&mut self, time_s: u64) {
        if self.purge.cursor.is_none() {
            self.purge = PurgeState {
                deletion_time_s: None,
                started_index: self.applied_index,
                started_time_s: time_s,
                started_deletion_count: self.count_deletions(),
                cursor: Some(Cursor::default()),
                ..self.purge
            };
            self.expire_absence_markers(time_s);
            self.erase_replacement_filters();
        }
        let mut budget_bytes = self.config.segment_bytes / 2;
        while let Some(cursor) = self.purge.cursor {
            if budget_bytes == 0 {
                return;
            }
            self.purge.cursor = self.sweep_segment(cursor, &mut budget_bytes);
        }
        self.purge.swept_index = self.purge.started_index;
    }

    /// Returns the next cursor, or `None` after the last table.
    fn sweep_segment(&mut self, cursor: Cursor, budget_bytes: &mut usize) -> Option<Cursor> {
        let generations = &mut self.generations;
        let row_number = match cursor.generation_id {
            None => (self.items).purge_segment(cursor.row_number, budget_bytes, |rewrite| {
                for generation in generations.iter_mut() {
                    generation.track_rewrite(rewrite);
                }
            }),
            Some(id) => (generations.iter_mut())
                .find(|generation| generation.metadata.id == id)
                .and_then(|generation| {
                    (generation.vectors).purge_segment(cursor.row_number, budget_bytes, |_| {})
                }),
        };
        if let Some(row_number) = row_number {
            return Some(Cursor {
                row_number,
                ..cursor
            });
        }
        let ids = generations.iter().map(|generation| generation.metadata.id);
        let next_id = ids.filter(|&id| Some(id) > cursor.generation_id).min()?;
        Some(Cursor {
            generation_id: Some(next_id),
            row_number: 0,
        })
    }

    /// Returns a number that grows whenever data is deleted. A vector row dies only with its item
    /// row or its generation.
    fn count_deletions(&self) -> u64 {
        self.items.next_row_number - self.items.live.row_count as u64
            + self.dropped_generations.len() as u64
    }
}
