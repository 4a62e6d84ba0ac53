//! The layout in which an undeclared load of 9,000 Zipf-distributed tenants ends, on 144 nodes.

use raftvec_api::limits::DEFAULT_TARGET_SHARD_ITEM_COUNT;
use raftvec_api::shard_sizing::compute_slice_count;
use raftvec_api::sharding::get_home_shard;
use raftvec_resharding::*;

const FULL_ITEM_COUNT: u64 = 150_000_000;
const INITIAL_SHARD_COUNT: u32 = 48;

#[derive(Clone, Copy, Debug)]
enum LoadOrder {
    /// All tenants grow in proportion.
    Interleaved,
    LargestTenantFirst,
}

#[derive(Clone, Copy, Debug)]
struct BulkLoad {
    item_count: u64,
    target_item_count: u64,
    order: LoadOrder,
    /// Rounds of the planner during the load. The moves of a round finish before the next.
    round_count: u64,
    /// The planner sees the sizes times this during the load.
    projection_factor: f64,
}

const FULL_LOAD: BulkLoad = BulkLoad {
    item_count: FULL_ITEM_COUNT,
    target_item_count: DEFAULT_TARGET_SHARD_ITEM_COUNT,
    order: LoadOrder::Interleaved,
    round_count: 32,
    projection_factor: 1.0,
};

fn list_tenant_sizes(item_count: u64) -> Vec<u64> {
    let weights = (1..=9_000).map(|rank| 1.0 / f64::from(rank));
    let scale = item_count as f64 / weights.clone().sum::<f64>();
    weights.map(|weight| (weight * scale) as u64).collect()
}

/// Returns the shard requests per query, if queries follow the tenants' `sizes`.
fn compute_fan_out(sizes: &[u64], slice_counts: impl Iterator<Item = usize>) -> f64 {
    let weights = std::iter::zip(sizes, slice_counts).map(|(&size, count)| size * count as u64);
    weights.sum::<u64>() as f64 / sizes.iter().sum::<u64>() as f64
}

/// Applies the next moves, and returns how many items they copy.
fn run_round(collection: &mut CollectionLoad, projection_factor: f64) -> u64 {
    let mut projection = collection.clone();
    for tenant in &mut projection.tenants {
        tenant.item_count = (tenant.item_count as f64 * projection_factor) as u64;
    }
    match projection.create_plan() {
        Plan::AddShards(shard_count) => {
            collection.shard_count = shard_count as usize;
            run_round(collection, projection_factor)
        }
        Plan::Moves(moves) => (moves.into_iter())
            .map(|(name, request)| {
                let tenant = &mut collection.tenants[name.parse::<usize>().unwrap()];
                let previous = std::mem::replace(&mut tenant.shard_indexes, request.shard_indexes);
                match previous.len() == tenant.shard_indexes.len() {
                    true => tenant.item_count / previous.len() as u64,
                    false => tenant.item_count,
                }
            })
            .sum(),
    }
}

impl BulkLoad {
    /// Returns the settled collection, its fan-out, and the share of the items that was copied.
    fn simulate_load(self) -> (CollectionLoad, f64, f64) {
        let sizes = list_tenant_sizes(self.item_count);
        let create_tenant = |index: usize| TenantLoad {
            name: index.to_string(),
            item_count: 0,
            shard_indexes: vec![get_home_shard(&index.to_string(), INITIAL_SHARD_COUNT)],
            layout_version: 0,
            min_shard_count: 1,
            move_eligibility: MoveEligibility::Free,
        };
        let mut collection = CollectionLoad {
            tenants: (0..sizes.len()).map(create_tenant).collect(),
            shard_count: INITIAL_SHARD_COUNT as usize,
            full_shards: Default::default(),
            node_count: 144,
            replication_factor: 3,
            target_item_count: self.target_item_count,
        };
        let mut copied_count = 0;
        for round in 1..=self.round_count {
            let mut remaining_count = self.item_count * round / self.round_count;
            for (tenant, &size) in collection.tenants.iter_mut().zip(&sizes) {
                tenant.item_count = match self.order {
                    LoadOrder::Interleaved => size * round / self.round_count,
                    LoadOrder::LargestTenantFirst => size.min(remaining_count),
                };
                remaining_count -= tenant.item_count;
            }
            copied_count += run_round(&mut collection, self.projection_factor);
        }
        while let count @ 1.. = run_round(&mut collection, 1.0) {
            copied_count += count;
        }
        let slice_counts = (collection.tenants.iter()).map(|tenant| tenant.shard_indexes.len());
        let fan_out = compute_fan_out(&sizes, slice_counts);
        (
            collection,
            fan_out,
            copied_count as f64 / self.item_count as f64,
        )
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
    let (_, fan_out, copied_share) = FULL_LOAD.simulate_load();
    assert!(
        fan_out < 1.7 && copied_share < 0.25,
        "fan_out={fan_out} copied_share={copied_share}"
    );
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
    loads.extend([1.25, 1.5, 2.0].map(|projection_factor| BulkLoad {
        projection_factor,
        ..FULL_LOAD
    }));
    loads.extend([100, 125, 175, 200].map(|millions| BulkLoad {
        item_count: millions * 1_000_000,
        ..FULL_LOAD
    }));
    loads.push(BulkLoad {
        order: LoadOrder::LargestTenantFirst,
        ..FULL_LOAD
    });
    for load in loads {
        let (collection, fan_out, copied_share) = load.simulate_load();
        let mut sizes = vec![0; collection.shard_count];
        for tenant in &collection.tenants {
            for &index in &tenant.shard_indexes {
                sizes[index as usize] += tenant.item_count / tenant.shard_indexes.len() as u64;
            }
        }
        println!(
            "{load:?}: declared_fan_out={:.2} fan_out={fan_out:.2} copied={copied_share:.3} shards={} largest={}",
            compute_declared_fan_out(load.item_count, load.target_item_count),
            sizes.len(),
            sizes.iter().max().unwrap(),
        );
    }
}
