//! The share of this process's cores that the kernel and other processes use.
//!
//! It includes the cost of messages, much of which arises in interrupts, tunnels and proxies. That
//! cost differs tenfold between networks.

use std::fs::read_to_string;

use rustix::thread::{CpuSet, sched_getaffinity};

/// The kernel counts in ticks of 10 ms, so one measurement is coarse.
const SMOOTHING_DIVISOR: f64 = 4.0;
/// The index of `utime` among the fields of `/proc/self/stat` that follow the command name.
const USER_TIME_FIELD_INDEX: usize = 11;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct TickCounts {
    total: f64,
    overhead: f64,
}

#[derive(Default)]
pub struct OverheadMeter {
    previous_counts: Option<TickCounts>,
    mean_share: f64,
}

impl OverheadMeter {
    /// Returns the mean share over the last few calls, or `None` if `/proc` does not provide it.
    pub fn measure_share(&mut self) -> Option<f64> {
        let counts = parse_tick_counts(
            &read_to_string("/proc/stat").ok()?,
            &read_to_string("/proc/self/stat").ok()?,
            &sched_getaffinity(None).ok()?,
        )?;
        if let Some(previous) = self.previous_counts.replace(counts)
            && counts.total > previous.total
        {
            let share = (counts.overhead - previous.overhead) / (counts.total - previous.total);
            self.mean_share += (share - self.mean_share) / SMOOTHING_DIVISOR;
        }
        Some(self.mean_share)
    }
}

fn parse_tick_counts(system_stat: &str, process_stat: &str, cores: &CpuSet) -> Option<TickCounts> {
    let mut counts = TickCounts::default();
    for (core_index, core_counts) in system_stat.lines().filter_map(parse_core_line) {
        if core_index < CpuSet::MAX_CPU && cores.is_set(core_index) {
            counts.total += core_counts.total;
            counts.overhead += core_counts.overhead;
        }
    }
    let mut fields = process_stat.rsplit_once(')')?.1.split_whitespace();
    counts.overhead -= fields.nth(USER_TIME_FIELD_INDEX)?.parse::<f64>().ok()?;
    (counts.total > 0.0).then_some(counts)
}

/// Returns the index of a core, and its counts with all busy time as overhead.
fn parse_core_line(line: &str) -> Option<(usize, TickCounts)> {
    let (core_index, values) = line.strip_prefix("cpu")?.split_once(' ')?;
    let values: Vec<f64> = values.split(' ').flat_map(str::parse).collect();
    let &[user, nice, system, idle, iowait, irq, softirq] = values.first_chunk()?;
    let overhead = user + nice + system + irq + softirq;
    let total = overhead + idle + iowait;
    Some((core_index.parse().ok()?, TickCounts { total, overhead }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overhead_is_the_busy_time_of_the_allowed_cores_without_the_own_user_time() {
        let system_stat =
            "cpu  9 9 9 9 9 9 9 9\ncpu0 9 9 9 9 9 9 9 9\ncpu1 50 10 20 8 2 4 6 70\nintr 5";
        let process_stat = "7 (a) b) S 1 7 7 0 -1 0 0 0 0 0 45 15 0";
        let mut cores = CpuSet::new();
        assert_eq!(parse_tick_counts(system_stat, process_stat, &cores), None);
        cores.set(1);
        assert_eq!(
            parse_tick_counts(system_stat, process_stat, &cores),
            Some(TickCounts {
                total: 100.0,
                overhead: 45.0
            })
        );
    }
}
