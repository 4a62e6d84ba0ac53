//! Read replicas that follow the sizes of the tables, before any load is measured.

use std::collections::BTreeMap;

use super::load::{compute_outage_utilization, count_read_replicas};
use super::model::ModelCluster;
use super::*;
use crate::size_meter::TableSummary;

const ITEM_COUNT: f64 = 150e6;
const TENANT_COUNT: u32 = 9_000;
const TARGET_ITEM_COUNT: u64 = 3_200_000;
const QUERIES_PER_S: f64 = 25_000.0;

/// The name, the item count and the tenant's total item count of each table, by shard.
type Layout = Vec<Vec<(String, u64, u64)>>;

/// Splits the large tenants, and puts each slice on the smallest shard.
fn create_layout(shard_count: usize, item_count: f64, zipf_exponent: f64) -> Layout {
    let weights = (1..=TENANT_COUNT).map(|rank| f64::from(rank).powf(-zipf_exponent));
    let scale = item_count / weights.clone().sum::<f64>();
    let (mut layout, mut sizes) = (vec![Vec::new(); shard_count], vec![0; shard_count]);
    for (tenant, weight) in weights.enumerate() {
        let total_count = (weight * scale) as u64;
        let share = total_count as f64 / item_count * ITEM_COUNT;
        let slice_count = (share as u64).div_ceil(TARGET_ITEM_COUNT);
        for _ in 0..slice_count {
            let index = (0..shard_count).min_by_key(|&index| sizes[index]).unwrap();
            sizes[index] += total_count / slice_count;
            layout[index].push((tenant.to_string(), total_count / slice_count, total_count));
        }
    }
    layout
}

/// The sizes are those of the deployment, with a second generation on a quarter of the rows.
fn create_loaded_cluster(nodes_per_rack: u64, layout: &Layout) -> ModelCluster {
    let mut cluster = ModelCluster::new(9, nodes_per_rack, 0);
    cluster.create_collection(layout.len() as u32, 3);
    (cluster.memory_capacity_mib, cluster.free_disk_mib) = (6_490, 24_000);
    for (group_id, tables) in (1..).zip(layout) {
        let counts = (tables.iter()).map(|(name, item_count, _)| (name.clone(), *item_count));
        let summary = TableSummary::from_item_counts(counts.collect());
        (cluster.sizes_mib).insert(group_id, (summary.item_count * 1_300) >> 20);
        (cluster.resident_mib).insert(group_id, (summary.item_count * 650) >> 20);
        cluster.tables.insert(group_id, summary);
    }
    cluster
}

/// The costs differ from the planner's: they are logarithmic, from 0.2 to 0.9 ms.
fn compute_demands(layout: &Layout) -> BTreeMap<GroupId, f64> {
    let compute_cores = |&(_, item_count, total_count): &(String, u64, u64)| {
        let cost_ms = 0.2 + 0.7 * (item_count as f64 / 1_700.0).log(1_800.0).max(0.0);
        QUERIES_PER_S * total_count as f64 / ITEM_COUNT * cost_ms / 1e3
    };
    let demands = (layout.iter()).map(|tables| tables.iter().map(compute_cores).sum());
    (1..).zip(demands).collect()
}

fn list_read_replica_counts(cluster: &ModelCluster) -> Vec<usize> {
    let groups = cluster.state.list_shard_groups();
    (groups.map(|group| group.list_published_read_replicas().count())).collect()
}

#[test]
fn deployment_has_capacity_for_a_rack_loss_before_its_first_query() {
    let layout = create_layout(48, ITEM_COUNT, 1.0);
    let mut cluster = create_loaded_cluster(16, &layout);
    cluster.run_for(30);
    let (counts, move_count) = (
        list_read_replica_counts(&cluster),
        cluster.planned_moves.len(),
    );
    cluster.run_for(600);
    assert_eq!(cluster.planned_moves.len(), move_count);
    assert!(counts[..5].iter().all(|&count| count >= 3), "{counts:?}");
    assert!(counts[16..].iter().all(|&count| count == 0), "{counts:?}");
    for &node_id in cluster.state.nodes.keys() {
        let group_ids = (cluster.state.list_groups_on_node(node_id)).map(|group| group.id);
        let counts =
            Vec::from_iter(group_ids.filter_map(|id| counts.get(id.checked_sub(1)? as usize)));
        let busy_count = counts.iter().filter(|&&&count| count > 0).count();
        assert!(
            counts.len() <= 2 && busy_count <= 1,
            "node {node_id}: {counts:?}"
        );
    }

    cluster.demands = compute_demands(&layout);
    let utilization = compute_outage_utilization(&mut cluster);
    cluster.run_for(900);
    println!(
        "counts={counts:?} outage_utilization={utilization:.2} later_moves={:?}",
        &cluster.planned_moves[move_count..]
    );
    assert!(utilization < 0.3, "{utilization}");
    assert!(cluster.planned_moves.len() - move_count <= 5);
    assert_eq!(cluster.started_move_count, 0);
}

#[test]
fn copies_wait_for_the_end_of_the_load_and_for_the_index() {
    let mut cluster = create_loaded_cluster(16, &create_layout(48, ITEM_COUNT, 1.0));
    cluster.tables.get_mut(&48).unwrap().is_loading = true;
    cluster.tables.get_mut(&1).unwrap().is_indexing = true;
    cluster.run_for(10);
    assert_eq!(count_read_replicas(&cluster), 0);
    cluster.tables.get_mut(&48).unwrap().is_loading = false;
    cluster.run_for(1);
    let groups = cluster.state.list_shard_groups();
    let counts = Vec::from_iter(groups.map(|group| group.read_replicas.len()));
    assert_eq!(counts[..3], [0, 3, 3]);

    // A later load or backfill removes none.
    cluster.run_for(30);
    let count = count_read_replicas(&cluster);
    for tables in cluster.tables.values_mut() {
        (tables.is_loading, tables.is_indexing) = (true, true);
    }
    cluster.run_for(300);
    assert_eq!(count_read_replicas(&cluster), count);
}

#[test]
fn measured_load_replaces_the_estimate_permanently() {
    let mut cluster = create_loaded_cluster(16, &create_layout(48, ITEM_COUNT, 1.0));
    cluster.run_for(30);
    let count = count_read_replicas(&cluster);
    cluster.demands = (1..=48).map(|group_id| (group_id, 0.03)).collect();
    cluster.run_for(300);
    assert!(count > 0 && count_read_replicas(&cluster) == count);
    cluster.demands = (9..=48).map(|group_id| (group_id, 1.0)).collect();
    cluster.run_for(300);
    assert_eq!(list_read_replica_counts(&cluster)[..8], [0; 8]);
    cluster.demands.clear();
    cluster.run_for(1_500);
    assert_eq!(count_read_replicas(&cluster), 0);
}

#[test]
fn small_cluster_small_collection_and_uniform_tenants_get_no_read_replica() {
    for (nodes_per_rack, item_count, zipf_exponent) in [
        (1, ITEM_COUNT, 1.0),
        (16, 5e6, 1.0),
        (16, ITEM_COUNT, 0.0),
        (32, ITEM_COUNT, 0.0),
    ] {
        let layout = create_layout(48, item_count, zipf_exponent);
        let mut cluster = create_loaded_cluster(nodes_per_rack, &layout);
        (cluster.memory_capacity_mib, cluster.free_disk_mib) = (1 << 20, 1 << 20);
        cluster.run_for(10);
        assert_eq!(
            count_read_replicas(&cluster),
            0,
            "{nodes_per_rack} {item_count}"
        );
    }
}
