//! One query, as a sequence of reads and the steps that follow them.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use raftvec_api::{Error, ErrorCode, Projection, Query, Result, TermStatistics};
use raftvec_auth::Caller;
use raftvec_client::{Session, ViewScope};

use crate::groups::{Group, Grouping};
use crate::hit_source::{HitSource, RankedHits, TenantHit};
use crate::mmr::select_diverse_hits;
use crate::paging::{create_cursor, read_page};
use crate::plan::{Mmr, QueryPlan};
use crate::read_context::ReadContext;
use crate::stored_vectors::{StoredVector, build_query};
use crate::vector_names::check_vector_names;

const DEFAULT_DIVERSITY: f32 = 0.5;

/// The result of [`Search::execute`].
pub struct SearchResult {
    /// Best first, or in the order in which MMR selected them.
    pub hits: Vec<TenantHit>,
    /// With `search_after` on a sparse field with IDF: those of each tenant, for the next page.
    pub statistics: Vec<TermStatistics>,
    /// Absent if the plan has no dense vector.
    pub generation: Option<String>,
}

/// The result of [`Search::execute_grouped`].
pub struct GroupsResult {
    /// In the order of their best hits. The payloads may also have the key of the grouping, which
    /// [`Projection::select_payload`] removes unless it was requested.
    pub groups: Vec<Group>,
    /// Absent if the plan has no dense vector.
    pub generation: Option<String>,
}

/// A validated plan and the tenants that it reads.
pub struct Search {
    source: HitSource,
    stored_vectors: Vec<StoredVector>,
    mmr: Option<Mmr>,
    /// The limit plus the offset.
    hit_count: u32,
    offset: u32,
    projection: Projection,
}

impl Search {
    /// `tenants` has at least one session. A hit names its tenant by an index of that list.
    pub fn new(plan: QueryPlan, tenants: Vec<Session>) -> Result<Self> {
        plan.validate()?;
        let hit_count = plan.get_hit_count();
        let cursor = plan.search_after.map(|hit| create_cursor(hit, &tenants));
        let mut stored_vectors = Vec::new();
        let query = (plan.scoring)
            .map(|scoring| build_query(scoring, plan.prefetch, &[], &mut stored_vectors));
        Ok(Self {
            source: HitSource {
                tenants,
                cursor: cursor.transpose()?,
                query,
                order: plan.order,
                filter: plan.filter,
                excluded_ids: Vec::new(),
                is_exact: plan.is_exact,
                score_threshold: plan.score_threshold,
                min_kept_count: plan.mmr.map(|_| hit_count - plan.offset),
                projection: Projection::default(),
                // Each execution replaces it.
                context: ReadContext::new(Instant::now(), Duration::ZERO, ViewScope::default()),
            },
            stored_vectors,
            mmr: plan.mmr,
            hit_count,
            offset: plan.offset,
            projection: plan.projection,
        })
    }

    /// Returns the number of queries that the search counts as against a rate limit.
    pub fn get_tenant_count(&self) -> usize {
        self.source.tenants.len()
    }

    /// Returns the number of hits that the search and its prefetches read from all tenants.
    pub(crate) fn count_read_hits(&self) -> usize {
        (self.get_candidate_count() as usize + self.source.count_prefetched_hits())
            * self.get_tenant_count()
    }

    /// Returns the number of items that the search reads from each tenant.
    fn get_candidate_count(&self) -> u32 {
        let candidates_limit = self.mmr.and_then(|mmr| mmr.candidates_limit);
        candidates_limit.map_or(self.hit_count, NonZeroU32::get)
    }

    /// Returns the context of a request that consists of `searches`.
    pub(crate) fn create_context(searches: &[Self], start_time: Instant) -> ReadContext {
        let sessions = searches.iter().flat_map(|search| &search.source.tenants);
        let mut names = sessions.map(Session::get_tenant);
        let first_name = names.next();
        // A lookup is linearizable, and may read any tenant on the shards of a search.
        let mut stored_vectors = searches.iter().flat_map(|search| &search.stored_vectors);
        let has_lookup = stored_vectors.any(StoredVector::has_lookup);
        let scope = ViewScope {
            covers_all_tenants: has_lookup || names.any(|name| Some(name) != first_name),
            is_linearizable: has_lookup,
        };
        let timeout = searches.first().map(Self::get_timeout);
        ReadContext::new(start_time, timeout.unwrap_or_default(), scope)
    }

