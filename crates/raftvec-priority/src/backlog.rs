//! Whether the queries of this process wait for a core.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::query_delay::QUERY_DELAY;

/// A query that waited longer than this for a thread reveals a backlog.
const MIN_BACKLOG_WAIT: Duration = Duration::from_millis(3);
/// Covers the time between two batches of queries.
const REPORT_LIFETIME: Duration = Duration::from_millis(3);
/// A batch of queries or a preemption rarely causes a longer wait unless the cores are saturated.
const MAX_TIMELY_DELAY: Duration = Duration::from_millis(15);
/// Queries count as late for this long after a wait of over [`MAX_TIMELY_DELAY`].
const LATENESS_LIFETIME: Duration = Duration::from_millis(500);

/// Counts from [`EPOCH`].
static LATENESS_EXPIRY_MICROSECONDS: AtomicU64 = AtomicU64::new(0);
static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
/// Counts from [`EPOCH`].
static EXPIRY_MICROSECONDS: AtomicU64 = AtomicU64::new(0);

/// Returns whether background work should leave the cores to queries.
pub fn has_query_backlog() -> bool {
    EPOCH.elapsed() < Duration::from_micros(EXPIRY_MICROSECONDS.load(Relaxed))
}

/// Records that a query starts at `start_time`, after it has waited for a thread for `delay`.
pub fn record_query_wait(start_time: Instant, delay: Duration) {
    QUERY_DELAY.lock().record_wait(start_time, delay);
    if delay > MIN_BACKLOG_WAIT {
        let expiry_time = EPOCH.elapsed() + REPORT_LIFETIME;
        EXPIRY_MICROSECONDS.store(expiry_time.as_micros() as u64, Relaxed);
    }
    if delay > MAX_TIMELY_DELAY {
        let expiry_time = EPOCH.elapsed() + LATENESS_LIFETIME;
        LATENESS_EXPIRY_MICROSECONDS.store(expiry_time.as_micros() as u64, Relaxed);
    }
}

/// Returns whether a recent wait has threatened the latency target, so that deferrable work should wait.
pub fn are_queries_late() -> bool {
    EPOCH.elapsed() < Duration::from_micros(LATENESS_EXPIRY_MICROSECONDS.load(Relaxed))
}
