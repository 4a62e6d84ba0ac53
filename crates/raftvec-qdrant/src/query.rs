//! The reads of points.

use qdrant_client::qdrant::query::Variant;
use qdrant_client::qdrant::{
    BatchErrorMode, ContextInput, ContextInputPair, CountPoints, Direction, DiscoverInput,
    FacetCounts, Fusion, GetPoints, LookupLocation, Mmr, NearestInputWithMmr, OrderBy,
    PrefetchQuery, Query, QueryBatchPoints, QueryPointGroups, QueryPoints, RecommendInput,
    RecommendStrategy, Rrf, ScrollPoints, SearchBatchPoints, SearchParams, SearchPointGroups,
    SearchPoints, WithPayloadSelector, WithVectorsSelector, start_from, with_payload_selector,
    with_prefetch_scores_selector, with_vectors_selector,
};
use raftvec_api::{Error, Result};
use serde_json::Value;

use crate::filter::convert_filter;
use crate::formula::convert_formula;
use crate::value::{
    convert_float, convert_id, convert_list, convert_optional, convert_shard_keys,
    convert_timestamp, create_unsupported_error, object, parse_enum, refuse_fields, require_field,
};
use crate::vector::DenseVectors;

fn convert_payload_selector(selector: Option<WithPayloadSelector>) -> Value {
    use with_payload_selector::SelectorOptions::*;
    match selector.and_then(|selector| selector.selector_options) {
        None => Value::Null,
        Some(Enable(is_enabled)) => is_enabled.into(),
        Some(Include(list)) => object! {"include": list.fields},
        Some(Exclude(list)) => object! {"exclude": list.fields},
    }
}

fn convert_vector_selector(selector: Option<WithVectorsSelector>) -> Value {
    use with_vectors_selector::SelectorOptions::*;
    match selector.and_then(|selector| selector.selector_options) {
        None => Value::Null,
        Some(Enable(is_enabled)) => is_enabled.into(),
        Some(Include(list)) => list.names.into(),
    }
}

fn convert_parameters(parameters: Option<SearchParams>) -> Result<Value> {
    convert_optional(parameters, |parameters| {
        let SearchParams {
            hnsw_ef: _,
            exact,
            quantization: _,
            indexed_only: _,
            acorn: _,
            idf,
            max_sparse_dims,
        } = parameters;
        refuse_fields([(
            "params.idf.corpus",
            idf.is_some_and(|idf| idf.corpus.is_some()),
        )])?;
        Ok(object! {"exact": exact, "max_sparse_dims": max_sparse_dims})
    })
}

fn convert_order(order: OrderBy) -> Result<Value> {
    let OrderBy {
        key,
        direction,
        start_from,
    } = order;
    let convert_direction = |number| {
        let direction: Direction = parse_enum("direction", number)?;
        Ok(direction.as_str_name().to_lowercase().into())
    };
    let start_from = match start_from
        .map(|start| require_field("start_from", start.value))
        .transpose()?
    {
        None => Value::Null,
        Some(start_from::Value::Float(number)) => convert_float("start_from", Some(number))?,
        Some(start_from::Value::Integer(number)) => number.into(),
        Some(start_from::Value::Timestamp(timestamp)) => convert_timestamp(timestamp)?,
        Some(start_from::Value::Datetime(text)) => text.into(),
    };
    let direction = convert_optional(direction, convert_direction)?;
    Ok(object! {"key": key, "direction": direction, "start_from": start_from})
}

pub fn convert_retrieval(request: GetPoints) -> Result<Value> {
    let GetPoints {
        collection_name: _,
        ids,
        with_payload,
        with_vectors,
        read_consistency: _,
        shard_key_selector,
        timeout: _,
    } = request;
    Ok(object! {
        "ids": convert_list("ids", ids, convert_id)?,
        "with_payload": convert_payload_selector(with_payload),
        "with_vector": convert_vector_selector(with_vectors),
        "shard_key": convert_shard_keys(shard_key_selector)?,
    })
}

pub fn convert_scroll(request: ScrollPoints) -> Result<Value> {
    let ScrollPoints {
        collection_name: _,
        filter,
        offset,
        limit,
        with_payload,
        with_vectors,
        read_consistency: _,
        shard_key_selector,
        order_by,
        timeout: _,
    } = request;
    Ok(object! {
        "filter": convert_filter(filter)?,
        "offset": convert_optional(offset, convert_id)?,
        "limit": limit,
        "with_payload": convert_payload_selector(with_payload),
        "with_vector": convert_vector_selector(with_vectors),
        "shard_key": convert_shard_keys(shard_key_selector)?,
        "order_by": convert_optional(order_by, convert_order)?,
    })
}

pub fn convert_count(request: CountPoints) -> Result<Value> {
    let CountPoints {
        collection_name: _,
        filter,
        exact: _,
        read_consistency: _,
        shard_key_selector,
        timeout: _,
    } = request;
    let shard_key = convert_shard_keys(shard_key_selector)?;
    Ok(object! {"filter": convert_filter(filter)?, "shard_key": shard_key})
}

