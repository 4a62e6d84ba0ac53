//! The body of a query, and its conversion to a plan.

use std::num::NonZeroU32;

use raftvec_api::limits::{MAX_PREFETCH_COUNT, MAX_PREFETCH_DEPTH};
use raftvec_api::{Error, Order, QueryCursor, Result};
use raftvec_query::{
    DEFAULT_LIMIT, Examples, Grouping, Mmr, Prefetch, QueryPlan, Scoring, SearchAfter,
};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::context::Context;
use crate::json::bounded::BoundedList;
use crate::json::filter::JsonFilter;
use crate::json::order::JsonOrder;
use crate::json::point::{parse_vector, split_by_generation};
use crate::json::ranking::{RANKING_KEYS, parse_ranking};
use crate::json::record::{Selection, WithPayload, WithVector};
use crate::json::sparse::{JsonStatistics, parse_sparse_vector};
use crate::json::{PointId, ShardKey, Unsupported, parse_json};
use crate::query_examples::{EXAMPLE_KEYS, JsonLookup, create_scoring, is_id};
use crate::tenant_session::ShardKeys;

/// The body of `points/query`, `points/query/groups` and the older `points/search`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
pub struct QueryBody<'a> {
    #[serde(borrow, alias = "vector")]
    query: Option<&'a RawValue>,
    using: Option<String>,
    pub shard_key: Option<ShardKeys>,
    filter: Option<JsonFilter>,
    params: Option<SearchParameters>,
    score_threshold: Option<f32>,
    limit: Option<NonZeroU32>,
    offset: Option<u32>,
    /// Not a field of Qdrant.
    search_after: Option<JsonSearchAfter>,
    with_payload: WithPayload,
    #[serde(alias = "with_vectors")]
    with_vector: WithVector,
    prefetch: Option<&'a RawValue>,
    lookup_from: Option<JsonLookup>,
    group_by: Option<String>,
    group_size: Option<NonZeroU32>,
    with_lookup: Unsupported,
}

impl QueryBody<'_> {
    /// Removes the fields that only a grouped query has.
    pub fn take_grouping(&mut self) -> Result<Grouping> {
        let key = self.group_by.take();
        let key = key.ok_or_else(|| Error::invalid_argument("group_by is missing"))?;
        let limit = self.limit.map_or(DEFAULT_LIMIT, NonZeroU32::get);
        Grouping::new(key, limit, self.group_size.take())
    }

    pub fn into_plan(self, context: &Context) -> Result<(QueryPlan, Selection)> {
        if self.group_by.is_some() || self.group_size.is_some() {
            return Err(Error::invalid_argument(
                "group_by and group_size need the route points/query/groups",
            ));
        }
        let order = parse_order(self.query, self.using.as_deref())?;
        let query = (self.query.filter(|_| order.is_none()))
            .map(|query| parse_query(context, query, self.using, self.lookup_from));
        let (scoring, mmr) = query
            .transpose()
            .map_err(|error| error.add_context("query"))?
            .unzip();
        let selection = Selection::new(self.with_payload, self.with_vector, false);
        let plan = QueryPlan {
            scoring,
            order,
            prefetch: parse_prefetches(context, self.prefetch, 1, &mut 0)?,
            mmr: mmr.flatten(),
            filter: self.filter.map(Into::into),
            is_exact: self.params.is_some_and(|params| params.exact == Some(true)),
            score_threshold: self.score_threshold,
            limit: self.limit,
            offset: self.offset.unwrap_or(0),
            search_after: self.search_after.map(TryInto::try_into).transpose()?,
            projection: selection.to_projection(),
        };
        Ok((plan, selection))
    }
}

/// Qdrant's other search parameters set the search effort, which raftvec calibrates by itself.
#[derive(Deserialize)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
struct SearchParameters {
    exact: Option<bool>,
    idf: Option<IdfScope>,
    max_sparse_dims: Unsupported,
}

/// The statistics are always those of the whole tenant.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum IdfScope {
    Global,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PrefetchBody<'a> {
    #[serde(borrow)]
    query: &'a RawValue,
    prefetch: Option<&'a RawValue>,
    using: Option<String>,
    filter: Option<JsonFilter>,
    params: Option<SearchParameters>,
    score_threshold: Option<f32>,
    limit: Option<NonZeroU32>,
    lookup_from: Option<JsonLookup>,
}

/// Parses one prefetch or a list at `depth`, and adds their number to `total_count`.
fn parse_prefetches(
    context: &Context,
    json: Option<&RawValue>,
    depth: usize,
    total_count: &mut usize,
) -> Result<Vec<Prefetch>> {
    let elements = match json {
        None => return Ok(Vec::new()),
        Some(json) if json.get().starts_with('{') => vec![json],
        Some(json) => {
            parse_json::<BoundedList<_, MAX_PREFETCH_COUNT>>(json.get().as_bytes())
                .map_err(|error| error.add_context("prefetch"))?
                .0
        }
    };
    *total_count += elements.len();
    if *total_count > MAX_PREFETCH_COUNT || depth > MAX_PREFETCH_DEPTH && !elements.is_empty() {
        return Err(Error::invalid_argument(format!(
            "prefetch: a query can have {MAX_PREFETCH_COUNT} prefetches, nested {MAX_PREFETCH_DEPTH} deep"
        )));
    }
    let prefetches = elements.into_iter().enumerate().map(|(index, json)| {
        parse_prefetch(context, json, depth, total_count)
            .map_err(|error| error.add_context(format_args!("prefetch[{index}]")))
    });
    prefetches.collect()
}

