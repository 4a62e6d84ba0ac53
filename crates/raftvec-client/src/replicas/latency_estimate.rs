//! How slow a replica has been lately, apart from its node's queue. See journal/108-replica-choice.md.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

/// The mean covers about this many round trips at any request rate. Over a shorter time it would
/// repeat the count of requests in flight with a lag, and the load would oscillate between replicas.
const SMOOTHING_ROUND_TRIP_COUNT: u64 = 8;
/// Each comparison lowers the estimate of an unused replica by this fraction, so that it is
/// measured again.
const DECAY_DIVISOR: u64 = 256;

/// Concurrent calls may lose an update, which an estimate tolerates.
#[derive(Default)]
pub(crate) struct LatencyEstimate {
    mean_ns: AtomicU64,
    pub in_flight_count: AtomicU32,
}

impl LatencyEstimate {
    /// Adds the latency of one of the requests in flight.
    pub fn record_latency(&self, latency: Duration) {
        let in_flight_count = self.in_flight_count.load(Relaxed);
        let divisor = SMOOTHING_ROUND_TRIP_COUNT * u64::from(in_flight_count.max(1));
        let weighted_sum = self.mean_ns.load(Relaxed) * (divisor - 1) + latency.as_nanos() as u64;
        self.mean_ns.store(weighted_sum / divisor, Relaxed);
    }

    /// Returns the mean for one comparison of replicas.
    pub fn sample_mean(&self) -> Duration {
        let mean_ns = self.mean_ns.load(Relaxed);
        if self.in_flight_count.load(Relaxed) == 0 {
            self.mean_ns
                .store(mean_ns - mean_ns / DECAY_DIVISOR, Relaxed);
        }
        Duration::from_nanos(mean_ns)
    }
}
