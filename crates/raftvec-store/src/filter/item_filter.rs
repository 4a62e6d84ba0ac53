//! Finds the items of a tenant that match a filter, for counts, scrolls, exact queries and writes.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::rc::Rc;

use raftvec_api::Predicate;
use raftvec_index::BlockBitmap;
use raftvec_resources::Deadline;

use super::block::Space;
use super::block_filter::BlockFilter;
use super::indexed_filter::IndexedFilter;
use crate::item::{Id, ItemRecord, Key};
use crate::rows::{Location, Segment};
use crate::tenant::Tenant;
use crate::view::View;

/// Item segments mix all tenants, so only a tenant with one item in this many has them indexed.
const MAX_ITEMS_PER_TENANT_ITEM: u64 = 64;
/// The search for an id in a segment takes about as long as testing this many rows.
const ID_SEARCH_COST: usize = 16;
/// Sorting a match takes about as long as passing this many rows in key order.
const SORTED_MATCH_COST: f32 = 4.0;

/// Its results are arbitrary once the deadline has expired.
pub(crate) struct ItemFilter<'a> {
    view: &'a View,
    tenant: &'a Tenant,
    predicate: Predicate,
    indexed: IndexedFilter,
}

impl<'a> ItemFilter<'a> {
    pub fn new(
        view: &'a View,
        tenant: &'a Tenant,
        predicate: Predicate,
        deadline: &Deadline,
    ) -> Self {
        let is_large_tenant =
            tenant.item_count * MAX_ITEMS_PER_TENANT_ITEM >= view.items.live.row_count as u64;
        let adds_fields = is_large_tenant && !Self::has_few_ids(view, tenant, &predicate);
        Self {
            indexed: IndexedFilter::new(
                view,
                tenant,
                &predicate,
                Space::Items,
                adds_fields,
                deadline,
            ),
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

    /// Returns whether the ids or the indexes suggest at most `max_count` matches.
    pub fn has_few_matches(&self, max_count: u64) -> bool {
        Self::has_few_ids(self.view, self.tenant, &self.predicate)
            || self.estimate_candidate_count(&self.bind_segments()) <= max_count as f32
    }

    /// Returns a function that tests a live item of the tenant.
    pub fn create_item_test(&self) -> impl Fn(Location) -> bool {
        let filters = self.bind_segments();
        move |item| {
            let filter = &filters[item.segment_index];
            self.resolve_test(self.indexed.test_row(filter, item.offset as u16), item)
        }
    }

    /// Iterates over the matches in an order that may differ between replicas.
    pub fn iter_matches(&self) -> impl Iterator<Item = Location> {
        let filters = self.bind_segments().into_iter().enumerate();
        filters.flat_map(|(index, filter)| self.list_segment_matches(index, &filter))
    }

    pub fn count_matches(&self) -> usize {
        let count_segment = |(index, filter): (usize, &BlockFilter<'_>)| {
            let segment = &self.view.items.segments[index];
            if !filter.is_exact()
                || filter.iter_unindexed_offsets().next().is_some()
                || !self.is_only_tenant(&segment.rows)
            {
                return self.list_segment_matches(index, filter).count();
            }
            let mut bitmap = BlockBitmap::EMPTY;
            self.indexed.select_indexed_rows(filter, &mut bitmap);
            bitmap.combine_words(segment.liveness.as_dead_words(), |word, dead| word & !dead);
            bitmap.0.iter().map(|word| word.count_ones() as usize).sum()
        };
        self.bind_segments()
            .iter()
            .enumerate()
            .map(count_segment)
            .sum()
    }

    /// Lists the matches in ascending order.
    pub fn list_sorted_matches(&self) -> Vec<Location> {
        let mut matches = Vec::from_iter(self.iter_matches());
        // The stable sort merges ascending runs.
        matches.sort();
        matches
    }

    /// Iterates in id order over the matches from `start_id` on. It is planned for `limit` of them.
    pub fn iter_matches_from(
        &self,
        start_id: Id<'a>,
        limit: usize,
    ) -> Box<dyn Iterator<Item = Location> + '_> {
        let (items, filters) = (&self.view.items, self.bind_segments());
        let candidate_count = self.estimate_candidate_count(&filters);
        let rows_per_candidate = self.tenant.item_count as f32 / candidate_count.max(1.0);
        if candidate_count * SORTED_MATCH_COST
            <= (limit + filters.len()) as f32 * rows_per_candidate
            || Self::has_few_ids(self.view, self.tenant, &self.predicate)
        {
            let filters = filters.iter().enumerate();
            let matches =
                filters.flat_map(|(index, filter)| self.list_segment_matches(index, filter));
            let entries = matches.map(|item| (items.get_key(item).id, item));
            let mut heap =
                BinaryHeap::from_iter(entries.filter(|&(id, _)| id >= start_id).map(Reverse));
            return Box::new(std::iter::from_fn(move || {
                heap.pop().map(|Reverse((_, item))| item)
            }));
        }
        let filters = Rc::<[_]>::from(filters);
        let test_item = move |item: Location| {
            self.indexed
                .test_row(&filters[item.segment_index], item.offset as u16)
        };
        let is_candidate = {
            let test_item = test_item.clone();
            move |item| test_item(item) != Some(false)
        };
        let start = Key {
            tenant_id: self.tenant.id,
            id: start_id,
        };
        let candidates = items.scan_tenant_from(start, is_candidate);
        let candidates = candidates.take_while(|_| self.indexed.get_deadline().admit_work(0));
        Box::new(candidates.filter(move |&item| self.resolve_test(test_item(item), item)))
    }

    fn bind_segments(&self) -> Vec<BlockFilter<'_>> {
        self.indexed
            .bind_blocks(&Space::Items.list_blocks(self.view))
    }

