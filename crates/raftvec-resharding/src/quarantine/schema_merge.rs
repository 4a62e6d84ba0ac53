//! Computes the schema that the overridden shards adopt.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::{ShardPlacements, ShardSchema};

/// Returns a key that each addition or drop of a generation raises for good.
pub(super) fn count_generation_changes(schema: &ShardSchema) -> (usize, usize) {
    let dropped_count = schema.dropped_generations.len();
    (schema.generations.len() + dropped_count, dropped_count)
}

/// Returns a schema with every rename, addition and drop of a generation that one of `shards`
/// remembers. The other settings can be reversed, so they are those of one shard: an intact one if
/// there is any, and else the one that has probably lost least. Returns `None` if all agree.
pub fn merge_schemas(shards: &[ShardPlacements]) -> Option<ShardSchema> {
    let mut schemas = Vec::from_iter(
        (shards.iter()).filter_map(|shard| Some((shard.is_overridden, shard.schema.as_ref()?))),
    );
    schemas.sort_by_key(|&(is_overridden, schema)| {
        Reverse((
            !is_overridden,
            count_generation_changes(schema),
            schema.has_explicit_tenants,
            schema.payload_indexes.len(),
        ))
    });
    let schemas = schemas.iter().map(|&(_, schema)| schema);
    let reference = schemas.clone().next()?;
    if schemas.clone().all(|schema| schema == reference) {
        return None;
    }
    let dropped_names = BTreeSet::from_iter(
        schemas
            .clone()
            .flat_map(|schema| &schema.dropped_generations),
    );
    // A schema does not say which of its dropped generations was the first.
    let first_name = (schemas.clone().flat_map(|schema| &schema.first_generation))
        .chain(dropped_names.iter().copied())
        .find(|name| !name.is_empty());
    let apply_rename = |name: &String| {
        first_name
            .filter(|_| name.is_empty())
            .unwrap_or(name)
            .clone()
    };
    let mut generations = BTreeMap::new();
    for spec in schemas.flat_map(|schema| &schema.generations) {
        let mut spec = spec.clone();
        spec.name = apply_rename(&spec.name);
        if !dropped_names.contains(&spec.name) {
            generations.entry(spec.name.clone()).or_insert(spec);
        }
    }
    let active_names = reference.default_active_generations.iter();
    (!generations.is_empty()).then(|| ShardSchema {
        default_active_generations: active_names.map(apply_rename).collect(),
        generations: generations.into_values().collect(),
        first_generation: first_name.cloned(),
        dropped_generations: dropped_names.into_iter().cloned().collect(),
        ..reference.clone()
    })
}
