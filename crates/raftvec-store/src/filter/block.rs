//! The runs of rows that indexes cover, and which of their rows an index is current for.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use raftvec_api::PayloadPath;
use raftvec_index::SlotBlock;
use serde::{Deserialize, Serialize};

use super::build_memory::{BuildMemory, BuildRefusal};
use super::edited_slots::EditedSlots;
use super::value_index::{ValueIndex, ValueIndexBuilder};
use crate::edit_log::EditLog;
use crate::generation::Generation;
use crate::rows::Location;
use crate::view::View;

/// An index is updated once one row in this many has changed, even if no read uses it.
const ROWS_PER_CHANGED_ROW: usize = 16;
/// An unindexed row costs a read about as much as this many indexed rows cost an update.
const UNINDEXED_ROW_COST: usize = 4;
/// Rows are located in groups, so that their cache misses overlap.
const READ_GROUP_ROW_COUNT: usize = 32;

/// A sequence of blocks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Space {
    /// The item segments of all tenants. Counts, scrolls, exact queries and writes use them.
    Items,
    /// The slots of one tenant's vector index. Queries use them.
    Slots { generation_id: u64, tenant_id: u32 },
}

impl Space {
    pub fn list_blocks(self, view: &View) -> Vec<Block<'_>> {
        let Self::Slots {
            generation_id,
            tenant_id,
        } = self
        else {
            let indexes = 0..view.items.segments.len();
            return Vec::from_iter(indexes.map(|index| Block::from_segment(view, index)));
        };
        let Some(generation) = view.find_generation_by_id(generation_id) else {
            return Vec::new();
        };
        let blocks = generation.index.list_slot_blocks(tenant_id).into_iter();
        Vec::from_iter(blocks.map(|slots| Block::from_slots(view, generation, tenant_id, slots)))
    }
}

/// Identifies a block in its space: a table id and a first slot, or zero and a first row number.
pub(super) type BlockId = (u64, u64);

/// Up to 65,536 rows as one view sees them. A row is addressed by its offset in the block.
pub(super) struct Block<'a> {
    pub id: BlockId,
    pub row_count: usize,
    pub view: &'a View,
    source: RowSource<'a>,
}

enum RowSource<'a> {
    Segment(usize),
    /// The log is absent until the tenant has an edit.
    Slots(&'a Generation, SlotBlock, Option<&'a EditLog>),
}

enum RowState {
    Live(Location),
    /// Neither the view nor a later one sees the row.
    Dead,
    /// The vector index already has a row that only later views see.
    Future,
}

impl<'a> Block<'a> {
    pub fn from_segment(view: &'a View, segment_index: usize) -> Self {
        let row_numbers = &view.items.segments[segment_index].rows.row_numbers;
        Self {
            id: (0, row_numbers.get(0)),
            row_count: row_numbers.len(),
            view,
            source: RowSource::Segment(segment_index),
        }
    }

    pub fn from_slots(
        view: &'a View,
        generation: &'a Generation,
        tenant_id: u32,
        slots: SlotBlock,
    ) -> Self {
        Self {
            id: (slots.get_table_id(), slots.get_slots().start.into()),
            row_count: slots.get_slots().len(),
            view,
            source: RowSource::Slots(generation, slots, generation.edit_logs.get(&tenant_id)),
        }
    }

    /// Returns a value from which [`Self::list_replaced_offsets`] can later tell which of the first
    /// `row_count` rows have changed.
    fn get_revision(&self, row_count: usize) -> u64 {
        match &self.source {
            &RowSource::Segment(segment_index) => self.view.items.get_row_number(Location {
                segment_index,
                offset: row_count - 1,
            }),
            RowSource::Slots(_, slots, _) => slots.get_reuse_count(),
        }
    }

