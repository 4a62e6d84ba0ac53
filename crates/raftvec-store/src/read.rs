//! Evaluates reads on one view.

use std::collections::BTreeMap;

use bytes::BytesMut;
use prost::Message;
use raftvec_api::limits::{MAX_K, MAX_MESSAGE_BYTES};
use raftvec_api::{
    Error, Filter, Hit, Item, ItemId, ItemPage, Projection, Query, QueryResult, Result, Scroll,
    Vector, check_complete, require_field,
};
use raftvec_index::{
    Neighbor, ResultCount, ResultSelection, RowSource, SearchError, VectorReadError,
};
use raftvec_resources::{Deadline, Reservation, get_memory_budget};

use crate::comparison::ExampleScorer;
use crate::exact_ranking::ExactRanking;
use crate::filter::{ItemFilter, VectorFilter};
use crate::generation::Generation;
use crate::generation::decode_vector;
use crate::item::Id;
use crate::rows::Location;
use crate::tenant::Tenant;
use crate::vector_reads::{READ_BATCH_COUNT, convert_read_error};
use crate::view::View;

/// Size of a response's repeated elements. The rest of a message is for its other fields.
const MAX_RESPONSE_BYTES: usize = MAX_MESSAGE_BYTES - (1 << 20);
/// Upper bound on the tags, lengths and score around one element of a response.
const ELEMENT_FRAMING_BYTES: usize = 16;
/// Size at which a scroll page ends before its limit.
const SCROLL_PAGE_BYTES: usize = 8 << 20;
/// Leaves space for one more item. The merged page may need only the first ones.
const FILLED_PAGE_BYTES: usize = 60 << 20;
const RESERVED_STEP_BYTES: usize = 512 << 10;
/// The response is copied when it is encoded.
const MEMORY_PER_STEP_BYTES: u64 = 2 * RESERVED_STEP_BYTES as u64;
const PAYLOAD_BUFFER_BYTES: usize = 4 << 10;
static EMPTY_PROJECTION: Projection = Projection::new(false, false);

/// Fails if work of about `estimated_ns` may not start, or if earlier work has been stopped.
pub(crate) fn check_deadline(deadline: &Deadline, estimated_ns: usize) -> Result<()> {
    if deadline.admit_work(estimated_ns) {
        return Ok(());
    }
    Err(create_deadline_error())
}

pub(crate) fn create_deadline_error() -> Error {
    Error::deadline_exceeded(
        "the request was stopped at its deadline; raise its timeout, or index the keys of its filter",
    )
}

/// Stops a response from growing past the message size limit, or past the node's memory.
#[derive(Default)]
pub(crate) struct ResponseSize {
    bytes: usize,
    /// The size of the elements' structs, which exceeds the encoding of a small element.
    struct_bytes: usize,
    /// One for each [`RESERVED_STEP_BYTES`] of both sizes. The caller reserves for the whole response.
    reservations: Vec<Reservation<'static>>,
}

impl ResponseSize {
    pub fn add_element<M: Message>(&mut self, element: M) -> Result<M> {
        self.bytes += element.encoded_len() + ELEMENT_FRAMING_BYTES;
        if self.bytes > MAX_RESPONSE_BYTES {
            return Err(Error::invalid_argument(format!(
                "the response exceeds {MAX_RESPONSE_BYTES} bytes; request fewer results, or omit payloads or vectors"
            )));
        }
        self.struct_bytes += size_of::<M>();
        while self.reservations.len() < (self.bytes + self.struct_bytes) / RESERVED_STEP_BYTES {
            let reservation = get_memory_budget().reserve_response(MEMORY_PER_STEP_BYTES);
            self.reservations
                .push(reservation.map_err(|refusal| Error::overloaded(refusal.to_string()))?);
        }
        Ok(element)
    }
}

/// The rows of a generation, for a search that stops at a deadline.
struct QueryRows<'a> {
    generation: &'a Generation,
    deadline: &'a Deadline,
}

impl RowSource for QueryRows<'_> {
    fn is_live(&self, row: u64) -> bool {
        self.generation.is_live(row)
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> std::result::Result<(), VectorReadError> {
        self.generation.read_vectors(rows, visit)
    }

    fn prefetch_rows(&self, rows: &[u64]) {
        self.generation.prefetch_rows(rows);
    }

    fn is_cancelled(&self) -> bool {
        self.deadline.is_expired()
    }
}

