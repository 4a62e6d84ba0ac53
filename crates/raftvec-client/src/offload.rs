//! Keeps long computations off the async workers, where they would delay other requests.

use std::sync::LazyLock;

use raftvec_api::{Error, Result, catch_panic};
use raftvec_resources::get_core_count;
use tokio::sync::Semaphore;

use crate::retained_memory::RetainedMemory;

const MAX_INLINE_BYTES: usize = 128 << 10;
/// Each thread has a stack, which `RLIMIT_DATA` counts in full.
const MAX_THREADS_PER_CORE: usize = 2;

static THREAD_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(MAX_THREADS_PER_CORE * get_core_count()));

/// Runs `compute`, which processes about `byte_count` bytes, on another thread if that is many.
pub async fn run_by_size<T: Send + 'static>(
    byte_count: usize,
    compute: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if byte_count <= MAX_INLINE_BYTES {
        return compute();
    }
    let permit = THREAD_PERMITS.acquire().await;
    let run_computation = move || {
        let _permit = permit;
        catch_panic(compute)
    };
    tokio::task::spawn_blocking(run_computation)
        .await
        .map_err(|error| Error::unavailable(format!("the node is stopping: {error}")))?
}

/// Like [`run_by_size`], for a read's result of `byte_count` bytes, which is reserved while it waits
/// for a thread. `format` must reserve its output.
pub async fn format_by_size<T: Send + 'static>(
    byte_count: usize,
    format: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let memory = (byte_count > MAX_INLINE_BYTES)
        .then(|| RetainedMemory::reserve_allocated(byte_count))
        .transpose()?;
    let run_format = move || {
        drop(memory);
        format()
    };
    run_by_size(byte_count, run_format).await
}
