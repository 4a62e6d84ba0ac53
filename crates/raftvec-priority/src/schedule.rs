//! When a background thread yields, and how long it sleeps.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::ThreadPriority;

/// The time between two yields while requests leave the core mostly idle.
const MIN_YIELD_INTERVAL: Duration = Duration::from_micros(150);
/// Keeps a pause of the process from suspending the yields.
const MAX_YIELD_INTERVAL: Duration = Duration::from_millis(10);
/// The ratio of the scheduler's weights at the thread's nice value.
const WAIT_TIME_PER_RUN_TIME: u32 = 3;
/// The least time between two sleeps, each of which costs a timer interrupt.
const MIN_PERIOD: Duration = Duration::from_millis(1);
/// The backlog may be gone long before a longer sleep would end.
const MAX_SLEEP_DURATION: Duration = Duration::from_millis(100);

static BACKLOG_REPORT_COUNT: AtomicU64 = AtomicU64::new(0);

/// Limits all background threads of the process to the shares of their [`ThreadPriority`]. Call it
/// about once per millisecond for as long as queries wait for a core.
pub fn report_query_backlog() {
    BACKLOG_REPORT_COUNT.fetch_add(1, Relaxed);
}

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
        let interval = start_time.elapsed() / WAIT_TIME_PER_RUN_TIME;
        if start_time - self.period_start.time >= MIN_PERIOD {
            std::thread::sleep(self.get_sleep_duration(Sample::measure()));
            self.period_start = Sample::measure();
        }
        self.next_yield_time =
            Instant::now() + interval.clamp(MIN_YIELD_INTERVAL, MAX_YIELD_INTERVAL);
    }

    fn get_sleep_duration(&self, period_end: Sample) -> Duration {
        let period_start = self.period_start;
        if period_end.backlog_report_count == period_start.backlog_report_count {
            return Duration::ZERO;
        }
        let period_per_cpu_time = match self.priority {
            ThreadPriority::Low => 4,
            ThreadPriority::Lowest => 10,
        };
        ((period_end.cpu_time - period_start.cpu_time) * period_per_cpu_time)
            .saturating_sub(period_end.time - period_start.time)
            .min(MAX_SLEEP_DURATION)
    }
}

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    cpu_time: Duration,
    backlog_report_count: u64,
}

impl Sample {
    fn measure() -> Self {
        Self {
            time: Instant::now(),
            cpu_time: get_thread_cpu_time(),
            backlog_report_count: BACKLOG_REPORT_COUNT.load(Relaxed),
        }
    }
}

fn get_thread_cpu_time() -> Duration {
    let mut time = libc::timespec::default();
    // SAFETY: `time` is writable. The call cannot fail with this clock.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ThreadPriority::{Low, Lowest};

    fn get_sleep_ms(
        priority: ThreadPriority,
        cpu_ms: u64,
        elapsed_ms: u64,
        report_count: u64,
    ) -> u128 {
        let schedule = Schedule::new(priority);
        let mut period_end = schedule.period_start;
        period_end.cpu_time += Duration::from_millis(cpu_ms);
        period_end.time += Duration::from_millis(elapsed_ms);
        period_end.backlog_report_count += report_count;
        schedule.get_sleep_duration(period_end).as_millis()
    }

    #[test]
    fn thread_sleeps_only_if_it_exceeds_its_share_during_a_backlog() {
        assert_eq!(get_sleep_ms(Lowest, 2, 2, 0), 0);
        assert_eq!(get_sleep_ms(Lowest, 2, 2, 1), 18);
        assert_eq!(get_sleep_ms(Low, 2, 2, 1), 6);
        assert_eq!(get_sleep_ms(Low, 2, 5, 1), 3);
        assert_eq!(get_sleep_ms(Low, 2, 9, 1), 0);
        assert_eq!(get_sleep_ms(Low, 900, 900, 1), 100);
    }
}
