//! The low-priority threads that send, receive and store snapshot blocks.

use std::io;

use raftvec_priority::{ThreadPriority, lower_thread_priority};
use tokio::runtime::{Builder, Handle, Runtime};

/// A runtime that, unlike [`Runtime`], may be dropped by an asynchronous task.
pub struct BulkRuntime {
    pub handle: Handle,
    runtime: Option<Runtime>,
}

impl BulkRuntime {
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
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
