//! Queries with sparse parts or prefetches, on a tenant of several shards.
//!
//! Each shard answers all parts from one view, and the ranking follows the merge. The result
//! therefore does not depend on the layout. See journal/1740-statistics-across-shards.md.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use futures::future::{Either, select, try_join_all};
use raftvec_api::read_request::Operation;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::sharding::get_item_shard;
use raftvec_api::{
    Candidates, Get, Hit, Item, OmittedData, Query, QueryResult, ReadResponse, Result,
    SessionToken, SparseVector, ViewRequest,
};
use raftvec_sparse::TermStatistics;
use tokio::time::{Instant, timeout};

use crate::read::Reader;
use crate::read::fan_out::{compute_shard_k, find_truncated_results, limit_to_shard_share};
use crate::read::fan_out_memory::reserve_query_copies;
use crate::read::merge::{extract_page, extract_query_result};
use crate::read::term_weights::{
    apply_statistics, list_statistics, needs_statistics, select_prefetch, select_terms,
    sum_statistics,
};
use crate::retained_memory::RetainedMemory;
use crate::transport::response_memory::reserve_shard_result;

/// A view must outlast the slowest shard of its round, which may be slower than the previous round.
const RETENTION_FACTOR: u32 = 4;
const MIN_RETENTION: Duration = Duration::from_millis(100);
/// Covers the slowest shard of a round, and a failover in it. It doubles whenever a view was lost.
const INITIAL_DATA_RETENTION: Duration = Duration::from_millis(500);
/// The replica with the view gets this much longer than it took before. Then another one is asked too.
const REPLICA_WAIT_MARGIN: Duration = Duration::from_millis(10);

struct ShardAnswer {
    result: QueryResult,
    token: SessionToken,
    source: AnswerSource,
    _reservation: RetainedMemory,
}

/// Where the view of an answer is.
#[derive(Clone, Copy)]
struct AnswerSource {
    node_id: u64,
    position: Option<u64>,
    latency: Duration,
}

fn list_results(answers: &[ShardAnswer]) -> Vec<&QueryResult> {
    Vec::from_iter(answers.iter().map(|answer| &answer.result))
}

