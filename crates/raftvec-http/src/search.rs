//! One query of Qdrant's API, as a sequence of reads and the steps that follow them.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use raftvec_api::limits::MAX_K;
use raftvec_api::{Error, ErrorCode, ItemId, Projection, Result, Vector};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::context::Context;
use crate::groups::{GroupId, Grouping};
use crate::hit_source::{HitSource, RankedHits, TenantHit};
use crate::json::filter::JsonFilter;
use crate::json::point::parse_vector;
use crate::json::record::{Record, Selection, WithPayload, WithVector};
use crate::json::{PointId, Unsupported, UnsupportedEntries, parse_json};
use crate::mmr::select_diverse_hits;
use crate::offload::run_by_size;
use crate::paging::{SearchAfter, read_page};
use crate::tenant_session::{ShardKeys, TenantSession};

const DEFAULT_LIMIT: u32 = 10;
const DEFAULT_DIVERSITY: f32 = 0.5;

/// The body of `points/query`, `points/query/groups` and the older `points/search`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
pub struct QueryBody<'a> {
    #[serde(borrow, alias = "vector")]
    query: Option<&'a RawValue>,
    using: Option<String>,
    shard_key: Option<ShardKeys>,
    filter: Option<JsonFilter>,
    params: Option<SearchParameters>,
    score_threshold: Option<f32>,
    limit: Option<NonZeroU32>,
    offset: Option<u32>,
    /// Not a field of Qdrant.
    search_after: Option<SearchAfter>,
    with_payload: WithPayload,
    #[serde(alias = "with_vectors")]
    with_vector: WithVector,
    prefetch: UnsupportedEntries,
    lookup_from: Unsupported,
    group_by: Option<String>,
    group_size: Option<NonZeroU32>,
    with_lookup: Unsupported,
}

impl QueryBody<'_> {
    /// Removes the fields that only a grouped query has.
    pub fn take_grouping(&mut self) -> Result<Grouping> {
        let key = self.group_by.take();
        let key = key.ok_or_else(|| Error::invalid_argument("group_by is missing"))?;
        let limit = self.limit.map_or(DEFAULT_LIMIT, NonZeroU32::get);
        Grouping::new(key, limit, self.group_size.take())
    }
}

/// Qdrant's other search parameters set the search effort, which raftvec calibrates by itself.
#[derive(Deserialize)]
struct SearchParameters {
    exact: Option<bool>,
}

/// `{nearest, mmr}`, or the `{name, vector}` of `points/search`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NearestQuery<'a> {
    #[serde(borrow, alias = "vector")]
    nearest: &'a RawValue,
    name: Option<String>,
    mmr: Option<Mmr>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
struct Mmr {
    diversity: Option<f32>,
    candidates_limit: Option<NonZeroU32>,
}

impl Mmr {
    fn validate(&self) -> Result<()> {
        let message = match (self.diversity, self.candidates_limit) {
            (Some(diversity), _) if !(0.0..=1.0).contains(&diversity) => {
                format!("mmr.diversity is {diversity}; it must be from 0 to 1")
            }
            (_, Some(limit)) if limit.get() as usize > MAX_K => {
                format!("mmr.candidates_limit is {limit}; the limit is {MAX_K}")
            }
            _ => return Ok(()),
        };
        Err(Error::invalid_argument(message))
    }
}

/// What the hits are near.
enum Origin {
    Vector(Vector),
    /// The stored vector of an item, which is not itself a hit.
    Item {
        id: ItemId,
        generation: String,
        model: String,
    },
}

fn parse_query(
    context: &Context,
    query: &RawValue,
    using: Option<String>,
) -> Result<(Origin, Option<Mmr>)> {
    let NearestQuery { nearest, name, mmr } = if query.get().starts_with('{') {
        parse_json(query.get().as_bytes())?
    } else {
        NearestQuery {
            nearest: query,
            name: None,
            mmr: None,
        }
    };
    mmr.iter().try_for_each(Mmr::validate)?;
    if let (Some(name), Some(using)) = (&name, &using) {
        return Err(Error::invalid_argument(format!(
            "name is {name:?} and using is {using:?}; send only one"
        )));
    }
    let generation = using.or(name).unwrap_or_default();
    let model = context.models.get_model(&generation)?.to_owned();
    let origin = if matches!(nearest.get().as_bytes(), [b'"' | b'0'..=b'9', ..]) {
        let PointId(id) = parse_json(nearest.get().as_bytes())?;
        Origin::Item {
            id,
            generation,
            model,
        }
    } else {
        Origin::Vector(parse_vector(generation, context.body.expand(nearest))?.with_model(model))
    };
    Ok((origin, mmr))
}

