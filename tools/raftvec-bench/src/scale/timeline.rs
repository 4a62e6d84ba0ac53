//! The requests and events of a run by second, and their figures over a window of Unix time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use raftvec_harness::{LatencySummary, MigrationProgress, RequestSample};
use serde::{Deserialize, Serialize};

use super::histogram::Histogram;
use super::monitor::NodeReturn;

/// A window includes each second that it overlaps.
#[derive(Default, Serialize, Deserialize)]
pub struct Timeline {
    pub seconds: BTreeMap<u64, Second>,
    pub returns: Vec<NodeReturn>,
    /// When the first load generator had no more rows to backfill.
    pub migration_ended_at: Option<Duration>,
}

/// The requests that were scheduled in one second, and the events in it.
#[derive(Default, Serialize, Deserialize)]
pub struct Second {
    pub queries: Histogram,
    /// A query counts for each shard that its tenant has when the timeline is collected.
    shard_queries: BTreeMap<u32, Histogram>,
    /// How much later than scheduled the queries were sent.
    send_lags: Histogram,
    pub writes: Histogram,
    /// Snapshot bytes that all nodes received.
    pub transferred_bytes: u64,
    pub migration: MigrationProgress,
}

impl Second {
    pub fn record_query(&mut self, sample: &RequestSample, shard_indexes: &[u32]) {
        self.queries.record(sample);
        self.send_lags.record_duration(sample.send_lag);
        for &shard in shard_indexes {
            self.shard_queries.entry(shard).or_default().record(sample);
        }
    }
}

/// The queries that read one shard.
#[derive(Serialize)]
pub struct ShardLatency {
    pub shard_index: u32,
    pub queries: LatencySummary,
}

#[derive(Serialize)]
pub struct WindowFigures {
    pub started_at_s: f64,
    pub queries: LatencySummary,
    pub writes: LatencySummary,
    pub slowest_shard: Option<ShardLatency>,
    /// Queries that were answered within 50 ms.
    pub goodput_per_s: f64,
    /// The part of the query latency that passed in the load generator, before the send.
    pub send_lag_p99_ms: f64,
    /// Absent once the migration has ended.
    pub backfill_rows_per_s: Option<f64>,
}

/// Ends `window` before its last second, unless that is complete.
fn truncate_window(window: &Range<Duration>) -> Range<Duration> {
    Duration::from_secs(window.start.as_secs())..Duration::from_secs(window.end.as_secs())
}

impl Timeline {
    pub fn get_second_mut(&mut self, time: Duration) -> &mut Second {
        self.seconds.entry(time.as_secs()).or_default()
    }

    /// Adds the requests of another load generator. Each observes the events of all nodes.
    pub fn merge(&mut self, other: &Self) {
        for (&key, added) in &other.seconds {
            let second = self.seconds.entry(key).or_default();
            second.queries.merge(&added.queries);
            second.send_lags.merge(&added.send_lags);
            second.writes.merge(&added.writes);
            second.migration += added.migration;
            for (&shard, queries) in &added.shard_queries {
                second
                    .shard_queries
                    .entry(shard)
                    .or_default()
                    .merge(queries);
            }
        }
        let end_times = [self.migration_ended_at, other.migration_ended_at];
        self.migration_ended_at = end_times.into_iter().flatten().min();
    }

    /// Converts a time to seconds since the first one of the run.
    pub fn get_offset_s(&self, time: Duration) -> f64 {
        time.as_secs_f64() - self.seconds.keys().next().copied().unwrap_or(0) as f64
    }

    pub fn iter_seconds(&self, window: &Range<Duration>) -> impl Iterator<Item = &Second> {
        let start = window.start.as_secs();
        let end = start.max(window.end.as_secs_f64().ceil() as u64);
        self.seconds.range(start..end).map(|(_, second)| second)
    }

    fn sum_histograms(
        &self,
        window: &Range<Duration>,
        select: fn(&Second) -> &Histogram,
    ) -> Histogram {
        self.iter_seconds(window).map(select).collect()
    }

    pub fn summarize_queries(&self, window: &Range<Duration>) -> LatencySummary {
        self.sum_histograms(window, |second| &second.queries)
            .summarize()
    }

    pub fn summarize_writes(&self, window: &Range<Duration>) -> LatencySummary {
        self.sum_histograms(window, |second| &second.writes)
            .summarize()
    }

    pub fn find_slowest_shard(&self, window: &Range<Duration>) -> Option<ShardLatency> {
        let mut shards = BTreeMap::<u32, Histogram>::new();
        for (&shard, queries) in self
            .iter_seconds(window)
            .flat_map(|second| &second.shard_queries)
        {
            shards.entry(shard).or_default().merge(queries);
        }
        let latencies = shards
            .into_iter()
            .map(|(shard_index, queries)| ShardLatency {
                shard_index,
                queries: queries.summarize(),
            });
        latencies.max_by(|left, right| left.queries.p99_ms.total_cmp(&right.queries.p99_ms))
    }

    /// Returns `None` if the migration ended before the window did, or that has no whole second.
    pub fn compute_backfill_rate(&self, window: &Range<Duration>) -> Option<f64> {
        let window = truncate_window(window);
        let seconds = self.iter_seconds(&window);
        let row_counts = seconds.map(|second| second.migration.backfilled_row_count);
        (!window.is_empty() && self.migration_ended_at.is_none_or(|time| time > window.end))
            .then(|| row_counts.sum::<u64>() as f64 / (window.end - window.start).as_secs_f64())
    }

    /// An incomplete last second is left out, because it may have requests of the next window.
    pub fn summarize_window(&self, window: &Range<Duration>) -> WindowFigures {
        let started_at_s = self.get_offset_s(window.start);
        let window = &truncate_window(window);
        let queries = self.sum_histograms(window, |second| &second.queries);
        let send_lags = self.sum_histograms(window, |second| &second.send_lags);
        let duration_s = (window.end - window.start).as_secs_f64().max(1.0);
        WindowFigures {
            started_at_s,
            goodput_per_s: queries.count_timely_requests() as f64 / duration_s,
            queries: queries.summarize(),
            writes: self.summarize_writes(window),
            slowest_shard: self.find_slowest_shard(window),
            send_lag_p99_ms: send_lags.summarize().p99_ms,
            backfill_rows_per_s: self.compute_backfill_rate(window),
        }
    }
}
