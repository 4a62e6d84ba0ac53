//! Merges, compacts and purges the sparse indexes between the views of `apply`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use raftvec_resources::get_memory_budget;

use super::Shard;

/// The output and the buffers of the largest rewrite, if all its terms are distinct.
const MAX_REWRITE_BYTES: u64 = 48 << 20;
/// A rewrite may start without available memory while the charges are at most this large.
const MAX_EXEMPT_CHARGE_BYTES: u64 = 8 << 20;

/// Apply keeps the dead postings below this fraction of the live ones, plus [`MAX_FREE_DEAD_COUNT`].
const LIVE_POSTINGS_PER_DEAD_POSTING: usize = 2;
const MAX_FREE_DEAD_COUNT: usize = 1 << 18;
/// While memory is short, it keeps them below this fraction, at which a segment is due.
const MIN_LIVE_POSTINGS_PER_DEAD_POSTING: usize = 4;

/// The sum of all [`RewriteCharge`]s of the process.
static CHARGED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The memory of a rewrite in progress, and then that of the segments that it has replaced, for as
/// long as a query, a snapshot or a bulk write has a view with them.
struct RewriteCharge {
    byte_count: u64,
    total_bytes: &'static AtomicU64,
}

impl RewriteCharge {
    /// Rewrites free memory, so a full node runs them too, but one at a time.
    fn acquire(total_bytes: &'static AtomicU64, available_bytes: u64) -> Option<Self> {
        let add_charge = |charged_bytes| {
            let sum = charged_bytes + MAX_REWRITE_BYTES;
            (charged_bytes <= MAX_EXEMPT_CHARGE_BYTES || sum <= available_bytes).then_some(sum)
        };
        total_bytes
            .fetch_update(Relaxed, Relaxed, add_charge)
            .ok()?;
        Some(Self {
            byte_count: MAX_REWRITE_BYTES,
            total_bytes,
        })
    }

    fn resize(&mut self, byte_count: u64) {
        self.total_bytes.fetch_add(byte_count, Relaxed);
        let previous_count = std::mem::replace(&mut self.byte_count, byte_count);
        self.total_bytes.fetch_sub(previous_count, Relaxed);
    }
}

impl Drop for RewriteCharge {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

impl Shard {
    /// Rewrites one segment if that is due and fits into memory. Returns whether there was any work.
    /// [`Self::run_index_maintenance`] includes it.
    pub fn maintain_sparse_indexes(&self) -> bool {
        let view = self.published_view.load();
        if !view
            .sparse_indexes
            .needs_maintenance(view.purge.swept_index)
        {
            return false;
        }
        drop(view);
        let Some(_guard) = self.sparse_maintenance_lock.try_lock() else {
            return false;
        };
        let available_bytes = get_memory_budget().get_status().get_available_bytes();
        let charge = RewriteCharge::acquire(&CHARGED_BYTES, available_bytes);
        charge
            .map(|charge| self.rewrite_sparse_segment(charge))
            .is_some()
    }

    /// Runs the rewrites that maintenance has not kept up with, until the indexes have at most
    /// `max_stored_count` postings. An entry thus pays only for what it has inserted.
    pub(super) fn limit_dead_postings(&self, max_stored_count: usize, is_memory_short: bool) {
        let has_excess = || {
            let view = self.published_view.load();
            let counts = view.sparse_indexes.count_postings();
            let max_dead_count = match is_memory_short {
                true => counts.live_count / MIN_LIVE_POSTINGS_PER_DEAD_POSTING,
                false => counts.live_count / LIVE_POSTINGS_PER_DEAD_POSTING + MAX_FREE_DEAD_COUNT,
            };
            counts.stored_count > max_stored_count.max(counts.live_count + max_dead_count)
                && view.sparse_indexes.count_due_postings() > 0
        };
        // The holder of the lock has a low priority.
        let lock_maintenance = || match is_memory_short {
            true => Some(self.sparse_maintenance_lock.lock()),
            false => self.sparse_maintenance_lock.try_lock(),
        };
        while has_excess()
            && let Some(_guard) = lock_maintenance()
            && let Some(charge) = RewriteCharge::acquire(&CHARGED_BYTES, u64::MAX)
        {
            self.rewrite_sparse_segment(charge);
        }
    }

    /// The caller holds `sparse_maintenance_lock`.
    fn rewrite_sparse_segment(&self, mut charge: RewriteCharge) {
        let mut state = self.state.write();
        let swept_index = state.view.purge.swept_index;
        let Some((field_index, rewrite)) = state.view.sparse_indexes.plan_rewrite(swept_index)
        else {
            // A purge may have ended.
            return self.publish_and_retire_view(&mut state);
        };
        drop(state);
        let source_bytes = rewrite.count_source_bytes();
        let executed = rewrite.execute();
        charge.resize(source_bytes as u64);
        let mut state = self.state.write();
        let index = &mut state.view.sparse_indexes.fields[field_index].index;
        index.install_rewrite(&executed, Arc::new(charge));
        self.publish_and_retire_view(&mut state);
        // The replaced segments are freed with `executed`, which must not happen under the lock.
        drop(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rewrite_on_a_full_node_waits_until_replaced_segments_are_freed() {
        static TOTAL_BYTES: AtomicU64 = AtomicU64::new(0);
        let acquire = |available_bytes| RewriteCharge::acquire(&TOTAL_BYTES, available_bytes);
        let mut charge = acquire(0).unwrap();
        assert!(acquire(0).is_none());
        assert!(acquire(2 * MAX_REWRITE_BYTES).is_some());
        charge.resize(MAX_EXEMPT_CHARGE_BYTES + 1);
        assert!(acquire(0).is_none());
        drop(charge);
        assert!(acquire(0).is_some());
        assert_eq!(TOTAL_BYTES.load(Relaxed), 0);
    }
}
