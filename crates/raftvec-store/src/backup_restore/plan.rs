//! Decides what each shard of a backup must change, so that all agree on the state that spans them.
//!
//! A router sends a change of generations or payload indexes to each shard separately, and nobody
//! finishes it in a restored collection. In a backup whose shards were captured at different times,
//! they can be any number of changes apart. Each change is finished or undone, and no item loses
//! its only vectors.

use std::collections::{BTreeMap, BTreeSet};

use imbl::OrdSet;
use raftvec_api::sharding::get_home_shard;
use raftvec_api::{
    CollectionSpec, Deactivation, GenerationSpec, ShardRepair, TenantMoveState,
    check_generation_redundant,
};
use raftvec_resharding::Access;

use super::write_results::count_result_shards;
use crate::apply::BulkWrite;
use crate::deduplication::ClientRecords;
use crate::generation::GenerationMetadata;
use crate::placement::{Placements, get_min_shard_count};
use crate::tenant::TenantTable;
use crate::view::IndexedKeys;

/// The part of a snapshot that must agree with other shards.
#[derive(Clone)]
pub struct ShardMetadata {
    /// The cluster version that the snapshot requires.
    pub format_version: u32,
    pub(crate) applied_index: u64,
    pub(crate) override_version_offset: u64,
    /// Whether a tenant must be created before its first request.
    pub has_explicit_tenants: bool,
    pub(crate) generations: Vec<GenerationMetadata>,
    pub(crate) dropped_generations: OrdSet<String>,
    pub(crate) indexed_keys: IndexedKeys,
    pub(crate) tenants: TenantTable,
    pub(crate) placements: Placements,
    pub(crate) clients: ClientRecords,
}

/// Returns one repair for each of `shards`, which are all shards of the collection `spec`.
pub fn plan_repairs(
    spec: &CollectionSpec,
    mut shards: Vec<ShardMetadata>,
    is_point_in_time: bool,
) -> Vec<ShardRepair> {
    let mut repairs = vec![ShardRepair::default(); shards.len()];
    // An added shard without a tenant adopts a schema later. It must not affect the others.
    let unused_indexes = Vec::from_iter(
        (spec.shard_count.max(1) as usize..shards.len())
            .filter(|&index| shards[index].is_unused(&shards)),
    );
    for &index in &unused_indexes {
        shards[index] = ShardMetadata {
            tenants: TenantTable::default(),
            placements: Placements::new(),
            clients: ClientRecords::default(),
            ..shards[0].clone()
        };
    }
    if !is_point_in_time {
        remove_undeclared_parts(spec, &shards, &mut repairs);
    }
    undo_tenant_restrictions(spec, &shards, &mut repairs);
    finish_rename(&mut shards, &mut repairs);
    let generations = select_generations(&shards);
    let first_name = find_first_generation(&shards);
    let dropped_names: BTreeSet<_> = shards
        .iter()
        .flat_map(|shard| &shard.dropped_generations)
        .filter(|name| !generations.contains_key(name.as_str()) && !name.starts_with('\0'))
        .collect();
    for (shard, repair) in shards.iter().zip(&mut repairs) {
        let specs = generations.values().copied();
        let absent_specs = specs.filter(|spec| shard.find_generation(&spec.name).is_none());
        repair.added_generations = absent_specs.cloned().collect();
        let mut added_names = repair.added_generations.iter().map(|spec| &spec.name);
        repair.first_generation = added_names.find(|&name| Some(name) == first_name).cloned();
        let names = dropped_names.iter().copied();
        let undropped_names = names.filter(|name| !shard.dropped_generations.contains(*name));
        repair.dropped_generations = undropped_names.cloned().collect();
        for (key, field_type) in shard.indexed_keys.iter() {
            let is_equal = |other: &ShardMetadata| other.indexed_keys.get(key) == Some(field_type);
            if !shards.iter().all(is_equal) {
                repair.dropped_payload_indexes.push(key.clone());
            }
        }
    }
    for name in generations.keys() {
        plan_deactivations(spec, &shards, name, &mut repairs);
    }
    for &index in &unused_indexes {
        repairs[index] = ShardRepair::default();
    }
    add_shard_counts(
        spec,
        &shards,
        shards.len() - unused_indexes.len(),
        &mut repairs,
    );
    repairs
}

