//! Reads the best hits of one or more tenants, and merges them.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;

use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use raftvec_api::limits::{MAX_K, MAX_PREFETCHED_HIT_COUNT};
use raftvec_api::{
    Candidates, Error, Filter, Hit, HitSelection, Item, ItemId, Metric, Number, Order,
    OrderedScroll, Projection, Query, QueryCursor, Result, Scroll, TermStatistics, Vector,
};
use raftvec_client::{RetainedMemory, Session, reserve_query_copies};

use crate::full_page::read_full_page;
use crate::hit_memory::HitMemory;
use crate::read_context::ReadContext;

const SCORE_WITHOUT_QUERY: f32 = 1.0;
/// Bounds the responses that wait in memory to be merged.
pub const CONCURRENT_TENANT_COUNT: usize = 16;

/// A hit and its tenant.
#[derive(Clone)]
pub struct TenantHit {
    /// An index of the search's tenants.
    pub tenant_index: usize,
    /// The item and its score.
    pub hit: Hit,
    /// The item's value at the key of [`crate::QueryPlan::order`].
    pub order_value: Option<Number>,
}

impl TenantHit {
    /// Returns about the number of bytes that the hit occupies.
    pub(crate) fn measure_bytes(&self) -> usize {
        size_of::<Self>() + self.hit.encoded_len()
    }

    /// See [`Item::detach_buffers`].
    pub(crate) fn detach_buffers(&mut self) {
        self.hit.item.iter_mut().for_each(Item::detach_buffers);
    }

    pub(crate) fn get_id(&self) -> Option<&ItemId> {
        self.hit.item.as_ref()?.id.as_ref()
    }

    /// Orders by score if there is a `metric`, and then by id.
    pub(crate) fn compare_rank(&self, other: &Self, metric: Option<Metric>) -> Ordering {
        let order = metric.map_or(Ordering::Equal, |metric| {
            metric.compare_scores(self.hit.score, other.hit.score)
        });
        order.then_with(|| self.get_id().cmp(&other.get_id()))
    }
}

/// Best first.
#[derive(Default)]
pub struct RankedHits {
    pub hits: Vec<TenantHit>,
    /// Absent if the hits are in id order.
    pub metric: Option<Metric>,
    /// With a cursor on a sparse field with IDF: those of each tenant, which gave the scores.
    pub statistics: Vec<TermStatistics>,
}

impl RankedHits {
    pub fn estimate_memory_bytes(&self) -> usize {
        let sizes = self.hits.iter().map(|hit| hit.hit.estimate_memory_bytes());
        sizes.sum()
    }
}

/// The last hit of the previous page.
pub struct TenantCursor {
    pub tenant_index: usize,
    pub position: QueryCursor,
    /// Empty, or those of each tenant.
    pub statistics: Vec<TermStatistics>,
}

pub struct HitSource {
    /// A read needs the copy that `context` returns.
    pub tenants: Vec<Session>,
    /// Without one, the hits are in id order. It has only what scores the hits, and the prefetches.
    pub query: Option<Query>,
    /// Without a query: replaces the id order.
    pub order: Option<Order>,
    pub filter: Option<Filter>,
    /// Each with the index of its tenant.
    pub excluded_ids: Vec<(usize, ItemId)>,
    pub is_exact: bool,
    pub cursor: Option<TenantCursor>,
    pub score_threshold: Option<f32>,
    /// Set if the result may have only the best this many of the hits that are read.
    pub min_kept_count: Option<u32>,
    pub projection: Projection,
    pub context: ReadContext,
}

impl HitSource {
    /// Returns whether the query has prefetches. Its scores then depend on its filter and their limits.
    pub fn has_prefetch(&self) -> bool {
        self.query
            .as_ref()
            .is_some_and(|query| !query.prefetch.is_empty())
    }

    /// Returns the dense vector that gives the hits their scores.
    pub fn get_vector(&self) -> Option<&Vector> {
        self.query.as_ref()?.vector.as_ref()
    }

