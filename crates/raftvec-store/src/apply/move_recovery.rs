//! Gives a shard the rows of a layout whose move `force-rejoin` has interrupted or rolled back.

use std::collections::HashSet;

use raftvec_api::sharding::get_item_shard;
use raftvec_api::{
    Cutover, IdHashes, MoveRecovery, PartitionState, PlacementQuery, PlacementState, Result,
    ShardPlacements, TenantRecord, require_field,
};
use raftvec_resharding::{Access, Effect};

use super::State;
use crate::tenant::get_staging_name;
use crate::view::View;

impl State {
    /// Applies the `effect` of a recovery step that switches the layout.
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
        if let Effect::RetainRows { has_partial_copy } = *effect {
            let layout = require_field("layout", cutover.layout.as_ref())?;
            if let Some(schema) = recovery.schema.as_ref().filter(|_| !self.view.has_schema())
                && let Err(error) = self.view.adopt_schema(schema)
            {
                // The schema's source may have lost entries too.
                tracing::warn!(%error, "the shard keeps its schema");
            }
            self.delete_foreign_rows(name, &layout.shard_indexes)?;
            let count_items = |name| self.view.get_tenant(name).item_count;
            if !has_partial_copy || count_items(&staging_name) <= count_items(name) {
                self.remove_rows(&staging_name)?;
            }
        }
        let cutover = Cutover {
            active_generations: self.view.select_activations(name, cutover),
            ..cutover.clone()
        };
        self.promote_staging(name, &cutover)
    }

    /// Deletes the tenant's rows that the layout `shard_indexes` assigns to other shards.
    fn delete_foreign_rows(&mut self, name: &str, shard_indexes: &[u32]) -> Result<u64> {
        self.write_items(name, |writer| {
            let (items, shard_index) = (&writer.view.items, writer.view.config.shard_index);
            let mut locations =
                Vec::from_iter(items.scan_tenant(writer.tenant.id).filter(|&item| {
                    get_item_shard(&items.get_key(item).id.to_message(), shard_indexes)
                        != shard_index
                }));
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
                is_frozen: placement.blocks_all_tenants(Access::Write),
                partition: Some(self.describe_partition_without_schema(name)),
            });
        ShardPlacements {
            tenants: tenants.collect(),
            schema: self.has_schema().then(|| self.get_schema()),
            records: self.list_tenant_records(query),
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
