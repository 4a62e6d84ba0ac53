//! Estimates each shard's demand from its tables, until its collection has a measured load.
//!
//! A tenant's share of the queries is assumed to be its share of the items, and each slice of a split
//! tenant gets all its queries. The rule for read replicas is relative, so no query rate is needed.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_replication::{GroupId, NodeId};
use uuid::Uuid;

use super::ReportExtension;
use crate::catalog::{CatalogState, CollectionRecord, Group};
use crate::size_meter::{TableSummary, estimate_request_cost};

/// The expected demands of a collection sum to this share of its nodes' capacity.
pub(super) const EXPECTED_UTILIZATION: f64 = 0.15;
/// A collection's load counts as measured once its mean has reached this share.
const MIN_MEASURED_UTILIZATION: f64 = 0.02;
/// It no longer does after the collection has grown by this factor.
const MAX_GROWTH_FACTOR: u64 = 2;
/// On fewer nodes, a busy shard already has a large part of the capacity.
const MIN_NODE_COUNT: usize = 12;
/// The sizes of shards with uniform tenants differ by less than this factor.
const MIN_RATIO_TO_MEDIAN: f64 = 2.0;
/// Replaces a `target_shard_item_count` of 0.
const DEFAULT_TARGET_ITEM_COUNT: u64 = 2_000_000;

#[derive(Clone, Debug, Default)]
pub(super) struct ExpectedLoad {
    /// In reference cores.
    pub demands: BTreeMap<GroupId, f64>,
    /// The large, busy shards whose load has ended and whose voters have built their indexes.
    pub copyable_group_ids: BTreeSet<GroupId>,
    /// The nodes that are building an index. The slowest ones are the last to finish.
    pub indexing_node_ids: BTreeSet<NodeId>,
    /// The item count of each collection when it last had a measured load.
    measured_item_counts: BTreeMap<Uuid, u64>,
}

/// The summaries of one shard, by node.
type Summaries<'a> = BTreeMap<NodeId, &'a TableSummary>;

impl ExpectedLoad {
    /// Returns the next estimate. `get_mean_demand` returns a shard's measured demand.
    pub fn compute_next(
        &self,
        state: &CatalogState,
        reports: &[(NodeId, &ReportExtension)],
        get_capacity: impl Fn(NodeId) -> f64,
        get_mean_demand: impl Fn(GroupId) -> f64,
    ) -> Self {
        let mut next = Self::default();
        let mut summaries = BTreeMap::<GroupId, Summaries<'_>>::new();
        for &(node_id, report) in reports {
            for (&group_id, replica) in &report.replicas {
                if let Some(tables) = &replica.tables {
                    (summaries.entry(group_id).or_default()).insert(node_id, tables);
                    (next.indexing_node_ids).extend(tables.is_indexing.then_some(node_id));
                }
            }
        }
        for record in state.list_active_collections() {
            let shards = Vec::from_iter(record.shards.iter().filter_map(|group| {
                let summaries = summaries.get(&group.id)?;
                let tables = summaries.values().max_by_key(|tables| tables.item_count)?;
                Some(ShardTables {
                    group,
                    tables,
                    summaries,
                })
            }));
            let voters = shards.iter().flat_map(|shard| &shard.group.voters);
            let node_ids = BTreeSet::from_iter(voters.copied());
            let capacity: f64 = node_ids.iter().copied().map(&get_capacity).sum();
            let item_count = shards.iter().map(|shard| shard.tables.item_count).sum();
            let demand: f64 = (shards.iter().map(|shard| get_mean_demand(shard.group.id))).sum();
            let measured_count = match demand > capacity * MIN_MEASURED_UTILIZATION {
                true => Some(item_count),
                false => None,
            }
            .max(self.measured_item_counts.get(&record.uuid).copied());
            (next.measured_item_counts).extend(measured_count.map(|count| (record.uuid, count)));
            if node_ids.len() >= MIN_NODE_COUNT
                && item_count > measured_count.unwrap_or(0) * MAX_GROWTH_FACTOR
            {
                next.add_collection(record, &shards, capacity);
            }
        }
        next
    }

    fn add_collection(
        &mut self,
        record: &CollectionRecord,
        shards: &[ShardTables<'_>],
        capacity: f64,
    ) {
        let weights = compute_weights(shards);
        let mut sorted_weights = weights.clone();
        sorted_weights.sort_by(f64::total_cmp);
        let min_weight = sorted_weights[weights.len() / 2] * MIN_RATIO_TO_MEDIAN;
        let scale = capacity * EXPECTED_UTILIZATION / weights.iter().sum::<f64>().max(1.0);
        // A smaller shard is copied soon enough after its load is measured.
        let min_item_count = match record.spec.0.target_shard_item_count {
            0 => DEFAULT_TARGET_ITEM_COUNT / 2,
            target_item_count => target_item_count / 2,
        };
        let is_loading = shards.iter().any(|shard| shard.tables.is_loading);
        for (shard, weight) in shards.iter().zip(weights) {
            self.demands.insert(shard.group.id, weight * scale);
            if !is_loading
                && weight > min_weight
                && shard.tables.item_count >= min_item_count
                && shard.is_indexed()
            {
                self.copyable_group_ids.insert(shard.group.id);
            }
        }
    }
}

struct ShardTables<'a> {
    group: &'a Group,
    tables: &'a TableSummary,
    summaries: &'a Summaries<'a>,
}

impl ShardTables<'_> {
    /// Any voter can be the donor of the index.
    fn is_indexed(&self) -> bool {
        self.group.voters.iter().all(|voter| {
            let tables = self.summaries.get(voter);
            tables.is_some_and(|tables| !tables.is_indexing && !tables.is_loading)
        })
    }
}

/// Returns the relative CPU time of each shard's reads.
fn compute_weights(shards: &[ShardTables<'_>]) -> Vec<f64> {
    let mut tenant_item_counts = BTreeMap::<u64, u64>::new();
    for shard in shards {
        for (&tenant, &item_count) in &shard.tables.largest_item_counts {
            *tenant_item_counts.entry(tenant).or_default() += item_count;
        }
    }
    let compute_weight = |shard: &ShardTables<'_>| {
        let weights = (shard.tables.largest_item_counts.iter()).map(|(tenant, &item_count)| {
            tenant_item_counts[tenant] as f64 * estimate_request_cost(item_count)
        });
        shard.tables.other_weight + weights.sum::<f64>()
    };
    shards.iter().map(compute_weight).collect()
}
