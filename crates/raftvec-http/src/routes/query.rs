//! Nearest-neighbor queries.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use axum::response::{AppendHeaders, IntoResponse};
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_api::limits::{MAX_BATCH_ITEM_COUNT, MAX_K};
use raftvec_api::{Error, Query, QueryResult, Result, Vector};
use raftvec_client::Session;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::context::Context;
use crate::error::HttpResult;
use crate::json::filter::JsonFilter;
use crate::json::point::parse_vector;
use crate::json::record::{PayloadSelector, Record, Selection, VectorSelector};
use crate::json::{ShardKey, Unsupported, UnsupportedEntries, parse_json};

/// Its value is given as bytes, because a header value made from a `str` must be ASCII.
const GENERATION_HEADER: &str = "x-raftvec-generation";
const DEFAULT_LIMIT: u32 = 10;
const MAX_SEARCH_COUNT: usize = 1_000;
const CONCURRENT_SEARCH_COUNT: usize = 16;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
struct QueryBody<'a> {
    #[serde(borrow)]
    query: &'a RawValue,
    using: Option<String>,
    shard_key: Option<ShardKey>,
    filter: Option<JsonFilter>,
    params: Option<SearchParameters>,
    score_threshold: Option<f32>,
    limit: Option<NonZeroU32>,
    offset: Option<u32>,
    with_payload: Option<PayloadSelector>,
    #[serde(alias = "with_vectors")]
    with_vector: Option<VectorSelector>,
    prefetch: UnsupportedEntries,
    lookup_from: Unsupported,
}

/// Qdrant's other search parameters set the search effort, which raftvec calibrates by itself.
#[derive(Deserialize)]
struct SearchParameters {
    exact: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
struct NearestQuery<'a> {
    #[serde(borrow)]
    nearest: &'a RawValue,
    mmr: Unsupported,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchBody<'a> {
    #[serde(borrow)]
    searches: Vec<QueryBody<'a>>,
}

#[derive(Serialize)]
struct SearchResult<'a> {
    points: Vec<Record<'a>>,
    generation: String,
}

fn parse_query_vector(generation: String, query: &RawValue) -> Result<Vector> {
    if !query.get().starts_with('{') {
        return parse_vector(generation, query);
    }
    let NearestQuery { nearest, .. } = parse_json(query.get().as_bytes())?;
    parse_vector(generation, nearest)
}

/// A query, and the steps that Qdrant's API applies to its hits.
struct Search {
    session: Session,
    query: Query,
    offset: u32,
    score_threshold: Option<f32>,
    selection: Selection,
}

impl Search {
    fn new(context: &Context, body: QueryBody) -> Result<Self> {
        let (limit, offset) = (
            body.limit.map_or(DEFAULT_LIMIT, NonZeroU32::get),
            body.offset.unwrap_or(0),
        );
        let k = limit.saturating_add(offset);
        if k as usize > MAX_K {
            return Err(Error::invalid_argument(format!(
                "limit {limit} plus offset {offset} exceeds {MAX_K}"
            )));
        }
        let vector = parse_query_vector(body.using.unwrap_or_default(), body.query)
            .map_err(|error| error.add_context("query"))?;
        let selection = Selection::new(body.with_payload, body.with_vector, false);
        let query = Query {
            vector: Some(vector),
            k,
            filter: body.filter.map(Into::into),
            projection: Some(selection.to_projection()),
            exact: body
                .params
                .is_some_and(|parameters| parameters.exact == Some(true)),
        };
        Ok(Self {
            session: context.get_session(body.shard_key)?,
            query,
            offset,
            score_threshold: body.score_threshold,
            selection,
        })
    }

    async fn execute(&self) -> Result<SearchResult<'_>> {
        let result = self.session.query(self.query.clone()).await?;
        let metric = result.metric();
        let QueryResult {
            hits, generation, ..
        } = result;
        let passes_threshold = |score| {
            self.score_threshold
                .is_none_or(|threshold| metric.compare_scores(score, threshold).is_lt())
        };
        let points = hits
            .into_iter()
            .skip(self.offset as usize)
            .take_while(|hit| passes_threshold(hit.score))
            .map(|hit| self.selection.format_hit(hit));
        Ok(SearchResult {
            points: points.collect(),
            generation,
        })
    }
}

pub async fn query_points(context: Context) -> HttpResult {
    let search = Search::new(&context, context.parse_body()?)?;
    let result = search.execute().await?;
    Ok((
        [(GENERATION_HEADER, result.generation.as_bytes())],
        context.build_response(&result),
    )
        .into_response())
}

fn parse_searches(context: &Context) -> Result<Vec<Search>> {
    let BatchBody { searches } = context.parse_body()?;
    if searches.len() > MAX_SEARCH_COUNT {
        return Err(Error::invalid_argument(format!(
            "searches has {} elements; the limit is {MAX_SEARCH_COUNT}",
            searches.len()
        )));
    }
    let searches = searches
        .into_iter()
        .enumerate()
        .map(|(index, body)| {
            Search::new(context, body)
                .map_err(|error| error.add_context(format_args!("searches[{index}]")))
        })
        .collect::<Result<Vec<_>>>()?;
    let hit_count: usize = searches.iter().map(|search| search.query.k as usize).sum();
    if hit_count > MAX_BATCH_ITEM_COUNT {
        return Err(Error::invalid_argument(format!(
            "searches ask for {hit_count} hits in total; the limit is {MAX_BATCH_ITEM_COUNT}"
        )));
    }
    Ok(searches)
}

pub async fn query_batch(context: Context) -> HttpResult {
    let searches = parse_searches(&context)?;
    let executions = Vec::from_iter(searches.iter().map(Search::execute));
    let results: Vec<_> = stream::iter(executions)
        .buffered(CONCURRENT_SEARCH_COUNT)
        .try_collect()
        .await?;
    let headers = BTreeSet::from_iter(
        results
            .iter()
            .map(|result| (GENERATION_HEADER, result.generation.as_bytes())),
    );
    Ok((AppendHeaders(headers), context.build_response(&results)).into_response())
}
