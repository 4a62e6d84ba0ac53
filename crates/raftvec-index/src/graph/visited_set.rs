//! The slots that one search has visited recently.
//!
//! A bitmap of a large table does not stay in the cache, and the collisions of a hash set are
//! unpredictable branches. This set instead forgets a slot when another one takes its cell. The
//! search then compares that slot again, and the frontier discards the second entry.
//!
//! A slot's *key* is one more than it, as in an [`Edge`]. A cell holds only the high bits of a key,
//! its *tag*. The tag and the cell's index together determine the key.

use std::sync::atomic::AtomicU32;

use super::{Adjacency, Edge, MAX_DEGREE};
use crate::column::MAX_SLOT_COUNT;
use crate::kernels::Kernel;
use crate::record_batch::RecordBatch;

/// The number of low bits of a key that are not in its tag.
pub(super) const TAG_SHIFT: u32 = 14;
/// A key's index is the key plus the highest `TAG_SHIFT` bits of this times its tag, which spreads
/// slots with a regular stride.
pub(super) const TAG_FACTOR: u32 = 0x9E37_79B1;
const EMPTY_CELL: u16 = u16::MAX;
const _: () = assert!(MAX_SLOT_COUNT >> TAG_SHIFT < EMPTY_CELL as u32);
const MIN_CELLS_PER_SLOT: usize = 2;
const GROWTH_FACTOR: usize = 4;

#[derive(Default)]
pub(super) struct VisitedSet {
    /// The length is a power of two, and at least `1 << TAG_SHIFT`.
    cells: Vec<u16>,
    insertion_count: usize,
}

/// A list outside a table, with the alignment of those inside.
#[repr(align(64))]
pub(super) struct AlignedList(pub [AtomicU32; MAX_DEGREE]);

impl VisitedSet {
    /// Must precede the first insertion.
    pub fn clear(&mut self) {
        self.cells.clear();
        self.cells.resize(1 << TAG_SHIFT, EMPTY_CELL);
        self.insertion_count = 0;
    }

    /// Inserts at most `BATCH_LENGTH` `slots`, and sets the slots of `batch` to the new ones.
    pub fn insert_slots(&mut self, slots: &[u32], batch: &mut RecordBatch) {
        batch.count = 0;
        for slots in slots.chunks(MAX_DEGREE) {
            let mut words = [0; MAX_DEGREE];
            for (word, &slot) in words.iter_mut().zip(slots) {
                *word = Edge::new(slot, false).0;
            }
            self.insert_copied_list(words, batch);
        }
    }

    /// Like `insert_slots`, for the targets of the lists of `owners`.
    #[inline(always)]
    pub fn insert_neighbors(
        &mut self,
        adjacency: &Adjacency,
        owners: &[u32],
        batch: &mut RecordBatch,
    ) {
        batch.count = 0;
        for &owner in owners {
            match adjacency.find_saved_list(owner) {
                Some(words) => self.insert_copied_list(words, batch),
                None => self.insert_list(adjacency.lists.get(owner), batch),
            }
        }
    }

    fn insert_copied_list(&mut self, words: [u32; MAX_DEGREE], batch: &mut RecordBatch) {
        self.insert_list(&AlignedList(words.map(AtomicU32::new)).0, batch);
    }

    #[inline(always)]
    fn insert_list(&mut self, words: &[AtomicU32], batch: &mut RecordBatch) {
        if self.insertion_count * MIN_CELLS_PER_SLOT > self.cells.len() {
            self.grow_cells();
        }
        let new_slots = &mut batch.slots[batch.count..];
        let new_count = Kernel::get_fastest().mark_targets(&mut self.cells, words, new_slots);
        self.insertion_count += new_count;
        batch.count += new_count;
    }

    /// An index gains high bits, so one copy of each old cell is at the new index of its slot.
    #[cold]
    fn grow_cells(&mut self) {
        let old_count = self.cells.len();
        for _ in 1..GROWTH_FACTOR {
            self.cells.extend_from_within(..old_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn visited_set_reports_every_new_slot_and_few_old_ones() {
        let (mut visited, mut batch) = (VisitedSet::default(), RecordBatch::default());
        visited.clear();
        let mut is_absent = |index: u32| {
            // A prime modulus below `MAX_SLOT_COUNT` keeps the squares distinct.
            let slot = index.pow(2) % 1_000_000_007;
            visited.insert_slots(&[slot], &mut batch);
            batch.get_slots() == [slot]
        };
        let mut forgotten_count = 0;
        for index in 0..50_000u32 {
            assert!(is_absent(index), "index={index}");
            forgotten_count += usize::from(is_absent(index.saturating_sub(500)));
        }
        assert!(forgotten_count < 2500, "forgotten_count={forgotten_count}");
    }

    #[test]
    fn slots_with_regular_strides_are_distinguished_and_remembered() {
        let (mut visited, mut batch) = (VisitedSet::default(), RecordBatch::default());
        for shift in 0..23 {
            let slots = Vec::from_iter((0..100).map(|index| MAX_SLOT_COUNT - 1 - (index << shift)));
            visited.clear();
            visited.insert_slots(&slots, &mut batch);
            assert_eq!(batch.get_slots(), slots, "shift={shift}");
            visited.insert_slots(&slots, &mut batch);
            assert!(batch.count < 10, "shift={shift}, count={}", batch.count);
        }
    }
}