    /// Lists the offsets whose rows or payloads differ from those in `rows`. Returns `None` if they are unknown.
    fn list_replaced_offsets(&self, rows: &IndexedRows) -> Option<Vec<u16>> {
        // An index omits the rows that were dead when it was built, and an earlier view may see them.
        if rows.applied_index > self.view.applied_index || rows.row_count > self.row_count {
            return None;
        }
        match &self.source {
            // Compaction only removes rows, so it moves the last indexed row if it removes any.
            RowSource::Segment(_) => {
                (self.get_revision(rows.row_count) == rows.revision).then(Vec::new)
            }
            RowSource::Slots(_, slots, log) => {
                let mut offsets = slots.list_reused_offsets(rows.revision)?;
                if let Some((edited, log)) = rows.edited_slots.as_ref().zip(*log) {
                    offsets.extend(edited.list_offsets(slots, log)?);
                }
                Some(offsets)
            }
        }
    }

    fn locate_row(&self, offset: u16) -> RowState {
        let location = match &self.source {
            &RowSource::Segment(segment_index) => {
                let offset = usize::from(offset);
                let is_live = self.view.items.segments[segment_index]
                    .liveness
                    .is_live(offset);
                is_live.then_some(Location {
                    segment_index,
                    offset,
                })
            }
            RowSource::Slots(generation, slots, _) => match slots.get_row(offset) {
                Some(row) if row >= generation.vectors.next_row_number => return RowState::Future,
                row => row.and_then(|row| generation.find_item(&self.view.items, row)),
            },
        };
        location
            .inspect(|&location| self.view.items.prefetch_payload(location))
            .map_or(RowState::Dead, RowState::Live)
    }
}

/// The state of a block when an index was built.
#[derive(Clone)]
pub(super) struct IndexedRows {
    /// Positive. Rows from this offset on are unindexed.
    pub row_count: usize,
    pub applied_index: u64,
    revision: u64,
    /// Absent for an item segment, in which an edit replaces the row.
    edited_slots: Option<Arc<EditedSlots>>,
    /// The index holds no value of a row that was dead at this log index.
    swept_index: u64,
    /// Rows whose values were too large, and pending rows.
    skipped_offsets: Vec<u16>,
    /// Rows whose state was [`RowState::Future`], or that a loaded index was not current for.
    pending_row_count: usize,
}

impl IndexedRows {
    fn new(block: &Block<'_>, row_count: usize) -> Self {
        Self {
            row_count,
            applied_index: block.view.applied_index,
            revision: block.get_revision(row_count),
            edited_slots: match &block.source {
                RowSource::Segment(_) => None,
                RowSource::Slots(_, slots, log) => {
                    Some(Arc::new(EditedSlots::new(slots, row_count, *log)))
                }
            },
            swept_index: block.view.purge.swept_index,
            skipped_offsets: Vec::new(),
            pending_row_count: 0,
        }
    }

    /// Returns whether the index may hold values that a purge has removed from `block`. It still
    /// answers reads, but is neither saved nor extended.
    pub fn has_purged_values(&self, block: &Block<'_>) -> bool {
        self.swept_index < block.view.purge.swept_index
    }

    /// Lists offsets in `block`, among them all below `row_count` that the index is not current for.
    /// Returns `None` if it is current for none.
    pub fn list_stale_offsets(&self, block: &Block<'_>) -> Option<Vec<u16>> {
        let mut offsets = block.list_replaced_offsets(self)?;
        offsets.extend(&self.skipped_offsets);
        Some(offsets)
    }
}

/// A [`ValueIndex`] and the rows that it was built from.
pub(super) struct BlockIndex {
    pub values: ValueIndex,
    pub rows: IndexedRows,
    /// What unindexed rows have cost the reads that used this index, in indexed rows of an update.
    read_cost: AtomicUsize,
}

