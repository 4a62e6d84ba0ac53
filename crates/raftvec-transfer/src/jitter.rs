//! Estimation of how much the round-trip time varies from one probe to the next.
//!
//! A queue that windows keep filled changes by a small share of its length between two probes. The
//! wait for an oversubscribed core changes by about its whole length. See journal 123.

use std::time::Duration;

/// The median of this many differences ignores single stalls, and follows a change within 8 probes.
const SAMPLE_COUNT: usize = 15;

pub(crate) struct JitterEstimator {
    last_round_trip: Duration,
    /// Between successive round-trip times, the newest first.
    differences: [Duration; SAMPLE_COUNT],
}

impl JitterEstimator {
    pub const INITIAL: Self = Self {
        last_round_trip: Duration::ZERO,
        differences: [Duration::ZERO; SAMPLE_COUNT],
    };

    pub fn record_probe(&mut self, round_trip: Duration) {
        self.differences.rotate_right(1);
        self.differences[0] = round_trip.abs_diff(self.last_round_trip);
        self.last_round_trip = round_trip;
    }

    /// Returns the median of the recent differences.
    pub fn estimate_jitter(&self) -> Duration {
        let mut differences = self.differences;
        *differences.select_nth_unstable(SAMPLE_COUNT / 2).1
    }
}