fn get_result_metric(generation: &Generation, query: &Query) -> raftvec_api::Metric {
    match query.comparison {
        Some(_) => raftvec_api::Metric::Dot,
        None => generation.metadata.spec.metric(),
    }
}

fn convert_search_error(error: SearchError) -> Error {
    match error {
        SearchError::Cancelled => create_deadline_error(),
        // Another replica may be able to answer.
        SearchError::Unreadable(_) => Error::unavailable(error.to_string()),
    }
}

impl View {
    /// Searches without regard to prefetches, and also returns the location of each hit.
    pub fn query_items(
        &self,
        tenant_name: &str,
        query: &Query,
        deadline: &Deadline,
    ) -> Result<(QueryResult, Vec<Location>)> {
        let tenant = self.get_tenant(tenant_name);
        if let Some(vector) = &query.sparse_vector {
            return self.query_sparse_field(&tenant, query, vector, deadline);
        }
        let vector = require_field("query vector", query.vector.as_ref())?;
        let generation_index = self.check_vector(vector)?;
        check_complete(
            &vector.generation,
            tenant.get_missing_count(generation_index),
            tenant.item_count,
        )?;
        self.check_alias_active(&tenant, std::slice::from_ref(vector))?;
        let generation = &self.generations[generation_index];
        let values = decode_vector(vector, generation.metadata.spec.metric());

        let neighbors = self.find_neighbors(&tenant, generation, &values, query, deadline)?;
        let has_payloads = (query.projection.as_ref()).is_some_and(|projection| projection.payload);
        let rows = neighbors.iter().map(|neighbor| neighbor.row);
        generation.prefetch_items(&self.items, rows, has_payloads);
        let find_item =
            |&Neighbor { row, score }| Some((generation.find_item(&self.items, row)?, score));
        let mut matches = (
            Vec::with_capacity(neighbors.len()),
            Vec::with_capacity(neighbors.len()),
        );
        matches.extend(neighbors.iter().filter_map(find_item));
        let (locations, scores): (Vec<_>, Vec<_>) = matches;
        let alias_projection =
            self.limit_projection_to_alias(query.projection.as_ref(), Some(vector));
        let projection = alias_projection.as_ref().or(query.projection.as_ref());
        let items = self.project_items(&locations, projection, deadline)?;
        let hits = std::iter::zip(items, scores).map(|(item, score)| Hit {
            item: Some(item),
            score,
            ..Hit::default()
        });
        let result = QueryResult {
            generation: vector.generation.clone(),
            metric: get_result_metric(generation, query).into(),
            hits: hits.collect(),
            has_id_order: query.exact || query.search_after.is_some(),
            ..QueryResult::default()
        };
        Ok((result, locations))
    }

    /// A query that names no generation gets the vectors that it got before the rename.
    pub fn limit_projection_to_alias(
        &self,
        projection: Option<&Projection>,
        vector: Option<&Vector>,
    ) -> Option<Projection> {
        let projection = projection?;
        let is_limited = projection.vectors
            && projection.generations.is_empty()
            && vector?.generation.is_empty()
            && self.has_unnamed_alias(&self.generations[self.resolve_generation("").ok()?]);
        let fields = self.config.spec.sparse_fields.iter();
        let names = fields
            .map(|field| field.name.clone())
            .chain([String::new()]);
        is_limited.then(|| Projection {
            generations: names.collect(),
            ..projection.clone()
        })
    }

    pub fn get_items(
        &self,
        locations: &[Location],
        projection: Option<&Projection>,
        deadline: &Deadline,
    ) -> Result<ItemPage> {
        Ok(ItemPage {
            items: self.project_items(locations, projection, deadline)?,
            next_id: None,
        })
    }

    /// Returns the live items among `ids`, in their order, without the id map of the newest view.
    pub fn search_items(
        &self,
        tenant_name: &str,
        ids: &[ItemId],
        deadline: &Deadline,
    ) -> Result<Vec<Location>> {
        let tenant = self.get_tenant(tenant_name);
        let filter = self.create_item_filter(
            &tenant,
            Some(&Filter::has_id(ids.iter().cloned())),
            deadline,
        )?;
        let items = filter
            .iter_matches()
            .map(|item| (self.items.get_key(item).id.to_message(), item));
        let items = BTreeMap::from_iter(items);
        Ok(ids.iter().filter_map(|id| items.get(id).copied()).collect())
    }

