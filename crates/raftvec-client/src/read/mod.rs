//! Fans a read out to its shards.

pub(crate) mod admission;
pub(crate) mod all_tenants;
pub(crate) mod fan_out;
pub(crate) mod fan_out_memory;
mod hybrid;
pub(crate) mod layout_refresh;
pub(crate) mod merge;
pub(crate) mod pinned_views;
mod streaming_merge;
mod term_weights;

use std::collections::HashSet;
use std::sync::LazyLock;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use prost::Message;
use raftvec_api::limits::{MAX_FACET_VALUE_COUNT, MAX_MESSAGE_BYTES};
use raftvec_api::read_request::Operation;
use raftvec_api::{
    Count, Describe, Description, Facet, Filter, Get, ItemId, Projection, Query, ReadRequest,
    ReadResponse, Result, Scroll, SessionToken, ViewPin, read_response,
};

use crate::attempts::outcome::call_shard;
use crate::attempts::selection::Destination;
use crate::read::admission::is_lookup;
use crate::read::fan_out::{build_shard_query, compute_shard_k, find_truncated_responses};
use crate::read::fan_out_memory::{reserve_example_copies, reserve_read_copies};
use crate::read::merge::{extract_count, extract_description, extract_page, merge_read_results};
use crate::read::pinned_views::PinnedViews;
use crate::read::streaming_merge::StreamingMerge;
use crate::read::term_weights::{apply_cursor_statistics, needs_cursor_statistics};
use crate::replicas::batching::Dispatch;
use crate::replicas::replica::RequestClass;
use crate::retained_memory::RetainedMemory;
use crate::routing::Route;
use crate::transport::response_memory::{reserve_items, reserve_shard_result};

/// Ids are spread by hash, so twice a shard's mean share of a page plus this margin almost always
/// covers its real share. Otherwise the page is short, but still correct.
const SCROLL_LIMIT_MARGIN: u32 = 32;

pub(crate) struct Reader<'a> {
    pub route: &'a Route<'a>,
    /// Supplies the tokens and the staleness bound.
    pub request: &'a ReadRequest,
    pub node_id: Option<u64>,
    pub views: Option<&'a PinnedViews>,
}

/// The shard of a read, and the state that must answer it.
#[derive(Clone, Copy)]
struct ShardRead {
    shard_index: u32,
    /// Without one, the read is linearizable.
    token_position: Option<u64>,
    view_pin: Option<ViewPin>,
    preferred_node_id: Option<u64>,
}

impl ShardRead {
    fn classify_read(&self, operation: &Operation) -> RequestClass {
        match self.token_position {
            _ if !is_lookup(operation) => RequestClass::Scan,
            Some(_) => RequestClass::SessionLookup,
            None => RequestClass::LinearizableLookup,
        }
    }
}

impl<'a> Reader<'a> {
    fn for_linearizable_reads(route: &'a Route<'a>) -> Self {
        static REQUEST: LazyLock<ReadRequest> = LazyLock::new(ReadRequest::default);
        Self {
            route,
            request: &REQUEST,
            node_id: None,
            views: None,
        }
    }

    pub async fn read(&self, operation: &Operation) -> Result<ReadResponse> {
        if matches!(operation, Operation::Describe(_)) && self.route.tenant.is_empty() {
            return merge_read_results(operation, self.read_all_tenants(operation).boxed().await);
        }
        match operation {
            Operation::Query(query) if self.omits_cursor_statistics(query) => {
                let mut response = self.read_tenant(operation).boxed().await?;
                if let Some(read_response::Result::Query(result)) = &mut response.result {
                    result.statistics = None;
                }
                Ok(response)
            }
            Operation::Query(query)
                if needs_cursor_statistics(&self.route.collection.spec, query) =>
            {
                self.read_with_cursor_statistics(query).boxed().await
            }
            _ => self.read_tenant(operation).await,
        }
    }

    /// Before cluster version 5, another page may go through a router of release 0.4.0, which neither
    /// returns nor accepts the statistics of a cursor.
    fn omits_cursor_statistics(&self, query: &Query) -> bool {
        (query.search_after.as_ref()).is_some_and(|cursor| cursor.statistics.is_none())
            && query.sparse_vector.is_some()
            && !query.only_statistics
            && self.route.topology.get_cluster_version() < raftvec_api::CLUSTER_VERSION_5
    }

    /// Scores a later page as the first one was scored, whatever has been written since.
    async fn read_with_cursor_statistics(&self, query: &Query) -> Result<ReadResponse> {
        let (query, statistics) = apply_cursor_statistics(&self.route.collection.spec, query)?;
        let mut response = self.read_tenant(&Operation::Query(query)).await?;
        if let Some(read_response::Result::Query(result)) = &mut response.result {
            result.statistics = Some(Box::new(statistics));
        }
        Ok(response)
    }

