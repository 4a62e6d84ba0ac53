//! The low-priority threads that send, receive and store snapshot blocks.

use std::io;

use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle, Runtime};

/// Each thread still gets a quarter of a core that queries saturate. An overloaded shard needs its
/// returning replica most, so `SCHED_IDLE`, which would stop the transfer, is not used.
const NICE_INCREMENT: i32 = 5;

/// A runtime that, unlike [`Runtime`], may be dropped by an asynchronous task.
pub struct BulkRuntime {
    pub handle: Handle,
    runtime: Option<Runtime>,
}

impl BulkRuntime {
    pub fn start() -> io::Result<Self> {
        let nice_value = getpriority_process(None)? + NICE_INCREMENT;
        let runtime = Builder::new_multi_thread()
            .thread_name("bulk")
            .on_thread_start(move || {
                // On Linux the nice value belongs to the calling thread.
                if let Err(error) = setpriority_process(None, nice_value) {
                    tracing::warn!(%error, nice_value, "cannot lower the priority of a thread");
                }
            })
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
