//! Sends a request for all tenants to every shard, while tenants move between them.
//!
//! A tenant that moves between two shards' answers could be missed or be counted twice. Its
//! dependencies reveal that: one shard's token then has a later position of the other than the other's
//! own token, or names a shard that was not asked. The request repeats until neither occurs.

use futures::FutureExt;
use futures::future::join_all;
use raftvec_api::{ReadRequest, ReadResponse, Result, SessionToken, read_request};

use crate::read::Reader;
use crate::routing::Route;
use crate::transport::response_memory::reserve_shard_result;

impl Reader<'_> {
    /// Returns the result of each shard, in order.
    pub(crate) async fn read_all_tenants(
        &self,
        operation: &read_request::Operation,
    ) -> Vec<Result<ReadResponse>> {
        // A repetition is linearizable, so it has every position that the earlier round saw.
        let linearizable_request = ReadRequest::default();
        let mut request = self.request;
        loop {
            let route = &self.route.with_all_shards();
            let reader = Reader {
                route,
                request,
                ..*self
            };
            let reads = (route.shard_indexes.iter()).map(|&index| {
                reader
                    .read_shard(index, operation)
                    .map(reserve_shard_result)
            });
            let (results, _reservations): (Vec<_>, Vec<_>) =
                join_all(reads).await.into_iter().unzip();
            let tokens = results
                .iter()
                .map(|result| result.as_ref().ok().map(|part| &part.token));
            if !has_missed_move(route, std::iter::zip(0.., tokens)) {
                return results;
            }
            request = &linearizable_request;
        }
    }
}

/// `tokens` has each shard's token, or `None` if it failed, which ends the request anyway.
pub(crate) fn has_missed_move<'a>(
    route: &Route<'_>,
    tokens: impl Iterator<Item = (u32, Option<&'a Option<SessionToken>>)>,
) -> bool {
    let (mut required, mut reached) = (SessionToken::default(), SessionToken::default());
    for (shard_index, token) in tokens {
        let Some(Some(token)) = token else {
            return false;
        };
        required.merge(token);
        reached
            .positions
            .extend(token.positions.get_key_value(&shard_index));
    }
    if let Some(last_index) = required.positions.keys().next_back() {
        route
            .collection
            .raise_shard_count(last_index.saturating_add(1));
    }
    required.positions != reached.positions
}
