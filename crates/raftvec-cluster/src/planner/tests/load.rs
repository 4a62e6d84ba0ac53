//! Read replicas and rebalancing under a modeled read load.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::ConfigurePlacementRequest;

use super::model::ModelCluster;
use super::model_load::CORE_COUNT;
use super::*;
use crate::encoding::Protobuf;

/// Returns nine nodes in three racks, of which the first shard takes `demand` cores.
fn create_cluster_with_hot_shard(demand: f64) -> ModelCluster {
    let mut cluster = ModelCluster::new(3, 3, 0);
    cluster.create_collection(3, 3);
    cluster.noise = 0.3;
    cluster.demands.insert(cluster.get_first_shard().id, demand);
    cluster
}

fn configure(cluster: &mut ModelCluster, request: ConfigurePlacementRequest) {
    let collection = cluster.state.collections.keys().next().unwrap().clone();
    let request = ConfigurePlacementRequest {
        collection,
        ..request
    };
    cluster.apply_command(Command::ConfigurePlacement(Protobuf(request)));
}

pub fn count_read_replicas(cluster: &ModelCluster) -> usize {
    cluster
        .state
        .list_shard_groups()
        .map(|group| group.read_replicas.len())
        .sum()
}

fn compute_max_utilization(cluster: &ModelCluster) -> f64 {
    let mut cores_by_node = BTreeMap::<NodeId, f64>::new();
    for (_, node_id, cores) in cluster.list_replica_loads() {
        *cores_by_node.entry(node_id).or_default() += cores;
    }
    cores_by_node.into_values().fold(0.0, f64::max) / CORE_COUNT
}

/// Returns the utilization of the busiest node after the worst loss of a rack.
pub fn compute_outage_utilization(cluster: &mut ModelCluster) -> f64 {
    let nodes = cluster.state.nodes.clone();
    let racks = BTreeSet::from_iter(nodes.values().map(|node| &node.rack));
    let measure_outage = |rack: &String| {
        let node_ids = nodes
            .keys()
            .copied()
            .filter(|node_id: &NodeId| nodes[node_id].rack == *rack);
        cluster.stop_nodes(node_ids.clone());
        let utilization = compute_max_utilization(cluster);
        cluster.start_nodes(node_ids);
        utilization
    };
    racks.into_iter().map(measure_outage).fold(0.0, f64::max)
}

/// Returns the number of moves that start within `duration_s`.
fn count_moves(cluster: &mut ModelCluster, duration_s: u64) -> usize {
    let previous_count = cluster.planned_moves.len();
    cluster.run_for(duration_s);
    cluster.planned_moves.len() - previous_count
}

pub fn count_voter_pairs(cluster: &ModelCluster) -> usize {
    let mut pairs = BTreeSet::new();
    for group in cluster.state.list_shard_groups() {
        for first in &group.voters {
            pairs.extend(
                group
                    .voters
                    .iter()
                    .filter(|&second| first < second)
                    .map(|second| (first, second)),
            );
        }
    }
    pairs.len()
}

#[test]
fn hot_shard_spreads_over_all_nodes_and_contracts_when_its_load_ends() {
    let mut cluster = create_cluster_with_hot_shard(3.0);
    cluster.run_for(15);
    assert_eq!(
        cluster
            .get_first_shard()
            .list_published_read_replicas()
            .count(),
        6
    );
    assert_eq!(count_read_replicas(&cluster), 6);
    cluster.run_for(600);
    assert_eq!(count_moves(&mut cluster, 1_200), 0);

    cluster.demands.clear();
    cluster.run_for(120);
    assert_eq!(count_read_replicas(&cluster), 6);
    cluster.run_for(1_200);
    assert_eq!(count_read_replicas(&cluster), 0);
    assert_eq!(cluster.create_plan(), Plan::default());
}

#[test]
fn light_load_adds_no_replica() {
    let mut cluster = create_cluster_with_hot_shard(0.15);
    assert_eq!(count_moves(&mut cluster, 600), 0);
}

#[test]
fn read_replicas_wait_for_the_recovery_of_a_voter() {
    let mut cluster = create_cluster_with_hot_shard(3.0);
    cluster.recovering_node_id = Some(cluster.get_first_shard().voters[1]);
    assert_eq!(count_moves(&mut cluster, 30), 0);
    cluster.recovering_node_id = None;
    assert_eq!(count_moves(&mut cluster, 30), 6);
}

