//! The filter of a query that searches the vector index.

use std::sync::atomic::Ordering::Relaxed;

use raftvec_api::{Condition, Filter, Predicate, Result, ValueTest};
use raftvec_index::{BlockBitmap, SLOTS_PER_BLOCK, SearchFilter, SlotBlock, SlotFilter};
use raftvec_resources::Deadline;

use super::block::{Block, Space};
use super::block_filter::BlockFilter;
use super::dictionary::is_indexable;
use super::indexed_filter::IndexedFilter;
use crate::generation::Generation;
use crate::tenant::Tenant;
use crate::view::View;

/// About half a millisecond. The unit of cost is the parsing of one payload.
const MAX_BOUNDED_COST: usize = 2_048;
/// The cost of building one condition's bitmap for one block.
const BITMAP_COST: usize = 12;

pub(crate) struct VectorFilter<'a> {
    view: &'a View,
    generation: &'a Generation,
    tenant_id: u32,
    predicate: Predicate,
    indexed: IndexedFilter,
}

impl<'a> VectorFilter<'a> {
    pub fn new(
        view: &'a View,
        tenant: &Tenant,
        generation: &'a Generation,
        predicate: Predicate,
        deadline: &Deadline,
    ) -> Self {
        Self {
            indexed: IndexedFilter::new(
                view,
                tenant,
                &predicate,
                get_space(tenant, generation),
                true,
                deadline,
            ),
            view,
            generation,
            tenant_id: tenant.id,
            predicate,
        }
    }

    /// Returns whether testing all rows with `filter` takes about a millisecond at most. The search
    /// then has the same worst case as one without a filter.
    pub fn has_bounded_cost(
        view: &View,
        tenant: &Tenant,
        generation: &Generation,
        filter: &Filter,
    ) -> Result<bool> {
        let space = get_space(tenant, generation);
        let root = view.compile_filter(Some(filter))?;
        Ok(
            estimate_cost(view, space, root.get_root(), tenant.item_count as usize)
                <= MAX_BOUNDED_COST,
        )
    }
}

fn get_space(tenant: &Tenant, generation: &Generation) -> Space {
    Space::Slots {
        generation_id: generation.metadata.id,
        tenant_id: tenant.id,
    }
}

/// Estimates from earlier reads the cost of testing all `row_count` rows.
fn estimate_cost(view: &View, space: Space, condition: &Condition, row_count: usize) -> usize {
    let estimate_inner = |inner| estimate_cost(view, space, inner, row_count);
    match condition {
        Condition::And(operands) | Condition::Or(operands) => {
            operands.iter().map(estimate_inner).sum()
        }
        Condition::Not(inner) => estimate_inner(inner),
        Condition::AnyValue(path, test) if is_indexable(test) => {
            let field = view.payload_indexes.find_field(space, path);
            let block_cost = match test {
                ValueTest::In(values) | ValueTest::NotIn(values) => BITMAP_COST + values.len(),
                ValueTest::Range(_) => BITMAP_COST,
            };
            field.map_or(row_count, |field| {
                field.unindexed_count.load(Relaxed).min(row_count)
                    + block_cost * row_count.div_ceil(SLOTS_PER_BLOCK as usize)
            })
        }
        Condition::Alternatives(_)
        | Condition::AnyValue(..)
        | Condition::HasId(_)
        | Condition::InIdSlices(_)
        | Condition::AnyText(..)
        | Condition::MinShould(..)
        | Condition::Nested(..)
        | Condition::ValuesCount(..)
        | Condition::HasVector(_) => row_count,
    }
}

impl SearchFilter for VectorFilter<'_> {
    fn matches_row(&self, row: u64) -> bool {
        let (item, deadline) = (
            self.generation.find_item(&self.view.items, row),
            self.indexed.get_deadline(),
        );
        item.is_some_and(|item| self.view.matches_item(&self.predicate, item, deadline))
    }

    fn bind_table(&self, blocks: Vec<SlotBlock>) -> Option<Box<dyn SlotFilter + '_>> {
        let convert_block =
            |slots| Block::from_slots(self.view, self.generation, self.tenant_id, slots);
        let blocks = Vec::from_iter(blocks.into_iter().map(convert_block));
        Some(Box::new(TableFilter(
            self.indexed.bind_blocks(&blocks),
            &self.indexed,
        )))
    }
}

/// The filter of each block of one table.
struct TableFilter<'a>(Vec<BlockFilter<'a>>, &'a IndexedFilter);

impl SlotFilter for TableFilter<'_> {
    fn test_slot(&self, slot: u32) -> Option<bool> {
        let block = self.0.get((slot / SLOTS_PER_BLOCK) as usize)?;
        self.1.test_row(block, (slot % SLOTS_PER_BLOCK) as u16)
    }

    fn prefetch_slot(&self, slot: u32) {
        if let Some(block) = self.0.get((slot / SLOTS_PER_BLOCK) as usize) {
            block.prefetch_row((slot % SLOTS_PER_BLOCK) as u16);
        }
    }

    fn estimate_candidate_count(&self) -> f32 {
        self.0
            .iter()
            .map(BlockFilter::estimate_candidate_count)
            .sum()
    }

    fn select_indexed_slots(&self, block_index: usize, bitmap: &mut BlockBitmap) {
        self.1.select_indexed_rows(&self.0[block_index], bitmap);
    }

    fn is_exact(&self) -> bool {
        self.0.iter().all(BlockFilter::is_exact)
    }

    fn list_unindexed_slots(&self) -> Vec<u32> {
        let mut slots = Vec::new();
        for (block, first_slot) in self.0.iter().zip((0..).step_by(SLOTS_PER_BLOCK as usize)) {
            let offsets = block.iter_unindexed_offsets();
            slots.extend(offsets.map(|offset| first_slot + u32::from(offset)));
        }
        slots
    }
}
