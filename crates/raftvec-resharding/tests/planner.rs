//! Runs the planner until a collection settles.

use raftvec_resharding::*;
use rand::prelude::*;

const TARGET: u64 = 2_000_000;

/// The tenants have Zipf-distributed sizes, and are spread over the shards in turn.
fn create_collection(
    item_count: u64,
    tenant_count: u32,
    shard_count: u32,
    node_count: usize,
) -> CollectionLoad {
    let total_weight: f64 = (1..=tenant_count).map(|rank| 1.0 / f64::from(rank)).sum();
    let create_tenant = |rank: u32| TenantLoad {
        name: rank.to_string(),
        item_count: (item_count as f64 / total_weight / f64::from(rank)).ceil() as u64,
        shard_indexes: vec![rank % shard_count],
        layout_version: 0,
        min_shard_count: 1,
        move_eligibility: MoveEligibility::Free,
    };
    CollectionLoad {
        tenants: (1..=tenant_count).map(create_tenant).collect(),
        shard_count: shard_count as usize,
        full_shards: Default::default(),
        node_count,
        replication_factor: 3,
        target_item_count: TARGET,
    }
}

/// Applies plans until one is empty. Returns the number of moves, and the items that they copied.
fn settle_collection(collection: &mut CollectionLoad) -> (usize, u64) {
    let (mut move_count, mut copied_count) = (0, 0);
    loop {
        match collection.clone().create_plan() {
            Plan::AddShards(shard_count) => collection.shard_count = shard_count as usize,
            Plan::Moves(moves) if moves.is_empty() => return (move_count, copied_count),
            Plan::Moves(moves) => {
                for (name, request) in moves {
                    let tenant = collection
                        .tenants
                        .iter_mut()
                        .find(|tenant| tenant.name == name)
                        .unwrap();
                    let slice_count = request.shard_indexes.len();
                    let is_resize = slice_count != tenant.shard_indexes.len();
                    copied_count +=
                        tenant.item_count / if is_resize { 1 } else { slice_count as u64 };
                    tenant.shard_indexes = request.shard_indexes;
                    move_count += 1;
                }
            }
        }
        assert!(
            move_count < 10 * collection.tenants.len() + 100,
            "the planner does not settle"
        );
    }
}

fn list_shard_sizes(collection: &CollectionLoad) -> Vec<u64> {
    let mut sizes = vec![0; collection.shard_count];
    for tenant in &collection.tenants {
        for &shard_index in &tenant.shard_indexes {
            sizes[shard_index as usize] += tenant.item_count / tenant.shard_indexes.len() as u64;
        }
    }
    sizes
}

#[test]
fn one_shard_spreads_only_once_nodes_are_added() {
    let mut collection = create_collection(1_000_000, 200, 1, 3);
    assert_eq!(settle_collection(&mut collection), (0, 0));
    collection.node_count = 9;
    let (move_count, copied_count) = settle_collection(&mut collection);
    let sizes = list_shard_sizes(&collection);
    println!("{move_count} moves, {copied_count} items copied, sizes {sizes:?}");
    assert_eq!(sizes.len(), 9);
    assert!(
        sizes
            .iter()
            .all(|size| (50_000..=collection.tenants[0].item_count).contains(size)),
        "{sizes:?}"
    );
    assert!(copied_count < 900_000);
}

#[test]
fn large_deployment_settles_and_ignores_noise() {
    let mut collection = create_collection(150_000_000, 9_000, 48, 144);
    let (move_count, copied_count) = settle_collection(&mut collection);
    let sizes = list_shard_sizes(&collection);
    let (min_size, max_size) = (sizes.iter().min().unwrap(), sizes.iter().max().unwrap());
    println!(
        "{move_count} moves, {copied_count} items copied, {} shards of {min_size} to {max_size}",
        sizes.len()
    );
    assert!(*min_size > 400_000 && *max_size <= TARGET * 3 / 2 && copied_count < 150_000_000);

    let mut random = StdRng::seed_from_u64(1);
    let item_counts = Vec::from_iter(collection.tenants.iter().map(|tenant| tenant.item_count));
    let moves_by_round = Vec::from_iter((0..40).map(|_| {
        for (tenant, &item_count) in collection.tenants.iter_mut().zip(&item_counts) {
            tenant.item_count = (item_count as f64 * random.random_range(0.95..1.05)) as u64;
        }
        settle_collection(&mut collection).0
    }));
    println!("moves under noise: {moves_by_round:?}");
    assert!(
        moves_by_round[20..].iter().sum::<usize>() <= 20,
        "{moves_by_round:?}"
    );
}

#[test]
fn tenant_splits_and_merges_with_hysteresis() {
    let mut collection = create_collection(1, 1, 1, 6);
    for (item_count, expected_count) in [
        (3_000_000, 1),
        (3_100_000, 2),
        (1_100_000, 2),
        (9_000_000, 5),
        (2_400_000, 2),
        (0, 1),
    ] {
        collection.tenants[0].item_count = item_count;
        settle_collection(&mut collection);
        assert_eq!(
            collection.tenants[0].shard_indexes.len(),
            expected_count,
            "{item_count}"
        );
    }
    assert_eq!(collection.shard_count, 5);
}

#[test]
fn constraints_of_operators_and_nodes_hold() {
    let mut collection = create_collection(1_000_000, 200, 1, 9);
    collection.full_shards = [1].into();
    collection.tenants[0].move_eligibility = MoveEligibility::Pinned;
    collection.tenants[1].move_eligibility = MoveEligibility::Blocked;
    collection.shard_count = 4;
    (
        collection.tenants[199].shard_indexes,
        collection.tenants[199].min_shard_count,
    ) = (vec![2, 3], 2);
    settle_collection(&mut collection);
    assert_eq!(list_shard_sizes(&collection)[1], 0);
    assert!(
        collection.tenants[..2]
            .iter()
            .all(|tenant| tenant.shard_indexes == [0])
    );
    assert_eq!(collection.tenants[199].shard_indexes.len(), 2);
}

#[test]
fn split_adds_shards_for_its_slices_and_begins_with_the_largest_tenant() {
    let mut collection = create_collection(1, 6, 4, 4);
    let item_counts = [
        1_200_000, 1_200_000, 1_200_000, 400_000, 3_100_000, 5_000_000,
    ];
    for (tenant, item_count) in collection.tenants.iter_mut().zip(item_counts) {
        tenant.item_count = item_count;
    }
    while let Plan::AddShards(shard_count) = collection.clone().create_plan() {
        collection.shard_count = shard_count as usize;
    }
    let Plan::Moves(moves) = collection.clone().create_plan() else {
        unreachable!()
    };
    assert_eq!(moves[0].0, "6");
    settle_collection(&mut collection);
    let sizes = list_shard_sizes(&collection);
    for tenant in collection
        .tenants
        .iter()
        .filter(|tenant| tenant.item_count > TARGET)
    {
        let slice_size = tenant.item_count / tenant.shard_indexes.len() as u64;
        let mut shard_indexes = tenant.shard_indexes.iter();
        assert!(
            shard_indexes.all(|&index| sizes[index as usize] <= slice_size + TARGET / 4),
            "{tenant:?} {sizes:?}"
        );
    }
}
