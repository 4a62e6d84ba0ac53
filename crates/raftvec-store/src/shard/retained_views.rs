//! Keeps the views of recent reads, so that a router can send further reads to the same state. See
//! journal/3300-one-view-for-each-request.md and journal/3308-renewed-views.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raftvec_resources::{MemoryStatus, get_memory_budget};

/// Counts from the last read that found a view to be the newest. A replaced view has deleted items,
/// delays purges, and keeps replaced segments in memory.
const MAX_LIFETIME: Duration = Duration::from_secs(20);
/// Replaces [`MAX_LIFETIME`] while the node's memory is exhausted.
const MAX_LIFETIME_WITHOUT_MEMORY: Duration = Duration::from_millis(500);
/// Limits the retention while less than [`LOW_MEMORY_PERCENT`] of the growth limit is available, so
/// that the views of finished requests do not make the node refuse writes.
const MAX_RETENTION_WITH_LOW_MEMORY: Duration = Duration::from_millis(500);
const LOW_MEMORY_PERCENT: u64 = 20;
const MAX_VIEW_COUNT: usize = 1024;

struct Entry<V> {
    view: Arc<V>,
    /// The start of its lifetime.
    start_time: Instant,
    /// The end of the longest retention that a read has requested.
    expiry_time: Instant,
    last_read_time: Instant,
}

/// The views by their log indexes.
pub(super) struct RetainedViews<V>(Mutex<BTreeMap<u64, Entry<V>>>);

impl<V> Default for RetainedViews<V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

fn compute_expiry_time(now: Instant, retention_ms: u64) -> Instant {
    now + Duration::from_millis(retention_ms).min(MAX_LIFETIME)
}

impl<V> RetainedViews<V> {
    pub fn find_view(&self, position: u64, now: Instant) -> Option<Arc<V>> {
        let entries = self.0.lock();
        let entry = entries.get(&position)?;
        (now < entry.start_time + MAX_LIFETIME).then(|| entry.view.clone())
    }

    /// Retains a view that was the newest when its read began. In a full table it replaces the view
    /// that expires first, whose request has most likely ended.
    pub fn retain_view(&self, position: u64, view: &Arc<V>, retention_ms: u64, now: Instant) {
        let expiry_time = compute_expiry_time(now, retention_ms);
        let mut entries = self.0.lock();
        if let Some(entry) = entries.get_mut(&position) {
            (entry.start_time, entry.expiry_time) = (now, expiry_time.max(entry.expiry_time));
            entry.last_read_time = now;
            return;
        }
        let evicted_position = (entries.len() >= MAX_VIEW_COUNT)
            .then(|| entries.iter().min_by_key(|(_, entry)| entry.expiry_time))
            .and_then(|entry| Some(*entry?.0));
        let evicted_entry = evicted_position.and_then(|position| entries.remove(&position));
        let entry = Entry {
            view: view.clone(),
            start_time: now,
            expiry_time,
            last_read_time: now,
        };
        entries.insert(position, entry);
        // Dropping a view can free segments, which must not happen under the lock.
        drop((entries, evicted_entry));
    }

    /// Extends the retention of a view from [`Self::find_view`], but not its lifetime.
    pub fn renew_view(&self, position: u64, retention_ms: u64, now: Instant) {
        if let Some(entry) = self.0.lock().get_mut(&position) {
            entry.expiry_time = compute_expiry_time(now, retention_ms).max(entry.expiry_time);
            entry.last_read_time = now;
        }
    }

    pub fn release_expired_views(&self) {
        if !self.0.lock().is_empty() {
            self.release_views(Instant::now(), get_memory_budget().get_status());
        }
    }

    fn release_views(&self, now: Instant, memory: MemoryStatus) {
        let lifetime = match memory.is_exhausted() {
            true => MAX_LIFETIME_WITHOUT_MEMORY,
            false => MAX_LIFETIME,
        };
        let is_memory_low =
            memory.get_available_bytes() < memory.growth_limit_bytes / 100 * LOW_MEMORY_PERCENT;
        // A read that is still running will renew its view.
        let is_expired = |_: &u64, entry: &mut Entry<V>| {
            let is_idle = entry.expiry_time <= now
                || is_memory_low && entry.last_read_time + MAX_RETENTION_WITH_LOW_MEMORY <= now;
            entry.start_time + lifetime <= now || is_idle && Arc::strong_count(&entry.view) == 1
        };
        let expired_entries = Vec::from_iter(self.0.lock().extract_if(.., is_expired));
        drop(expired_entries);
    }

    pub fn release_all_views(&self) {
        self.0.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    /// The growth limit is 100 bytes.
    fn build_status(used_bytes: u64) -> MemoryStatus {
        MemoryStatus {
            used_bytes,
            limit_bytes: 200,
            growth_limit_bytes: 100,
        }
    }

    #[test]
    fn views_without_reads_are_released_before_writes_are_refused() {
        for (used_bytes, is_retained) in [(50, true), (90, false)] {
            let (views, start_time) = (RetainedViews::default(), Instant::now());
            views.retain_view(1, &Arc::new(()), 10_000, start_time);
            views.retain_view(2, &Arc::new(()), 10_000, start_time);
            for now in (1..10).map(|step_index| start_time + STEP * step_index) {
                views.release_views(now, build_status(used_bytes));
                views.renew_view(2, 10_000, now);
            }
            assert_eq!(views.find_view(1, start_time).is_some(), is_retained);
            assert!(views.find_view(2, start_time).is_some());
        }
    }

    #[test]
    fn renewals_do_not_extend_the_lifetime_of_a_replaced_view() {
        for (used_bytes, lifetime) in [(0, MAX_LIFETIME), (200, MAX_LIFETIME_WITHOUT_MEMORY)] {
            let (views, start_time) = (RetainedViews::default(), Instant::now());
            views.retain_view(7, &Arc::new(()), 200, start_time);
            for now in (1..400).map(|step_index| start_time + STEP * step_index) {
                views.release_views(now, build_status(used_bytes));
                let view = views.find_view(7, now);
                assert_eq!(view.is_some(), now < start_time + lifetime);
                views.renew_view(7, u64::MAX, now);
            }
        }
    }

    #[test]
    fn view_expires_after_its_retention_unless_a_read_uses_it() {
        let (views, now, used_view) = (RetainedViews::default(), Instant::now(), Arc::new(()));
        views.retain_view(1, &Arc::new(()), 50, now);
        views.retain_view(2, &used_view, 50, now);
        views.release_views(now + STEP, build_status(0));
        assert!(views.find_view(1, now + STEP).is_none());
        assert!(views.find_view(2, now + STEP).is_some());
        assert!(views.find_view(2, now + MAX_LIFETIME).is_none());
    }

    #[test]
    fn full_table_evicts_the_view_that_expires_first() {
        let (views, now) = (RetainedViews::default(), Instant::now());
        views.retain_view(0, &Arc::new(()), 10_000, now);
        for position in 1..=MAX_VIEW_COUNT as u64 {
            views.retain_view(position, &Arc::new(()), 500 + position, now);
        }
        let is_lost = |&position: &u64| views.find_view(position, now).is_none();
        assert_eq!(
            Vec::from_iter((0..=MAX_VIEW_COUNT as u64).filter(is_lost)),
            [1]
        );
    }
}