#[test]
fn no_copy_starts_for_load_while_a_voter_of_another_shard_is_away_or_returning() {
    let mut cluster = create_cluster_with_hot_shard(3.0);
    let hot_shard = cluster.get_first_shard();
    let voters = (cluster.state.list_shard_groups()).flat_map(|group| group.voters.clone());
    let node_id = voters
        .filter(|&id| !hot_shard.has_member(id))
        .max()
        .unwrap();
    cluster.stop_nodes([node_id]);
    assert_eq!(count_moves(&mut cluster, model::REPLACE_DELAY_S - 1), 0);
    cluster.start_nodes([node_id]);
    cluster.recovering_node_id = Some(node_id);
    assert_eq!(count_moves(&mut cluster, 60), 0);
    // A replica that never serves does not stop the placement for good.
    assert!(count_moves(&mut cluster, MAX_RETURN_DURATION.as_secs()) > 0);
}

#[test]
fn periodic_bursts_keep_their_read_replicas() {
    let mut cluster = create_cluster_with_hot_shard(0.0);
    let group_id = cluster.get_first_shard().id;
    let move_counts = (0..20).map(|half_period| {
        cluster
            .demands
            .insert(group_id, f64::from((half_period + 1) % 2) * 3.0);
        count_moves(&mut cluster, 120)
    });
    assert_eq!(move_counts.skip(1).sum::<usize>(), 0);
}

#[test]
fn pause_stops_balancing_but_no_repair() {
    let mut cluster = create_cluster_with_hot_shard(3.0);
    let set_paused = |is_paused| ConfigurePlacementRequest {
        paused: Some(is_paused),
        ..Default::default()
    };
    configure(&mut cluster, set_paused(true));
    assert_eq!(count_moves(&mut cluster, 60), 0);
    cluster.stop_nodes([cluster.get_first_shard().voters[0]]);
    cluster.run_until_idle();
    cluster.assert_fully_repaired();
    assert_eq!(count_read_replicas(&cluster), 0);
    configure(&mut cluster, set_paused(false));
    cluster.run_for(30);
    assert_eq!(count_read_replicas(&cluster), 5);
}

#[test]
fn lost_voter_is_replaced_by_a_read_replica_in_its_rack() {
    let mut cluster = create_cluster_with_hot_shard(3.0);
    cluster.run_for(30);
    let group = cluster.get_first_shard();
    cluster.stop_nodes([group.voters[1]]);
    cluster.run_until_idle();
    cluster.assert_fully_repaired();
    let repaired = cluster.get_first_shard();
    assert!(repaired.voters.iter().all(|&voter| group.has_member(voter)));
    assert_eq!(repaired.read_replicas.len(), 5);
}

#[test]
fn read_replicas_fit_in_memory_and_yield_it_to_a_repair() {
    let mut cluster = create_cluster_with_hot_shard(3.0);
    (cluster.shard_size_mib, cluster.free_disk_mib) = (1_000, 100_000);
    cluster.memory_capacity_mib = 3_400;
    assert_eq!(count_moves(&mut cluster, 60), 0);
    cluster.memory_capacity_mib = 3_600;
    cluster.run_for(60);
    assert_eq!(count_read_replicas(&cluster), 6);

    // The lost node's rack has two other nodes, of which the hot shard's voter is drained.
    let hot_shard = cluster.get_first_shard();
    let node_id = hot_shard.voters[0];
    let get_rack = |node_id: &NodeId| &cluster.state.nodes[node_id].rack;
    let mut neighbors = hot_shard
        .list_read_replicas()
        .filter(|other| get_rack(other) == get_rack(&node_id));
    let (lost_id, remaining_id) = (neighbors.next().unwrap(), neighbors.next().unwrap());
    cluster.full_node_id = Some(node_id);
    cluster.stop_nodes([lost_id]);
    cluster.run_until_idle();
    cluster.assert_fully_repaired();
    let groups = cluster
        .state
        .list_shard_groups()
        .filter(|group| group.has_member(remaining_id));
    assert_eq!(
        Vec::from_iter(groups.map(|group| group.voters.contains(&remaining_id))),
        [true, true]
    );
}

