//! The figures of a `scale` run. Counts cover this load generator's tenants.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use raftvec_harness::{LatencySummary, MAX_QUERY_P99_MS, MigrationProgress, Verdict};
use serde::Serialize;

use super::Scale;
use super::monitor::{Monitor, NodeReturn};
use super::usage::Usage;

#[derive(Serialize)]
pub struct ScaleReport {
    pub scenario: &'static str,
    pub valid: bool,
    pub failed_conditions: Vec<String>,
    /// Of the slowest node in any outage.
    pub time_to_serve_s: Option<f64>,
    pub rows_per_s: f64,
    pub options: Scale,
    pub check: Verdict,
    pub migration: MigrationProgress,
    pub idle: Option<Usage>,
    pub stages: Vec<Stage>,
    pub outages: Vec<OutageFigures>,
    pub timeline: Vec<TimelineSample>,
}

impl ScaleReport {
    /// Sets `valid` and `failed_conditions`. Query rates after the first may overload the cluster.
    pub fn check_conditions(&mut self) {
        self.failed_conditions = self.check.list_failed_conditions();
        let outages = self
            .outages
            .iter()
            .filter(|outage| outage.has_kept_majorities);
        let latencies = outages.map(|outage| (outage.failed_at_s, &outage.slowest_shard));
        let stage = self.stages.first().filter(|_| self.outages.is_empty());
        for (time_s, shard) in
            latencies.chain(stage.map(|stage| (stage.started_at_s, &stage.slowest_shard)))
        {
            if let Some(ShardLatency {
                shard_index,
                queries,
            }) = shard
                && queries.p99_ms >= MAX_QUERY_P99_MS
            {
                self.failed_conditions.push(format!(
                    "query_p99: shard {shard_index} has {} ms after {time_s:.0} s, the limit is {MAX_QUERY_P99_MS} ms",
                    queries.p99_ms
                ));
            }
        }
        self.valid = self.failed_conditions.is_empty();
    }
}

/// The queries that read one shard.
#[derive(Serialize)]
struct ShardLatency {
    shard_index: u32,
    queries: LatencySummary,
}

fn find_slowest_shard(
    monitor: &Monitor,
    window: &Range<Duration>,
    is_included: impl Fn(u32) -> bool,
) -> Option<ShardLatency> {
    let list_shards = |tenant, _| monitor.database.get_tenant_shards(tenant).iter().copied();
    let shards = monitor
        .workload
        .summarize_query_groups(window, list_shards)
        .into_iter();
    shards
        .filter(|&(shard_index, _)| is_included(shard_index))
        .map(|(shard_index, queries)| ShardLatency {
            shard_index,
            queries,
        })
        .max_by(|left, right| left.queries.p99_ms.total_cmp(&right.queries.p99_ms))
}

/// The time at one query rate.
#[derive(Serialize)]
pub struct Stage {
    query_rate: u32,
    started_at_s: f64,
    queries: LatencySummary,
    writes: LatencySummary,
    slowest_shard: Option<ShardLatency>,
    usage: Option<Usage>,
}

impl Stage {
    pub fn new(
        monitor: &Monitor,
        query_rate: u32,
        window: &Range<Duration>,
        usage: Option<Usage>,
    ) -> Self {
        Self {
            query_rate,
            started_at_s: window.start.as_secs_f64(),
            queries: monitor.workload.summarize_queries(window),
            writes: monitor.workload.summarize_writes(window),
            slowest_shard: find_slowest_shard(monitor, window, |_| true),
            usage,
        }
    }
}

/// Nodes that failed at overlapping times.
#[derive(Serialize)]
pub struct OutageFigures {
    failed_at_s: f64,
    node_count: usize,
    /// No shard lost more than one replica. Otherwise the latency limit does not apply.
    has_kept_majorities: bool,
    /// Of the slowest node. Absent if no process restarted.
    pub time_to_serve_s: Option<f64>,
    transferred_bytes: u64,
    /// Among the affected shards, from the first return until the end of the observation.
    slowest_shard: Option<ShardLatency>,
    /// Among the affected shards, from the failure until the first return.
    slowest_shard_while_down: Option<ShardLatency>,
    /// From the failure until the end of the observation.
    queries: LatencySummary,
    writes: LatencySummary,
}

pub fn summarize_outages(monitor: &Monitor) -> Vec<OutageFigures> {
    let mut returns = monitor.observations.read().returns.clone();
    returns.sort_by_key(|event| event.failed_at);
    let mut served_at = Duration::ZERO;
    let outages = returns.chunk_by(move |earlier, later| {
        served_at = served_at.max(earlier.served_at);
        later.failed_at < served_at
    });
    outages
        .map(|returns| summarize_outage(monitor, returns))
        .collect()
}

/// `returns` is not empty, and is sorted by the time of failure.
fn summarize_outage(monitor: &Monitor, returns: &[NodeReturn]) -> OutageFigures {
    let (failed_at, mut returned_at, mut served_at) =
        (returns[0].failed_at, Duration::MAX, Duration::ZERO);
    let (mut failed_replicas, mut has_kept_majorities) = (BTreeMap::new(), true);
    for event in returns {
        returned_at = returned_at.min(event.started_at.unwrap_or(event.served_at));
        served_at = served_at.max(event.served_at);
        for (shard, replica_index) in monitor.database.list_node_replicas(event.node_index) {
            has_kept_majorities &=
                *failed_replicas.entry(shard).or_insert(replica_index) == replica_index;
        }
    }
    let is_affected = |shard| failed_replicas.contains_key(&shard);
    let ended_at = served_at + monitor.observation_time;
    let times_to_serve = returns
        .iter()
        .filter_map(|event| Some(event.served_at - event.started_at?));
    OutageFigures {
        failed_at_s: failed_at.as_secs_f64(),
        node_count: returns.len(),
        has_kept_majorities,
        time_to_serve_s: times_to_serve.max().map(|time| time.as_secs_f64()),
        transferred_bytes: returns.iter().map(|event| event.transferred_bytes).sum(),
        slowest_shard: find_slowest_shard(monitor, &(returned_at..ended_at), is_affected),
        slowest_shard_while_down: find_slowest_shard(
            monitor,
            &(failed_at..returned_at),
            is_affected,
        ),
        queries: monitor.workload.summarize_queries(&(failed_at..ended_at)),
        writes: monitor.workload.summarize_writes(&(failed_at..ended_at)),
    }
}

/// One second of the run.
#[derive(Serialize)]
pub struct TimelineSample {
    time_s: u64,
    /// Aligns the timelines of several load generators.
    unix_time_s: f64,
    queries: LatencySummary,
    transferred_bytes: u64,
}

pub fn build_timeline(monitor: &Monitor, window: Range<Duration>) -> Vec<TimelineSample> {
    let origin = SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .saturating_sub(monitor.workload.get_time());
    let seconds = monitor
        .workload
        .summarize_query_groups(&window, |_, time| [time.as_secs()]);
    let transfers = &monitor.observations.read().transferred_bytes;
    let samples = seconds.into_iter().map(|(time_s, queries)| TimelineSample {
        time_s,
        unix_time_s: origin.as_secs_f64() + time_s as f64,
        queries,
        transferred_bytes: transfers.get(&time_s).copied().unwrap_or(0),
    });
    samples.collect()
}
