//! Plans the steps that make the shards agree on each tenant's layout after `force-rejoin`.
//!
//! The overridden shard may have lost any suffix of its log, and with it the steps of any move. A
//! layout that some shard has adopted is committed, so the newest one applies. Later attempts end.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::move_step::Kind;
use raftvec_api::sharding::get_home_shard;
use raftvec_api::{
    Cutover, MoveRecovery, MoveStep, PartitionState, PlacementState, ShardPlacements, ShardSchema,
    TenantLayout,
};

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

/// One tenant's placements, by shard index.
#[derive(Default)]
struct TenantStates<'a>(BTreeMap<u32, &'a PlacementState>);

/// Plans for the tenants whose moves involve `overridden_shards`. `shards` has every shard's state,
/// and `initial_shard_count` is the shard count at the collection's creation.
pub fn plan_recoveries(
    shards: &[ShardPlacements],
    initial_shard_count: u32,
    overridden_shards: &BTreeSet<u32>,
) -> Vec<TenantRecovery> {
    let mut tenants = BTreeMap::<&str, TenantStates<'_>>::new();
    for (shard_index, shard) in (0..).zip(shards) {
        for state in &shard.tenants {
            let states = tenants.entry(&state.tenant).or_default();
            states.0.insert(shard_index, state);
        }
    }
    let plan_tenant = |(tenant, states): (&str, TenantStates<'_>)| {
        let home_shard = get_home_shard(tenant, initial_shard_count);
        let mut shard_indexes = states.list_shard_indexes();
        shard_indexes.insert(home_shard);
        if shard_indexes.is_disjoint(overridden_shards) {
            return None;
        }
        shard_indexes.remove(&home_shard);
        let attempt_version = states.get_attempt_version();
        let cutover = states.build_cutover(states.select_layout());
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
    tenants.into_iter().filter_map(plan_tenant).collect()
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
    fn iter_partitions(&self) -> impl Iterator<Item = &PartitionState> {
        self.0.values().flat_map(|state| &state.partition)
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
        let versions = self.0.values().map(|state| state.attempt_version);
        versions.max().unwrap_or(0)
    }

    /// Returns the newest layout. If all its sources and targets have lost their freezes, only the
    /// sources have the rows, so the previous layout returns under a new version.
    fn select_layout(&self) -> Option<TenantLayout> {
        let layouts = self.0.values().flat_map(|state| &state.layout);
        let mut layout = layouts.max_by_key(|layout| layout.version)?.clone();
        let has_frozen = |index: &u32| {
            self.0.get(index).is_some_and(|state| {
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

    /// The activations are those of a member that has `layout`, or else of its commit.
    fn build_cutover(&self, layout: Option<TenantLayout>) -> Cutover {
        let member = layout.as_ref().and_then(|layout| {
            let mut members = (layout.shard_indexes.iter()).filter_map(|index| self.0.get(index));
            (members.find(|state| has_layout(state, layout))?.partition).as_ref()
        });
        let committed = (self.iter_partitions())
            .find_map(|partition| partition.tenant_move.as_ref()?.cutover.clone());
        let mut cutover = committed.unwrap_or_default();
        if let Some(member) = member {
            (cutover.active_generations).clone_from(&member.active_generations);
            cutover.is_deleted = member.is_deleted;
        }
        let versions = self.iter_partitions().map(|known| known.max_item_version);
        Cutover {
            layout,
            max_item_version: versions.max().unwrap_or(0),
            ..cutover
        }
    }
}

fn has_layout(state: &PlacementState, layout: &TenantLayout) -> bool {
    (state.layout.as_ref()).is_some_and(|known| known.version == layout.version)
}
