//! Scheduling of the background threads that index, save and transfer.
//!
//! A nice value alone has two defects (journal 100). Linux often lets the thread run until the next
//! timer tick while a request waits for its core. And it gets a whole core whenever the threads that
//! serve requests share the others. Background work therefore calls [`yield_if_due`] in its loops.
//!
//! Work takes what queries leave until its deadline. All such work shares one small part of a saturated
//! node, and only work that is due gets the larger share of its [`ThreadPriority`].
//!
//! The threads that make queries cheaper also get their share against any number of blocking query
//! threads, each of which takes a [`QueryPermit`] for a job.

mod backlog;
mod budget;
mod deficit;
mod page_faults;
mod query_delay;
mod query_gate;
mod schedule;

use std::cell::RefCell;
use std::io;
use std::panic::resume_unwind;
use std::time::{Duration, Instant};

use rustix::process::{getpid, getpriority_process, setpriority_process};

pub use crate::backlog::{are_queries_late, has_query_backlog, record_query_wait};
pub use crate::page_faults::PageFaultPermit;
pub use crate::query_delay::get_query_delay;
pub use crate::query_gate::QueryPermit;
use crate::schedule::Schedule;
pub use crate::schedule::get_thread_cpu_time;

/// The share of all cores that the threads of a priority keep together while queries have a backlog.
/// An overloaded shard needs its returning replica most, so `SCHED_IDLE`, which would stop a
/// recovery, is not used.
#[derive(Clone, Copy, Debug)]
pub enum ThreadPriority {
    /// 40%, for work that makes queries cheaper or is overdue.
    Reduced,
    /// 25%, for work that adds a replica.
    Low,
    /// 5%, for work that can wait. Every thread has it before its [`set_deadline`].
    Lowest,
}

impl ThreadPriority {
    const COUNT: usize = 3;

    fn get_core_percent(self) -> u32 {
        match self {
            Self::Reduced => 40,
            Self::Low => 25,
            Self::Lowest => 5,
        }
    }

    /// The scheduler's weights give 39% and 25%. A higher value would let other processes starve
    /// the thread.
    fn get_nice_increment(self) -> i32 {
        match self {
            Self::Reduced => 2,
            Self::Low | Self::Lowest => 5,
        }
    }
}

thread_local! {
    /// `None` unless the thread has called [`lower_thread_priority`].
    static SCHEDULE: RefCell<Option<Schedule>> = const { RefCell::new(None) };
}

/// Makes the calling thread a background thread. This cannot be undone.
pub fn lower_thread_priority(priority: ThreadPriority) {
    SCHEDULE.set(Some(Schedule::new(priority)));
    if let Err(error) = set_scheduling_attributes(priority.get_nice_increment()) {
        tracing::warn!(%error, "cannot lower the priority of a thread");
    }
}

/// On Linux each thread has its own attributes, and the process id names the main thread.
fn set_scheduling_attributes(nice_increment: i32) -> io::Result<()> {
    setpriority_process(None, getpriority_process(Some(getpid()))? + nice_increment)?;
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

/// Gives the calling background thread the share of [`ThreadPriority::Lowest`] until `deadline`, or
/// from now on without one. A new background thread is due at once.
pub fn set_deadline(deadline: Option<Instant>) {
    SCHEDULE.with_borrow_mut(|schedule| schedule.as_mut().map(|state| state.deadline = deadline));
}

/// Runs `work` on a new background thread, and waits for it. After `max_deferral`, it gets the share of
/// [`ThreadPriority::Reduced`]. The calling thread could not regain its own priority afterwards.
///
/// If no thread can start, `work` runs on the calling one, at its priority.
pub fn run_in_background<T: Send>(max_deferral: Duration, work: impl FnOnce() -> T + Send) -> T {
    let mut work = Some(work);
    let run_work = || {
        lower_thread_priority(ThreadPriority::Reduced);
        set_deadline(Instant::now().checked_add(max_deferral));
        let output = work.take().map(|work| work());
        release_reserved_core();
        output
    };
    let output = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, run_work);
        let thread = thread.inspect_err(|error| tracing::warn!(%error, "cannot start a thread"));
        (thread.ok()?.join()).unwrap_or_else(|panic| resume_unwind(panic))
    });
    output.unwrap_or_else(|| work.expect("work runs only once")())
}

/// Ends the pause of query threads that the calling background thread may have caused. Call it
/// before the thread waits for new work.
pub fn release_reserved_core() {
    SCHEDULE.with_borrow_mut(|schedule| schedule.as_mut().map(Schedule::clear_deficit));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes the calling thread's attempts to start another fail as at `RLIMIT_NPROC` or `pids.max`.
    fn refuse_new_threads() {
        use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
        let instructions = [
            (BPF_LD | BPF_W | BPF_ABS, 0, 0),
            (BPF_JMP | BPF_JEQ, 2, libc::SYS_clone as u32),
            (BPF_JMP | BPF_JEQ, 1, libc::SYS_clone3 as u32),
            (BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
            (BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EAGAIN as u32),
        ];
        let mut instructions = instructions.map(|(code, jt, k)| libc::sock_filter {
            code: code as u16,
            jt,
            jf: 0,
            k,
        });
        let program = libc::sock_fprog {
            len: instructions.len() as u16,
            filter: instructions.as_mut_ptr(),
        };
        // SAFETY: the kernel copies `program`, and both settings apply only to this thread.
        unsafe {
            assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
            let mode = libc::SECCOMP_MODE_FILTER as libc::c_ulong;
            assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, mode, &program), 0);
        }
    }

    #[test]
    fn work_runs_on_the_calling_thread_if_no_other_can_start() {
        let get_thread_id = || std::thread::current().id();
        let run_test = move || {
            assert_ne!(
                run_in_background(Duration::ZERO, get_thread_id),
                get_thread_id()
            );
            refuse_new_threads();
            assert_eq!(
                run_in_background(Duration::ZERO, get_thread_id),
                get_thread_id()
            );
        };
        std::thread::spawn(run_test).join().unwrap();
    }

    #[test]
    fn only_the_calling_thread_gets_a_lower_priority() {
        let get_nice_value = || getpriority_process(None).unwrap();
        let initial_nice_value = get_nice_value();
        let run_in_background = move || {
            lower_thread_priority(ThreadPriority::Reduced);
            lower_thread_priority(ThreadPriority::Lowest);
            yield_if_due();
            get_nice_value()
        };
        assert_eq!(
            std::thread::spawn(run_in_background).join().unwrap(),
            (initial_nice_value + 5).min(19)
        );
        yield_if_due();
        assert_eq!(get_nice_value(), initial_nice_value);
    }
}