    async fn read_tenant(&self, operation: &Operation) -> Result<ReadResponse> {
        let _reservation = reserve_items(operation)?;
        let _example_reservation =
            reserve_example_copies(operation, self.route.shard_indexes.len())?;
        if let [shard_index] = self.route.shard_indexes[..] {
            if let Operation::Query(query) = operation
                && query.effective_k.is_some()
            {
                let operation = Box::new(Operation::Query(build_shard_query(query, 1)));
                return self.read_shard(shard_index, &operation).await;
            }
            return self.read_shard(shard_index, operation).await;
        }
        // Boxed, so that the future of a read from one shard is small.
        if let Operation::Query(query) = operation
            && (query.sparse_vector.is_some() || !query.prefetch.is_empty())
        {
            return self.read_hybrid_query(query).boxed().await;
        }
        self.read_all_shards(operation).boxed().await
    }

    async fn read_all_shards(&self, operation: &Operation) -> Result<ReadResponse> {
        let shard_count = self.route.shard_indexes.len();
        let (projection, vector, destination_count) = match operation {
            Operation::Query(query) => (
                query.projection.as_ref(),
                query.vector.as_ref(),
                shard_count,
            ),
            Operation::Get(get) => (
                get.projection.as_ref(),
                None,
                shard_count.min(get.ids.len()),
            ),
            Operation::Scroll(scroll) => (scroll.projection.as_ref(), None, shard_count),
            Operation::OrderedScroll(scroll) => (scroll.projection.as_ref(), None, shard_count),
            _ => (None, None, shard_count),
        };
        let _reservation = reserve_read_copies(
            operation.find_filter(),
            projection,
            vector,
            destination_count,
        )?;
        let parts = self.split_operation(operation);
        if let Some(merge) = StreamingMerge::for_operation(operation)? {
            return self.read_into_merge(&parts, merge).boxed().await;
        }
        let reads = self.read_parts(&parts, |result| Ok(reserve_shard_result(result)));
        let (mut responses, mut reservations): (Vec<_>, Vec<_>) = reads.await?.into_iter().unzip();
        match operation {
            Operation::Query(query) => {
                self.repeat_truncated_queries(query, &mut responses, &mut reservations)
                    .await
            }
            Operation::Scroll(scroll) if scroll.fills_page => {
                self.repeat_truncated_scrolls(scroll, &mut responses, &mut reservations)
                    .await;
            }
            _ => {}
        }
        merge_read_results(operation, responses)
    }

