//! Decides when a slow attempt is joined by one on another replica.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::replicas::replica::RequestClass;
use crate::replicas::timestamp::Timestamp;

const MEAN_MULTIPLE: u32 = 4;
/// The factor by which the calls that are in progress at one time can raise a timeout.
const MAX_GROWTH_FACTOR: u32 = 2;
const SMOOTHING_DIVISOR: u64 = 16;
pub(crate) const MIN_LOOKUP_DELAY: Duration = Duration::from_millis(15);
/// A later hedge of a lookup, after the wait for a batch, would miss the latency target of 50 ms.
const MAX_TIMELY_DELAY: Duration = Duration::from_millis(22);
/// That limit never makes the delay shorter than this multiple of the mean latency.
const MIN_MEAN_MULTIPLE: u32 = 2;
/// The shortest delay of a hedge to an idle node. See journal/2080-early-hedges.md.
const MIN_EARLY_DELAY: Duration = Duration::from_millis(6);
/// A node counts as idle while its reads wait for a thread for at most this long.
pub(crate) const MAX_IDLE_QUEUE_DELAY: Duration = Duration::from_millis(2);
/// The number of successful calls that pay for one hedge from a shard's reserve.
const RESERVE_HEDGE_COST: u32 = 10;
const MAX_RESERVE: u32 = 16 * RESERVE_HEDGE_COST;
const MIN_SCAN_OR_WRITE_DELAY: Duration = Duration::from_millis(250);
const MAX_TIMEOUT: Duration = Duration::from_secs(1);
/// When all replicas are slow or down, this keeps further rounds, and the hedges of scans and writes,
/// from multiplying the load.
const MAX_HEDGED_CALL_COUNT: usize = 64;

/// A multiple of the mean of some durations.
pub(crate) struct AdaptiveTimeout {
    minimum: Duration,
    mean_us: AtomicU64,
}

impl AdaptiveTimeout {
    pub fn new(minimum: Duration) -> Self {
        Self {
            minimum,
            mean_us: AtomicU64::new(0),
        }
    }

    pub fn get_timeout(&self) -> Duration {
        (self.get_mean() * MEAN_MULTIPLE).clamp(self.minimum, MAX_TIMEOUT)
    }

    pub fn get_mean(&self) -> Duration {
        Duration::from_micros(self.mean_us.load(Relaxed))
    }

    /// `initial_timeout` is the timeout when the measurement began. It bounds the sample, because
    /// the reads that waited for an election would otherwise disable hedging while the failed
    /// leader is still silent.
    ///
    /// Concurrent calls may lose a sample, which an estimate tolerates.
    pub fn record_sample(&self, sample: Duration, initial_timeout: Duration) {
        let sample = sample.min(initial_timeout * MAX_GROWTH_FACTOR / MEAN_MULTIPLE);
        let weighted_sum =
            self.mean_us.load(Relaxed) * (SMOOTHING_DIVISOR - 1) + sample.as_micros() as u64;
        self.mean_us
            .store(weighted_sum / SMOOTHING_DIVISOR, Relaxed);
    }
}

/// The hedge delay and the hedge budget of one class of requests to one shard.
pub(crate) struct HedgePolicy {
    /// Follows the mean latency, so that a saturated shard does not receive every request twice.
    pub delay: AdaptiveTimeout,
    max_timely_delay: Duration,
    /// Only writes set it.
    pub last_success_time: Timestamp,
    permits: Semaphore,
    /// Pays for the hedges of lookups to idle nodes. Other shards cannot drain it.
    reserve: AtomicU32,
}

impl HedgePolicy {
    pub fn new(class: RequestClass) -> Self {
        let (min_delay, max_timely_delay) = match class.is_lookup() {
            true => (MIN_LOOKUP_DELAY, MAX_TIMELY_DELAY),
            false => (MIN_SCAN_OR_WRITE_DELAY, MAX_TIMEOUT),
        };
        Self {
            delay: AdaptiveTimeout::new(min_delay),
            max_timely_delay,
            last_success_time: Timestamp::new(),
            permits: Semaphore::new(MAX_HEDGED_CALL_COUNT),
            reserve: AtomicU32::new(0),
        }
    }

    /// Returns how long an attempt runs alone.
    pub fn get_hedge_delay(&self) -> Duration {
        let max_delay = (self.delay.get_mean() * MIN_MEAN_MULTIPLE).max(self.max_timely_delay);
        self.delay.get_timeout().min(max_delay)
    }

    /// Returns how long the attempt of a lookup runs alone if another replica's node is idle.
    pub fn get_early_hedge_delay(&self) -> Duration {
        (self.delay.get_mean() * MIN_MEAN_MULTIPLE).max(MIN_EARLY_DELAY)
    }

    /// Adds the share of one successful call to the reserve.
    pub fn refill_reserve(&self) {
        let add_share = |balance| (balance < MAX_RESERVE).then_some(balance + 1);
        _ = self.reserve.try_update(Relaxed, Relaxed, add_share);
    }

    /// Returns whether the reserve has paid for a hedge.
    pub fn try_withdraw_from_reserve(&self) -> bool {
        let subtract_cost = |balance: u32| balance.checked_sub(RESERVE_HEDGE_COST);
        (self.reserve.try_update(Relaxed, Relaxed, subtract_cost)).is_ok()
    }

    /// Waits until a call may run several attempts at once, or further rounds of attempts.
    pub async fn acquire_permit(&self) -> SemaphorePermit<'_> {
        self.permits
            .acquire()
            .await
            .expect("the semaphore is never closed")
    }
}