    pub fn scroll_items(
        &self,
        tenant_name: &str,
        scroll: &Scroll,
        deadline: &Deadline,
    ) -> Result<ItemPage> {
        let start_id = scroll
            .start_id
            .as_ref()
            .map_or(Ok(Id::MIN), |id| Id::from_message(Some(id)))?;
        let tenant = self.get_tenant(tenant_name);
        let filter = self.create_item_filter(&tenant, scroll.filter.as_ref(), deadline)?;
        let mut page = ItemPage::default();
        let mut size = ResponseSize::default();
        let mut buffer = BytesMut::new();
        let limit = scroll.limit as usize;
        let page_bytes = match scroll.fills_page {
            true => FILLED_PAGE_BYTES,
            false => SCROLL_PAGE_BYTES,
        };
        let matches = filter.iter_matches_from(start_id, limit).take(limit + 1);
        for location in self.prefetch_projected_data(matches, scroll.projection.as_ref()) {
            if page.items.len() == limit || size.bytes >= page_bytes {
                page.next_id = Some(self.items.get_key(location).id.to_message());
                break;
            }
            let item =
                self.project_item(location, scroll.projection.as_ref(), &mut buffer, deadline)?;
            page.items.push(size.add_element(item)?);
        }
        Ok(page)
    }

    pub fn count_items(
        &self,
        tenant_name: &str,
        filter: Option<&Filter>,
        deadline: &Deadline,
    ) -> Result<u64> {
        let tenant = self.get_tenant(tenant_name);
        if filter.is_none() {
            return Ok(tenant.item_count);
        }
        Ok(self
            .create_item_filter(&tenant, filter, deadline)?
            .count_matches() as u64)
    }

    /// Returns whether the filter of a query costs about a millisecond at most.
    pub fn has_bounded_cost(&self, tenant_name: &str, query: &Query) -> Result<bool> {
        let vector = require_field("query vector", query.vector.as_ref())?;
        let generation = &self.generations[self.resolve_generation(&vector.generation)?];
        let filter = require_field("filter", query.filter.as_ref())?;
        VectorFilter::has_bounded_cost(self, &self.get_tenant(tenant_name), generation, filter)
    }

    fn find_neighbors(
        &self,
        tenant: &Tenant,
        generation: &Generation,
        values: &[f32],
        query: &Query,
        deadline: &Deadline,
    ) -> Result<Vec<Neighbor>> {
        let rows = QueryRows {
            generation,
            deadline,
        };
        let mut filter = None;
        if query.filter.is_some() || query.exact {
            let predicate = self.compile_filter(query.filter.as_ref())?;
            if query.exact || ItemFilter::has_few_ids(self, tenant, &predicate) {
                let filter = ItemFilter::new(self, tenant, predicate, deadline);
                return self.scan_matches(&rows, values, query, &filter);
            }
            filter = Some(VectorFilter::new(
                self, tenant, generation, predicate, deadline,
            ));
        }
        let search_index = |count: ResultCount| {
            let filter = filter.as_ref().map(|filter| filter as _);
            (generation
                .index
                .search(tenant.id, values, count, &rows, filter))
            .map_err(convert_search_error)
        };
        let k = query.k as usize;
        let selection = query.selection.unwrap_or_default();
        let score_threshold = query.score_threshold.or(selection.score_threshold);
        if query.search_after.is_none() {
            return search_index(ResultCount {
                k,
                effective_k: query.effective_k.map_or(k, |count| count as usize),
                selection: ResultSelection {
                    shard_count: selection.shard_count as usize,
                    merged_k: selection.merged_k as usize,
                    min_kept_count: selection.min_kept_count as usize,
                    tenant_count: selection.tenant_count as usize,
                    has_other_threshold: selection.has_other_threshold,
                    score_threshold,
                },
            });
        }
        // The candidates must include the earlier pages, and all rows that tie with the last hit.
        let mut candidate_count = 2 * k;
        while candidate_count <= MAX_K {
            let mut count = ResultCount::from(candidate_count);
            count.selection.score_threshold = score_threshold;
            let candidates = search_index(count)?;
            let mut ranking = self.create_ranking(generation, query)?;
            for &neighbor in &candidates {
                ranking.offer_row(neighbor, || self.find_row_id(generation, neighbor.row));
            }
            let neighbors = ranking.into_neighbors();
            let is_complete = match (candidates.get(candidate_count - 1), neighbors.get(k - 1)) {
                (None, _) => true,
                (Some(farthest), last) => last.is_some_and(|last| last.score != farthest.score),
            };
            if is_complete {
                return Ok(neighbors);
            }
            candidate_count *= 2;
        }
        let filter = self.create_item_filter(tenant, query.filter.as_ref(), deadline)?;
        self.scan_matches(&rows, values, query, &filter)
    }

