//! Reads the best hits of one or more tenants, and merges them.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use raftvec_api::{
    Error, Filter, Hit, Item, ItemId, Metric, Projection, Query, QueryCursor, Result, Scroll,
    Vector,
};
use raftvec_client::{Session, reserve_read_copies};

use crate::full_page::read_full_page;

const SCORE_WITHOUT_QUERY: f32 = 1.0;
/// Bounds the responses that wait in memory to be merged.
const CONCURRENT_TENANT_COUNT: usize = 16;

/// A hit and its tenant.
#[derive(Clone)]
pub struct TenantHit {
    /// An index of the search's tenants.
    pub tenant_index: usize,
    /// The item and its score.
    pub hit: Hit,
}

impl TenantHit {
    /// Returns about the number of bytes that the hit occupies.
    pub(crate) fn measure_bytes(&self) -> usize {
        let measure_item = |item: &Item| {
            let vector_bytes = item.vectors.iter().map(|vector| vector.values.len());
            item.payload.len() + vector_bytes.sum::<usize>()
        };
        size_of::<Self>() + self.hit.item.as_ref().map_or(0, measure_item)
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
}

/// The last hit of the previous page.
pub struct TenantCursor {
    pub tenant_index: usize,
    pub position: QueryCursor,
}

pub struct HitSource {
    pub tenants: Vec<Session>,
    /// Without one, the hits are in id order. It names one generation for all tenants.
    pub vector: Option<Vector>,
    pub filter: Option<Filter>,
    /// Each with the index of its tenant.
    pub excluded_ids: Vec<(usize, ItemId)>,
    pub is_exact: bool,
    pub cursor: Option<TenantCursor>,
    pub score_threshold: Option<f32>,
    pub projection: Projection,
    /// Of all reads together.
    pub deadline: Option<Instant>,
}

impl HitSource {
    /// Starts the request's timeout, and returns its end.
    pub fn start_timeout(&mut self) -> Instant {
        let timeout = self.tenants[0].get_read_timeout();
        *self
            .deadline
            .get_or_insert_with(|| Instant::now() + timeout)
    }

    /// Searches near the stored vector of an item, which is not itself a hit.
    pub async fn use_stored_vector(&mut self, id: ItemId, generation: String) -> Result<()> {
        let projection = Projection {
            generations: vec![generation.clone()],
            ..Projection::new(false, true)
        };
        let _reservation = reserve_read_copies(None, Some(&projection), None, self.tenants.len())?;
        let reads = (0..self.tenants.len()).map(async |tenant_index| {
            let session = self.get_session(tenant_index)?;
            let items = session.get(vec![id.clone()], projection.clone()).await?;
            let vector = items.first().and_then(|item| item.find_vector(&generation));
            Ok::<_, Error>(vector.map(|vector| (tenant_index, vector.clone())))
        });
        let vectors = futures::future::try_join_all(Vec::from_iter(reads)).await?;
        let mut vectors = vectors.into_iter().flatten();
        let (tenant_index, vector) = vectors.next().ok_or_else(|| {
            Error::not_found(format!(
                "query: no item with id {id} has a vector of generation {generation:?}"
            ))
        })?;
        if let Some((other_index, _)) = vectors.next() {
            let [first, second] =
                [tenant_index, other_index].map(|index| self.tenants[index].get_tenant());
            return Err(Error::invalid_argument(format!(
                "query: id {id} exists in tenants {first:?} and {second:?}; send its vector instead"
            )));
        }
        self.vector = Some(vector);
        self.excluded_ids.push((tenant_index, id));
        Ok(())
    }

