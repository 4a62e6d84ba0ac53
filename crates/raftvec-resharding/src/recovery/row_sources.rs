//! Decides which shards have the latest remaining state of each of a tenant's items.
//!
//! A shard that has switched to a layout has all of its slice, at a later state than any shard with
//! an older layout. A hidden partition may lack rows, so it supersedes nothing, unless its attempt
//! is committed and its shard has lost no entry. A deletion of the tenant supersedes all rows of
//! earlier layouts.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::{IdSlices, RecoveryPreparation, ShardPlacements, ShardSchema, TenantLayout};

use super::TenantStates;

/// A shard that has not switched to the newest layout, and may have rows.
pub struct RowSource {
    /// The shard's name for the collection's first generation, which a lost entry may have renamed.
    pub first_generation: Option<String>,
    /// An intact shard that is frozen for the newest layout needs none.
    pub(super) preparation: Option<RecoveryPreparation>,
}

/// The copies of one tenant's rows, of which `layout` is the newest committed layout.
pub(super) struct TenantCopies<'a> {
    pub states: &'a TenantStates<'a>,
    pub layout: &'a TenantLayout,
    pub home_shard: u32,
    pub is_overridden: &'a dyn Fn(u32) -> bool,
}

impl TenantCopies<'_> {
    /// Returns the `row_sources` and `incomplete_shards` of a recovery of `shard_indexes`.
    pub fn plan_copy(
        &self,
        shard_indexes: &BTreeSet<u32>,
        shards: &[ShardPlacements],
    ) -> (BTreeMap<u32, RowSource>, BTreeMap<u32, Option<String>>) {
        let find_schema = |index: u32| shards.get(index as usize)?.schema.as_ref();
        let find_first_generation = |index: u32| find_schema(index)?.first_generation.clone();
        let is_member = |index: u32| self.layout.shard_indexes.contains(&index);
        let outdated_shards = (shard_indexes.iter().copied())
            .filter(|&index| self.states.get_layout_version(index) < self.layout.version);
        let incomplete_shards = BTreeMap::from_iter(
            (outdated_shards.clone())
                .filter(|&index| is_member(index) && !self.awaits_switch(index))
                .map(|index| (index, find_first_generation(index))),
        );
        if incomplete_shards.is_empty() {
            return Default::default();
        }
        // A shard without a placement does not report its rows.
        let sources = outdated_shards.filter(|&index| {
            is_member(index)
                || self.states.has_rows(index, self.layout)
                || !self.states.placements.contains_key(&index)
        });
        let mut schemas = Vec::from_iter(sources.clone().filter_map(find_schema).cloned());
        schemas.dedup();
        let sources = sources.map(|index| {
            let source = RowSource {
                first_generation: find_first_generation(index),
                preparation: (!self.awaits_switch(index))
                    .then(|| self.plan_preparation(index, &schemas)),
            };
            (index, source)
        });
        (sources.collect(), incomplete_shards)
    }

    /// Returns whether the shard has every step of the newest layout's attempt before the switch.
    fn awaits_switch(&self, shard_index: u32) -> bool {
        !(self.is_overridden)(shard_index)
            && (self.states.placements.get(&shard_index)).is_some_and(|state| {
                state.is_frozen && state.attempt_version == self.layout.version
            })
    }

    fn plan_preparation(&self, shard_index: u32, schemas: &[ShardSchema]) -> RecoveryPreparation {
        let state = self.states.placements.get(&shard_index);
        let layout_version = self.states.get_layout_version(shard_index);
        let attempt_version = state.map_or(0, |state| state.attempt_version);
        let mut superseded_staged_slices = self.list_complete_slices(attempt_version);
        superseded_staged_slices.extend(self.list_frozen_slices(attempt_version));
        let mut superseded_slices = self.list_complete_slices(layout_version + 1);
        let all_slices = IdSlices {
            slice_count: 1,
            indexes: vec![0],
        };
        let deletion_version = self.get_deletion_layout_version();
        if layout_version < deletion_version {
            superseded_slices = vec![all_slices.clone()];
        }
        if attempt_version > self.layout.version || attempt_version <= deletion_version {
            superseded_staged_slices = vec![all_slices];
        }
        RecoveryPreparation {
            layout_version,
            attempt_version,
            is_frozen: state.is_some_and(|state| state.is_frozen),
            superseded_slices,
            superseded_staged_slices,
            source_schemas: schemas.to_vec(),
        }
    }

    /// Returns the version of the last moved layout under which a shard has deleted the tenant, or 0.
    /// A deletion before cluster version 3 has left only its mark.
    fn get_deletion_layout_version(&self) -> u64 {
        let versions = self.states.placements.iter().map(|(&index, state)| {
            let is_marked = state.partition.iter().any(|partition| partition.is_deleted);
            match is_marked && self.states.was_member(index) {
                true => self.states.get_layout_version(index),
                false => state.deletion_layout_version,
            }
        });
        versions.max().unwrap_or(0)
    }

    /// Lists the slices that shards have under layouts from `min_version` on.
    fn list_complete_slices(&self, min_version: u64) -> Vec<IdSlices> {
        let holders = self.states.placements.keys().flat_map(|&index| {
            let staged_layout = self.awaits_switch(index).then_some(self.layout);
            let layouts = self
                .states
                .find_layout(index)
                .into_iter()
                .chain(staged_layout);
            layouts.map(move |layout| (index, layout))
        });
        merge_slices(holders.filter(|(_, layout)| layout.version >= min_version))
    }

    /// Lists the slices of the sources that are frozen for attempts from `min_version` on. They are
    /// at least as recent as those attempts' copies. A source is omitted if a coordinator could
    /// make it switch, and so delete them, before they are read.
    fn list_frozen_slices(&self, min_version: u64) -> Vec<IdSlices> {
        let sources = self.states.placements.iter().filter(|&(&index, state)| {
            state.is_frozen
                && state.attempt_version >= min_version
                && ((self.is_overridden)(index) || (self.is_overridden)(self.home_shard))
        });
        merge_slices(sources.filter_map(|(&index, state)| {
            let layout = state
                .layout
                .as_ref()
                .or(self.states.find_unmoved_layout())?;
            Some((index, layout))
        }))
    }
}

/// Takes shard indexes and their layouts, and returns one element for each layout size.
fn merge_slices<'a>(holders: impl Iterator<Item = (u32, &'a TenantLayout)>) -> Vec<IdSlices> {
    let mut slices = BTreeMap::<u32, BTreeSet<u32>>::new();
    for (shard_index, layout) in holders {
        let members = &layout.shard_indexes;
        if let Some(index) = members.iter().position(|&member| member == shard_index) {
            let slice_count = members.len() as u32;
            slices.entry(slice_count).or_default().insert(index as u32);
        }
    }
    Vec::from_iter(slices.into_iter().map(|(slice_count, indexes)| IdSlices {
        slice_count,
        indexes: indexes.into_iter().collect(),
    }))
}
