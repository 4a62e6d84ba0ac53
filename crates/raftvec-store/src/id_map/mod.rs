//! Finds the live row of an item by its key.

mod partition;

use std::hash::{BuildHasher, RandomState};

use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::partition::{Entry, KEY_HASH_BITS, Partition, ROW_NUMBER_MODULUS};
use crate::item::{Id, ItemRecord, ItemTable, Key};
use crate::prefetch::prefetch_element;
use crate::rows::{Location, TableSegment};

/// Partitions are built in parallel, and each grows on its own, so a resize is a short pause.
const PARTITION_COUNT: usize = 256;
/// Segments whose entries a restore buffers at a time. New memory is the main cost of a restore.
const BUFFERED_SEGMENT_COUNT: usize = 8;
const KEY_PREFETCH_DISTANCE: usize = 16;
/// A map of this many rows is built in about a millisecond.
const MAX_REBUILT_ROW_COUNT: usize = 1 << 16;

/// Returns the mean size of a partition plus three standard deviations.
fn estimate_partition_size(row_count: usize) -> usize {
    let mean = row_count / PARTITION_COUNT;
    mean + 3 * mean.isqrt()
}

/// Has one entry for each live row of the item table, and ignores entries of dead rows. Its random
/// seed does not affect the shard's state.
pub(crate) struct IdMap {
    seed: u64,
    partitions: Vec<Partition>,
    /// The partition that the next step of a cleanup visits.
    cleanup_index: usize,
    remaining_cleanup_count: usize,
}

impl IdMap {
    pub fn new() -> Self {
        Self {
            seed: RandomState::new().hash_one(()),
            partitions: vec![Partition::with_capacity(0); PARTITION_COUNT],
            cleanup_index: 0,
            remaining_cleanup_count: 0,
        }
    }

    pub fn from_items(items: &ItemTable) -> Self {
        let mut map = Self::new();
        let capacity = items.live.row_count / PARTITION_COUNT;
        let partitions = map.partitions.par_iter_mut();
        partitions.for_each(|partition| *partition = Partition::with_capacity(capacity));
        for segments in items.segments.chunks(BUFFERED_SEGMENT_COUNT) {
            let entries_by_segment: Vec<_> = segments
                .par_iter()
                .map(|segment| map.partition_entries(segment))
                .collect();
            let partitions = map.partitions.par_iter_mut().enumerate();
            partitions.for_each(|(partition_index, partition)| {
                for entries in entries_by_segment
                    .iter()
                    .map(|entries| &entries[partition_index])
                {
                    entries
                        .iter()
                        .for_each(|entry| partition.prefetch_home_slot(entry.get_key_hash()));
                    entries
                        .iter()
                        .for_each(|&entry| partition.insert_entry(entry));
                }
            });
        }
        map
    }

    pub fn find_item(&self, items: &ItemTable, key: Key<'_>) -> Option<Location> {
        let (partition_index, key_hash) = self.hash_key(key);
        let (_, location) = find_entry(
            &self.partitions[partition_index],
            items,
            key,
            key_hash,
            None,
        )?;
        Some(location)
    }

