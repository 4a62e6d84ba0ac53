//! The slots that one search has visited. Unlike a bitmap of a large table, it stays in the cache.

/// Enough for a typical search.
const INITIAL_CELL_COUNT: usize = 1 << 13;
/// Keeps collisions, whose branches are unpredictable, rare.
const MIN_CELLS_PER_SLOT: usize = 3;
const VACANT: u32 = u32::MAX;

/// A hash set with linear probing.
#[derive(Default)]
pub(super) struct VisitedSet {
    /// The length is a power of two.
    cells: Vec<u32>,
    slot_count: usize,
}

impl VisitedSet {
    /// Must precede the first insertion.
    pub fn clear(&mut self) {
        self.cells.clear();
        self.cells.resize(INITIAL_CELL_COUNT, VACANT);
        self.slot_count = 0;
    }

    /// Returns whether `slot` was absent.
    pub fn insert(&mut self, slot: u32) -> bool {
        self.insert_all(std::iter::once(slot), &mut [0]) == 1
    }

    /// Inserts at most `N` `slots`. Copies the absent ones to `inserted`, and returns their number.
    #[inline(always)]
    pub fn insert_all<const N: usize>(
        &mut self,
        slots: impl Iterator<Item = u32>,
        inserted: &mut [u32; N],
    ) -> usize {
        if self.slot_count * MIN_CELLS_PER_SLOT > self.cells.len() {
            self.grow_cells();
        }
        let (cells, mut count) = (self.cells.as_mut_slice(), 0);
        for slot in slots {
            inserted[count % N] = slot;
            count += usize::from(insert_slot(cells, slot));
        }
        self.slot_count += count;
        count
    }

    #[cold]
    fn grow_cells(&mut self) {
        let mut cells = vec![VACANT; 4 * self.cells.len()];
        // Compacted without a branch, because the positions of the vacant cells are unpredictable.
        let mut count = 0;
        for index in 0..self.cells.len() {
            self.cells[count] = self.cells[index];
            count += usize::from(self.cells[index] != VACANT);
        }
        for &slot in &self.cells[..count] {
            insert_slot(&mut cells, slot);
        }
        self.cells = cells;
    }
}

#[inline(always)]
fn insert_slot(cells: &mut [u32], slot: u32) -> bool {
    let mut index = (u64::from(slot).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 36) as usize;
    loop {
        let cell = &mut cells[index & (cells.len() - 1)];
        // One branch for both outcomes, of which neither is predictable by itself.
        if u64::from(*cell ^ slot) * u64::from(*cell ^ VACANT) == 0 {
            return std::mem::replace(cell, slot) == VACANT;
        }
        index += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn visited_set_agrees_with_a_hash_set_while_it_grows() {
        let (mut rng, mut actual) = (StdRng::seed_from_u64(1), VisitedSet::default());
        for _ in 0..2 {
            let mut expected = HashSet::new();
            actual.clear();
            for _ in 0..50_000 {
                let slot = rng.random_range(0..40_000);
                assert_eq!(actual.insert(slot), expected.insert(slot), "slot={slot}");
            }
        }
    }
}
