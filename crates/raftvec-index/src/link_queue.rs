//! The slots that wait to be linked.

use std::collections::{BinaryHeap, VecDeque};

#[derive(Default)]
pub(crate) struct LinkQueue {
    /// Oldest first.
    unsorted: VecDeque<u32>,
    /// Pairs of the nearest entry points and a slot. Rows that share those visit many of the
    /// same nodes, so linking them in succession saves cache misses.
    sorted: BinaryHeap<([u32; 2], u32)>,
}

impl LinkQueue {
    pub fn len(&self) -> usize {
        self.unsorted.len() + self.sorted.len()
    }

    pub fn get_unsorted_count(&self) -> usize {
        self.unsorted.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = u32> {
        self.unsorted
            .iter()
            .copied()
            .chain(self.sorted.as_slice().iter().map(|&(_, slot)| slot))
    }

    pub fn push_unsorted(&mut self, slot: u32) {
        self.unsorted.push_back(slot);
    }

    pub fn push_sorted(&mut self, slot: u32, entry_points: [u32; 2]) {
        self.sorted.push((entry_points, slot));
    }

    pub fn pop_unsorted(&mut self) -> Option<u32> {
        self.unsorted.pop_front()
    }

    /// Returns the next slot to link. Releases the queue's memory if there is none.
    pub fn pop_next(&mut self) -> Option<u32> {
        let slot = self
            .sorted
            .pop()
            .map(|(_, slot)| slot)
            .or_else(|| self.pop_unsorted());
        if slot.is_none() {
            *self = Self::default();
        }
        slot
    }

    pub fn retain(&mut self, keeps: impl Fn(u32) -> bool) {
        self.unsorted.retain(|&slot| keeps(slot));
        self.sorted.retain(|&(_, slot)| keeps(slot));
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.unsorted.capacity() + 3 * self.sorted.capacity()) * size_of::<u32>()
    }
}
