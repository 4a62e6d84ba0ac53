//! Replays the log entries with which release 0.3.0 merged lost moves. No node proposes them now.

use raftvec_api::sharding::get_item_shard;
use raftvec_api::{
    Cutover, Item, ItemId, MoveRecovery, RecoveryPreparation, Result, RowImport, require_field,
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
    /// A source loses its activations when it switches, so a plan that is repeated then lacks them.
    fn store_activations(&mut self, name: &str, cutover: &Cutover) {
        let names = self.select_activations(name, cutover);
        let mut tenant = self.get_tenant(name).into_owned();
        for (generation, coverage) in self.generations.iter().zip(&mut tenant.coverages) {
            coverage.is_active = names.contains(&generation.metadata.spec.name);
        }
        self.tenants.insert(name, tenant);
    }
}
