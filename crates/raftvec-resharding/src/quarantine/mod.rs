//! Compares the shards of each tenant after `force-rejoin`, which can remove any suffix of their logs.
//!
//! An overridden shard serves nothing until each of its [suspect](TenantShards::is_suspect) tenants
//! is fenced on all shards. The fenced state cannot change, and decides whether the tenant is
//! [released or quarantined](TenantShards::find_disagreement).
//!
//! Invariants:
//! - Every partition with rows belongs to at least one [`TenantCopy`], whose layout routes to its rows.
//! - Without an operator's choice, a row is deleted only if the interrupted move would have deleted it
//!   and no shard of the remaining copy is overridden.

mod adoption;
mod copies;
mod layout_inference;
mod schema_merge;

use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::sharding::{MIN_MOVED_LAYOUT_VERSION, get_home_shard, get_initial_layout};
use raftvec_api::{
    CollectionSpec, PartitionKind, PartitionState, PlacementState, ShardPlacements, ShardSchema,
    TenantFence, TenantLayout, TenantMove, TenantMoveState,
};
use raftvec_mutation::{Mutation, is_enabled};

pub use self::copies::{CopyPart, TenantCopy};
use self::schema_merge::count_generation_changes;
pub use self::schema_merge::merge_schemas;

/// What all shards of a collection know about one tenant.
pub struct TenantShards<'a> {
    tenant: &'a str,
    home_shard: u32,
    /// The declared layout, or else the initial one.
    unmoved_layout: TenantLayout,
    shards: &'a [ShardPlacements],
    states: BTreeMap<u32, PlacementState>,
}

/// Groups `shards`, which has every shard of the collection `spec` in order, by tenant.
pub fn group_by_tenant<'a>(
    spec: &CollectionSpec,
    shards: &'a [ShardPlacements],
) -> BTreeMap<&'a str, TenantShards<'a>> {
    let mut tenants = BTreeMap::<&str, BTreeMap<u32, PlacementState>>::new();
    if !spec.multi_tenant {
        tenants.entry("").or_default();
    }
    for (shard_index, shard) in (0..).zip(shards) {
        for state in &shard.tenants {
            let states = tenants.entry(&state.tenant).or_default();
            states.insert(shard_index, state.clone());
        }
        for record in &shard.records {
            let states = tenants.entry(&record.tenant).or_default();
            let state = states.entry(shard_index).or_default();
            state.has_record = true;
            state.partition.clone_from(&record.partition);
            state.declared_layout.clone_from(&record.declared_layout);
        }
        for tenant in (shard.quarantines.iter()).flat_map(|known| known.fences.keys()) {
            tenants.entry(tenant).or_default();
        }
    }
    let group_tenant = |(tenant, states): (&'a str, BTreeMap<u32, PlacementState>)| {
        let home_shard = get_home_shard(tenant, spec.shard_count.max(1));
        let declared = (states.get(&home_shard)).and_then(|home| home.declared_layout.clone());
        let shards = TenantShards {
            tenant,
            home_shard,
            unmoved_layout: declared.unwrap_or_else(|| get_initial_layout(spec, tenant)),
            shards,
            states,
        };
        (tenant, shards)
    };
    tenants.into_iter().map(group_tenant).collect()
}