    /// Sends each of `parts` to its shard, and passes each result to `accept_result` as it arrives.
    /// An error of that function, or a shard's refusal of admission, cancels the other reads.
    fn read_parts<'b, T>(
        &'b self,
        parts: &'b [(u32, Operation)],
        accept_result: impl Fn(Result<ReadResponse>) -> Result<T> + Copy,
    ) -> impl Future<Output = Result<Vec<T>>> {
        try_join_all(parts.iter().map(move |(shard_index, part)| {
            self.read_shard(*shard_index, part)
                .map(move |result| match result {
                    Err(error) if error.admission_limit > 0 => Err(error),
                    result => accept_result(result),
                })
        }))
    }

    /// Replaces the responses that end the merged page early. A replacement can be as large as a
    /// message, and can make the others unnecessary, so they are requested one at a time.
    async fn repeat_truncated_scrolls(
        &self,
        scroll: &Scroll,
        responses: &mut [Result<ReadResponse>],
        reservations: &mut [RetainedMemory],
    ) {
        let mut replaced_indexes = HashSet::new();
        while let Some(index) = find_truncating_page(responses, scroll.limit)
            && replaced_indexes.insert(index)
        {
            let operation = Operation::Scroll(scroll.clone());
            (responses[index], reservations[index]) = self
                .read_shard(self.route.shard_indexes[index], &operation)
                .map(reserve_shard_result)
                .await;
        }
    }

    /// Replaces each response that may lack some of the nearest `k` hits, so each shard's hits are
    /// from one log position. A replacement may have lost near hits to a delete, which makes room
    /// for further hits of other shards. The check therefore repeats until nothing is replaced.
    async fn repeat_truncated_queries(
        &self,
        query: &Query,
        responses: &mut [Result<ReadResponse>],
        reservations: &mut [RetainedMemory],
    ) {
        let shard_indexes = &self.route.shard_indexes;
        let shard_k = compute_shard_k(query.k, shard_indexes.len());
        let mut replaced_indexes = Vec::new();
        loop {
            let mut indexes = find_truncated_responses(responses, query.k, shard_k);
            indexes.retain(|index| !replaced_indexes.contains(index));
            if indexes.is_empty() {
                return;
            }
            let operation = &Operation::Query(Query {
                effective_k: None,
                ..query.clone()
            });
            let reads = indexes.iter().map(|&index| {
                self.read_shard(shard_indexes[index], operation)
                    .map(reserve_shard_result)
            });
            for (response, &index) in join_all(reads).await.into_iter().zip(&indexes) {
                (responses[index], reservations[index]) = response;
            }
            replaced_indexes.extend(indexes);
        }
    }

    fn split_operation(&self, operation: &Operation) -> Vec<(u32, Operation)> {
        match operation {
            Operation::Get(get) => self.route.split_by_id(
                &get.ids,
                |id| Some(id),
                |ids| {
                    Operation::Get(Get {
                        ids,
                        projection: get.projection.clone(),
                        position: None,
                    })
                },
            ),
            Operation::Scroll(scroll) => {
                let mean_share = scroll.limit / self.route.shard_indexes.len() as u32;
                let limit = scroll.limit.min(2 * mean_share + SCROLL_LIMIT_MARGIN);
                self.route.broadcast(&Operation::Scroll(Scroll {
                    limit,
                    fills_page: false,
                    ..scroll.clone()
                }))
            }
            Operation::Query(query) => {
                let shard_query = build_shard_query(query, self.route.shard_indexes.len());
                self.route.broadcast(&Operation::Query(shard_query))
            }
            // A value can be frequent in total, and among the first on no shard.
            Operation::Facet(facet) => self.route.broadcast(&Operation::Facet(Facet {
                limit: MAX_FACET_VALUE_COUNT as u32,
                ..facet.clone()
            })),
            _ => self.route.broadcast(operation),
        }
    }

    pub async fn read_shard(
        &self,
        shard_index: u32,
        operation: &Operation,
    ) -> Result<ReadResponse> {
        Ok(self.read_replica(shard_index, operation).await?.0)
    }

    /// Returns a shard's response, and the id of the node that gave it. It adds no level of `async`,
    /// since the type of a caller's future is near the compiler's recursion limit.
    fn read_replica<'b>(
        &'b self,
        shard_index: u32,
        operation: &'b Operation,
    ) -> impl Future<Output = Result<(ReadResponse, u64)>> {
        let uuid = &self.route.collection.uuid;
        let read = ShardRead {
            shard_index,
            token_position: self.request.get_token_position(uuid, shard_index),
            view_pin: None,
            preferred_node_id: None,
        };
        match self.views {
            Some(views) => self
                .read_pinned_view(views, read, operation)
                .boxed()
                .left_future(),
            None => self.call_replicas(read, operation).right_future(),
        }
    }

    async fn call_replicas(
        &self,
        read: ShardRead,
        operation: &Operation,
    ) -> Result<(ReadResponse, u64)> {
        let shard = self.route.get_shard(read.shard_index)?;
        let destination = Destination {
            class: read.classify_read(operation),
            node_id: self.node_id,
            preferred_node_id: read.preferred_node_id,
        };
        let response = call_shard(self.route, shard, destination, |dispatch| async move {
            let request = self.build_request(&read, operation, &dispatch);
            let (connector, host) = (&self.route.topology.connector, &dispatch.replica.host);
            let mut result = connector
                .read(&host.node, request, dispatch.send_time)
                .await;
            let limit = match &mut result {
                Ok(response) => {
                    host.record_queue_delay(std::mem::take(&mut response.queue_delay_us));
                    std::mem::take(&mut response.admission_limit)
                }
                Err(error) => error.admission_limit,
            };
            if let Some(read) = self.route.get_ranked_read() {
                host.admission_limits.record_limit(read, limit);
            }
            result.map(|response| (response, host.node.id))
        })
        .await?;
        shard.observe_token(response.0.token.as_ref());
        Ok(response)
    }

    fn build_request(
        &self,
        read: &ShardRead,
        operation: &Operation,
        dispatch: &Dispatch,
    ) -> ReadRequest {
        let (uuid, shard_index) = (&self.route.collection.uuid, read.shard_index);
        let token = read.token_position.map(|position| {
            let mut token = SessionToken::new(uuid, shard_index, position);
            let epoch = self.request.get_token_override_epoch(shard_index);
            token.set_override_epoch(shard_index, epoch);
            if let epoch @ 1.. = self.request.get_token_layout_epoch(shard_index) {
                token.layout_epochs.insert(shard_index, epoch);
            }
            token
        });
        ReadRequest {
            target: Some(self.route.build_target(shard_index)),
            tokens: Vec::from_iter(token),
            view_pin: read.view_pin,
            max_staleness_ms: self.request.max_staleness_ms,
            timeout_ms: Some(self.route.compute_node_timeout_ms()),
            is_hedge: dispatch.is_hedge,
            is_delayed: dispatch.is_delayed,
            admission_rank: self.route.admission_rank.unwrap_or(0),
            operation: Some(operation.clone()),
        }
    }
}

