//! Nearest-neighbor queries. The `search` routes are those of older Qdrant clients.

use std::collections::BTreeSet;
use std::io;
use std::time::Instant;

use axum::response::{AppendHeaders, IntoResponse};
use raftvec_api::Result;
use raftvec_qdrant::encode_group_id;
use raftvec_query::{
    GroupId, MAX_SEARCH_COUNT, Search, SearchResult, TenantHit, check_batch_hit_count,
    check_result_size,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::BoundedList;
use crate::json::record::{Record, Selection, ShardKeyJson, measure_records};
use crate::query_body::QueryBody;
use crate::response_format::{PointsResult, write_records};
use crate::response_writer::ResponseWriter;
use crate::tenant_session::TenantSession;

/// Its value is given as bytes, because a header value made from a `str` must be ASCII.
pub const GENERATION_HEADER: &str = "x-raftvec-generation";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchBody<'a> {
    #[serde(borrow)]
    searches: BoundedList<QueryBody<'a>, MAX_SEARCH_COUNT>,
}

#[derive(Serialize)]
struct QueryResponse {
    points: Vec<Record>,
    /// Absent if the request has no query.
    #[serde(skip_serializing_if = "Option::is_none")]
    generation: Option<String>,
}

#[derive(Serialize)]
struct RecordGroup {
    id: Value,
    hits: Vec<Record>,
}

#[derive(Serialize)]
struct GroupsResponse {
    groups: Vec<RecordGroup>,
    /// Absent if the request has no query.
    #[serde(skip_serializing_if = "Option::is_none")]
    generation: Option<String>,
}

impl PointsResult for QueryResponse {
    fn write_fields(&self, output: &mut ResponseWriter) -> io::Result<()> {
        self.points.write_fields(output)
    }
}

impl PointsResult for RecordGroup {
    fn write_fields(&self, output: &mut ResponseWriter) -> io::Result<()> {
        output.write_field(1, &encode_group_id(&self.id))?;
        write_records(2, &self.hits, output)
    }
}

impl PointsResult for GroupsResponse {
    fn write_fields(&self, output: &mut ResponseWriter) -> io::Result<()> {
        output.write_message(1, |output| self.groups.write_fields(output))
    }
}

/// Converts the hits of one search to records.
struct HitFormat {
    selection: Selection,
    /// By the index of the tenant.
    shard_keys: Vec<ShardKeyJson>,
}

impl HitFormat {
    fn format_hits(&self, hits: Vec<TenantHit>) -> Vec<Record> {
        Vec::from_iter(hits.into_iter().map(
            |TenantHit {
                 tenant_index,
                 hit,
                 order_value,
             }| {
                (self.selection)
                    .format_hit(hit, &self.shard_keys[tenant_index])
                    .with_order_value(order_value)
            },
        ))
    }

    fn format_result(&self, result: SearchResult) -> QueryResponse {
        let mut points = self.format_hits(result.hits);
        if let Some(point) = points.last_mut().filter(|_| !result.statistics.is_empty()) {
            point.set_statistics(result.statistics);
        }
        QueryResponse {
            points,
            generation: result.generation,
        }
    }
}

fn create_search(context: &Context, mut body: QueryBody) -> Result<(Search, HitFormat)> {
    let keys = body.shard_key.take();
    let (plan, selection) = body.into_plan(context)?;
    let tenants = TenantSession::open_all(context, keys)?.into_iter();
    let (sessions, shard_keys) = tenants
        .map(|tenant| (tenant.session, tenant.shard_key))
        .unzip();
    Ok((
        Search::new(plan, sessions)?,
        HitFormat {
            selection,
            shard_keys,
        },
    ))
}

pub async fn query_points(context: Context) -> HttpResult {
    execute_search(context, |result| result).await
}

pub async fn search_points(context: Context) -> HttpResult {
    execute_search(context, |result| result.points).await
}

pub async fn query_batch(context: Context) -> HttpResult {
    execute_batch(context, |result| result).await
}

pub async fn search_batch(context: Context) -> HttpResult {
    execute_batch(context, |result| result.points).await
}

pub async fn query_groups(context: Context) -> HttpResult {
    let mut body: QueryBody = context.parse_body()?;
    let grouping = body.take_grouping()?;
    let (search, format) = create_search(&context, body)?;
    context.count_queries(search.get_tenant_count())?;
    let result = search
        .execute_grouped(context.get_caller(), grouping)
        .await?;
    let groups = result.groups.into_iter().map(|group| RecordGroup {
        id: match group.id {
            GroupId::Text(text) => text.into(),
            GroupId::Integer(integer) => integer.into(),
        },
        hits: format.format_hits(group.hits),
    });
    let result = GroupsResponse {
        groups: groups.collect(),
        generation: result.generation,
    };
    let header = build_generation_header(result.generation.as_deref());
    let byte_count = result
        .groups
        .iter()
        .map(|group| measure_records(&group.hits))
        .sum();
    check_result_size(byte_count)?;
    let response = context.build_large_response(byte_count, result).await?;
    Ok((AppendHeaders(header), response).into_response())
}

fn build_generation_header(generation: Option<&str>) -> Option<(&'static str, Vec<u8>)> {
    Some((GENERATION_HEADER, generation?.into()))
}

async fn execute_search<T: PointsResult>(
    context: Context,
    format_result: fn(QueryResponse) -> T,
) -> HttpResult {
    let (mut search, format) = create_search(&context, context.parse_body()?)?;
    context.count_queries(search.get_tenant_count())?;
    let result = format.format_result(search.execute().await?);
    let header = build_generation_header(result.generation.as_deref());
    let byte_count = measure_records(&result.points);
    check_result_size(byte_count)?;
    let response = context.build_large_response(byte_count, format_result(result));
    Ok((AppendHeaders(header), response.await?).into_response())
}

fn parse_searches(context: &Context) -> Result<(Vec<Search>, Vec<HitFormat>)> {
    let BatchBody { searches } = context.parse_body()?;
    let (searches, formats) = searches
        .into_iter()
        .enumerate()
        .map(|(index, body)| {
            create_search(context, body)
                .map_err(|error| error.add_context(format_args!("searches[{index}]")))
        })
        .collect::<Result<(Vec<_>, Vec<_>)>>()?;
    check_batch_hit_count(&searches)?;
    context.count_queries(searches.iter().map(Search::get_tenant_count).sum())?;
    Ok((searches, formats))
}

async fn execute_batch<T: PointsResult>(
    context: Context,
    format_result: fn(QueryResponse) -> T,
) -> HttpResult {
    let start_time = Instant::now();
    let (context, (searches, formats)) = context.convert_body(parse_searches).await?;
    let search_results = raftvec_query::execute_batch(searches, start_time).await?;
    let (mut results, mut headers, mut byte_count) = (Vec::new(), BTreeSet::new(), 0);
    for (format, result) in std::iter::zip(formats, search_results) {
        let result = format.format_result(result);
        byte_count += measure_records(&result.points);
        headers.extend(build_generation_header(result.generation.as_deref()));
        results.push(format_result(result));
    }
    let response = context.build_large_response(byte_count, results).await?;
    Ok((AppendHeaders(headers), response).into_response())
}