    /// Returns the sum of the limits of all prefetches.
    pub fn count_prefetched_hits(&self) -> usize {
        let parts = self
            .query
            .iter()
            .flat_map(|query| query.iter_parts().skip(1));
        parts.map(|part| part.k as usize).sum()
    }

    /// Multiplies the limit of each prefetch by up to `factor`, and returns whether any has grown.
    pub fn raise_prefetch_limits(&mut self, factor: usize) -> bool {
        let hit_count = self.count_prefetched_hits();
        let factor = factor
            .min(MAX_PREFETCHED_HIT_COUNT / hit_count.max(1))
            .max(1);
        for part in self.query.iter_mut().flat_map(|query| &mut query.prefetch) {
            let Ok(()) = part.visit_parts_mut(&mut |part| {
                part.k = (part.k as usize * factor).min(MAX_K) as u32;
                Ok::<_, Infallible>(())
            });
        }
        self.count_prefetched_hits() > hit_count
    }

    /// Returns the best `count` hits that also match `condition`. It fails unless every tenant
    /// answers.
    pub async fn find_hits(&self, count: u32, condition: Option<&Filter>) -> Result<RankedHits> {
        if self.tenants.len() == 1 {
            return self.find_tenant_hits(0, count, condition).await;
        }
        let concurrent_count = self.tenants.len().min(CONCURRENT_TENANT_COUNT);
        let query = self.build_query(0, count, condition);
        let _reservation = reserve_query_copies(&query, concurrent_count)?;
        if self.has_prefetch() {
            return Box::pin(self.rank_across_tenants(&query, condition)).await;
        }
        let read_tenant = async |tenant_index| {
            let part = (self.find_tenant_hits(tenant_index, count, condition)).await?;
            let part_memory = RetainedMemory::reserve_bytes(part.estimate_memory_bytes())?;
            Ok::<_, Error>((tenant_index, part, part_memory))
        };
        let mut parts = stream::iter(0..self.tenants.len())
            .map(read_tenant)
            .buffered(CONCURRENT_TENANT_COUNT);
        let (mut merged, mut memory) = (RankedHits::default(), RetainedMemory::default());
        while let Some((tenant_index, part, part_memory)) = parts.try_next().await? {
            let metric = part.metric;
            merged.metric = metric;
            merged.statistics.extend(part.statistics);
            merged.hits.extend(part.hits);
            merged.hits.sort_by(|left, right| {
                let compare_values =
                    |order: &Order| order.compare_values(left.order_value, right.order_value);
                (self.order.as_ref().map_or(Ordering::Equal, compare_values))
                    .then_with(|| left.compare_rank(right, metric))
            });
            merged.hits.truncate(count as usize);
            drop(part_memory);
            memory.grow_to(merged.estimate_memory_bytes())?;
            let new_hits = (merged.hits.iter_mut()).filter(|hit| hit.tenant_index == tenant_index);
            new_hits.for_each(TenantHit::detach_buffers);
        }
        Ok(merged)
    }

    /// Merges each prefetch across the tenants, so that ranks and distributions are those of all of them.
    async fn rank_across_tenants(
        &self,
        query: &Query,
        condition: Option<&Filter>,
    ) -> Result<RankedHits> {
        let read_tenant = async |tenant_index| {
            let query = Query {
                defers_ranking: true,
                ..self.build_query(tenant_index, query.k, condition)
            };
            let result = self.get_session(tenant_index)?.query(query).await?;
            let part_memory = RetainedMemory::reserve_bytes(result.estimate_memory_bytes())?;
            Ok::<_, Error>((tenant_index, result, part_memory))
        };
        let mut results = stream::iter(0..self.tenants.len())
            .map(read_tenant)
            .buffered(CONCURRENT_TENANT_COUNT);
        let (mut candidates, mut memory) = (Candidates::default(), RetainedMemory::default());
        while let Some((tenant_index, mut result, part_memory)) = results.try_next().await? {
            result.detach_buffers();
            candidates.add_result(query, tenant_index, result)?;
            drop(part_memory);
            memory.grow_to(candidates.estimate_memory_bytes())?;
        }
        let (hits, metric) = candidates.rank_hits(query)?;
        let hits = hits.into_iter().map(|(tenant_index, hit)| TenantHit {
            tenant_index,
            hit,
            order_value: None,
        });
        Ok(RankedHits {
            hits: hits.collect(),
            metric: Some(metric),
            ..RankedHits::default()
        })
    }

