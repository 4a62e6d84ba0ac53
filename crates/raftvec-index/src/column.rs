//! A growable array whose elements never move, so that readers need no lock.

use std::marker::PhantomData;
use std::ops::Range;
use std::slice::ChunksExact;
use std::sync::atomic::{AtomicPtr, AtomicU8, AtomicU32, AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::chunk_pool::Chunk;

const FIRST_CHUNK_SLOT_COUNT: usize = 16;
/// The size of the chunks doubles after this many. The unused part of the last chunk is resident if
/// it shares a huge page, and averages 2% of the column.
const CHUNKS_PER_SIZE: usize = 16;
const SLOT_BIAS: usize = FIRST_CHUNK_SLOT_COUNT * CHUNKS_PER_SIZE;
/// Just under 2^30, which leaves two bits of a u32 for flags, and the last slots for markers.
pub(crate) const MAX_SLOT_COUNT: u32 = (1 << 30) - (1 << 15);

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
    /// For each chunk, the address that slot 0 would have if the chunk extended that far.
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
    fn add_chunk(&mut self, mut chunk: Chunk, first_element_index: usize) -> &[AtomicPtr<T>] {
        let old = self.directories.last().map_or(&[][..], Vec::as_slice);
        if old.len() == self.chunks.len() {
            let addresses = old.iter().map(|address| address.load(Ordering::Relaxed));
            let mut new = Vec::from_iter(addresses.map(AtomicPtr::new));
            new.resize_with(2 * old.len() + 1, AtomicPtr::default);
            self.directories.push(new);
        }
        let directory = &self.directories[self.directories.len() - 1];
        let origin = chunk
            .as_mut_ptr()
            .cast::<T>()
            .wrapping_sub(first_element_index);
        directory[self.chunks.len()].store(origin, Ordering::Relaxed);
        self.chunks.push(chunk);
        directory
    }
}

/// Returns the first slot of the chunk of `slot`.
pub(crate) fn get_chunk_start(slot: u32) -> u32 {
    get_chunk_slots(get_chunk_index(slot)).start
}

/// Returns the slots that a column allocates for a positive `slot_count`.
pub(crate) fn round_to_chunk_end(slot_count: u64) -> u64 {
    let last_slot = slot_count.min(MAX_SLOT_COUNT.into()) as u32 - 1;
    get_chunk_slots(get_chunk_index(last_slot)).end.into()
}

fn get_chunk_slots(chunk_index: usize) -> Range<u32> {
    let slot_count = FIRST_CHUNK_SLOT_COUNT << (chunk_index / CHUNKS_PER_SIZE);
    let start = (CHUNKS_PER_SIZE + chunk_index % CHUNKS_PER_SIZE) * slot_count - SLOT_BIAS;
    start as u32..(start + slot_count) as u32
}

/// A chunk's index is the exponent and the first mantissa bits of its biased slots as floats.
#[inline(always)]
fn get_chunk_index(slot: u32) -> usize {
    let shift = f32::MANTISSA_DIGITS - 1 - CHUNKS_PER_SIZE.ilog2();
    let get_key = |slot: u32| {
        let biased = slot.wrapping_add(SLOT_BIAS as u32);
        // A zero below those bits stops the carry of the rounding.
        let cleared = biased & !(biased >> (CHUNKS_PER_SIZE.ilog2() + 1));
        (cleared as i32 as f32).to_bits() >> shift
    };
    (get_key(slot) - get_key(0)) as usize
}

/// The slots of a column that were reserved at one time. Its fields stay in registers during a loop.
pub(crate) struct ColumnView<'a, T> {
    stride: usize,
    reserved_count: u32,
    directory: *const AtomicPtr<T>,
    column: PhantomData<&'a Column<T>>,
}

