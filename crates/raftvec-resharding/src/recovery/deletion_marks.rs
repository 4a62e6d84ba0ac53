//! Finds the explicit tenants whose last creation an overridden shard has lost.
//!
//! One shard's mark as deleted hides the tenant's rows on all its shards. Clearing it deletes no row
//! and restores none.

use raftvec_api::ShardPlacements;

use super::{TenantStates, group_by_tenant};

/// Lists the tenants that the overridden `shard_index` marks as deleted, although another of their
/// shards has a creation that may be later. `shards` must be read after the recovery of the layouts.
pub fn list_lost_creations(shards: &[ShardPlacements], shard_index: u32) -> Vec<String> {
    let is_overridden = |index: u32| {
        index == shard_index
            || (shards.get(index as usize)).is_some_and(|shard| shard.is_overridden)
    };
    let tenants = group_by_tenant(shards).into_iter();
    let lost_tenants =
        tenants.filter(|(_, states)| states.has_lost_creation(shard_index, is_overridden));
    lost_tenants.map(|(tenant, _)| tenant.to_owned()).collect()
}

impl TenantStates<'_> {
    fn has_lost_creation(&self, shard_index: u32, is_overridden: impl Fn(u32) -> bool) -> bool {
        let members = self.list_members(shard_index);
        let list_by_mark = |is_deleted: bool| {
            let members = members.iter().copied();
            Vec::from_iter(members.filter(|&index| self.find_mark(index) == Some(is_deleted)))
        };
        let (marked, unmarked) = (list_by_mark(true), list_by_mark(false));
        if !marked.contains(&shard_index) || !marked.iter().all(|&index| is_overridden(index)) {
            return false;
        }
        // A member that has missed every deletion under a moved layout has an earlier state.
        let layout_version = self.get_layout_version(shard_index);
        let has_deletion = |index: &u32| {
            (self.placements.get(index))
                .is_some_and(|state| state.deletion_layout_version == layout_version)
        };
        match layout_version > 0 && marked.iter().any(has_deletion) {
            true => unmarked.iter().any(has_deletion),
            false => !unmarked.is_empty(),
        }
    }

    /// Lists the shards of the layout of `shard_index` that have the same layout version.
    fn list_members(&self, shard_index: u32) -> Vec<u32> {
        let layout_version = self.get_layout_version(shard_index);
        let mut members = match self.find_layout(shard_index) {
            Some(layout) => layout.shard_indexes.clone(),
            None => (self.records.values())
                .flat_map(|record| record.declared_shard_indexes.clone())
                .collect(),
        };
        members.retain(|&index| self.get_layout_version(index) == layout_version);
        members
    }

    /// Returns `None` if the shard has no record of the tenant.
    fn find_mark(&self, shard_index: u32) -> Option<bool> {
        let partition = match self.find_layout(shard_index) {
            Some(_) => &self.placements.get(&shard_index)?.partition,
            None => &self.records.get(&shard_index)?.partition,
        };
        Some(partition.as_ref()?.is_deleted)
    }
}
