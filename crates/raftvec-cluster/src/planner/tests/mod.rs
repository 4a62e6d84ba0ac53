mod expected_load;
mod layout;
mod load;
mod model;
mod model_load;
mod peers;

use rand::RngExt;

use super::new_moves::{MAX_MOVES_PER_TARGET, get_move_limit};
use super::placement::NodeCounts;
use super::*;
use model::{ModelCluster, REPLACE_DELAY_S};

/// 144 nodes in 9 racks. Nodes 1 to 16 are in the first rack.
fn create_large_cluster(shard_count: u32, seed: u64) -> ModelCluster {
    let mut cluster = ModelCluster::new(9, 16, seed);
    cluster.create_collection(shard_count, 3);
    cluster
}

/// Returns a cluster with one shard, of which one voter is dead and is being replaced.
fn start_stalled_repair() -> (ModelCluster, NodeId, NodeId) {
    let mut cluster = ModelCluster::new(6, 1, 0);
    cluster.create_collection(1, 3);
    cluster.change_probability = 0.0;
    let source = cluster.get_first_shard().voters[0];
    cluster.stop_nodes([source]);
    cluster.run_for(REPLACE_DELAY_S);
    cluster.change_probability = 1.0;
    let target = cluster.get_first_shard().get_move_target().unwrap();
    (cluster, source, target)
}

#[test]
fn catalog_size_follows_node_and_rack_counts() {
    for (rack_count, nodes_per_rack, expected) in [
        (1, 1, 1),
        (2, 1, 1),
        (1, 3, 3),
        (2, 4, 3),
        (4, 1, 3),
        (3, 2, 6),
        (4, 4, 6),
        (5, 1, 5),
        (9, 16, 6),
    ] {
        let cluster = ModelCluster::new(rack_count, nodes_per_rack, 0);
        let group = &cluster.state.catalog_group;
        assert_eq!(group.voters.len(), expected);
        assert_eq!(
            cluster.count_racks(group),
            expected.min(rack_count as usize)
        );
    }
}

#[test]
fn catalog_keeps_six_voters_until_a_second_unreachable_voter_is_dead() {
    let mut cluster = ModelCluster::new(3, 2, 0);
    cluster.stop_nodes([5]);
    cluster.run_for(REPLACE_DELAY_S - 1);
    cluster.stop_nodes([6]);
    cluster.run_for(REPLACE_DELAY_S - 1);
    assert_eq!(cluster.state.catalog_group.voters.len(), 6);
    cluster.run_until_idle();
    let voters = &cluster.state.catalog_group.voters;
    assert_eq!(voters.len(), 3);
    assert!(voters.iter().all(|&voter| cluster.is_running(voter)));
}

#[test]
fn new_collections_are_balanced_and_in_distinct_racks() {
    for seed in 0..140 {
        let mut cluster =
            ModelCluster::new(3 + seed % 7, [1, 2, 3, 5, 16][seed as usize / 7 % 5], seed);
        for _ in 0..4 {
            let shard_count = cluster.random.random_range(1..=48);
            cluster.create_collection(shard_count, 3);
            assert!(cluster.compute_load_range() <= 1, "seed {seed}");
            assert!(cluster.compute_leader_range() <= 2, "seed {seed}");
        }
        cluster.assert_fully_repaired();
    }
}

#[test]
fn leaders_of_a_new_collection_are_spread_over_the_racks() {
    for shard_count in [9, 48, 96, 150] {
        let state = create_large_cluster(shard_count, 0).state;
        let mut leader_counts = [0; 9];
        for group in state.list_shard_groups() {
            leader_counts[(group.voters[0] as usize - 1) / 16] += 1;
        }
        let max_count = shard_count.div_ceil(9);
        assert!(
            leader_counts.iter().all(|&count| count <= max_count),
            "{leader_counts:?}"
        );
    }
}

#[test]
fn rack_reboot_within_the_delay_moves_nothing() {
    let mut cluster = create_large_cluster(96, 0);
    let version = cluster.state.version;
    cluster.stop_nodes(1..=16);
    cluster.run_for(REPLACE_DELAY_S - 1);
    cluster.start_nodes(1..=16);
    cluster.run_until_idle();
    assert_eq!(cluster.state.version, version);
}

