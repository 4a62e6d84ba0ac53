//! Whether the queries of this process wait for a core.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// Covers the time between two batches of queries.
const REPORT_LIFETIME: Duration = Duration::from_millis(3);

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
/// Counts from [`EPOCH`].
static EXPIRY_MICROSECONDS: AtomicU64 = AtomicU64::new(0);

/// Makes [`has_query_backlog`] true for the next few milliseconds.
pub fn report_query_backlog() {
    EXPIRY_MICROSECONDS.store(
        (EPOCH.elapsed() + REPORT_LIFETIME).as_micros() as u64,
        Relaxed,
    );
}

/// Returns whether background work should leave the cores to queries.
pub fn has_query_backlog() -> bool {
    EPOCH.elapsed() < Duration::from_micros(EXPIRY_MICROSECONDS.load(Relaxed))
}