/// Lets each repaired shard tell a change that had reached all its shards from a partly applied one.
fn add_shard_counts(
    spec: &CollectionSpec,
    shards: &[ShardMetadata],
    used_shard_count: usize,
    repairs: &mut [ShardRepair],
) {
    let is_empty = |repair: &ShardRepair| *repair == ShardRepair::default();
    if repairs.iter().all(is_empty) {
        return;
    }
    count_result_shards(shards, repairs);
    let tenants = list_spanning_tenants(spec, shards).into_iter();
    let mut counts =
        BTreeMap::from_iter(tenants.map(|(name, indexes)| (name.to_owned(), indexes.len() as u32)));
    counts
        .entry(String::new())
        .or_insert(used_shard_count as u32);
    for repair in repairs.iter_mut().filter(|repair| !is_empty(repair)) {
        repair.tenant_shard_counts.clone_from(&counts);
    }
}

/// Removes a tenant from the other shards if its home shard was captured before the declaration.
/// Those items were written after the backup began, and no request could reach or delete them.
fn remove_undeclared_parts(
    spec: &CollectionSpec,
    shards: &[ShardMetadata],
    repairs: &mut [ShardRepair],
) {
    for (shard_index, repair) in repairs.iter_mut().enumerate() {
        for (name, _) in shards[shard_index].tenants.iter() {
            let home_index = get_home_shard(name, spec.shard_count) as usize;
            let home_record = shards[home_index].tenants.get(name);
            let is_declared = home_record.is_some_and(|tenant| tenant.declaration.is_some());
            if !name.is_empty() && home_index != shard_index && !is_declared {
                repair.removed_tenants.push(name.to_owned());
            }
        }
    }
}

/// Keeps the policy of explicit tenants, and a tenant's mark as deleted, only if all the shards
/// that it concerns have it. Otherwise they would refuse different requests.
fn undo_tenant_restrictions(
    spec: &CollectionSpec,
    shards: &[ShardMetadata],
    repairs: &mut [ShardRepair],
) {
    let is_explicit = shards.iter().all(|shard| shard.has_explicit_tenants);
    for (shard, repair) in shards.iter().zip(&mut *repairs) {
        repair.allows_implicit_tenants = shard.has_explicit_tenants && !is_explicit;
    }
    for (tenant, shard_indexes) in list_spanning_tenants(spec, shards) {
        let is_deleted = |&index: &usize| {
            let record = shards[index].tenants.get(tenant);
            // The end of the policy clears a shard's marks.
            let record = record.filter(|_| shards[index].has_explicit_tenants == is_explicit);
            record.is_some_and(|record| {
                let bulk_write = record.extension.bulk_write.as_ref().filter(|_| is_explicit);
                record.extension.is_deleted || bulk_write.is_some_and(BulkWrite::deletes_tenant)
            })
        };
        if !shard_indexes.iter().all(is_deleted) {
            for shard_index in shard_indexes.into_iter().filter(is_deleted) {
                repairs[shard_index].created_tenants.push(tenant.to_owned());
            }
        }
    }
}

/// Returns the name of the generation with id 0, if a shard has it and has named it.
fn find_first_generation(shards: &[ShardMetadata]) -> Option<&String> {
    let mut generations = shards.iter().flat_map(|shard| &shard.generations);
    let first = generations.find(|metadata| metadata.id == 0 && !metadata.spec.name.is_empty());
    first.map(|metadata| &metadata.spec.name)
}

