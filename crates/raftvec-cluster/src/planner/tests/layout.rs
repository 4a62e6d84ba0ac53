//! The placement of the resharder's layout for 150 M items of 9,000 Zipf-distributed tenants, on 144
//! nodes with 2 cores and 8 GB.

use raftvec_api::limits::DEFAULT_TARGET_SHARD_ITEM_COUNT;
use raftvec_api::sharding::get_home_shard;
use raftvec_resharding::{self as resharding, CollectionLoad, MoveEligibility, TenantLoad};

use super::load::{compute_outage_utilization, count_read_replicas};
use super::*;

const ITEM_COUNT: f64 = 150e6;
const QUERIES_PER_S: f64 = 100_000.0;
const GROWTH_LIMIT_MIB: u64 = 6_490;
/// What a replica keeps in memory for an item with a 200-byte payload, without the vector's code.
const RESIDENT_ITEM_BYTES: f64 = 570.0;

/// Follows the measured 209 µs for a search of 1 M items and 409 µs for 3.1 M, and adds the protocol.
fn estimate_request_cpu_s(slice_size: f64) -> f64 {
    let exponent = if slice_size > 1e6 { 0.6 } else { 0.4 };
    209e-6 * (slice_size / 1e6).powf(exponent) + 150e-6
}

fn settle_layout(target_item_count: u64, shard_count: usize) -> CollectionLoad {
    let weights = (1..=9_000).map(|rank| 1.0 / f64::from(rank));
    let scale = ITEM_COUNT / weights.clone().sum::<f64>();
    let create_tenant = |(index, weight): (usize, f64)| TenantLoad {
        name: index.to_string(),
        item_count: (weight * scale) as u64,
        shard_indexes: vec![get_home_shard(&index.to_string(), 48)],
        layout_version: 0,
        min_shard_count: 1,
        move_eligibility: MoveEligibility::Free,
    };
    let mut collection = CollectionLoad {
        tenants: weights.enumerate().map(create_tenant).collect(),
        shard_count,
        full_shards: Default::default(),
        node_count: 144,
        replication_factor: 3,
        target_item_count,
    };
    loop {
        match collection.clone().create_plan() {
            resharding::Plan::AddShards(count) => collection.shard_count = count as usize,
            resharding::Plan::Moves(moves) if moves.is_empty() => return collection,
            resharding::Plan::Moves(moves) => {
                for (name, request) in moves {
                    let index: usize = name.parse().unwrap();
                    collection.tenants[index].shard_indexes = request.shard_indexes;
                }
            }
        }
    }
}

fn create_loaded_cluster(collection: &CollectionLoad, dimension: u32) -> ModelCluster {
    let mut cluster = create_large_cluster(collection.shard_count as u32, 0);
    (cluster.memory_capacity_mib, cluster.free_disk_mib) = (GROWTH_LIMIT_MIB, 100_000);
    let group_ids = Vec::from_iter(cluster.state.list_shard_groups().map(|group| group.id));
    let mut item_counts = vec![0.0; group_ids.len()];
    for tenant in &collection.tenants {
        let slice_size = tenant.item_count as f64 / tenant.shard_indexes.len() as f64;
        let query_rate = QUERIES_PER_S * tenant.item_count as f64 / ITEM_COUNT;
        for &index in &tenant.shard_indexes {
            item_counts[index as usize] += slice_size;
            *cluster
                .demands
                .entry(group_ids[index as usize])
                .or_default() += query_rate * estimate_request_cpu_s(slice_size);
        }
    }
    // The model reports no resident bytes, so a replica counts as 1.5 times its size, not 1.25 times.
    let item_mib = (RESIDENT_ITEM_BYTES + f64::from(dimension)) * 1.25 / 1.5 / f64::from(1 << 20);
    let sizes_mib = item_counts
        .into_iter()
        .map(|count| (count * item_mib) as u64);
    cluster.sizes_mib = group_ids.into_iter().zip(sizes_mib).collect();
    cluster
}

#[test]
fn busiest_shards_of_the_default_layout_get_replicas_for_any_rack_loss() {
    let mut cluster =
        create_loaded_cluster(&settle_layout(DEFAULT_TARGET_SHARD_ITEM_COUNT, 48), 128);
    assert!(compute_outage_utilization(&mut cluster) > 1.0);
    cluster.run_for(20);
    let utilization = compute_outage_utilization(&mut cluster);
    // The 144 smaller shards of 0.3.0 reach 0.56.
    assert!(utilization < 0.57, "{utilization}");
}

#[test]
#[ignore = "prints the figures of journal/1521-shard-size.md"]
fn measure_capacity_by_target() {
    // 0.3.0 had the first layout.
    for (target_item_count, shard_count) in [
        (2_000_000, 144),
        (2_600_000, 48),
        (3_200_000, 48),
        (4_000_000, 48),
    ] {
        let collection = settle_layout(target_item_count, shard_count);
        for (dimension, capacity_mib) in [
            (128, GROWTH_LIMIT_MIB),
            (768, GROWTH_LIMIT_MIB),
            (768, 13_040),
        ] {
            let mut cluster = create_loaded_cluster(&collection, dimension);
            cluster.memory_capacity_mib = capacity_mib;
            let utilizations = [0, 20].map(|duration_s| {
                cluster.run_for(duration_s);
                compute_outage_utilization(&mut cluster)
            });
            println!(
                "target={target_item_count} dimension={dimension} capacity_mib={capacity_mib} shards={} cores={:.1} read_replicas={} \
                 outage_utilizations={utilizations:.2?}",
                collection.shard_count,
                cluster.demands.values().sum::<f64>(),
                count_read_replicas(&cluster),
            );
        }
    }
}

#[test]
fn added_shards_get_the_smallest_of_the_nodes_with_the_fewest_voters() {
    let mut cluster = ModelCluster::new(3, 6, 0);
    cluster.memory_capacity_mib = GROWTH_LIMIT_MIB;
    cluster.create_collection(6, 3);
    let groups = Vec::from_iter(cluster.state.list_shard_groups().cloned());
    let sizes_mib = [900, 700, 100, 800, 200, 600];
    cluster.sizes_mib = groups.iter().map(|group| group.id).zip(sizes_mib).collect();
    let observations = cluster.observe_nodes();
    let added = place_added_shards(&cluster.state, &observations, |_| true, 2, 3).unwrap();
    let mut node_ids = added.concat();
    let mut expected_ids = [groups[2].voters.clone(), groups[4].voters.clone()].concat();
    node_ids.sort_unstable();
    expected_ids.sort_unstable();
    assert_eq!(node_ids, expected_ids);
}
