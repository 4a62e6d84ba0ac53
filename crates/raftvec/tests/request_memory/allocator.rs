//! Records the peaks of the process's heap and of its reservations.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use raftvec_resources::{MemoryBudget, get_memory_budget};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;
static BUDGET: OnceLock<&MemoryBudget> = OnceLock::new();
static LIVE_BYTES: AtomicU64 = AtomicU64::new(0);
static PEAK_LIVE_BYTES: AtomicU64 = AtomicU64::new(0);
static PEAK_RESERVED_BYTES: AtomicU64 = AtomicU64::new(0);

struct CountingAllocator;

/// A block of jemalloc has a multiple of this size.
fn get_block_bytes(layout: Layout) -> u64 {
    layout.size().next_multiple_of(8) as u64
}

// SAFETY: both methods pass their arguments to the system's allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let byte_count = get_block_bytes(layout);
        PEAK_LIVE_BYTES.fetch_max(
            LIVE_BYTES.fetch_add(byte_count, Relaxed) + byte_count,
            Relaxed,
        );
        if let Some(budget) = BUDGET.get() {
            PEAK_RESERVED_BYTES.fetch_max(budget.get_reserved_bytes(), Relaxed);
        }
        // SAFETY: the caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(get_block_bytes(layout), Relaxed);
        // SAFETY: `pointer` is from `System.alloc` with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[derive(Debug)]
pub struct Peaks {
    /// The growth of the heap.
    pub allocated_bytes: u64,
    pub reserved_bytes: u64,
}

/// Runs `work`. The memory budget must have been enabled.
pub async fn measure_peaks<T>(work: impl Future<Output = T>) -> (T, Peaks) {
    BUDGET.get_or_init(get_memory_budget);
    let initial_bytes = LIVE_BYTES.load(Relaxed);
    PEAK_LIVE_BYTES.store(initial_bytes, Relaxed);
    PEAK_RESERVED_BYTES.store(0, Relaxed);
    let output = work.await;
    let peaks = Peaks {
        allocated_bytes: PEAK_LIVE_BYTES.load(Relaxed) - initial_bytes,
        reserved_bytes: PEAK_RESERVED_BYTES.load(Relaxed),
    };
    (output, peaks)
}
