//! Creating, inspecting and deleting collections.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use raftvec_api::{CollectionSpec, Describe, Description, Error, GenerationSpec, Result, Topology};
use raftvec_auth::Action;
use serde::Deserialize;
use serde_json::{Value, json};

use super::payload_indexes::format_schema;
use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::Bounded;
use crate::json::generation::{VectorParameters, format_parameters};
use crate::json::{Ignored, UnsupportedEntries};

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
    sparse_vectors: UnsupportedEntries,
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

fn parse_generations(vectors: Value) -> Result<Vec<GenerationSpec>> {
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
    Ok(parameters_by_name
        .into_iter()
        .map(|(name, parameters)| parameters.into_spec(name))
        .collect())
}

pub async fn create_collection(context: Context) -> HttpResult {
    let client = context.get_admin_client()?;
    let body: CreateBody = context.parse_body()?;
    let spec = CollectionSpec {
        name: context.path.collection.clone(),
        shard_count: body.shard_number.map_or(0, NonZeroU32::get),
        replication_factor: body.replication_factor.map_or(0, NonZeroU32::get),
        target_shard_item_count: body.target_shard_item_count.map_or(0, Into::into),
        multi_tenant: body.sharding_method == Some(ShardingMethod::Custom),
        generations: parse_generations(body.vectors.0)?,
        ..CollectionSpec::default()
    };
    // CreateCollection accepts a repeated specification, but Qdrant's clients expect a conflict.
    // For a request with an id, the catalog distinguishes a conflict from a retry.
    let is_deduplicated = context.has_idempotency_key()
        && client.get_topology().await?.get_cluster_version() >= raftvec_api::CLUSTER_VERSION_3;
    if !is_deduplicated && find_spec(&context).await?.is_some() {
        return Err(
            Error::already_exists(format!("collection {:?} already exists", spec.name)).into(),
        );
    }
    client.create_collection(spec).await?;
    Ok(context.build_response(true))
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
    let collections: Value = iter_specs(&topology)
        .map(|spec| json!({"name": spec.name}))
        .collect();
    Ok(context.build_response(json!({"collections": collections})))
}

pub async fn check_existence(context: Context) -> HttpResult {
    let exists = match find_spec(&context).await {
        Ok(spec) => spec.is_some(),
        // Without the catalog, a majority of each shard can still prove that it exists.
        Err(error) => {
            let session = context.get_session(None).map_err(|_| error.clone())?;
            let session = session.with_linearizable_reads();
            session
                .describe(Describe::default())
                .await
                .map_err(|_| error)?;
            true
        }
    };
    Ok(context.build_response(json!({"exists": exists})))
}

pub async fn get_collection(context: Context) -> HttpResult {
    let spec = get_spec(&context).await?;
    let description = context
        .get_session(None)?
        .describe(Describe::default())
        .await?;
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
    json!({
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
    })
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

/// Asks the catalog, since a node's copy may be arbitrarily old.
async fn find_spec(context: &Context) -> Result<Option<CollectionSpec>> {
    let client = context.get_client(Action::ReadTopology)?;
    let topology = client.fetch_current_topology().await?;
    Ok(select_spec(&topology, &context.path.collection))
}

/// Without the catalog, a node's copy may supply the spec but never proves absence. The caller's
/// request to the shards then confirms that the collection exists.
pub async fn get_spec(context: &Context) -> Result<CollectionSpec> {
    let spec = match find_spec(context).await {
        Ok(spec) => spec,
        Err(error) => {
            let client = context.get_client(Action::ReadTopology)?;
            let topology = client.fetch_topology_copy().await?;
            return select_spec(&topology, &context.path.collection).ok_or(error);
        }
    };
    spec.ok_or_else(|| {
        Error::not_found(format!(
            "collection {:?} does not exist",
            context.path.collection
        ))
    })
}