#[test]
fn read_replicas_leave_room_for_a_part_of_each_backfill() {
    // A voter and a read replica count as 1,500 MiB each, and may use 85% of the capacity.
    for (capacity_mib, backfill_mib, expected_count) in [
        (3_600, 20, 6),
        (3_600, 100, 0),
        (3_900, 1_000, 0),
        (4_000, 1_000, 6),
    ] {
        let mut cluster = create_cluster_with_hot_shard(3.0);
        (cluster.shard_size_mib, cluster.free_disk_mib) = (1_000, 100_000);
        cluster.memory_capacity_mib = capacity_mib;
        cluster.backfill_mib = (1..=3).map(|group_id| (group_id, backfill_mib)).collect();
        cluster.run_for(60);
        assert_eq!(
            count_read_replicas(&cluster),
            expected_count,
            "{capacity_mib} {backfill_mib}"
        );
    }
}

#[test]
fn node_that_is_low_on_memory_loses_its_idlest_read_replica_and_receives_none() {
    let mut cluster = create_cluster_with_hot_shard(3.0);
    let request = ConfigurePlacementRequest {
        min_read_replicas: Some(6),
        ..Default::default()
    };
    configure(&mut cluster, request);
    cluster.run_for(60);
    let groups = Vec::from_iter(cluster.state.list_shard_groups().cloned());
    let node_id = groups[2].voters[0];
    let list_group_ids = |cluster: &ModelCluster| {
        let groups = cluster.state.list_shard_groups();
        Vec::from_iter(
            groups
                .filter(|group| group.has_member(node_id))
                .map(|group| group.id),
        )
    };
    assert_eq!(list_group_ids(&cluster), [1, 2, 3]);
    cluster
        .times_since_low_memory
        .insert(node_id, Duration::ZERO);
    cluster.run_for(1);
    assert_eq!(list_group_ids(&cluster), [1, 3]);
    assert_eq!(
        cluster.planned_moves.last().unwrap().reason,
        MoveReason::NodeFull
    );
    cluster
        .times_since_low_memory
        .insert(node_id, Duration::from_secs(1));
    cluster.run_for(60);
    assert_eq!(list_group_ids(&cluster), [1, 3]);
    cluster
        .times_since_low_memory
        .insert(node_id, Duration::from_mins(10));
    cluster.run_for(60);
    assert_eq!(list_group_ids(&cluster), [1, 2, 3]);
}

#[test]
fn operator_changes_the_replication_factor_and_the_minimum_of_read_replicas() {
    let mut cluster = ModelCluster::new(6, 2, 0);
    cluster.create_collection(8, 3);
    cluster.is_resizing = true;
    for (voter_count, read_replica_count) in [(5, 2), (1, 4), (3, 0)] {
        let request = ConfigurePlacementRequest {
            replication_factor: Some(voter_count),
            min_read_replicas: Some(read_replica_count),
            ..Default::default()
        };
        configure(&mut cluster, request);
        cluster.run_until_idle();
        cluster.assert_fully_repaired();
        for group in cluster.state.list_shard_groups() {
            assert_eq!(group.voters.len(), voter_count as usize);
            assert_eq!(
                group.list_published_read_replicas().count(),
                read_replica_count as usize
            );
        }
    }
}

#[test]
fn cluster_version_1_gets_no_command_that_the_first_release_cannot_decode() {
    let mut cluster = create_cluster_with_hot_shard(3.0);
    cluster.state.extension.cluster_version = 1;
    cluster.stop_nodes([1]);
    for _ in 0..60 {
        for command in cluster.create_plan().commands {
            assert_eq!(command.check_cluster_version(1), Ok(()), "{command:?}");
        }
        cluster.execute_plan();
    }
    cluster.assert_fully_repaired();
}

#[test]
fn large_shards_are_spread_by_their_bytes() {
    let mut cluster = ModelCluster::new(3, 3, 0);
    cluster.create_collection(36, 3);
    (
        cluster.shard_size_mib,
        cluster.memory_capacity_mib,
        cluster.free_disk_mib,
    ) = (50, 16_000, 100_000);
    let large_groups = cluster
        .state
        .list_groups_on_node(1)
        .filter(|group| group.id != 0);
    cluster.sizes_mib = large_groups.map(|group| (group.id, 800)).collect();
    cluster.run_until_idle();
    for &node_id in cluster.state.nodes.keys() {
        let groups = cluster.state.list_groups_on_node(node_id);
        let large_count = groups
            .filter(|group| cluster.sizes_mib.contains_key(&group.id))
            .count();
        assert!(
            (3..=5).contains(&large_count),
            "node {node_id} has {large_count}"
        );
    }
}

