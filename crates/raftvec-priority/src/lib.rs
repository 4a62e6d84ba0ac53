//! Scheduling of the background threads that index, save and transfer.
//!
//! A nice value alone has two defects (journal 100). Linux often lets the thread run until the next
//! timer tick while a request waits for its core. And it gets a whole core whenever the threads that
//! serve requests share the others. Background work therefore calls [`yield_if_due`] in its loops.

mod backlog;
mod page_faults;
mod schedule;

use std::cell::RefCell;
use std::io;

use rustix::process::{getpid, getpriority_process, setpriority_process};

pub use crate::backlog::{has_query_backlog, report_query_backlog};
pub use crate::page_faults::PageFaultPermit;
use crate::schedule::Schedule;

/// Gives a thread a quarter of a saturated core. An overloaded shard needs its returning replica
/// most, so `SCHED_IDLE`, which would stop the recovery, is not used.
const NICE_INCREMENT: i32 = 5;

/// The share of a core that a background thread keeps while queries have a backlog.
#[derive(Clone, Copy, Debug)]
pub enum ThreadPriority {
    /// A quarter, for work that makes queries cheaper or adds a replica.
    Low,
    /// A tenth, for work that can wait for a few seconds.
    Lowest,
}

thread_local! {
    /// `None` unless the thread has called [`lower_thread_priority`].
    static SCHEDULE: RefCell<Option<Schedule>> = const { RefCell::new(None) };
}

/// Makes the calling thread a background thread. This cannot be undone.
pub fn lower_thread_priority(priority: ThreadPriority) {
    SCHEDULE.set(Some(Schedule::new(priority)));
    if let Err(error) = set_scheduling_attributes() {
        tracing::warn!(%error, "cannot lower the priority of a thread");
    }
}

/// On Linux each thread has its own attributes, and the process id names the main thread.
fn set_scheduling_attributes() -> io::Result<()> {
    setpriority_process(None, getpriority_process(Some(getpid()))? + NICE_INCREMENT)?;
    // A `SCHED_BATCH` thread preempts no other thread when it wakes.
    // SAFETY: `sched_param` consists of integers, and the call only reads it.
    match unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// On a background thread, periodically lets the threads that wait for its core run, and sleeps as
/// its [`ThreadPriority`] requires. On any other thread it does nothing.
///
/// A call reads the clock. Make one after every 10 to 200 µs of work, while holding no lock that
/// a request needs.
#[inline]
pub fn yield_if_due() {
    SCHEDULE.with_borrow_mut(|schedule| schedule.as_mut().map(Schedule::yield_if_due));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_calling_thread_gets_a_lower_priority() {
        let get_nice_value = || getpriority_process(None).unwrap();
        let initial_nice_value = get_nice_value();
        let run_in_background = move || {
            lower_thread_priority(ThreadPriority::Low);
            lower_thread_priority(ThreadPriority::Lowest);
            yield_if_due();
            get_nice_value()
        };
        assert_eq!(
            std::thread::spawn(run_in_background).join().unwrap(),
            (initial_nice_value + NICE_INCREMENT).min(19)
        );
        yield_if_due();
        assert_eq!(get_nice_value(), initial_nice_value);
    }
}
