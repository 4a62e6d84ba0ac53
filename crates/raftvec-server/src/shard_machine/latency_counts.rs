//! The latency distribution of one replica, which its status carries to the dashboard.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use raftvec_api::{REPLICA_REFUSALS, Result};

/// A bucket's upper bound is at most 19% above the durations in it.
const BUCKETS_PER_DOUBLING: f32 = 4.0;
/// The last bound is 2^24 µs, about 17 s.
const BUCKET_COUNT: usize = 97;

pub struct LatencyCounts([AtomicU64; BUCKET_COUNT]);

impl Default for LatencyCounts {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; BUCKET_COUNT])
    }
}

impl LatencyCounts {
    /// Runs `request`, and counts its duration unless it is refused. A cancelled one counts too.
    pub async fn time_request<T>(
        &self,
        collection: &str,
        tenant: &str,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let timer = LatencyTimer {
            counts: self,
            start_time: Instant::now(),
        };
        let result = request.await;
        if result
            .as_ref()
            .is_err_and(|error| REPLICA_REFUSALS.record_error(error, collection, tenant))
        {
            std::mem::forget(timer);
        }
        result
    }

    /// Returns the counts of the non-empty buckets, by upper bound in microseconds.
    pub fn to_map(&self) -> BTreeMap<u32, u64> {
        let mut counts = BTreeMap::new();
        for (index, count) in self.0.iter().enumerate() {
            if let count @ 1.. = count.load(Relaxed) {
                let bound_us = (index as f32 / BUCKETS_PER_DOUBLING).exp2().ceil();
                *counts.entry(bound_us as u32).or_default() += count;
            }
        }
        counts
    }

    fn add_duration(&self, duration: Duration) {
        let index = ((duration.as_secs_f32() * 1e6).log2() * BUCKETS_PER_DOUBLING).ceil() as usize;
        self.0[index.min(BUCKET_COUNT - 1)].fetch_add(1, Relaxed);
    }
}

struct LatencyTimer<'a> {
    counts: &'a LatencyCounts,
    start_time: Instant,
}

impl Drop for LatencyTimer<'_> {
    fn drop(&mut self) {
        self.counts.add_duration(self.start_time.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duration_is_counted_under_the_next_bound() {
        let counts = LatencyCounts::default();
        for duration_us in [0, 900, 1_000, 1_100, u64::MAX] {
            counts.add_duration(Duration::from_micros(duration_us));
        }
        let expected = [(1, 1), (1_024, 2), (1_218, 1), (1 << 24, 1)];
        assert_eq!(counts.to_map(), expected.into());
    }
}
