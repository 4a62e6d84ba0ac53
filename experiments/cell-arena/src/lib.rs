//! Memory in huge pages for the blocks of all tables.
//!
//! A search reads a few lines from each of hundreds of blocks, which in the heap is a TLB miss for each.
//! Blocks have any size, and a table's blocks grow together, so freed ranges are joined (journal 1621).

use std::collections::{BTreeMap, BTreeSet};
use std::ptr::NonNull;

use memmap2::{Advice, MmapMut, MmapRaw};
use parking_lot::Mutex;

/// A region is unmapped once it and another one are unused.
const REGION_BYTES: usize = 4 << 20;
/// Greater allocations would leave much of a region unused.
pub const MAX_ALLOCATION_BYTES: usize = REGION_BYTES / 8;

static ARENA: Mutex<Arena> = Mutex::new(Arena::new());

fn map_region(byte_count: usize) -> MmapRaw {
    let region = MmapMut::map_anon(byte_count).expect("the address space has room for a region");
    _ = region.advise(Advice::HugePage);
    region.into()
}

/// Ranges are addresses. A free range does not span regions.
struct Arena {
    /// By start.
    regions: BTreeMap<usize, MmapRaw>,
    /// The length of each free range, by its start.
    free_lengths: BTreeMap<usize, usize>,
    /// The same ranges, as length and start.
    free_ranges: BTreeSet<(usize, usize)>,
}

impl Arena {
    const fn new() -> Self {
        Self {
            regions: BTreeMap::new(),
            free_lengths: BTreeMap::new(),
            free_ranges: BTreeSet::new(),
        }
    }

    fn insert_range(&mut self, start: usize, length: usize) {
        if length > 0 {
            self.free_lengths.insert(start, length);
            self.free_ranges.insert((length, start));
        }
    }

    /// Returns the length of the free range at `start`, or 0 if there is none.
    fn remove_range(&mut self, start: usize) -> usize {
        let length = self.free_lengths.remove(&start).unwrap_or(0);
        self.free_ranges.remove(&(length, start));
        length
    }

    /// Takes the start of the shortest sufficient range. Returns `None` if there is none.
    fn allocate_range(&mut self, length: usize) -> Option<*mut u8> {
        let &(free_length, start) = self.free_ranges.range((length, 0)..).next()?;
        self.remove_range(start);
        self.insert_range(start + length, free_length - length);
        let (_, region) = self.regions.range(..=start).next_back()?;
        Some(region.as_mut_ptr().with_addr(start))
    }

    fn add_region(&mut self, region: MmapRaw) {
        self.insert_range(region.as_ptr().addr(), REGION_BYTES);
        self.regions.insert(region.as_ptr().addr(), region);
    }

    /// Returns a region that is no longer needed.
    fn free_range(&mut self, mut start: usize, length: usize) -> Option<MmapRaw> {
        let mut end = start + length;
        if !self.regions.contains_key(&end) {
            end += self.remove_range(end);
        }
        if let Some((&previous, &length)) = self.free_lengths.range(..start).next_back()
            && previous + length == start
            && !self.regions.contains_key(&start)
        {
            start -= self.remove_range(previous);
        }
        let has_unused_region = self
            .free_ranges
            .last()
            .is_some_and(|range| range.0 == REGION_BYTES);
        if end - start == REGION_BYTES && has_unused_region {
            return self.regions.remove(&start);
        }
        self.insert_range(start, end - start);
        None
    }
}

/// Initialized bytes of arbitrary content that nothing else refers to.
pub struct Allocation(NonNull<[u8]>);

// SAFETY: It owns its bytes, like a `Box<[u8]>`.
unsafe impl Send for Allocation {}
// SAFETY: Likewise.
unsafe impl Sync for Allocation {}

impl Allocation {
    /// `length` is a positive multiple of a cache line, to which the result is then aligned, and at most
    /// `MAX_ALLOCATION_BYTES`.
    pub fn new(length: usize) -> Self {
        loop {
            let start = ARENA.lock().allocate_range(length);
            if let Some(start) = start.and_then(NonNull::new) {
                return Self(NonNull::slice_from_raw_parts(start, length));
            }
            // Writes wait for the lock, so no system call is made under it.
            let region = map_region(REGION_BYTES);
            ARENA.lock().add_region(region);
        }
    }

    pub fn get_bytes(&self) -> &[u8] {
        // SAFETY: The range is in a mapped region, and is not free until `self` is dropped.
        unsafe { self.0.as_ref() }
    }

    pub fn get_bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: As in `get_bytes`, and no other allocation overlaps it.
        unsafe { self.0.as_mut() }
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        let region = ARENA.lock().free_range(self.0.addr().get(), self.0.len());
        drop(region);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn ranges_are_disjoint_and_dense_and_their_regions_are_released() {
        let (mut arena, mut rng) = (Arena::new(), SmallRng::seed_from_u64(1));
        let mut ranges = vec![(0, 0); 1000];
        // All ranges grow together, as the cells of one table do.
        for step in 0..50_000 {
            let (index, length) = (
                rng.random_range(0..1000),
                64 * (300 + step / 100 + rng.random_range(0..200)),
            );
            let start = arena.allocate_range(length).unwrap_or_else(|| {
                arena.add_region(map_region(REGION_BYTES));
                arena.allocate_range(length).unwrap()
            });
            let (old_start, old_length) =
                std::mem::replace(&mut ranges[index], (start.addr(), length));
            if old_length > 0 {
                arena.free_range(old_start, old_length);
            }
        }
        let mut sorted = ranges.clone();
        sorted.sort_unstable();
        assert!(sorted.is_sorted_by(|left, right| left.0 + left.1 <= right.0));
        let used_bytes: usize = ranges.iter().map(|range| range.1).sum();
        assert!(arena.regions.len() * REGION_BYTES < used_bytes * 5 / 4);
        for (start, length) in ranges {
            arena.free_range(start, length);
        }
        assert_eq!((arena.regions.len(), arena.free_ranges.len()), (1, 1));
    }
}
