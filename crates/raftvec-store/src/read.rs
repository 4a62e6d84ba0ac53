//! Evaluates reads on one view.

use bytes::Bytes;
use prost::Message;
use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::{
    Error, Filter, Hit, Item, ItemPage, Projection, Query, QueryResult, Result, Scroll, Vector,
};
use raftvec_index::{Neighbor, search_exact};

use crate::filter::{ItemFilter, VectorFilter};
use crate::generation::Generation;
use crate::generation::decode_vector;
use crate::item::Id;
use crate::rows::Location;
use crate::tenant::Tenant;
use crate::view::{View, check_complete, require_field};

/// Size of a response's repeated elements. The rest of a message is for its other fields.
const MAX_RESPONSE_BYTES: usize = MAX_MESSAGE_BYTES - (1 << 20);
/// Upper bound on the tags, lengths and score around one element of a response.
const ELEMENT_FRAMING_BYTES: usize = 16;
/// Size at which a scroll page ends before its limit.
const SCROLL_PAGE_BYTES: usize = 8 << 20;

/// Stops a response from growing past the message size limit.
#[derive(Default)]
pub(crate) struct ResponseSize {
    bytes: usize,
}

impl ResponseSize {
    pub fn add_element<M: Message>(&mut self, element: M) -> Result<M> {
        self.bytes += element.encoded_len() + ELEMENT_FRAMING_BYTES;
        if self.bytes > MAX_RESPONSE_BYTES {
            return Err(Error::invalid_argument(format!(
                "the response exceeds {MAX_RESPONSE_BYTES} bytes; request fewer results, or omit payloads or vectors"
            )));
        }
        Ok(element)
    }
}

impl View {
    pub fn query_items(&self, tenant_name: &str, query: &Query) -> Result<QueryResult> {
        let tenant = self.get_tenant(tenant_name);
        let vector = require_field("query vector", query.vector.as_ref())?;
        let generation_index = self.check_vector(vector)?;
        check_complete(
            &vector.generation,
            tenant.get_missing_count(generation_index),
            tenant.item_count,
        )?;
        let generation = &self.generations[generation_index];
        let values = decode_vector(vector, generation.metadata.spec.metric());

        let mut size = ResponseSize::default();
        let neighbors = self.find_neighbors(&tenant, generation, &values, query)?;
        generation.prefetch_items(&self.items, neighbors.iter().map(|neighbor| neighbor.row));
        let hits = neighbors
            .into_iter()
            .filter_map(|Neighbor { row, score }| {
                Some((generation.find_item(&self.items, row)?, score))
            })
            .map(|(location, score)| {
                let item = size.add_element(self.project_item(location, query.projection))?;
                Ok(Hit {
                    item: Some(item),
                    score,
                })
            });
        Ok(QueryResult {
            generation: vector.generation.clone(),
            metric: generation.metadata.spec.metric,
            hits: hits.collect::<Result<_>>()?,
        })
    }

    pub fn get_items(
        &self,
        locations: &[Location],
        projection: Option<Projection>,
    ) -> Result<ItemPage> {
        let mut size = ResponseSize::default();
        let items = locations
            .iter()
            .map(|&location| size.add_element(self.project_item(location, projection)));
        Ok(ItemPage {
            items: items.collect::<Result<_>>()?,
            next_id: None,
        })
    }

    pub fn scroll_items(&self, tenant_name: &str, scroll: &Scroll) -> Result<ItemPage> {
        let start_id = scroll
            .start_id
            .as_ref()
            .map_or(Ok(Id::MIN), |id| Id::from_message(Some(id)))?;
        let tenant = self.get_tenant(tenant_name);
        let filter = self.create_item_filter(&tenant, scroll.filter.as_ref())?;
        let mut page = ItemPage::default();
        let mut size = ResponseSize::default();
        for location in filter.iter_matches_from(start_id, scroll.limit as usize) {
            if page.items.len() == scroll.limit as usize || size.bytes >= SCROLL_PAGE_BYTES {
                page.next_id = Some(self.items.get_key(location).id.to_message());
                break;
            }
            page.items
                .push(size.add_element(self.project_item(location, scroll.projection))?);
        }
        Ok(page)
    }

    pub fn count_items(&self, tenant_name: &str, filter: Option<&Filter>) -> Result<u64> {
        let tenant = self.get_tenant(tenant_name);
        if filter.is_none() {
            return Ok(tenant.item_count);
        }
        Ok(self
            .create_item_filter(&tenant, filter)?
            .iter_matches()
            .count() as u64)
    }

    /// Returns whether a query that has a filter takes about a millisecond at most.
    pub fn has_bounded_cost(&self, tenant_name: &str, query: &Query) -> Result<bool> {
        let vector = require_field("query vector", query.vector.as_ref())?;
        let generation = &self.generations[self.find_generation(&vector.generation)?];
        let filter = require_field("filter", query.filter.as_ref())?;
        VectorFilter::has_bounded_cost(self, &self.get_tenant(tenant_name), generation, filter)
    }

    fn find_neighbors(
        &self,
        tenant: &Tenant,
        generation: &Generation,
        values: &[f32],
        query: &Query,
    ) -> Result<Vec<Neighbor>> {
        let k = query.k as usize;
        if query.filter.is_none() && !query.exact {
            return Ok(generation
                .index
                .search(tenant.id, values, k, generation, None));
        }
        let predicate = self.compile_filter(query.filter.as_ref())?;
        if !query.exact && !ItemFilter::has_few_ids(self, tenant, &predicate) {
            let filter = VectorFilter::new(self, tenant, generation, predicate);
            return Ok(generation
                .index
                .search(tenant.id, values, k, generation, Some(&filter)));
        }
        let filter = ItemFilter::new(self, tenant, predicate);
        let vectors = filter
            .iter_matches()
            .filter_map(|item| generation.find_vector(&self.items, item))
            .map(|vector| {
                (
                    generation.vectors.get_row_number(vector),
                    generation.get_values(vector),
                )
            });
        let metric = generation.metadata.get_index_config().metric;
        Ok(search_exact(metric, values, k, vectors))
    }

    /// Copies an item, so that a slow client keeps no segment alive.
    fn project_item(&self, location: Location, projection: Option<Projection>) -> Item {
        let projection = projection.unwrap_or_default();
        let mut item = Item {
            id: Some(self.items.get_key(location).id.to_message()),
            version: self.items.get_record(location).version,
            ..Item::default()
        };
        if projection.payload {
            item.payload = Bytes::copy_from_slice(self.items.get_payload(location));
        }
        if projection.vectors {
            item.vectors
                .extend(self.generations.iter().filter_map(|generation| {
                    let values =
                        generation.get_values(generation.find_vector(&self.items, location)?);
                    Some(Vector::new(generation.get_name(), values))
                }));
        }
        item
    }
}
