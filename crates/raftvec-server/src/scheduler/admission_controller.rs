//! Finds the share of an overloaded flow's reads that keeps its queue short.
//!
//! This is a proportional-integral controller on the queue's delay, like PIE (RFC 8033). It acts on
//! the logarithm of the share, so its gains hold for any excess. See journal/1471-admission.md.

use std::time::{Duration, Instant};

use raftvec_api::limits::MAX_ADMISSION_RANK;

/// A linearizable read waits twice, and a query waits for the slowest of its shards.
const TARGET_DELAY: Duration = Duration::from_millis(8);
/// A read that has waited longer is refused, because its answer would miss the latency target.
pub const MAX_DELAY: Duration = Duration::from_millis(30);
/// For each second of excess delay.
const PROPORTIONAL_GAIN: f64 = 20.0;
/// For each second of excess delay and each second.
const INTEGRAL_GAIN: f64 = 250.0;
/// A router raises a limit gradually, so a lower one would outlast the overload by over a second.
const MIN_SHARE: f64 = 1.0 / 128.0;
/// Routers learn of a lower limit one round trip late. Their reads may have done work on other shards.
const LIMIT_TOLERANCE: f64 = 1.25;
/// The overload has ended once the queue has been nearly empty for this long, or the limit refuses
/// almost nothing. A busy node exceeds the target in every second, so single delays do not count.
const IDLE_TIMEOUT: Duration = Duration::from_millis(300);
const MIN_INTEGRAL: f64 = 0.05;
/// Without a greater rank, the routers follow some node's limit. This node then runs near its capacity,
/// where its delay would drift upward without a controller.
const MIN_UNLIMITED_RANK: u32 = MAX_ADMISSION_RANK / 10 * 9;
/// With fewer arrivals, their ranks are all below that too often by chance.
const MIN_RANK_SAMPLE_COUNT: u32 = 128;
/// A delay that lasts this long is not due to a pause or a burst.
const MIN_STANDING_DURATION: Duration = Duration::from_millis(250);

/// The arrivals of a flow without a controller, since its delay has exceeded [`MAX_DELAY`].
pub struct LatePeriod {
    start_time: Instant,
    arrival_count: u32,
    max_rank: u32,
}

impl LatePeriod {
    pub fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            arrival_count: 0,
            max_rank: 0,
        }
    }

    /// Returns whether the delay has lasted while this node limits another flow, or another node this one.
    pub fn record_arrival(&mut self, now: Instant, rank: u32, is_node_overloaded: bool) -> bool {
        self.arrival_count = self.arrival_count.saturating_add(1);
        self.max_rank = self.max_rank.max(rank);
        if now - self.start_time < MIN_STANDING_DURATION
            || (self.arrival_count < MIN_RANK_SAMPLE_COUNT && !is_node_overloaded)
        {
            return false;
        }
        let is_limited = std::mem::replace(self, Self::new(now)).max_rank < MIN_UNLIMITED_RANK;
        is_node_overloaded || is_limited
    }
}

pub struct AdmissionController {
    integral: f64,
    admitted_share: f64,
    update_time: Instant,
    /// The start of the current [`IDLE_TIMEOUT`], and the integral at that time.
    window_start: (Instant, f64),
    /// Of the arrivals since then.
    max_rank: u32,
}

impl AdmissionController {
    /// `excess_ratio` is a lower bound on the flow's load over the capacity.
    pub fn new(now: Instant, excess_ratio: f64) -> Self {
        let admitted_share = excess_ratio.recip().clamp(MIN_SHARE, 1.0);
        let integral = -admitted_share.ln();
        Self {
            integral,
            admitted_share,
            update_time: now,
            window_start: (now, integral),
            max_rank: 0,
        }
    }

    /// Records the arrival of a job, and the wait of the flow's oldest one.
    pub fn record_arrival(&mut self, now: Instant, rank: u32, delay: Duration) {
        self.max_rank = self.max_rank.max(rank);
        let mut interval = now - self.update_time;
        self.update_time = self.update_time.max(now);
        if delay > TARGET_DELAY {
            interval = interval.min(delay - TARGET_DELAY);
        }
        let excess_s = delay.min(MAX_DELAY).as_secs_f64() - TARGET_DELAY.as_secs_f64();
        let increase = INTEGRAL_GAIN * excess_s * interval.as_secs_f64();
        self.integral = (self.integral + increase).clamp(0.0, -MIN_SHARE.ln());
        self.admitted_share = (-self.integral - PROPORTIONAL_GAIN * excess_s).exp();
    }

    pub fn admits(&self, rank: u32) -> bool {
        f64::from(rank) <= f64::from(self.get_limit()) * LIMIT_TOLERANCE
    }

    /// Returns the `admission_limit` for routers, which is never 0.
    pub fn get_limit(&self) -> u32 {
        let limit = self.admitted_share * f64::from(MAX_ADMISSION_RANK);
        (limit as u32).clamp(1, MAX_ADMISSION_RANK)
    }

    /// Returns whether the limit is still needed. Call it several times in each [`IDLE_TIMEOUT`].
    pub fn check_overload(&mut self, now: Instant) -> bool {
        let (start_time, start_integral) = self.window_start;
        if now - start_time < IDLE_TIMEOUT {
            return true;
        }
        let max_decrease = INTEGRAL_GAIN * TARGET_DELAY.as_secs_f64() * IDLE_TIMEOUT.as_secs_f64();
        let is_idle =
            self.update_time < start_time || start_integral - self.integral > max_decrease * 0.8;
        self.window_start = (now, self.integral);
        let is_limited = std::mem::take(&mut self.max_rank) < MIN_UNLIMITED_RANK;
        !is_idle && (self.integral > MIN_INTEGRAL || is_limited)
    }
}
