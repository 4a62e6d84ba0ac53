//! Decides which tenants move, and when a collection gets more shards.
//!
//! It has no memory, and cannot oscillate while the sizes are constant. A split or a merge gives
//! slices of a size that triggers neither, and every other move lowers the sum of the squared shard
//! sizes. Query load plays no part, because read replicas follow it faster and more cheaply.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeSet;

use raftvec_api::MoveTenant;
use raftvec_api::limits::MAX_SHARD_COUNT;
use raftvec_api::shard_sizing::compute_slice_count;

/// A collection runs this many moves at a time, or more if it has many shards.
const MIN_CONCURRENT_MOVE_COUNT: usize = 8;
/// Each move occupies a source and a target, so at most half of the shards take part in one.
const SHARDS_PER_CONCURRENT_MOVE: usize = 4;
/// Up to this many nodes, a collection gets one shard for each, so that placement can balance them.
/// More nodes get one replica each: filling three times as many shards would move most rows.
const MAX_NODE_COUNT_WITH_OWN_SHARD: usize = 16;
/// A tenant that is split again during a load gains at least this many slices. Its shards have
/// probably limited its growth, and each further split would copy all its rows.
const MIN_REPEATED_SPLIT_GAIN: usize = 2;

// Shares of the target.
const SPLIT_SHARE: f64 = 1.5;
/// During a load, a tenant is split if its slices are expected to exceed this. It is below
/// [`SPLIT_SHARE`], because a saturated shard hides part of a tenant's demand. See journal 2130.
const EARLY_SPLIT_SHARE: f64 = 1.3;
/// A larger tenant is split only by its present size. Its copy would cost more than the split gains.
const MAX_EARLY_SHARE: f64 = 2.0;
const MERGE_SHARE: f64 = 0.25;
/// A split adds shards rather than put a slice beside more than this of other tenants. Every read
/// replica of the slice would have to hold those too.
const MAX_COLOCATED_SHARE: f64 = 0.25;
/// The least mean size of the shards that are added to use more nodes.
const MIN_SHARD_SHARE: f64 = 0.05;
/// The least imbalance that is worth correcting.
const MIN_IMBALANCE_SHARE: f64 = 0.025;
/// During a load, only a shard of this size gives up slices that are below that imbalance. Each move
/// costs its busy source a purge and a save.
const MAX_LOADING_SHARE: f64 = 2.0;

// Shares of the mean shard size, outside which the collection is unbalanced.
const MAX_BALANCED_SHARE: f64 = 1.5;
const MIN_BALANCED_SHARE: f64 = 0.5;

/// What the planner may do with a tenant.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MoveEligibility {
    /// Anything.
    Free,
    /// An operator has placed it, so it moves only if it must be split.
    Pinned,
    /// It is moving to its `shard_indexes`.
    Moving,
    /// Its last move has failed recently, or it has reached the limit on recent moves.
    Blocked,
}

/// One tenant, whose items are spread evenly over its shards.
#[derive(Clone, Debug)]
pub struct TenantLoad {
    /// Empty in a collection without tenants.
    pub name: String,
    /// Live items on all its shards.
    pub item_count: u64,
    /// Its shards.
    pub shard_indexes: Vec<u32>,
    /// The version of that layout.
    pub layout_version: u64,
    /// A merge leaves at least this many shards, which a user has asked for.
    pub min_shard_count: usize,
    /// What the planner may do with it.
    pub move_eligibility: MoveEligibility,
}

impl TenantLoad {
    fn get_slice_size(&self) -> f64 {
        self.item_count as f64 / self.shard_indexes.len() as f64
    }

    /// Returns the `sizes` of all shards without this tenant.
    fn subtract_slices(&self, sizes: &[f64]) -> Vec<f64> {
        let mut other_sizes = sizes.to_vec();
        for &shard_index in &self.shard_indexes {
            other_sizes[shard_index as usize] -= self.get_slice_size();
        }
        other_sizes
    }
}

