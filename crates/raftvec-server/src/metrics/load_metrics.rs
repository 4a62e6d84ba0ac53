//! Metrics of read load and placement. Their number does not grow with the tenants.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use raftvec_api::NodeStatus;

use crate::ClusterNode;

type Labels = Vec<(&'static str, String)>;
type GaugeFamily = Family<Labels, Gauge<f64, AtomicU64>>;

pub fn register_load_metrics(registry: &mut Registry, cluster: &ClusterNode) {
    let status = cluster.get_node_status();
    for (name, help, value) in [
        (
            "cluster_version",
            "The cluster version that the node knows",
            cluster.get_cluster_version().into(),
        ),
        (
            "cluster_balancing_paused",
            "1 if an operator has paused balancing",
            cluster.is_balancing_paused().into(),
        ),
        (
            "node_cores",
            "Cores that the process may use",
            f64::from(status.core_count),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let moves = Family::<Labels, Counter>::default();
    for (reason, &count) in &status.move_counts {
        moves
            .get_or_create(&vec![("reason", reason.clone())])
            .inc_by(count);
    }
    registry.register(
        "moves",
        "Replica moves that the node started as the catalog leader",
        moves,
    );
    register_read_loads(registry, &status);
    super::backup_metrics::register_backup_metrics(registry, &status.backups);
    register_tenant_moves(registry, cluster);
    register_shard_voters(registry, cluster);
}

/// Lets an alert name a shard whose nodes are all down, and therefore export nothing.
fn register_shard_voters(registry: &mut Registry, cluster: &ClusterNode) {
    let voters = GaugeFamily::default();
    for collection in &cluster.get_topology().unwrap_or_default().collections {
        let name = collection.spec.as_ref().map_or("", |spec| &spec.name);
        for (shard_index, shard) in collection.shards.iter().enumerate() {
            let labels = vec![
                ("collection", name.to_owned()),
                ("shard", shard_index.to_string()),
            ];
            voters
                .get_or_create(&labels)
                .set(shard.node_ids.len() as f64);
        }
    }
    registry.register(
        "shard_voters",
        "Voters of each shard of the cluster",
        voters,
    );
}

fn register_tenant_moves(registry: &mut Registry, cluster: &ClusterNode) {
    let moves = GaugeFamily::default();
    for home in crate::proposals::list_led_shards(cluster) {
        let collection = home.collection.spec.as_ref().map_or("", |spec| &spec.name);
        for (state, move_count) in home.machine.shard.count_moves_by_state() {
            let labels = vec![("collection", collection.to_owned()), ("state", state)];
            moves.get_or_create(&labels).inc_by(move_count as f64);
        }
    }
    registry.register(
        "tenant_moves",
        "Tenants whose home shard the node leads, by the state of their latest move",
        moves,
    );
}

fn register_read_loads(registry: &mut Registry, status: &NodeStatus) {
    let [replica_cpu, read_replicas] = std::array::from_fn(|_| GaugeFamily::default());
    for replica in &status.replicas {
        let labels = vec![
            ("collection", replica.collection.clone()),
            ("shard", replica.shard_index.to_string()),
        ];
        replica_cpu
            .get_or_create(&labels)
            .set(replica.load.unwrap_or_default().cpu_cores.into());
        read_replicas
            .get_or_create(&labels)
            .set(replica.is_read_replica.into());
    }
    registry.register(
        "replica_read_cpu_cores",
        "CPU that the replica's reads take",
        replica_cpu,
    );
    registry.register(
        "replica_non_voting",
        "1 if the replica is a read replica",
        read_replicas,
    );
}
