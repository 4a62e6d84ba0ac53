//! The slots that one search has visited recently.
//!
//! A bitmap of a large table does not stay in the cache, and the collisions of a hash set are
//! unpredictable branches. This set instead forgets a slot when another one takes its cell. The
//! search then compares that slot again, and the frontier discards the second entry.

use crate::record_batch::{BATCH_LENGTH, RecordBatch};

const INITIAL_CELL_COUNT: usize = 1 << 12;
const MIN_CELLS_PER_SLOT: usize = 2;
const GROWTH_FACTOR: usize = 4;

#[derive(Default)]
pub(super) struct VisitedSet {
    /// The length is a power of two.
    cells: Vec<u32>,
    insertion_count: usize,
}

impl VisitedSet {
    /// Must precede the first insertion.
    pub fn clear(&mut self) {
        self.cells.clear();
        self.cells.resize(INITIAL_CELL_COUNT, u32::MAX);
        self.insertion_count = 0;
    }

    /// Inserts `slots`, and adds those that were absent to `batch`, which must have room for all.
    #[inline(always)]
    pub fn insert_all(&mut self, slots: impl Iterator<Item = u32>, batch: &mut RecordBatch) {
        if self.insertion_count * MIN_CELLS_PER_SLOT > self.cells.len() {
            self.grow_cells();
        }
        let (cells, mut count) = (self.cells.as_mut_slice(), batch.count);
        let index_mask = cells
            .len()
            .checked_sub(1)
            .expect("clear allocates the cells");
        for slot in slots {
            let hash = u64::from(slot).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
            let previous = std::mem::replace(&mut cells[hash as usize & index_mask], slot);
            batch.slots[count % BATCH_LENGTH] = slot;
            count += usize::from(previous != slot);
        }
        self.insertion_count += count - batch.count;
        batch.count = count;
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
        let mut is_absent = |slot| {
            batch.count = 0;
            visited.insert_all(std::iter::once(slot), &mut batch);
            batch.get_slots() == [slot]
        };
        let mut forgotten_count = 0;
        for index in 0..50_000u32 {
            assert!(is_absent(index.pow(2)), "index={index}");
            forgotten_count += usize::from(is_absent(index.saturating_sub(500).pow(2)));
        }
        assert!(forgotten_count < 2500, "forgotten_count={forgotten_count}");
    }
}