#[derive(Serialize)]
pub struct SearchResult {
    pub points: Vec<Record>,
    /// Absent if the request has no query.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub generation: Option<String>,
}

#[derive(Serialize)]
pub struct RecordGroup {
    id: GroupId,
    pub hits: Vec<Record>,
}

#[derive(Serialize)]
pub struct GroupsResult {
    pub groups: Vec<RecordGroup>,
    /// Absent if the request has no query.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub generation: Option<String>,
}

pub struct Search {
    source: HitSource,
    origin: Option<Origin>,
    mmr: Option<Mmr>,
    /// The limit plus the offset.
    hit_count: u32,
    offset: u32,
    selection: Selection,
}

impl Search {
    pub fn new(context: &Context, body: QueryBody) -> Result<Self> {
        if body.group_by.is_some() || body.group_size.is_some() {
            return Err(Error::invalid_argument(
                "group_by and group_size need the route points/query/groups",
            ));
        }
        let limit = body.limit.map_or(DEFAULT_LIMIT, NonZeroU32::get);
        let offset = body.offset.unwrap_or(0);
        let hit_count = limit.saturating_add(offset);
        if hit_count as usize > MAX_K {
            return Err(Error::invalid_argument(format!(
                "limit {limit} plus offset {offset} exceeds {MAX_K}"
            )));
        }
        let query = body
            .query
            .map(|query| parse_query(context, query, body.using));
        let (origin, mmr) = query
            .transpose()
            .map_err(|error| error.add_context("query"))?
            .unzip();
        if origin.is_none() && body.score_threshold.is_some() {
            return Err(Error::invalid_argument("score_threshold needs a query"));
        }
        let mmr = mmr.flatten();
        if body.search_after.is_some() && (origin.is_none() || offset > 0 || mmr.is_some()) {
            return Err(Error::invalid_argument(
                "search_after needs a query, and takes neither offset nor mmr",
            ));
        }
        let tenants = TenantSession::open_all(context, body.shard_key)?;
        let cursor = body.search_after.map(|hit| hit.into_cursor(&tenants));
        let selection = Selection::new(body.with_payload, body.with_vector, false);
        Ok(Self {
            source: HitSource {
                tenants,
                cursor: cursor.transpose()?,
                vector: None,
                filter: body.filter.map(Into::into),
                excluded_ids: Vec::new(),
                is_exact: body.params.is_some_and(|params| params.exact == Some(true)),
                score_threshold: body.score_threshold,
                projection: Projection::default(),
                deadline: None,
            },
            origin,
            mmr,
            hit_count,
            offset,
            selection,
        })
    }

    pub fn get_tenant_count(&self) -> usize {
        self.source.tenants.len()
    }

    /// Returns the number of items that the search reads from each tenant.
    pub fn get_candidate_count(&self) -> u32 {
        let candidates_limit = self.mmr.and_then(|mmr| mmr.candidates_limit);
        candidates_limit.map_or(self.hit_count, NonZeroU32::get)
    }

    /// Makes all reads of the search end at `deadline`.
    pub fn set_deadline(&mut self, deadline: Instant) {
        self.source.deadline = Some(deadline);
    }

    /// Returns the timeout of the request.
    pub fn get_timeout(&self) -> Duration {
        self.source.tenants[0].session.get_read_timeout()
    }