/// Returns the name for the unnamed generation, if a shard has renamed it. No shard records which of
/// several dropped generations that was, and a wrong name would mix models, so it then gets a new one.
fn select_first_name(shards: &[ShardMetadata]) -> Option<String> {
    if let Some(name) = find_first_generation(shards) {
        return Some(name.clone());
    }
    // An unnamed generation has id 0. A shard that lacks that id has renamed and dropped it.
    let is_absent = |name: &String| shards.iter().all(|s| s.find_generation(name).is_none());
    let dropped_names = shards.iter().flat_map(|shard| &shard.dropped_generations);
    let dropped_names = BTreeSet::from_iter(dropped_names.filter(|name| is_absent(name)));
    if dropped_names.len() <= 1 {
        return dropped_names.into_iter().next().cloned();
    }
    let mut new_names = (1..).map(|number| format!("recovered-{number}"));
    new_names.find(|name| is_absent(name) && !dropped_names.contains(name))
}

fn finish_rename(shards: &mut [ShardMetadata], repairs: &mut [ShardRepair]) {
    let Some(name) = select_first_name(shards) else {
        return;
    };
    for (shard, repair) in shards.iter_mut().zip(repairs) {
        if let Some(index) = shard.find_generation("") {
            shard.generations[index].spec.name.clone_from(&name);
            repair.generation_name = Some(name.clone());
        }
    }
}

/// Returns the generations of the restored collection. One that a shard has dropped is kept only if
/// another shard has items that depend on it.
fn select_generations(shards: &[ShardMetadata]) -> BTreeMap<&str, &GenerationSpec> {
    let generations = shards.iter().flat_map(|shard| &shard.generations);
    let mut specs: BTreeMap<_, _> = generations
        .map(|metadata| (metadata.spec.name.as_str(), &metadata.spec))
        .collect();
    for name in Vec::from_iter(specs.keys().copied()) {
        let is_dropped = |shard: &ShardMetadata| shard.dropped_generations.contains(name);
        if specs.len() > 1
            && shards.iter().any(is_dropped)
            && shards.iter().all(|shard| shard.is_redundant(name, &specs))
        {
            specs.remove(name);
        }
    }
    specs
}

/// Leaves a generation active for a tenant only if it is active on all of the tenant's shards.
/// Activation requires complete coverage, so only this direction is always possible.
fn plan_deactivations(
    spec: &CollectionSpec,
    shards: &[ShardMetadata],
    generation: &str,
    repairs: &mut [ShardRepair],
) {
    let mut deactivate = |shard_index: usize, tenant: Option<&str>| {
        repairs[shard_index].deactivations.push(Deactivation {
            generation: generation.to_owned(),
            tenant: tenant.map(str::to_owned),
        });
    };
    let is_default = shards.iter().all(|shard| shard.is_default(generation));
    for (shard_index, shard) in shards.iter().enumerate() {
        if !is_default && shard.is_default(generation) {
            deactivate(shard_index, None);
        }
    }
    for (tenant, shard_indexes) in list_spanning_tenants(spec, shards) {
        let is_active = |&index: &usize| shards[index].is_active(generation, tenant, is_default);
        if !shard_indexes.iter().all(is_active) {
            for shard_index in shard_indexes.into_iter().filter(is_active) {
                deactivate(shard_index, Some(tenant));
            }
        }
    }
}

fn list_spanning_tenants<'a>(
    spec: &CollectionSpec,
    shards: &'a [ShardMetadata],
) -> Vec<(&'a str, Vec<usize>)> {
    let mut layouts = BTreeMap::new();
    if !spec.multi_tenant {
        layouts.insert("", Vec::from_iter(0..spec.shard_count));
    }
    for (name, tenant) in shards.iter().flat_map(|shard| shard.tenants.iter()) {
        layouts.extend(
            tenant
                .declaration
                .as_ref()
                .map(|known| (name, known.shard_indexes.clone())),
        );
    }
    for (name, placement) in shards.iter().flat_map(|shard| &shard.placements) {
        match (&placement.tenant_move, &placement.layout) {
            // Its switch gives all its shards the same activations.
            (Some(tenant_move), _) if tenant_move.state() == TenantMoveState::Committed => {
                layouts.remove(&**name)
            }
            (Some(_), Some(layout)) => layouts.insert(name, layout.shard_indexes.clone()),
            _ => None,
        };
    }
    let convert_indexes =
        |indexes: Vec<u32>| indexes.into_iter().map(|index| index as usize).collect();
    Vec::from_iter(
        layouts
            .into_iter()
            .map(|(name, indexes)| (name, convert_indexes(indexes))),
    )
}

