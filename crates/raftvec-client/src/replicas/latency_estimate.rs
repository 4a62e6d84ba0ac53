//! How slow a replica has been lately. See journal/108-replica-choice.md.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The mean covers about this many round trips at any request rate. Over a shorter time it would
/// repeat the count of requests in flight with a lag, and the load would oscillate between replicas.
const SMOOTHING_ROUND_TRIP_COUNT: u64 = 8;
/// Each comparison lowers the estimate of an unused replica by this fraction, so that it is
/// measured again.
const DECAY_DIVISOR: u64 = 256;
/// Replicas that answer within this time count as equally fast.
const MIN_LATENCY_US: u64 = 1_000;
/// Keeps the cost of all requests in flight within 64 bits.
const MAX_LATENCY_US: u64 = 1_000_000;
/// The least result of [`LatencyEstimate::compute_request_cost`].
pub(crate) const MIN_REQUEST_COST: u64 = MIN_LATENCY_US * MIN_LATENCY_US;

/// Concurrent calls may lose an update, which an estimate tolerates.
#[derive(Default)]
pub(crate) struct LatencyEstimate {
    mean_ns: AtomicU64,
}

impl LatencyEstimate {
    /// Adds the latency of one of `in_flight_count` concurrent requests.
    pub fn record_latency(&self, latency: Duration, in_flight_count: u32) {
        let divisor = SMOOTHING_ROUND_TRIP_COUNT * u64::from(in_flight_count.max(1));
        let weighted_sum = self.mean_ns.load(Relaxed) * (divisor - 1) + latency.as_nanos() as u64;
        self.mean_ns.store(weighted_sum / divisor, Relaxed);
    }

    /// Returns the weight of one request in flight. It is the square of the latency, because the
    /// round trip, which all replicas share, hides much of a difference in their speed.
    ///
    /// The latency is at least `response_wait`. By its mean alone, a replica that has just stalled
    /// could receive every request until the first hedge.
    pub fn compute_request_cost(&self, in_flight_count: u32, response_wait: Duration) -> u64 {
        let mean_ns = self.mean_ns.load(Relaxed);
        if in_flight_count == 0 {
            self.mean_ns
                .store(mean_ns - mean_ns / DECAY_DIVISOR, Relaxed);
        }
        let latency_us = Duration::from_nanos(mean_ns).max(response_wait).as_micros() as u64;
        latency_us.clamp(MIN_LATENCY_US, MAX_LATENCY_US).pow(2)
    }
}
