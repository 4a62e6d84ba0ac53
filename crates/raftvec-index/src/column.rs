//! A growable array whose elements never move, so that readers need no lock.

use std::ops::Range;
use std::ptr::NonNull;
use std::slice::ChunksExact;
use std::sync::atomic::{AtomicPtr, AtomicU8, AtomicU32, AtomicU64, Ordering};

use memmap2::MmapMut;
use parking_lot::Mutex;

const FIRST_CHUNK_SLOT_COUNT: usize = 4;
const CHUNK_COUNT: usize = 28;
/// Just under 2^30, which leaves two bits of a u32 for flags.
pub(crate) const MAX_SLOT_COUNT: u32 = get_chunk_start(CHUNK_COUNT) as u32;
/// Chunks of this size are mapped, so their pages are not resident until they are written.
const MIN_MAPPED_BYTES: usize = 128 << 10;
const MIN_HUGE_PAGE_BYTES: usize = 8 << 20;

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

#[derive(Clone)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

/// Zeroed memory, aligned to a cache line.
enum Allocation {
    Heap(Vec<CacheLine>),
    Mapped(MmapMut),
}

impl Allocation {
    fn new(byte_count: usize) -> Self {
        if byte_count >= MIN_MAPPED_BYTES
            && let Ok(mapping) = MmapMut::map_anon(byte_count)
        {
            #[cfg(target_os = "linux")]
            if byte_count >= MIN_HUGE_PAGE_BYTES {
                // Fails on kernels without transparent huge pages, which costs only speed.
                let _ = mapping.advise(memmap2::Advice::HugePage);
            }
            return Self::Mapped(mapping);
        }
        Self::Heap(vec![CacheLine([0; 64]); byte_count.div_ceil(64)])
    }

    fn as_mut_ptr(&mut self) -> *mut u8 {
        match self {
            Self::Heap(lines) => lines.as_mut_ptr().cast(),
            Self::Mapped(mapping) => mapping.as_mut_ptr(),
        }
    }
}

/// Holds `stride` elements per slot, initially zero, in chunks that double in size.
pub(crate) struct Column<T> {
    stride: usize,
    chunks: [AtomicPtr<T>; CHUNK_COUNT],
    /// Owns the memory of the non-null prefix of `chunks`.
    allocations: Mutex<Vec<Allocation>>,
}

const fn get_chunk_start(chunk_index: usize) -> usize {
    (FIRST_CHUNK_SLOT_COUNT << chunk_index) - FIRST_CHUNK_SLOT_COUNT
}

impl<T: Element> Column<T> {
    pub fn new(stride: usize) -> Self {
        Self {
            stride,
            chunks: Default::default(),
            allocations: Mutex::default(),
        }
    }

    pub fn get_bytes_per_slot(&self) -> usize {
        self.stride * size_of::<T>()
    }

    fn get_chunk_bytes(&self, chunk_index: usize) -> usize {
        (FIRST_CHUNK_SLOT_COUNT << chunk_index) * self.get_bytes_per_slot()
    }

    /// Makes the slots below `slot_count` accessible.
    pub fn reserve(&self, slot_count: u32) {
        let mut allocations = self.allocations.lock();
        while get_chunk_start(allocations.len()) < slot_count as usize {
            let index = allocations.len();
            allocations.push(Allocation::new(self.get_chunk_bytes(index)));
            self.chunks[index].store(allocations[index].as_mut_ptr().cast(), Ordering::Release);
        }
    }

    /// Returns the elements of a reserved slot.
    #[inline(always)]
    pub fn get(&self, slot: u32) -> &[T] {
        let chunk_index = (slot as usize / FIRST_CHUNK_SLOT_COUNT + 1).ilog2() as usize;
        let chunk = self.chunks[chunk_index].load(Ordering::Acquire);
        assert!(!chunk.is_null(), "slot is not reserved");
        let offset = (slot as usize - get_chunk_start(chunk_index)) * self.stride;
        // SAFETY: the chunk is aligned, initialized, contains this slot, and lives as long as self.
        unsafe { std::slice::from_raw_parts(chunk.add(offset), self.stride) }
    }

    /// Returns the reserved slots below `slot_count` and their elements, one chunk at a time.
    pub fn iter_chunks(
        &self,
        slot_count: u32,
    ) -> impl Iterator<Item = (Range<u32>, ChunksExact<'_, T>)> {
        (0..CHUNK_COUNT).map_while(move |index| {
            let slots =
                get_chunk_start(index) as u32..slot_count.min(get_chunk_start(index + 1) as u32);
            let chunk = NonNull::new(self.chunks[index].load(Ordering::Acquire))?;
            // SAFETY: the chunk is aligned, initialized, contains `slots`, and lives as long as self.
            let elements =
                unsafe { std::slice::from_raw_parts(chunk.as_ptr(), slots.len() * self.stride) };
            Some((slots, elements.chunks_exact(self.stride)))
        })
    }
}