    /// Compares `values` with the vector of every match.
    fn scan_matches(
        &self,
        &QueryRows {
            generation,
            deadline,
        }: &QueryRows<'_>,
        values: &[f32],
        query: &Query,
        filter: &ItemFilter<'_>,
    ) -> Result<Vec<Neighbor>> {
        let scorer = (query.comparison.as_ref())
            .map(|comparison| ExampleScorer::new(self, generation, comparison))
            .transpose()?;
        let vector_count = 1 + scorer.as_ref().map_or(0, ExampleScorer::get_example_count);
        let mut vectors = filter
            .iter_matches()
            .take_while(|_| deadline.admit_work(vector_count * generation.estimate_read_ns()))
            .filter_map(|item| generation.find_vector(&self.items, item))
            .peekable();
        let metric = generation.metadata.get_index_config().metric;
        let mut ranking = self.create_ranking(generation, query)?;
        while vectors.peek().is_some() {
            let batch = Vec::from_iter(vectors.by_ref().take(READ_BATCH_COUNT));
            generation
                .read_located_vectors(&batch, &mut |row, vector: &[f32]| {
                    let score = match &scorer {
                        Some(scorer) => scorer.compute_score(values, vector),
                        None => metric.compute_score(values, vector),
                    };
                    ranking.offer_row(Neighbor { row, score }, || {
                        self.find_row_id(generation, row)
                    });
                })
                .map_err(convert_read_error)?;
        }
        Ok(ranking.into_neighbors())
    }

    fn create_ranking<'a>(
        &self,
        generation: &Generation,
        query: &'a Query,
    ) -> Result<ExactRanking<'a>> {
        let metric = get_result_metric(generation, query);
        ExactRanking::new(metric, query.k as usize, query.search_after.as_deref())
    }

    fn find_row_id(&self, generation: &Generation, row: u64) -> Option<Id<'_>> {
        Some(
            self.items
                .get_key(generation.find_item(&self.items, row)?)
                .id,
        )
    }

    fn project_items(
        &self,
        locations: &[Location],
        projection: Option<&Projection>,
        deadline: &Deadline,
    ) -> Result<Vec<Item>> {
        let (mut size, mut buffer) = (ResponseSize::default(), BytesMut::new());
        let mut items = Vec::with_capacity(locations.len());
        for location in self.prefetch_projected_data(locations.iter().copied(), projection) {
            let item = self.project_item(location, projection, &mut buffer, deadline)?;
            items.push(size.add_element(item)?);
        }
        Ok(items)
    }

    /// Copies an item, so that a slow client keeps no segment alive. Successive payloads share
    /// allocations through `buffer`.
    pub(crate) fn project_item(
        &self,
        location: Location,
        projection: Option<&Projection>,
        buffer: &mut BytesMut,
        deadline: &Deadline,
    ) -> Result<Item> {
        let projection = projection.unwrap_or(&EMPTY_PROJECTION);
        let mut item = Item {
            id: Some(self.items.get_key(location).id.to_message()),
            version: self.items.get_record(location).version,
            ..Item::default()
        };
        if projection.payload {
            let payload = &self.items.get_payload(location);
            check_deadline(deadline, projection.estimate_selection_ns(payload.len()))?;
            let payload = projection.select_payload_for_version(payload, self.format_version);
            if buffer.capacity() < payload.len() {
                *buffer = BytesMut::with_capacity(payload.len().max(PAYLOAD_BUFFER_BYTES));
            }
            buffer.extend_from_slice(&payload);
            item.payload = buffer.split().freeze();
        }
        if projection.vectors {
            item.sparse_vectors = self.read_sparse_vectors(location, projection);
            let generations = self.generations.iter();
            let named = generations
                .clone()
                .map(|generation| (generation.get_name(), generation));
            let aliased = generations.filter(|generation| {
                projection.generations.iter().any(String::is_empty)
                    && self.has_unnamed_alias(generation)
            });
            let selected = named
                .filter(|(name, _)| projection.has_generation(name))
                .chain(aliased.map(|generation| ("", generation)));
            for (name, generation) in selected {
                if let Some(vector) = generation.find_vector(&self.items, location) {
                    check_deadline(deadline, generation.estimate_read_ns())?;
                    let values = generation.read_values(vector).map_err(convert_read_error)?;
                    item.vectors.push(Vector::new(name, &values));
                }
            }
        }
        Ok(item)
    }
}
