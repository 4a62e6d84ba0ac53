//! The load of the deployment, batch by batch: ten clients with ten batches in flight each, shards of
//! a limited rate, and moves that take time. One client has only the largest tenant. See journal 2130.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::*;

const CLIENT_COUNT: usize = 10;
const BATCHES_PER_CLIENT: usize = 10;
const BATCH_ITEM_COUNT: u64 = 830;
/// Of a batch, besides its time in the shards' queues.
const LATENCY_US: u64 = 70_000;
const ROUND_INTERVAL_US: u64 = 1_500_000;
/// The fixed time of a move, and that until added shards serve.
const STEP_DURATION_US: u64 = 4_000_000;
const COPIED_ITEMS_PER_S: u64 = 40_000;

#[derive(Debug)]
struct LoadFigures {
    /// Until the last batch or move has ended.
    duration_s: u64,
    fan_out: f64,
    copied_share: f64,
    max_shard_item_count: u64,
    /// Of the five largest tenants.
    slice_counts: Vec<usize>,
}

/// Returns each client's batches, as tenant index and item count, in a fixed pseudorandom order.
fn assign_batches(sizes: &[u64]) -> Vec<Vec<(usize, u64)>> {
    let mut clients = vec![(0, Vec::new()); CLIENT_COUNT];
    for (index, &size) in sizes.iter().enumerate() {
        let (total, batches) = clients.iter_mut().min_by_key(|client| client.0).unwrap();
        *total += size;
        let offsets = (0..size).step_by(BATCH_ITEM_COUNT as usize);
        batches.extend(offsets.map(|offset| (index, offset)));
    }
    let shuffle_batches = |(_, mut batches): (u64, Vec<(usize, u64)>)| {
        batches.sort_by_cached_key(|batch| get_home_shard(&format!("{batch:?}"), u32::MAX));
        let count_items = |(index, offset)| (index, BATCH_ITEM_COUNT.min(sizes[index] - offset));
        Vec::from_iter(batches.into_iter().map(count_items))
    };
    clients.into_iter().map(shuffle_batches).collect()
}

#[derive(Default)]
struct Resharder {
    forecast: LoadForecast,
    /// By tenant index. A moving tenant's batches wait until then.
    move_end_times_us: BTreeMap<usize, u64>,
    ready_time_us: u64,
    copied_count: u64,
}

impl Resharder {
    fn run_round(&mut self, collection: &mut CollectionLoad, time_us: u64) {
        for (index, _) in (self.move_end_times_us).extract_if(.., |_, end_us| *end_us <= time_us) {
            collection.tenants[index].move_eligibility = MoveEligibility::Free;
        }
        let interval = Duration::from_micros(ROUND_INTERVAL_US);
        let counts =
            (self.forecast).forecast_item_counts(collection, INITIAL_SHARD_COUNT, interval);
        if time_us < self.ready_time_us {
            return;
        }
        match create_plan(collection, counts.as_deref()) {
            Plan::AddShards(shard_count) => {
                collection.shard_count = shard_count as usize;
                self.ready_time_us = time_us + STEP_DURATION_US;
            }
            Plan::Moves(moves) => {
                for (name, request) in moves {
                    let index: usize = name.parse().unwrap();
                    let tenant = &mut collection.tenants[index];
                    let item_count = apply_move(tenant, request.shard_indexes);
                    tenant.move_eligibility = MoveEligibility::Moving;
                    let copy_us = item_count * 1_000_000 / COPIED_ITEMS_PER_S;
                    (self.move_end_times_us).insert(index, time_us + STEP_DURATION_US + copy_us);
                    self.copied_count += item_count;
                }
            }
        }
    }
}

fn simulate_clients(shard_items_per_s: u64) -> LoadFigures {
    let sizes = list_tenant_sizes(FULL_ITEM_COUNT);
    let mut clients = assign_batches(&sizes);
    let mut collection = create_empty_collection(sizes.len(), DEFAULT_TARGET_SHARD_ITEM_COUNT);
    let (mut resharder, mut idle_times_us) = (Resharder::default(), BTreeMap::<u32, u64>::new());
    // When each client can next send a batch, and the batch if a move has delayed it.
    let slots = (0..CLIENT_COUNT * BATCHES_PER_CLIENT).map(|slot| (0, slot % CLIENT_COUNT, None));
    let mut events = BinaryHeap::from_iter(slots.map(Reverse));
    let (mut round_time_us, mut end_time_us) = (0, 0);
    while round_time_us < end_time_us + 10 * ROUND_INTERVAL_US {
        resharder.run_round(&mut collection, round_time_us);
        end_time_us = (resharder.move_end_times_us.values().copied()).fold(end_time_us, u64::max);
        round_time_us += ROUND_INTERVAL_US;
        while (events.peek()).is_some_and(|Reverse((time_us, ..))| *time_us < round_time_us) {
            let Reverse((time_us, client, delayed_batch)) = events.pop().unwrap();
            let Some((index, count)) = delayed_batch.or_else(|| clients[client].pop()) else {
                continue;
            };
            let move_end_us = resharder.move_end_times_us.get(&index);
            if let Some(&end_us) = move_end_us.filter(|&&end_us| end_us > time_us) {
                events.push(Reverse((end_us, client, Some((index, count)))));
                continue;
            }
            let tenant = &mut collection.tenants[index];
            tenant.item_count += count;
            let items_per_s = shard_items_per_s * tenant.shard_indexes.len() as u64;
            let finish_times_us = tenant.shard_indexes.iter().map(|&shard_index| {
                let idle_time_us = idle_times_us.entry(shard_index).or_default();
                *idle_time_us = time_us.max(*idle_time_us) + count * 1_000_000 / items_per_s;
                *idle_time_us
            });
            let response_time_us = finish_times_us.max().unwrap() + LATENCY_US;
            end_time_us = end_time_us.max(response_time_us);
            events.push(Reverse((response_time_us, client, None)));
        }
    }
    let slice_counts = (collection.tenants.iter()).map(|tenant| tenant.shard_indexes.len());
    LoadFigures {
        duration_s: end_time_us / 1_000_000,
        fan_out: compute_fan_out(&sizes, slice_counts.clone()),
        copied_share: resharder.copied_count as f64 / FULL_ITEM_COUNT as f64,
        max_shard_item_count: find_max_shard_size(&collection),
        slice_counts: slice_counts.take(5).collect(),
    }
}

#[test]
fn saturated_shards_delay_no_split_until_the_end_of_the_load() {
    for shard_items_per_s in [14_000, 20_000, 27_000] {
        let figures = simulate_clients(shard_items_per_s);
        println!("shard_items_per_s={shard_items_per_s}: {figures:.2?}");
        assert!(
            figures.duration_s < 700
                && figures.fan_out < 1.7
                && figures.copied_share < 0.12
                && figures.max_shard_item_count < 5_000_000
                && (4..=6).contains(&figures.slice_counts[0]),
            "shard_items_per_s={shard_items_per_s}: {figures:?}"
        );
    }
}
