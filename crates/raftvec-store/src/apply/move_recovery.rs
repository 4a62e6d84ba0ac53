//! Gives a shard the rows of a layout whose move `force-rejoin` has interrupted or rolled back.

use std::collections::HashSet;

use raftvec_api::sharding::get_item_shard;
use raftvec_api::{
    Cutover, IdHashes, Item, ItemId, MoveRecovery, PartitionState, PlacementQuery, PlacementState,
    RecoveryPreparation, Result, RowImport, ShardPlacements, TenantRecord, require_field,
};
use raftvec_resharding::Effect;

use super::State;
use super::items::ItemWriter;
use crate::item::Id;
use crate::tenant::get_staging_name;
use crate::view::View;

impl State {
    /// Applies the `effect` of a recovery step that prepares the shard or switches its layout.
    pub(super) fn recover_rows(
        &mut self,
        name: &str,
        effect: &Effect,
        recovery: &MoveRecovery,
    ) -> Result<()> {
        let staging_name = get_staging_name(name);
        let cutover = require_field("cutover", recovery.cutover.as_ref())?;
        if *effect == Effect::DropRows {
            self.remove_rows(&staging_name)?;
            return self.remove_rows(name);
        }
        let layout = require_field("layout", cutover.layout.as_ref())?;
        let shard_index = self.view.config.shard_index;
        let is_member = layout.shard_indexes.contains(&shard_index);
        if is_member
            && *effect != Effect::Promote
            && let Some(schema) = recovery.schema.as_ref().filter(|_| !self.view.has_schema())
            && let Err(error) = self.view.adopt_schema(schema)
        {
            // The schema's source may have lost entries too.
            tracing::warn!(%error, "the shard keeps its schema");
        }
        if let Some(preparation) = &recovery.preparation {
            self.drop_superseded_rows(name, preparation, is_member)?;
            if is_member {
                self.view.add_lost_generations(&preparation.source_schemas);
                self.view.store_activations(name, cutover);
            }
            return Ok(());
        }
        if *effect == Effect::RetainRows {
            self.delete_matching_ids(name, |id| {
                get_item_shard(id, &layout.shard_indexes) != shard_index
            })?;
            self.remove_rows(&staging_name)?;
        }
        let cutover = Cutover {
            active_generations: self.view.select_activations(name, cutover),
            ..cutover.clone()
        };
        self.promote_staging(name, &cutover)
    }

    fn drop_superseded_rows(
        &mut self,
        name: &str,
        preparation: &RecoveryPreparation,
        is_member: bool,
    ) -> Result<()> {
        for (name, superseded_slices) in [
            (name, &preparation.superseded_slices),
            (
                &get_staging_name(name),
                &preparation.superseded_staged_slices,
            ),
        ] {
            self.delete_matching_ids(name, |id| {
                superseded_slices.iter().any(|slices| slices.contains(id))
            })?;
        }
        // This saves a second copy of the hidden partition.
        if is_member && self.view.get_tenant(name).item_count == 0 {
            let tenant = self.take_staged_rows(name)?;
            self.view.tenants.insert(name, tenant);
        }
        Ok(())
    }

    /// Stores the items of which the shard has no later state. Their vectors can belong to
    /// generations that the shard has dropped.
    pub(super) fn merge_rows(&mut self, name: &str, import: &RowImport) -> Result<()> {
        let merge_item = |writer: &mut ItemWriter<'_>, item: &Item| {
            let view = &*writer.view;
            let mut item = item.clone();
            item.vectors.retain_mut(|vector| {
                let index = view.check_written_vector(vector).ok();
                let name = index.map(|index| view.generations[index].get_name());
                name.inspect(|&name| name.clone_into(&mut vector.generation))
                    .is_some()
            });
            // A row gains vectors without a new version.
            let get_row_state = |row| {
                let vectors = (view.generations.iter())
                    .filter_map(|generation| generation.find_vector(&view.items, row));
                (view.items.get_record(row).version, vectors.count())
            };
            let row = writer.find_item(Id::from_message(item.id.as_ref())?);
            if row.map(get_row_state) >= Some((item.version, item.vectors.len())) {
                return Ok(0);
            }
            writer.import_rows(&RowImport {
                items: vec![item],
                ..RowImport::default()
            })
        };
        for item in &import.items {
            self.write_items(name, |writer| merge_item(writer, item))?;
        }
        Ok(())
    }

    fn delete_matching_ids(
        &mut self,
        name: &str,
        matches: impl Fn(&ItemId) -> bool,
    ) -> Result<u64> {
        self.write_items(name, |writer| {
            let items = &writer.view.items;
            let rows = items.scan_tenant(writer.tenant.id);
            let mut locations =
                Vec::from_iter(rows.filter(|&item| matches(&items.get_key(item).id.to_message())));
            locations.sort_unstable();
            writer.view.request_purge();
            Ok(writer.delete_locations(&locations))
        })
    }
}