impl Reader<'_> {
    pub(super) async fn read_hybrid_query(&self, query: &Query) -> Result<ReadResponse> {
        let _reservation = reserve_query_copies(query, self.route.shard_indexes.len())?;
        let mut data_retention = INITIAL_DATA_RETENTION;
        loop {
            if let Some(response) = self.search_and_load(query, data_retention).await? {
                return Ok(response);
            }
            data_retention = data_retention.saturating_mul(2);
        }
    }

    /// Returns `None` if a shard has omitted the data of a hit, and no longer has the state with it.
    async fn search_and_load(
        &self,
        query: &Query,
        data_retention: Duration,
    ) -> Result<Option<ReadResponse>> {
        let spec = &self.route.collection.spec;
        let view = ViewRequest {
            omitted_data_retention_ms: data_retention.as_millis() as u64,
            ..ViewRequest::default()
        };
        let answers = match query.iter_parts().any(|part| needs_statistics(spec, part)) {
            true if !query.only_statistics => self.search_with_statistics(query, view).await?,
            _ => self.search_shards(query, Some(view), &[]).await?,
        };
        let results = list_results(&answers);
        let has_statistics =
            query.prefetch.is_empty() && results.iter().all(|result| result.statistics.is_some());
        let sum = has_statistics
            .then(|| sum_statistics(results))
            .transpose()?;
        let (mut candidates, mut token) = (Candidates::default(), SessionToken::default());
        let mut omissions = Vec::new();
        for (mut answer, &shard_index) in std::iter::zip(answers, &self.route.shard_indexes) {
            token.merge(&answer.token);
            let omitted_data = answer.result.omitted_data.take();
            omissions.extend(omitted_data.map(|data| (shard_index, answer.source, *data)));
            candidates.add_result(query, 0, answer.result)?;
        }
        let mut result = match query.defers_ranking {
            true => candidates.into_deferred_result(),
            false => {
                (candidates.into_ranked_result(query)).map_err(|error| error.add_token(&token))?
            }
        };
        let load = self.load_omitted_data(omissions, &mut result.hits);
        if !load.await.map_err(|error| error.add_token(&token))? {
            return Ok(None);
        }
        result.statistics = sum.map(|sum| {
            Box::new(raftvec_api::TermStatistics {
                item_count: sum.row_count,
                document_frequencies: sum.document_frequencies,
            })
        });
        Ok(Some(ReadResponse {
            token: Some(token),
            result: Some(ReadResult::Query(result)),
            ..ReadResponse::default()
        }))
    }

    /// Completes the items of `hits` from the states that were searched. Returns false if one is gone.
    async fn load_omitted_data(
        &self,
        omissions: Vec<(u32, AnswerSource, OmittedData)>,
        hits: &mut [Hit],
    ) -> Result<bool> {
        let mut items_by_shard = HashMap::<u32, Vec<&mut Item>>::new();
        for item in hits.iter_mut().flat_map(|hit| &mut hit.item) {
            if let Some(id) = item.id.as_ref().filter(|_| !omissions.is_empty()) {
                let shard_index = get_item_shard(id, &self.route.shard_indexes);
                items_by_shard.entry(shard_index).or_default().push(item);
            }
        }
        let loads = (omissions.into_iter()).filter_map(|(shard_index, source, data)| {
            let items = items_by_shard.remove(&shard_index)?;
            Some(self.load_items(shard_index, source, data, items))
        });
        let reservations = try_join_all(Vec::from_iter(loads)).await?;
        Ok(reservations.iter().all(|(is_complete, _)| *is_complete))
    }

    /// Returns whether the shard has returned all `items`, and the reservation of its response.
    async fn load_items(
        &self,
        shard_index: u32,
        source: AnswerSource,
        data: OmittedData,
        items: Vec<&mut Item>,
    ) -> Result<(bool, RetainedMemory)> {
        let operation = Operation::Get(Get {
            ids: items.iter().filter_map(|item| item.id.clone()).collect(),
            projection: data.projection,
            position: Some(data.position),
        });
        let (response, _) = (self.read_from_source(shard_index, &operation, Some(source))).await?;
        let (response, reservation) = reserve_shard_result(Ok(response));
        let loaded_items = extract_page(response?)?.items;
        let mut is_complete = loaded_items.len() == items.len();
        for (item, loaded_item) in std::iter::zip(items, loaded_items) {
            is_complete &= (&item.id, item.version) == (&loaded_item.id, loaded_item.version);
            *item = loaded_item;
        }
        Ok((is_complete, reservation))
    }

    /// Returns answers whose weights are exactly those of the views that they were read from.
    async fn search_with_statistics(
        &self,
        query: &Query,
        mut view: ViewRequest,
    ) -> Result<Vec<ShardAnswer>> {
        let spec = &self.route.collection.spec;
        let mut start_time = Instant::now();
        let mut sums = self.read_statistics(query).await?;
        let mut sources = Vec::new();
        loop {
            let retention = MIN_RETENTION.max(RETENTION_FACTOR * start_time.elapsed());
            view.retention_ms = retention.as_millis() as u64;
            start_time = Instant::now();
            let weighted_query = apply_statistics(spec, query, &sums)?;
            let answers = self
                .search_shards(&weighted_query, Some(view), &sources)
                .await?;
            let searched_sums = list_statistics(spec, query, &list_results(&answers))?;
            if searched_sums == sums {
                return Ok(answers);
            }
            sums = searched_sums;
            sources = Vec::from_iter(answers.iter().map(|answer| answer.source));
        }
    }

    /// Returns the sum for each part of `query` that needs one. The parts of a field share their
    /// reads, because those of 64 parts on 16 shards would overload a node by themselves.
    async fn read_statistics(&self, query: &Query) -> Result<Vec<TermStatistics>> {
        let spec = &self.route.collection.spec;
        let parts = (query.iter_parts()).filter(|part| needs_statistics(spec, part));
        let vectors = Vec::from_iter(parts.filter_map(|part| part.sparse_vector.as_deref()));
        let mut terms_by_field = BTreeMap::<&str, Vec<u32>>::new();
        for vector in &vectors {
            (terms_by_field.entry(&vector.field).or_default()).extend(&vector.indices);
        }
        let mut reads = Vec::new();
        for (&field, terms) in &mut terms_by_field {
            terms.sort_unstable();
            terms.dedup();
            let vector = SparseVector::new(field, terms.clone(), vec![1.0; terms.len()]);
            reads.push(self.read_field_statistics(vector));
        }
        let sums = try_join_all(reads).await?;
        let sums_by_field = BTreeMap::from_iter(terms_by_field.keys().copied().zip(sums));
        Ok(Vec::from_iter(vectors.iter().map(|vector| {
            let field = vector.field.as_str();
            select_terms(
                &sums_by_field[field],
                &terms_by_field[field],
                &vector.indices,
            )
        })))
    }

    async fn read_field_statistics(&self, vector: SparseVector) -> Result<TermStatistics> {
        let query = Query {
            sparse_vector: Some(vector.into()),
            only_statistics: true,
            ..Query::default()
        };
        sum_statistics(list_results(&self.search_shards(&query, None, &[]).await?))
    }

    /// Returns one answer from each shard, which has every hit that the merged result needs from it.
    /// `sources` is empty, or names the view to read on each shard.
    async fn search_shards(
        &self,
        query: &Query,
        view: Option<ViewRequest>,
        sources: &[AnswerSource],
    ) -> Result<Vec<ShardAnswer>> {
        let shard_count = self.route.shard_indexes.len();
        let search_shard = |index: usize, share_count| {
            let source = sources.get(index).copied();
            let mut query = build_shard_request(query, share_count);
            query.view = view.map(|view| {
                Box::new(ViewRequest {
                    position: source.and_then(|source| source.position),
                    ..view
                })
            });
            self.search_shard(
                self.route.shard_indexes[index],
                Operation::Query(query),
                source,
            )
        };
        let mut answers =
            try_join_all((0..shard_count).map(|index| search_shard(index, shard_count))).await?;
        // A replacement may have lost hits to a delete, which makes room for those of other shards.
        let mut is_replaced = vec![false; shard_count];
        loop {
            let mut indexes = find_truncated_shards(query, &list_results(&answers));
            indexes.retain(|&index| !std::mem::replace(&mut is_replaced[index], true));
            if indexes.is_empty() {
                return Ok(answers);
            }
            let replacements =
                try_join_all(indexes.iter().map(|&index| search_shard(index, 1))).await?;
            for (index, answer) in std::iter::zip(indexes, replacements) {
                answers[index] = answer;
            }
        }
    }

    async fn search_shard(
        &self,
        shard_index: u32,
        operation: Operation,
        source: Option<AnswerSource>,
    ) -> Result<ShardAnswer> {
        let start_time = Instant::now();
        let (response, node_id) = self
            .read_from_source(shard_index, &operation, source)
            .await?;
        let (response, reservation) = reserve_shard_result(Ok(response));
        let mut response = response?;
        let token = response.token.take().unwrap_or_default();
        let position = (response.view_position).or(token.positions.get(&shard_index).copied());
        Ok(ShardAnswer {
            result: extract_query_result(response)?,
            source: AnswerSource {
                node_id,
                position,
                latency: start_time.elapsed(),
            },
            token,
            _reservation: reservation,
        })
    }

    async fn read_from_source(
        &self,
        shard_index: u32,
        operation: &Operation,
        source: Option<AnswerSource>,
    ) -> Result<(ReadResponse, u64)> {
        let is_pinned =
            || (self.views).is_some_and(|views| views.has_view(self.route, shard_index));
        match source.filter(|_| self.node_id.is_none() && !is_pinned()) {
            Some(source) => {
                Box::pin(self.read_preferred_replica(shard_index, operation, source)).await
            }
            None => self.read_replica(shard_index, operation).await,
        }
    }

    /// Asks the replica of `source`, and any other if that one fails or is late.
    async fn read_preferred_replica(
        &self,
        shard_index: u32,
        operation: &Operation,
        source: AnswerSource,
    ) -> Result<(ReadResponse, u64)> {
        let reader = Reader {
            node_id: Some(source.node_id),
            ..*self
        };
        let mut preferred = Box::pin(reader.read_replica(shard_index, operation));
        let fallback = Box::pin(self.read_replica(shard_index, operation));
        match timeout(source.latency + REPLICA_WAIT_MARGIN, &mut preferred).await {
            Ok(Ok(response)) => Ok(response),
            Ok(Err(_)) => fallback.await,
            Err(_) => match select(preferred, fallback).await {
                Either::Left((Err(_), fallback)) => fallback.await,
                Either::Left((result, _)) | Either::Right((result, _)) => result,
            },
        }
    }
}

/// Returns the request for a shard that is expected to have one of `share_count` equal shares of the hits.
fn build_shard_request(query: &Query, share_count: usize) -> Query {
    let mut query = Query {
        defers_ranking: true,
        ..query.clone()
    };
    let Ok(()) = query.visit_parts_mut(&mut |part| {
        if part.prefetch.is_empty() {
            limit_to_shard_share(part, share_count);
        }
        Ok::<_, std::convert::Infallible>(())
    });
    query
}

/// Returns the index of each shard that may hold further hits of a part, once for each such part.
fn find_truncated_shards(query: &Query, results: &[&QueryResult]) -> Vec<usize> {
    if query.prefetch.is_empty() {
        return find_truncated_results(results, query.k, compute_shard_k(query.k, results.len()));
    }
    let parts = query.prefetch.iter().enumerate();
    Vec::from_iter(
        parts.flat_map(|(index, part)| {
            find_truncated_shards(part, &select_prefetch(results, index))
        }),
    )
}
