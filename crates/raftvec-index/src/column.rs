//! A growable array whose elements never move, so that readers need no lock.

use std::ops::Range;
use std::slice::ChunksExact;
use std::sync::atomic::{AtomicPtr, AtomicU8, AtomicU32, AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::chunk_pool::Chunk;

const FIRST_CHUNK_SLOT_COUNT: usize = 4;
/// The size of the chunks doubles after this many. The unused part of the last chunk is resident if
/// it shares a huge page, and averages 4% of the column.
const CHUNKS_PER_SIZE: usize = 8;
const SLOT_BIAS: usize = FIRST_CHUNK_SLOT_COUNT * CHUNKS_PER_SIZE;
/// Just under 2^30, which leaves two bits of a u32 for flags.
pub(crate) const MAX_SLOT_COUNT: u32 = (1 << 30) - SLOT_BIAS as u32;

/// An atomic integer.
///
/// # Safety
///
/// Every bit pattern must be a valid value, and the alignment must be at most 64.
pub(crate) unsafe trait Element: Send + Sync {}
// SAFETY: an atomic integer has the bit validity of its integer, and its size as alignment.
unsafe impl Element for AtomicU8 {}
// SAFETY: as for `AtomicU8`.
unsafe impl Element for AtomicU32 {}
// SAFETY: as for `AtomicU8`.
unsafe impl Element for AtomicU64 {}

/// Holds `stride` elements per slot, initially zero, in chunks of geometrically growing size.
pub(crate) struct Column<T> {
    stride: usize,
    /// `directory` has the chunks of the slots below this.
    reserved_count: AtomicU32,
    /// The address of each chunk.
    directory: AtomicPtr<AtomicPtr<T>>,
    allocations: Mutex<Allocations<T>>,
}

struct Allocations<T> {
    chunks: Vec<Chunk>,
    /// The last is the current one. Readers may still use the others.
    directories: Vec<Vec<AtomicPtr<T>>>,
}

impl<T> Allocations<T> {
    /// Returns the directory that includes `chunk`.
    fn add_chunk(&mut self, mut chunk: Chunk) -> &[AtomicPtr<T>] {
        let old = self.directories.last().map_or(&[][..], Vec::as_slice);
        if old.len() == self.chunks.len() {
            let addresses = old.iter().map(|address| address.load(Ordering::Relaxed));
            let mut new = Vec::from_iter(addresses.map(AtomicPtr::new));
            new.resize_with(2 * old.len() + 1, AtomicPtr::default);
            self.directories.push(new);
        }
        let directory = &self.directories[self.directories.len() - 1];
        directory[self.chunks.len()].store(chunk.as_mut_ptr().cast(), Ordering::Relaxed);
        self.chunks.push(chunk);
        directory
    }
}

/// Returns the first slot of the chunk of `slot`.
pub(crate) fn get_chunk_start(slot: u32) -> u32 {
    get_chunk_slots(locate_slot(slot).0).start
}

fn get_chunk_slots(chunk_index: usize) -> Range<u32> {
    let slot_count = FIRST_CHUNK_SLOT_COUNT << (chunk_index / CHUNKS_PER_SIZE);
    let start = (CHUNKS_PER_SIZE + chunk_index % CHUNKS_PER_SIZE) * slot_count - SLOT_BIAS;
    start as u32..(start + slot_count) as u32
}

/// Returns the index of the chunk of `slot`, and the slot's index in that chunk.
#[inline(always)]
fn locate_slot(slot: u32) -> (usize, usize) {
    let biased = slot as usize + SLOT_BIAS;
    let size_bits = biased.ilog2() - CHUNKS_PER_SIZE.ilog2();
    let size_index = (size_bits - FIRST_CHUNK_SLOT_COUNT.ilog2()) as usize;
    let chunk_index = size_index * CHUNKS_PER_SIZE + (biased >> size_bits) - CHUNKS_PER_SIZE;
    (chunk_index, biased & ((1 << size_bits) - 1))
}

impl<T: Element> Column<T> {
    pub fn new(stride: usize) -> Self {
        Self {
            stride,
            reserved_count: AtomicU32::new(0),
            directory: AtomicPtr::default(),
            allocations: Mutex::new(Allocations {
                chunks: Vec::new(),
                directories: Vec::new(),
            }),
        }
    }

    pub fn get_bytes_per_slot(&self) -> usize {
        self.stride * size_of::<T>()
    }

    /// Makes the slots below `slot_count` accessible.
    pub fn reserve(&self, slot_count: u32) {
        let is_reserved = || slot_count <= self.reserved_count.load(Ordering::Acquire);
        if is_reserved() {
            return;
        }
        let mut allocations = self.allocations.lock();
        while !is_reserved() {
            let slots = get_chunk_slots(allocations.chunks.len());
            let chunk = Chunk::new(slots.len(), self.get_bytes_per_slot());
            let directory = allocations.add_chunk(chunk).as_ptr().cast_mut();
            self.directory.store(directory, Ordering::Release);
            self.reserved_count.store(slots.end, Ordering::Release);
        }
    }

    /// Returns the elements of a reserved slot.
    #[inline(always)]
    pub fn get(&self, slot: u32) -> &[T] {
        // SAFETY: the chunk is aligned, initialized, contains this slot, and lives as long as self.
        unsafe { std::slice::from_raw_parts(self.get_address(slot), self.stride) }
    }

    #[inline(always)]
    fn get_address(&self, slot: u32) -> *const T {
        let reserved_count = self.reserved_count.load(Ordering::Acquire);
        assert!(slot < reserved_count, "slot is not reserved");
        let (chunk_index, slot_index) = locate_slot(slot);
        // SAFETY: the directory was stored before `reserved_count`, so it has an entry for this
        // chunk, and it lives as long as self.
        let chunk = unsafe { &*self.directory.load(Ordering::Acquire).add(chunk_index) };
        chunk
            .load(Ordering::Relaxed)
            .wrapping_add(slot_index * self.stride)
    }

    /// Returns the reserved `slots` and their elements, one chunk at a time.
    pub fn iter_chunks(
        &self,
        mut slots: Range<u32>,
    ) -> impl Iterator<Item = (Range<u32>, ChunksExact<'_, T>)> {
        std::iter::from_fn(move || {
            let start = slots.next()?;
            slots.start = get_chunk_slots(locate_slot(start).0).end.min(slots.end);
            let length = (slots.start - start) as usize * self.stride;
            // SAFETY: as in `get`, for slots that are all in one chunk.
            let elements = unsafe { std::slice::from_raw_parts(self.get_address(start), length) };
            Some((start..slots.start, elements.chunks_exact(self.stride)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_distinct_and_zero_in_new_and_reused_chunks() {
        const SLOT_COUNT: u32 = 100_000;
        let create_column = || {
            let column = Column::<AtomicU32>::new(3);
            for slot in 0..SLOT_COUNT {
                column.reserve(slot + 1);
                assert_eq!(column.get(slot)[2].swap(slot + 1, Ordering::Relaxed), 0);
            }
            column
        };
        let columns = [create_column(), {
            drop(create_column());
            create_column()
        }];
        for column in columns {
            let chunks = column.iter_chunks(5..SLOT_COUNT);
            let actual = chunks
                .flat_map(|(slots, elements)| slots.zip(elements))
                .map(|(slot, elements)| (slot, elements[2].load(Ordering::Relaxed)));
            assert!(actual.eq((5..SLOT_COUNT).map(|slot| (slot, slot + 1))));
        }
    }
}
