//! Plans the steps that make the shards agree on each tenant's layout after `force-rejoin`.
//!
//! The overridden shard may have lost any suffix of its log, and with it the steps of any move. A
//! layout that some shard has adopted is committed, so the newest one applies. Later attempts end.
//!
//! Invariants:
//! - No layout of a move is undone, so the rows of a shard that has the newest one never change.
//! - A shard deletes a row only if another has a later state of its slice, or after the row has been
//!   copied to its shard in the newest layout.
//! - The shards are read at different times, and several nodes may recover one tenant at once. A plan
//!   therefore draws no conclusion from a missing step that the shard does not verify.

mod row_sources;

use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::move_step::Kind;
use raftvec_api::sharding::{MIN_MOVED_LAYOUT_VERSION, get_home_shard};
use raftvec_api::{
    Cutover, MoveRecovery, MoveStep, PartitionState, PlacementState, RecoveryPreparation,
    ShardPlacements, ShardSchema, TenantLayout, TenantRecord,
};

pub use self::row_sources::RowSource;
use crate::lost_declaration::infer_shard_indexes;

/// The steps for one tenant. If a shard of its layout lacks rows, the shards are prepared and the rows
/// are copied. Then each of two passes goes to the home shard, and then to the others.
pub struct TenantRecovery {
    /// The tenant's name.
    pub tenant: String,
    /// Its step prevents the commit of a running attempt, or fails if the plan is outdated.
    pub home_shard: u32,
    /// The other shards that have or need a placement for the tenant.
    pub other_shards: Vec<u32>,
    /// The shards whose rows may be missing from `incomplete_shards`.
    pub row_sources: BTreeMap<u32, RowSource>,
    /// The shards of the layout that have lost their switch, and the names of their first generations.
    pub incomplete_shards: BTreeMap<u32, Option<String>>,
    attempt_version: u64,
    /// An intact home shard refuses the plan if it has begun an attempt since it was read. The plan
    /// could lack shards of that attempt.
    home_attempt_version: u64,
    cutover: Cutover,
    schema: Option<ShardSchema>,
    /// Added shards without a schema. A layout would make them answer with their initial one.
    unused_shards: BTreeSet<u32>,
}

/// One tenant's state, by shard index.
#[derive(Default)]
struct TenantStates<'a> {
    placements: BTreeMap<u32, &'a PlacementState>,
    records: BTreeMap<u32, &'a TenantRecord>,
}

fn group_by_tenant(shards: &[ShardPlacements]) -> BTreeMap<&str, TenantStates<'_>> {
    let mut tenants = BTreeMap::<&str, TenantStates<'_>>::new();
    for (shard_index, shard) in (0..).zip(shards) {
        for state in &shard.tenants {
            let states = tenants.entry(&state.tenant).or_default();
            states.placements.insert(shard_index, state);
        }
        for record in &shard.records {
            let states = tenants.entry(&record.tenant).or_default();
            states.records.insert(shard_index, record);
        }
    }
    tenants
}

/// Lists the tenants whose declarations `overridden_shards` may have lost, and those whose home shard
/// may have the only activations but reports none. [`plan_recoveries`] needs them as the
/// `hashed_tenants` of its placements.
pub fn list_lost_declarations(
    shards: &[ShardPlacements],
    initial_shard_count: u32,
    overridden_shards: &BTreeSet<u32>,
) -> Vec<String> {
    let tenants = group_by_tenant(shards).into_iter();
    let lost_tenants = tenants.filter(|(tenant, states)| {
        let home_shard = get_home_shard(tenant, initial_shard_count);
        (overridden_shards.contains(&home_shard) && states.lacks_declaration(home_shard))
            || states.needs_home_record(home_shard)
    });
    lost_tenants.map(|(tenant, _)| tenant.to_owned()).collect()
}