    /// May be called again after an error.
    pub async fn execute(&mut self) -> Result<SearchResult> {
        self.source.projection = self.selection.to_projection();
        let generation = self.prepare_source().await?;
        let deadline = Instant::now() + self.get_timeout();
        let hits = match self.find_page(generation.as_deref()).await {
            // The response may be too large. Any other invalid argument is refused again.
            Err(error)
                if error.code() == ErrorCode::InvalidArgument && self.reads_unused_data() =>
            {
                self.source.deadline.get_or_insert(deadline);
                Box::pin(self.find_page_by_ids(generation.as_deref())).await?
            }
            result => result?,
        };
        Ok(SearchResult {
            points: self.format_hits(hits.into_iter()),
            generation,
        })
    }

    async fn find_page(&mut self, generation: Option<&str>) -> Result<Vec<TenantHit>> {
        if let (Some(mmr), Some(generation)) = (self.mmr, generation) {
            return self.find_diverse_hits(mmr, generation.to_owned()).await;
        }
        let limit = self.hit_count - self.offset;
        Ok(read_page(&mut self.source, self.offset, limit).await?.hits)
    }

    /// Returns whether `find_page` reads payloads or vectors of candidates outside the page.
    fn reads_unused_data(&self) -> bool {
        let projection = self.selection.to_projection();
        (projection.payload || projection.vectors)
            && (self.offset > 0 || self.get_candidate_count() > self.hit_count)
    }

    /// Like `find_page`, but reads the selected data only for the hits of the page. It starts again
    /// if a write changes one of them between the two reads, until the source's deadline.
    async fn find_page_by_ids(&mut self, generation: Option<&str>) -> Result<Vec<TenantHit>> {
        loop {
            self.source.projection = Projection::default();
            let hits = self.find_page(generation).await?;
            self.source.projection = self.selection.to_projection();
            if let Some(hits) = self.source.reload_hits(hits).await? {
                return Ok(hits);
            }
        }
    }

    pub async fn execute_grouped(
        mut self,
        context: &Context,
        grouping: Grouping,
    ) -> Result<GroupsResult> {
        if self.mmr.is_some() || self.offset > 0 || self.source.cursor.is_some() {
            return Err(Error::invalid_argument(
                "a grouped query takes neither mmr nor offset nor search_after",
            ));
        }
        self.source.projection = self.selection.to_projection();
        let generation = self.prepare_source().await?;
        let groups = grouping.collect_groups(context, &mut self.source).await?;
        let groups = groups.into_iter().map(|group| RecordGroup {
            id: group.id,
            hits: self.format_hits(group.hits.into_iter()),
        });
        Ok(GroupsResult {
            groups: groups.collect(),
            generation,
        })
    }

    /// Gives the source its vector, and returns that vector's generation.
    async fn prepare_source(&mut self) -> Result<Option<String>> {
        let source = &mut self.source;
        if source.tenants.len() > 1 {
            source.start_timeout();
        }
        self.selection
            .check_generations(&source.get_session(0)?)
            .await?;
        if let Some(Origin::Item {
            id,
            generation,
            model,
        }) = &self.origin
        {
            source
                .use_stored_vector(id.clone(), generation.clone())
                .await?;
            source.vector = source.vector.take().map(|vector| vector.with_model(model));
        }
        if let Some(Origin::Vector(vector)) = self.origin.take() {
            source.vector = Some(vector);
        }
        Ok(source
            .vector
            .as_ref()
            .map(|vector| vector.generation.clone()))
    }

    async fn find_diverse_hits(&mut self, mmr: Mmr, generation: String) -> Result<Vec<TenantHit>> {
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
        let RankedHits { hits, metric } =
            read_page(&mut self.source, candidate_offset, candidate_count).await?;
        let hit_count = (self.hit_count - candidate_offset) as usize;
        let vector_bytes = self
            .source
            .vector
            .as_ref()
            .map_or(0, |vector| vector.values.len());
        run_by_size(hit_count * hits.len() * vector_bytes, move || {
            let hits = select_diverse_hits(
                hits,
                &generation,
                metric.unwrap_or_default(),
                diversity,
                hit_count,
            );
            Ok(hits.into_iter().skip(result_offset as usize).collect())
        })
        .await
    }

    fn format_hits(&self, hits: impl Iterator<Item = TenantHit>) -> Vec<Record> {
        hits.map(|TenantHit { tenant_index, hit }| {
            self.selection
                .format_hit(hit, &self.source.tenants[tenant_index])
        })
        .collect()
    }
}