#[test]
fn rack_loss_is_repaired_within_the_move_limits() {
    for seed in 0..10 {
        let mut cluster = create_large_cluster(192, seed);
        cluster.stop_nodes(1..=16);
        cluster.run_for(REPLACE_DELAY_S - 1);
        while !cluster.execute_plan() {
            let targets: Vec<_> = cluster
                .state
                .list_shard_groups()
                .filter_map(Group::get_move_target)
                .collect();
            assert!(targets.len() <= get_move_limit(144), "seed {seed}");
            let counts: NodeCounts = targets.iter().copied().collect();
            assert!(
                targets
                    .iter()
                    .all(|&target| counts.get(target) <= MAX_MOVES_PER_TARGET)
            );
        }
        cluster.assert_fully_repaired();
        assert_eq!(cluster.started_move_count, 16 * 4, "seed {seed}");
        assert!(cluster.compute_load_range() <= 1, "seed {seed}");
    }
}

#[test]
fn shards_with_the_fewest_serving_replicas_are_repaired_first() {
    let mut cluster = ModelCluster::new(9, 1, 0);
    cluster.create_collection(18, 5);
    cluster.create_collection(18, 3);
    cluster.stop_nodes([9]);
    cluster.run_for(REPLACE_DELAY_S - 1);
    cluster.apply_command(Command::SetDraining {
        node_id: 7,
        is_draining: true,
    });
    cluster.execute_plan();
    let moving: Vec<_> = cluster
        .state
        .list_shard_groups()
        .filter_map(|group| Some((group.voters.len(), group.pending_move?.source)))
        .collect();
    assert_eq!(moving, [(3, Some(9)); 4]);
}

#[test]
fn repair_is_abandoned_when_the_source_returns() {
    let (mut cluster, source, target) = start_stalled_repair();
    cluster.start_nodes([source]);
    cluster.run_until_idle();
    let group = cluster.get_first_shard();
    assert!(
        group.has_member(source) && !group.has_member(target),
        "{group:?}"
    );
}

#[test]
fn repair_gets_another_target_when_its_target_dies() {
    let (mut cluster, source, target) = start_stalled_repair();
    cluster.stop_nodes([target]);
    cluster.run_until_idle();
    let group = cluster.get_first_shard();
    assert!(
        !group.has_member(source) && !group.has_member(target),
        "{group:?}"
    );
}

#[test]
fn repair_gets_another_target_when_the_disk_of_its_target_is_full() {
    let (mut cluster, source, target) = start_stalled_repair();
    cluster.full_node_id = Some(target);
    cluster.run_until_idle();
    let group = cluster.get_first_shard();
    assert!(
        !group.has_member(source) && !group.has_member(target),
        "{group:?}"
    );
}

#[test]
fn move_that_raft_has_completed_is_not_abandoned() {
    let (mut cluster, source, target) = start_stalled_repair();
    let group = cluster.get_first_shard();
    cluster
        .raft_voters
        .insert(group.id, group.get_voters_after_move());
    cluster.change_probability = 0.0;
    cluster.stop_nodes([target]);
    cluster.run_for(REPLACE_DELAY_S);
    cluster.change_probability = 1.0;
    cluster.run_until_idle();
    assert!(!cluster.get_first_shard().has_member(source));
}

#[test]
fn replicas_share_a_rack_only_while_no_other_rack_is_available() {
    let mut cluster = ModelCluster::new(3, 2, 0);
    cluster.create_collection(8, 3);
    cluster.stop_nodes([1, 2]);
    cluster.run_until_idle();
    assert!(
        cluster
            .state
            .list_groups()
            .all(|group| !group.has_member(1) && !group.has_member(2))
    );
    cluster.start_nodes([1, 2]);
    cluster.run_until_idle();
    cluster.assert_fully_repaired();
    assert_eq!(cluster.compute_load_range(), 0);
}

#[test]
fn added_rack_receives_its_share_of_replicas_and_leaders() {
    let mut cluster = ModelCluster::new(8, 16, 0);
    cluster.create_collection(384, 3);
    (0..16).for_each(|_| cluster.add_node(8));
    cluster.run_until_idle();
    cluster.assert_fully_repaired();
    assert_eq!(cluster.compute_load_range(), 0);
    assert!(cluster.compute_leader_range() <= 2);
    assert_eq!(cluster.started_move_count, 16 * 8);
}

