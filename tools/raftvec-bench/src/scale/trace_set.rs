//! The traces of all load generators of one run, and their combined latencies.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_harness::LatencySummary;
use serde::Serialize;

use super::histogram::Histogram;
use super::trace::{Second, Trace};

/// Not empty. A window includes each second that it overlaps.
pub struct TraceSet(Vec<Trace>);

/// The queries that read one shard.
#[derive(Serialize)]
pub struct ShardLatency {
    pub shard_index: u32,
    pub queries: LatencySummary,
}

impl TraceSet {
    /// Fails unless `traces` has each load generator of one run once.
    pub fn new(mut traces: Vec<Trace>) -> Result<Self> {
        ensure!(!traces.is_empty(), "no trace is given");
        traces.sort_by_key(|trace| trace.options.generator_index);
        for (index, Trace { options, .. }) in traces.iter().enumerate() {
            let actual = (
                options.seed,
                options.generator_index,
                options.generator_count,
            );
            let expected = (traces[0].options.seed, index, traces.len());
            ensure!(
                actual == expected,
                "a trace has (seed, generator_index, generator_count)={actual:?}, expected {expected:?}"
            );
        }
        Ok(Self(traces))
    }

    pub fn list_traces(&self) -> &[Trace] {
        &self.0
    }

    /// Every load generator observes all nodes, so one trace describes the cluster's events.
    pub fn get_first(&self) -> &Trace {
        &self.0[0]
    }

    /// Converts a time to seconds since the first one of the run.
    pub fn get_offset_s(&self, time: Duration) -> f64 {
        let first_second = self.get_first().seconds.keys().next();
        time.as_secs_f64() - first_second.copied().unwrap_or(0) as f64
    }

    pub fn iter_seconds(&self, window: &Range<Duration>) -> impl Iterator<Item = &Second> {
        let start = window.start.as_secs();
        let end = start.max(window.end.as_secs_f64().ceil() as u64);
        let seconds = self
            .0
            .iter()
            .flat_map(move |trace| trace.seconds.range(start..end));
        seconds.map(|(_, second)| second)
    }

    pub fn summarize_queries(&self, window: &Range<Duration>) -> LatencySummary {
        Histogram::from_iter(self.iter_seconds(window).map(|second| &second.queries)).summarize()
    }

    pub fn summarize_writes(&self, window: &Range<Duration>) -> LatencySummary {
        Histogram::from_iter(self.iter_seconds(window).map(|second| &second.writes)).summarize()
    }

    pub fn find_slowest_shard(
        &self,
        window: &Range<Duration>,
        is_included: impl Fn(u32) -> bool,
    ) -> Option<ShardLatency> {
        let mut shards = BTreeMap::<u32, Histogram>::new();
        for (&shard, queries) in self
            .iter_seconds(window)
            .flat_map(|second| &second.shard_queries)
        {
            if is_included(shard) {
                shards.entry(shard).or_default().merge(queries);
            }
        }
        let latencies = shards
            .into_iter()
            .map(|(shard_index, queries)| ShardLatency {
                shard_index,
                queries: queries.summarize(),
            });
        latencies.max_by(|left, right| left.queries.p99_ms.total_cmp(&right.queries.p99_ms))
    }
}
