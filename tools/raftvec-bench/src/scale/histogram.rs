//! Latencies in a form that several load generators can add up.

use std::collections::BTreeMap;
use std::time::Duration;

use raftvec_harness::{LatencySummary, MAX_QUERY_P99_MS, RequestSample};
use serde::{Deserialize, Serialize};

/// Latencies are rounded up to whole milliseconds, and to two significant digits.
#[derive(Default, Serialize, Deserialize)]
pub struct Histogram {
    /// Requests by their latency in milliseconds.
    counts: BTreeMap<u64, usize>,
    /// The number of failed requests, and the error of one.
    #[serde(skip_serializing_if = "Option::is_none")]
    failures: Option<(usize, String)>,
}

impl Histogram {
    pub fn record(&mut self, sample: &RequestSample) {
        self.record_duration(sample.latency);
        if let Some(error) = sample.error {
            self.add_failures(1, error);
        }
    }

    pub fn record_duration(&mut self, duration: Duration) {
        let latency_ms = duration.as_micros().div_ceil(1_000).max(1) as u64;
        let step = 10_u64.pow(latency_ms.ilog10().saturating_sub(1));
        *self
            .counts
            .entry(latency_ms.next_multiple_of(step))
            .or_default() += 1;
    }

    /// Counts the requests that succeeded within [`MAX_QUERY_P99_MS`].
    pub fn count_timely_requests(&self) -> usize {
        let buckets = self.counts.range(..=MAX_QUERY_P99_MS as u64);
        buckets.map(|(_, count)| count).sum()
    }

    pub fn merge(&mut self, other: &Self) {
        for (&latency_ms, count) in &other.counts {
            *self.counts.entry(latency_ms).or_default() += count;
        }
        if let Some((count, error)) = &other.failures {
            self.add_failures(*count, error);
        }
    }

    fn add_failures(&mut self, count: usize, error: &str) {
        self.failures.get_or_insert_with(|| (0, error.to_owned())).0 += count;
    }

    pub fn summarize(&self) -> LatencySummary {
        let request_count: usize = self.counts.values().sum();
        let get_percentile_ms = |percent: usize| {
            let (rank, mut cumulative_count) = ((request_count * percent).div_ceil(100), 0);
            let bucket = self.counts.iter().find(|&(_, count)| {
                cumulative_count += count;
                cumulative_count >= rank
            });
            bucket.map_or(0.0, |(&latency_ms, _)| latency_ms as f64)
        };
        let (failed_count, first_error) = self.failures.clone().unzip();
        LatencySummary {
            request_count,
            failed_count: failed_count.unwrap_or(0),
            first_error,
            p50_ms: get_percentile_ms(50),
            p99_ms: get_percentile_ms(99),
            max_ms: get_percentile_ms(100),
        }
    }
}

impl<'a> FromIterator<&'a Self> for Histogram {
    fn from_iter<I: IntoIterator<Item = &'a Self>>(histograms: I) -> Self {
        let mut total = Self::default();
        histograms
            .into_iter()
            .for_each(|histogram| total.merge(histogram));
        total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_cover_all_requests_and_round_up() {
        let mut histograms = [Histogram::default(), Histogram::default()];
        let mut record = |index: usize, latency_us, error| {
            histograms[index].record(&RequestSample {
                tenant: 0,
                scheduled_at: Duration::ZERO,
                send_lag: Duration::ZERO,
                latency: Duration::from_micros(latency_us),
                error,
            });
        };
        (0..98).for_each(|_| record(0, 2_001, None));
        record(1, 49_100, None);
        record(1, 10_000_001, Some("unavailable"));
        let summary = Histogram::from_iter(&histograms).summarize();
        assert_eq!((summary.request_count, summary.failed_count), (100, 1));
        assert_eq!(
            [summary.p50_ms, summary.p99_ms, summary.max_ms],
            [3.0, 50.0, 11_000.0]
        );
    }
}
