//! Requests from each shard of a large tenant only its likely share of a query's hits.
//!
//! Items are spread by a hash of their ids, so a shard's share of the nearest k is binomial. A
//! shard that may hold more than that gets a second request, for all k.

use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::{Query, QueryResult, ReadResponse, Result};

/// With these margins, at most about 2% of the queries of 16 shards repeat a call.
const MARGIN_DEVIATION_COUNT: f64 = 3.0;
const MARGIN_HIT_COUNT: f64 = 1.5;
/// The least k for which the index's calibration for merged results holds.
const MIN_MERGED_K: u32 = 10;

/// Returns the first request for each of `shard_count` shards.
pub(crate) fn build_shard_query(query: &Query, shard_count: usize) -> Query {
    let mut query = query.clone();
    limit_to_shard_share(&mut query, shard_count);
    query
}

/// Makes `query`, apart from its prefetches, that request.
pub(crate) fn limit_to_shard_share(query: &mut Query, shard_count: usize) {
    let k = query.k;
    query.k = compute_shard_k(k, shard_count);
    // Each other hit is in a hit's shard with probability 1 / `shard_count`. The mean rank of a hit
    // within its shard is therefore that of a search for `effective_k` hits.
    query.effective_k =
        (query.k < k && k >= MIN_MERGED_K).then(|| 1 + (k - 1).div_ceil(shard_count as u32));
    if shard_count > 1 {
        let selection = query.selection.get_or_insert_default();
        (selection.shard_count, selection.merged_k) = (shard_count as u32, k);
    }
}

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
    find_truncated_results(&results.unwrap_or_default(), k, shard_k)
}

/// Like [`find_truncated_responses`], once every shard has answered.
pub(crate) fn find_truncated_results(results: &[&QueryResult], k: u32, shard_k: u32) -> Vec<usize> {
    if shard_k >= k {
        return Vec::new();
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn effort_is_lowered_only_for_a_share_of_ten_or_more_hits() {
        for (k, shard_count, expected) in [
            (10, 16, (5, Some(2))),
            (40, 16, (9, Some(4))),
            (9, 16, (5, None)),
            (10, 2, (10, None)),
            (1000, 1, (1000, None)),
        ] {
            let query = build_shard_query(
                &Query {
                    k,
                    ..Query::default()
                },
                shard_count,
            );
            assert_eq!((query.k, query.effective_k), expected);
            assert_eq!(
                (query.selection).map(|selection| (selection.shard_count, selection.merged_k)),
                (shard_count > 1).then_some((shard_count as u32, k))
            );
        }
    }
}
