//! Cores, CPU time and memory.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
use serde::Serialize;

use super::LocalNode;

const CURRENT_THREAD: Pid = Pid::from_raw(0);

/// The resident set of a process.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MemoryUsage {
    /// The current size.
    pub resident_bytes: u64,
    /// The greatest size since the process started.
    pub peak_bytes: u64,
}

impl LocalNode {
    /// Returns the user and system time of all threads since the process started.
    pub fn get_cpu_time(&self) -> Result<Duration> {
        Ok(clock_getcpuclockid(self.require_pid()?)?.now()?.into())
    }

    /// Returns the memory use of the process.
    pub fn get_memory_usage(&self) -> Result<MemoryUsage> {
        let path = format!("/proc/{}/status", self.require_pid()?);
        let status = fs::read_to_string(&path)?;
        let parse_bytes = |field: &str| -> Result<u64> {
            let value = status
                .lines()
                .find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
            let kibibytes = value.with_context(|| format!("{path} lacks the field {field}"))?;
            Ok(kibibytes.trim().parse::<u64>()? * 1_024)
        };
        Ok(MemoryUsage {
            resident_bytes: parse_bytes("VmRSS:")?,
            peak_bytes: parse_bytes("VmHWM:")?,
        })
    }
}

/// Returns the cores on which the calling thread may run.
pub fn list_allowed_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(CURRENT_THREAD)?;
    Ok((0..CpuSet::count())
        .filter(|&core| allowed.is_set(core) == Ok(true))
        .collect())
}

/// Restricts the calling thread, and those that it starts later, to `cores`, unless that is empty.
pub fn pin_current_thread(cores: &[usize]) -> Result<()> {
    if cores.is_empty() {
        return Ok(());
    }
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    sched_setaffinity(CURRENT_THREAD, &set).with_context(|| format!("cannot use cores {cores:?}"))
}
