//! The indexed fields of a shard, and a read's references to those that its filter names.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use hashbrown::HashMap;
use parking_lot::{Mutex, RwLock};
use raftvec_api::{PayloadPath, Predicate};

use super::block::{Block, Space};
use super::block_filter::{BlockFilter, IndexedCondition};
use super::field::{BlockIndexes, Field};
use super::maintenance::Review;
use crate::tenant::Tenant;
use crate::view::View;

/// Fields that reads may add to a space, besides the declared ones.
const MAX_AUTOMATIC_FIELD_COUNT: usize = 16;
/// Approximate CPU time to find a row's payload and index one key of it.
const PARSE_DURATION: Duration = Duration::from_nanos(500);

/// The order in which maintenance serves fields.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// Reads are slow for lack of the index.
    Requested = 0,
    /// Waits until the vector indexes need no work.
    Background = 1,
}

/// Shared by all views of a shard.
#[derive(Default)]
pub(crate) struct PayloadIndexes {
    pub(super) fields: RwLock<HashMap<Space, Vec<Arc<Field>>>>,
    /// By [`Priority`].
    queues: [Mutex<VecDeque<Arc<Field>>>; 2],
    pub(super) last_review: Mutex<Option<Review>>,
    /// Rows that builds have parsed, once for each field.
    pub(super) parsed_row_count: AtomicU64,
    /// `parsed_row_count` at the capture of the last completed save.
    pub(super) saved_row_count: AtomicU64,
}

impl PayloadIndexes {
    /// Estimates the CPU time to repeat the builds that no snapshot holds.
    pub fn estimate_unsaved_duration(&self) -> Duration {
        let saved_count = self.saved_row_count.load(Relaxed);
        let parsed_count = self.parsed_row_count.load(Relaxed);
        PARSE_DURATION.mul_f64(parsed_count.saturating_sub(saved_count) as f64)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        let fields = self.fields.read();
        let sizes = fields
            .values()
            .flatten()
            .map(|field| field.get_memory_bytes());
        sizes.sum::<usize>() as u64
    }

    pub(super) fn find_field(&self, space: Space, path: &PayloadPath) -> Option<Arc<Field>> {
        find_by_path(self.fields.read().get(&space)?, path)
    }

    /// Adds the field unless it exists or `space` has `max_field_count` fields.
    pub(super) fn find_or_add_field(
        &self,
        space: Space,
        path: &PayloadPath,
        max_field_count: usize,
    ) -> Option<Arc<Field>> {
        self.find_field(space, path).or_else(|| {
            let mut spaces = self.fields.write();
            let fields = spaces.entry(space).or_default();
            if fields.len() < max_field_count && find_by_path(fields, path).is_none() {
                fields.push(Arc::new(Field::new(space, path.clone())));
            }
            find_by_path(fields, path)
        })
    }

    pub(super) fn schedule_field(&self, field: &Arc<Field>, priority: Priority) {
        if !field.is_scheduled[priority as usize].swap(true, SeqCst) {
            self.queues[priority as usize]
                .lock()
                .push_back(field.clone());
        }
    }

    pub(super) fn take_scheduled_field(
        &self,
        lowest_priority: Priority,
    ) -> Option<(Arc<Field>, Priority)> {
        [Priority::Requested, Priority::Background]
            .into_iter()
            .take(lowest_priority as usize + 1)
            .find_map(|priority| {
                let field = self.queues[priority as usize].lock().pop_front()?;
                field.is_scheduled[priority as usize].store(false, SeqCst);
                Some((field, priority))
            })
    }
}

fn find_by_path(fields: &[Arc<Field>], path: &PayloadPath) -> Option<Arc<Field>> {
    fields.iter().find(|field| field.path == *path).cloned()
}

/// A filter, and the indexes that its keys had in one space when the read started.
pub(super) struct IndexedFilter {
    condition: IndexedCondition,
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
    ) -> Self {
        let max_field_count =
            usize::from(adds_fields) * (view.indexed_keys.len() + MAX_AUTOMATIC_FIELD_COUNT);
        let mut fields = Vec::<(Arc<Field>, _)>::new();
        let mut resolve_path = |path: &PayloadPath| {
            fields
                .iter()
                .position(|(field, _)| field.path == *path)
                .or_else(|| {
                    let field =
                        view.payload_indexes
                            .find_or_add_field(space, path, max_field_count)?;
                    field.idle_review_count.store(0, Relaxed);
                    let indexes = field.indexes.load_full();
                    fields.push((field, indexes));
                    Some(fields.len() - 1)
                })
        };
        let condition =
            IndexedCondition::new(predicate.get_root(), view, tenant, &mut resolve_path);
        Self { condition, fields }
    }

    /// Returns the filter for each of `blocks`, and requests the indexes that are missing or stale.
    pub fn bind_blocks(&self, view: &View, blocks: &[Block<'_>]) -> Vec<BlockFilter<'_>> {
        let mut unindexed_counts = vec![0; self.fields.len()];
        let mut value_indexes = Vec::with_capacity(self.fields.len());
        let filters = Vec::from_iter(blocks.iter().map(|block| {
            let (mut indexed_count, mut stale_offsets) = (block.row_count, Vec::new());
            value_indexes.clear();
            for ((field, indexes), total) in self.fields.iter().zip(&mut unindexed_counts) {
                let index = indexes.get(&block.id);
                let usable =
                    index.and_then(|index| Some((index, index.rows.list_stale_offsets(block)?)));
                let mut unindexed_count = block.row_count;
                if let Some((index, offsets)) = &usable {
                    unindexed_count = block.row_count - index.rows.row_count + offsets.len();
                    indexed_count = indexed_count.min(index.rows.row_count);
                    stale_offsets.extend(offsets);
                }
                let index = usable.map(|(index, _)| index);
                if unindexed_count > 0
                    && index.is_none_or(|index| index.record_read(unindexed_count))
                {
                    view.payload_indexes
                        .schedule_field(field, Priority::Requested);
                }
                *total += unindexed_count;
                value_indexes.push(index.map(|index| &index.values));
            }
            BlockFilter::new(
                &self.condition,
                &value_indexes,
                stale_offsets,
                indexed_count..block.row_count,
            )
        }));
        for ((field, _), count) in self.fields.iter().zip(unindexed_counts) {
            field.unindexed_count.store(count, Relaxed);
        }
        filters
    }
}
