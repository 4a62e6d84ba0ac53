//! The layout in which an undeclared load of 9,000 Zipf-distributed tenants ends, on 144 nodes.

mod closed_loop;

use std::time::Duration;

use raftvec_api::limits::DEFAULT_TARGET_SHARD_ITEM_COUNT;
use raftvec_api::shard_sizing::compute_slice_count;
use raftvec_api::sharding::get_home_shard;
use raftvec_resharding::*;

const FULL_ITEM_COUNT: u64 = 150_000_000;
const INITIAL_SHARD_COUNT: u32 = 48;
/// Unless the shards limit the load.
const LOAD_DURATION: Duration = Duration::from_secs(256);

#[derive(Clone, Copy, Debug)]
enum LoadOrder {
    /// All tenants grow in proportion.
    Interleaved,
    LargestTenantFirst,
    /// Each tenant has its own client, and a shard takes at most its share of a round's items.
    ShardLimited,
}

#[derive(Clone, Copy, Debug)]
struct BulkLoad {
    item_count: u64,
    target_item_count: u64,
    order: LoadOrder,
    /// Rounds of the planner during the load. The moves of a round finish before the next.
    round_count: u64,
}

const FULL_LOAD: BulkLoad = BulkLoad {
    item_count: FULL_ITEM_COUNT,
    target_item_count: DEFAULT_TARGET_SHARD_ITEM_COUNT,
    order: LoadOrder::Interleaved,
    round_count: 32,
};

fn list_tenant_sizes(item_count: u64) -> Vec<u64> {
    let weights = (1..=9_000).map(|rank| 1.0 / f64::from(rank));
    let scale = item_count as f64 / weights.clone().sum::<f64>();
    weights.map(|weight| (weight * scale) as u64).collect()
}

fn create_empty_collection(tenant_count: usize, target_item_count: u64) -> CollectionLoad {
    let create_tenant = |index: usize| TenantLoad {
        name: index.to_string(),
        item_count: 0,
        shard_indexes: vec![get_home_shard(&index.to_string(), INITIAL_SHARD_COUNT)],
        layout_version: 0,
        min_shard_count: 1,
        move_eligibility: MoveEligibility::Free,
    };
    CollectionLoad {
        tenants: (0..tenant_count).map(create_tenant).collect(),
        shard_count: INITIAL_SHARD_COUNT as usize,
        full_shards: Default::default(),
        node_count: 144,
        replication_factor: 3,
        target_item_count,
    }
}

/// Returns the shard requests per query, if queries follow the tenants' `sizes`.
fn compute_fan_out(sizes: &[u64], slice_counts: impl Iterator<Item = usize>) -> f64 {
    let weights = std::iter::zip(sizes, slice_counts).map(|(&size, count)| size * count as u64);
    weights.sum::<u64>() as f64 / sizes.iter().sum::<u64>() as f64
}

fn create_plan(collection: &CollectionLoad, expected_counts: Option<&[u64]>) -> Plan {
    match expected_counts {
        Some(counts) => collection.clone().create_loading_plan(counts),
        None => collection.clone().create_plan(),
    }
}

/// Returns how many items the move copies.
fn apply_move(tenant: &mut TenantLoad, shard_indexes: Vec<u32>) -> u64 {
    let previous = std::mem::replace(&mut tenant.shard_indexes, shard_indexes);
    match previous.len() == tenant.shard_indexes.len() {
        true => tenant.item_count / previous.len() as u64,
        false => tenant.item_count,
    }
}

/// Applies the next moves, and returns how many items each copies.
fn run_round(collection: &mut CollectionLoad, expected_counts: Option<&[u64]>) -> Vec<u64> {
    match create_plan(collection, expected_counts) {
        Plan::AddShards(shard_count) => {
            collection.shard_count = shard_count as usize;
            run_round(collection, expected_counts)
        }
        Plan::Moves(moves) => (moves.into_iter())
            .map(|(name, request)| {
                let tenant = &mut collection.tenants[name.parse::<usize>().unwrap()];
                apply_move(tenant, request.shard_indexes)
            })
            .collect(),
    }
}

fn find_max_shard_size(collection: &CollectionLoad) -> u64 {
    let mut sizes = vec![0; collection.shard_count];
    for tenant in &collection.tenants {
        for &index in &tenant.shard_indexes {
            sizes[index as usize] += tenant.item_count / tenant.shard_indexes.len() as u64;
        }
    }
    sizes.into_iter().max().unwrap()
}

struct Outcome {
    collection: CollectionLoad,
    fan_out: f64,
    copied_share: f64,
    move_count: usize,
    loading_round_count: u64,
    /// The rounds with moves after the end of the load.
    settling_round_count: usize,
}

impl BulkLoad {
    fn add_items(self, collection: &mut CollectionLoad, sizes: &[u64], round: u64) {
        let get_demand = |tenant: &TenantLoad, size: u64| {
            size.div_ceil(self.round_count)
                .min(size - tenant.item_count)
        };
        let mut shard_demands = vec![0; collection.shard_count];
        for (tenant, &size) in collection.tenants.iter().zip(sizes) {
            for &index in &tenant.shard_indexes {
                shard_demands[index as usize] +=
                    get_demand(tenant, size) / tenant.shard_indexes.len() as u64;
            }
        }
        let shard_limit = self.item_count / self.round_count / u64::from(INITIAL_SHARD_COUNT);
        let mut remaining_count = self.item_count * round / self.round_count;
        for (tenant, &size) in collection.tenants.iter_mut().zip(sizes) {
            tenant.item_count = match self.order {
                LoadOrder::Interleaved => size * round / self.round_count,
                LoadOrder::LargestTenantFirst => size.min(remaining_count),
                LoadOrder::ShardLimited => {
                    let demands = tenant
                        .shard_indexes
                        .iter()
                        .map(|&index| shard_demands[index as usize]);
                    let max_demand = demands.fold(shard_limit, u64::max);
                    tenant.item_count
                        + (get_demand(tenant, size) * shard_limit).div_ceil(max_demand)
                }
            };
            remaining_count = remaining_count.saturating_sub(tenant.item_count);
        }
    }

