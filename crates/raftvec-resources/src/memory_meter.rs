//! Measures the memory that the process uses, and the most that it could use.

use std::fs::read_to_string;
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};

use crate::cgroup::{Cgroups, find_number};
use crate::get_core_count;

/// The machine's and the cgroups' statistics take longer to read than those of the process.
const SHARED_LIMIT_LIFETIME: Duration = Duration::from_millis(200);
/// Resource limits count the 2 MiB stack of each thread, and a burst of requests starts several
/// threads for each core.
const STACK_BYTES_PER_CORE: u64 = 8 << 20;
/// Those stacks get at most this fraction of a resource limit.
const STACK_SHARE_DIVISOR: u64 = 6;

#[derive(Clone, Copy)]
pub(crate) struct MemorySample {
    pub used_bytes: u64,
    pub limit_bytes: u64,
}

pub(crate) struct MemoryMeter {
    configured_limit_bytes: u64,
    cgroups: Cgroups,
    /// What other processes leave of the machine and of the cgroups, and when that was read.
    shared_limit: Option<(u64, Instant)>,
}

impl MemoryMeter {
    pub fn new(configured_limit_bytes: Option<u64>) -> Self {
        Self {
            configured_limit_bytes: configured_limit_bytes.unwrap_or(u64::MAX),
            cgroups: Cgroups::find("memory"),
            shared_limit: None,
        }
    }

    /// Each limit counts memory in its own way. Adding what remains of it to the usage makes them
    /// comparable. Returns `None` if the usage cannot be read, as without a free file descriptor.
    pub fn take_sample(&mut self) -> Option<MemorySample> {
        let status = read_to_string("/proc/self/status").ok()?;
        let get_bytes = |field| find_number(&status, field).unwrap_or(0) << 10;
        // The kernel reclaims the other resident pages, which are unlocked pages of files.
        let used_bytes = get_bytes("RssAnon:") + get_bytes("VmLck:");
        // Locked pages of files count toward `RLIMIT_DATA` only once they are relocated, which must not fail.
        let data_bytes = get_bytes("VmData:") + get_bytes("VmLck:");
        let resource_limits = [
            (Resource::Data, data_bytes),
            (Resource::As, get_bytes("VmSize:")),
        ];
        let resource_limits = resource_limits
            .into_iter()
            .filter_map(|(resource, mapped_bytes)| {
                let limit_bytes = getrlimit(resource).current?;
                let stack_bytes = (STACK_BYTES_PER_CORE * get_core_count() as u64)
                    .min(limit_bytes / STACK_SHARE_DIVISOR);
                let available_bytes = limit_bytes.saturating_sub(mapped_bytes + stack_bytes);
                Some(used_bytes.saturating_add(available_bytes))
            });
        let limit_bytes = self
            .read_shared_limit(used_bytes)
            .min(self.configured_limit_bytes);
        Some(MemorySample {
            used_bytes,
            limit_bytes: resource_limits.fold(limit_bytes, u64::min),
        })
    }

    fn read_shared_limit(&mut self, used_bytes: u64) -> u64 {
        if let Some((limit_bytes, time)) = self.shared_limit
            && time.elapsed() < SHARED_LIMIT_LIFETIME
        {
            return limit_bytes;
        }
        let machine = read_to_string("/proc/meminfo").unwrap_or_default();
        let machine_bytes = find_number(&machine, "MemAvailable:").map(|kib| kib << 10);
        let available_bytes = machine_bytes
            .into_iter()
            .chain(self.cgroups.read_available_bytes());
        let limit_bytes = available_bytes
            .min()
            .map_or(u64::MAX, |bytes| used_bytes + bytes);
        self.shared_limit = Some((limit_bytes, Instant::now()));
        limit_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_is_at_most_the_physical_memory_and_the_configured_limit() {
        let machine = read_to_string("/proc/meminfo").unwrap();
        let total_bytes = find_number(&machine, "MemTotal:").unwrap() << 10;
        let sample = MemoryMeter::new(Some(u64::MAX)).take_sample().unwrap();
        assert!(0 < sample.used_bytes && sample.used_bytes < sample.limit_bytes);
        assert!(sample.limit_bytes <= total_bytes);
        let sample = MemoryMeter::new(Some(1 << 20)).take_sample().unwrap();
        assert_eq!(sample.limit_bytes, 1 << 20);
    }
}
