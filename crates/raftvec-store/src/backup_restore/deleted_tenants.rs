//! Finds the tenants of a backup whose items have all been deleted in a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftvec_api::sharding::{get_home_shard, get_initial_layout};
use raftvec_api::{CLUSTER_VERSION_5, CollectionSpec, ShardRepair, TenantErasures};
use raftvec_resharding::Access;

use super::ShardMetadata;
use crate::tenant::get_staging_name;
use crate::view::View;

/// Returns whether a move of the tenant `name` has switched one shard, while another still has its
/// items in the hidden partition.
fn has_switching_items(name: &str, shards: &[ShardMetadata]) -> bool {
    let staging_name = get_staging_name(name);
    let mut placements = shards.iter().flat_map(|shard| shard.placements.get(name));
    placements.any(|placement| placement.blocks_all_tenants(Access::Read))
        && (shards.iter())
            .flat_map(|shard| shard.tenants.get(&staging_name))
            .any(|staged| staged.item_count > 0)
}

/// Lists the tenants that have items on one of `shards`.
pub fn list_stored_tenants(shards: &[ShardMetadata]) -> BTreeSet<&str> {
    let tenants = shards.iter().flat_map(|shard| shard.tenants.iter());
    let tenants = tenants.filter(|(_, tenant)| tenant.item_count > 0);
    let moved_names = shards.iter().flat_map(|shard| shard.placements.keys());
    let switching_names =
        (moved_names.map(|name| &**name)).filter(|name| has_switching_items(name, shards));
    tenants
        .map(|(name, _)| name)
        .chain(switching_names)
        .collect()
}

/// Returns whether `erasure`, from [`TenantErasures::into_last`], follows the state `shards` of the
/// collection `spec` on all its shards.
pub fn is_erasure_later(
    erasure: &BTreeMap<u32, u64>,
    spec: &CollectionSpec,
    shards: &[ShardMetadata],
) -> bool {
    let is_later = |(&shard_index, &position): (&u32, &u64)| {
        shards.get(shard_index as usize).is_none_or(|shard| {
            let offset = spec.item_version_offset.max(shard.override_version_offset);
            position > shard.applied_index.saturating_add(offset)
        })
    };
    !erasure.is_empty() && erasure.iter().all(is_later)
}

/// Returns whether the tenant `name`, which has items in `later`, has been deleted or emptied since
/// `earlier`, a state of the collection `spec`. `later` can be of a collection that has replaced it.
pub fn has_tenant_been_emptied(
    name: &str,
    spec: &CollectionSpec,
    earlier: &[ShardMetadata],
    later: &[ShardMetadata],
    is_same_collection: bool,
) -> bool {
    let has_erasure_records =
        (earlier.iter()).any(|shard| shard.format_version >= CLUSTER_VERSION_5);
    is_erasure_later(&find_last_erasure(name, later), spec, earlier)
        || !has_erasure_records && is_same_collection && may_have_been_emptied(name, earlier, later)
}

fn find_last_erasure(name: &str, shards: &[ShardMetadata]) -> BTreeMap<u32, u64> {
    // Some shards have then dropped their rows, and the home shard has merged all their records.
    if has_switching_items(name, shards) {
        let placements = shards.iter().flat_map(|shard| shard.placements.get(name));
        let mut cutovers =
            placements.flat_map(|placement| placement.tenant_move.as_ref()?.cutover.as_ref());
        if let Some(cutover) = cutovers.next() {
            return cutover.erasure.clone();
        }
    }
    let parts = Vec::from_iter((0..).zip(shards).filter_map(|(shard_index, shard)| {
        let tenant = shard
            .tenants
            .get(name)
            .filter(|tenant| tenant.item_count > 0)?;
        Some(tenant.extension.erasures.to_message(shard_index))
    }));
    TenantErasures::merge_shards(parts.iter().map(Option::as_ref)).into_last()
}

/// Returns whether the tenant `name` is marked as deleted on one of `shards`.
pub fn is_tenant_marked(name: &str, shards: &[ShardMetadata]) -> bool {
    let mut tenants = shards.iter().flat_map(|shard| shard.tenants.get(name));
    tenants.any(|tenant| tenant.extension.is_deleted)
}

/// Makes the `repairs` of `shards` mark the deleted tenant `name`, also where it has no record.
pub fn plan_deletion_marks(
    name: &str,
    spec: &CollectionSpec,
    shards: &[ShardMetadata],
    repairs: &mut [ShardRepair],
) {
    let home_index = get_home_shard(name, spec.shard_count.max(1)) as usize;
    let home = &shards[home_index];
    let layout = (home
        .placements
        .get(name)
        .and_then(|placement| placement.layout.clone()))
    .or_else(|| Some(home.tenants.get(name)?.declaration.as_ref()?.to_layout()))
    .unwrap_or_else(|| get_initial_layout(spec, name));
    repairs[home_index]
        .marked_tenants
        .insert(name.into(), false);
    for shard_index in layout.shard_indexes {
        repairs[shard_index as usize]
            .marked_tenants
            .insert(name.into(), true);
    }
}

impl View {
    /// Applies an entry of [`ShardRepair::marked_tenants`] to a tenant without items.
    pub(super) fn mark_restored_tenant(&mut self, name: &str, holds_items: bool) {
        if holds_items {
            self.mark_tenant_deleted(name, true);
        }
        // The remaining switches of a committed move would replace the marks.
        let mut placement = self.copy_placement(name);
        let running_move = (placement.tenant_move.as_mut()).filter(|known| known.is_running());
        if let Some(cutover) = running_move.and_then(|known| known.cutover.as_mut()) {
            cutover.is_deleted = true;
            self.placements.insert(name.into(), Arc::new(placement));
        }
    }
}

/// Infers an erasure that may precede cluster version 5, and so have no record. It misses a tenant
/// that has moved since, and includes a split one whose items are now on other shards.
fn may_have_been_emptied(name: &str, earlier: &[ShardMetadata], later: &[ShardMetadata]) -> bool {
    let get_deletion_version = |shards: &[ShardMetadata]| {
        let placements = shards.iter().flat_map(|shard| shard.placements.get(name));
        placements
            .map(|placement| placement.deletion_layout_version)
            .fold(0, u64::max)
    };
    let get_layout_version =
        |shard: &ShardMetadata| Some(shard.placements.get(name)?.layout.as_ref()?.version);
    // A tenant keeps its id on a shard until it has no items there, or moves.
    let may_have_earlier_items = |(index, shard): (usize, &ShardMetadata)| {
        let earlier = earlier.get(index);
        shard.tenants.get(name).is_some_and(|tenant| {
            let earlier_id = earlier.and_then(|shard| Some(shard.tenants.get(name)?.id));
            tenant.item_count > 0
                && (earlier_id == Some(tenant.id)
                    || earlier.and_then(get_layout_version) != get_layout_version(shard))
        })
    };
    get_deletion_version(later) > get_deletion_version(earlier)
        || !(later.iter().enumerate().any(may_have_earlier_items)
            || has_switching_items(name, later))
}
