//! The wait for a thread that a node has reported. See journal/1642-replica-choice.md.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A report that no response renews halves in this time, so that reads reach the node again.
const HALF_LIFE: Duration = Duration::from_millis(50);
/// The means cover about this many reports.
const SAMPLE_COUNT: f32 = 64.0;

/// Every response of the node renews it, whichever shard that is from.
#[derive(Default)]
pub(crate) struct QueueDelay(Mutex<State>);

#[derive(Default)]
struct State {
    last_report: Option<(f32, Instant)>,
    mean_delay_us: f32,
    /// Of this client, at the times of the reports.
    mean_in_flight_count: f32,
}

impl QueueDelay {
    pub fn record_report(&self, delay_us: u32, in_flight_count: u32) {
        let (delay_us, now, mut state) = (delay_us as f32, Instant::now(), self.0.lock());
        state.last_report = Some((delay_us, now));
        state.mean_delay_us += (delay_us - state.mean_delay_us) / SAMPLE_COUNT;
        state.mean_in_flight_count +=
            (in_flight_count as f32 - state.mean_in_flight_count) / SAMPLE_COUNT;
    }

    /// Returns the last report, or the delay that `in_flight_count` requests usually come with if that
    /// is longer. By the report alone, all clients would return to a slow node together, and fill its
    /// queue before the next report.
    pub fn estimate_delay(&self, in_flight_count: u32) -> Duration {
        let state = self.0.lock();
        let Some((delay_us, time)) = state.last_report else {
            return Duration::ZERO;
        };
        let reported_us = delay_us * (-time.elapsed().div_duration_f32(HALF_LIFE)).exp2();
        let usual_us = state.mean_delay_us * in_flight_count as f32 / state.mean_in_flight_count;
        Duration::from_micros(reported_us.max(usual_us) as u64)
    }
}
