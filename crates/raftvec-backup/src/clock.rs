//! The time that names and expires recovery points. No single wall clock decides it (journal 3404).

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use jiff::{SignedDuration, Timestamp};
use parking_lot::Mutex;

/// Clocks that differ by less agree. It covers a sample's delay, and the bucket's whole seconds.
pub(crate) const CLOCK_TOLERANCE: SignedDuration = SignedDuration::from_secs(2);

/// A reading of some wall clock, which the monotonic clock extrapolates.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    time: Timestamp,
    instant: Instant,
    /// This machine's wall clock at `instant`.
    local_time: Timestamp,
}

impl ClockSample {
    /// The longest round trip that gives a sample.
    pub const MAX_DELAY: Duration = Duration::from_secs(1);

    /// Takes the `time` in the response to a request that was sent at `request_instant`. Returns
    /// `None` after [`Self::MAX_DELAY`].
    pub fn from_response(time: Timestamp, request_instant: Instant) -> Option<Self> {
        let local = Self::read_local_clock();
        (local.instant - request_instant <= Self::MAX_DELAY).then_some(Self { time, ..local })
    }

    fn read_local_clock() -> Self {
        let (instant, time) = (Instant::now(), Timestamp::now());
        Self {
            time,
            instant,
            local_time: time,
        }
    }

    /// Returns the sampled clock's time at `instant`.
    pub(crate) fn extrapolate_time(&self, instant: Instant) -> Timestamp {
        self.time + instant.saturating_duration_since(self.instant)
    }

    /// A step of the local clock looks like a suspension, which the monotonic clock does not count.
    fn precedes_step(&self, now: &Self) -> bool {
        let expected_time = self.local_time + now.instant.saturating_duration_since(self.instant);
        now.local_time.duration_since(expected_time).abs() > CLOCK_TOLERANCE
    }
}

/// This machine's wall clock, unless most other clocks contradict it.
pub struct ClusterClock {
    start: ClockSample,
    peers: Mutex<Vec<ClockSample>>,
}

impl Default for ClusterClock {
    fn default() -> Self {
        Self {
            start: ClockSample::read_local_clock(),
            peers: Mutex::default(),
        }
    }
}

impl ClusterClock {
    /// Replaces the samples of the other nodes' clocks.
    pub fn set_peer_samples(&self, samples: Vec<ClockSample>) {
        *self.peers.lock() = samples;
    }

    /// Returns the current time. After a step of the local clock, it fails until the next
    /// [`Self::set_peer_samples`].
    pub fn get_time(&self, bucket: Option<ClockSample>) -> Result<Timestamp> {
        self.select_time(ClockSample::read_local_clock(), bucket)
    }

    fn select_time(&self, now: ClockSample, bucket: Option<ClockSample>) -> Result<Timestamp> {
        let mut samples = self.peers.lock().clone();
        ensure!(
            !samples.iter().any(|sample| sample.precedes_step(&now)),
            "the node's clock has just changed by over {CLOCK_TOLERANCE:#}"
        );
        samples.extend(bucket.filter(|sample| !sample.precedes_step(&now)));
        // A majority needs three clocks.
        if samples.len() < 2 {
            samples.push(self.start);
        }
        samples.push(now);
        let mut times =
            Vec::from_iter((samples.iter()).map(|sample| sample.extrapolate_time(now.instant)));
        times.sort_unstable();
        let median = (now.time).clamp(times[(times.len() - 1) / 2], times[times.len() / 2]);
        let agrees = now.time.duration_since(median).abs() <= CLOCK_TOLERANCE;
        Ok(if agrees { now.time } else { median })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes each clock's error in seconds, and returns that of the result.
    fn compute_error_s(start: i64, local: i64, peers: &[i64], bucket: Option<i64>) -> Option<i64> {
        let (instant, true_time) = (Instant::now(), Timestamp::from_second(1 << 30).unwrap());
        let create_sample = |error_s, local_error_s| ClockSample {
            time: true_time + SignedDuration::from_secs(error_s),
            instant,
            local_time: true_time + SignedDuration::from_secs(local_error_s),
        };
        let clock = ClusterClock {
            start: create_sample(start, start),
            peers: Vec::from_iter(peers.iter().map(|&peer| create_sample(peer, local))).into(),
        };
        let bucket = bucket.map(|error_s| create_sample(error_s, local));
        let time = clock.select_time(create_sample(local, local), bucket);
        Some(time.ok()?.duration_since(true_time).as_secs())
    }

    #[test]
    fn one_wrong_clock_does_not_change_the_time() {
        for wrong in [-600, 600, 1_000_000] {
            for (start, local, peers, bucket) in [
                (0, wrong, &[0, 0][..], Some(0)),
                (wrong, wrong, &[0, 0], None),
                (wrong, wrong, &[0], Some(0)),
                (0, wrong, &[], Some(0)),
                (wrong, 0, &[], Some(0)),
                (0, 0, &[wrong, 0], Some(0)),
                (0, 0, &[wrong], None),
                (0, 0, &[0, 0], Some(wrong)),
                (0, 0, &[], Some(wrong)),
            ] {
                assert_eq!(
                    compute_error_s(start, local, peers, bucket),
                    Some(0),
                    "start={start} local={local} peers={peers:?} bucket={bucket:?}"
                );
            }
        }
        assert_eq!(compute_error_s(1, 1, &[0, 0], Some(0)), Some(1));
    }

    #[test]
    fn samples_from_before_a_suspension_do_not_outvote_the_local_clock() {
        let clock = ClusterClock::default();
        clock.set_peer_samples(vec![clock.start; 2]);
        let time = clock.start.time + SignedDuration::from_mins(10);
        let now = ClockSample {
            time,
            local_time: time,
            ..clock.start
        };
        assert!(clock.select_time(now, Some(clock.start)).is_err());
        clock.set_peer_samples(vec![now; 2]);
        assert_eq!(clock.select_time(now, Some(clock.start)).unwrap(), time);
    }
}
