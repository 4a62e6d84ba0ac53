//! Groups the nodes that failed into outages, and summarizes each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raftvec_harness::LatencySummary;
use serde::Serialize;

use super::monitor::NodeReturn;
use super::timeline::{ShardLatency, Timeline};

/// Nodes that failed at overlapping times.
#[derive(Serialize)]
pub struct OutageFigures {
    pub failed_at_s: f64,
    /// When the first node started or, without a restart, served again.
    returned_at_s: f64,
    node_count: usize,
    /// No shard lost more than one replica. Otherwise the latency limit does not apply.
    pub has_kept_majorities: bool,
    /// Of the slowest node. Absent if no process restarted.
    pub time_to_serve_s: Option<f64>,
    median_time_to_serve_s: Option<f64>,
    transferred_bytes: u64,
    /// Tenants that switched generations between the first return and the last.
    migrated_tenant_count: u32,
    /// From the first return until the end of the observation.
    pub slowest_shard: Option<ShardLatency>,
    /// From the failure until the first return.
    pub slowest_shard_while_down: Option<ShardLatency>,
    /// From the failure until the end of the observation.
    pub queries: LatencySummary,
    pub writes: LatencySummary,
    /// In the second half of the observation. Absent once the migration has ended.
    pub backfill_rows_per_s: Option<f64>,
}

/// Each outage is observed for `observation_time` after its last node serves.
pub fn summarize_outages(timeline: &Timeline, observation_time: Duration) -> Vec<OutageFigures> {
    let mut returns = timeline.returns.clone();
    returns.sort_by_key(|event| event.failed_at);
    let mut served_at = Duration::ZERO;
    let outages = returns.chunk_by(move |earlier, later| {
        served_at = served_at.max(earlier.served_at);
        later.failed_at < served_at
    });
    outages
        .map(|returns| summarize_outage(timeline, returns, observation_time))
        .collect()
}

/// `returns` is not empty, and is sorted by the time of failure.
fn summarize_outage(
    timeline: &Timeline,
    returns: &[NodeReturn],
    observation_time: Duration,
) -> OutageFigures {
    let (failed_at, mut returned_at, mut served_at) =
        (returns[0].failed_at, Duration::MAX, Duration::ZERO);
    let (mut failed_replicas, mut has_kept_majorities) = (BTreeMap::new(), true);
    let mut times_to_serve = Vec::new();
    for event in returns {
        returned_at = returned_at.min(event.started_at.unwrap_or(event.served_at));
        served_at = served_at.max(event.served_at);
        times_to_serve.extend(event.get_time_to_serve());
        for &(shard, replica_index) in &event.replicas {
            has_kept_majorities &=
                *failed_replicas.entry(shard).or_insert(replica_index) == replica_index;
        }
    }
    times_to_serve.sort();
    let ended_at = served_at + observation_time;
    OutageFigures {
        failed_at_s: timeline.get_offset_s(failed_at),
        returned_at_s: timeline.get_offset_s(returned_at),
        node_count: BTreeSet::from_iter(returns.iter().map(|event| event.node_index)).len(),
        has_kept_majorities,
        time_to_serve_s: times_to_serve.last().map(Duration::as_secs_f64),
        median_time_to_serve_s: times_to_serve
            .get(times_to_serve.len() / 2)
            .map(Duration::as_secs_f64),
        transferred_bytes: returns.iter().map(|event| event.transferred_bytes).sum(),
        migrated_tenant_count: timeline
            .iter_seconds(&(returned_at..served_at))
            .map(|second| second.migration.migrated_tenant_count)
            .sum(),
        slowest_shard: timeline.find_slowest_shard(&(returned_at..ended_at)),
        slowest_shard_while_down: timeline.find_slowest_shard(&(failed_at..returned_at)),
        queries: timeline.summarize_queries(&(failed_at..ended_at)),
        writes: timeline.summarize_writes(&(failed_at..ended_at)),
        backfill_rows_per_s: timeline
            .compute_backfill_rate(&(ended_at - observation_time / 2..ended_at)),
    }
}
