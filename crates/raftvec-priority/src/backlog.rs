//! Whether the queries of this process wait for a core.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// Covers the time between two batches of queries.
const REPORT_LIFETIME: Duration = Duration::from_millis(3);
/// A batch of queries or a preemption rarely causes a longer wait unless the cores are saturated.
const MAX_TIMELY_DELAY: Duration = Duration::from_millis(15);

static LATE_QUERY_COUNT: AtomicU64 = AtomicU64::new(0);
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

/// Records that a query has waited for a thread for `delay`.
pub fn report_query_delay(delay: Duration) {
    if delay > MAX_TIMELY_DELAY {
        LATE_QUERY_COUNT.fetch_add(1, Relaxed);
    }
}

/// Returns how many of the reported delays were long enough to threaten the latency target.
pub fn get_late_query_count() -> u64 {
    LATE_QUERY_COUNT.load(Relaxed)
}
