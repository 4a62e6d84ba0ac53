//! The state that all shards of a collection share, which an added shard adopts.

use std::sync::Arc;

use raftvec_api::{CLUSTER_VERSION_5, Error, Result, ShardSchema};

use crate::generation::check_generation_spec;
use crate::view::View;

impl View {
    pub(crate) fn get_schema(&self) -> ShardSchema {
        let mut generations = Vec::from_iter(self.generations.iter().map(|known| &known.metadata));
        generations.sort_by_key(|metadata| &metadata.spec.name);
        let active_generations = generations
            .iter()
            .filter(|known| known.is_active_by_default);
        let first_generation = generations.iter().find(|metadata| metadata.id == 0);
        // A restore adds placeholders, which start with a control character, to single shards.
        let dropped_names = self.dropped_generations.iter();
        ShardSchema {
            generations: generations.iter().map(|known| known.spec.clone()).collect(),
            default_active_generations: active_generations
                .map(|known| known.spec.name.clone())
                .collect(),
            dropped_generations: dropped_names
                .filter(|name| !name.starts_with('\0'))
                .cloned()
                .collect(),
            first_generation: first_generation.map(|metadata| metadata.spec.name.clone()),
            payload_indexes: self.list_payload_indexes(),
            has_explicit_tenants: self.has_explicit_tenants,
        }
    }

    /// Adds the generations of `schemas` that this shard has neither stored nor dropped. It drops
    /// none, because its other tenants may have their only vectors in them.
    pub(super) fn add_lost_generations(&mut self, schemas: &[ShardSchema]) {
        let specs = schemas.iter().flat_map(|schema| &schema.generations);
        let first_names = schemas.iter().flat_map(|schema| &schema.first_generation);
        // A schema does not say which of its dropped generations was the first.
        let dropped_names = (schemas
            .iter()
            .flat_map(|schema| &schema.dropped_generations))
        .filter(|&name| specs.clone().all(|spec| spec.name != *name));
        if self.find_generation("").is_ok()
            && let Some(name) = first_names
                .chain(dropped_names)
                .find(|name| !name.is_empty())
            && let Err(error) = self.rename_generation(name)
        {
            tracing::error!(%error, "the recovery cannot rename the unnamed generation");
        }
        for spec in specs.filter(|spec| !spec.name.is_empty()) {
            if !self.dropped_generations.contains(&spec.name)
                && let Err(error) = self.add_generation(spec)
            {
                tracing::error!(%error, "the recovery may discard the vectors of a generation");
            }
        }
    }

    /// Applies the changes that lead to `schema`. It fails if this shard has adopted a later one.
    ///
    /// From cluster version 5 it deletes no vector, since a hidden partition may be the only copy of
    /// its tenant. A generation that stays for that reason fails the moves to this shard.
    pub(super) fn adopt_schema(&mut self, schema: &ShardSchema) -> Result<()> {
        schema
            .generations
            .iter()
            .try_for_each(check_generation_spec)?;
        let is_kept = |name: &str| schema.generations.iter().any(|spec| spec.name == name);
        let is_dropped = |name: &String| schema.dropped_generations.contains(name);
        let mut specs = self.generations.iter().map(|known| &known.metadata.spec);
        if schema.generations.is_empty()
            || !self.dropped_generations.iter().all(is_dropped)
            || !specs
                .all(|spec| spec.name.is_empty() || is_kept(&spec.name) || is_dropped(&spec.name))
        {
            return Err(Error::failed_precondition(format!(
                "shard {} has adopted a later change of the generations",
                self.config.shard_index
            )));
        }
        if let (Ok(index), Some(name)) = (self.find_generation(""), &schema.first_generation) {
            name.clone_into(&mut self.generations[index].metadata.spec.name);
        }
        let loses_vectors = (self.generations.iter())
            .any(|known| !is_kept(known.get_name()) && known.vectors.live.row_count > 0);
        if loses_vectors && self.format_version >= CLUSTER_VERSION_5 {
            return self.merge_schema(schema);
        }
        // Additions precede drops, because each id is the number of generations that there have been.
        for spec in &schema.generations {
            if self.find_generation(&spec.name).is_err() {
                self.push_generation(spec.clone(), false);
            }
        }
        for index in (0..self.generations.len()).rev() {
            let metadata = &mut self.generations[index].metadata;
            metadata.is_active_by_default = schema
                .default_active_generations
                .contains(&metadata.spec.name);
            if !is_kept(&metadata.spec.name) {
                self.remove_generation(index);
            }
        }
        self.dropped_generations = schema.dropped_generations.iter().cloned().collect();
        self.replace_payload_indexes(schema);
        self.has_explicit_tenants = schema.has_explicit_tenants;
        Ok(())
    }

    pub(super) fn replace_payload_indexes(&mut self, schema: &ShardSchema) {
        let indexes = schema.payload_indexes.iter();
        self.indexed_keys = Arc::new(
            indexes
                .map(|spec| (spec.key.clone(), spec.field_type))
                .collect(),
        );
    }
}
