//! Applies the steps of a tenant's move. [`raftvec_resharding::Placement`] decides their effects.

use std::sync::Arc;

use raftvec_api::limits::MAX_SHARD_COUNT;
use raftvec_api::move_step::Kind;
use raftvec_api::{
    CLUSTER_VERSION_3, Cutover, Error, MoveStep, MoveTenant, PartitionState, Result, RowImport,
    TenantMove,
};
use raftvec_resharding::{Access, Effect, Placement, StepContext};

use super::State;
use super::items::{ItemWriter, add_id_context};
use crate::item::Id;
use crate::placement::Scope;
use crate::sparse::check_sparse_vectors;
use crate::stored_vector::StoredVector;
use crate::tenant::{Tenant, get_staging_name};
use crate::view::View;

impl State {
    pub(super) fn apply_move_step(
        &mut self,
        name: &str,
        step: &MoveStep,
    ) -> Result<PartitionState> {
        let view = &self.view;
        let home_layout = view.is_home_shard(name).then(|| view.get_layout(name));
        let context = StepContext {
            shard_index: view.config.shard_index,
            log_index: view.applied_index,
            format_version: view.format_version,
            home_layout: home_layout.as_ref(),
        };
        let mut placement = view.copy_placement(name);
        let staging_name = get_staging_name(name);
        match (placement.apply_step(step, &context)?, &step.kind) {
            (Effect::CreateStaging, Some(Kind::Stage(schema))) => {
                if !view.has_schema() && view.get_schema() != *schema {
                    let mut placements = view.placements.values();
                    if placements.any(|placement| placement.blocks_all_tenants(Access::Write)) {
                        return Err(Error::unavailable("another tenant is switching shards"));
                    }
                    self.view.adopt_schema(schema)?;
                }
                if self.view.format_version >= raftvec_api::CLUSTER_VERSION_5 {
                    self.remove_rows(&staging_name)?;
                }
                self.view.create_tenant(&staging_name);
            }
            (Effect::Import, Some(Kind::Import(import))) => {
                self.write_items(&staging_name, |writer| writer.import_rows(import))?;
            }
            (Effect::MergeRows, Some(Kind::Import(import))) => self.merge_rows(name, import)?,
            (Effect::None, _) => {}
            (Effect::DropStaging, _) => self.remove_rows(&staging_name)?,
            (effect, Some(Kind::Recover(recovery))) => {
                self.recover_rows(name, &effect, recovery)?
            }
            (Effect::Promote, Some(Kind::Switch(cutover))) => {
                self.promote_staging(name, cutover)?
            }
            (Effect::DropRows, _) => {
                // The log of a source may hold refused writes although the tenant has no record.
                let shard_index = view.config.shard_index;
                if view.format_version >= CLUSTER_VERSION_3
                    && home_layout.is_none_or(|layout| layout.shard_indexes.contains(&shard_index))
                {
                    self.view.request_purge();
                }
                self.remove_rows(name)?
            }
            _ => {}
        }
        self.view
            .placements
            .insert(name.into(), Arc::new(placement));
        Ok(self.view.describe_partition(name))
    }

    /// Deletes a record and its rows. A declaration remains, as a hint of the tenant's size.
    pub(super) fn remove_rows(&mut self, name: &str) -> Result<()> {
        let Some(tenant) = self.view.tenants.get(name) else {
            return Ok(());
        };
        let declaration = tenant.declaration.clone();
        self.write_items(name, |writer| Ok(writer.delete_tenant()))?;
        self.view.tenants.remove_if_empty(name);
        // The new record has the default activations, since the tenant's own no longer reach it.
        if declaration.is_some() {
            let mut tenant = self.view.get_tenant(name).into_owned();
            tenant.declaration = declaration;
            self.view.tenants.insert(name, tenant);
        }
        Ok(())
    }

    /// Replaces the tenant's rows with its hidden partition, if it has one, and returns the record
    /// for the caller to store.
    pub(super) fn take_staged_rows(&mut self, name: &str) -> Result<Tenant> {
        let mut tenant = self.view.get_tenant(name).into_owned();
        if let Some(staged) = self.view.tenants.remove(&get_staging_name(name)) {
            self.remove_rows(name)?;
            (tenant.id, tenant.item_count) = (staged.id, staged.item_count);
            tenant.coverages.clone_from(&staged.coverages);
            tenant.extension.erasures.position = 0;
        }
        Ok(tenant)
    }

    pub(super) fn promote_staging(&mut self, name: &str, cutover: &Cutover) -> Result<()> {
        let mut tenant = self.take_staged_rows(name)?;
        for (generation, coverage) in self.view.generations.iter().zip(&mut tenant.coverages) {
            let name = &generation.metadata.spec.name;
            coverage.is_active = cutover.active_generations.contains(name);
        }
        tenant.extension.is_deleted = cutover.is_deleted;
        self.view.inherit_erasure(&mut tenant, cutover);
        tenant.extension.incarnation = 0;
        self.view.tenants.insert(name, tenant);
        Ok(())
    }
}

