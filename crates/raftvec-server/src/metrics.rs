//! Prometheus metrics.

use std::sync::Arc;
use std::time::Instant;

use prometheus_client::encoding::{EncodeLabelSet, text};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use raftvec_api::Result;

use crate::ShardReplica;

#[derive(Clone, Copy)]
pub enum RequestKind {
    Read,
    Write,
}

type StaticLabels<const N: usize> = [(&'static str, &'static str); N];

/// Counts the requests that reach this node's replicas.
pub struct RequestMetrics {
    durations: Family<StaticLabels<1>, Histogram>,
    errors: Family<StaticLabels<2>, Counter>,
}

impl RequestMetrics {
    pub fn new() -> Self {
        Self {
            durations: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.0001, 2.0, 17))
            }),
            errors: Family::default(),
        }
    }

    /// Awaits `request`, and records its duration and error code.
    pub async fn observe_request<T>(
        &self,
        kind: RequestKind,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let start = Instant::now();
        let result = request.await;
        let kind_label = match kind {
            RequestKind::Read => ("kind", "read"),
            RequestKind::Write => ("kind", "write"),
        };
        self.durations
            .get_or_create(&[kind_label])
            .observe(start.elapsed().as_secs_f64());
        if let Err(error) = &result {
            self.errors
                .get_or_create(&[kind_label, ("code", error.code().as_name())])
                .inc();
        }
        result
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct ReplicaLabels {
    collection: String,
    shard: u32,
}

/// Returns the name, description and value of each gauge of a replica.
fn list_replica_gauges(shard: &ShardReplica) -> Vec<(&'static str, &'static str, f64)> {
    let status = shard.replica.get_status();
    let statistics = shard.machine.shard.get_statistics();
    let counts = [
        (
            "serving",
            "1 if the replica answers reads",
            shard.replica.is_serving().into(),
        ),
        (
            "leader",
            "1 if the replica leads its shard",
            status.is_leader.into(),
        ),
        (
            "applied_index",
            "Last applied log index",
            status.applied_index,
        ),
        (
            "snapshot_index",
            "Log index of the newest snapshot",
            status.snapshot_index,
        ),
        ("log_bytes", "Size of the retained log", status.log_bytes),
        (
            "transferred_bytes",
            "Snapshot bytes received from peers",
            status.transferred_bytes,
        ),
        ("repairs", "Repairs of damaged data", status.repair_count),
        ("items", "Live items", statistics.item_count),
        (
            "unlinked_vectors",
            "Vectors that wait for indexing",
            statistics.unlinked_count,
        ),
    ];
    let recall = statistics.measured_recall.map(|recall| {
        (
            "recall",
            "Lowest calibrated recall of a graph",
            f64::from(recall),
        )
    });
    counts
        .into_iter()
        .map(|(name, help, count)| (name, help, count as f64))
        .chain(recall)
        .collect()
}

/// Returns all metrics in the OpenMetrics text format.
pub fn encode_metrics(requests: &RequestMetrics, shards: &[Arc<ShardReplica>]) -> String {
    let mut registry = Registry::with_prefix("raftvec");
    registry.register(
        "request_duration_seconds",
        "Duration of requests to local replicas",
        requests.durations.clone(),
    );
    registry.register(
        "request_errors",
        "Failed requests to local replicas",
        requests.errors.clone(),
    );
    let mut families = std::collections::HashMap::new();
    for shard in shards {
        let name = shard.collection.spec.as_ref().map(|spec| spec.name.clone());
        let labels = ReplicaLabels {
            collection: name.unwrap_or_default(),
            shard: shard.shard_index,
        };
        for (name, help, value) in list_replica_gauges(shard) {
            let family = families.entry(name).or_insert_with(|| {
                let family =
                    Family::<ReplicaLabels, Gauge<f64, std::sync::atomic::AtomicU64>>::default();
                registry.register(format!("replica_{name}"), help, family.clone());
                family
            });
            family.get_or_create(&labels).set(value);
        }
    }
    let mut output = String::new();
    text::encode(&mut output, &registry).expect("writing to a String cannot fail");
    output
}
