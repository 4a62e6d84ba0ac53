//! An append-only array whose clones share memory. It holds all unsafe code of the crate.

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytemuck::Pod;
use bytes::Bytes;
use memmap2::{Advice, MmapMut, MmapRaw, RemapOptions};
use raftvec_snapshot::HUGE_PAGE_BYTES;

use super::capacity::choose_capacity;

/// The value of [`Buffer::released_length`] while a column has the claim.
const CLAIMED: usize = usize::MAX;
const PAGE_BYTES: usize = 4096;

/// Behaves like a `Vec<T>` that only grows, but clones in constant time. A clone keeps its length,
/// so readers use it while another column appends to the same allocation.
pub(crate) struct Column<T> {
    /// Invariant: points into `owner`, at `length` initialized elements that never change.
    elements: *const T,
    length: usize,
    /// Zero for a loaded column.
    capacity: usize,
    /// Whether this column is the only one that may write beyond `length`.
    has_claim: AtomicBool,
    owner: Owner,
}

// SAFETY: a column shares only elements that never change, as `Arc<[T]>` does.
unsafe impl<T: Send + Sync> Send for Column<T> {}
// SAFETY: as for `Send`.
unsafe impl<T: Send + Sync> Sync for Column<T> {}

#[derive(Clone)]
enum Owner {
    File { _bytes: Bytes },
    Buffer(Arc<Buffer>),
}

#[repr(C, align(64))]
struct CacheLine(UnsafeCell<[u8; 64]>);

enum Memory {
    Heap(Box<[MaybeUninit<CacheLine>]>),
    Mapped(MmapRaw),
}

impl Memory {
    /// The allocator would round a large block up by as much as an eighth, and keep it resident
    /// after it is freed (journal 042).
    fn allocate(byte_count: usize) -> Self {
        if byte_count >= HUGE_PAGE_BYTES
            // Linux aligns a mapping for huge pages only if its length is a multiple of their size.
            && let Ok(mut mapping) = MmapMut::map_anon(byte_count.next_multiple_of(HUGE_PAGE_BYTES))
        {
            // `RLIMIT_DATA` would count the excess. A failure leaves the mapping unchanged.
            // SAFETY: the mapping is anonymous, and nothing refers to it yet.
            _ = unsafe { mapping.remap(byte_count, RemapOptions::new()) };
            // A partly used huge page would be resident as a whole. The advice fails only where the
            // kernel has no transparent huge pages.
            _ = mapping.advise(Advice::NoHugePage);
            _ = mapping.advise_range(
                Advice::HugePage,
                0,
                byte_count - byte_count % HUGE_PAGE_BYTES,
            );
            return Self::Mapped(mapping.into());
        }
        Self::Heap(Box::new_uninit_slice(
            byte_count.div_ceil(size_of::<CacheLine>()),
        ))
    }

    fn as_ptr(&self) -> *const u8 {
        match self {
            Self::Heap(lines) => lines.as_ptr().cast(),
            Self::Mapped(mapping) => mapping.as_ptr(),
        }
    }
}

struct Buffer {
    memory: Memory,
    /// The greatest length of any column that has used this buffer, or [`CLAIMED`].
    released_length: AtomicUsize,
}

// SAFETY: a byte is written once, by the column that has the claim. It is read only through that
// column and through clones made after the write.
unsafe impl Sync for Buffer {}

impl<T: Pod> Column<T> {
    pub fn with_capacity(capacity: usize) -> Self {
        let buffer = Arc::new(Buffer {
            memory: Memory::allocate(capacity * size_of::<T>()),
            released_length: AtomicUsize::new(0),
        });
        Self {
            elements: buffer.memory.as_ptr().cast(),
            length: 0,
            capacity,
            has_claim: AtomicBool::new(false),
            owner: Owner::Buffer(buffer),
        }
    }

    /// Like [`Self::with_capacity`], but appends will cause no page faults.
    pub fn with_resident_capacity(capacity: usize) -> Self {
        let column = Self::with_capacity(capacity);
        let bytes = column.elements.cast::<u8>().cast_mut();
        for offset in (0..capacity * size_of::<T>()).step_by(PAGE_BYTES) {
            // SAFETY: the byte is inside the writable memory of a buffer that is not yet shared.
            unsafe { bytes.add(offset).write_volatile(0) };
        }
        column
    }

