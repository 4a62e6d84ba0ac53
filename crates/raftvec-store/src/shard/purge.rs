//! The commands and the progress of a shard's purges.

use std::time::Duration;

use raftvec_api::shard_command::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::{IdList, WriteRequest};

use super::Shard;

impl Shard {
    /// Empties a write under a retired layout, so that its data needs no purge from this shard's
    /// log. Its entry still returns the recorded result or `STALE_LAYOUT`.
    pub fn clear_stale_write(&self, request: &mut WriteRequest) {
        if self
            .published_view
            .load()
            .find_newer_layout(request)
            .is_some()
        {
            request.operation = Some(Operation::Delete(IdList::default()));
        }
    }

    /// Returns the command that starts or continues a purge, if one is due at the Unix time
    /// `time_s`. Deleted items wait for `interval`, and a deleted tenant only for the previous purge.
    /// `get_purged_index` returns the log index through which this replica's files are purged.
    pub fn plan_purge_step(
        &self,
        time_s: u64,
        interval: Duration,
        get_purged_index: impl FnOnce() -> u64,
    ) -> Option<Kind> {
        self.published_view
            .load()
            .plan_purge_step(time_s, interval, get_purged_index)
    }

    /// Returns the command that starts that interval, if items were deleted since the last purge.
    pub fn plan_purge_schedule(&self, time_s: u64) -> Option<Kind> {
        self.published_view.load().plan_purge_schedule(time_s)
    }

    /// Returns the log index through which the started and the requested purges remove data.
    pub fn get_purge_target_index(&self) -> u64 {
        self.published_view.load().get_purge_target_index()
    }

    /// Returns the Unix time before which every applied deletion is covered by
    /// [`Self::get_purge_target_index`]. `time_s` is the current time.
    pub fn get_purge_target_time_s(&self, time_s: u64) -> u64 {
        self.published_view.load().get_purge_target_time_s(time_s)
    }

    /// Returns a log index such that the segments hold no row that was dead at it.
    pub fn get_swept_index(&self) -> u64 {
        self.published_view.load().purge.swept_index
    }

    /// Like [`Self::get_swept_index`], but it also waits for maintenance to purge the indexes. A snapshot
    /// that is saved from now on can be purged through it.
    pub fn get_purgeable_index(&self) -> u64 {
        self.published_view.load().get_purgeable_index()
    }

    /// Does a step on each index that the last sweep has outdated. Returns whether there was any work.
    pub(super) fn purge_indexes(&self) -> bool {
        let view = self.published_view.load();
        let swept_index = view.purge.swept_index;
        let generations = view.generations.iter();
        let outdated = generations.filter(|generation| generation.index.is_purge_due(swept_index));
        let outdated = Vec::from_iter(outdated.cloned());
        drop(view);
        if outdated.is_empty() || self.removal_queue.lock().has_rows_through(swept_index) {
            return false;
        }
        let outcomes =
            (outdated.iter()).map(|generation| generation.index.run_purge(swept_index, generation));
        outcomes.fold(false, |did_any_work, did_work| did_any_work | did_work)
    }
}
