//! Runs an additional single-threaded runtime, also on a node that may be unable to start threads.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use raftvec_api::catch_panic;
use tokio::runtime::{Builder, Handle};

/// Runs `run` on a new runtime from `builder`, which must be for the current thread.
///
/// `spawn_blocking` panics if its pool has no thread and none can start, and otherwise queues the task.
/// The runtime is therefore driven by a thread of its own pool.
pub fn spawn_runtime_thread(
    builder: &mut Builder,
    run: impl AsyncFnOnce() + Send + 'static,
) -> io::Result<Handle> {
    let runtime = builder.enable_all().build()?;
    let (handle, slot) = (
        runtime.handle().clone(),
        Arc::new(Mutex::new(Some(runtime))),
    );
    let thread_slot = slot.clone();
    let drive_runtime = move || {
        let runtime = thread_slot.lock().take();
        if let Some(runtime) = runtime {
            runtime.block_on(run());
            runtime.shutdown_background();
        }
    };
    let Err(error) = catch_panic(|| Ok(handle.spawn_blocking(drive_runtime))) else {
        return Ok(handle);
    };
    // Dropping a runtime in an asynchronous task would panic too.
    if let Some(runtime) = slot.lock().take() {
        runtime.shutdown_background();
    }
    Err(io::Error::other(error.message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn thread_that_cannot_start_is_an_error() {
        let mut builder = Builder::new_current_thread();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let run = async move || {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            _ = sender.send(tokio::task::spawn_blocking(|| 7).await.ok());
        };
        spawn_runtime_thread(&mut builder, run).unwrap();
        assert_eq!(receiver.await, Ok(Some(7)));
        // No address space has room for this stack.
        builder.thread_stack_size(1 << 60);
        assert!(spawn_runtime_thread(&mut builder, async || ()).is_err());
    }
}
