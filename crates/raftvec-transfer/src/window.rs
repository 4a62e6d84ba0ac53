//! Delay-based control of the bytes that may be in flight from one donor. Free of I/O and clocks.
//!
//! The receivers behind one link do not know of each other, but their probes all cross its queue.
//! They therefore decrease their windows together and by the same factor, and increase them
//! sublinearly, which converges to equal shares. See journals 036, 102 and 123.

use std::time::Duration;

use raftvec_snapshot::BLOCK_BYTES;

use crate::jitter::JitterEstimator;

/// The round-trip time above which a path is congested. It is absolute, because a receiver that
/// starts late would mistake the others' queue for propagation delay, and add its own on top.
const TARGET_ROUND_TRIP: Duration = Duration::from_millis(10);
/// On a long path the target is this multiple of the base round-trip time. Its product with
/// [`DECREASE_FACTOR`] is below 1, so each decrease lowers an estimate that included a queue.
const LONG_PATH_FACTOR: f64 = 1.2;
/// On oversubscribed cores the target is this multiple of the jitter. A queue's own jitter is a
/// smaller share of its length than the reciprocal, so a queue cannot sustain a raised target.
const JITTER_FACTOR: u32 = 3;
/// A larger window has the default target again, because its traffic may be what loads the cores.
const MAX_JITTER_WINDOW_BYTES: usize = 256 << 10;
/// A queue delays every probe, whereas a busy CPU delays some. A decrease needs this many in a row.
const LATE_PROBES_PER_DECREASE: usize = 3;
/// Every receiver backs off, so delay that lasts this long is due to distance or to other traffic.
const MAX_CONGESTION_DURATION: Duration = Duration::from_secs(2);
/// A decrease aims at this share of the target.
const DECREASE_FACTOR: f64 = 0.75;
const MIN_DECREASE_FACTOR: f64 = 0.6;
/// The window grows by this share of its size while the queue is below a third of its target.
const IDLE_GROWTH: f64 = 0.5;
/// A queue delays every probe, so the least of this many round-trip times bounds its length.
const IDLE_PROBE_COUNT: usize = 3;
/// Otherwise it grows by this multiple of its square root, times the window's `gain_factor`.
const INCREASE_GAIN: f64 = 8.0;
/// Shares are proportional to the square of the gain.
const URGENT_INCREASE_GAIN: f64 = 4.0 * INCREASE_GAIN;

const MIN_WINDOW_BYTES: usize = 2 << 10;
const INITIAL_WINDOW_BYTES: usize = 8 << 10;
const MAX_WINDOW_BYTES: usize = 16 * BLOCK_BYTES;
/// A window is split into requests of about this size, up to [`MAX_REQUESTS_PER_WINDOW`].
const SMALL_REQUEST_BYTES: usize = 48 << 10;
const MAX_REQUESTS_PER_WINDOW: usize = 8;

/// How much a shard needs the replica that is being fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    Normal,
    /// At most one other replica has the data.
    Urgent,
}

pub(crate) struct CongestionWindow {
    size_bytes: usize,
    /// The delay that backing off has failed to remove. It is zero on a short path.
    base_round_trip: Duration,
    jitter: JitterEstimator,
    /// Of the last data request, including the donor's disk.
    request_latency: Duration,
    /// Since the last probe.
    delivered_bytes: usize,
    /// Of the data requests that have ended since the last probe.
    min_request_latency: Duration,
    /// Increases by one for each window that is delivered without congestion. Jitter can keep a
    /// path from ever appearing idle, and the window must still recover from a spurious decrease.
    gain_factor: f64,
    /// The round-trip times since the last probe that was not late.
    late_round_trips: Vec<Duration>,
    recent_round_trips: [Duration; IDLE_PROBE_COUNT],
}