impl TenantShards<'_> {
    /// Returns whether the tenant needs a comparison before `overridden_shards` serve it, or has an
    /// unfinished one.
    ///
    /// The shards may have been read at different times. A move between other shards can then make
    /// a tenant suspect. It cannot hide a loss, since an overridden shard refuses its steps.
    pub fn is_suspect(&self, overridden_shards: &BTreeSet<u32>) -> bool {
        if self.iter_fences().any(|fence| fence.is_some()) {
            return !(self.iter_fences())
                .all(|fence| fence.is_some_and(|fence| !fence.reason.is_empty()));
        }
        !self.list_shard_indexes().is_disjoint(overridden_shards) && !self.is_settled()
    }

    /// Returns whether the last fence on every shard has `fence_id`.
    pub fn is_fenced_by(&self, fence_id: u64) -> bool {
        (self.iter_fences()).all(|fence| fence.is_some_and(|fence| fence.fence_id == fence_id))
    }

    /// Returns whether some shard has a fence.
    pub fn is_fenced(&self) -> bool {
        self.iter_fences().any(|fence| fence.is_some())
    }

    /// Returns why the tenant is quarantined, if it is.
    pub fn find_reason(&self) -> Option<&str> {
        let mut reasons = self.iter_fences().flatten().map(|fence| &*fence.reason);
        reasons.find(|reason| !reason.is_empty())
    }

    /// Returns why a fenced tenant needs an operator. Otherwise it keeps its first copy.
    pub fn find_disagreement(&self) -> Option<String> {
        if let Some(reason) = self.find_reason() {
            return Some(reason.to_owned());
        }
        if self.has_lost_declaration() {
            return Some(format!(
                "shard {} has lost its declaration",
                self.home_shard
            ));
        }
        if let Some((index, _)) = self.states.iter().find(|(_, state)| state.is_merging) {
            return Some(format!(
                "release 0.3.0 was merging its rows on shard {index}"
            ));
        }
        let layout = self.get_newest_layout();
        let members = &layout.shard_indexes;
        let is_intact =
            |index: u32| !self.is_overridden(index) || is_enabled(Mutation::TrustOverriddenShard);
        let has_move = |index: u32| {
            self.has_layout(index, layout) || self.is_frozen_for(index, layout) && is_intact(index)
        };
        if let Some(index) = members.iter().find(|&&index| !has_move(index)) {
            return Some(format!(
                "shard {index} has lost its move to shards {members:?}"
            ));
        }
        let is_copy_intact = members.iter().copied().all(is_intact);
        let copy = self.build_copy(layout);
        let is_duplicate = |part: &CopyPart| {
            is_copy_intact
                && match part.kind {
                    PartitionKind::Staged => {
                        self.states[&part.shard_index].attempt_version > layout.version
                    }
                    _ => self.is_frozen_for(part.shard_index, layout),
                }
        };
        let mut parts = self.list_parts().into_iter();
        if let Some(part) = parts.find(|part| !copy.parts.contains(part) && !is_duplicate(part)) {
            return Some(format!(
                "its layout is {members:?}, but shard {} has {} items of another layout",
                part.shard_index, part.item_count
            ));
        }
        self.compare_members(layout)
    }

    /// Returns whether no attempt is running, and no shard lacks anything that another one knows.
    fn is_settled(&self) -> bool {
        let newest = self.get_newest_layout();
        let home = self.states.get(&self.home_shard);
        let home_attempt_version = home.map_or(0, |home| home.attempt_version);
        let is_idle = |(&index, state): (&u32, &PlacementState)| {
            let partition = self.get_partition(index);
            let is_lost = |(&other, &position): (&u32, &u64)| {
                other != index
                    && self.is_overridden(other)
                    && position > self.shards[other as usize].applied_index
            };
            !state.is_frozen
                && !state.is_merging
                && state.attempt_version <= home_attempt_version
                && partition.staged_item_count == 0
                && (partition.item_count == 0 || self.is_member(index, newest))
                && !partition.positions.iter().any(is_lost)
        };
        // A router visits the shards of earlier layouts, which must refer it to a later one.
        let is_retired = |layout: &TenantLayout| {
            (layout.shard_indexes.iter())
                .all(|&index| self.get_layout(index).version > layout.version)
        };
        let has_attempt =
            |known: &TenantMove| known.is_running() && known.state() != TenantMoveState::Pending;
        self.states.iter().all(is_idle)
            && !self.find_move().is_some_and(has_attempt)
            && (newest.shard_indexes.iter().chain([&self.home_shard]))
                .all(|&index| self.has_layout(index, newest))
            && (self.list_layouts().into_iter())
                .all(|layout| is_same_layout(layout, newest) || is_retired(layout))
            && !self.has_lost_declaration()
            && self.compare_members(newest).is_none()
    }

    /// Without an override, a difference is an unfinished write, which its caller repeats.
    fn compare_members(&self, layout: &TenantLayout) -> Option<String> {
        let members = layout.shard_indexes.iter().copied();
        let members = Vec::from_iter(members.filter(|&index| self.has_layout(index, layout)));
        let &first = members.iter().find(|&&index| self.is_overridden(index))?;
        let find_generations = |index: u32| {
            Some(
                &self
                    .shards
                    .get(index as usize)?
                    .schema
                    .as_ref()?
                    .generations,
            )
        };
        members.into_iter().find_map(|other| {
            let subject =
                if self.get_partition(first).is_deleted != self.get_partition(other).is_deleted {
                    "whether it is deleted"
                } else if find_generations(first) != find_generations(other) {
                    "its generations"
                } else if self.list_activations(first) != self.list_activations(other) {
                    "its active generations"
                } else {
                    return None;
                };
            Some(format!(
                "shards {first} and {other} disagree about {subject}"
            ))
        })
    }

    /// Before the first move, only a declaration gives a tenant records outside its home shard.
    fn has_lost_declaration(&self) -> bool {
        self.get_newest_layout().version < MIN_MOVED_LAYOUT_VERSION
            && self.states.iter().any(|(&index, state)| {
                state.has_record
                    && index != self.home_shard
                    && !self.is_member(index, &self.unmoved_layout)
            })
    }

    /// Lists the shards that have state of the tenant, or that such state names.
    fn list_shard_indexes(&self) -> BTreeSet<u32> {
        let mut indexes = BTreeSet::from([self.home_shard]);
        for &index in self.states.keys() {
            indexes.insert(index);
            indexes.extend(self.get_partition(index).positions.keys());
        }
        indexes.extend((self.list_layouts().into_iter()).flat_map(|layout| &layout.shard_indexes));
        indexes
            .extend((self.find_move().into_iter()).flat_map(|known| &known.target_shard_indexes));
        // An override of the catalog can remove a shard.
        indexes.retain(|&index| (index as usize) < self.shards.len());
        indexes
    }

    /// Lists each layout that has served and that some shard remembers, newest first.
    fn list_layouts(&self) -> Vec<&TenantLayout> {
        let current = self.states.values().flat_map(|state| &state.layout);
        let previous = current.clone().flat_map(|layout| &layout.previous);
        let mut layouts = Vec::from_iter(current.chain([&self.unmoved_layout]).chain(previous));
        layouts.sort_by_key(|layout| std::cmp::Reverse((layout.version, &layout.shard_indexes)));
        layouts.dedup_by(|left, right| is_same_layout(left, right));
        layouts
    }

    fn get_newest_layout(&self) -> &TenantLayout {
        self.list_layouts()[0]
    }

    /// Returns the last layout that the shard has adopted.
    fn get_layout(&self, shard_index: u32) -> &TenantLayout {
        let moved = (self.states.get(&shard_index)).and_then(|state| state.layout.as_ref());
        moved.unwrap_or(&self.unmoved_layout)
    }

    fn has_layout(&self, shard_index: u32, layout: &TenantLayout) -> bool {
        is_same_layout(self.get_layout(shard_index), layout)
    }

    fn is_member(&self, shard_index: u32, layout: &TenantLayout) -> bool {
        layout.shard_indexes.contains(&shard_index)
    }

    fn is_frozen_for(&self, shard_index: u32, layout: &TenantLayout) -> bool {
        (self.states.get(&shard_index))
            .is_some_and(|state| state.is_frozen && state.attempt_version == layout.version)
    }

    fn is_overridden(&self, shard_index: u32) -> bool {
        (self.shards.get(shard_index as usize)).is_some_and(|shard| shard.is_overridden)
    }

    fn get_partition(&self, shard_index: u32) -> &PartitionState {
        static EMPTY: std::sync::LazyLock<PartitionState> =
            std::sync::LazyLock::new(PartitionState::default);
        let state = self.states.get(&shard_index);
        (state.and_then(|state| state.partition.as_ref())).unwrap_or(&EMPTY)
    }

    fn find_move(&self) -> Option<&TenantMove> {
        self.get_partition(self.home_shard).tenant_move.as_ref()
    }

    fn list_activations(&self, shard_index: u32) -> BTreeSet<&String> {
        let own_schema =
            (self.shards.get(shard_index as usize)).and_then(|shard| shard.schema.as_ref());
        if own_schema.is_some() && self.states.contains_key(&shard_index) {
            return (self.get_partition(shard_index).active_generations.iter()).collect();
        }
        let schemas = own_schema.or_else(|| self.find_newest_schema()).into_iter();
        BTreeSet::from_iter(schemas.flat_map(|schema| &schema.default_active_generations))
    }

    /// Returns the schema that a shard without one adopts. Any shard may have lost changes.
    fn find_newest_schema(&self) -> Option<&ShardSchema> {
        let schemas = self.shards.iter().flat_map(|shard| &shard.schema);
        schemas.max_by_key(|schema| count_generation_changes(schema))
    }

    fn iter_fences(&self) -> impl Iterator<Item = Option<&TenantFence>> {
        (self.shards.iter()).map(|shard| shard.quarantines.as_ref()?.fences.get(self.tenant))
    }
}

fn is_same_layout(left: &TenantLayout, right: &TenantLayout) -> bool {
    (left.version, &left.shard_indexes) == (right.version, &right.shard_indexes)
}
