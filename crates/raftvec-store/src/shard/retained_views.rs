//! Keeps the views of recent queries, so that a router can repeat one on the same state. See
//! journal/1740-statistics-across-shards.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::view::View;

/// A view delays removals from the indexes, and keeps replaced segments in memory.
const MAX_RETENTION: Duration = Duration::from_secs(5);
/// No further view is retained until one expires, so that the queries in progress can finish.
const MAX_VIEW_COUNT: usize = 256;

/// Each view and its expiry time, by its log index.
#[derive(Default)]
pub(super) struct RetainedViews(Mutex<BTreeMap<u64, (Arc<View>, Instant)>>);

impl RetainedViews {
    pub fn find_view(&self, position: u64) -> Option<Arc<View>> {
        Some(self.0.lock().get(&position)?.0.clone())
    }

    pub fn retain_view(&self, view: &Arc<View>, retention_ms: u64) {
        if retention_ms == 0 {
            return;
        }
        self.release_expired_views();
        let expiry_time = Instant::now() + Duration::from_millis(retention_ms).min(MAX_RETENTION);
        let mut views = self.0.lock();
        if let Some((_, time)) = views.get_mut(&view.applied_index) {
            *time = expiry_time.max(*time);
        } else if views.len() < MAX_VIEW_COUNT {
            views.insert(view.applied_index, (view.clone(), expiry_time));
        }
    }

    pub fn release_expired_views(&self) {
        let now = Instant::now();
        // Dropping a view can free segments, which must not happen under the lock.
        let expired_views =
            Vec::from_iter(self.0.lock().extract_if(.., |_, (_, time)| *time <= now));
        drop(expired_views);
    }

    pub fn release_all_views(&self) {
        self.0.lock().clear();
    }
}
