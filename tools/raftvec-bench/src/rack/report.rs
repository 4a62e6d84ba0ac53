//! The figures and validity conditions of the `rack` scenario.

use raftvec_harness::{LatencySummary, Verdict, check_query_latency, check_writes};
use serde::Serialize;

use super::Outage;
use crate::options::CommonOptions;

#[derive(Serialize)]
pub struct RackReport {
    scenario: &'static str,
    valid: bool,
    failed_conditions: Vec<String>,
    /// Of the slowest outage.
    time_to_serve_s: f64,
    checked_answer_count: usize,
    options: CommonOptions,
    outages: Vec<OutageFigures>,
}

impl RackReport {
    pub fn new(options: CommonOptions, outages: Vec<OutageFigures>, verdicts: &[Verdict]) -> Self {
        let failed_conditions: Vec<_> = outages
            .iter()
            .flat_map(|outage| outage.failed_conditions.clone())
            .chain(verdicts.iter().flat_map(Verdict::list_failed_conditions))
            .collect();
        let answer_counts = verdicts.iter().map(|verdict| verdict.checked_answer_count);
        Self {
            scenario: "rack",
            valid: failed_conditions.is_empty(),
            failed_conditions,
            time_to_serve_s: find_maximum(outages.iter().map(|outage| outage.time_to_serve_s)),
            checked_answer_count: answer_counts.sum(),
            options,
            outages,
        }
    }
}

/// The link's direction towards the rack.
#[derive(Serialize)]
pub struct LinkUsage {
    pub link_mbit_s: u32,
    /// What the load leaves unused while the rack is down.
    pub spare_bytes_per_s: f64,
    /// All traffic until the last replica serves.
    pub link_bytes: u64,
}

/// One shard, from the start of the rack's processes.
pub struct ShardFigures {
    pub time_to_serve_s: f64,
    pub transferred_bytes: u64,
    /// The float32 bytes of the live rows.
    pub vector_bytes: u64,
    /// Such a shard must refuse linearizable queries, so it has no latency condition.
    pub has_lost_majority: bool,
    pub queries: LatencySummary,
    pub queries_until_serving: LatencySummary,
    pub writes: LatencySummary,
}

/// Latencies are those of the worst shard that kept its majority.
#[derive(Serialize)]
pub struct OutageFigures {
    outage: Outage,
    #[serde(flatten)]
    usage: LinkUsage,
    time_to_serve_s: f64,
    /// Near `time_to_serve_s` if the receivers share the link equally.
    first_time_to_serve_s: f64,
    transferred_bytes: u64,
    /// Replicas that received at least the bytes of their vectors.
    full_transfer_count: usize,
    /// `transferred_bytes` over what the spare bandwidth carries in `time_to_serve_s`.
    spare_bandwidth_utilization: f64,
    query_p50_ms: f64,
    query_p99_ms: f64,
    /// Of the queries before the returning replica serves, all of which cross the link.
    query_p99_until_serving_ms: f64,
    write_p99_ms: f64,
    failed_query_count: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_query_error: Option<String>,
    /// The queries of each shard that lost its majority.
    queries_without_majority: Vec<LatencySummary>,
    #[serde(skip)]
    failed_conditions: Vec<String>,
}

impl OutageFigures {
    pub(super) fn new(outage: Outage, usage: LinkUsage, shards: Vec<ShardFigures>) -> Self {
        let serve_times = shards.iter().map(|shard| shard.time_to_serve_s);
        let time_to_serve_s = find_maximum(serve_times.clone());
        let transferred_bytes = shards.iter().map(|shard| shard.transferred_bytes).sum();
        let (unavailable, available): (Vec<_>, Vec<_>) =
            shards.iter().partition(|shard| shard.has_lost_majority);
        let queries = available.iter().map(|shard| &shard.queries);
        let is_full_transfer =
            |shard: &&ShardFigures| shard.transferred_bytes >= shard.vector_bytes;
        let full_transfer_count = shards.iter().filter(is_full_transfer).count();
        let name = &format!("{outage:?} at {} Mbit/s", usage.link_mbit_s);
        let shard_conditions = available.iter().flat_map(|shard| {
            [
                check_query_latency(name, &shard.queries),
                check_writes(name, &shard.writes),
            ]
        });
        let mut failed_conditions = Vec::from_iter(shard_conditions.flatten());
        if outage == Outage::Intact && full_transfer_count > 0 {
            failed_conditions.push(format!(
                "full_transfer_count: {name} has {full_transfer_count}, expected 0"
            ));
        }
        Self {
            outage,
            time_to_serve_s,
            first_time_to_serve_s: serve_times.fold(f64::INFINITY, f64::min),
            transferred_bytes,
            full_transfer_count,
            failed_conditions,
            spare_bandwidth_utilization: transferred_bytes as f64
                / (usage.spare_bytes_per_s * time_to_serve_s),
            usage,
            query_p50_ms: find_maximum(queries.clone().map(|summary| summary.p50_ms)),
            query_p99_ms: find_maximum(queries.clone().map(|summary| summary.p99_ms)),
            query_p99_until_serving_ms: find_maximum(
                available
                    .iter()
                    .map(|shard| shard.queries_until_serving.p99_ms),
            ),
            write_p99_ms: find_maximum(available.iter().map(|shard| shard.writes.p99_ms)),
            first_query_error: queries
                .clone()
                .find_map(|summary| summary.first_error.clone()),
            failed_query_count: queries.map(|summary| summary.failed_count).sum(),
            queries_without_majority: unavailable
                .iter()
                .map(|shard| shard.queries.clone())
                .collect(),
        }
    }
}

fn find_maximum(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}
