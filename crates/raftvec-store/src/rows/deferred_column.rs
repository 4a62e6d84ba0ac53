//! A column whose content is decided during apply, and copied afterwards.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use super::column::Column;

/// For all shards of the process. A pending copy keeps its sources in memory.
const MAX_PENDING_COUNT: usize = 8;

static PENDING_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Filled by the thread pool, or by a reader that comes first.
pub(super) struct DeferredColumn(LazyLock<Column<u8>, Box<dyn FnOnce() -> Column<u8> + Send>>);

impl DeferredColumn {
    /// Runs `fill` on the calling thread if the pool is too far behind.
    pub fn spawn(fill: impl FnOnce() -> Column<u8> + Send + 'static) -> Arc<Self> {
        let column = Arc::new(Self(LazyLock::new(Box::new(fill))));
        let pending_column = column.clone();
        let finish_column = move || {
            pending_column.wait_for_bytes();
            PENDING_COUNT.fetch_sub(1, Relaxed);
        };
        if PENDING_COUNT.fetch_add(1, Relaxed) < MAX_PENDING_COUNT {
            rayon::spawn(finish_column);
        } else {
            finish_column();
        }
        column
    }

    pub fn wait_for_bytes(&self) -> &[u8] {
        &self.0
    }
}