/// Lists the tenants of which an overridden shard has lost a layout or a declaration. A later
/// recovery keeps whatever it stores for any other tenant.
pub fn list_outdated_tenants(
    shards: &[ShardPlacements],
    initial_shard_count: u32,
    shard_index: u32,
) -> BTreeSet<String> {
    let tenants = group_by_tenant(shards).into_iter();
    let outdated_tenants = tenants.filter(|(tenant, states)| {
        let is_home = get_home_shard(tenant, initial_shard_count) == shard_index;
        let Some(layout) = states.find_newest_layout() else {
            return is_home && states.lacks_declaration(shard_index);
        };
        states.get_layout_version(shard_index) < layout.version
            && (is_home
                || layout.shard_indexes.contains(&shard_index)
                || states.was_member(shard_index)
                || states.has_rows(shard_index, layout))
    });
    outdated_tenants
        .map(|(tenant, _)| tenant.to_owned())
        .collect()
}

/// Plans for the tenants whose moves or lost declarations involve `overridden_shards`. `shards` has
/// every shard's state, and `initial_shard_count` is the shard count at the collection's creation.
pub fn plan_recoveries(
    shards: &[ShardPlacements],
    initial_shard_count: u32,
    overridden_shards: &BTreeSet<u32>,
) -> Vec<TenantRecovery> {
    // This includes the shards that other nodes recover.
    let is_overridden = |index: u32| {
        overridden_shards.contains(&index)
            || (shards.get(index as usize)).is_some_and(|shard| shard.is_overridden)
    };
    let plan_tenant = |(tenant, mut states): (&str, TenantStates<'_>)| {
        let home_shard = get_home_shard(tenant, initial_shard_count);
        let attempt_version = states.get_attempt_version();
        let mut home_attempt_version = attempt_version;
        let mut shard_indexes = states.list_shard_indexes();
        shard_indexes.insert(home_shard);
        if !is_overridden(home_shard) {
            let home = states.placements.get(&home_shard);
            home_attempt_version = home.map_or(0, |state| state.attempt_version);
            // A newer layout was committed after the home shard was read, which then refuses the
            // plan. Or an override by release 0.2.0 lost it, and the older one has served since.
            let home_version = states.get_layout_version(home_shard);
            shard_indexes.retain(|&index| states.get_layout_version(index) <= home_version);
            (states.placements).retain(|index, _| shard_indexes.contains(index));
        }
        let mut layout = states.find_newest_layout().cloned();
        let find_schema = |&index: &u32| shards.get(index as usize)?.schema.as_ref();
        let (mut row_sources, mut incomplete_shards) = Default::default();
        if overridden_shards.contains(&home_shard)
            && states.lacks_declaration(home_shard)
            && let Some(members) =
                infer_shard_indexes(&states.records, home_shard, initial_shard_count)
        {
            shard_indexes.extend(&members);
            // Only the version of a move makes every member check the routes of requests.
            layout = Some(TenantLayout {
                version: attempt_version.max(MIN_MOVED_LAYOUT_VERSION) + 1,
                shard_indexes: members,
                ..TenantLayout::default()
            });
        } else if states.placements.is_empty() {
            return None;
        } else if let Some(layout) = &layout {
            let copies = row_sources::TenantCopies {
                states: &states,
                layout,
                home_shard,
                is_overridden: &is_overridden,
            };
            (row_sources, incomplete_shards) = copies.plan_copy(&shard_indexes, shards);
        }
        if shard_indexes.is_disjoint(overridden_shards) {
            return None;
        }
        shard_indexes.remove(&home_shard);
        let has_explicit_tenants = (layout.iter().flat_map(|layout| &layout.shard_indexes))
            .filter_map(find_schema)
            .all(|schema| schema.has_explicit_tenants);
        let cutover = states.build_cutover(layout, home_shard, has_explicit_tenants);
        let members = cutover.layout.clone().unwrap_or_default().shard_indexes;
        let is_unused = |index: &u32| find_schema(index).is_none() && !members.contains(index);
        let schema_sources = members.iter().chain([&home_shard]);
        Some(TenantRecovery {
            tenant: tenant.to_owned(),
            home_shard,
            row_sources,
            incomplete_shards,
            attempt_version,
            home_attempt_version,
            cutover,
            schema: schema_sources.filter_map(find_schema).next().cloned(),
            unused_shards: shard_indexes.iter().copied().filter(is_unused).collect(),
            other_shards: shard_indexes.into_iter().collect(),
        })
    };
    (group_by_tenant(shards).into_iter())
        .filter_map(plan_tenant)
        .collect()
}

