//! The number of threads whose stacks the resource limits allow. See journal 1941.

use rustix::process::{Resource, getrlimit};

/// `RLIMIT_DATA` and `RLIMIT_AS` count the whole 2 MiB stack of a thread. The stacks of the pool thus
/// take a 16th of the limit.
const LIMIT_BYTES_PER_THREAD: u64 = 32 << 20;
/// Leaves threads for state machines, for saves and for other file operations.
const MIN_THREAD_COUNT: u64 = 8;
/// The default of tokio.
const MAX_THREAD_COUNT: u64 = 512;

/// Returns the size of the main runtime's pool of blocking threads.
pub fn get_max_blocking_thread_count() -> usize {
    let limits = [Resource::Data, Resource::As].map(|resource| getrlimit(resource).current);
    let limit_bytes = limits.into_iter().flatten().min().unwrap_or(u64::MAX);
    (limit_bytes / LIMIT_BYTES_PER_THREAD).clamp(MIN_THREAD_COUNT, MAX_THREAD_COUNT) as usize
}
