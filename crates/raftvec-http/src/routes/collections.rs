//! Creating, inspecting and deleting collections.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::Duration;

use axum::http::HeaderValue;
use raftvec_api::{
    CollectionSpec, Describe, Description, Error, GenerationSpec, Result, SparseFieldSpec, Topology,
};
use raftvec_auth::Action;
use raftvec_client::Session;
use serde::Deserialize;
use serde_json::{Value, json};

use super::payload_indexes::format_schema;
use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::Bounded;
use crate::json::generation::{VectorParameters, format_parameters};
use crate::json::sparse::{SparseParameters, format_sparse_parameters};
use crate::json::{Ignored, UnsupportedEntries};

/// A proxy asks several nodes in turn for the catalog, which can take longer than clients wait.
const CATALOG_FALLBACK_DELAY: Duration = Duration::from_secs(2);

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum ShardingMethod {
    Auto,
    Custom,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
struct CreateBody {
    vectors: Bounded<Value>,
    shard_number: Option<NonZeroU32>,
    sharding_method: Option<ShardingMethod>,
    replication_factor: Option<NonZeroU32>,
    /// Not a field of Qdrant.
    target_shard_item_count: Option<std::num::NonZeroU64>,
    sparse_vectors: Option<Bounded<Value>>,
    strict_mode_config: UnsupportedEntries,
    metadata: UnsupportedEntries,
    write_consistency_factor: Ignored,
    on_disk_payload: Ignored,
    payload: Ignored,
    id_tracker: Ignored,
    rescoring_strategy: Ignored,
    hnsw_config: Ignored,
    wal_config: Ignored,
    optimizers_config: Ignored,
    quantization_config: Ignored,
}

fn parse_generations(context: &Context, vectors: Value) -> Result<Vec<GenerationSpec>> {
    let is_keyed_by_name = vectors
        .as_object()
        .is_some_and(|fields| fields.values().all(Value::is_object));
    let parameters_by_name = if is_keyed_by_name {
        serde_path_to_error::deserialize::<_, BTreeMap<String, VectorParameters>>(vectors)
    } else {
        serde_path_to_error::deserialize(vectors)
            .map(|parameters| [(String::new(), parameters)].into())
    }
    .map_err(|error| Error::invalid_argument(format!("vectors: {error}")))?;
    parameters_by_name
        .into_iter()
        .map(|(name, parameters)| context.models.label_spec(parameters.into_spec(name)))
        .collect()
}

fn parse_sparse_fields(fields: Value) -> Result<Vec<SparseFieldSpec>> {
    let fields: BTreeMap<String, SparseParameters> = serde_path_to_error::deserialize(fields)
        .map_err(|error| Error::invalid_argument(format!("sparse_vectors: {error}")))?;
    Ok(Vec::from_iter(
        fields
            .into_iter()
            .map(|(name, parameters)| parameters.into_spec(name)),
    ))
}

pub async fn create_collection(context: Context) -> HttpResult {
    context.get_client(Action::Administer)?;
    let body: CreateBody = context.parse_body()?;
    let client = context.get_admin_client()?;
    let spec = CollectionSpec {
        name: context.path.collection.clone(),
        shard_count: body.shard_number.map_or(0, NonZeroU32::get),
        replication_factor: body.replication_factor.map_or(0, NonZeroU32::get),
        target_shard_item_count: body.target_shard_item_count.map_or(0, Into::into),
        multi_tenant: body.sharding_method == Some(ShardingMethod::Custom),
        generations: parse_generations(&context, body.vectors.0)?,
        sparse_fields: (body.sparse_vectors)
            .map_or(Ok(Vec::new()), |fields| parse_sparse_fields(fields.0))?,
        ..CollectionSpec::default()
    };
    if spec.generations.is_empty() && !spec.sparse_fields.is_empty() {
        return Err(Error::invalid_argument(
            "vectors is empty; a collection with only sparse_vectors is not supported",
        )
        .into());
    }
    // The result may reveal that the token's collection has been deleted.
    context.invalidate_token();
    // CreateCollection accepts a repeated specification, but Qdrant's clients expect a conflict.
    // For a request with an id, the catalog distinguishes a conflict from a retry.
    if !context.has_idempotency_key()
        && select_spec(&*client.fetch_current_topology().await?, &spec.name).is_some()
    {
        return Err(
            Error::already_exists(format!("collection {:?} already exists", spec.name)).into(),
        );
    }
    let spec = client.create_collection(spec).await?.spec;
    let mut response = context.build_response(true);
    if let Some(warning) = spec.and_then(|spec| spec.get_redundancy_warning()) {
        let value = HeaderValue::from_static(warning);
        (response.headers_mut()).insert(CollectionSpec::WARNING_HEADER, value);
    }
    Ok(response)
}

pub async fn delete_collection(context: Context) -> HttpResult {
    let client = context.get_admin_client()?;
    context.check_no_tenant("delete the collection")?;
    context.invalidate_token();
    let existed = client.delete_collection(&context.path.collection).await?;
    Ok(context.build_response(existed))
}

pub async fn list_collections(context: Context) -> HttpResult {
    let topology = context
        .get_client(Action::ReadTopology)?
        .fetch_current_topology()
        .await?;
    context.observe_topology(&topology);
    let names = iter_specs(&topology).map(|spec| &spec.name);
    let names = BTreeSet::from_iter(names.chain(&topology.deleting_collections));
    let collections = Value::from_iter(names.into_iter().map(|name| json!({"name": name})));
    Ok(context.build_response(json!({"collections": collections})))
}

pub async fn check_existence(context: Context) -> HttpResult {
    let lookup = async { Ok(find_spec(&context).await?.is_some()) };
    // Without the catalog, a majority of each shard can still prove that it exists.
    let fallback = async {
        let session = context.get_session(None).ok()?.with_linearizable_reads();
        session.describe(Describe::default()).await.ok()?;
        Some(true)
    };
    let exists = look_up_with_fallback(lookup, fallback).await?;
    Ok(context.build_response(json!({"exists": exists})))
}

pub async fn get_collection(context: Context) -> HttpResult {
    let open_session = || context.get_session(None);
    let (spec, description) =
        describe_with_spec(&context, open_session, Describe::default()).await?;
    let is_indexing = description
        .generations
        .iter()
        .any(|status| status.unlinked_count > 0);
    let indexed_vector_count: u64 = description
        .generations
        .iter()
        .map(|status| {
            description
                .item_count
                .saturating_sub(status.missing_count + status.unlinked_count)
        })
        .sum();
    Ok(context.build_response(json!({
        "status": if is_indexing { "yellow" } else { "green" },
        "optimizer_status": "ok",
        "points_count": description.item_count,
        "indexed_vectors_count": indexed_vector_count,
        "segments_count": spec.shard_count,
        "payload_schema": format_schema(&description),
        "config": format_config(&spec, &description),
    })))
}

fn format_config(spec: &CollectionSpec, description: &Description) -> Value {
    let generations = Vec::from_iter(
        description
            .generations
            .iter()
            .filter_map(|status| status.spec.as_ref()),
    );
    let vectors = match generations[..] {
        [generation] if generation.name.is_empty() => format_parameters(generation),
        // LangChain refuses a collection that lacks its vector's name. LlamaIndex prefers a listed
        // empty name to its configured one, so the alias is not listed once another model has existed.
        [generation]
            if description.generations[0].has_unnamed_alias
                && !description.has_dropped_generations =>
        {
            ["", &generation.name]
                .into_iter()
                .map(|name| (name, format_parameters(generation)))
                .collect()
        }
        _ => generations
            .iter()
            .map(|generation| (&generation.name, format_parameters(generation)))
            .collect(),
    };
    let mut config = json!({
        "params": {
            "vectors": vectors,
            "shard_number": spec.shard_count,
            "sharding_method": if spec.multi_tenant { "custom" } else { "auto" },
            "replication_factor": spec.replication_factor,
            "write_consistency_factor": spec.replication_factor / 2 + 1,
        },
        // Qdrant's clients require these fields. raftvec has no such settings, so each has the
        // lowest value that Qdrant's schema allows.
        "hnsw_config": {"m": 0, "ef_construct": 4, "full_scan_threshold": 0},
        "optimizer_config": {
            "default_segment_number": 0,
            "flush_interval_sec": 0,
            "deleted_threshold": 0.0,
            "vacuum_min_vector_number": 100,
        },
    });
    for field in &spec.sparse_fields {
        config["params"]["sparse_vectors"][&field.name] = format_sparse_parameters(field);
    }
    config
}

fn iter_specs(topology: &Topology) -> impl Iterator<Item = &CollectionSpec> {
    topology
        .collections
        .iter()
        .filter_map(|collection| collection.spec.as_ref())
}

fn select_spec(topology: &Topology, name: &str) -> Option<CollectionSpec> {
    iter_specs(topology).find(|spec| spec.name == name).cloned()
}

/// Returns the result of `lookup`, or the value of `fallback` if the catalog fails or is slow.
async fn look_up_with_fallback<T>(
    lookup: impl Future<Output = Result<T>>,
    fallback: impl Future<Output = Option<T>>,
) -> Result<T> {
    let mut lookup = Box::pin(lookup);
    let error = match tokio::time::timeout(CATALOG_FALLBACK_DELAY, &mut lookup).await {
        Ok(Ok(value)) => return Ok(value),
        Ok(Err(error)) => Some(error),
        Err(_) => None,
    };
    match (fallback.await, error) {
        (Some(value), _) => Ok(value),
        (None, Some(error)) => Err(error),
        (None, None) => lookup.await,
    }
}

/// Asks the catalog, since a node's copy may be arbitrarily old.
pub async fn find_spec(context: &Context) -> Result<Option<CollectionSpec>> {
    let client = context.get_client(Action::ReadTopology)?;
    let name = &context.path.collection;
    let mut collection = client.fetch_collection(name).await?;
    if collection.is_none()
        && let Some(name) = client.get_topology().await?.aliases.get(name)
    {
        collection = client.fetch_collection(name).await?;
    }
    let Some(collection) = collection else {
        context.invalidate_token();
        return Ok(None);
    };
    context.observe_topology(&*client.get_topology().await?);
    Ok(collection.spec)
}

/// Without the catalog, a node's copy may supply the spec but never proves absence. That spec
/// may be of a deleted collection, so no response may depend on it alone.
pub async fn get_spec(context: &Context) -> Result<CollectionSpec> {
    let name = &context.path.collection;
    let client = context.get_client(Action::ReadTopology)?;
    let fallback = async {
        let topology = client.fetch_topology_copy().await.ok()?;
        select_spec(&topology, name).map(Some)
    };
    let spec = look_up_with_fallback(find_spec(context), fallback).await?;
    spec.ok_or_else(|| Error::collection_not_found(name))
}

/// Returns a description, and the spec of the collection that has given it.
pub async fn describe_with_spec(
    context: &Context,
    open_session: impl FnOnce() -> Result<Session>,
    describe: Describe,
) -> Result<(CollectionSpec, Description)> {
    // It updates the cached topology, as the description does if it finds a successor.
    get_spec(context).await?;
    let session = open_session()?;
    let description = session.describe(describe).await?;
    let (client, uuid) = (
        context.get_client(Action::ReadTopology)?,
        session.find_collection_uuid(),
    );
    let topology = client.get_topology().await?;
    let collection = (topology.collections.iter()).find(|known| Some(&known.uuid) == uuid.as_ref());
    let spec = collection
        .and_then(|collection| collection.spec.clone())
        .ok_or_else(|| {
            let name = &context.path.collection;
            Error::unavailable(format!(
                "collection {name:?} was deleted during the request"
            ))
        })?;
    Ok((spec, description))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_lookup_is_answered_by_the_fallback_or_continues() {
        for (delay_s, fallback, expected) in [
            (1, Some("copy"), "catalog"),
            (4, Some("copy"), "copy"),
            (4, None, "catalog"),
        ] {
            let lookup = async {
                tokio::time::sleep(Duration::from_secs(delay_s)).await;
                Ok("catalog")
            };
            let result = look_up_with_fallback(lookup, async { fallback }).await;
            assert_eq!(result, Ok(expected));
        }
    }
}
