//! The heap of the process, configured so that little more than its live blocks is resident.
//!
//! Vectors and indexes are not in the heap. They have mappings of their own, in huge pages.
//! Journal 093 compares the allocators.

use std::ffi::c_char;
use std::sync::atomic::AtomicPtr;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The background thread returns free pages to the kernel even if the process is idle. Few arenas
/// share their partly used pages among many threads.
// SAFETY: jemalloc defines this symbol as a weak pointer to a C string, which it only reads.
#[unsafe(export_name = "_rjem_malloc_conf")]
static CONFIGURATION: AtomicPtr<c_char> = AtomicPtr::new(
    c"background_thread:true,max_background_threads:1,dirty_decay_ms:3000,narenas:4"
        .as_ptr()
        .cast_mut(),
);
