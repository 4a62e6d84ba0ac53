//! The slots that searches must scan because the graph is not known to lead to them yet.

use std::sync::atomic::{AtomicU32, Ordering};

use crate::column::Column;
use crate::kernels::iter_set_bits;
use crate::slot_set::SlotSet;

/// A word of the last level covers about a million slots.
const LEVEL_COUNT: usize = 4;
const WORD_SHIFT: u32 = u32::BITS.ilog2();

/// A bitmap that is written under the table's lock and read without it. Each level after the first
/// has a bit per non-zero word of the previous one, so a listing takes time in proportion to its
/// length.
pub(crate) struct UnlinkedSet([Column<AtomicU32>; LEVEL_COUNT]);

impl UnlinkedSet {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Column::new(1)))
    }

    pub fn insert(&self, slot: u32) {
        self.update_words(slot, |word, mask| word | mask);
    }

    /// A reader that misses `slot` because of this call sees all earlier changes to the graph.
    pub fn remove(&self, slot: u32) {
        self.update_words(slot, |word, mask| word & !mask);
    }

    /// Removes `slot` and returns true if it is in `deleted`.
    pub fn remove_if_deleted(&self, slot: u32, deleted: &SlotSet) -> bool {
        let is_deleted = deleted.contains(slot);
        if is_deleted {
            self.remove(slot);
        }
        is_deleted
    }

    fn update_words(&self, slot: u32, update_word: impl Fn(u32, u32) -> u32) {
        let mut index = slot;
        for level in &self.0 {
            let mask = 1 << (index % u32::BITS);
            index >>= WORD_SHIFT;
            level.reserve(index + 1);
            let word = &level.get(index)[0];
            let old = word.load(Ordering::Relaxed);
            let new = update_word(old, mask);
            word.store(new, Ordering::Release);
            if (old == 0) == (new == 0) {
                break;
            }
        }
    }

    /// Lists, in ascending order, at least the slots that are members throughout the call.
    pub fn list_slots(&self) -> Vec<u32> {
        let mut slots = Vec::new();
        for index in 0..self.0[LEVEL_COUNT - 1].get_reserved_count() {
            self.append_slots(LEVEL_COUNT - 1, index, &mut slots);
        }
        slots
    }

    fn append_slots(&self, level: usize, index: u32, slots: &mut Vec<u32>) {
        let word = self.0[level].get(index)[0].load(Ordering::Acquire);
        let children = iter_set_bits(word).map(|bit| index << WORD_SHIFT | bit as u32);
        match level {
            0 => slots.extend(children),
            _ => children.for_each(|child| self.append_slots(level - 1, child, slots)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn unlinked_set_agrees_with_a_sorted_set() {
        let (mut rng, actual) = (StdRng::seed_from_u64(1), UnlinkedSet::new());
        let mut expected = BTreeSet::new();
        for _ in 0..2000 {
            let slot = rng.random_range(0..4) << rng.random_range(0..21);
            if rng.random() {
                actual.insert(slot);
                expected.insert(slot);
            } else {
                actual.remove(slot);
                expected.remove(&slot);
            }
            assert!(actual.list_slots().iter().eq(&expected));
        }
    }
}
