//! Converts between the history's operations and the API's messages.

mod edits;

use raftvec_api as api;
use raftvec_api::generation_change::Kind as GenerationStep;
use raftvec_api::read_request::Operation as ReadOperation;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::write_request::Operation as WriteOperation;
use raftvec_history::{
    Answer, BackfillSource, Change, DIMENSION, Filter, Generation, Item, Key, Lookup, Metric,
    Payload, Positions, WriteId, embed_item, embed_query, get_metric,
};

use super::tenants::{Tenant, decode_id};

const GENERATION_PREFIX: &str = "model-";

fn encode_generation(generation: Generation) -> String {
    format!("{GENERATION_PREFIX}{generation}")
}

pub fn decode_generation(name: &str) -> Option<Generation> {
    name.strip_prefix(GENERATION_PREFIX)?.parse().ok()
}

pub fn build_generation_spec(generation: Generation) -> api::GenerationSpec {
    let metric = match get_metric(generation) {
        Metric::Cosine => api::Metric::Cosine,
        Metric::Euclidean => api::Metric::Euclidean,
        Metric::Dot => api::Metric::Dot,
    };
    api::GenerationSpec {
        name: encode_generation(generation),
        dimension: DIMENSION as u32,
        metric: metric.into(),
        ..Default::default()
    }
}

fn encode_filter(filter: Filter) -> Option<api::Filter> {
    match filter {
        Filter::All => None,
        Filter::Bucket(bucket) => Some(build_bucket_filter(bucket)),
        Filter::MissingGeneration(generation) => {
            Some(!api::Filter::has_vector(encode_generation(generation)))
        }
    }
}

fn build_bucket_filter(bucket: u64) -> api::Filter {
    api::Filter::match_any("bucket", [bucket as i64])
}

fn build_vector(generation: Generation, write_id: WriteId, key: Key) -> api::Vector {
    api::Vector::new(
        encode_generation(generation),
        &embed_item(generation, write_id, key.id),
    )
}

fn build_items(
    tenant: &Tenant,
    write_id: WriteId,
    keys: &[Key],
    generations: &[Generation],
) -> Vec<api::Item> {
    let build_item = |&key: &Key| api::Item {
        id: Some(tenant.encode_id(key.id)),
        vectors: generations
            .iter()
            .map(|&generation| build_vector(generation, write_id, key))
            .collect(),
        payload: serde_json::to_vec(&Payload::new(tenant.index, write_id, key.id))
            .expect("a payload has only integers")
            .into(),
        version: 0,
        sparse_vectors: Vec::new(),
    };
    keys.iter().map(build_item).collect()
}