    /// Returns the numbers of the rows that probably have `keys`, without reading the rows.
    pub fn find_candidate_rows<'a>(&self, keys: impl Iterator<Item = Key<'a>>) -> Vec<u64> {
        let lookups = Vec::from_iter(keys.map(|key| {
            let (partition_index, key_hash) = self.hash_key(key);
            let partition = &self.partitions[partition_index];
            partition.prefetch_home_slot(key_hash);
            (partition, key_hash)
        }));
        let find_row = |(partition, key_hash): (&Partition, u32)| {
            Some(partition.iter_matches(key_hash).next()?.1)
        };
        lookups.into_iter().filter_map(find_row).collect()
    }

    /// Maps the key of the row at `location` to that row. Returns the row that had the key before.
    pub fn insert_item(&mut self, items: &ItemTable, location: Location) -> Option<Location> {
        let (key, row_number) = (items.get_key(location), items.get_row_number(location));
        let (partition_index, key_hash) = self.hash_key(key);
        let partition = &mut self.partitions[partition_index];
        let Some((index, replaced)) = find_entry(partition, items, key, key_hash, Some(location))
        else {
            partition.insert_entry(Entry::new(row_number, key_hash));
            return None;
        };
        partition.set_row_number(index, row_number);
        Some(replaced)
    }

    pub fn remove_item(&mut self, items: &ItemTable, location: Location) {
        let (partition_index, key_hash) = self.hash_key(items.get_key(location));
        let row_number = items.get_row_number(location);
        let partition = &mut self.partitions[partition_index];
        let entry = partition
            .iter_matches(key_hash)
            .find(|&(_, residue)| residue == row_number % ROW_NUMBER_MODULUS);
        if let Some((index, _)) = entry {
            partition.remove_entry(index);
        }
    }

    /// Must follow the deletion of rows without [`Self::remove_item`], to free their entries.
    pub fn start_cleanup(&mut self, items: &ItemTable) {
        self.remaining_cleanup_count = PARTITION_COUNT;
        if items.live.row_count <= MAX_REBUILT_ROW_COUNT {
            *self = Self::from_items(items);
        }
    }

    /// Frees the entries of dead rows in one partition, unless the cleanup has finished.
    pub fn continue_cleanup(&mut self, items: &ItemTable) {
        if self.remaining_cleanup_count > 0 {
            self.partitions[self.cleanup_index]
                .retain_rows(|residue| iter_live_rows(items, residue).next().is_some());
            self.cleanup_index = (self.cleanup_index + 1) % PARTITION_COUNT;
            self.remaining_cleanup_count -= 1;
        }
    }

    /// Returns the key's partition index and, from other bits, its hash within the partition.
    fn hash_key(&self, key: Key<'_>) -> (usize, u32) {
        let seed = self.seed ^ u64::from(key.tenant_id).wrapping_mul(self.seed | 1);
        let hash = match key.id {
            Id::Number(number) => xxh3_64_with_seed(&number.to_le_bytes(), seed),
            Id::Text(text) => xxh3_64_with_seed(text, seed),
        };
        (
            (hash >> 32) as usize % PARTITION_COUNT,
            hash as u32 % (1 << KEY_HASH_BITS),
        )
    }

    fn partition_entries(&self, segment: &TableSegment<ItemRecord>) -> Vec<Vec<Entry>> {
        let capacity = estimate_partition_size(segment.rows.get_row_count());
        let mut entries =
            Vec::from_iter((0..PARTITION_COUNT).map(|_| Vec::with_capacity(capacity)));
        for offset in segment.iter_live_offsets() {
            // String ids lie between the payloads, too far apart for the hardware prefetcher.
            if offset + KEY_PREFETCH_DISTANCE < segment.rows.get_row_count() {
                let data = (segment.rows).get_resident_data(offset + KEY_PREFETCH_DISTANCE);
                prefetch_element(data, 0);
            }
            let (partition_index, key_hash) = self.hash_key(segment.rows.get_key(offset));
            entries[partition_index]
                .push(Entry::new(segment.rows.row_numbers.get(offset), key_hash));
        }
        entries
    }
}

/// Returns the slot index of the entry whose row has `key`, and the location of that row.
/// `unmapped_row` is a live row that has no entry yet.
fn find_entry(
    partition: &Partition,
    items: &ItemTable,
    key: Key<'_>,
    key_hash: u32,
    unmapped_row: Option<Location>,
) -> Option<(usize, Location)> {
    partition
        .iter_matches(key_hash)
        .find_map(|(index, residue)| {
            let is_match = |&location: &Location| {
                Some(location) != unmapped_row && items.get_key(location) == key
            };
            Some((index, iter_live_rows(items, residue).find(is_match)?))
        })
}

/// Returns the live rows whose numbers have `residue`.
fn iter_live_rows(items: &ItemTable, residue: u64) -> impl Iterator<Item = Location> {
    let row_numbers = (residue..items.next_row_number).step_by(ROW_NUMBER_MODULUS as usize);
    row_numbers.filter_map(|row_number| items.find_live_row(row_number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_with_congruent_numbers_are_distinguished() {
        let (mut items, mut map) = (ItemTable::new(1), IdMap::new());
        let create_key = |number| Key {
            tenant_id: 1,
            id: Id::Number(number),
        };
        let mut locations = [None; 3];
        for number in [0, 1, 0, 2, 0] {
            let location = items.append_item(create_key(number), 1, &[], &[], None);
            let replaced = map.insert_item(&items, location);
            assert_eq!(replaced, locations[number as usize].replace(location));
            replaced.into_iter().for_each(|row| items.delete_row(row));
            items.next_row_number += ROW_NUMBER_MODULUS - 1;
        }
        for (number, expected) in (0..).zip(locations) {
            assert_eq!(map.find_item(&items, create_key(number)), expected);
            map.remove_item(&items, expected.unwrap());
            assert_eq!(map.find_item(&items, create_key(number)), None);
        }
    }
}
