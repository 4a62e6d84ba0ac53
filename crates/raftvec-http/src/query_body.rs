//! The body of a query, and its conversion to a plan.

use std::num::NonZeroU32;

use raftvec_api::{Error, QueryCursor, Result};
use raftvec_query::{DEFAULT_LIMIT, Grouping, Mmr, Origin, QueryPlan, SearchAfter};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::context::Context;
use crate::json::filter::JsonFilter;
use crate::json::point::parse_vector;
use crate::json::record::{Selection, WithPayload, WithVector};
use crate::json::{PointId, ShardKey, Unsupported, UnsupportedEntries, parse_json};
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
    prefetch: UnsupportedEntries,
    lookup_from: Unsupported,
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
        let query = (self.query).map(|query| parse_query(context, query, self.using));
        let (origin, mmr) = query
            .transpose()
            .map_err(|error| error.add_context("query"))?
            .unzip();
        let selection = Selection::new(self.with_payload, self.with_vector, false);
        let plan = QueryPlan {
            origin,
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
struct SearchParameters {
    exact: Option<bool>,
}

/// The fields of the previous page's last hit, or none for the first page.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonSearchAfter {
    score: Option<f32>,
    id: Option<PointId>,
    shard_key: Option<ShardKey>,
}

impl TryFrom<JsonSearchAfter> for SearchAfter {
    type Error = Error;

    fn try_from(hit: JsonSearchAfter) -> Result<Self> {
        let position = match (hit.score, hit.id) {
            (None, None) => QueryCursor::default(),
            (Some(score), Some(PointId(id))) => QueryCursor {
                id: Some(id),
                score,
                is_inclusive: false,
            },
            _ => {
                return Err(Error::invalid_argument(
                    "search_after must have both score and id, or neither for the first page",
                ));
            }
        };
        let tenant = hit.shard_key.map(|key| key.0);
        Ok(Self { position, tenant })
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

fn parse_query(
    context: &Context,
    query: &RawValue,
    using: Option<String>,
) -> Result<(Origin, Option<Mmr>)> {
    let NearestQuery { nearest, name, mmr } = if query.get().starts_with('{') {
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
    let model = context.models.get_model(&generation)?.to_owned();
    let origin = if matches!(nearest.get().as_bytes(), [b'"' | b'0'..=b'9', ..]) {
        let PointId(id) = parse_json(nearest.get().as_bytes())?;
        Origin::Item {
            id,
            generation,
            model,
        }
    } else {
        Origin::Vector(parse_vector(generation, context.body.expand(nearest))?.with_model(model))
    };
    let mmr = mmr.map(|mmr| Mmr {
        diversity: mmr.diversity,
        candidates_limit: mmr.candidates_limit,
    });
    Ok((origin, mmr))
}