impl View {
    pub(crate) fn describe_placements(&self, query: &PlacementQuery) -> ShardPlacements {
        let tenants = self
            .placements
            .iter()
            .map(|(name, placement)| PlacementState {
                tenant: name.to_string(),
                layout: placement.layout.clone(),
                attempt_version: placement.get_attempt_version(),
                is_frozen: placement.is_frozen(),
                partition: Some(self.describe_partition_without_schema(name)),
                deletion_layout_version: placement.deletion_layout_version,
            });
        ShardPlacements {
            tenants: tenants.collect(),
            schema: self.has_schema().then(|| self.get_schema()),
            records: self.list_tenant_records(query),
            // Only the replica knows its term.
            is_overridden: false,
        }
    }

    fn describe_partition_without_schema(&self, name: &str) -> PartitionState {
        PartitionState {
            schema: None,
            ..self.describe_partition(name)
        }
    }

    fn list_tenant_records(&self, query: &PlacementQuery) -> Vec<TenantRecord> {
        let hashed_names: HashSet<_> = query.hashed_tenants.iter().map(String::as_str).collect();
        let tenants = self.tenants.iter().filter(|&(name, tenant)| {
            !name.is_empty()
                && (self.placements.get(name)).is_none_or(|known| known.layout.is_none())
                && (tenant.declaration.is_some()
                    || !self.is_home_shard(name)
                    || hashed_names.contains(name))
        });
        let hash_ids = |tenant_id| {
            let items = self.items.scan_tenant(tenant_id);
            IdHashes::from_ids(items.map(|item| self.items.get_key(item).id.to_message()))
        };
        Vec::from_iter(tenants.map(|(name, tenant)| TenantRecord {
            tenant: name.to_owned(),
            partition: Some(self.describe_partition_without_schema(name)),
            id_hashes: (hashed_names.contains(name).then_some(tenant.id)).and_then(hash_ids),
        }))
    }

    /// A source loses its activations when it switches, so a plan that is repeated then lacks them.
    fn store_activations(&mut self, name: &str, cutover: &Cutover) {
        let names = self.select_activations(name, cutover);
        let mut tenant = self.get_tenant(name).into_owned();
        for (generation, coverage) in self.generations.iter().zip(&mut tenant.coverages) {
            coverage.is_active = names.contains(&generation.metadata.spec.name);
        }
        self.tenants.insert(name, tenant);
    }

    /// Returns the activations of `cutover`, or else the shard's own, or else any generation. An
    /// active generation must have a vector for each row, which old rows may lack.
    fn select_activations(&self, name: &str, cutover: &Cutover) -> Vec<String> {
        let own = self.get_tenant(name);
        let rows = self.tenants.get(&get_staging_name(name)).unwrap_or(&own);
        let complete_names = (self.generations.iter().enumerate())
            .filter(|&(index, _)| rows.get_missing_count(index) == 0)
            .map(|(_, generation)| generation.get_name().to_owned());
        let own_names = self.describe_partition(name).active_generations;
        [&cutover.active_generations, &own_names]
            .into_iter()
            .map(|names| Vec::from_iter(complete_names.clone().filter(|name| names.contains(name))))
            .find(|names| !names.is_empty())
            .unwrap_or_else(|| complete_names.collect())
    }
}