pub fn convert_facet(request: FacetCounts) -> Result<Value> {
    let FacetCounts {
        collection_name: _,
        key,
        filter,
        limit,
        exact: _,
        timeout: _,
        read_consistency: _,
        shard_key_selector,
    } = request;
    Ok(object! {
        "key": key,
        "filter": convert_filter(filter)?,
        "limit": limit,
        "shard_key": convert_shard_keys(shard_key_selector)?,
    })
}

fn convert_strategy(strategy: Option<i32>) -> Result<Value> {
    convert_optional(strategy, |number| {
        Ok(Value::from(match parse_enum("strategy", number)? {
            RecommendStrategy::AverageVector => "average_vector",
            RecommendStrategy::BestScore => "best_score",
            RecommendStrategy::SumScores => "sum_scores",
        }))
    })
}

fn convert_pairs(context: ContextInput, dense: &mut DenseVectors) -> Result<Value> {
    convert_list(
        "context",
        context.pairs,
        |ContextInputPair { positive, negative }| {
            Ok(object! {
                "positive": dense.convert_input(positive.unwrap_or_default())?,
                "negative": dense.convert_input(negative.unwrap_or_default())?,
            })
        },
    )
}

fn convert_lookup(location: LookupLocation) -> Result<Value> {
    let LookupLocation {
        collection_name,
        vector_name,
        shard_key_selector,
    } = location;
    let shard_key = convert_shard_keys(shard_key_selector)?;
    Ok(object! {"collection": collection_name, "vector": vector_name, "shard_key": shard_key})
}

fn convert_scoring(query: Option<Query>, dense: &mut DenseVectors) -> Result<Value> {
    let Some(query) = query else {
        return Ok(Value::Null);
    };
    let convert_weights = |weights: Vec<f32>| (!weights.is_empty()).then_some(weights);
    Ok(match require_field("query", query.variant)? {
        Variant::Nearest(input) => dense.convert_input(input)?,
        Variant::NearestWithMmr(NearestInputWithMmr { nearest, mmr }) => {
            let Mmr {
                diversity,
                candidates_limit,
            } = mmr.unwrap_or_default();
            let diversity = convert_float("diversity", diversity)?;
            object! {
                "nearest": dense.convert_input(nearest.unwrap_or_default())?,
                "mmr": object! {"diversity": diversity, "candidates_limit": candidates_limit},
            }
        }
        Variant::Recommend(RecommendInput {
            positive,
            negative,
            strategy,
        }) => object! {
            "recommend": object! {
                "positive": convert_list("positive", positive, |input| dense.convert_input(input))?,
                "negative": convert_list("negative", negative, |input| dense.convert_input(input))?,
                "strategy": convert_strategy(strategy)?,
            },
        },
        Variant::OrderBy(order) => object! {"order_by": convert_order(order)?},
        Variant::Fusion(number) => {
            object! {"fusion": parse_enum::<Fusion>("fusion", number)?.as_str_name().to_lowercase()}
        }
        Variant::Rrf(Rrf { k, weights }) => {
            object! {"rrf": object! {"k": k, "weights": convert_weights(weights)}}
        }
        Variant::Dbsf(dbsf) => object! {"dbsf": object! {"weights": convert_weights(dbsf.weights)}},
        Variant::Formula(formula) => convert_formula(formula)?,
        Variant::Discover(DiscoverInput { target, context }) => object! {
            "discover": object! {
                "target": dense.convert_input(target.unwrap_or_default())?,
                "context": convert_pairs(context.unwrap_or_default(), dense)?,
            },
        },
        Variant::Context(context) => object! {"context": convert_pairs(context, dense)?},
        Variant::Sample(_) => return Err(create_unsupported_error("query.sample")),
        Variant::RelevanceFeedback(_) => {
            return Err(create_unsupported_error("query.relevance_feedback"));
        }
        Variant::Text(_) => return Err(create_unsupported_error("query.text")),
    })
}

/// Converts the fields that a query shares with a prefetch.
fn convert_prefetch(part: PrefetchQuery, dense: &mut DenseVectors) -> Result<Value> {
    let PrefetchQuery {
        prefetch,
        query,
        using,
        filter,
        params,
        score_threshold,
        limit,
        lookup_from,
    } = part;
    let prefetch = (!prefetch.is_empty())
        .then(|| convert_list("prefetch", prefetch, |part| convert_prefetch(part, dense)));
    Ok(object! {
        "prefetch": prefetch.transpose()?,
        "query": convert_scoring(query, dense)?,
        "using": using,
        "lookup_from": convert_optional(lookup_from, convert_lookup)?,
        "filter": convert_filter(filter)?,
        "params": convert_parameters(params)?,
        "score_threshold": convert_float("score_threshold", score_threshold)?,
        "limit": limit,
    })
}

