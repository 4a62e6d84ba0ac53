//! The interface between a search and the caller's payload indexes.
//!
//! Those indexes address rows by slot, so a search tests a node without finding its row, and scans
//! the codes of the matches without a map from rows to slots.

use std::ops::Range;
use std::sync::Arc;

use crate::block_bitmap::{BlockBitmap, SLOTS_PER_BLOCK};
use crate::table::Table;

/// A predicate that results must satisfy. It is called only on live rows.
pub type RowFilter<'a> = &'a dyn SearchFilter;

/// A predicate that results must satisfy. A function of the row number is one.
pub trait SearchFilter {
    /// Returns whether a live row matches.
    fn matches_row(&self, row: u64) -> bool;

    /// Returns a faster form of the predicate for the table that consists of `blocks`.
    fn bind_table(&self, _blocks: Vec<SlotBlock>) -> Option<Box<dyn SlotFilter + '_>> {
        None
    }
}

impl<F: Fn(u64) -> bool> SearchFilter for F {
    fn matches_row(&self, row: u64) -> bool {
        self(row)
    }
}

/// What payload indexes know about a predicate on the live rows of one table.
pub trait SlotFilter {
    /// Returns `None` if only [`SearchFilter::matches_row`] can decide.
    fn test_slot(&self, slot: u32) -> Option<bool>;

    /// Starts loading what [`Self::test_slot`] reads.
    fn prefetch_slot(&self, _slot: u32) {}

    /// Estimates the number of slots for which [`Self::test_slot`] is not false.
    fn estimate_candidate_count(&self) -> f32;

    /// Sets `bitmap` to those of these slots that are in a block and that indexes cover.
    fn select_indexed_slots(&self, block_index: usize, bitmap: &mut BlockBitmap);

    /// Lists the others in ascending order.
    fn list_unindexed_slots(&self) -> Vec<u32>;

    /// Returns whether every live row of [`Self::select_indexed_slots`] matches.
    fn is_exact(&self) -> bool {
        false
    }
}

/// Consecutive slots of one table.
pub struct SlotBlock {
    table: Arc<Table>,
    slots: Range<u32>,
    reuse_count: u64,
}

impl SlotBlock {
    /// Every row that was appended before this call is in a block, and counted if it reused a slot.
    pub(crate) fn split_table(table: &Arc<Table>) -> Vec<Self> {
        let (slot_count, reuse_log) = (
            table.state.get_counters().slot_count,
            table.reuse_log.read(),
        );
        let first_slots = (0..slot_count).step_by(SLOTS_PER_BLOCK as usize);
        Vec::from_iter(first_slots.map(|first_slot| Self {
            table: table.clone(),
            slots: first_slot..slot_count.min(first_slot + SLOTS_PER_BLOCK),
            reuse_count: reuse_log.get_reuse_count(first_slot),
        }))
    }

    /// Returns a number that no other table of the index has had.
    pub fn get_table_id(&self) -> u64 {
        self.table.id
    }

    /// Returns the slots, of which there is at least one. The last block of a table grows.
    pub fn get_slots(&self) -> Range<u32> {
        self.slots.clone()
    }

    /// Returns the row that is now at `offset`, unless no search can return it.
    pub fn get_row(&self, offset: u16) -> Option<u64> {
        let (slots, slot) = (&self.table.slots, self.slots.start + u32::from(offset));
        slots
            .get_state(slot)
            .is_searchable()
            .then(|| slots.get_row(slot))
    }

    /// Like [`Self::get_row`], but also returns a removed row until its slot is free. That is not
    /// before the end of every capture in which the row is live.
    pub fn get_assigned_row(&self, offset: u16) -> Option<u64> {
        let (slots, slot) = (&self.table.slots, self.slots.start + u32::from(offset));
        (slots.get_state(slot) != crate::slots::SlotState::Free).then(|| slots.get_row(slot))
    }

    /// Returns how often a slot had received another row when the block was listed.
    pub fn get_reuse_count(&self) -> u64 {
        self.reuse_count
    }

    /// Lists the offsets that received another row since the reuse count was `earlier_count`. They
    /// may repeat, and include later changes. Returns `None` if there were too many to remember.
    pub fn list_reused_offsets(&self, earlier_count: u64) -> Option<Vec<u16>> {
        if earlier_count == self.reuse_count {
            return Some(Vec::new());
        }
        self.table
            .reuse_log
            .read()
            .list_offsets(self.slots.start, earlier_count)
    }
}