/// Returns a linearizable description from each of `route.shard_indexes`, in that order.
pub(crate) async fn describe_shards(
    route: &Route<'_>,
    describe: Describe,
) -> Result<Vec<Description>> {
    let reader = Reader::for_linearizable_reads(route);
    let operation = Operation::Describe(describe);
    let reads = route
        .shard_indexes
        .iter()
        .map(|&shard_index| reader.read_shard(shard_index, &operation));
    collect_descriptions(route, try_join_all(reads).await?)
}

/// Like [`describe_shards`], with a result for each shard.
pub(crate) async fn describe_each_shard(
    route: &Route<'_>,
    describe: Describe,
) -> Vec<Result<Description>> {
    let reader = Reader::for_linearizable_reads(route);
    let operation = Operation::Describe(describe);
    let reads = (route.shard_indexes.iter()).map(|&index| reader.read_shard(index, &operation));
    let results = join_all(reads).await;
    for result in &results {
        let token = match result {
            Ok(response) => response.token.as_ref(),
            Err(error) => (error.token.as_deref()).filter(|_| !error.has_truncated_token()),
        };
        if let Some(token) = token {
            route.described_token.lock().merge(token);
        }
    }
    Vec::from_iter(
        results
            .into_iter()
            .map(|result| extract_description(result?)),
    )
}

/// Returns a linearizable description from each shard, in order. Together they cover every tenant
/// once, whatever shard count the router has cached.
pub(crate) async fn describe_all_tenants(
    route: &Route<'_>,
    describe: Describe,
) -> Result<Vec<Description>> {
    let reader = Reader::for_linearizable_reads(route);
    let results = reader
        .read_all_tenants(&Operation::Describe(describe))
        .await;
    collect_descriptions(route, results.into_iter().collect::<Result<_>>()?)
}

fn collect_descriptions(
    route: &Route<'_>,
    responses: Vec<ReadResponse>,
) -> Result<Vec<Description>> {
    for token in responses.iter().filter_map(|part| part.token.as_ref()) {
        route.described_token.lock().merge(token);
    }
    responses.into_iter().map(extract_description).collect()
}

/// Returns those of `ids` that a linearizable read finds.
pub(crate) async fn find_existing_ids(
    route: &Route<'_>,
    ids: Vec<ItemId>,
) -> Result<HashSet<ItemId>> {
    let reader = Reader::for_linearizable_reads(route);
    let operation = Operation::Get(Get {
        ids,
        projection: Some(Projection::default()),
        position: None,
    });
    let page = extract_page(reader.read(&operation).await?)?;
    Ok(page.items.into_iter().filter_map(|item| item.id).collect())
}

/// Counts the matches of `filter` on one shard, linearizably.
pub(crate) async fn count_matches(
    route: &Route<'_>,
    shard_index: u32,
    filter: Filter,
) -> Result<u64> {
    let reader = Reader::for_linearizable_reads(route);
    let operation = Operation::Count(Count {
        filter: Some(filter),
    });
    extract_count(reader.read_shard(shard_index, &operation).await?)
}

/// Returns the index of the response whose `next_id` ends the merged page before `limit`, unless
/// the merge fails anyway.
fn find_truncating_page(responses: &[Result<ReadResponse>], limit: u32) -> Option<usize> {
    let pages = responses
        .iter()
        .map(|response| match &response.as_ref().ok()?.result {
            Some(read_response::Result::Page(page)) => Some(page),
            _ => None,
        });
    let pages: Vec<_> = pages.collect::<Option<_>>()?;
    let (index, truncating_page) = (pages.iter().enumerate())
        .filter(|(_, page)| page.next_id.is_some())
        .min_by_key(|(_, page)| &page.next_id)?;
    let items = pages.iter().flat_map(|page| &page.items);
    let items = items.filter(|item| item.id < truncating_page.next_id);
    let is_unfilled = items.clone().count() < limit as usize
        && items.map(Message::encoded_len).sum::<usize>() <= MAX_MESSAGE_BYTES;
    is_unfilled.then_some(index)
}
