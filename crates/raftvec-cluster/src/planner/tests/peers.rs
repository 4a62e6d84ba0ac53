//! How the voters of new shards spread a rack's reads over the other nodes.

use std::collections::{BTreeMap, BTreeSet};

use super::load::{compute_outage_utilization, count_voter_pairs};
use super::model::ModelCluster;
use super::model_load::CORE_COUNT;
use super::*;

/// Returns a cluster whose shards have equal demands, which add up to all its cores.
fn create_saturated_cluster(
    rack_count: u64,
    nodes_per_rack: u64,
    shard_count: u32,
) -> ModelCluster {
    let mut cluster = ModelCluster::new(rack_count, nodes_per_rack, 0);
    cluster.create_collection(shard_count, 3);
    let demand = CORE_COUNT * cluster.state.nodes.len() as f64 / f64::from(shard_count);
    let groups = cluster.state.list_shard_groups();
    cluster.demands = groups.map(|group| (group.id, demand)).collect();
    cluster
}

/// Like [`compute_outage_utilization`], if clients shift reads until a shard's replicas are equally busy.
fn compute_balanced_outage_utilization(cluster: &ModelCluster) -> f64 {
    let nodes = &cluster.state.nodes;
    let measure_outage = |rack: &String| {
        let mut loads = cluster.list_replica_loads();
        loads.retain(|(_, node_id, _)| nodes[node_id].rack != *rack);
        let mut cores_by_node = BTreeMap::<NodeId, f64>::new();
        for _ in 0..200 {
            for replicas in loads.chunk_by_mut(|left, right| left.0 == right.0) {
                for (_, node_id, cores) in replicas.iter_mut() {
                    *cores /= cores_by_node.get(node_id).unwrap_or(&1.0);
                }
                let scale = cluster.demands[&replicas[0].0]
                    / replicas.iter().map(|load| load.2).sum::<f64>();
                replicas.iter_mut().for_each(|load| load.2 *= scale);
            }
            cores_by_node.clear();
            for &(_, node_id, cores) in &loads {
                *cores_by_node.entry(node_id).or_default() += cores;
            }
        }
        cores_by_node.into_values().fold(0.0, f64::max) / CORE_COUNT
    };
    let racks = BTreeSet::from_iter(nodes.values().map(|node| &node.rack));
    racks.into_iter().map(measure_outage).fold(0.0, f64::max)
}

#[test]
fn new_shards_give_a_node_about_six_peers() {
    let pair_count = count_voter_pairs(&create_large_cluster(384, 0));
    // Equal voter counts take precedence over the limit.
    assert!(pair_count.abs_diff(144 * 6 / 2) <= 4, "{pair_count}");
}

#[test]
fn reads_of_a_lost_rack_spread_over_all_other_racks() {
    for (rack_count, nodes_per_rack, shard_count) in [(6, 2, 48), (6, 2, 56), (9, 4, 48)] {
        let mut cluster = create_saturated_cluster(rack_count, nodes_per_rack, shard_count);
        let min_utilization = rack_count as f64 / (rack_count - 1) as f64;
        let utilization = compute_balanced_outage_utilization(&cluster);
        assert!(
            utilization < 1.01 * min_utilization,
            "{rack_count} racks: {utilization}"
        );
        let utilization = compute_outage_utilization(&mut cluster);
        assert!(utilization < 1.3, "{rack_count} racks: {utilization}");
    }
}

#[test]
#[ignore = "prints the figures of journal/1800-peers-of-a-node.md"]
fn measure_outage_utilization_by_cluster() {
    for (rack_count, nodes_per_rack, shard_count) in [
        (6, 2, 48),
        (6, 2, 56),
        (6, 2, 12),
        (5, 2, 48),
        (3, 3, 48),
        (9, 4, 48),
        (9, 16, 144),
        (9, 16, 384),
        (9, 16, 1_024),
    ] {
        let mut cluster = create_saturated_cluster(rack_count, nodes_per_rack, shard_count);
        println!(
            "racks={rack_count}x{nodes_per_rack} shards={shard_count} pairs={} equal={:.2} balanced={:.2}",
            count_voter_pairs(&cluster),
            compute_outage_utilization(&mut cluster),
            compute_balanced_outage_utilization(&cluster),
        );
    }
}