impl TenantRecovery {
    /// Returns a shard's step. `positions` is empty in the first pass. In the second it has each
    /// shard's position after the first.
    pub fn create_step(&self, shard_index: u32, positions: &BTreeMap<u32, u64>) -> MoveStep {
        let mut cutover = Cutover {
            positions: positions.clone(),
            ..self.cutover.clone()
        };
        if self.unused_shards.contains(&shard_index) {
            cutover.layout = None;
        }
        let mut step = self.build_step(cutover, None);
        if shard_index == self.home_shard && positions.is_empty() {
            step.layout_version = self.home_attempt_version;
        }
        step
    }

    /// Returns the step that precedes the copy on a shard, if it needs one.
    pub fn create_preparation(&self, shard_index: u32) -> Option<MoveStep> {
        let preparation = self.row_sources.get(&shard_index)?.preparation.clone()?;
        Some(self.build_step(self.cutover.clone(), Some(preparation)))
    }

    /// Returns the layout that the shards adopt, unless the tenant has never moved.
    pub fn get_layout(&self) -> Option<&TenantLayout> {
        self.cutover.layout.as_ref()
    }

    fn build_step(&self, cutover: Cutover, preparation: Option<RecoveryPreparation>) -> MoveStep {
        MoveStep {
            layout_version: self.attempt_version,
            kind: Some(Kind::Recover(Box::new(MoveRecovery {
                tenant: self.tenant.clone(),
                cutover: Some(cutover),
                schema: self.schema.clone(),
                preparation,
            }))),
        }
    }
}

