//! Evaluates reads on one view.

use bytes::Bytes;
use prost::Message;
use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::{
    Describe, Description, Error, Filter, GenerationStatus, Hit, Item, ItemPage, PayloadIndexSpec,
    Projection, Query, QueryResult, Result, Scroll, TenantStatus, Vector,
};
use raftvec_index::{Neighbor, search_exact};

use crate::filter::{ItemFilter, VectorFilter};
use crate::generation::Generation;
use crate::generation::decode_vector;
use crate::item::Id;
use crate::rows::Location;
use crate::tenant::{Declaration, Tenant};
use crate::view::{View, check_complete, require_field};

/// Size of a response's repeated elements. The rest of a message is for its other fields.
const MAX_RESPONSE_BYTES: usize = MAX_MESSAGE_BYTES - (1 << 20);
/// Upper bound on the tags, lengths and score around one element of a response.
const ELEMENT_FRAMING_BYTES: usize = 16;
/// Size at which a scroll page ends before its limit.
const SCROLL_PAGE_BYTES: usize = 8 << 20;

/// Stops a response from growing past the message size limit.
#[derive(Default)]
struct ResponseSize {
    bytes: usize,
}

impl ResponseSize {
    fn add_element<M: Message>(&mut self, element: M) -> Result<M> {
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
    pub fn is_filtered_query_quick(&self, tenant_name: &str, query: &Query) -> Result<bool> {
        let vector = require_field("query vector", query.vector.as_ref())?;
        let generation = &self.generations[self.find_generation(&vector.generation)?];
        let filter = require_field("filter", query.filter.as_ref())?;
        VectorFilter::is_quick(self, &self.get_tenant(tenant_name), generation, filter)
    }

    /// Describes one tenant, or all if `tenant_name` is empty.
    pub fn describe_tenants(&self, tenant_name: &str, describe: &Describe) -> Result<Description> {
        // For an empty name this is the state of a future tenant, or the implicit tenant.
        let named_tenant = self.get_tenant(tenant_name);
        let mut description = Description {
            item_count: named_tenant.item_count,
            generations: self.describe_generations(&named_tenant),
            payload_indexes: Vec::from_iter(self.indexed_keys.iter().map(|(key, &field_type)| {
                PayloadIndexSpec {
                    key: key.clone(),
                    field_type,
                }
            })),
            ..Description::default()
        };
        let mut size = ResponseSize::default();
        for (name, tenant) in self.select_named_tenants(tenant_name) {
            let status = TenantStatus {
                name: name.to_owned(),
                item_count: tenant.item_count,
                generations: self.describe_generations(tenant),
            };
            if tenant_name.is_empty() {
                add_to_totals(&mut description, &status);
            }
            if let Some(declaration) = &tenant.declaration {
                add_declared_items(&mut description, declaration);
            }
            if describe.list_tenants {
                description.tenants.push(size.add_element(status)?);
            }
        }
        for (status, generation) in description.generations.iter_mut().zip(&self.generations) {
            status.unlinked_count = generation.index.get_unlinked_count();
        }
        Ok(description)
    }

    fn select_named_tenants<'a>(&'a self, tenant_name: &'a str) -> Vec<(&'a str, &'a Tenant)> {
        if tenant_name.is_empty() {
            return self
                .tenants
                .iter()
                .filter(|(name, _)| !name.is_empty())
                .collect();
        }
        Vec::from_iter(
            self.tenants
                .get(tenant_name)
                .map(|tenant| (tenant_name, tenant)),
        )
    }

    fn describe_generations(&self, tenant: &Tenant) -> Vec<GenerationStatus> {
        let generations = self.generations.iter().enumerate();
        generations
            .map(|(generation_index, generation)| GenerationStatus {
                spec: Some(generation.metadata.spec.clone()),
                active: tenant.coverages[generation_index].is_active,
                missing_count: tenant.get_missing_count(generation_index),
                unlinked_count: 0,
            })
            .collect()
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

fn add_to_totals(description: &mut Description, tenant: &TenantStatus) {
    description.item_count += tenant.item_count;
    for (total, status) in description.generations.iter_mut().zip(&tenant.generations) {
        total.active &= status.active;
        total.missing_count += status.missing_count;
    }
}

fn add_declared_items(description: &mut Description, declaration: &Declaration) {
    let shard_count = declaration.shard_indexes.len() as u64;
    for &shard_index in &declaration.shard_indexes {
        let total = description
            .declared_item_counts
            .entry(shard_index)
            .or_default();
        *total = total.saturating_add(declaration.expected_item_count.div_ceil(shard_count));
    }
}
