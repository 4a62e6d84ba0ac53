//! Summarizes the tables of a replica, from which the catalog leader estimates its future reads.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::ShardMachine;

/// A smaller replica reports no summary, so that idle shards add nothing to the heartbeats.
const MIN_ITEM_COUNT: u64 = 1_000;
/// The slices of split tenants are among a shard's largest tables.
const LISTED_TABLE_COUNT: usize = 8;
/// A shard is loading if its item count changes by more than one part in this many between samples.
const LOADING_DIVISOR: u64 = 1_024;
/// It stays so for this many samples.
const LOADING_SAMPLE_COUNT: u32 = 2;
/// One part in this many of the items may be unindexed, or missing from the summary.
const TOLERANCE_DIVISOR: u64 = 256;
/// A query takes about 0.1, 0.35 and 0.9 ms on 2,000, 90,000 and 3 M rows (journal 2060).
const COST_EXPONENT: f64 = 0.28;

/// Returns the relative CPU time of one request on a table of `item_count` items.
pub(crate) fn estimate_request_cost(item_count: u64) -> f64 {
    (item_count as f64).powf(COST_EXPONENT)
}

/// The sizes of a shard's tables. Each tenant has one.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct TableSummary {
    #[prost(uint64, tag = "1")]
    pub item_count: u64,
    /// The item counts of the largest tables, by the hash of the tenant's name.
    #[prost(btree_map = "fixed64, uint64", tag = "2")]
    pub largest_item_counts: BTreeMap<u64, u64>,
    /// The sum, over the other tables, of the item count times [`estimate_request_cost`].
    #[prost(double, tag = "3")]
    pub other_weight: f64,
    /// While it is set, the sizes are out of date.
    #[prost(bool, tag = "4")]
    pub is_loading: bool,
    #[prost(bool, tag = "5")]
    pub is_indexing: bool,
}

impl TableSummary {
    pub fn from_item_counts(mut item_counts: Vec<(String, u64)>) -> Self {
        item_counts.sort_by_key(|&(_, item_count)| Reverse(item_count));
        let (largest, others) = item_counts.split_at(LISTED_TABLE_COUNT.min(item_counts.len()));
        Self {
            item_count: item_counts.iter().map(|(_, item_count)| item_count).sum(),
            largest_item_counts: (largest.iter())
                .map(|(name, item_count)| (xxh3_64(name.as_bytes()), *item_count))
                .collect(),
            other_weight: (others.iter())
                .map(|&(_, item_count)| item_count as f64 * estimate_request_cost(item_count))
                .sum(),
            ..Self::default()
        }
    }
}

#[derive(Default)]
pub(crate) struct SizeMeter {
    item_count: u64,
    /// The samples since the last one that showed a load.
    stable_sample_count: u32,
    summary: TableSummary,
}

impl SizeMeter {
    pub fn get_summary(&self) -> Option<TableSummary> {
        (self.item_count >= MIN_ITEM_COUNT).then(|| self.summary.clone())
    }

    pub fn sample_machine(&mut self, machine: &impl ShardMachine) {
        let (item_count, unindexed_count) = machine.count_items_and_unindexed_vectors();
        let change = item_count.abs_diff(std::mem::replace(&mut self.item_count, item_count));
        self.stable_sample_count = match change > item_count / LOADING_DIVISOR {
            true => 0,
            false => self.stable_sample_count.saturating_add(1),
        };
        let is_loading = self.stable_sample_count < LOADING_SAMPLE_COUNT;
        let tolerance = item_count / TOLERANCE_DIVISOR;
        if item_count >= MIN_ITEM_COUNT
            && !is_loading
            && item_count.abs_diff(self.summary.item_count) > tolerance
        {
            self.summary = TableSummary {
                item_count,
                ..TableSummary::from_item_counts(machine.list_tenant_item_counts())
            };
        }
        self.summary.is_loading = is_loading;
        self.summary.is_indexing = unindexed_count > tolerance;
    }
}