pub fn convert_query(request: QueryPoints, dense: &mut DenseVectors) -> Result<Value> {
    let QueryPoints {
        collection_name: _,
        prefetch,
        query,
        using,
        filter,
        params,
        score_threshold,
        limit,
        offset,
        with_vectors,
        with_payload,
        read_consistency: _,
        shard_key_selector,
        lookup_from,
        timeout: _,
        with_prefetch_scores,
    } = request;
    let has_prefetch_scores = with_prefetch_scores.and_then(|selector| selector.selector_options)
        == Some(with_prefetch_scores_selector::SelectorOptions::Enable(true));
    refuse_fields([("with_prefetch_scores", has_prefetch_scores)])?;
    let part = PrefetchQuery {
        prefetch,
        query,
        using,
        filter,
        params,
        score_threshold,
        limit,
        lookup_from,
    };
    let mut body = convert_prefetch(part, dense)?;
    body["offset"] = offset.into();
    body["with_payload"] = convert_payload_selector(with_payload);
    body["with_vector"] = convert_vector_selector(with_vectors);
    body["shard_key"] = convert_shard_keys(shard_key_selector)?;
    Ok(body)
}

pub fn convert_grouped_query(request: QueryPointGroups, dense: &mut DenseVectors) -> Result<Value> {
    let QueryPointGroups {
        collection_name: _,
        prefetch,
        query,
        using,
        filter,
        params,
        score_threshold,
        with_payload,
        with_vectors,
        lookup_from,
        limit,
        group_size,
        group_by,
        read_consistency: _,
        with_lookup,
        timeout: _,
        shard_key_selector,
    } = request;
    refuse_fields([("with_lookup", with_lookup.is_some())])?;
    let query = QueryPoints {
        prefetch,
        query,
        using,
        filter,
        params,
        score_threshold,
        limit,
        with_vectors,
        with_payload,
        shard_key_selector,
        lookup_from,
        ..QueryPoints::default()
    };
    let mut body = convert_query(query, dense)?;
    body["group_by"] = group_by.into();
    body["group_size"] = group_size.into();
    Ok(body)
}

pub fn convert_search(request: SearchPoints, dense: &mut DenseVectors) -> Result<Value> {
    let SearchPoints {
        collection_name: _,
        vector,
        filter,
        limit,
        with_payload,
        params,
        score_threshold,
        offset,
        vector_name,
        with_vectors,
        read_consistency: _,
        timeout: _,
        shard_key_selector,
        sparse_indices,
    } = request;
    let query = QueryPoints {
        using: vector_name,
        filter,
        params,
        score_threshold,
        limit: Some(limit),
        offset,
        with_vectors,
        with_payload,
        shard_key_selector,
        ..QueryPoints::default()
    };
    let mut body = convert_query(query, dense)?;
    body["query"] = dense.convert_values(vector, sparse_indices);
    Ok(body)
}

pub fn convert_grouped_search(
    request: SearchPointGroups,
    dense: &mut DenseVectors,
) -> Result<Value> {
    let SearchPointGroups {
        collection_name: _,
        vector,
        filter,
        limit,
        with_payload,
        params,
        score_threshold,
        vector_name,
        with_vectors,
        group_by,
        group_size,
        read_consistency: _,
        with_lookup,
        timeout: _,
        shard_key_selector,
        sparse_indices,
    } = request;
    let query = QueryPointGroups {
        using: vector_name,
        filter,
        params,
        score_threshold,
        with_payload,
        with_vectors,
        limit: Some(limit.into()),
        group_size: Some(group_size.into()),
        group_by,
        with_lookup,
        shard_key_selector,
        ..QueryPointGroups::default()
    };
    let mut body = convert_grouped_query(query, dense)?;
    body["query"] = dense.convert_values(vector, sparse_indices);
    Ok(body)
}

/// Refuses a query whose collection name or timeout differs from that of its batch.
fn check_batch_member(member: (&str, Option<u64>), batch: (&str, Option<u64>)) -> Result<()> {
    let message = match member {
        (name, _) if !name.is_empty() && name != batch.0 => format!("collection_name {name:?}"),
        (_, Some(timeout)) if member.1 != batch.1 => format!("timeout {timeout}"),
        _ => return Ok(()),
    };
    Err(Error::invalid_argument(format!(
        "{message} differs from that of the batch"
    )))
}

pub fn convert_query_batch(request: QueryBatchPoints, dense: &mut DenseVectors) -> Result<Value> {
    let QueryBatchPoints {
        collection_name,
        query_points,
        read_consistency: _,
        timeout,
        on_error,
    } = request;
    let continues_on_error = on_error.is_some_and(|mode| mode != BatchErrorMode::FailBatch as i32);
    refuse_fields([("on_error other than FailBatch", continues_on_error)])?;
    let searches = convert_list("query_points", query_points, |query| {
        check_batch_member(
            (&query.collection_name, query.timeout),
            (&collection_name, timeout),
        )?;
        convert_query(query, dense)
    });
    Ok(object! {"searches": searches?})
}

pub fn convert_search_batch(request: SearchBatchPoints, dense: &mut DenseVectors) -> Result<Value> {
    let SearchBatchPoints {
        collection_name,
        search_points,
        read_consistency: _,
        timeout,
    } = request;
    let searches = convert_list("search_points", search_points, |search| {
        check_batch_member(
            (&search.collection_name, search.timeout),
            (&collection_name, timeout),
        )?;
        convert_search(search, dense)
    });
    Ok(object! {"searches": searches?})
}
