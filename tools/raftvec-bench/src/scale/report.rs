//! The figures of a `scale` run, over all of its load generators.

use std::time::Duration;

use raftvec_harness::{
    LatencySummary, MigrationProgress, Verdict, check_query_failures, check_query_latency,
    check_writes,
};
use serde::Serialize;

use super::Scale;
use super::outage_figures::{OutageFigures, summarize_outages};
use super::trace::Stage;
use super::trace_set::{ShardLatency, TraceSet};
use super::usage::Usage;

#[derive(Serialize)]
pub struct ScaleReport<'a> {
    scenario: &'static str,
    valid: bool,
    failed_conditions: Vec<String>,
    /// Of the slowest node in any outage.
    time_to_serve_s: Option<f64>,
    rows_per_s: f64,
    options: &'a Scale,
    check: Verdict,
    migration: MigrationProgress,
    idle: &'a Option<Usage>,
    stages: Vec<StageFigures<'a>>,
    outages: Vec<OutageFigures>,
    pub timeline: Vec<TimelineSample>,
}

impl<'a> ScaleReport<'a> {
    pub fn new(traces: &'a TraceSet) -> Self {
        let (first, outages) = (traces.get_first(), summarize_outages(traces));
        let mut report = Self {
            scenario: "scale",
            valid: false,
            failed_conditions: Vec::new(),
            time_to_serve_s: outages
                .iter()
                .filter_map(|outage| outage.time_to_serve_s)
                .reduce(f64::max),
            rows_per_s: first.options.rows as f64 / first.load_duration.as_secs_f64(),
            options: &first.options,
            check: first.check.clone(),
            migration: first.migration,
            idle: &first.idle,
            stages: first
                .stages
                .iter()
                .map(|stage| StageFigures::new(traces, stage))
                .collect(),
            outages,
            timeline: build_timeline(traces),
        };
        for trace in &traces.list_traces()[1..] {
            report.check.merge(&trace.check);
            report.migration.backfilled_row_count += trace.migration.backfilled_row_count;
            report.migration.migrated_tenant_count += trace.migration.migrated_tenant_count;
        }
        report.failed_conditions = report.list_failed_conditions();
        report.valid = report.failed_conditions.is_empty();
        report
    }

    /// Query rates after the first may overload the cluster.
    fn list_failed_conditions(&self) -> Vec<String> {
        let end_s = self
            .stages
            .get(1)
            .map_or(f64::MAX, |stage| stage.started_at_s);
        let outages = self.outages.iter();
        let outages = Vec::from_iter(outages.filter(|outage| outage.failed_at_s < end_s));
        let mut conditions = self.check.list_failed_conditions();
        for outage in outages.iter().filter(|outage| outage.has_kept_majorities) {
            let shards = [&outage.slowest_shard_while_down, &outage.slowest_shard];
            conditions.extend(check_period(
                outage.failed_at_s,
                &shards,
                &outage.queries,
                &outage.writes,
            ));
        }
        if let Some(stage) = self.stages.first().filter(|_| outages.is_empty()) {
            let shards = [&stage.slowest_shard];
            conditions.extend(check_period(
                stage.started_at_s,
                &shards,
                &stage.queries,
                &stage.writes,
            ));
        }
        conditions
    }
}

/// Describes each condition that does not hold in the outage or stage that began at `time_s`.
fn check_period(
    time_s: f64,
    slowest_shards: &[&Option<ShardLatency>],
    queries: &LatencySummary,
    writes: &LatencySummary,
) -> Vec<String> {
    let name = &format!("the period from {time_s:.0} s");
    let latencies = slowest_shards.iter().copied().flatten().map(|shard| {
        let name = format!("shard {} in {name}", shard.shard_index);
        check_query_latency(&name, &shard.queries)
    });
    let failures = [
        check_query_failures(name, queries),
        check_writes(name, writes),
    ];
    latencies.chain(failures).flatten().collect()
}

#[derive(Serialize)]
struct StageFigures<'a> {
    query_rate: u32,
    started_at_s: f64,
    queries: LatencySummary,
    writes: LatencySummary,
    slowest_shard: Option<ShardLatency>,
    usage: &'a Option<Usage>,
}

impl<'a> StageFigures<'a> {
    fn new(traces: &TraceSet, stage: &'a Stage) -> Self {
        // The last second may also have requests of the next stage.
        let window = stage.window.start..Duration::from_secs(stage.window.end.as_secs());
        Self {
            query_rate: stage.query_rate,
            started_at_s: traces.get_offset_s(window.start),
            queries: traces.summarize_queries(&window),
            writes: traces.summarize_writes(&window),
            slowest_shard: traces.find_slowest_shard(&window, |_| true),
            usage: &stage.usage,
        }
    }
}

/// One second of the run.
#[derive(Serialize)]
pub struct TimelineSample {
    time_s: f64,
    unix_time_s: u64,
    queries: LatencySummary,
    transferred_bytes: u64,
}

fn build_timeline(traces: &TraceSet) -> Vec<TimelineSample> {
    let samples = traces
        .get_first()
        .seconds
        .iter()
        .map(|(&unix_time_s, second)| {
            let time = Duration::from_secs(unix_time_s);
            TimelineSample {
                time_s: traces.get_offset_s(time),
                unix_time_s,
                queries: traces.summarize_queries(&(time..time + Duration::from_secs(1))),
                transferred_bytes: second.transferred_bytes,
            }
        });
    samples.collect()
}