impl<'a, T> ColumnView<'a, T> {
    /// Returns the elements of a reserved slot.
    #[inline(always)]
    pub fn get(&self, slot: u32) -> &'a [T] {
        // SAFETY: the chunk is aligned, initialized, contains this slot, and lives for `'a`.
        unsafe { std::slice::from_raw_parts(self.get_address(slot), self.stride) }
    }

    /// Like `get` for each of `slots`. It computes their chunk indexes with SIMD.
    #[inline(always)]
    pub fn get_block<const N: usize>(&self, slots: [u32; N]) -> [&'a [T]; N] {
        let is_reserved = slots
            .iter()
            .fold(true, |all, &slot| all & (slot < self.reserved_count));
        assert!(is_reserved, "slot is not reserved");
        let mut chunk_indexes = slots;
        for index in &mut chunk_indexes {
            *index = get_chunk_index(*index) as u32;
        }
        // Without this, the compiler computes each index by itself.
        let (chunk_indexes, mut block) = (std::hint::black_box(chunk_indexes), [&[][..]; N]);
        for lane in 0..N {
            // SAFETY: the slot is reserved and in this chunk. The rest is as in `get`.
            block[lane] = unsafe {
                let address = self.get_address_in_chunk(slots[lane], chunk_indexes[lane] as usize);
                std::slice::from_raw_parts(address, self.stride)
            };
        }
        block
    }

    #[inline(always)]
    fn get_address(&self, slot: u32) -> *const T {
        assert!(slot < self.reserved_count, "slot is not reserved");
        // SAFETY: the slot is reserved.
        unsafe { self.get_address_in_chunk(slot, get_chunk_index(slot)) }
    }

    /// # Safety
    ///
    /// `chunk_index` must be that of a reserved slot.
    #[inline(always)]
    unsafe fn get_address_in_chunk(&self, slot: u32, chunk_index: usize) -> *const T {
        // SAFETY: the directory was stored before `reserved_count`, so it has an entry for this
        // chunk, and it lives for `'a`.
        let origin = unsafe { &*self.directory.add(chunk_index) };
        origin
            .load(Ordering::Relaxed)
            .wrapping_add(slot as usize * self.stride)
    }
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

    #[inline(always)]
    pub fn get_reserved_count(&self) -> u32 {
        self.reserved_count.load(Ordering::Acquire)
    }

    /// Makes the slots below `slot_count` accessible.
    pub fn reserve(&self, slot_count: u32) {
        let is_reserved = || slot_count <= self.get_reserved_count();
        if is_reserved() {
            return;
        }
        let mut allocations = self.allocations.lock();
        while !is_reserved() {
            let slots = get_chunk_slots(allocations.chunks.len());
            let chunk = Chunk::new(slots.len(), self.get_bytes_per_slot());
            let directory = allocations
                .add_chunk(chunk, slots.start as usize * self.stride)
                .as_ptr()
                .cast_mut();
            self.directory.store(directory, Ordering::Release);
            self.reserved_count.store(slots.end, Ordering::Release);
        }
    }

    #[inline(always)]
    pub fn get_view(&self) -> ColumnView<'_, T> {
        ColumnView {
            reserved_count: self.get_reserved_count(),
            directory: self.directory.load(Ordering::Acquire),
            stride: self.stride,
            column: PhantomData,
        }
    }

    /// Returns the elements of a reserved slot.
    #[inline(always)]
    pub fn get(&self, slot: u32) -> &[T] {
        self.get_view().get(slot)
    }

    /// Returns the slots and the elements of the chunk of a reserved slot.
    #[inline]
    pub fn get_chunk(&self, slot: u32) -> (Range<u32>, &[T]) {
        let slots = get_chunk_slots(get_chunk_index(slot));
        let address = self.get_view().get_address(slots.start);
        // SAFETY: as in `ColumnView::get`. A chunk's slots are all reserved at once.
        let elements = unsafe { std::slice::from_raw_parts(address, slots.len() * self.stride) };
        (slots, elements)
    }

    /// Returns the reserved `slots` and their elements, one chunk at a time.
    pub fn iter_chunks(
        &self,
        mut slots: Range<u32>,
    ) -> impl Iterator<Item = (Range<u32>, ChunksExact<'_, T>)> {
        std::iter::from_fn(move || {
            let start = slots.next()?;
            let (chunk_slots, elements) = self.get_chunk(start);
            slots.start = chunk_slots.end.min(slots.end);
            let get_index = |slot: u32| (slot - chunk_slots.start) as usize * self.stride;
            let elements = &elements[get_index(start)..get_index(slots.start)];
            Some((start..slots.start, elements.chunks_exact(self.stride)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunk_index_is_exact_at_every_boundary() {
        for index in 0..=get_chunk_index(MAX_SLOT_COUNT) {
            let slots = get_chunk_slots(index);
            assert_eq!(
                [slots.start, slots.end - 1].map(get_chunk_index),
                [index; 2]
            );
        }
    }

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
