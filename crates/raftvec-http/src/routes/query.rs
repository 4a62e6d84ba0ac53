//! Nearest-neighbor queries. The `search` routes are those of older Qdrant clients.

use std::collections::BTreeSet;
use std::time::Instant;

use axum::response::{AppendHeaders, IntoResponse};
use raftvec_api::limits::{MAX_BATCH_ITEM_COUNT, MAX_MESSAGE_BYTES};
use raftvec_api::{Error, ErrorCode, Result};
use raftvec_resources::{Reservation, get_memory_budget};
use serde::{Deserialize, Serialize};

use crate::batch_rounds::{BatchJob, run_in_rounds};
use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::BoundedList;
use crate::json::record::measure_records;
use crate::search::{QueryBody, Search, SearchResult};

/// Its value is given as bytes, because a header value made from a `str` must be ASCII.
const GENERATION_HEADER: &str = "x-raftvec-generation";
const MAX_SEARCH_COUNT: usize = 1_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchBody<'a> {
    #[serde(borrow)]
    searches: BoundedList<QueryBody<'a>, MAX_SEARCH_COUNT>,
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
    let search = Search::new(&context, body)?;
    context.count_queries(search.get_tenant_count())?;
    let result = search.execute_grouped(&context, grouping).await?;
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

fn check_result_size(byte_count: usize) -> Result<()> {
    if byte_count <= MAX_MESSAGE_BYTES {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the results exceed {MAX_MESSAGE_BYTES} bytes; send fewer searches, lower the limit, or omit payloads or vectors"
    )))
}

async fn execute_search<T: Serialize + Send + 'static>(
    context: Context,
    format_result: fn(SearchResult) -> T,
) -> HttpResult {
    let mut search = Search::new(&context, context.parse_body()?)?;
    context.count_queries(search.get_tenant_count())?;
    let result = search.execute().await?;
    let header = build_generation_header(result.generation.as_deref());
    let byte_count = measure_records(&result.points);
    check_result_size(byte_count)?;
    let response = context.build_large_response(byte_count, format_result(result));
    Ok((AppendHeaders(header), response.await?).into_response())
}

fn parse_searches(context: &Context) -> Result<Vec<Search>> {
    let BatchBody { searches } = context.parse_body()?;
    let searches = searches
        .into_iter()
        .enumerate()
        .map(|(index, body)| {
            Search::new(context, body)
                .map_err(|error| error.add_context(format_args!("searches[{index}]")))
        })
        .collect::<Result<Vec<_>>>()?;
    let count_hits =
        |search: &Search| search.get_candidate_count() as usize * search.get_tenant_count();
    let hit_count: usize = searches.iter().map(count_hits).sum();
    if hit_count > MAX_BATCH_ITEM_COUNT {
        return Err(Error::invalid_argument(format!(
            "searches ask for {hit_count} hits in total; the limit is {MAX_BATCH_ITEM_COUNT}"
        )));
    }
    context.count_queries(searches.iter().map(Search::get_tenant_count).sum())?;
    Ok(searches)
}

impl BatchJob for Search {
    /// The result, and a reservation of its size. A full node still admits small reads, so only
    /// these reservations bound the results that batches accumulate.
    type Output = (SearchResult, Reservation<'static>);

    async fn run_job(&mut self) -> Result<Self::Output> {
        let result = self.execute().await?;
        let reservation = get_memory_budget()
            .reserve_response(measure_records(&result.points) as u64)
            .map_err(|refusal| Error::overloaded(refusal.to_string()))?;
        Ok((result, reservation))
    }
}

async fn execute_batch<T: Serialize + Send + 'static>(
    context: Context,
    format_result: fn(SearchResult) -> T,
) -> HttpResult {
    let start_time = Instant::now();
    let (context, mut searches) = context.convert_body(parse_searches).await?;
    let (timeout, search_count) = (
        searches
            .first()
            .map(Search::get_timeout)
            .unwrap_or_default(),
        searches.len(),
    );
    for search in &mut searches {
        search.set_deadline(start_time + timeout);
    }
    let (mut results, mut headers, mut byte_count) = (Vec::new(), BTreeSet::new(), 0);
    let mut reservations = Vec::new();
    let outcome = run_in_rounds(searches, |(result, reservation)| {
        byte_count += reservation.get_byte_count() as usize;
        reservations.push(reservation);
        headers.extend(build_generation_header(result.generation.as_deref()));
        results.push(format_result(result));
        check_result_size(byte_count)
    });
    outcome.await.map_err(|error| {
        // A read that starts just before the deadline gets no answer, which looks like an outage.
        let is_late = !results.is_empty() && start_time.elapsed() >= timeout;
        match error.code() {
            ErrorCode::Unavailable | ErrorCode::DeadlineExceeded if is_late => {
                Error::deadline_exceeded(format!(
                    "{} of {search_count} searches finished within the timeout of {timeout:?}: {}",
                    results.len(),
                    error.message
                ))
            }
            _ => error,
        }
    })?;
    // The measured usage includes `results`, and the JSON gets its own reservations.
    drop(reservations);
    let response = context.build_large_response(byte_count, results).await?;
    Ok((AppendHeaders(headers), response).into_response())
}