impl BlockIndex {
    /// Indexes `path` in `block`. It parses only the rows that `previous` is not current for.
    pub fn build(
        block: &Block<'_>,
        path: &PayloadPath,
        previous: Option<&Self>,
        memory: &mut BuildMemory,
    ) -> Result<Self, BuildRefusal> {
        let previous = previous.filter(|index| !index.rows.has_purged_values(block));
        let is_current = previous.map_or_else(Vec::new, |index| index.mark_current_rows(block));
        let current_count = is_current.iter().filter(|&&flag| flag).count();
        memory.reserve_total(previous.map_or(0, |index| index.values.estimate_rebuild_bytes()))?;
        let mut builder = ValueIndexBuilder::new(previous.map(|index| &index.values));
        let mut rows = IndexedRows::new(block, block.row_count);
        let offsets = Vec::from_iter((0..=u16::MAX).take(block.row_count));
        let mut states = Vec::new();
        for group in offsets.chunks(READ_GROUP_ROW_COUNT) {
            states.extend(group.iter().map(|&offset| {
                (is_current.get(usize::from(offset)) != Some(&true))
                    .then(|| block.locate_row(offset))
            }));
            for (&offset, state) in group.iter().zip(states.drain(..)) {
                match state {
                    None => builder.copy_row(offset),
                    Some(RowState::Dead) => {}
                    Some(RowState::Future) => {
                        rows.pending_row_count += 1;
                        rows.skipped_offsets.push(offset);
                    }
                    Some(RowState::Live(location)) => {
                        let payload = &block.view.items.get_payload(location);
                        if !builder.parse_row(offset, path, payload) {
                            rows.skipped_offsets.push(offset);
                        }
                    }
                }
                memory.reserve_total(builder.estimate_peak_bytes())?;
            }
        }
        let parsed_row_count = &block.view.payload_indexes.parsed_row_count;
        parsed_row_count.fetch_add((block.row_count - current_count) as u64, Relaxed);
        Ok(Self {
            values: builder.build(block.row_count),
            rows,
            read_cost: AtomicUsize::new(0),
        })
    }

    /// `values` must be current for its rows of `block`, except at `stale_offsets`. Returns `None`
    /// if it has more rows than `block`.
    pub fn from_loaded(
        block: &Block<'_>,
        values: ValueIndex,
        stale_offsets: Vec<u16>,
    ) -> Option<Self> {
        (values.get_row_count() <= block.row_count).then(|| Self {
            rows: IndexedRows {
                pending_row_count: stale_offsets.len(),
                skipped_offsets: stale_offsets,
                ..IndexedRows::new(block, values.get_row_count())
            },
            values,
            read_cost: AtomicUsize::new(0),
        })
    }

    /// Records a read that met unindexed rows. Returns whether such reads have now cost as much as
    /// an update would, which bounds the sum of both costs at twice the optimum.
    pub fn record_read(&self, unindexed_count: usize) -> bool {
        self.read_cost
            .fetch_add(unindexed_count * UNINDEXED_ROW_COST, Relaxed);
        self.has_costly_reads()
    }

    pub fn is_update_due(&self, block: &Block<'_>) -> bool {
        if self.rows.applied_index > block.view.applied_index {
            return false;
        }
        if self.rows.has_purged_values(block) {
            return true;
        }
        block
            .list_replaced_offsets(&self.rows)
            .is_none_or(|replaced| {
                let mut changed_count = replaced.len() + block.row_count - self.rows.row_count;
                if self.rows.applied_index < block.view.applied_index {
                    changed_count += self.rows.pending_row_count;
                }
                changed_count * ROWS_PER_CHANGED_ROW > block.row_count || self.has_costly_reads()
            })
    }

    /// Returns whether the index covers no row of `block`, or may hold purged values.
    pub fn is_obsolete(&self, block: &Block<'_>) -> bool {
        self.rows.has_purged_values(block) || block.list_replaced_offsets(&self.rows).is_none()
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.values.get_memory_bytes()
            + size_of_val(&*self.rows.skipped_offsets)
            + (self.rows.edited_slots.as_deref()).map_or(0, EditedSlots::get_memory_bytes)
    }

    fn has_costly_reads(&self) -> bool {
        self.read_cost.load(Relaxed) > self.rows.row_count
    }

    /// Returns by offset whether the index is current for the row. It may omit the last rows.
    fn mark_current_rows(&self, block: &Block<'_>) -> Vec<bool> {
        let Some(stale_offsets) = self.rows.list_stale_offsets(block) else {
            return Vec::new();
        };
        let mut is_current = vec![true; self.rows.row_count];
        for offset in stale_offsets {
            if let Some(flag) = is_current.get_mut(usize::from(offset)) {
                *flag = false;
            }
        }
        is_current
    }
}
