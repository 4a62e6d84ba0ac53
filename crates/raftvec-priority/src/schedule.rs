//! When a background thread yields, and when it charges its work to the budget.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use crate::ThreadPriority;
use crate::budget::{Period, charge_period};
use crate::deficit::{Deficit, Usage};
use crate::query_gate::QUERY_GATE;

/// The time between two yields while requests leave the core mostly idle.
const MIN_YIELD_INTERVAL: Duration = Duration::from_micros(150);
/// Keeps a pause of the process from suspending the yields.
const MAX_YIELD_INTERVAL: Duration = Duration::from_millis(10);
/// One thread may use the whole share of its priority, which is this much of a core on two cores.
const MIN_TIME_SLICE_PERCENT: u32 = 10;
/// The least time between two sleeps, each of which costs a timer interrupt.
const MIN_PERIOD: Duration = Duration::from_millis(1);

/// The state of one background thread.
pub(crate) struct Schedule {
    priority: ThreadPriority,
    /// `None` if the work is never due.
    pub deadline: Option<Instant>,
    next_yield_time: Instant,
    period_start: Sample,
    /// The thread's `schedstat` file, if queries pause for its priority and the kernel has one.
    statistics_file: Option<File>,
    deficit: Deficit,
}

impl Schedule {
    pub fn new(priority: ThreadPriority) -> Self {
        let statistics_file = match priority {
            ThreadPriority::Reduced => File::open("/proc/thread-self/schedstat").ok(),
            ThreadPriority::Low | ThreadPriority::Lowest => None,
        };
        Self {
            priority,
            deadline: Some(Instant::now()),
            next_yield_time: Instant::now(),
            period_start: Sample::measure(statistics_file.as_ref()),
            statistics_file,
            deficit: Deficit::default(),
        }
    }

    /// Returns the priority whose share the thread has at `time`.
    fn get_priority(&self, time: Instant) -> ThreadPriority {
        match self.deadline {
            Some(deadline) if time >= deadline => self.priority,
            _ => ThreadPriority::Lowest,
        }
    }

    pub fn yield_if_due(&mut self) {
        let start_time = Instant::now();
        if start_time < self.next_yield_time {
            return;
        }
        if !self.deficit.is_due() {
            std::thread::yield_now();
        }
        // A yield forfeits the rest of the time slice, so with a fixed interval a saturated core
        // would starve the thread.
        let percent =
            (self.get_priority(start_time).get_core_percent()).max(MIN_TIME_SLICE_PERCENT);
        let interval = start_time.elapsed() * percent / (100 - percent);
        if self.period_start.time.elapsed() >= MIN_PERIOD {
            self.end_period();
        }
        // A reservation expires unless the next period ends soon.
        let interval = interval * u32::from(!self.deficit.is_due());
        self.next_yield_time =
            Instant::now() + interval.clamp(MIN_YIELD_INTERVAL, MAX_YIELD_INTERVAL);
    }

    pub fn clear_deficit(&mut self) {
        if std::mem::take(&mut self.deficit).is_due() {
            QUERY_GATE.release_core();
        }
    }

    fn update_deficit(&mut self, priority: ThreadPriority, usage: Usage) {
        let was_due = self.deficit.is_due();
        (self.deficit).record_usage(usage, priority.get_core_percent());
        if self.deficit.is_due() {
            QUERY_GATE.reserve_core();
        } else if was_due {
            QUERY_GATE.release_core();
        }
    }

    fn end_period(&mut self) {
        let end = Sample::measure(self.statistics_file.as_ref());
        let start = std::mem::replace(&mut self.period_start, end);
        let cpu_time = end.cpu_time - start.cpu_time;
        let priority = self.get_priority(end.time);
        self.update_deficit(
            priority,
            Usage {
                cpu_time,
                run_queue_time: end.run_queue_time.saturating_sub(start.run_queue_time),
                query_cpu_time: end.query_cpu_time - start.query_cpu_time,
            },
        );
        let sleep_duration = charge_period(Period {
            priority,
            start_time: start.time,
            end_time: end.time,
            cpu_time,
            has_deficit: self.deficit.is_due(),
        });
        if !sleep_duration.is_zero() {
            // The threads of its priority have had their share together.
            self.clear_deficit();
            std::thread::sleep(sleep_duration);
            self.period_start.time += sleep_duration;
        }
    }
}

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    cpu_time: Duration,
    run_queue_time: Duration,
    query_cpu_time: Duration,
}

impl Sample {
    fn measure(statistics_file: Option<&File>) -> Self {
        Self {
            time: Instant::now(),
            cpu_time: get_thread_cpu_time(),
            run_queue_time: statistics_file
                .and_then(read_run_queue_time)
                .unwrap_or_default(),
            query_cpu_time: QUERY_GATE.get_cpu_time_per_core(),
        }
    }
}

/// The file has three integers, of which the second is that time in nanoseconds.
fn read_run_queue_time(statistics_file: &File) -> Option<Duration> {
    let mut buffer = [0; 64];
    let length = statistics_file.read_at(&mut buffer, 0).ok()?;
    let field = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?;
    field.parse().ok().map(Duration::from_nanos)
}

/// Returns the CPU time of the calling thread. It makes a system call.
pub fn get_thread_cpu_time() -> Duration {
    read_cpu_clock(libc::CLOCK_THREAD_CPUTIME_ID)
}

pub(crate) fn read_cpu_clock(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec::default();
    // SAFETY: `time` is writable. The call cannot fail with the clocks of this thread and process.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_gets_the_share_of_its_priority_only_from_its_deadline_on() {
        let (mut schedule, now) = (Schedule::new(ThreadPriority::Reduced), Instant::now());
        let times = [now, now + MIN_PERIOD];
        for (deadline, expected_percents) in [
            (schedule.deadline, [40, 40]),
            (Some(times[1]), [5, 40]),
            (None, [5, 5]),
        ] {
            schedule.deadline = deadline;
            let percents = times.map(|time| schedule.get_priority(time).get_core_percent());
            assert_eq!(percents, expected_percents);
        }
    }
}