#[test]
fn sizes_that_are_negligible_for_the_nodes_move_no_voter() {
    let mut cluster = ModelCluster::new(5, 1, 0);
    cluster.create_collection(6, 3);
    (cluster.memory_capacity_mib, cluster.free_disk_mib) = (100_000, 100_000);
    for _ in 0..10 {
        let choose_size = |group_id| (group_id, cluster.random.random_range(20..300));
        cluster.sizes_mib = (1..=6).map(choose_size).collect();
        assert_eq!(count_moves(&mut cluster, 10), 0);
    }
}

#[test]
fn swinging_sizes_move_no_voter_twice() {
    let mut cluster = ModelCluster::new(5, 1, 0);
    cluster.create_collection(6, 3);
    (cluster.memory_capacity_mib, cluster.free_disk_mib) = (4_000, 100_000);
    for _ in 0..60 {
        let choose_size = |group_id| (group_id, cluster.random.random_range(20..300));
        cluster.sizes_mib = (1..=6).map(choose_size).collect();
        cluster.run_for(10);
    }
    let mut arrivals = BTreeSet::new();
    for planned in &cluster.planned_moves {
        let has_arrived = arrivals.contains(&(planned.group_id, planned.source));
        assert!(
            !has_arrived || planned.reason == MoveReason::ReplicaCountBalance,
            "{planned:?}"
        );
        arrivals.insert((planned.group_id, planned.target));
    }
    let reasons = cluster.planned_moves.iter().map(|planned| planned.reason);
    assert!(
        (1..=18).contains(
            &reasons
                .filter(|&reason| reason == MoveReason::MemoryBalance)
                .count()
        )
    );
}

/// Shard loads follow a Zipf distribution, and speeds differ by a factor of up to 4.
fn create_skewed_cluster(nodes_per_rack: u64, shard_count: u32, seed: u64) -> ModelCluster {
    let mut cluster = ModelCluster::new(9, nodes_per_rack, seed);
    cluster.create_collection(shard_count, 3);
    (
        cluster.shard_size_mib,
        cluster.memory_capacity_mib,
        cluster.free_disk_mib,
    ) = (200, 6_000, 100_000);
    cluster.noise = 0.3;
    for node_id in 1..cluster.state.next_node_id {
        cluster
            .speeds
            .insert(node_id, cluster.random.random_range(-1.0..1.0_f64).exp2());
    }
    let total_demand = 0.25 * CORE_COUNT * cluster.speeds.values().sum::<f64>();
    let weight_sum: f64 = (1..=shard_count).map(|rank| 1.0 / f64::from(rank)).sum();
    let compute_demand = |rank: u32| (rank.into(), total_demand / weight_sum / f64::from(rank));
    cluster.demands = (1..=shard_count).map(compute_demand).collect();
    cluster
}

#[test]
fn skewed_load_on_unequal_nodes_settles_with_capacity_for_any_rack_loss() {
    for seed in 0..2 {
        let mut cluster = create_skewed_cluster(3, 72, seed);
        assert!(
            compute_outage_utilization(&mut cluster) > 0.8,
            "seed {seed}"
        );
        cluster.run_for(600);
        let utilization = compute_outage_utilization(&mut cluster);
        assert!(utilization < 0.6, "seed {seed}: {utilization}");
        assert_eq!(count_moves(&mut cluster, 300), 0, "seed {seed}");
    }
}

#[test]
#[ignore = "prints the figures of journal/146-placement-by-load.md"]
fn measure_placement_of_144_nodes() {
    for (shard_count, seed) in [(48, 0), (96, 0), (144, 0), (384, 0)] {
        let mut cluster = create_skewed_cluster(16, shard_count, seed);
        cluster.shard_size_mib = 100_000 / u64::from(shard_count);
        let mut time_s = 0;
        for duration_s in [0, 30, 90, 480, 600] {
            let start_time = std::time::Instant::now();
            let move_count = count_moves(&mut cluster, duration_s);
            time_s += duration_s;
            println!(
                "shards={shard_count} seed={seed} time_s={time_s} moves={move_count} read_replicas={} \
                 max={:.2} outage_max={:.2} pairs={} step={:.1?}",
                count_read_replicas(&cluster),
                compute_max_utilization(&cluster),
                compute_outage_utilization(&mut cluster),
                count_voter_pairs(&cluster),
                start_time.elapsed() / duration_s.max(1) as u32
            );
        }
    }
}