    fn estimate_candidate_count(&self, filters: &[BlockFilter<'_>]) -> f32 {
        let counts = filters.iter().map(BlockFilter::estimate_candidate_count);
        counts.sum::<f32>().min(self.tenant.item_count as f32)
    }

    fn resolve_test(&self, indexed_result: Option<bool>, item: Location) -> bool {
        let deadline = self.indexed.get_deadline();
        indexed_result.unwrap_or_else(|| self.view.matches_item(&self.predicate, item, deadline))
    }

    fn list_segment_matches(
        &self,
        segment_index: usize,
        filter: &BlockFilter<'_>,
    ) -> impl Iterator<Item = Location> + use<> {
        let segment = &self.view.items.segments[segment_index];
        let to_location = move |offset: u16| Location {
            segment_index,
            offset: offset.into(),
        };
        let is_only_tenant = self.is_only_tenant(&segment.rows);
        let is_visible = |&offset: &u16| {
            segment.liveness.is_live(offset.into())
                && (is_only_tenant
                    || segment.rows.get_record(offset.into()).tenant_id == self.tenant.id)
        };
        let is_match = |&offset: &u16| {
            let indexed_result = self.indexed.test_row(filter, offset);
            indexed_result != Some(false)
                && is_visible(&offset)
                && self.resolve_test(indexed_result, to_location(offset))
        };
        let mut offsets;
        if !self
            .indexed
            .get_deadline()
            .admit_work(segment.rows.get_row_count())
        {
            offsets = Vec::new();
        } else if let Some(candidates) =
            self.select_by_key(&segment.rows, filter.estimate_candidate_count() as usize)
        {
            offsets = candidates;
            offsets.retain(is_match);
        } else {
            offsets = list_indexed_candidates(&self.indexed, filter);
            if filter.is_exact() {
                offsets.retain(is_visible);
            } else {
                offsets.retain(is_match);
            }
            offsets.extend(filter.iter_unindexed_offsets().filter(is_match));
        }
        offsets.into_iter().map(to_location)
    }

    /// Returns true only if all live rows of `segment` belong to the tenant.
    fn is_only_tenant(&self, segment: &Segment<ItemRecord>) -> bool {
        let is_own =
            |offset: &u16| segment.get_record(usize::from(*offset)).tenant_id == self.tenant.id;
        let ends = [segment.key_order.first(), segment.key_order.last()];
        self.tenant.item_count == self.view.items.live.row_count as u64
            || ends.iter().all(|end| end.is_some_and(is_own))
    }

    /// Lists the rows with the required ids or the tenant's rows, if that costs less than testing
    /// `max_cost` rows.
    fn select_by_key(&self, segment: &Segment<ItemRecord>, max_cost: usize) -> Option<Vec<u16>> {
        let required_ids = self.predicate.find_required_ids();
        if !segment.is_sealed
            || max_cost < ID_SEARCH_COST
            || required_ids.is_none() && self.is_only_tenant(segment)
        {
            return None;
        }
        let tenant_offsets = segment.find_key_range(Key {
            tenant_id: self.tenant.id,
            id: Id::MIN,
        });
        let is_cheapest =
            |ids: &&BTreeSet<_>| ids.len() * ID_SEARCH_COST < max_cost.min(tenant_offsets.len());
        let Some(ids) = required_ids.filter(is_cheapest) else {
            return (tenant_offsets.len() < max_cost).then(|| tenant_offsets.to_vec());
        };
        let ids = ids.iter().flat_map(|id| Id::from_message(Some(id)));
        let offsets = ids.flat_map(|id| segment.find_id_range(tenant_offsets, id));
        Some(offsets.copied().collect())
    }
}

fn list_indexed_candidates(indexed: &IndexedFilter, filter: &BlockFilter<'_>) -> Vec<u16> {
    let (mut bitmap, mut offsets) = (BlockBitmap::EMPTY, Vec::new());
    indexed.select_indexed_rows(filter, &mut bitmap);
    bitmap.append_offsets(0, &mut offsets);
    offsets.iter().map(|&offset| offset as u16).collect()
}
