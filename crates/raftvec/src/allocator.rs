//! The heap of the process, configured so that little more than its live blocks is resident.
//!
//! Vectors and indexes are not in the heap. They have mappings of their own, in huge pages.
//! Journal 093 compares the allocators.

use std::ffi::c_char;
use std::sync::atomic::{AtomicPtr, Ordering};

use rustix::process::{Resource, getrlimit};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The background thread returns free pages to the kernel even if the process is idle. Few arenas
/// share their partly used pages among many threads.
macro_rules! build_configuration {
    ($suffix:literal) => {
        concat!(
            "background_thread:true,max_background_threads:1,dirty_decay_ms:3000,narenas:4",
            $suffix,
            "\0"
        )
        .as_ptr()
        .cast::<c_char>()
        .cast_mut()
    };
}

// SAFETY: jemalloc defines this symbol as a weak pointer to a C string, which it only reads.
#[unsafe(export_name = "_rjem_malloc_conf")]
static CONFIGURATION: AtomicPtr<c_char> = AtomicPtr::new(build_configuration!(""));

/// The priority makes it run before jemalloc's own constructor.
// SAFETY: the section holds pointers to C functions, and this one needs no initialized runtime.
#[unsafe(link_section = ".init_array.00098")]
#[used]
static CONSTRUCTOR: extern "C" fn() = select_configuration;

/// By default jemalloc keeps the addresses of freed memory mapped. Resource limits count those, so
/// one burst of requests would lower the memory limit until the process restarts.
extern "C" fn select_configuration() {
    let has_limit = |resource| getrlimit(resource).current.is_some();
    if has_limit(Resource::Data) || has_limit(Resource::As) {
        CONFIGURATION.store(build_configuration!(",retain:false"), Ordering::Relaxed);
    }
}