impl TenantStates<'_> {
    /// Before the first move, only a declaration gives a tenant records outside its home shard.
    fn lacks_declaration(&self, home_shard: u32) -> bool {
        !self.records.is_empty()
            && !self.records.contains_key(&home_shard)
            && self.placements.values().all(|state| state.layout.is_none())
    }

    /// Returns whether the home shard has lost every move, and each member its last switch.
    fn needs_home_record(&self, home_shard: u32) -> bool {
        !self.placements.contains_key(&home_shard)
            && (self.find_newest_layout()).is_some_and(|layout| self.find_member(layout).is_none())
    }

    fn iter_partitions(&self) -> impl Iterator<Item = &PartitionState> {
        self.placements.values().flat_map(|state| &state.partition)
    }

    /// The positions name the shard itself and all participants of its committed moves.
    fn list_shard_indexes(&self) -> BTreeSet<u32> {
        let mut shard_indexes = BTreeSet::new();
        for partition in self.iter_partitions() {
            shard_indexes.extend(partition.positions.keys());
            if let Some(tenant_move) = &partition.tenant_move {
                shard_indexes.extend(&tenant_move.source_shard_indexes);
                shard_indexes.extend(&tenant_move.target_shard_indexes);
            }
        }
        let layouts = self.placements.values().flat_map(|state| &state.layout);
        shard_indexes.extend(layouts.flat_map(|layout| &layout.shard_indexes));
        shard_indexes
    }

    fn get_attempt_version(&self) -> u64 {
        let versions = self.placements.values().map(|state| state.attempt_version);
        versions.max().unwrap_or(0)
    }

    fn find_layout(&self, shard_index: u32) -> Option<&TenantLayout> {
        self.placements.get(&shard_index)?.layout.as_ref()
    }

    fn get_layout_version(&self, shard_index: u32) -> u64 {
        (self.find_layout(shard_index)).map_or(0, |layout| layout.version)
    }

    /// Returns whether the shard belongs to the last layout that it knows.
    fn was_member(&self, shard_index: u32) -> bool {
        match self.find_layout(shard_index) {
            Some(layout) => layout.shard_indexes.contains(&shard_index),
            None => {
                self.records.contains_key(&shard_index)
                    || (self.find_unmoved_layout())
                        .is_some_and(|layout| layout.shard_indexes.contains(&shard_index))
            }
        }
    }

    /// The copy for an attempt after `layout` does not count, since it is not committed.
    fn has_rows(&self, shard_index: u32, layout: &TenantLayout) -> bool {
        self.placements.get(&shard_index).is_some_and(|state| {
            state.partition.iter().any(|partition| {
                partition.item_count > 0
                    || (partition.staged_item_count > 0 && state.attempt_version <= layout.version)
            })
        })
    }

    /// Returns the layout before the first move, if a shard still lists it.
    fn find_unmoved_layout(&self) -> Option<&TenantLayout> {
        let layouts = self.placements.values().flat_map(|state| &state.layout);
        let mut previous_layouts = layouts.flat_map(|layout| &layout.previous);
        previous_layouts.find(|layout| layout.version < MIN_MOVED_LAYOUT_VERSION)
    }

    fn find_newest_layout(&self) -> Option<&TenantLayout> {
        let layouts = self.placements.values().flat_map(|state| &state.layout);
        layouts.max_by_key(|layout| layout.version)
    }

    /// Returns the partition of a member that has switched to `layout`.
    fn find_member(&self, layout: &TenantLayout) -> Option<&PartitionState> {
        let mut members =
            (layout.shard_indexes.iter()).filter_map(|index| self.placements.get(index));
        (members.find(|state| has_layout(state, layout))?.partition).as_ref()
    }

    /// Returns the greatest layout version of which a member remains, and those members' partitions.
    fn find_latest_members(&self, home_shard: u32) -> Option<(u64, Vec<&PartitionState>)> {
        let placements = (self.placements.iter()).map(|(&index, state)| (index, &state.partition));
        let records = (self.records.iter()).map(|(&index, record)| (index, &record.partition));
        let mut members = BTreeMap::<u64, Vec<_>>::new();
        for (index, partition) in BTreeMap::from_iter(placements.chain(records)) {
            // A record does not prove a membership, since a preparation creates one too.
            let is_member = match self.find_layout(index).or(self.find_unmoved_layout()) {
                Some(layout) => layout.shard_indexes.contains(&index),
                None => index == home_shard && partition.iter().any(|known| known.item_count > 0),
            };
            if let Some(partition) = partition.as_ref().filter(|_| is_member) {
                let version = self.get_layout_version(index);
                members.entry(version).or_default().push(partition);
            }
        }
        members.pop_last()
    }

    /// The activations are those of a member that has `layout`, or else of the latest commit or earlier
    /// layout that remains, or else those that the members have in common. `has_explicit_tenants` is
    /// the policy of the members.
    fn build_cutover(
        &self,
        layout: Option<TenantLayout>,
        home_shard: u32,
        has_explicit_tenants: bool,
    ) -> Cutover {
        let member = layout.as_ref().and_then(|layout| self.find_member(layout));
        let committed = (self.iter_partitions())
            .find_map(|partition| partition.tenant_move.as_ref()?.cutover.clone());
        let members = layout.iter().flat_map(|layout| &layout.shard_indexes);
        let unmoved_members =
            Vec::from_iter(members.filter_map(|index| self.records.get(index)?.partition.as_ref()));
        let mut cutover = committed.unwrap_or_else(|| merge_partitions(&unmoved_members));
        if let Some(member) = member {
            (cutover.active_generations).clone_from(&member.active_generations);
            cutover.is_deleted = member.is_deleted;
        } else if self.find_newest_layout().is_some()
            && let Some((version, sources)) = self.find_latest_members(home_shard)
            && (cutover.layout.iter()).all(|committed| committed.version <= version)
        {
            cutover = merge_partitions(&sources);
            // The mark would hide the rows of a later creation.
            cutover.is_deleted &= has_explicit_tenants
                && (self.iter_partitions())
                    .all(|part| part.item_count + part.staged_item_count == 0);
        }
        let partitions = self.iter_partitions().chain(unmoved_members);
        let versions = partitions.map(|known| known.max_item_version);
        Cutover {
            layout,
            max_item_version: versions.max().unwrap_or(0),
            ..cutover
        }
    }
}

/// Keeps an activation or the mark as deleted only if all `partitions` have it.
fn merge_partitions(partitions: &[&PartitionState]) -> Cutover {
    let Some(first) = partitions.first() else {
        return Cutover::default();
    };
    let is_active =
        |name: &&String| (partitions.iter()).all(|part| part.active_generations.contains(name));
    let names = first.active_generations.iter().filter(is_active);
    Cutover {
        active_generations: names.cloned().collect(),
        is_deleted: partitions.iter().all(|part| part.is_deleted),
        ..Cutover::default()
    }
}

fn has_layout(state: &PlacementState, layout: &TenantLayout) -> bool {
    (state.layout.as_ref()).is_some_and(|known| known.version == layout.version)
}
