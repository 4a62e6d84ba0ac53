//! Prometheus metrics.

pub(crate) mod backup_metrics;
pub(crate) mod load_metrics;
pub(crate) mod monitoring_routes;
pub(crate) mod refusal_metrics;

use std::time::Instant;

use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use raftvec_api::{RefusalCounts, Result};
use raftvec_auth::KeyStore;
use raftvec_replication::{RecoveryProgress, ReplicaPhase, ReplicaStatus};

use crate::memory::describe_memory;
use crate::metrics::load_metrics::register_load_metrics;
use crate::metrics::refusal_metrics::register_refusal_metrics;
use crate::{ClusterNode, ShardReplica};

#[derive(Clone, Copy)]
pub enum RequestKind {
    Read,
    Write,
}

impl RequestKind {
    fn get_label(self) -> (&'static str, &'static str) {
        match self {
            Self::Read => ("kind", "read"),
            Self::Write => ("kind", "write"),
        }
    }
}

type StaticLabels<const N: usize> = [(&'static str, &'static str); N];

pub fn create_duration_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.0001, 2.0, 17))
}

/// Counts the requests that reach this node's replicas.
pub struct RequestMetrics {
    durations: Family<StaticLabels<1>, Histogram>,
    /// The members of `durations`, in the order of [`RequestKind`].
    histograms: [Histogram; 2],
    errors: Family<StaticLabels<2>, Counter>,
}

impl RequestMetrics {
    pub fn new() -> Self {
        let durations = Family::<_, Histogram>::new_with_constructor(create_duration_histogram);
        Self {
            histograms: [RequestKind::Read, RequestKind::Write]
                .map(|kind| durations.get_or_create(&[kind.get_label()]).clone()),
            durations,
            errors: Family::default(),
        }
    }

    /// Records the duration and error code of a request that began at `start`.
    pub fn record_request<T>(&self, kind: RequestKind, start: Instant, result: &Result<T>) {
        self.histograms[kind as usize].observe(start.elapsed().as_secs_f64());
        if let Err(error) = result {
            self.errors
                .get_or_create(&[kind.get_label(), ("code", error.code().as_name())])
                .inc();
        }
    }
}

type Labels = Vec<(&'static str, String)>;
type GaugeValue = (&'static str, &'static str, f64);

/// Returns the name, description and value of each gauge of a replica.
fn list_replica_gauges(shard: &ShardReplica, status: &ReplicaStatus) -> Vec<GaugeValue> {
    let statistics = shard.machine.shard.get_statistics();
    let counts = [
        (
            "serving",
            "1 if the replica answers reads",
            shard.replica.is_serving().into(),
        ),
        (
            "leader",
            "1 if the replica leads its shard and serves",
            (status.is_leader && shard.replica.is_serving()).into(),
        ),
        (
            "stalled",
            "1 if the replica neither serves nor makes progress",
            status.is_stalled.into(),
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
        (
            "graph_searches",
            "Searches that used a graph",
            statistics.graph_search_count,
        ),
        (
            "scans",
            "Searches that scanned the index instead of using a graph",
            statistics.scan_count,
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

/// Returns the name, description and value of each gauge of a recovery in progress.
fn list_recovery_gauges(progress: &RecoveryProgress) -> Vec<GaugeValue> {
    let remaining_time = progress.estimated_remaining.map(|duration| {
        (
            "recovery_remaining_seconds",
            "Estimated time until the phase ends",
            duration.as_secs_f64(),
        )
    });
    [
        (
            "recovery_elapsed_seconds",
            "Time since the recovery began",
            progress.elapsed.as_secs_f64(),
        ),
        (
            "recovery_completed_bytes",
            "Bytes that the phase has finished",
            progress.completed_bytes as f64,
        ),
        (
            "recovery_total_bytes",
            "Bytes of the whole phase",
            progress.total_bytes as f64,
        ),
    ]
    .into_iter()
    .chain(remaining_time)
    .collect()
}

fn register_node_gauges(registry: &mut Registry, cluster: &ClusterNode) {
    let catalog_replica = cluster.get_node_status().catalog_replica;
    let memory = describe_memory();
    for (name, help, byte_count) in [
        (
            "node_memory_used_bytes",
            "Memory that the kernel cannot reclaim",
            memory.used_bytes,
        ),
        (
            "node_memory_limit_bytes",
            "The most memory that the node may use",
            memory.limit_bytes,
        ),
        (
            "node_memory_growth_limit_bytes",
            "The usage at which writes that add data are refused",
            memory.growth_limit_bytes,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(byte_count as f64));
    }
    let flags = [
        (
            "node_ready",
            "1 if the node knows its placement and all its replicas serve",
            cluster.is_recovered(),
        ),
        (
            "node_disk_full",
            "1 if free disk space is below the reserve",
            cluster.is_disk_full(),
        ),
        (
            "node_disk_stalled",
            "1 if a write to the log has been pending for 2 s",
            cluster.is_disk_stalled(),
        ),
        (
            "node_memory_full",
            "1 if the memory budget refuses writes that add data",
            memory.is_full,
        ),
        (
            "node_catalog_leader",
            "1 if the node leads the catalog and serves it",
            // A leader without a majority does not step down.
            catalog_replica.is_some_and(|replica| {
                replica.is_leader && replica.phase == ReplicaPhase::Serving.to_string()
            }),
        ),
    ];
    for (name, help, value) in flags {
        registry.register(name, help, ConstGauge::new(i64::from(value)));
    }
}

/// Returns all metrics in the OpenMetrics text format.
pub fn encode_metrics(
    requests: &RequestMetrics,
    cluster: &ClusterNode,
    api_keys: Option<&KeyStore>,
) -> String {
    let mut registry = Registry::with_prefix("raftvec");
    registry.register(
        "node_api_key_file_errors",
        "Invalid lines in --api-key-file",
        ConstGauge::new(api_keys.map_or(0, KeyStore::get_error_count) as i64),
    );
    register_node_gauges(&mut registry, cluster);
    register_load_metrics(&mut registry, cluster);
    register_refusal_metrics(&mut registry, &RefusalCounts::ALL);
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
    let mut set_gauges = |labels: &Labels, gauges: Vec<GaugeValue>| {
        for (name, help, value) in gauges {
            let family = families.entry(name).or_insert_with(|| {
                let family = Family::<Labels, Gauge<f64, std::sync::atomic::AtomicU64>>::default();
                registry.register(format!("replica_{name}"), help, family.clone());
                family
            });
            family.get_or_create(labels).set(value);
        }
    };
    for shard in &cluster.list_replicas() {
        let name = shard.collection.spec.as_ref().map(|spec| spec.name.clone());
        let mut labels = vec![
            ("collection", name.unwrap_or_default()),
            ("shard", shard.shard_index.to_string()),
        ];
        let status = shard.replica.get_status();
        set_gauges(&labels, list_replica_gauges(shard, &status));
        if let Some(progress) = &status.recovery {
            labels.extend([
                ("phase", status.phase.to_string()),
                ("source", progress.source.clone()),
            ]);
            set_gauges(&labels, list_recovery_gauges(progress));
        }
    }
    let mut output = String::new();
    text::encode(&mut output, &registry).expect("writing to a String cannot fail");
    output
}
