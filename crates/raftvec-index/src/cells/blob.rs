//! Immutable aligned bytes with an identity, by which a save recognizes what it has already written.

use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;

use super::arena::{Allocation, MAX_ALLOCATION_BYTES};
use super::layout::LINE_BYTES;
use crate::kernels::prefetch_line;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct AlignedLine(pub [u8; LINE_BYTES]);

/// Smaller blobs are tails and centroids, which are replaced often and share their pages in the heap.
const MIN_ARENA_BYTES: usize = 8 << 10;

/// Its bytes do not move with it.
enum Storage {
    Heap(Vec<AlignedLine>),
    Arena(Allocation),
    /// An aligned part of a loaded file.
    File(Bytes),
}

impl Storage {
    /// Passes `line_count` lines of arbitrary content to `fill`.
    fn new(line_count: usize, fill: impl FnOnce(&mut [AlignedLine])) -> Self {
        let length = line_count * LINE_BYTES;
        if (MIN_ARENA_BYTES..=MAX_ALLOCATION_BYTES).contains(&length) {
            let mut allocation = Allocation::new(length);
            fill(bytemuck::cast_slice_mut(allocation.get_bytes_mut()));
            return Self::Arena(allocation);
        }
        let mut lines = vec![AlignedLine::zeroed(); line_count];
        fill(&mut lines);
        Self::Heap(lines)
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        Self::new(bytes.len() / LINE_BYTES, |lines| {
            bytemuck::must_cast_slice_mut(lines).copy_from_slice(bytes);
        })
    }

    fn get_lines(&self) -> &[AlignedLine] {
        match self {
            Self::Heap(lines) => lines,
            Self::Arena(allocation) => bytemuck::cast_slice(allocation.get_bytes()),
            Self::File(bytes) => bytemuck::cast_slice(bytes),
        }
    }
}

struct Owner {
    /// Unique in this process.
    id: u64,
    storage: Storage,
}

/// Clones share the bytes.
#[derive(Clone)]
pub(super) struct Blob {
    /// Those of `owner`. A search would otherwise have another cache miss for each block.
    lines: NonNull<[AlignedLine]>,
    owner: Arc<Owner>,
}

// SAFETY: `lines` is only read, and belongs to `owner`, which is `Send` and `Sync`.
unsafe impl Send for Blob {}
// SAFETY: Likewise.
unsafe impl Sync for Blob {}

fn create_id() -> u64 {
    static NEXT_ID: AtomicU64 = AtomicU64::new(0);
    NEXT_ID.fetch_add(1, Ordering::Relaxed)
}

impl Blob {
    fn from_storage(id: u64, storage: Storage) -> Self {
        let owner = Arc::new(Owner { id, storage });
        Self {
            lines: owner.storage.get_lines().into(),
            owner,
        }
    }

    /// Passes `line_count` zeroed lines to `fill`.
    pub fn new(line_count: usize, fill: impl FnOnce(&mut [AlignedLine])) -> Self {
        let storage = Storage::new(line_count, |lines| {
            bytemuck::fill_zeroes(lines);
            fill(lines);
        });
        Self::from_storage(create_id(), storage)
    }

    /// The length of `bytes` is a multiple of `LINE_BYTES`.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self::from_storage(create_id(), Storage::from_bytes(bytes))
    }

    /// Like `from_bytes`, but without a copy if `bytes` is aligned.
    pub fn from_file(bytes: Bytes) -> Self {
        match bytemuck::try_cast_slice::<u8, AlignedLine>(&bytes) {
            Ok(_) => Self::from_storage(create_id(), Storage::File(bytes)),
            Err(_) => Self::from_bytes(&bytes),
        }
    }

    /// Returns a blob with the same id that refers to no file.
    pub fn copy_from_file(&self) -> Self {
        match &self.owner.storage {
            Storage::File(bytes) => Self::from_storage(self.get_id(), Storage::from_bytes(bytes)),
            Storage::Heap(_) | Storage::Arena(_) => self.clone(),
        }
    }

    pub fn get_id(&self) -> u64 {
        self.owner.id
    }

    #[inline(always)]
    pub fn get_lines(&self) -> &[AlignedLine] {
        // SAFETY: `owner` keeps them alive, and nothing changes them.
        unsafe { self.lines.as_ref() }
    }

    #[inline(always)]
    pub fn get_bytes(&self) -> &[u8] {
        bytemuck::must_cast_slice(self.get_lines())
    }

    /// Includes a line for the owner.
    pub fn get_memory_bytes(&self) -> usize {
        (self.lines.len() + 1) * LINE_BYTES
    }
}

/// Starts loading every cache line of `values`.
#[inline(always)]
pub(super) fn prefetch_values<T>(values: &[T]) {
    let start = values.as_ptr().cast::<u8>();
    let padding = start.addr() % LINE_BYTES;
    for offset in (0..padding + size_of_val(values)).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset).cast());
    }
}