/// The planner's input.
#[derive(Clone, Debug)]
pub struct CollectionLoad {
    /// Every tenant.
    pub tenants: Vec<TenantLoad>,
    /// The current number of shards.
    pub shard_count: usize,
    /// The shards that must not receive items.
    pub full_shards: BTreeSet<u32>,
    /// Nodes in the cluster.
    pub node_count: usize,
    /// Replicas of each shard.
    pub replication_factor: usize,
    /// The intended greatest mean size of a shard, and size of a tenant's slice.
    pub target_item_count: u64,
}

/// What the sizes in a [`CollectionLoad`] are.
#[derive(Clone, Copy, PartialEq)]
enum Activity {
    Steady,
    /// The present ones during a bulk load.
    Loading,
    /// Those that are expected at its end. They only cause splits, of every tenant that is not blocked.
    Forecast,
}

/// The planner's output.
#[derive(Debug, PartialEq)]
pub enum Plan {
    /// The collection needs this many shards before anything moves.
    AddShards(u32),
    /// Each tenant's name and request. It is empty once the collection has settled.
    Moves(Vec<(String, MoveTenant)>),
}

impl CollectionLoad {
    /// Returns whether a collection of one shard with `item_count` certainly needs no change.
    pub fn is_too_small(item_count: u64, target_item_count: u64) -> bool {
        (item_count as f64) < MIN_SHARD_SHARE * target_item_count as f64
    }

    /// Plans the next changes of a collection that is not being loaded.
    pub fn create_plan(self) -> Plan {
        self.plan_changes(Activity::Steady)
    }

    /// Plans the next changes during a bulk load. `expected_counts` has an item count for each tenant,
    /// by which it is split. Nothing is merged, and only large imbalances are corrected.
    pub fn create_loading_plan(self, expected_counts: &[u64]) -> Plan {
        let mut forecast = self.clone();
        for (tenant, &item_count) in forecast.tenants.iter_mut().zip(expected_counts) {
            let is_due = tenant.get_slice_size() > self.scale_target(SPLIT_SHARE);
            let is_early = (tenant.item_count as f64) < self.scale_target(MAX_EARLY_SHARE);
            tenant.item_count = item_count;
            let is_expected = tenant.get_slice_size() > self.scale_target(EARLY_SPLIT_SHARE);
            let should_split = is_due || (is_early && is_expected);
            if !should_split && tenant.move_eligibility != MoveEligibility::Moving {
                tenant.move_eligibility = MoveEligibility::Blocked;
            }
        }
        match forecast.plan_changes(Activity::Forecast) {
            Plan::Moves(moves) if moves.is_empty() => self.plan_changes(Activity::Loading),
            plan => plan,
        }
    }

    fn plan_changes(mut self, activity: Activity) -> Plan {
        // Every node holds every item, and more shards would only make queries fan out.
        if self.node_count <= self.replication_factor {
            return Plan::Moves(Vec::new());
        }
        let shard_count = self.compute_shard_count(activity);
        if shard_count > self.shard_count && activity != Activity::Forecast {
            return Plan::AddShards(shard_count as u32);
        }
        // The largest tenants have the most queries, and their moves grow the fastest with a delay.
        self.tenants
            .sort_by_key(|tenant| Reverse(tenant.item_count));
        let tenants = self.tenants.iter();
        let running_count = tenants
            .filter(|tenant| tenant.move_eligibility == MoveEligibility::Moving)
            .count();
        let mut moves = Vec::new();
        let max_count =
            MIN_CONCURRENT_MOVE_COUNT.max(self.shard_count / SHARDS_PER_CONCURRENT_MOVE);
        for _ in running_count..max_count {
            let sizes = self.sum_shard_sizes();
            match self.count_missing_shards(&sizes, activity) {
                0 => {}
                count if moves.is_empty() => {
                    return Plan::AddShards((self.shard_count + count) as u32);
                }
                _ => break,
            }
            let Some((index, shard_indexes, reason)) = self
                .plan_resize(&sizes, activity)
                .or_else(|| self.plan_balancing(&sizes, activity))
            else {
                break;
            };
            let tenant = &mut self.tenants[index];
            (tenant.shard_indexes, tenant.move_eligibility) =
                (shard_indexes.clone(), MoveEligibility::Moving);
            let request = MoveTenant {
                shard_indexes,
                reason,
                expected_layout_version: Some(tenant.layout_version),
                is_automatic: true,
            };
            moves.push((tenant.name.clone(), request));
        }
        Plan::Moves(moves)
    }

