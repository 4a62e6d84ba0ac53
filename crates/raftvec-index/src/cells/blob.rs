//! Immutable aligned bytes with an identity, by which a save recognizes what it has already written.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;

use super::layout::LINE_BYTES;

const PAGE_BYTES: usize = 4096;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct AlignedLine(pub [u8; LINE_BYTES]);

#[derive(Clone)]
enum Storage {
    Heap(Arc<[AlignedLine]>),
    /// An aligned part of a loaded file. The indirection keeps a cell small.
    File(Arc<Bytes>),
}

/// Clones share the bytes.
#[derive(Clone)]
pub(super) struct Blob {
    /// Unique in this process.
    id: u64,
    storage: Storage,
}

fn create_id() -> u64 {
    static NEXT_ID: AtomicU64 = AtomicU64::new(0);
    NEXT_ID.fetch_add(1, Ordering::Relaxed)
}

impl Blob {
    /// Passes `line_count` zeroed lines to `fill`.
    pub fn new(line_count: usize, fill: impl FnOnce(&mut [AlignedLine])) -> Self {
        let mut lines = Arc::from_iter(std::iter::repeat_n(AlignedLine::zeroed(), line_count));
        fill(Arc::get_mut(&mut lines).expect("the lines are not shared yet"));
        Self {
            id: create_id(),
            storage: Storage::Heap(lines),
        }
    }

    /// The length of `bytes` is a multiple of `LINE_BYTES`.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self::new(bytes.len() / LINE_BYTES, |lines| {
            bytemuck::must_cast_slice_mut(lines).copy_from_slice(bytes);
        })
    }

    /// Like `from_bytes`, but without a copy if `bytes` is aligned.
    pub fn from_file(bytes: Bytes) -> Self {
        if bytemuck::try_cast_slice::<u8, AlignedLine>(&bytes).is_err() {
            return Self::from_bytes(&bytes);
        }
        Self {
            id: create_id(),
            storage: Storage::File(bytes.into()),
        }
    }

    /// Returns a blob with the same id that refers to no file.
    pub fn copy_to_heap(&self) -> Self {
        match self.storage {
            Storage::Heap(_) => self.clone(),
            Storage::File(_) => Self {
                id: self.id,
                storage: Storage::Heap(self.get_lines().into()),
            },
        }
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    #[inline(always)]
    pub fn get_lines(&self) -> &[AlignedLine] {
        match &self.storage {
            Storage::Heap(lines) => lines,
            Storage::File(bytes) => bytemuck::cast_slice(bytes),
        }
    }

    #[inline(always)]
    pub fn get_bytes(&self) -> &[u8] {
        bytemuck::must_cast_slice(self.get_lines())
    }

    /// Includes the line of the reference counts.
    pub fn get_memory_bytes(&self) -> usize {
        (self.get_lines().len() + 1) * LINE_BYTES
    }
}

/// Starts loading every cache line of `values`.
#[inline(always)]
pub(super) fn prefetch_values<T>(values: &[T]) {
    let start = values.as_ptr().cast::<u8>();
    let padding = start.addr() % LINE_BYTES;
    for offset in (0..padding + size_of_val(values)).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
}

/// Starts loading the first of `lines` in each page. Calls in a row overlap their TLB misses, each of
/// which would otherwise stall the loop that reaches the page.
#[inline(always)]
pub(super) fn prefetch_pages(lines: &[AlignedLine]) {
    let (mut address, end) = (lines.as_ptr(), lines.as_ptr_range().end);
    while address < end {
        prefetch_line(address);
        address = address.map_addr(|address| (address + 1).next_multiple_of(PAGE_BYTES));
    }
}

/// Starts loading the line at `address` into the L2 cache, which can wait for more lines than the L1 cache.
#[inline(always)]
pub(super) fn prefetch_line<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch accepts any address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    crate::kernels::prefetch_line(address.cast());
}