#[test]
fn shard_keeps_its_leader_and_voters_during_a_tenant_move_but_is_repaired() {
    let mut cluster = ModelCluster::new(3, 1, 0);
    cluster.create_collection(6, 3);
    let shard = cluster.get_first_shard();
    let mut elected = shard.voters.clone();
    elected.rotate_left(1);
    cluster.raft_voters.insert(shard.id, elected.clone());
    cluster.groups_with_tenant_move = (1..=6).collect();
    (0..3).for_each(|rack_index| cluster.add_node(rack_index));
    cluster.run_for(60);
    assert_eq!(cluster.started_move_count, 0);
    assert_eq!(cluster.raft_voters[&shard.id], elected);

    cluster.stop_nodes([elected[1]]);
    cluster.run_until_idle();
    cluster.assert_fully_repaired();
    assert_eq!(cluster.started_move_count, 6);
    cluster.groups_with_tenant_move.clear();
    cluster.run_until_idle();
    assert!(cluster.started_move_count > 6);
    assert_eq!(
        cluster.raft_voters[&shard.id][0],
        cluster.get_first_shard().voters[0]
    );
}

#[test]
fn only_a_replica_that_contradicts_a_majority_is_rebuilt() {
    let mut cluster = ModelCluster::new(3, 1, 0);
    cluster.create_collection(1, 3);
    let mut plan_tasks = |digests: [&[(u64, u64)]; 3]| {
        cluster.digests = (1..).zip(digests.map(Vec::from)).collect();
        cluster
            .create_plan()
            .tasks
            .into_iter()
            .map(|task| (task.node_id, task.instruction))
            .collect::<Vec<_>>()
    };
    assert_eq!(plan_tasks([&[(8, 1)], &[(8, 1)], &[(16, 2)]]), []);
    assert_eq!(plan_tasks([&[(8, 1)], &[(8, 2)], &[]]), []);
    assert_eq!(plan_tasks([&[(8, 1)], &[(8, 2)], &[(8, 3)]]), []);
    let expected = [(
        2,
        Instruction::Rebuild {
            log_index: 8,
            digest: 2,
        },
    )];
    assert_eq!(
        plan_tasks([&[(8, 1), (16, 5)], &[(8, 2)], &[(8, 1)]]),
        expected
    );
}

fn apply_random_event(cluster: &mut ModelCluster) {
    let node_id = cluster.random.random_range(1..=144);
    let rack_index = (node_id - 1) / 16;
    let rack_node_ids = rack_index * 16 + 1..=rack_index * 16 + 16;
    match cluster.random.random_range(0..8) {
        0 | 1 => cluster.stop_nodes([node_id]),
        2 => cluster.stop_nodes(rack_node_ids),
        3 | 4 => cluster.start_nodes(rack_node_ids),
        5 => cluster.apply_command(Command::SetDraining {
            node_id,
            is_draining: true,
        }),
        6 => cluster.add_node(rack_index),
        _ => {
            let target = cluster.state.list_groups().find_map(Group::get_move_target);
            cluster.stop_nodes(target);
        }
    }
}

#[test]
fn placement_converges_after_random_failures_drains_and_additions() {
    for seed in 0..20 {
        println!("seed {seed}");
        let mut cluster = create_large_cluster(96, seed);
        cluster.create_collection(8, 1);
        cluster.create_collection(8, 5);
        for _ in 0..30 {
            apply_random_event(&mut cluster);
            let duration_s = cluster.random.random_range(0..15);
            cluster.run_for(duration_s);
        }
        cluster.start_nodes(1..cluster.state.next_node_id);
        cluster.run_until_idle();
        cluster.assert_fully_repaired();
        assert!(cluster.compute_load_range() <= 1);
    }
}

#[test]
fn lost_rack_is_repaired_only_on_nodes_with_enough_memory_and_disk() {
    const SPARE_NODE_COUNT: usize = 3;
    let mut cluster = create_large_cluster(48, 0);
    cluster.shard_size_mib = 3_300;
    cluster.memory_capacity_mib = 7_500;
    cluster.stop_nodes(1..=16);
    (0..SPARE_NODE_COUNT).for_each(|_| cluster.add_node(9));
    for (free_disk_mib, expected_move_count) in [(4_000, 0), (100_000, SPARE_NODE_COUNT)] {
        cluster.free_disk_mib = free_disk_mib;
        cluster.run_for(5 * REPLACE_DELAY_S);
        assert_eq!(cluster.started_move_count, expected_move_count);
        assert_eq!(
            cluster.create_plan().unplaceable_count,
            16 - expected_move_count
        );
        let catalog_voters = &cluster.state.catalog_group.voters;
        assert!(
            catalog_voters
                .iter()
                .all(|&voter| cluster.is_running(voter))
        );
    }
    cluster.memory_capacity_mib = 16_000;
    cluster.run_until_idle();
    cluster.assert_fully_repaired();
}