    fn scale_target(&self, share: f64) -> f64 {
        share * self.target_item_count as f64
    }

    fn compute_slice_count(&self, tenant: &TenantLoad, activity: Activity) -> usize {
        let (current_count, slice_size) = (tenant.shard_indexes.len(), tenant.get_slice_size());
        let fitting_count = compute_slice_count(tenant.item_count, self.target_item_count);
        match tenant.move_eligibility {
            MoveEligibility::Free | MoveEligibility::Pinned if activity == Activity::Forecast => {
                match current_count {
                    1 => fitting_count,
                    _ => (fitting_count.max(current_count + MIN_REPEATED_SPLIT_GAIN))
                        .min(MAX_SHARD_COUNT),
                }
            }
            MoveEligibility::Free | MoveEligibility::Pinned
                if slice_size > self.scale_target(SPLIT_SHARE) =>
            {
                fitting_count
            }
            MoveEligibility::Free if slice_size < self.scale_target(MERGE_SHARE) => fitting_count
                .max(tenant.min_shard_count)
                .clamp(1, current_count),
            _ => current_count,
        }
    }

    /// No shard is added that nothing could fill.
    fn compute_shard_count(&self, activity: Activity) -> usize {
        let item_count: u64 = self.tenants.iter().map(|tenant| tenant.item_count).sum();
        let tenants = self.tenants.iter().filter(|tenant| tenant.item_count > 0);
        let slice_counts = tenants.map(|tenant| self.compute_slice_count(tenant, activity));
        let count_by_size = item_count.div_ceil(self.target_item_count) as usize;
        let count_by_nodes = (self.node_count.min(MAX_NODE_COUNT_WITH_OWN_SHARD))
            .max(self.node_count.div_ceil(self.replication_factor))
            .min((item_count as f64 / self.scale_target(MIN_SHARD_SHARE)) as usize);
        let max_count = slice_counts.clone().sum::<usize>().min(MAX_SHARD_COUNT);
        (count_by_size.max(count_by_nodes).min(max_count)).max(slice_counts.max().unwrap_or(0))
    }

    /// Returns how many more shards the due splits need, to give each slice one of its own.
    fn count_missing_shards(&self, sizes: &[f64], activity: Activity) -> usize {
        let (mut other_sizes, mut slice_count) = (sizes.to_vec(), 0);
        for tenant in &self.tenants {
            if self.compute_slice_count(tenant, activity) > tenant.shard_indexes.len() {
                slice_count += self.compute_slice_count(tenant, activity);
                other_sizes = tenant.subtract_slices(&other_sizes);
            }
        }
        let max_size = self.scale_target(MAX_COLOCATED_SHARE);
        let available_count = other_sizes.iter().filter(|&&size| size <= max_size).count();
        (slice_count.saturating_sub(available_count))
            .min(MAX_SHARD_COUNT.saturating_sub(self.shard_count))
    }

    fn sum_shard_sizes(&self) -> Vec<f64> {
        let mut sizes = vec![0.0; self.shard_count];
        for tenant in &self.tenants {
            for &shard_index in &tenant.shard_indexes {
                sizes[shard_index as usize] += tenant.get_slice_size();
            }
        }
        sizes
    }

    /// Lists the shards that may receive items, smallest first.
    fn list_targets(&self, sizes: &[f64]) -> Vec<u32> {
        let mut shard_indexes = Vec::from_iter(0..self.shard_count as u32);
        shard_indexes.retain(|index| !self.full_shards.contains(index));
        shard_indexes
            .sort_by(|&left, &right| sizes[left as usize].total_cmp(&sizes[right as usize]));
        shard_indexes
    }

