//! Finds the items of a tenant that match a filter, for counts, scrolls, exact queries and writes.

use raftvec_api::Predicate;
use rayon::prelude::*;

use super::block::Space;
use super::block_filter::BlockFilter;
use super::registry::IndexedFilter;
use crate::item::{Id, Key};
use crate::rows::Location;
use crate::tenant::Tenant;
use crate::view::View;

/// Item segments mix all tenants, so only a tenant with one item in this many has them indexed.
const MAX_ITEMS_PER_TENANT_ITEM: u64 = 64;
/// The search for an id in a segment takes about as long as testing this many rows.
const ID_SEARCH_COST: usize = 16;
/// A scroll sorts up to this many candidates, instead of walking the key order to find them.
const MAX_SORTED_CANDIDATE_COUNT: f32 = 2_048.0;
/// Fewer rows are tested in about the time that it takes to wake other threads.
const MIN_PARALLEL_ROW_COUNT: f32 = 16_384.0;

pub(crate) struct ItemFilter<'a> {
    view: &'a View,
    tenant: &'a Tenant,
    predicate: Predicate,
    indexed: IndexedFilter,
}

impl<'a> ItemFilter<'a> {
    pub fn new(view: &'a View, tenant: &'a Tenant, predicate: Predicate) -> Self {
        let is_large_tenant =
            tenant.item_count * MAX_ITEMS_PER_TENANT_ITEM >= view.items.live.row_count as u64;
        let adds_fields = is_large_tenant && !Self::has_few_ids(view, tenant, &predicate);
        Self {
            indexed: IndexedFilter::new(view, tenant, &predicate, Space::Items, adds_fields),
            view,
            tenant,
            predicate,
        }
    }

    /// Returns whether searching for the ids that `predicate` requires is faster than testing the
    /// tenant's items.
    pub fn has_few_ids(view: &View, tenant: &Tenant, predicate: &Predicate) -> bool {
        predicate.find_required_ids().is_some_and(|ids| {
            ids.len() * view.items.segments.len() * ID_SEARCH_COST < tenant.item_count as usize
        })
    }

    /// Iterates over the matches in an order that may differ between replicas.
    pub fn iter_matches(&self) -> impl Iterator<Item = Location> {
        let filters = self.bind_segments().into_iter().enumerate();
        filters.flat_map(|(index, filter)| self.list_segment_matches(index, &filter))
    }

    /// Lists the matches in ascending order. It uses all cores, because later writes wait for it.
    pub fn list_sorted_matches(&self) -> Vec<Location> {
        let filters = self.bind_segments();
        let list_matches = |(index, filter)| {
            let mut matches = Vec::from_iter(self.list_segment_matches(index, filter));
            matches.sort_unstable_by_key(|location| location.offset);
            matches
        };
        if self.estimate_candidate_count(&filters) < MIN_PARALLEL_ROW_COUNT {
            return filters.iter().enumerate().flat_map(list_matches).collect();
        }
        filters
            .par_iter()
            .enumerate()
            .flat_map_iter(list_matches)
            .collect()
    }

    /// Iterates in id order over the matches from `start_id` on.
    pub fn iter_matches_from(&self, start_id: Id<'a>) -> Box<dyn Iterator<Item = Location> + '_> {
        let (items, filters) = (&self.view.items, self.bind_segments());
        if self.estimate_candidate_count(&filters) <= MAX_SORTED_CANDIDATE_COUNT
            || Self::has_few_ids(self.view, self.tenant, &self.predicate)
        {
            let filters = filters.iter().enumerate();
            let matches =
                filters.flat_map(|(index, filter)| self.list_segment_matches(index, filter));
            let mut matches = Vec::from_iter(matches.map(|item| (items.get_key(item).id, item)));
            matches.retain(|&(id, _)| id >= start_id);
            matches.sort_unstable();
            return Box::new(matches.into_iter().map(|(_, item)| item));
        }
        let filters = std::rc::Rc::<[_]>::from(filters);
        let test_item =
            move |item: Location| filters[item.segment_index].test_row(item.offset as u16);
        let is_candidate = {
            let test_item = test_item.clone();
            move |item| test_item(item) != Some(false)
        };
        let start = Key {
            tenant_id: self.tenant.id,
            id: start_id,
        };
        let candidates = items.scan_tenant_from(start, is_candidate);
        Box::new(candidates.filter(move |&item| self.resolve_test(test_item(item), item)))
    }

    fn bind_segments(&self) -> Vec<BlockFilter<'_>> {
        self.indexed
            .bind_blocks(self.view, &Space::Items.list_blocks(self.view))
    }

    fn estimate_candidate_count(&self, filters: &[BlockFilter<'_>]) -> f32 {
        let counts = filters.iter().map(BlockFilter::estimate_candidate_count);
        counts.sum::<f32>().min(self.tenant.item_count as f32)
    }

    fn resolve_test(&self, indexed_result: Option<bool>, item: Location) -> bool {
        indexed_result.unwrap_or_else(|| self.view.matches_item(&self.predicate, item))
    }

    fn list_segment_matches(
        &self,
        segment_index: usize,
        filter: &BlockFilter<'_>,
    ) -> impl Iterator<Item = Location> + use<> {
        let liveness = &self.view.items.segments[segment_index].liveness;
        let to_location = move |offset: u16| Location {
            segment_index,
            offset: offset.into(),
        };
        let mut offsets = self.list_candidates(segment_index, filter);
        offsets.retain(|&offset| {
            liveness.is_live(offset.into())
                && self.resolve_test(filter.test_row(offset), to_location(offset))
        });
        offsets.into_iter().map(to_location)
    }

    /// Lists rows of the tenant that include all matches, from the cheapest of three sources: the
    /// ids that the filter requires, the payload indexes, and the segment's key order.
    fn list_candidates(&self, segment_index: usize, filter: &BlockFilter<'_>) -> Vec<u16> {
        let (segment, tenant_id) = (
            &self.view.items.segments[segment_index].rows,
            self.tenant.id,
        );
        let index_cost = filter.estimate_visited_count().ceil() as usize;
        let list_indexed_rows = || {
            let mut offsets = filter.list_indexed_candidates();
            offsets.extend(filter.iter_unindexed_offsets());
            offsets
        };
        let retain_tenant_rows = |mut offsets: Vec<u16>| {
            offsets.retain(|&offset| segment.records[usize::from(offset)].tenant_id == tenant_id);
            offsets
        };
        if !segment.is_sealed || index_cost < ID_SEARCH_COST {
            return retain_tenant_rows(list_indexed_rows());
        }
        let tenant_offsets = segment.find_key_range(Key {
            tenant_id,
            id: Id::MIN,
        });
        match self.predicate.find_required_ids() {
            Some(ids) if ids.len() * ID_SEARCH_COST < index_cost.min(tenant_offsets.len()) => {
                let ids = ids.iter().flat_map(|id| Id::from_message(Some(id)));
                ids.flat_map(|id| segment.find_id_range(tenant_offsets, id))
                    .copied()
                    .collect()
            }
            _ if tenant_offsets.len() == segment.get_row_count() => list_indexed_rows(),
            _ if index_cost < tenant_offsets.len() => retain_tenant_rows(list_indexed_rows()),
            _ => tenant_offsets.to_vec(),
        }
    }
}
