//! How slow a replica has been lately. See journal/108-replica-choice.md.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const SMOOTHING_DIVISOR: u64 = 8;
/// Each comparison lowers the estimate by this fraction, so a slow replica is measured again.
const DECAY_DIVISOR: u64 = 256;
/// Replicas that answer within this time count as equally fast.
const MIN_LATENCY_US: u64 = 1_000;
/// The least result of [`LatencyEstimate::compute_request_cost`].
pub(crate) const MIN_REQUEST_COST: u64 = MIN_LATENCY_US * MIN_LATENCY_US;

/// Concurrent calls may lose an update, which an estimate tolerates.
#[derive(Default)]
pub(crate) struct LatencyEstimate {
    mean_us: AtomicU64,
}

impl LatencyEstimate {
    pub fn record_latency(&self, latency: Duration) {
        let weighted_sum =
            self.mean_us.load(Relaxed) * (SMOOTHING_DIVISOR - 1) + latency.as_micros() as u64;
        self.mean_us
            .store(weighted_sum / SMOOTHING_DIVISOR, Relaxed);
    }

    /// Returns the weight of one request in flight. It is the square of the latency, because the
    /// round trip, which all replicas share, hides much of a difference in their speed.
    pub fn compute_request_cost(&self) -> u64 {
        let mean_us = self.mean_us.load(Relaxed);
        self.mean_us
            .store(mean_us - mean_us / DECAY_DIVISOR, Relaxed);
        mean_us.max(MIN_LATENCY_US).pow(2)
    }
}
