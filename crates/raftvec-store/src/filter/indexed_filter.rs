//! A read's references to the indexes of the keys that its filter names.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use raftvec_api::{PayloadPath, Predicate};
use raftvec_index::BlockBitmap;
use raftvec_resources::Deadline;
use smallvec::SmallVec;

use super::block::{Block, Space};
use super::block_filter::{BlockFilter, IndexedCondition};
use super::field::{BlockIndexes, Field};
use super::maintenance::is_declared_path;
use super::registry::Priority;
use crate::tenant::Tenant;
use crate::view::View;

/// Fields that reads may add to a space, besides the declared ones.
const MAX_AUTOMATIC_FIELD_COUNT: usize = 16;
/// Approximate time to test one row for one condition.
const CONDITION_TEST_NS: usize = 5;
/// Approximate time to find the codes, or the rows, of one condition in one block.
const BLOCK_CONDITION_NS: usize = 5_000;

/// A filter, and the indexes that its keys had in one space when the read started.
pub(super) struct IndexedFilter {
    condition: IndexedCondition,
    condition_count: usize,
    deadline: Deadline,
    fields: Vec<(Arc<Field>, Arc<BlockIndexes>)>,
}

impl IndexedFilter {
    /// With `adds_fields`, keys that have no index get one for later reads.
    pub fn new(
        view: &View,
        tenant: &Tenant,
        predicate: &Predicate,
        space: Space,
        adds_fields: bool,
        deadline: &Deadline,
    ) -> Self {
        let max_field_count =
            usize::from(adds_fields) * (view.indexed_keys.len() + MAX_AUTOMATIC_FIELD_COUNT);
        let mut fields = Vec::<(Arc<Field>, _)>::new();
        let mut resolve_path = |path: &PayloadPath| {
            fields
                .iter()
                .position(|(field, _)| field.path == *path)
                .or_else(|| {
                    let registry = &view.payload_indexes;
                    registry.set_expected_form(path.is_strict());
                    let field = registry
                        .find_or_add_field(space, path, max_field_count)
                        .or_else(|| {
                            is_declared_path(view, path)
                                .then(|| registry.find_or_add_field(space, path, usize::MAX))?
                        })?;
                    field.idle_seconds.store(0, Relaxed);
                    let indexes = field.indexes.load_full();
                    fields.push((field, indexes));
                    Some(fields.len() - 1)
                })
        };
        let condition =
            IndexedCondition::new(predicate.get_root(), view, tenant, &mut resolve_path);
        Self {
            condition,
            condition_count: predicate.get_condition_count(),
            deadline: deadline.clone(),
            fields,
        }
    }

    pub fn get_deadline(&self) -> &Deadline {
        &self.deadline
    }

    /// Like [`BlockFilter::test_row`], but no row matches after the deadline.
    #[inline]
    pub fn test_row(&self, filter: &BlockFilter<'_>, offset: u16) -> Option<bool> {
        if !self
            .deadline
            .admit_work(self.condition_count * CONDITION_TEST_NS)
        {
            return Some(false);
        }
        filter.test_row(offset)
    }

    /// Like [`BlockFilter::select_indexed_rows`], but no row matches after the deadline.
    pub fn select_indexed_rows(&self, filter: &BlockFilter<'_>, bitmap: &mut BlockBitmap) {
        if self
            .deadline
            .admit_work(self.condition_count * BLOCK_CONDITION_NS)
        {
            filter.select_indexed_rows(bitmap);
        } else {
            *bitmap = BlockBitmap::EMPTY;
        }
    }

    /// Returns the filter for each of `blocks`, and requests the indexes that are missing or stale.
    pub fn bind_blocks(&self, blocks: &[Block<'_>]) -> Vec<BlockFilter<'_>> {
        let mut unindexed_counts = vec![0; self.fields.len()];
        let filters = blocks
            .iter()
            .map(|block| self.bind_block(block, &mut unindexed_counts));
        let filters = Vec::from_iter(filters);
        // The counts are incomplete after the deadline.
        if self.deadline.admit_work(0) {
            for ((field, _), count) in self.fields.iter().zip(unindexed_counts) {
                field.unindexed_count.store(count, Relaxed);
            }
        }
        filters
    }

    /// Adds each field's unindexed rows in `block` to its element of `unindexed_counts`.
    fn bind_block(&self, block: &Block<'_>, unindexed_counts: &mut [usize]) -> BlockFilter<'_> {
        if !self
            .deadline
            .admit_work(self.condition_count * BLOCK_CONDITION_NS)
        {
            return BlockFilter::match_none(block.row_count);
        }
        let (mut indexed_count, mut stale_offsets) = (block.row_count, Vec::new());
        let mut value_indexes = SmallVec::<[_; 4]>::new();
        for ((field, indexes), total) in self.fields.iter().zip(unindexed_counts) {
            let (mut values, mut unindexed_count, mut is_update_due) =
                (None, block.row_count, true);
            if let Some(index) = indexes.get(&block.id)
                && let Some(offsets) = index.rows.list_stale_offsets(block)
            {
                values = Some(&index.values);
                unindexed_count = block.row_count - index.rows.row_count + offsets.len();
                is_update_due = unindexed_count > 0 && index.record_read(unindexed_count);
                indexed_count = indexed_count.min(index.rows.row_count);
                stale_offsets.extend(offsets);
            }
            if is_update_due {
                block
                    .view
                    .payload_indexes
                    .schedule_field(field, Priority::Requested);
            }
            *total += unindexed_count;
            value_indexes.push(values);
        }
        BlockFilter::new(
            &self.condition,
            &value_indexes,
            stale_offsets,
            indexed_count..block.row_count,
        )
    }
}
