//! An append-only array whose clones share memory. It holds all unsafe code of the crate.

use std::cell::UnsafeCell;
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytemuck::Pod;
use bytes::Bytes;

/// Behaves like a `Vec<T>` that only grows, but clones in constant time. A clone keeps its length,
/// so readers use it while the original appends to the same allocation.
#[derive(Clone)]
pub(crate) struct Column<T> {
    storage: Storage,
    element: PhantomData<T>,
}

#[derive(Clone)]
enum Storage {
    /// Part of a loaded file.
    Loaded(Bytes),
    /// Invariant: the first `length` bytes of `buffer` are initialized and never written again.
    Shared { buffer: Arc<Buffer>, length: usize },
}

#[repr(C, align(64))]
struct CacheLine(UnsafeCell<[u8; 64]>);

struct Buffer {
    lines: Box<[MaybeUninit<CacheLine>]>,
    /// The greatest length of any column that has used this buffer.
    claimed_length: AtomicUsize,
}

// SAFETY: a byte is written once, by the column that claimed it through `claimed_length`. It is
// read only through that column and through clones made after the write.
unsafe impl Sync for Buffer {}

impl Buffer {
    fn as_pointer(&self) -> *mut u8 {
        self.lines.as_ptr().cast::<u8>().cast_mut()
    }

    /// Reserves the bytes from `start` to `end`, if they exist and directly follow the claimed ones.
    fn claim_range(&self, start: usize, end: usize) -> bool {
        end <= size_of_val(&*self.lines)
            && self
                .claimed_length
                .compare_exchange(start, end, Ordering::Relaxed, Ordering::Relaxed)
                .is_ok()
    }
}

impl<T: Pod> Column<T> {
    pub fn with_capacity(element_count: usize) -> Self {
        let line_count = (element_count * size_of::<T>()).div_ceil(size_of::<CacheLine>());
        let buffer = Arc::new(Buffer {
            lines: Box::new_uninit_slice(line_count),
            claimed_length: AtomicUsize::new(0),
        });
        Self {
            storage: Storage::Shared { buffer, length: 0 },
            element: PhantomData,
        }
    }

    /// Uses `bytes` in place. Returns `None` if their alignment or length does not fit `T`.
    pub fn from_bytes(bytes: Bytes) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::with_capacity(0));
        }
        bytemuck::try_cast_slice::<u8, T>(&bytes).ok()?;
        Some(Self {
            storage: Storage::Loaded(bytes),
            element: PhantomData,
        })
    }

    pub fn as_bytes(&self) -> &[u8] {
        match &self.storage {
            Storage::Loaded(bytes) => bytes,
            // SAFETY: by the invariant of `Shared`, these bytes are initialized and immutable.
            Storage::Shared { buffer, length } => unsafe {
                std::slice::from_raw_parts(buffer.as_pointer(), *length)
            },
        }
    }

    pub fn push(&mut self, element: T) {
        self.extend_from_slice(&[element]);
    }

    pub fn extend_from_slice(&mut self, elements: &[T]) {
        let bytes: &[u8] = bytemuck::cast_slice(elements);
        if let Storage::Shared { buffer, length } = &mut self.storage
            && buffer.claim_range(*length, *length + bytes.len())
        {
            // SAFETY: the claimed range lies inside the buffer's `UnsafeCell`s. It is beyond the
            // length of every other column, so nothing else reads or writes it.
            unsafe {
                let destination = buffer.as_pointer().add(*length);
                destination.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            }
            *length += bytes.len();
        } else {
            self.reallocate_and_extend(elements);
        }
    }

    #[cold]
    fn reallocate_and_extend(&mut self, elements: &[T]) {
        let mut larger = Self::with_capacity((self.len() + elements.len()).next_power_of_two());
        larger.extend_from_slice(self);
        larger.extend_from_slice(elements);
        *self = larger;
    }
}

impl<T: Pod> Deref for Column<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        bytemuck::cast_slice(self.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