    pub fn from_slice(elements: &[T]) -> Self {
        let mut column = Self::with_capacity(elements.len());
        column.extend_from_slice(elements);
        column
    }

    /// Uses `bytes` in place. Returns `None` if their alignment or length does not fit `T`.
    pub fn from_bytes(bytes: Bytes) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::with_capacity(0));
        }
        let elements: &[T] = bytemuck::try_cast_slice(&bytes).ok()?;
        Some(Self {
            elements: elements.as_ptr(),
            length: elements.len(),
            capacity: 0,
            has_claim: AtomicBool::new(false),
            owner: Owner::File { _bytes: bytes },
        })
    }

    /// Copies the elements to a smaller allocation, if one would hold them.
    pub fn shrink_to_fit(&mut self) {
        if self.length < self.capacity {
            let mut smaller = Self::with_capacity(self.length);
            smaller.extend_from_slice(self);
            *self = smaller;
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        bytemuck::cast_slice(self)
    }

    #[inline]
    pub fn push(&mut self, element: T) {
        self.extend_from_slice(&[element]);
    }

    #[inline]
    pub fn extend_from_slice(&mut self, elements: &[T]) {
        if elements.len() + self.length > self.capacity || !self.acquire_claim() {
            return self.reallocate_and_extend(elements);
        }
        // SAFETY: the range lies inside the buffer's writable memory. With the claim, it is beyond
        // the length of every other column, so nothing else reads or writes it.
        unsafe {
            let destination = self.elements.add(self.length).cast_mut();
            destination.copy_from_nonoverlapping(elements.as_ptr(), elements.len());
        }
        self.length += elements.len();
    }

    #[inline]
    fn acquire_claim(&mut self) -> bool {
        let has_claim = self.has_claim.get_mut();
        if !*has_claim && let Owner::Buffer(buffer) = &self.owner {
            let length = &buffer.released_length;
            *has_claim = length
                .compare_exchange(self.length, CLAIMED, Relaxed, Relaxed)
                .is_ok();
        }
        *has_claim
    }

    #[cold]
    fn reallocate_and_extend(&mut self, elements: &[T]) {
        let capacity = choose_capacity::<T>(self.len(), self.len() + elements.len());
        let mut larger = Self::with_capacity(capacity);
        larger.extend_from_slice(self);
        larger.extend_from_slice(elements);
        *self = larger;
    }
}

impl<T> Clone for Column<T> {
    /// Releases the claim, so that whichever of the two appends first does so in place.
    fn clone(&self) -> Self {
        if self.has_claim.swap(false, Relaxed)
            && let Owner::Buffer(buffer) = &self.owner
        {
            buffer.released_length.store(self.length, Relaxed);
        }
        Self {
            has_claim: AtomicBool::new(false),
            owner: self.owner.clone(),
            ..*self
        }
    }
}

impl<T> Deref for Column<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: by the invariant of `elements`.
        unsafe { std::slice::from_raw_parts(self.elements, self.length) }
    }
}

impl AsRef<[u8]> for Column<u8> {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl<T> Column<T> {
        pub fn get_allocated_bytes(&self) -> usize {
            match &self.owner {
                Owner::File { _bytes: bytes } => bytes.len(),
                Owner::Buffer(buffer) => match &buffer.memory {
                    Memory::Heap(lines) => size_of_val(&**lines),
                    Memory::Mapped(mapping) => mapping.len(),
                },
            }
        }
    }

    #[test]
    fn clones_share_memory_until_both_append() {
        let mut original = Column::<u64>::with_capacity(8);
        original.push(1);
        let mut clone = original.clone();
        original.push(2);
        assert_eq!(original.as_ptr(), clone.as_ptr());
        assert_eq!(*clone, [1]);
        clone.push(3);
        assert_eq!(*original, [1, 2]);
        assert_eq!(*clone, [1, 3]);
    }

    #[test]
    fn loaded_column_is_copied_on_append() {
        let loaded = Column::<u8>::from_bytes(Bytes::from_static(b"ab")).unwrap();
        let mut extended = loaded.clone();
        extended.extend_from_slice(&[b'c'; 100]);
        assert_eq!(*loaded, *b"ab");
        assert_eq!((&extended[..3], extended.len()), (&b"abc"[..], 102));
    }
}