    fn simulate_load(self) -> Outcome {
        let sizes = list_tenant_sizes(self.item_count);
        let mut collection = create_empty_collection(sizes.len(), self.target_item_count);
        let mut copied_counts = Vec::new();
        let (mut forecast, mut loading_round_count) = (LoadForecast::default(), 0);
        let mut forecast_counts = |collection: &CollectionLoad| {
            forecast.forecast_item_counts(
                collection,
                INITIAL_SHARD_COUNT,
                LOAD_DURATION / self.round_count as u32,
            )
        };
        forecast_counts(&collection);
        while (collection.tenants.iter().zip(&sizes))
            .any(|(tenant, &size)| tenant.item_count < size)
        {
            loading_round_count += 1;
            self.add_items(&mut collection, &sizes, loading_round_count);
            let expected_counts = forecast_counts(&collection);
            copied_counts.extend(run_round(&mut collection, expected_counts.as_deref()));
        }
        let rounds = std::iter::repeat_with(|| run_round(&mut collection, None));
        let settling_rounds = Vec::from_iter(rounds.take_while(|moves| !moves.is_empty()));
        copied_counts.extend(settling_rounds.concat());
        let slice_counts = (collection.tenants.iter()).map(|tenant| tenant.shard_indexes.len());
        let fan_out = compute_fan_out(&sizes, slice_counts);
        Outcome {
            collection,
            fan_out,
            copied_share: copied_counts.iter().sum::<u64>() as f64 / self.item_count as f64,
            move_count: copied_counts.len(),
            loading_round_count,
            settling_round_count: settling_rounds.len(),
        }
    }
}

fn compute_declared_fan_out(item_count: u64, target_item_count: u64) -> f64 {
    let sizes = list_tenant_sizes(item_count);
    let slice_counts = sizes
        .iter()
        .map(|&size| compute_slice_count(size, target_item_count));
    compute_fan_out(&sizes, slice_counts)
}

#[test]
fn default_target_gives_few_shard_requests_per_query_and_moves_few_items() {
    let fan_out = compute_declared_fan_out(FULL_ITEM_COUNT, DEFAULT_TARGET_SHARD_ITEM_COUNT);
    assert!(fan_out < 1.7, "declared: fan_out={fan_out}");
    for round_count in [1, 8, 32] {
        let load = BulkLoad {
            round_count,
            ..FULL_LOAD
        };
        let Outcome {
            fan_out,
            copied_share,
            settling_round_count,
            ..
        } = load.simulate_load();
        assert!(
            fan_out < 1.7 && copied_share < 0.25 && settling_round_count <= 5,
            "round_count={round_count} fan_out={fan_out} copied_share={copied_share} \
             settling_round_count={settling_round_count}"
        );
    }
}

#[test]
fn forecast_splits_early_only_the_tenants_that_grow_with_the_collection() {
    for (order, max_copied_share, max_round_count) in [
        (LoadOrder::Interleaved, 0.1, 32),
        (LoadOrder::LargestTenantFirst, 0.4, 32),
        (LoadOrder::ShardLimited, 0.25, 100),
    ] {
        let Outcome {
            fan_out,
            copied_share,
            move_count,
            loading_round_count,
            ..
        } = BulkLoad { order, ..FULL_LOAD }.simulate_load();
        assert!(
            fan_out < 1.7
                && copied_share < max_copied_share
                && move_count < 100
                && loading_round_count <= max_round_count,
            "order={order:?} fan_out={fan_out} copied_share={copied_share} move_count={move_count} \
             loading_round_count={loading_round_count}"
        );
    }
}

#[test]
#[ignore = "prints the figures of journal/1521-shard-size.md"]
fn measure_bulk_loads() {
    let mut loads = Vec::new();
    for target_item_count in [2_000_000, 2_600_000, 3_200_000, 4_000_000] {
        loads.extend([1, 8, 32, 128].map(|round_count| BulkLoad {
            target_item_count,
            round_count,
            ..FULL_LOAD
        }));
    }
    loads.extend([20, 50, 100, 125, 175, 200].map(|millions| BulkLoad {
        item_count: millions * 1_000_000,
        ..FULL_LOAD
    }));
    loads.push(BulkLoad {
        order: LoadOrder::LargestTenantFirst,
        round_count: 256,
        ..FULL_LOAD
    });
    let orders = [LoadOrder::LargestTenantFirst, LoadOrder::ShardLimited];
    loads.extend(orders.map(|order| BulkLoad { order, ..FULL_LOAD }));
    for load in loads {
        let Outcome {
            collection,
            fan_out,
            copied_share,
            move_count,
            loading_round_count,
            settling_round_count,
        } = load.simulate_load();
        println!(
            "{load:?}: declared_fan_out={:.2} fan_out={fan_out:.2} copied={copied_share:.3} moves={move_count} loading_rounds={loading_round_count} settling_rounds={settling_round_count} shards={} largest={}",
            compute_declared_fan_out(load.item_count, load.target_item_count),
            collection.shard_count,
            find_max_shard_size(&collection),
        );
    }
}