    /// Reads the items of `hits` again with the current `projection`. Returns false if one of them no
    /// longer matches, or has another version or score, which needs a node that pins no view.
    pub async fn reload_hits(&self, hits: Vec<&mut TenantHit>) -> Result<bool> {
        let get_key = |hit: &Hit| {
            let item = hit.item.as_ref()?;
            let score_bits = (!self.has_prefetch()).then_some(hit.score.to_bits());
            Some((item.id.clone(), item.version, score_bits))
        };
        let mut hits_by_tenant = BTreeMap::<_, Vec<_>>::new();
        for hit in hits {
            hits_by_tenant
                .entry(hit.tenant_index)
                .or_default()
                .push(hit);
        }
        let mut memory = HitMemory::default();
        for (tenant_index, old_hits) in hits_by_tenant {
            let ids = Vec::from_iter(old_hits.iter().filter_map(|hit| hit.get_id().cloned()));
            let new_hits = self.read_hits_by_ids(tenant_index, ids).await?;
            memory.add_bytes(new_hits.iter().map(Hit::estimate_memory_bytes).sum())?;
            let new_items: HashMap<_, _> = (new_hits.into_iter())
                .map(|hit| (get_key(&hit), hit.item))
                .collect();
            for TenantHit { hit, .. } in old_hits {
                let Some(item) = new_items.get(&get_key(hit)) else {
                    return Ok(false);
                };
                memory.add_clone(item.as_ref())?;
                hit.item.clone_from(item);
            }
        }
        Ok(true)
    }

    /// With prefetches, a filter on `ids` would change the scores, so the hits have arbitrary ones.
    async fn read_hits_by_ids(&self, tenant_index: usize, ids: Vec<ItemId>) -> Result<Vec<Hit>> {
        let (count, condition) = (ids.len() as u32, Filter::has_id(ids));
        // An order lists an item once for each of its values, so `count` entries may lack some ids.
        if !self.has_prefetch() && self.order.is_none() {
            let ranked = (self.find_tenant_hits(tenant_index, count, Some(&condition))).await?;
            return Ok(Vec::from_iter(ranked.hits.into_iter().map(|hit| hit.hit)));
        }
        let session = self.get_session(tenant_index)?;
        // The name of the query's generation decides under which name a hit has its vector.
        let Some(vector) = self.query.as_ref().and_then(Query::find_dense_vector) else {
            return (self.list_in_id_order(&session, count, Some(condition))).await;
        };
        let query = Query {
            vector: Some(vector.clone()),
            k: count,
            filter: Some(condition),
            projection: Some(self.projection.clone()),
            exact: true,
            ..Query::default()
        };
        Ok(session.query(query).await?.hits)
    }

    /// Returns the session for one read of a tenant's items.
    fn get_session(&self, tenant_index: usize) -> Result<Session> {
        self.context.bind_session(&self.tenants[tenant_index])
    }

    /// Returns the session for a read of the collection's schema.
    pub fn get_schema_session(&self) -> Result<Session> {
        self.context.bind_schema_session(&self.tenants[0])
    }

    fn build_filter(&self, tenant_index: usize, condition: Option<&Filter>) -> Option<Filter> {
        let mut operands = Vec::from_iter(self.filter.iter().chain(condition).cloned());
        let excluded = self
            .excluded_ids
            .iter()
            .filter(|(index, _)| *index == tenant_index);
        let ids = Vec::from_iter(excluded.map(|(_, id)| id.clone()));
        if !ids.is_empty() {
            operands.push(!Filter::has_id(ids));
        }
        match operands.len() {
            0 | 1 => operands.pop(),
            _ => Some(Filter::and(operands)),
        }
    }

