//! Measures whether query threads have kept a background thread below its share.
//!
//! A nice value gives that share only against one runnable thread on the core (journal 930).

use std::time::Duration;

/// A smaller deficit is not worth a pause of the queries.
const MIN_DEFICIT: Duration = Duration::from_millis(2);
/// Bounds the length of one pause.
const MAX_DEFICIT: Duration = Duration::from_millis(20);
/// A thread is owed at most this multiple of the query threads' CPU time on one core. A wait that
/// other threads or processes cause therefore pauses no query, and pauses never starve queries.
const MAX_TIME_PER_QUERY_TIME: u32 = 2;

/// The times of one period of a background thread.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub cpu_time: Duration,
    /// The time in which the thread was runnable and had no core.
    pub run_queue_time: Duration,
    /// The CPU time of all query threads, divided by the number of cores.
    pub query_cpu_time: Duration,
}

/// The CPU time that one thread is owed.
#[derive(Default)]
pub(crate) struct Deficit {
    /// By its share of the time in which it was runnable.
    share_time: Duration,
    /// By [`MAX_TIME_PER_QUERY_TIME`].
    query_time: Duration,
    is_due: bool,
}

impl Deficit {
    pub fn record_usage(&mut self, usage: Usage, core_percent: u32) {
        let share_time = (usage.cpu_time + usage.run_queue_time) * core_percent / 100;
        let query_time = usage.query_cpu_time * MAX_TIME_PER_QUERY_TIME;
        self.share_time = (self.share_time + share_time)
            .saturating_sub(usage.cpu_time)
            .min(MAX_DEFICIT);
        self.query_time = (self.query_time + query_time)
            .saturating_sub(usage.cpu_time)
            .min(MAX_DEFICIT * MAX_TIME_PER_QUERY_TIME);
        let threshold = MIN_DEFICIT * u32::from(!self.is_due);
        self.is_due = self.share_time.min(self.query_time) > threshold;
    }

    /// Returns whether the thread needs a core without query threads.
    pub fn is_due(&self) -> bool {
        self.is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(1);
    /// Linux's scheduling weights at the nice values 0 and 2.
    const QUERY_WEIGHT: u32 = 1024;
    const BACKGROUND_WEIGHT: u32 = 655;

    /// Divides one core by weight. Query threads pause while the deficit is due, and other threads
    /// never do. Returns the percentages of the background thread and of the query threads.
    fn simulate_core(query_thread_count: u32, other_thread_count: u32) -> [u128; 2] {
        let (mut deficit, mut totals) = (Deficit::default(), [Duration::ZERO; 3]);
        for _ in 0..10_000 {
            let get_time = |thread_count| PERIOD * thread_count * QUERY_WEIGHT / BACKGROUND_WEIGHT;
            let query_cpu_time = get_time(query_thread_count * u32::from(!deficit.is_due()));
            let run_queue_time = query_cpu_time + get_time(other_thread_count);
            let usage = Usage {
                cpu_time: PERIOD,
                run_queue_time,
                query_cpu_time,
            };
            deficit.record_usage(usage, 40);
            totals[0] += PERIOD;
            totals[1] += query_cpu_time;
            totals[2] += PERIOD + run_queue_time;
        }
        [0, 1].map(|index| (100 * totals[index] + totals[2] / 2).as_nanos() / totals[2].as_nanos())
    }

    #[test]
    fn thread_gets_its_share_beside_any_number_of_query_threads() {
        for query_thread_count in [1, 2, 3, 9, 17] {
            let [percent, _] = simulate_core(query_thread_count, 0);
            assert!(
                (40..=45).contains(&percent),
                "percent={percent} with query_thread_count={query_thread_count}"
            );
        }
    }

    #[test]
    fn pauses_leave_queries_half_of_the_time_of_a_thread_that_others_starve() {
        for other_thread_count in [1, 4] {
            let [background_percent, query_percent] = simulate_core(8, other_thread_count);
            assert!(
                query_percent.abs_diff(background_percent / 2) <= 1,
                "background_percent={background_percent}, query_percent={query_percent}"
            );
        }
    }

    #[test]
    fn wait_for_the_disk_or_another_process_is_no_deficit() {
        let long_time = 100 * PERIOD;
        for (run_queue_time, query_cpu_time) in
            [(Duration::ZERO, long_time), (long_time, Duration::ZERO)]
        {
            let mut deficit = Deficit::default();
            let usage = Usage {
                cpu_time: PERIOD,
                run_queue_time,
                query_cpu_time,
            };
            deficit.record_usage(usage, 40);
            assert!(!deficit.is_due());
        }
    }
}
