//! Requests from each shard of a large tenant only its likely share of a query's hits.
//!
//! Items are spread by a hash of their ids, so a shard's share of the nearest k is binomial. A
//! shard that may hold more than that gets a second request, for all k.

use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::{QueryResult, ReadResponse, Result};

/// With these margins, at most about 2% of the queries of 16 shards repeat a call.
const MARGIN_DEVIATION_COUNT: f64 = 3.0;
const MARGIN_HIT_COUNT: f64 = 1.5;

/// Returns the number of hits to request first from each of `shard_count` shards.
pub(crate) fn compute_shard_k(k: u32, shard_count: usize) -> u32 {
    let mean = f64::from(k) / shard_count as f64;
    k.min((mean + MARGIN_DEVIATION_COUNT * mean.sqrt() + MARGIN_HIT_COUNT).ceil() as u32)
}

/// Returns the indexes of the responses whose shard may hold further hits among the nearest `k`.
pub(crate) fn find_truncated_responses(
    responses: &[Result<ReadResponse>],
    k: u32,
    shard_k: u32,
) -> Vec<usize> {
    let results: Option<Vec<_>> = responses.iter().map(get_query_result).collect();
    let results = results.filter(|_| shard_k < k).unwrap_or_default();
    let is_truncated = |result: &QueryResult| {
        result.hits.get(shard_k as usize - 1).is_some_and(|last| {
            let hits = results.iter().flat_map(|result| &result.hits);
            let metric = result.metric();
            let nearer_hits =
                hits.filter(|hit| metric.compare_scores(hit.score, last.score).is_lt());
            nearer_hits.count() < k as usize
        })
    };
    Vec::from_iter((0..results.len()).filter(|&index| is_truncated(results[index])))
}

fn get_query_result(response: &Result<ReadResponse>) -> Option<&QueryResult> {
    match response.as_ref().ok()?.result.as_ref()? {
        ReadResult::Query(result) => Some(result),
        _ => None,
    }
}
