//! The slots that searches must scan because the graph is not known to lead to them yet.

use std::sync::atomic::{AtomicU32, Ordering};

use crate::column::Column;
use crate::kernels::iter_set_bits;
use crate::sketch::SketchKernel;
use crate::slot_set::SlotSet;

/// A word of the last level covers about a million slots.
const LEVEL_COUNT: usize = 4;
const WORD_SHIFT: u32 = u32::BITS.ilog2();
/// The slots that a word of the second level covers.
const SLOTS_PER_LEAF: usize = 1 << (2 * WORD_SHIFT);
/// With more non-zero words among those, SIMD lists them faster.
const MAX_SPARSE_WORD_COUNT: u32 = 4;

/// A bitmap that is written under the table's lock and read without it. Each level after the first
/// has a bit per non-zero word of the previous one, so a listing takes time in proportion to its
/// length.
pub(crate) struct UnlinkedSet {
    levels: [Column<AtomicU32>; LEVEL_COUNT],
    slot_count: AtomicU32,
}

impl UnlinkedSet {
    pub fn new() -> Self {
        Self {
            levels: std::array::from_fn(|_| Column::new(1)),
            slot_count: AtomicU32::new(0),
        }
    }

    pub fn get_slot_count(&self) -> u32 {
        self.slot_count.load(Ordering::Relaxed)
    }

    pub fn insert(&self, slot: u32) {
        let is_new = self.update_words(slot, |word, mask| word | mask);
        self.slot_count.fetch_add(is_new.into(), Ordering::Relaxed);
    }

    /// Returns whether `slot` was a member. A reader that misses it because of this call sees all earlier
    /// changes to the graph.
    pub fn remove(&self, slot: u32) -> bool {
        let was_member = self.update_words(slot, |word, mask| word & !mask);
        self.slot_count
            .fetch_sub(was_member.into(), Ordering::Relaxed);
        was_member
    }

    /// Removes `slot` and returns true if it is in `deleted`.
    pub fn remove_if_deleted(&self, slot: u32, deleted: &SlotSet) -> bool {
        let is_deleted = deleted.contains(slot);
        if is_deleted {
            self.remove(slot);
        }
        is_deleted
    }

    /// Returns whether a word has changed.
    fn update_words(&self, slot: u32, update_word: impl Fn(u32, u32) -> u32) -> bool {
        let (mut index, mut is_changed) = (slot, false);
        for level in &self.levels {
            let mask = 1 << (index % u32::BITS);
            index >>= WORD_SHIFT;
            level.reserve(index + 1);
            let word = &level.get(index)[0];
            let old = word.load(Ordering::Relaxed);
            let new = update_word(old, mask);
            word.store(new, Ordering::Release);
            is_changed |= old != new;
            if (old == 0) == (new == 0) {
                break;
            }
        }
        is_changed
    }

    /// Lists, in ascending order, at least the slots that are members throughout the call.
    pub fn list_slots(&self) -> Vec<u32> {
        let mut slots = Vec::with_capacity(self.get_slot_count() as usize + 2 * SLOTS_PER_LEAF);
        for index in 0..self.levels[LEVEL_COUNT - 1].get_reserved_count() {
            self.append_slots(LEVEL_COUNT - 1, index, &mut slots);
        }
        slots
    }

    fn append_slots(&self, level: usize, index: u32, slots: &mut Vec<u32>) {
        let load_word =
            |level: usize, index| self.levels[level].get(index)[0].load(Ordering::Acquire);
        let (word, first_child) = (load_word(level, index), index << WORD_SHIFT);
        if level > 1 {
            for bit in iter_set_bits(word) {
                self.append_slots(level - 1, first_child | bit as u32, slots);
            }
        } else if word.count_ones() <= MAX_SPARSE_WORD_COUNT {
            for child in iter_set_bits(word).map(|bit| first_child | bit as u32) {
                let bits = iter_set_bits(load_word(0, child));
                slots.extend(bits.map(|bit| child << WORD_SHIFT | bit as u32));
            }
        } else {
            let mut words = [0; SLOTS_PER_LEAF / u64::BITS as usize];
            for bit in iter_set_bits(word) {
                words[bit / 2] |=
                    u64::from(load_word(0, first_child | bit as u32)) << (bit % 2 * 32);
            }
            SketchKernel::get_fastest().append_set_bits(&words, first_child << WORD_SHIFT, slots);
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
            let slot = rng.random_range(0..32) << rng.random_range(0..18);
            if rng.random() {
                actual.insert(slot);
                expected.insert(slot);
            } else {
                actual.remove(slot);
                expected.remove(&slot);
            }
            assert!(actual.list_slots().iter().eq(&expected));
            assert_eq!(actual.get_slot_count() as usize, expected.len());
        }
    }
}
