//! A hash table from key hashes to row numbers, with linear probing.
//!
//! A lookup reads one address that the hash alone determines, so it can be prefetched. `hashbrown`
//! reads two, the second depending on the first (journal 040).

use crate::prefetch::prefetch_element;

/// A partition is resized once its entries fill this percentage of its slots.
const MAX_LOAD_PERCENT: usize = 80;
const MIN_LOAD_PERCENT: usize = 10;
/// The load after a resize.
const RESIZED_LOAD_PERCENT: usize = 60;

/// A key hash is less than 2 to this power.
pub(super) const KEY_HASH_BITS: u32 = 24;
/// An entry holds its row number modulo this, so that it fits a word.
pub(super) const ROW_NUMBER_MODULUS: u64 = 1 << (u64::BITS - 1 - KEY_HASH_BITS);

/// A zero bit, a row number's residue and a key hash. The key stays in the item table. Its hash is
/// kept so that a resize reads no row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Entry(u64);

impl Entry {
    const VACANT: Self = Self(u64::MAX);

    pub fn new(row_number: u64, key_hash: u32) -> Self {
        Self((row_number % ROW_NUMBER_MODULUS) << KEY_HASH_BITS | u64::from(key_hash))
    }

    pub fn get_key_hash(self) -> u32 {
        self.0 as u32 % (1 << KEY_HASH_BITS)
    }

    fn get_row_residue(self) -> u64 {
        self.0 >> KEY_HASH_BITS
    }

    fn is_vacant(self) -> bool {
        self == Self::VACANT
    }
}

/// Invariant: a slot is vacant, and none is between an entry's home slot and the entry.
#[derive(Clone)]
pub(super) struct Partition {
    slots: Box<[Entry]>,
    entry_count: usize,
}

impl Partition {
    pub fn with_capacity(entry_count: usize) -> Self {
        Self {
            slots: vec![Entry::VACANT; entry_count * 100 / RESIZED_LOAD_PERCENT + 1].into(),
            entry_count: 0,
        }
    }

    pub fn prefetch_home_slot(&self, key_hash: u32) {
        prefetch_element(&self.slots, self.get_home_index(key_hash));
    }

    /// Returns the slot index and the row number's residue of each entry with `key_hash`.
    pub fn iter_matches(&self, key_hash: u32) -> impl Iterator<Item = (usize, u64)> {
        self.iter_probes(key_hash)
            .take_while(|(_, entry)| !entry.is_vacant())
            .filter(move |(_, entry)| entry.get_key_hash() == key_hash)
            .map(|(index, entry)| (index, entry.get_row_residue()))
    }

    /// The slot at `index` must have an entry.
    pub fn set_row_number(&mut self, index: usize, row_number: u64) {
        self.slots[index] = Entry::new(row_number, self.slots[index].get_key_hash());
    }

    pub fn insert_entry(&mut self, entry: Entry) {
        if (self.entry_count + 1) * 100 > self.slots.len() * MAX_LOAD_PERCENT {
            self.resize(self.entry_count + 1);
        }
        let mut index = self.get_home_index(entry.get_key_hash());
        while !self.slots[index].is_vacant() {
            index = self.get_next_index(index);
        }
        self.slots[index] = entry;
        self.entry_count += 1;
    }

    /// Removes the entry at `gap_index`, and moves back the entries that were displaced past it.
    pub fn remove_entry(&mut self, mut gap_index: usize) {
        let mut index = self.get_next_index(gap_index);
        while !self.slots[index].is_vacant() {
            let home_index = self.get_home_index(self.slots[index].get_key_hash());
            // Wrapping at `usize::MAX` orders the distances as wrapping at the length does.
            if index.wrapping_sub(home_index) >= index.wrapping_sub(gap_index) {
                self.slots[gap_index] = self.slots[index];
                gap_index = index;
            }
            index = self.get_next_index(index);
        }
        self.slots[gap_index] = Entry::VACANT;
        self.entry_count -= 1;
        if self.entry_count * 100 < self.slots.len() * MIN_LOAD_PERCENT {
            self.resize(self.entry_count);
        }
    }

    pub fn retain_rows(&mut self, is_kept: impl Fn(u64) -> bool) {
        for entry in &mut self.slots {
            if !entry.is_vacant() && !is_kept(entry.get_row_residue()) {
                *entry = Entry::VACANT;
                self.entry_count -= 1;
            }
        }
        self.resize(self.entry_count);
    }

    #[cold]
    fn resize(&mut self, entry_count: usize) {
        let previous = std::mem::replace(self, Self::with_capacity(entry_count));
        for &entry in previous.slots.iter().filter(|entry| !entry.is_vacant()) {
            self.insert_entry(entry);
        }
    }

    fn iter_probes(&self, key_hash: u32) -> impl Iterator<Item = (usize, Entry)> {
        let home_index = self.get_home_index(key_hash);
        std::iter::successors(Some(home_index), |&index| Some(self.get_next_index(index)))
            .map(|index| (index, self.slots[index]))
    }

    fn get_home_index(&self, key_hash: u32) -> usize {
        ((u64::from(key_hash) * self.slots.len() as u64) >> KEY_HASH_BITS) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 < self.slots.len() {
            index + 1
        } else {
            0
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn colliding_entries_survive_removals_wraparound_and_resizes() {
        const ROW_COUNT: u64 = 90;
        // Each hash is shared by three rows, and one has the last slot as its home.
        let hash_row = |row_number: u64| {
            (u32::MAX - (row_number / 3) as u32 * (u32::MAX / 31)) >> (u32::BITS - KEY_HASH_BITS)
        };
        let find_slot = |partition: &Partition, row_number| {
            let mut matches = partition.iter_matches(hash_row(row_number));
            matches.find_map(|(index, found)| (found == row_number).then_some(index))
        };
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let (mut partition, mut expected) = (Partition::with_capacity(0), BTreeSet::new());
        for insert_probability in [0.9, 0.5, 0.0, 0.7, 0.0] {
            for _ in 0..1_000 {
                let row_number = random.random_range(0..ROW_COUNT);
                let is_insert = random.random_bool(insert_probability);
                if is_insert && expected.insert(row_number) {
                    partition.insert_entry(Entry::new(row_number, hash_row(row_number)));
                } else if !is_insert && expected.remove(&row_number) {
                    partition.remove_entry(find_slot(&partition, row_number).unwrap());
                }
                let found =
                    (0..ROW_COUNT).filter(|&number| find_slot(&partition, number).is_some());
                assert_eq!(BTreeSet::from_iter(found), expected);
            }
        }
        assert_eq!(partition.slots.len(), 1);
    }
}