impl ShardMetadata {
    /// Returns an upper bound of the versions that this shard of the collection `spec` had assigned.
    pub fn get_max_item_version(&self, spec: &CollectionSpec) -> u64 {
        let offsets = self
            .placements
            .values()
            .map(|placement| placement.version_offset)
            .chain([self.override_version_offset]);
        (self.applied_index).saturating_add(offsets.fold(spec.item_version_offset, u64::max))
    }

    /// Adds the storage options of this shard's generations to `spec`. The backup command of release
    /// 0.1.0 omitted them.
    pub fn recover_storage_options(&self, spec: &mut CollectionSpec) {
        for generation in &mut spec.generations {
            let stored = self.generations.iter().find(|stored| {
                stored.spec.name == generation.name || generation.name.is_empty() && stored.id == 0
            });
            if let Some(stored) = stored.filter(|_| !generation.has_storage_options()) {
                generation.on_disk = stored.spec.on_disk;
                generation.datatype = stored.spec.datatype;
            }
        }
    }

    /// Returns how many shards the collection must have for this shard's moves to be valid.
    pub fn get_min_shard_count(&self) -> usize {
        get_min_shard_count(&self.placements)
    }

    /// Lists the moved tenants whose home is this shard, each with the shards that hold its items.
    pub fn list_moved_tenants(&self) -> impl Iterator<Item = (&str, &[u32])> {
        let placements = self.placements.iter();
        placements
            .filter(|(_, placement)| placement.tenant_move.is_some())
            .filter_map(|(name, placement)| {
                Some((&**name, &*placement.layout.as_ref()?.shard_indexes))
            })
    }

    /// A frozen shard will switch only if the home shard, one of `shards`, has committed the attempt.
    fn is_unused(&self, shards: &[Self]) -> bool {
        self.placements.iter().all(|(name, placement)| {
            let mut moves = (shards.iter())
                .filter_map(|shard| shard.placements.get(name)?.tenant_move.as_ref());
            let will_switch = placement.blocks_all_tenants(Access::Write)
                && moves.any(|known| known.state() == TenantMoveState::Committed);
            placement.layout.is_none() && !will_switch
        })
    }

    fn find_generation(&self, name: &str) -> Option<usize> {
        let mut generations = self.generations.iter();
        generations.position(|metadata| metadata.spec.name == name)
    }

    fn is_default(&self, generation: &str) -> bool {
        let index = self.find_generation(generation);
        index.is_some_and(|index| self.generations[index].is_active_by_default)
    }

    /// `is_default` is the state of a tenant that has no record.
    fn is_active(&self, generation: &str, tenant: &str, is_default: bool) -> bool {
        self.find_generation(generation).is_some_and(|index| {
            let record = self.tenants.get(tenant);
            record.map_or(is_default, |record| record.coverages[index].is_active)
        })
    }

    /// Returns whether one of `kept_specs` covers each tenant that has vectors of generation `name`.
    fn is_redundant(&self, name: &str, kept_specs: &BTreeMap<&str, &GenerationSpec>) -> bool {
        self.tenants.iter().all(|(tenant_name, tenant)| {
            let names = self.generations.iter().map(|metadata| &*metadata.spec.name);
            let missing_counts = names
                .enumerate()
                .filter(|(_, name)| kept_specs.contains_key(name))
                .map(|(index, name)| (name, tenant.get_missing_count(index)));
            check_generation_redundant(name, tenant_name, tenant.item_count, missing_counts).is_ok()
        })
    }
}
