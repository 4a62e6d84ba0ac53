//! Plans the steps that make the shards agree on each tenant's layout after `force-rejoin`.
//!
//! The overridden shard may have lost any suffix of its log, and with it the steps of any move. A
//! layout that some shard has adopted is committed, so the newest one applies. Later attempts end.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::move_step::Kind;
use raftvec_api::sharding::{MIN_MOVED_LAYOUT_VERSION, get_home_shard};
use raftvec_api::{
    Cutover, MoveRecovery, MoveStep, PartitionState, PlacementState, ShardPlacements, ShardSchema,
    TenantLayout, TenantRecord,
};

use crate::lost_declaration::infer_shard_indexes;

/// The steps for one tenant. Each of two passes goes to the home shard, and then to the others.
pub struct TenantRecovery {
    /// The tenant's name.
    pub tenant: String,
    /// Its step prevents the commit of a running attempt, or fails if the plan is outdated.
    pub home_shard: u32,
    /// The other shards that have or need a placement for the tenant.
    pub other_shards: Vec<u32>,
    attempt_version: u64,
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

/// Lists the tenants whose declarations `overridden_shards` may have lost. [`plan_recoveries`] needs
/// them as the `hashed_tenants` of its placements.
pub fn list_lost_declarations(
    shards: &[ShardPlacements],
    initial_shard_count: u32,
    overridden_shards: &BTreeSet<u32>,
) -> Vec<String> {
    let tenants = group_by_tenant(shards).into_iter();
    let lost_tenants = tenants.filter(|(tenant, states)| {
        let home_shard = get_home_shard(tenant, initial_shard_count);
        overridden_shards.contains(&home_shard) && states.lacks_declaration(home_shard)
    });
    lost_tenants.map(|(tenant, _)| tenant.to_owned()).collect()
}

/// Plans for the tenants whose moves or lost declarations involve `overridden_shards`. `shards` has
/// every shard's state, and `initial_shard_count` is the shard count at the collection's creation.
pub fn plan_recoveries(
    shards: &[ShardPlacements],
    initial_shard_count: u32,
    overridden_shards: &BTreeSet<u32>,
) -> Vec<TenantRecovery> {
    let plan_tenant = |(tenant, states): (&str, TenantStates<'_>)| {
        let home_shard = get_home_shard(tenant, initial_shard_count);
        let attempt_version = states.get_attempt_version();
        let mut shard_indexes = states.list_shard_indexes();
        let mut layout = states.select_layout();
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
        }
        shard_indexes.insert(home_shard);
        if shard_indexes.is_disjoint(overridden_shards) {
            return None;
        }
        shard_indexes.remove(&home_shard);
        let cutover = states.build_cutover(layout);
        let members = cutover.layout.clone().unwrap_or_default().shard_indexes;
        let find_schema = |&index: &u32| shards.get(index as usize)?.schema.as_ref();
        let is_unused = |index: &u32| find_schema(index).is_none() && !members.contains(index);
        let schema_sources = members.iter().chain([&home_shard]);
        Some(TenantRecovery {
            tenant: tenant.to_owned(),
            home_shard,
            attempt_version,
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
        MoveStep {
            layout_version: self.attempt_version,
            kind: Some(Kind::Recover(Box::new(MoveRecovery {
                tenant: self.tenant.clone(),
                cutover: Some(cutover),
                schema: self.schema.clone(),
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
        shard_indexes
    }

    fn get_attempt_version(&self) -> u64 {
        let versions = self.placements.values().map(|state| state.attempt_version);
        versions.max().unwrap_or(0)
    }

    /// Returns the newest layout. If all its sources and targets have lost their freezes, only the
    /// sources have the rows, so the previous layout returns under a new version.
    fn select_layout(&self) -> Option<TenantLayout> {
        let layouts = self.placements.values().flat_map(|state| &state.layout);
        let mut layout = layouts.max_by_key(|layout| layout.version)?.clone();
        let has_frozen = |index: &u32| {
            self.placements.get(index).is_some_and(|state| {
                has_layout(state, &layout)
                    || (state.is_frozen && state.attempt_version == layout.version)
            })
        };
        if let Some(previous) = layout.previous.last()
            && previous.shard_indexes != layout.shard_indexes
            && !previous.shard_indexes.iter().any(has_frozen)
            && !layout.shard_indexes.iter().any(has_frozen)
        {
            layout.shard_indexes.clone_from(&previous.shard_indexes);
            layout.version = self.get_attempt_version() + 1;
        }
        Some(layout)
    }

    /// The activations are those of a member that has `layout`, or else of its commit, or else
    /// those that the members have in common.
    fn build_cutover(&self, layout: Option<TenantLayout>) -> Cutover {
        let member = layout.as_ref().and_then(|layout| {
            let mut members =
                (layout.shard_indexes.iter()).filter_map(|index| self.placements.get(index));
            (members.find(|state| has_layout(state, layout))?.partition).as_ref()
        });
        let committed = (self.iter_partitions())
            .find_map(|partition| partition.tenant_move.as_ref()?.cutover.clone());
        let members = layout.iter().flat_map(|layout| &layout.shard_indexes);
        let unmoved_members =
            Vec::from_iter(members.filter_map(|index| self.records.get(index)?.partition.as_ref()));
        let mut cutover = committed.unwrap_or_else(|| merge_partitions(&unmoved_members));
        if let Some(member) = member {
            (cutover.active_generations).clone_from(&member.active_generations);
            cutover.is_deleted = member.is_deleted;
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
