//! When a background thread yields, and how long it sleeps.

use std::time::{Duration, Instant};

use crate::{ThreadPriority, has_query_backlog};

/// The time between two yields while requests leave the core mostly idle.
const MIN_YIELD_INTERVAL: Duration = Duration::from_micros(150);
/// Keeps a pause of the process from suspending the yields.
const MAX_YIELD_INTERVAL: Duration = Duration::from_millis(10);
/// The least time between two sleeps, each of which costs a timer interrupt.
const MIN_PERIOD: Duration = Duration::from_millis(1);
/// The backlog may be gone long before a longer sleep would end.
const MAX_SLEEP_DURATION: Duration = Duration::from_millis(100);

/// The state of one background thread.
pub(crate) struct Schedule {
    priority: ThreadPriority,
    next_yield_time: Instant,
    period_start: Sample,
}

impl Schedule {
    pub fn new(priority: ThreadPriority) -> Self {
        Self {
            priority,
            next_yield_time: Instant::now(),
            period_start: Sample::measure(),
        }
    }

    pub fn yield_if_due(&mut self) {
        let start_time = Instant::now();
        if start_time < self.next_yield_time {
            return;
        }
        std::thread::yield_now();
        // A yield forfeits the rest of the time slice, so with a fixed interval a saturated core
        // would starve the thread.
        let percent = self.priority.get_core_percent();
        let interval = start_time.elapsed() * percent / (100 - percent);
        if start_time - self.period_start.time >= MIN_PERIOD {
            if has_query_backlog() {
                std::thread::sleep(self.get_sleep_duration(Sample::measure()));
            }
            self.period_start = Sample::measure();
        }
        self.next_yield_time =
            Instant::now() + interval.clamp(MIN_YIELD_INTERVAL, MAX_YIELD_INTERVAL);
    }

    fn get_sleep_duration(&self, period_end: Sample) -> Duration {
        let period_start = self.period_start;
        ((period_end.cpu_time - period_start.cpu_time) * 100 / self.priority.get_core_percent())
            .saturating_sub(period_end.time - period_start.time)
            .min(MAX_SLEEP_DURATION)
    }
}

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    cpu_time: Duration,
}

impl Sample {
    fn measure() -> Self {
        Self {
            time: Instant::now(),
            cpu_time: get_thread_cpu_time(),
        }
    }
}

/// Returns the CPU time of the calling thread. It makes a system call.
pub fn get_thread_cpu_time() -> Duration {
    let mut time = libc::timespec::default();
    // SAFETY: `time` is writable. The call cannot fail with this clock.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ThreadPriority::{Low, Lowest};

    fn get_sleep_ms(priority: ThreadPriority, cpu_ms: u64, elapsed_ms: u64) -> u128 {
        let schedule = Schedule::new(priority);
        let mut period_end = schedule.period_start;
        period_end.cpu_time += Duration::from_millis(cpu_ms);
        period_end.time += Duration::from_millis(elapsed_ms);
        schedule.get_sleep_duration(period_end).as_millis()
    }

    #[test]
    fn thread_sleeps_only_if_it_exceeds_its_share() {
        assert_eq!(get_sleep_ms(Lowest, 2, 2), 18);
        assert_eq!(get_sleep_ms(Low, 2, 2), 6);
        assert_eq!(get_sleep_ms(Low, 2, 5), 3);
        assert_eq!(get_sleep_ms(Low, 2, 9), 0);
        assert_eq!(get_sleep_ms(Low, 900, 900), 100);
    }
}
