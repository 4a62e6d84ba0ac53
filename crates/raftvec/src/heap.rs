//! The allocator's settings for a node.

use mimalloc::sys::mi_option_arena_purge_min_size;

/// By default the allocator returns only whole huge pages to the kernel (journal 042).
const MIN_PURGED_KIBIBYTES: std::ffi::c_long = 64;
/// Covers the first blocks of every thread and size class.
const SPARSE_PREFIX_BYTES: usize = 96 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Call it before the node starts its threads.
pub fn configure_heap() {
    mimalloc::option_set(mi_option_arena_purge_min_size, MIN_PURGED_KIBIBYTES);
    use_small_pages_for_prefix();
}

/// Each new thread touches a few bytes in each of many blocks. With huge pages, the kernel would
/// zero all those blocks just when the first requests arrive (journal 101).
fn use_small_pages_for_prefix() {
    let allocation = Box::new(0_u8);
    let start =
        std::ptr::from_ref(&*allocation).map_addr(|address| address - address % HUGE_PAGE_BYTES);
    // SAFETY: the advice changes no byte of any range. A failure costs only latency.
    unsafe {
        libc::madvise(
            start.cast_mut().cast(),
            SPARSE_PREFIX_BYTES,
            libc::MADV_NOHUGEPAGE,
        )
    };
}