impl View {
    pub(super) fn request_move(&mut self, name: &str, request: &MoveTenant) -> Result<TenantMove> {
        self.check_home_shard(name)?;
        let layout = self.get_layout(name);
        if layout.version == 0 && !name.is_empty() && self.tenants.get(name).is_none() {
            return Err(Error::not_found(format!(
                "tenant {name:?} does not exist in collection {:?}",
                self.config.spec.name
            )));
        }
        if !(1..=MAX_SHARD_COUNT).contains(&request.shard_indexes.len()) {
            return Err(Error::invalid_argument(
                "shard_indexes is empty or too long",
            ));
        }
        let mut placement = self.copy_placement(name);
        placement.request_move(name, request, &layout, self.applied_index)?;
        let tenant_move = placement.tenant_move.clone().unwrap_or_default();
        self.placements.insert(name.into(), Arc::new(placement));
        Ok(tenant_move)
    }

    /// The home shard stops listing the layouts whose results may have expired by `log_index`.
    pub(super) fn expire_layouts(&mut self, log_index: u64) {
        for (name, placement) in self.placements.clone() {
            let mut previous = placement.layout.iter().flat_map(|layout| &layout.previous);
            if previous.any(|layout| layout.retired_index <= log_index) && self.is_home_shard(&name)
            {
                let mut placement = Arc::unwrap_or_clone(placement);
                placement.expire_layouts(log_index);
                self.placements.insert(name, Arc::new(placement));
            }
        }
    }

    /// A node of release 0.3.0 reads this from a snapshot, for its recovery after `force-rejoin`.
    pub(super) fn record_tenant_deletion(&mut self, name: &str) {
        let mut placement = self.copy_placement(name);
        if self.format_version >= CLUSTER_VERSION_3
            && let Some(layout) = &placement.layout
        {
            placement.deletion_layout_version = layout.version;
            self.placements.insert(name.into(), Arc::new(placement));
        }
    }

    pub(crate) fn copy_placement(&self, name: &str) -> Placement {
        let placement = self.placements.get(name).cloned();
        placement.map(Arc::unwrap_or_clone).unwrap_or_default()
    }

    pub(crate) fn describe_partition(&self, name: &str) -> PartitionState {
        let tenant = self.get_tenant(name);
        let generations = self.generations.iter().zip(&tenant.coverages);
        let active_generations = generations.filter(|(_, coverage)| coverage.is_active);
        PartitionState {
            schema: Some(self.get_schema()),
            item_count: tenant.item_count,
            staged_item_count: self.get_tenant(&get_staging_name(name)).item_count,
            max_item_version: self.get_item_version(name),
            active_generations: Vec::from_iter(
                active_generations.map(|(generation, _)| generation.get_name().to_owned()),
            ),
            is_deleted: tenant.extension.is_deleted,
            erasures: self.describe_erasures(&tenant),
            positions: self.create_scoped_token(name, Scope::Layout).positions,
            tenant_move: (self.placements.get(name)).and_then(|known| known.tenant_move.clone()),
        }
    }
}

impl ItemWriter<'_> {
    /// Returns the number of rows that changed.
    pub(super) fn import_rows(&mut self, import: &RowImport) -> Result<usize> {
        let mut ids = Vec::with_capacity(import.items.len());
        for item in &import.items {
            let id = Id::from_message(item.id.as_ref())?;
            for vector in &item.vectors {
                (self.view.check_written_vector(vector))
                    .map_err(|error| add_id_context(error, id))?;
            }
            check_sparse_vectors(&self.view.config.spec, &item.sparse_vectors)
                .map_err(|error| add_id_context(error, id))?;
            ids.push(id);
        }
        let deleted_items = self.find_items(&import.deleted_ids)?;
        if !ids.is_empty() {
            self.view.tenants.assign_id(&mut self.tenant)?;
        }
        self.delete_items(&deleted_items);
        for (item, id) in import.items.iter().zip(ids) {
            let location = self.store_item(id, item.version, item);
            for index in 0..self.view.generations.len() {
                if let Some(vector) = item.find_vector(self.view.generations[index].get_name()) {
                    // Normalizing a stored vector again could change its bits.
                    let datatype = self.view.generations[index].metadata.spec.datatype();
                    let stored = StoredVector::from_values(vector.to_floats(), datatype);
                    self.attach_stored_vector(location, index, stored);
                }
            }
        }
        Ok(deleted_items.len() + import.items.len())
    }
}