    fn start_request(&mut self, start_time: Instant) {
        self.set_context(Self::create_context(std::slice::from_ref(self), start_time));
    }

    /// Makes the search a part of the request with `context`.
    pub(crate) fn set_context(&mut self, context: ReadContext) {
        self.source.context = context;
    }

    /// Returns the timeout of the request.
    pub(crate) fn get_timeout(&self) -> Duration {
        self.source.tenants[0].get_read_timeout()
    }

    /// Returns one page of hits. Each call is a request of its own.
    pub async fn execute(&mut self) -> Result<SearchResult> {
        self.start_request(Instant::now());
        self.run_attempts().await
    }

    /// Like [`Self::run_attempt`], but starts again when a view is lost.
    pub(crate) async fn run_attempts(&mut self) -> Result<SearchResult> {
        loop {
            match self.run_attempt().await {
                Err(error) => self.source.context.prepare_retry(error)?,
                result => {
                    self.source.context.release_views();
                    return result;
                }
            }
        }
    }

    /// Returns one page of hits from the views of the context. It may be called again.
    pub(crate) async fn run_attempt(&mut self) -> Result<SearchResult> {
        let generation = self.prepare_source().await?;
        let RankedHits {
            mut hits,
            statistics,
            ..
        } = match self.find_page(generation.as_deref()).await {
            // The response may be too large. Any other invalid argument is refused again.
            Err(error)
                if error.code() == ErrorCode::InvalidArgument && self.reads_unused_data() =>
            {
                Box::pin(self.find_page_by_ids(generation.as_deref())).await?
            }
            result => result?,
        };
        if self.mmr.is_some() {
            for item in hits.iter_mut().flat_map(|hit| &mut hit.hit.item) {
                (item.vectors).retain(|vector| self.projection.has_generation(&vector.generation));
            }
        }
        Ok(SearchResult {
            hits,
            statistics,
            generation,
        })
    }

    async fn find_page(&mut self, generation: Option<&str>) -> Result<RankedHits> {
        if let (Some(mmr), Some(generation)) = (self.mmr, generation) {
            return self.find_diverse_hits(mmr, generation.to_owned()).await;
        }
        let limit = self.hit_count - self.offset;
        read_page(&mut self.source, self.offset, limit).await
    }

    /// Returns whether `find_page` reads payloads or vectors of candidates outside the page.
    fn reads_unused_data(&self) -> bool {
        let projection = &self.projection;
        (projection.payload || projection.vectors)
            && (self.offset > 0
                || self.get_candidate_count() > self.hit_count
                || self.source.has_prefetch())
    }

    /// Like `find_page`, but reads the selected data only for the hits of the page. It starts again
    /// if one of them has changed between the two reads, until the source's deadline.
    async fn find_page_by_ids(&mut self, generation: Option<&str>) -> Result<RankedHits> {
        self.source.context.pin_views();
        loop {
            self.source.projection = Projection::default();
            let mut page = self.find_page(generation).await?;
            self.source.projection = self.projection.clone();
            if self
                .source
                .reload_hits(page.hits.iter_mut().collect())
                .await?
            {
                return Ok(page);
            }
        }
    }

