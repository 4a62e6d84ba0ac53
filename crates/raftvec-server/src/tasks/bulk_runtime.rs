//! The low-priority threads that send, receive and store snapshot blocks.

use std::io;

use raftvec_priority::{ThreadPriority, lower_thread_priority};
use raftvec_resources::get_memory_budget;
use tokio::runtime::{Builder, Handle, Runtime};

/// Resource limits count the whole 2 MiB stack of a thread, which also holds up to two blocks.
/// The stacks of the blocking threads thus take a 32nd of the memory limit.
const MEMORY_BYTES_PER_BLOCKING_THREAD: u64 = 64 << 20;
/// Leaves threads for reads while others wait for an fsync.
const MIN_BLOCKING_THREAD_COUNT: u64 = 4;
/// The default of tokio.
const MAX_BLOCKING_THREAD_COUNT: u64 = 512;

/// A runtime that, unlike [`Runtime`], may be dropped by an asynchronous task.
pub struct BulkRuntime {
    pub handle: Handle,
    runtime: Option<Runtime>,
}

impl BulkRuntime {
    pub fn start() -> io::Result<Self> {
        let limit_bytes = get_memory_budget().get_status().limit_bytes;
        let blocking_thread_count = (limit_bytes / MEMORY_BYTES_PER_BLOCKING_THREAD)
            .clamp(MIN_BLOCKING_THREAD_COUNT, MAX_BLOCKING_THREAD_COUNT);
        let runtime = Builder::new_multi_thread()
            .max_blocking_threads(blocking_thread_count as usize)
            .thread_name("bulk")
            .on_thread_start(|| lower_thread_priority(ThreadPriority::Low))
            .enable_all()
            .build()?;
        Ok(Self {
            handle: runtime.handle().clone(),
            runtime: Some(runtime),
        })
    }
}

impl Drop for BulkRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