    fn build_query(&self, tenant_index: usize, count: u32, condition: Option<&Filter>) -> Query {
        Query {
            k: count,
            filter: self.build_filter(tenant_index, condition),
            projection: Some(self.projection.clone()),
            exact: self.is_exact,
            // Hits with equal scores and ids are merged in the order of their tenants.
            search_after: self.cursor.as_ref().map(|cursor| {
                Box::new(QueryCursor {
                    is_inclusive: tenant_index > cursor.tenant_index,
                    statistics: cursor.statistics.get(tenant_index).cloned(),
                    ..cursor.position.clone()
                })
            }),
            // This field needs cluster version 4, and a query without prefetch does not.
            score_threshold: self.score_threshold.filter(|_| self.has_prefetch()),
            selection: self.build_selection(count),
            ..self.query.clone().unwrap_or_default()
        }
    }

    /// Returns which of the `count` hits of one tenant reach the result, unless all do.
    fn build_selection(&self, count: u32) -> Option<HitSelection> {
        let min_kept_count = self.min_kept_count.unwrap_or(count);
        let tenant_count = self.tenants.len() as u32;
        let drops_hits =
            min_kept_count < count || tenant_count > 1 || self.score_threshold.is_some();
        drops_hits.then(|| HitSelection {
            min_kept_count,
            tenant_count,
            score_threshold: self.score_threshold,
            ..HitSelection::default()
        })
    }

    async fn find_tenant_hits(
        &self,
        tenant_index: usize,
        count: u32,
        condition: Option<&Filter>,
    ) -> Result<RankedHits> {
        let session = self.get_session(tenant_index)?;
        let query = self.build_query(tenant_index, count, condition);
        if self.order.is_some() {
            let scroll = OrderedScroll {
                order: self.order.clone(),
                limit: count,
                filter: query.filter,
                projection: Some(self.projection.clone()),
            };
            let entries = Box::pin(session.scroll_in_order(scroll)).await?;
            let hits = Vec::from_iter(entries.into_iter().map(|entry| TenantHit {
                tenant_index,
                hit: Hit {
                    item: entry.item,
                    score: SCORE_WITHOUT_QUERY,
                    ..Hit::default()
                },
                order_value: entry.value,
            }));
            return Ok(RankedHits {
                hits,
                ..RankedHits::default()
            });
        }
        let mut statistics = Vec::new();
        let (hits, metric) = if self.query.is_some() {
            let result = session.query(query).await?;
            let (metric, mut hits) = (result.metric(), result.hits);
            statistics
                .extend((result.statistics).and_then(|sum| self.cursor.is_some().then_some(*sum)));
            if let Some(threshold) = self.score_threshold.filter(|_| !self.has_prefetch()) {
                hits.retain(|hit| metric.compare_scores(hit.score, threshold).is_lt());
            }
            (hits, Some(metric))
        } else {
            (
                self.list_in_id_order(&session, count, query.filter).await?,
                None,
            )
        };
        let hits = Vec::from_iter(hits.into_iter().map(|hit| TenantHit {
            tenant_index,
            hit,
            order_value: None,
        }));
        Ok(RankedHits {
            hits,
            metric,
            statistics,
        })
    }

    async fn list_in_id_order(
        &self,
        session: &Session,
        count: u32,
        filter: Option<Filter>,
    ) -> Result<Vec<Hit>> {
        let scroll = Scroll {
            start_id: None,
            limit: count,
            filter,
            projection: Some(self.projection.clone()),
            fills_page: true,
        };
        let items = read_full_page(session, scroll).await?.items;
        Ok(Vec::from_iter(items.into_iter().map(|item| Hit {
            item: Some(item),
            score: SCORE_WITHOUT_QUERY,
            ..Hit::default()
        })))
    }
}
