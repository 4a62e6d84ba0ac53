//! Finds the tenants of a backup whose items have all been deleted in a later one.

use std::collections::BTreeSet;

use raftvec_resharding::Access;

use super::ShardMetadata;
use crate::tenant::get_staging_name;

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

/// Returns whether the tenant `name` has been deleted or emptied between two states of one
/// collection, even if it has new items. It misses a tenant that was also moved for the first time
/// after that.
pub fn has_tenant_been_emptied(
    name: &str,
    earlier: &[ShardMetadata],
    later: &[ShardMetadata],
) -> bool {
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
