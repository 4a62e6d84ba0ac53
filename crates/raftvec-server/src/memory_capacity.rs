//! The memory that this process may use.

use std::fs::read_to_string;
use std::path::Path;

const CGROUP_ROOT: &str = "/sys/fs/cgroup";

/// Returns the process's anonymous memory plus the machine's available memory, which includes
/// mapped files, or the cgroup's limit if that is less. An unknown amount is unlimited.
pub fn measure_memory_capacity() -> u64 {
    let machine_bytes = read_byte_count("/proc/meminfo", "MemAvailable:")
        .zip(read_byte_count("/proc/self/status", "RssAnon:"))
        .map_or(u64::MAX, |(available, anonymous)| available + anonymous);
    machine_bytes.min(read_cgroup_limit().unwrap_or(u64::MAX))
}

fn read_byte_count(path: &str, field: &str) -> Option<u64> {
    let text = read_to_string(path).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(field))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? * 1_024)
}

/// Returns the lowest limit of the process's cgroup (version 2) and its ancestors.
fn read_cgroup_limit() -> Option<u64> {
    let text = read_to_string("/proc/self/cgroup").ok()?;
    let cgroup = text.lines().find_map(|line| line.strip_prefix("0::/"))?;
    let limits = Path::new(cgroup).ancestors().filter_map(|directory| {
        let path = Path::new(CGROUP_ROOT).join(directory).join("memory.max");
        read_to_string(path).ok()?.trim().parse().ok()
    });
    limits.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_is_positive_and_at_most_the_physical_memory() {
        let total_bytes = read_byte_count("/proc/meminfo", "MemTotal:").unwrap();
        assert!((1..=total_bytes).contains(&measure_memory_capacity()));
    }
}
