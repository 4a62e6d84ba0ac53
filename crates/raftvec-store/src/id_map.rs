//! Finds the live row of an item by its key.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use rayon::prelude::*;

use crate::item::{ItemRecord, ItemTable, Key};
use crate::rows::{Location, TableSegment};

/// Partitions are built in parallel, and each grows on its own, so a resize is a short pause.
const PARTITION_COUNT: usize = 256;
/// Segments whose slots a restore buffers at a time. New memory is the main cost of a restore.
const BUFFERED_SEGMENT_COUNT: usize = 8;

/// The key stays in the item table. Its hash is kept so that a resize reads no row.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Slot {
    row_number: u64,
    key_hash: u32,
}

impl Slot {
    fn get_table_hash(&self) -> u64 {
        widen_hash(self.key_hash)
    }

    /// Returns the location of the slot's row if it has `key`.
    fn match_key(&self, items: &ItemTable, key: Key<'_>, key_hash: u32) -> Option<Location> {
        if self.key_hash != key_hash {
            return None;
        }
        items
            .find_live_row(self.row_number)
            .filter(|&location| items.get_key(location) == key)
    }
}

/// `HashTable` uses both the lowest and the highest bits of a hash.
fn widen_hash(key_hash: u32) -> u64 {
    u64::from(key_hash) << 32 | u64::from(key_hash)
}

/// Returns the mean size of a partition plus three standard deviations.
fn estimate_partition_size(row_count: usize) -> usize {
    let mean = row_count / PARTITION_COUNT;
    mean + 3 * mean.isqrt()
}

/// Has one slot for each live row of the item table. It is never iterated, so its random seed does
/// not affect the shard's state.
pub(crate) struct IdMap {
    hasher: DefaultHashBuilder,
    partitions: Vec<HashTable<Slot>>,
}

impl IdMap {
    pub fn new() -> Self {
        Self {
            hasher: DefaultHashBuilder::default(),
            partitions: vec![HashTable::new(); PARTITION_COUNT],
        }
    }

    pub fn from_items(items: &ItemTable) -> Self {
        let mut map = Self::new();
        let capacity = estimate_partition_size(items.live.row_count);
        for segments in items.segments.chunks(BUFFERED_SEGMENT_COUNT) {
            let slots_by_segment: Vec<_> = segments
                .par_iter()
                .map(|segment| map.partition_slots(segment))
                .collect();
            let partitions = map.partitions.par_iter_mut().enumerate();
            partitions.for_each(|(partition_index, partition)| {
                partition.reserve(
                    capacity.saturating_sub(partition.len()),
                    Slot::get_table_hash,
                );
                for slot in slots_by_segment
                    .iter()
                    .flat_map(|slots| &slots[partition_index])
                {
                    partition.insert_unique(slot.get_table_hash(), *slot, Slot::get_table_hash);
                }
            });
        }
        map
    }

    pub fn find_item(&self, items: &ItemTable, key: Key<'_>) -> Option<Location> {
        let (partition_index, key_hash) = self.hash_key(key);
        self.partitions[partition_index]
            .iter_hash(widen_hash(key_hash))
            .find_map(|slot| slot.match_key(items, key, key_hash))
    }

    /// Returns the number of a row that probably has `key`, without reading the row.
    pub fn find_candidate_row(&self, key: Key<'_>) -> Option<u64> {
        let (partition_index, key_hash) = self.hash_key(key);
        let slot = self.partitions[partition_index].find(widen_hash(key_hash), |_| true)?;
        Some(slot.row_number)
    }

    /// Maps the key of the row at `location` to that row. Returns the row that had the key before.
    pub fn insert_item(&mut self, items: &ItemTable, location: Location) -> Option<Location> {
        let key = items.get_key(location);
        let (partition_index, key_hash) = self.hash_key(key);
        let mut replaced = None;
        let has_key = |slot: &Slot| {
            replaced = slot.match_key(items, key, key_hash);
            replaced.is_some()
        };
        let entry = self.partitions[partition_index].entry(
            widen_hash(key_hash),
            has_key,
            Slot::get_table_hash,
        );
        entry.insert(Slot {
            row_number: items.get_row_number(location),
            key_hash,
        });
        replaced
    }

    pub fn remove_item(&mut self, items: &ItemTable, location: Location) {
        let (partition_index, key_hash) = self.hash_key(items.get_key(location));
        let row_number = items.get_row_number(location);
        let partition = &mut self.partitions[partition_index];
        if let Ok(entry) = partition.find_entry(widen_hash(key_hash), |slot| {
            row_number == { slot.row_number }
        }) {
            entry.remove();
        }
        if partition.len() < partition.capacity() / 8 {
            partition.shrink_to(2 * partition.len(), Slot::get_table_hash);
        }
    }

    /// Returns the key's partition index and, from other bits, its hash within the partition.
    fn hash_key(&self, key: Key<'_>) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % PARTITION_COUNT, hash as u32)
    }

    fn partition_slots(&self, segment: &TableSegment<ItemRecord>) -> Vec<Vec<Slot>> {
        let capacity = estimate_partition_size(segment.rows.get_row_count());
        let mut slots = Vec::from_iter((0..PARTITION_COUNT).map(|_| Vec::with_capacity(capacity)));
        for offset in segment.iter_live_offsets() {
            let (partition_index, key_hash) = self.hash_key(segment.rows.get_key(offset));
            slots[partition_index].push(Slot {
                row_number: segment.rows.row_numbers.get(offset),
                key_hash,
            });
        }
        slots
    }
}
