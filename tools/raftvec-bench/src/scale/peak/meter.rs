//! The CPU time and the attempts that a window of load takes.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, process};

use raftvec_harness::{AttemptCounts, LocalNode};
use serde::Serialize;

use crate::scale::generator::LoadGenerator;

/// The unit of the times in `/proc`, on every architecture that the server supports.
const TICKS_PER_S: f64 = 100.0;

#[derive(Default, Serialize)]
pub struct Cost {
    /// Of all nodes. It lacks the time of the processes that were killed.
    pub server_cores: f64,
    /// By the first word of the name. It lacks the threads that have exited.
    pub cores_by_thread: BTreeMap<String, f64>,
    pub generator_cores: f64,
    pub shard_requests_per_query: f64,
    /// Hedges and retries included.
    pub attempts_per_shard_request: f64,
}

/// The name and the CPU seconds of processes or threads, by their directory in `/proc`.
type CpuTimes = HashMap<PathBuf, (String, f64)>;

/// The totals at one time.
pub struct Meter {
    time: Duration,
    attempts: AttemptCounts,
    servers: CpuTimes,
    threads: CpuTimes,
    generator: CpuTimes,
}

impl Meter {
    pub fn read(generator: &LoadGenerator, nodes: &[LocalNode]) -> Self {
        let get_directory = |pid: u32| PathBuf::from(format!("/proc/{pid}"));
        let servers = nodes
            .iter()
            .filter_map(LocalNode::get_pid)
            .map(get_directory);
        let tasks = servers
            .clone()
            .flat_map(|directory| fs::read_dir(directory.join("task")));
        Self {
            time: generator.monitor.get_time(),
            attempts: generator.database.get_attempt_counts(),
            threads: read_cpu_times(tasks.flatten().flatten().map(|entry| entry.path())),
            servers: read_cpu_times(servers),
            generator: read_cpu_times([get_directory(process::id())].into_iter()),
        }
    }

    /// Returns the window since `earlier`, and its cost.
    pub fn subtract(&self, earlier: &Self) -> (Range<Duration>, Cost) {
        let duration_s = (self.time - earlier.time).as_secs_f64();
        let compute_cores = |select: fn(&Self) -> &CpuTimes| {
            let mut cores = BTreeMap::<String, f64>::new();
            for (directory, (name, cpu_s)) in select(self) {
                let initial_s = select(earlier).get(directory).map_or(0.0, |entry| entry.1);
                *cores.entry(name.clone()).or_default() += (cpu_s - initial_s) / duration_s;
            }
            cores
        };
        let counts = self.attempts - earlier.attempts;
        let cost = Cost {
            server_cores: compute_cores(|meter| &meter.servers).values().sum(),
            cores_by_thread: compute_cores(|meter| &meter.threads),
            generator_cores: compute_cores(|meter| &meter.generator).values().sum(),
            shard_requests_per_query: counts.shard_request_count as f64 / counts.query_count as f64,
            attempts_per_shard_request: counts.attempt_count as f64
                / counts.shard_request_count as f64,
        };
        (earlier.time..self.time, cost)
    }
}

fn read_cpu_times(directories: impl Iterator<Item = PathBuf>) -> CpuTimes {
    let read_stat =
        |directory: &Path| parse_stat(&fs::read_to_string(directory.join("stat")).ok()?);
    directories
        .filter_map(|directory| read_stat(&directory).map(|entry| (directory, entry)))
        .collect()
}

/// Returns the first word of `comm`, and the sum of `utime` and `stime`. See proc_pid_stat(5).
fn parse_stat(text: &str) -> Option<(String, f64)> {
    let (name, fields) = text.split_once('(')?.1.rsplit_once(") ")?;
    let times = fields.split(' ').skip(11).take(2);
    let tick_count: Option<f64> = times.map(|field| field.parse::<f64>().ok()).sum();
    Some((
        name.split('-').next()?.to_owned(),
        tick_count? / TICKS_PER_S,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stat_gives_the_thread_group_and_its_user_and_system_time() {
        let text = "41 (index-1) S 1 41 41 0 -1 4194368 900 0 7 0 250 50 11 13 20 0 9";
        assert_eq!(parse_stat(text), Some(("index".to_owned(), 3.0)));
    }
}