fn parse_prefetch(
    context: &Context,
    json: &RawValue,
    depth: usize,
    total_count: &mut usize,
) -> Result<Prefetch> {
    let body: PrefetchBody = parse_json(json.get().as_bytes())?;
    let (scoring, mmr) = parse_query(context, body.query, body.using, body.lookup_from)
        .map_err(|error| error.add_context("query"))?;
    if mmr.is_some() {
        return Err(Error::invalid_argument(
            "query: mmr is not supported in a prefetch",
        ));
    }
    Ok(Prefetch {
        scoring,
        prefetch: parse_prefetches(context, body.prefetch, depth + 1, total_count)?,
        filter: body.filter.map(Into::into),
        is_exact: body.params.is_some_and(|params| params.exact == Some(true)),
        score_threshold: body.score_threshold,
        limit: body.limit,
    })
}

/// The fields of the previous page's last hit, or none for the first page.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonSearchAfter {
    score: Option<f32>,
    id: Option<PointId>,
    shard_key: Option<ShardKey>,
    statistics: Option<JsonStatistics>,
}

impl TryFrom<JsonSearchAfter> for SearchAfter {
    type Error = Error;

    fn try_from(hit: JsonSearchAfter) -> Result<Self> {
        let position = match (hit.score, hit.id) {
            (None, None) => QueryCursor::default(),
            (Some(score), Some(PointId(id))) => QueryCursor {
                id: Some(id),
                score,
                ..QueryCursor::default()
            },
            _ => {
                return Err(Error::invalid_argument(
                    "search_after must have both score and id, or neither for the first page",
                ));
            }
        };
        let tenant = hit.shard_key.map(|key| key.0);
        let statistics = hit.statistics.map_or_else(Vec::new, |json| json.0);
        Ok(Self {
            position,
            tenant,
            statistics,
        })
    }
}

/// `{nearest, mmr}`, or the `{name, vector}` of `points/search`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NearestQuery<'a> {
    #[serde(borrow, alias = "vector")]
    nearest: &'a RawValue,
    name: Option<String>,
    mmr: Option<JsonMmr>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonMmr {
    diversity: Option<f32>,
    candidates_limit: Option<NonZeroU32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderQuery {
    order_by: JsonOrder,
}

/// Returns `None` unless `query` is an `order_by`.
fn parse_order(query: Option<&RawValue>, using: Option<&str>) -> Result<Option<Order>> {
    let Some(query) = query.filter(|query| query.get().starts_with('{')) else {
        return Ok(None);
    };
    if !split_by_generation(query)?
        .iter()
        .any(|(key, _)| key == "order_by")
    {
        return Ok(None);
    }
    check_no_vector_name(using)?;
    let OrderQuery { order_by } = parse_json(query.get().as_bytes())?;
    Ok(Some(order_by.0))
}

fn check_no_vector_name(using: Option<&str>) -> Result<()> {
    using
        .filter(|name| !name.is_empty())
        .map_or(Ok(()), |name| {
            Err(Error::invalid_argument(format!(
                "using is {name:?}, but a fusion, a formula or order_by uses no vector"
            )))
        })
}

fn parse_query(
    context: &Context,
    query: &RawValue,
    using: Option<String>,
    lookup: Option<JsonLookup>,
) -> Result<(Scoring, Option<Mmr>)> {
    let entries = match query.get().starts_with('{') {
        true => split_by_generation(query)?,
        false => Vec::new(),
    };
    let has_key = |keys: &[&str]| entries.iter().any(|(key, _)| keys.contains(&key.as_str()));
    if has_key(&RANKING_KEYS) {
        check_no_vector_name(using.as_deref())?;
        let ranking = parse_ranking(context.body.expand(query))?;
        return Ok((Scoring::Ranking(Box::new(ranking)), None));
    }
    if has_key(&EXAMPLE_KEYS) {
        let generation = using.unwrap_or_default();
        let scoring = create_scoring(context, generation, lookup, |parser| {
            parser.parse_query(query)
        });
        return Ok((scoring?, None));
    }
    if has_key(&["order_by"]) {
        return Err(Error::invalid_argument(
            "order_by is not supported in a prefetch",
        ));
    }
    if has_key(&["text"]) && !has_key(&["model"]) {
        return Err(Error::invalid_argument(
            "a text query on a payload field is not supported; for a sparse field, add \"model\": \"qdrant/bm25\"",
        ));
    }
    let is_wrapped = query.get().starts_with('{') && !has_key(&["indices", "values", "text"]);
    let NearestQuery { nearest, name, mmr } = if is_wrapped {
        parse_json(query.get().as_bytes())?
    } else {
        NearestQuery {
            nearest: query,
            name: None,
            mmr: None,
        }
    };
    if let (Some(name), Some(using)) = (&name, &using) {
        return Err(Error::invalid_argument(format!(
            "name is {name:?} and using is {using:?}; send only one"
        )));
    }
    let generation = using.or(name).unwrap_or_default();
    let scoring = if nearest.get().starts_with('{') {
        Scoring::SparseVector(Box::new(parse_sparse_vector(
            generation,
            context.body.expand(nearest),
        )?))
    } else if is_id(nearest) {
        create_scoring(context, generation, lookup, |parser| {
            Ok(Examples {
                positive: vec![parser.parse_example(nearest)?],
                ..Examples::default()
            })
        })?
    } else {
        let model = context.models.get_model(&generation)?;
        Scoring::Vector(parse_vector(&context.body, generation, nearest)?.with_model(model))
    };
    let mmr = mmr.map(|mmr| Mmr {
        diversity: mmr.diversity,
        candidates_limit: mmr.candidates_limit,
    });
    Ok((scoring, mmr))
}