    /// Returns the best `count` hits that also match `condition`. It fails unless every tenant
    /// answers.
    pub async fn find_hits(&self, count: u32, condition: Option<&Filter>) -> Result<RankedHits> {
        if self.tenants.len() == 1 {
            return self.find_tenant_hits(0, count, condition).await;
        }
        let concurrent_count = self.tenants.len().min(CONCURRENT_TENANT_COUNT);
        let _reservation = reserve_read_copies(
            self.filter.as_ref(),
            Some(&self.projection),
            self.vector.as_ref(),
            concurrent_count,
        )?;
        let mut parts = stream::iter(0..self.tenants.len())
            .map(|tenant_index| self.find_tenant_hits(tenant_index, count, condition))
            .buffered(CONCURRENT_TENANT_COUNT);
        let mut merged = RankedHits::default();
        while let Some(RankedHits { hits, metric }) = parts.try_next().await? {
            merged.metric = metric;
            merged.hits.extend(hits);
            merged
                .hits
                .sort_by(|left, right| left.compare_rank(right, metric));
            merged.hits.truncate(count as usize);
        }
        Ok(merged)
    }

    /// Reads `hits` again with the current `projection`. Returns `None` if one of them no longer
    /// matches, or has another version or score.
    pub async fn reload_hits(&self, mut hits: Vec<TenantHit>) -> Result<Option<Vec<TenantHit>>> {
        let get_key = |hit: &Hit| {
            let item = hit.item.as_ref()?;
            Some((item.id.clone(), item.version, hit.score.to_bits()))
        };
        let mut hits_by_tenant = BTreeMap::<_, Vec<_>>::new();
        for hit in &mut hits {
            hits_by_tenant
                .entry(hit.tenant_index)
                .or_default()
                .push(hit);
        }
        for (tenant_index, old_hits) in hits_by_tenant {
            let condition = Filter::has_id(old_hits.iter().filter_map(|hit| hit.get_id().cloned()));
            let new_hits = self
                .find_tenant_hits(tenant_index, old_hits.len() as u32, Some(&condition))
                .await?
                .hits;
            let mut new_hits: HashMap<_, _> = new_hits
                .into_iter()
                .map(|hit| (get_key(&hit.hit), hit))
                .collect();
            for old_hit in old_hits {
                let Some(new_hit) = new_hits.remove(&get_key(&old_hit.hit)) else {
                    return Ok(None);
                };
                *old_hit = new_hit;
            }
        }
        Ok(Some(hits))
    }

    /// Returns the session of a tenant, with the time that remains until the deadline.
    pub fn get_session(&self, tenant_index: usize) -> Result<Session> {
        let session = &self.tenants[tenant_index];
        match self
            .deadline
            .map(|end| end.checked_duration_since(Instant::now()))
        {
            None => Ok(session.clone()),
            Some(Some(timeout)) => Ok(session.with_timeout(timeout)),
            Some(None) => Err(Error::deadline_exceeded(format!(
                "the query did not finish within its timeout of {:?}",
                session.get_read_timeout()
            ))),
        }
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

    async fn find_tenant_hits(
        &self,
        tenant_index: usize,
        count: u32,
        condition: Option<&Filter>,
    ) -> Result<RankedHits> {
        let session = self.get_session(tenant_index)?;
        let filter = self.build_filter(tenant_index, condition);
        let (hits, metric) = if self.vector.is_some() {
            let query = Query {
                vector: self.vector.clone(),
                k: count,
                filter,
                projection: Some(self.projection.clone()),
                exact: self.is_exact,
                effective_k: None,
                // Hits with equal scores and ids are merged in the order of their tenants.
                search_after: self.cursor.as_ref().map(|cursor| {
                    Box::new(QueryCursor {
                        is_inclusive: tenant_index > cursor.tenant_index,
                        ..cursor.position.clone()
                    })
                }),
                ..Default::default()
            };
            let result = session.query(query).await?;
            let (metric, mut hits) = (result.metric(), result.hits);
            if let Some(threshold) = self.score_threshold {
                hits.retain(|hit| metric.compare_scores(hit.score, threshold).is_lt());
            }
            (hits, Some(metric))
        } else {
            (self.list_in_id_order(&session, count, filter).await?, None)
        };
        let hits = Vec::from_iter(hits.into_iter().map(|hit| TenantHit { tenant_index, hit }));
        Ok(RankedHits { hits, metric })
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
        })))
    }
}
