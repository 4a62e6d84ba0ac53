//! The scheduling priority of the threads that index, save and transfer.

use rustix::process::{getpid, getpriority_process, setpriority_process};

/// Each thread still gets a quarter of a core that queries saturate. An overloaded shard needs its
/// returning replica most, so `SCHED_IDLE`, which would stop the recovery, is not used.
const NICE_INCREMENT: i32 = 5;

/// Lets queries preempt the calling thread. On Linux each thread has its own nice value, and the
/// process id names the main thread.
pub fn lower_thread_priority() {
    let result = getpriority_process(Some(getpid()))
        .and_then(|nice_value| setpriority_process(None, nice_value + NICE_INCREMENT));
    if let Err(error) = result {
        tracing::warn!(%error, "cannot lower the priority of a thread");
    }
}
