//! Repeats the changes to all tenants that `force-rejoin` has lost, without deleting a vector.

use std::sync::Arc;

use raftvec_api::limits::MAX_GENERATION_COUNT;
use raftvec_api::{
    CLUSTER_VERSION_5, Result, SchemaRecovery, ShardSchema, TenantPolicy, require_field,
};

use crate::generation::check_generation_spec;
use crate::view::View;

impl View {
    /// Has no effect once the shard has recovered, since it may have applied later changes.
    pub(super) fn recover_schema(&mut self, recovery: &SchemaRecovery) -> Result<()> {
        let schema = require_field("schema", recovery.schema.as_ref())?;
        require_field("generations", schema.generations.first())?;
        (schema.generations.iter()).try_for_each(check_generation_spec)?;
        if recovery.override_epoch <= self.last_override.epoch || !self.has_schema() {
            return Ok(());
        }
        let earlier_ids = self.list_default_generation_ids();
        self.merge_schema(schema)?;
        if self.format_version >= CLUSTER_VERSION_5 {
            let epochs = &mut Arc::make_mut(&mut self.quarantines).repeated_activation_epochs;
            for metadata in self.generations.iter().map(|known| &known.metadata) {
                if metadata.is_active_by_default != earlier_ids.contains(&metadata.id) {
                    epochs.insert(metadata.spec.name.clone(), recovery.override_epoch);
                }
            }
        }
        Ok(())
    }

    fn list_default_generation_ids(&self) -> Vec<u64> {
        let generations = self.generations.iter().map(|known| &known.metadata);
        Vec::from_iter(
            generations.filter_map(|known| known.is_active_by_default.then_some(known.id)),
        )
    }

    /// Applies the changes that lead to `schema`, except those that would delete or misname a vector.
    pub(super) fn merge_schema(&mut self, schema: &ShardSchema) -> Result<()> {
        self.merge_settings(schema)?;
        if !self.has_vectors_of_unknown_name(schema) {
            self.recover_generations(schema);
            self.recover_activations(schema);
        }
        Ok(())
    }

    /// Takes the tenant policy and the payload indexes of `schema`.
    pub(super) fn merge_settings(&mut self, schema: &ShardSchema) -> Result<()> {
        if self.has_explicit_tenants != schema.has_explicit_tenants {
            let is_explicit = schema.has_explicit_tenants;
            self.set_tenant_policy(&TenantPolicy { is_explicit })?;
        }
        self.replace_payload_indexes(schema);
        Ok(())
    }

    /// No shard records which of several dropped generations was the unnamed one. Under a wrong
    /// name, its vectors would answer the queries of another model.
    fn has_vectors_of_unknown_name(&self, schema: &ShardSchema) -> bool {
        let dropped_names = &schema.dropped_generations;
        dropped_names.len() > 1
            && (schema.first_generation.iter()).all(|name| dropped_names.contains(name))
            && (self.find_generation(""))
                .is_ok_and(|index| self.generations[index].vectors.live.row_count > 0)
    }

    /// A dropped generation stays while it has vectors, which may be the only ones of their items.
    fn recover_generations(&mut self, schema: &ShardSchema) {
        let first_name = (schema.first_generation.as_ref()).or(schema.dropped_generations.first());
        if let (Ok(index), Some(name)) = (self.find_generation(""), first_name) {
            name.clone_into(&mut self.generations[index].metadata.spec.name);
        }
        for name in &schema.dropped_generations {
            match self.find_generation(name) {
                Ok(index) if self.generations[index].vectors.live.row_count > 0 => {}
                Ok(index) => self.remove_generation(index),
                Err(_) => _ = self.dropped_generations.insert(name.clone()),
            }
        }
        for spec in &schema.generations {
            if self.find_generation(&spec.name).is_err()
                && !self.dropped_generations.contains(&spec.name)
                && self.generations.len() < MAX_GENERATION_COUNT
            {
                self.push_generation(spec.clone(), false);
            }
        }
    }

    /// Repeats an activation for the tenants that the generation covers, and a deactivation for
    /// those that keep another active generation.
    fn recover_activations(&mut self, schema: &ShardSchema) {
        let (mut activated, mut deactivated) = (Vec::new(), Vec::new());
        for (index, generation) in self.generations.iter_mut().enumerate() {
            let metadata = &mut generation.metadata;
            let is_active = (schema.default_active_generations).contains(&metadata.spec.name);
            match (metadata.is_active_by_default, is_active) {
                (false, true) => activated.push(index),
                (true, false) => deactivated.push(index),
                _ => {}
            }
            metadata.is_active_by_default = is_active;
        }
        if activated.is_empty() && deactivated.is_empty() {
            return;
        }
        self.tenants.update_all(|tenant| {
            for &index in &activated {
                tenant.coverages[index].is_active |= tenant.get_missing_count(index) == 0;
            }
            let mut coverages = tenant.coverages.iter().enumerate();
            if coverages.any(|(index, known)| known.is_active && !deactivated.contains(&index)) {
                for &index in &deactivated {
                    tenant.coverages[index].is_active = false;
                }
            }
        });
    }
}
