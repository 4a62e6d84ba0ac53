//! The CPU time that the background threads of the process may use together. See journal 219.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raftvec_resources::{get_core_count, get_cpu_quota};

use crate::schedule::read_cpu_clock;
use crate::{ThreadPriority, has_query_backlog};

/// Once a cgroup's quota is used up, the kernel stops all threads for the rest of its period.
const MAX_QUOTA_FRACTION: f64 = 0.85;
/// The process may use the time that it left unused for this long. It is a tenth of that period.
const QUOTA_BURST: Duration = Duration::from_millis(10);
/// The backlog may be gone long before a longer sleep would end.
const MAX_SLEEP_DURATION: Duration = Duration::from_millis(100);
/// A thread with a deficit may use the share that its priority left unused for this long.
const MAX_CREDIT_AGE: Duration = Duration::from_millis(100);

static BUDGET: LazyLock<Mutex<Budget>> = LazyLock::new(|| {
    Mutex::new(Budget::new(
        get_core_count(),
        get_cpu_quota(),
        Instant::now(),
    ))
});

/// The work of one thread since its last charge.
#[derive(Clone, Copy)]
pub(crate) struct Period {
    pub priority: ThreadPriority,
    pub start_time: Instant,
    pub end_time: Instant,
    pub cpu_time: Duration,
    /// Whether query threads pause for the thread.
    pub has_deficit: bool,
}

/// Charges `period`, and returns how long its thread must sleep.
pub(crate) fn charge_period(period: Period) -> Duration {
    let has_backlog = period.has_deficit || has_query_backlog();
    if !has_backlog && get_cpu_quota().is_none() {
        return Duration::ZERO;
    }
    let get_process_cpu_time = || read_cpu_clock(libc::CLOCK_PROCESS_CPUTIME_ID);
    BUDGET
        .lock()
        .charge_period(period, has_backlog, get_process_cpu_time)
}

/// Background work takes all spare time. While queries have a backlog or the quota is nearly used
/// up, each priority gets only its share.
struct Budget {
    /// The quota, if there is one.
    core_count: f64,
    has_quota: bool,
    /// For each priority, when its share will have paid for its work.
    share_end_times: [Instant; ThreadPriority::COUNT],
    /// When the quota will have paid for `process_cpu_time`.
    quota_end_time: Instant,
    process_cpu_time: Duration,
}

impl Budget {
    fn new(core_count: usize, quota: Option<f64>, now: Instant) -> Self {
        Self {
            core_count: quota.unwrap_or(core_count as f64),
            has_quota: quota.is_some(),
            share_end_times: [now; ThreadPriority::COUNT],
            quota_end_time: now,
            process_cpu_time: Duration::ZERO,
        }
    }

    fn charge_period(
        &mut self,
        period: Period,
        has_backlog: bool,
        get_process_cpu_time: impl FnOnce() -> Duration,
    ) -> Duration {
        let now = period.end_time;
        if self.has_quota {
            self.charge_quota(now, get_process_cpu_time());
        }
        let share = self.core_count * f64::from(period.priority.get_core_percent()) / 100.0;
        let share_end_time = &mut self.share_end_times[period.priority as usize];
        let start_time = period.start_time - MAX_CREDIT_AGE * period.has_deficit.into();
        let paid_time = start_time.max(*share_end_time) + period.cpu_time.div_f64(share);
        let limit = if has_backlog {
            now + MAX_SLEEP_DURATION
        } else {
            self.quota_end_time
        };
        // Work in spare time leaves no debt.
        *share_end_time = paid_time.min(limit);
        *share_end_time - now
    }

    fn charge_quota(&mut self, now: Instant, process_cpu_time: Duration) {
        let used_time = process_cpu_time.saturating_sub(self.process_cpu_time);
        self.process_cpu_time += used_time;
        let end_time =
            self.quota_end_time + used_time.div_f64(self.core_count * MAX_QUOTA_FRACTION);
        self.quota_end_time = end_time.clamp(now - QUOTA_BURST, now + MAX_SLEEP_DURATION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ThreadPriority::{Lowest, Reduced};

    const STEP: Duration = Duration::from_micros(100);
    const PERIOD: Duration = Duration::from_millis(1);
    const STEP_COUNT: u32 = 50_000;

    /// Runs busy `threads` on four cores, or under `quota` on a large host, beside requests that use
    /// `request_percent` of a core. Returns the percentage of a core that each priority gets.
    fn simulate_threads(
        threads: &[ThreadPriority],
        quota: Option<f64>,
        request_percent: u32,
        has_backlog: bool,
    ) -> [u32; 2] {
        let start_time = Instant::now();
        let mut budget = Budget::new(4, quota, start_time);
        let mut wake_times = vec![start_time; threads.len()];
        let (mut process_cpu_time, mut step_counts) = (Duration::ZERO, [0; 2]);
        for now in (0..STEP_COUNT).map(|step| start_time + STEP * step) {
            process_cpu_time += STEP * request_percent / 100;
            for (&priority, wake_time) in threads.iter().zip(&mut wake_times) {
                if now >= *wake_time + PERIOD {
                    let period = Period {
                        priority,
                        start_time: *wake_time,
                        end_time: now,
                        cpu_time: PERIOD,
                        has_deficit: false,
                    };
                    *wake_time =
                        now + budget.charge_period(period, has_backlog, || process_cpu_time);
                }
                if now >= *wake_time {
                    process_cpu_time += STEP;
                    step_counts[usize::from(matches!(priority, Lowest))] += 1;
                }
            }
        }
        step_counts.map(|count: u32| (count * 20 + STEP_COUNT / 2) / STEP_COUNT * 5)
    }

    #[test]
    fn backlog_limits_each_priority_to_its_share_whatever_its_thread_count() {
        for save_count in [1, 12] {
            let threads = [vec![Reduced; 4], vec![Lowest; save_count]].concat();
            assert_eq!(simulate_threads(&threads, None, 0, true), [160, 20]);
        }
        assert_eq!(simulate_threads(&[Reduced; 4], None, 0, false), [400, 0]);
    }

    #[test]
    fn thread_with_a_deficit_uses_the_unused_share_before_it_sleeps() {
        let start_time = Instant::now();
        let mut budget = Budget::new(1, None, start_time);
        let is_awake = |&index: &u32| {
            let period = Period {
                priority: Reduced,
                start_time: start_time + PERIOD * index,
                end_time: start_time + PERIOD * (index + 1),
                cpu_time: PERIOD,
                has_deficit: true,
            };
            budget.charge_period(period, true, Duration::default) < STEP
        };
        assert_eq!((30..100).take_while(is_awake).count(), 20);
    }

    #[test]
    fn background_work_takes_what_requests_leave_of_a_quota_and_at_least_its_share() {
        for (request_percent, expected_percent) in [(0, 170), (50, 120), (150, 80)] {
            let percents = simulate_threads(&[Reduced; 2], Some(2.0), request_percent, false);
            assert_eq!(percents, [expected_percent, 0]);
        }
    }
}