pub fn encode_change(tenant: &Tenant, write_id: WriteId, change: &Change) -> WriteOperation {
    let change_generation = |step| {
        WriteOperation::ChangeGeneration(api::GenerationChange {
            kind: Some(step),
            ..Default::default()
        })
    };
    match *change {
        Change::Upsert {
            ref keys,
            ref generations,
        } => WriteOperation::Upsert(api::Upsert {
            items: build_items(tenant, write_id, keys, generations),
        }),
        Change::Edit(ref edit) => edits::encode_edit(tenant, write_id, edit),
        Change::Delete(ref keys) => {
            WriteOperation::Delete(keys.iter().map(|key| tenant.encode_id(key.id)).collect())
        }
        Change::DeleteBucket(bucket) => WriteOperation::DeleteByFilter(build_bucket_filter(bucket)),
        Change::DeclareTenant => WriteOperation::DeclareTenant(api::DeclareTenant {
            expected_item_count: tenant.id_count,
            shard_indexes: tenant.list_shards(),
            ..Default::default()
        }),
        Change::DeleteTenant => WriteOperation::DeleteTenant(api::DeleteTenant::default()),
        Change::Fence => WriteOperation::DeleteByFilter(api::Filter::or([])),
        Change::Backfill {
            generation,
            ref sources,
        } => {
            let build_entry = |source: &BackfillSource| api::BackfillVector {
                id: Some(tenant.encode_id(source.key.id)),
                version: source.version,
                vector: Some(build_vector(generation, source.write_id, source.key)),
                embedded_fields: match source.names_embedded_field {
                    true => format!(r#"{{"write_id": {}}}"#, source.write_id).into(),
                    false => Default::default(),
                },
                optional_fields: Vec::new(),
                replaces_vectors: true,
            };
            WriteOperation::Backfill(api::Backfill {
                vectors: sources.iter().map(build_entry).collect(),
            })
        }
        Change::AddGeneration(generation) => {
            change_generation(GenerationStep::Add(build_generation_spec(generation)))
        }
        Change::ActivateGeneration(generation) => {
            change_generation(GenerationStep::Activate(encode_generation(generation)))
        }
        Change::DeactivateGeneration(generation) => {
            change_generation(GenerationStep::Deactivate(encode_generation(generation)))
        }
        Change::DropGeneration(generation) => {
            change_generation(GenerationStep::Drop(encode_generation(generation)))
        }
    }
}

pub fn encode_lookup(tenant: &Tenant, lookup: &Lookup) -> ReadOperation {
    let projection = Some(api::Projection::new(true, matches!(lookup, Lookup::Get(_))));
    match *lookup {
        Lookup::Get(ref keys) => ReadOperation::Get(api::Get {
            ids: keys.iter().map(|key| tenant.encode_id(key.id)).collect(),
            projection,
            position: None,
        }),
        Lookup::Scroll {
            start_id,
            limit,
            filter,
        } => ReadOperation::Scroll(api::Scroll {
            start_id: Some(tenant.encode_id(start_id)),
            limit,
            filter: encode_filter(filter),
            projection,
            fills_page: false,
        }),
        Lookup::Count(filter) => ReadOperation::Count(api::Count {
            filter: encode_filter(filter),
        }),
        Lookup::Query(query) => ReadOperation::Query(api::Query {
            vector: Some(api::Vector::new(
                encode_generation(query.generation),
                &embed_query(query.generation, query.seed),
            )),
            k: query.k,
            filter: encode_filter(query.filter),
            projection,
            exact: query.is_exact,
            effective_k: None,
            search_after: None,
            ..Default::default()
        }),
    }
}

pub fn decode_token(token: Option<&api::SessionToken>) -> Positions {
    token
        .into_iter()
        .flat_map(|token| token.positions.clone())
        .collect()
}

/// Returns `None` if the response lacks a field or has a value that the workload never writes.
pub fn decode_answer(response: &api::ReadResponse) -> Option<Answer> {
    let mut answer = Answer {
        positions: decode_token(response.token.as_ref()),
        ..Answer::default()
    };
    match response.result.as_ref()? {
        ReadResult::Query(result) => {
            answer.generation = Some(decode_generation(&result.generation)?);
            for hit in &result.hits {
                answer.items.push(Item {
                    score: Some(hit.score),
                    ..decode_item(hit.item.as_ref()?)?
                });
            }
        }
        ReadResult::Page(page) => {
            answer.items = page.items.iter().map(decode_item).collect::<Option<_>>()?;
            answer.next_id = page.next_id.as_ref().and_then(decode_id);
        }
        ReadResult::Count(count) => answer.count = Some(*count),
        ReadResult::Description(_)
        | ReadResult::Rows(_)
        | ReadResult::Placements(_)
        | ReadResult::ValueCounts(_)
        | ReadResult::OrderedItems(_) => {
            return None;
        }
    }
    Some(answer)
}

fn decode_item(item: &api::Item) -> Option<Item> {
    let decode_vector =
        |vector: &api::Vector| Some((decode_generation(&vector.generation)?, vector.to_floats()));
    Some(Item {
        id: decode_id(item.id.as_ref()?)?,
        version: item.version,
        payload: serde_json::from_slice(&item.payload).ok()?,
        vectors: item
            .vectors
            .iter()
            .map(decode_vector)
            .collect::<Option<_>>()?,
        score: None,
    })
}