impl CongestionWindow {
    pub const INITIAL: Self = Self {
        size_bytes: INITIAL_WINDOW_BYTES,
        base_round_trip: Duration::ZERO,
        jitter: JitterEstimator::INITIAL,
        request_latency: Duration::ZERO,
        delivered_bytes: 0,
        min_request_latency: Duration::MAX,
        gain_factor: 1.0,
        late_round_trips: Vec::new(),
        recent_round_trips: [Duration::MAX; IDLE_PROBE_COUNT],
    };

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the most that one request should ask for.
    pub fn get_request_bytes(&self) -> usize {
        let request_count = self.size_bytes.div_ceil(SMALL_REQUEST_BYTES);
        self.size_bytes / request_count.min(MAX_REQUESTS_PER_WINDOW)
    }

    pub fn record_delivery(&mut self, byte_count: usize, latency: Duration) {
        self.request_latency = latency;
        self.min_request_latency = self.min_request_latency.min(latency);
        self.delivered_bytes += byte_count;
    }

    /// `demand` is the priority of a request that has waited for the window since the last probe.
    ///
    /// A probe says nothing about a window that is unused, or whose bytes are still on the donor's
    /// disk. The window therefore grows only under demand, and in proportion to its delivered part.
    pub fn record_probe(&mut self, round_trip: Duration, demand: Option<Priority>) {
        let delivered_bytes = std::mem::take(&mut self.delivered_bytes).min(self.size_bytes);
        self.base_round_trip = self.base_round_trip.min(round_trip);
        self.jitter.record_probe(round_trip);
        self.recent_round_trips.rotate_right(1);
        self.recent_round_trips[0] = round_trip;
        let target = self.compute_target();
        let min_request_latency = std::mem::replace(&mut self.min_request_latency, Duration::MAX);
        // Data crosses the same queue. If it arrived in time, the probe waited behind queries.
        if round_trip > target && min_request_latency > target.mul_f64(DECREASE_FACTOR) {
            return self.record_late_probe(round_trip, target);
        }
        self.late_round_trips.clear();
        let lowest = self
            .recent_round_trips
            .into_iter()
            .fold(round_trip, Duration::min);
        let is_idle =
            lowest.saturating_sub(self.base_round_trip) < (target - self.base_round_trip) / 3;
        let size = self.size_bytes as f64;
        let growth = match demand {
            None => 0.0,
            Some(_) if is_idle => IDLE_GROWTH,
            Some(Priority::Normal) => self.gain_factor * INCREASE_GAIN / size.sqrt(),
            Some(Priority::Urgent) => self.gain_factor * URGENT_INCREASE_GAIN / size.sqrt(),
        };
        let delivered_share = delivered_bytes as f64 / size;
        self.scale_size(1.0 + growth.min(IDLE_GROWTH) * delivered_share);
        if growth < IDLE_GROWTH && !is_idle {
            self.gain_factor += delivered_share;
        }
    }

    /// Returns the round-trip time above which a probe is late.
    fn compute_target(&self) -> Duration {
        let target = TARGET_ROUND_TRIP.max(self.base_round_trip.mul_f64(LONG_PATH_FACTOR));
        if self.size_bytes > MAX_JITTER_WINDOW_BYTES {
            return target;
        }
        target.max(self.jitter.estimate_jitter() * JITTER_FACTOR)
    }

    fn record_late_probe(&mut self, round_trip: Duration, target: Duration) {
        self.late_round_trips.push(round_trip);
        let late = &self.late_round_trips;
        let ([.., recent], []) = late.as_chunks::<LATE_PROBES_PER_DECREASE>() else {
            return;
        };
        self.gain_factor = self.gain_factor.midpoint(1.0);
        let find_lowest =
            |times: &[Duration]| times.iter().copied().fold(round_trip, Duration::min);
        let lowest = find_lowest(recent);
        if late.iter().sum::<Duration>() > MAX_CONGESTION_DURATION {
            self.base_round_trip = find_lowest(late);
            self.late_round_trips.clear();
        }
        // The window is spread evenly over a request's latency, so this share of it is the excess.
        let excess_share = lowest
            .saturating_sub(target.mul_f64(DECREASE_FACTOR))
            .div_duration_f64(self.request_latency.max(lowest));
        self.scale_size(MIN_DECREASE_FACTOR.max(1.0 - excess_share));
    }

    fn scale_size(&mut self, factor: f64) {
        let size_bytes = (self.size_bytes as f64 * factor) as usize;
        self.size_bytes = size_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}
