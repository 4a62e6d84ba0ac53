//! Decides when a slow attempt is joined by one on another replica.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::replica::RequestClass;

const LATENCY_MULTIPLE: u32 = 4;
/// The factor by which the calls that are in progress at one time can raise the delay.
const MAX_GROWTH_FACTOR: u32 = 2;
const SMOOTHING_DIVISOR: u64 = 16;
pub(crate) const MIN_LOOKUP_DELAY: Duration = Duration::from_millis(15);
const MIN_SCAN_OR_WRITE_DELAY: Duration = Duration::from_millis(250);
const MAX_DELAY: Duration = Duration::from_secs(1);
/// Hedges around one slow replica finish quickly, so this does not limit their rate. When all
/// replicas are slow, it keeps hedges from multiplying the load.
const MAX_HEDGED_CALL_COUNT: usize = 64;

/// The hedging state of one class of requests to one shard.
pub(crate) struct HedgePolicy {
    min_delay: Duration,
    mean_latency_us: AtomicU64,
    permits: Semaphore,
}

impl HedgePolicy {
    pub fn new(class: RequestClass) -> Self {
        Self {
            min_delay: match class {
                RequestClass::SessionLookup | RequestClass::LinearizableLookup => MIN_LOOKUP_DELAY,
                RequestClass::Scan | RequestClass::Write => MIN_SCAN_OR_WRITE_DELAY,
            },
            mean_latency_us: AtomicU64::new(0),
            permits: Semaphore::new(MAX_HEDGED_CALL_COUNT),
        }
    }

    /// Returns how long an attempt runs alone. The delay follows the mean latency, so that a
    /// saturated shard does not receive every request twice.
    pub fn get_delay(&self) -> Duration {
        (self.get_mean_latency() * LATENCY_MULTIPLE).clamp(self.min_delay, MAX_DELAY)
    }

    /// Returns how long an attempt runs alone on a replica that has not answered since it failed.
    pub fn get_probe_delay(&self) -> Duration {
        self.get_mean_latency().clamp(self.min_delay, MAX_DELAY)
    }

    pub fn get_mean_latency(&self) -> Duration {
        Duration::from_micros(self.mean_latency_us.load(Relaxed))
    }

    /// `initial_delay` is the result of [`Self::get_delay`] when the call began. It bounds the
    /// sample, because the reads that waited for an election would otherwise disable hedging while
    /// the failed leader is still silent.
    ///
    /// Concurrent calls may lose a sample, which an estimate tolerates.
    pub fn record_latency(&self, latency: Duration, initial_delay: Duration) {
        let latency = latency.min(initial_delay * MAX_GROWTH_FACTOR / LATENCY_MULTIPLE);
        let weighted_sum = self.mean_latency_us.load(Relaxed) * (SMOOTHING_DIVISOR - 1)
            + latency.as_micros() as u64;
        self.mean_latency_us
            .store(weighted_sum / SMOOTHING_DIVISOR, Relaxed);
    }

    /// Waits until a call may run several attempts at once.
    pub async fn acquire_permit(&self) -> SemaphorePermit<'_> {
        self.permits
            .acquire()
            .await
            .expect("the semaphore is never closed")
    }
}