    fn plan_resize(&self, sizes: &[f64], activity: Activity) -> Option<(usize, Vec<u32>, String)> {
        self.tenants.iter().enumerate().find_map(|(index, tenant)| {
            let slice_count = self.compute_slice_count(tenant, activity);
            let verb = match slice_count.cmp(&tenant.shard_indexes.len()) {
                Ordering::Greater if activity == Activity::Forecast => "split by the expected size",
                Ordering::Greater => "split",
                Ordering::Less if activity == Activity::Steady => "merge",
                _ => return None,
            };
            let other_sizes = tenant.subtract_slices(sizes);
            let mut shard_indexes = self.list_targets(&other_sizes).get(..slice_count)?.to_vec();
            shard_indexes.sort_unstable();
            let reason = format!(
                "{verb}: {:.0} items on each shard, and the target is {}",
                tenant.get_slice_size(),
                self.target_item_count
            );
            Some((index, shard_indexes, reason))
        })
    }

    /// Returns the size above which each shard gives up tenants. It tolerates what one slice may have.
    /// A lower limit would take hundreds of moves to remove the small tenants beside a large one.
    fn compute_max_sizes(&self, mean_size: f64) -> Vec<f64> {
        let mut base_sizes = vec![mean_size; self.shard_count];
        for tenant in &self.tenants {
            for &shard_index in &tenant.shard_indexes {
                let size = &mut base_sizes[shard_index as usize];
                *size = size.max(tenant.get_slice_size());
            }
        }
        let limit_size = |size| f64::min(MAX_BALANCED_SHARE * size, self.scale_target(SPLIT_SHARE));
        base_sizes.into_iter().map(limit_size).collect()
    }

    /// Moves the largest slice of any shard after which its source is still no smaller than its target.
    fn plan_balancing(
        &self,
        sizes: &[f64],
        activity: Activity,
    ) -> Option<(usize, Vec<u32>, String)> {
        if activity == Activity::Forecast {
            return None;
        }
        let get_size = |shard_index: u32| sizes[shard_index as usize];
        let mean_size = sizes.iter().sum::<f64>() / sizes.len() as f64;
        let min_imbalance = self.scale_target(MIN_IMBALANCE_SHARE);
        let (targets, max_sizes) = (self.list_targets(sizes), self.compute_max_sizes(mean_size));
        let (mut candidates, mut movable_sizes) = (Vec::new(), vec![0.0; sizes.len()]);
        for (index, tenant) in self.tenants.iter().enumerate() {
            let (size, sources) = (tenant.get_slice_size(), &tenant.shard_indexes);
            let is_movable = tenant.move_eligibility == MoveEligibility::Free && size > 0.0;
            let target = targets.iter().find(|target| !sources.contains(target));
            let Some(&target) = target.filter(|_| is_movable) else {
                continue;
            };
            for &source in sources
                .iter()
                .filter(|&&source| get_size(source) > mean_size)
            {
                let is_too_large = get_size(source) > max_sizes[source as usize];
                let is_unbalanced = match activity {
                    Activity::Steady => {
                        is_too_large || get_size(target) < MIN_BALANCED_SHARE * mean_size
                    }
                    _ if size >= min_imbalance => is_too_large,
                    _ => get_size(source) > self.scale_target(MAX_LOADING_SHARE),
                };
                let difference = get_size(source) - get_size(target);
                if is_unbalanced && difference >= min_imbalance.max(2.0 * size) {
                    candidates.push((size, index, source, target));
                    movable_sizes[source as usize] += size;
                }
            }
        }
        // The small tenants beside a huge one are not worth a move each.
        candidates.retain(|&(_, _, source, _)| movable_sizes[source as usize] >= min_imbalance);
        let (size, index, source, target) =
            (candidates.into_iter()).max_by(|left, right| left.0.total_cmp(&right.0))?;
        let reason = format!(
            "balance: shard {source} has {:.0} items, shard {target} has {:.0}, the mean is {mean_size:.0}, and {size:.0} move",
            get_size(source),
            get_size(target)
        );
        let mut shard_indexes = self.tenants[index].shard_indexes.clone();
        for shard_index in shard_indexes.iter_mut().filter(|index| **index == source) {
            *shard_index = target;
        }
        Some((index, shard_indexes, reason))
    }
}