    /// Returns groups of hits. Each round of reads after the first counts against the rate limit of
    /// `caller`.
    pub async fn execute_grouped(
        mut self,
        caller: &Caller,
        grouping: Grouping,
    ) -> Result<GroupsResult> {
        if self.mmr.is_some()
            || self.offset > 0
            || self.source.cursor.is_some()
            || self.source.order.is_some()
        {
            return Err(Error::invalid_argument(
                "a grouped query takes neither mmr nor offset nor search_after nor order_by",
            ));
        }
        self.start_request(Instant::now());
        // Rounds raise the limits of the prefetches.
        let query = (self.source.has_prefetch()).then(|| self.source.query.clone());
        loop {
            match self.find_groups(caller, &grouping).await {
                Err(error) => self.source.context.prepare_retry(error)?,
                result => {
                    self.source.context.release_views();
                    return result;
                }
            }
            if let Some(query) = &query {
                self.source.query.clone_from(query);
            }
        }
    }

    async fn find_groups(&mut self, caller: &Caller, grouping: &Grouping) -> Result<GroupsResult> {
        let generation = self.prepare_source().await?;
        let query = (self.source.has_prefetch() && self.reads_unused_data())
            .then(|| self.source.query.clone())
            .flatten();
        let result = (grouping.clone().collect_groups(caller, &mut self.source)).await;
        let groups = match (result, query) {
            (Err(error), Some(query)) if error.code() == ErrorCode::InvalidArgument => {
                Box::pin(self.find_groups_by_ids(caller, grouping, query)).await?
            }
            (result, _) => result?,
        };
        Ok(GroupsResult { groups, generation })
    }

    /// Like `find_page_by_ids`, for the groups of `query`.
    async fn find_groups_by_ids(
        &mut self,
        caller: &Caller,
        grouping: &Grouping,
        query: Query,
    ) -> Result<Vec<Group>> {
        loop {
            self.source.query = Some(query.clone());
            self.source.projection = Projection::default();
            let mut groups = (grouping.clone().collect_groups(caller, &mut self.source)).await?;
            self.source.projection = self.projection.clone();
            let hits = Vec::from_iter(groups.iter_mut().flat_map(|group| &mut group.hits));
            if self.source.reload_hits(hits).await? {
                return Ok(groups);
            }
        }
    }

    /// Starts an attempt. It gives the source the stored vectors, and returns the generation of its
    /// dense vectors.
    async fn prepare_source(&mut self) -> Result<Option<String>> {
        let source = &mut self.source;
        source.projection = self.projection.clone();
        source.excluded_ids.clear();
        if source.tenants.len() > 1 || self.stored_vectors.iter().any(StoredVector::has_item) {
            source.context.pin_views();
        }
        check_vector_names(&source.get_schema_session()?, &self.projection).await?;
        for vector in &self.stored_vectors {
            Box::pin(vector.load_into(source)).await?;
        }
        if self.mmr.is_some() && source.get_vector().is_none() {
            return Err(Error::invalid_argument("query: mmr needs a dense vector"));
        }
        let vector = source.query.as_ref().and_then(Query::find_dense_vector);
        Ok(vector.map(|vector| vector.generation.clone()))
    }

    async fn find_diverse_hits(&mut self, mmr: Mmr, generation: String) -> Result<RankedHits> {
        let projection = &mut self.source.projection;
        if !projection.vectors || !projection.generations.is_empty() {
            projection.generations.push(generation.clone());
        }
        projection.vectors = true;
        let diversity = mmr.diversity.unwrap_or(DEFAULT_DIVERSITY);
        // By default, each page has its own `limit` candidates. One set that grew with the offset
        // would have another order for each page, so pages would repeat ids.
        let (candidate_offset, result_offset) = match mmr.candidates_limit {
            None => (self.offset, 0),
            Some(_) => (0, self.offset),
        };
        let candidate_count = self.get_candidate_count() - candidate_offset;
        let deadline = self.source.context.get_deadline();
        let RankedHits { hits, metric, .. } =
            read_page(&mut self.source, candidate_offset, candidate_count).await?;
        let hit_count = (self.hit_count - candidate_offset) as usize;
        let scoring = (metric.unwrap_or_default(), diversity);
        let hits = select_diverse_hits(hits, generation, scoring, hit_count, deadline).await?;
        Ok(RankedHits {
            hits: hits.into_iter().skip(result_offset as usize).collect(),
            ..RankedHits::default()
        })
    }
}
