//! Reads the limits of the process's control groups, in versions 1 and 2.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};

/// The names that differ between the versions.
struct MemoryFiles {
    /// The lowest applies. Above `memory.high`, the kernel throttles every allocation.
    limits: &'static [&'static str],
    /// The fields of `memory.stat` that the kernel cannot reclaim without swap.
    unreclaimable_fields: &'static [&'static str],
}

const MEMORY_FILES: [MemoryFiles; 2] = [
    MemoryFiles {
        limits: &["memory.limit_in_bytes"],
        unreclaimable_fields: &["total_rss", "total_shmem", "total_unevictable"],
    },
    MemoryFiles {
        limits: &["memory.max", "memory.high"],
        unreclaimable_fields: &[
            "anon",
            "shmem",
            "unevictable",
            "slab_unreclaimable",
            "pagetables",
            "sock",
        ],
    },
];
/// Version 1 reports no limit as a number near `i64::MAX`.
const MIN_UNLIMITED_BYTES: u64 = 1 << 62;

/// The directories of the process's groups for one controller, and of their ancestors.
pub(crate) struct Cgroups(Vec<PathBuf>);

impl Cgroups {
    pub fn find(controller: &str) -> Self {
        let membership = read_to_string("/proc/self/cgroup").unwrap_or_default();
        Self::from_membership(Path::new("/sys/fs/cgroup"), &membership, controller)
    }

    /// A container may have its own group mounted as the root, which is then the only ancestor that
    /// exists.
    fn from_membership(root: &Path, membership: &str, controller: &str) -> Self {
        let groups = membership.lines().filter_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            if controllers.is_empty() {
                return Some((root.to_owned(), Path::new(path)));
            }
            let has_controller = controllers.split(',').any(|name| name == controller);
            has_controller.then(|| (root.join(controller), Path::new(path)))
        });
        let directories =
            groups.flat_map(|(mount, path)| path.ancestors().map(move |path| mount.join(path)));
        Self(directories.filter(|path| path.is_dir()).collect())
    }

    /// Returns the least difference between a group's limit and its unreclaimable memory.
    pub fn read_available_bytes(&self) -> Option<u64> {
        let read_group = |directory: &PathBuf| {
            MEMORY_FILES.iter().find_map(|files| {
                let limits = files.limits.iter().map(|name| directory.join(name));
                let limit = limits.filter_map(|path| read_number(&path)).min()?;
                (limit < MIN_UNLIMITED_BYTES).then_some(())?;
                let statistics = read_to_string(directory.join("memory.stat")).ok()?;
                let fields = files.unreclaimable_fields.iter();
                let used = fields.filter_map(|field| find_number(&statistics, field));
                Some(limit.saturating_sub(used.sum()))
            })
        };
        self.0.iter().filter_map(read_group).min()
    }

    /// Returns the lowest quota, in cores.
    pub fn read_cpu_quota(&self) -> Option<f64> {
        let read_group = |directory: &PathBuf| {
            let (quota, period) = match read_to_string(directory.join("cpu.max")) {
                Ok(text) => {
                    let (quota, period) = text.trim().split_once(' ')?;
                    (quota.parse().ok()?, period.parse().ok()?)
                }
                Err(_) => (
                    read_number(&directory.join("cpu.cfs_quota_us"))?,
                    read_number(&directory.join("cpu.cfs_period_us"))?,
                ),
            };
            Some(quota as f64 / period as f64)
        };
        self.0.iter().filter_map(read_group).reduce(f64::min)
    }
}

/// Returns `None` also for `max` and -1, which mean no limit.
fn read_number(path: &Path) -> Option<u64> {
    read_to_string(path).ok()?.trim().parse().ok()
}

/// Returns the second word of the line whose first word is `field`.
pub(crate) fn find_number(text: &str, field: &str) -> Option<u64> {
    text.lines().find_map(|line| {
        let mut words = line.split_whitespace();
        (words.next()? == field).then(|| words.next()?.parse().ok())?
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_limits(membership: &str, files: &[(&str, &str)]) -> (Option<u64>, Option<f64>) {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in files {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let find = |controller| Cgroups::from_membership(root.path(), membership, controller);
        (
            find("memory").read_available_bytes(),
            find("cpu").read_cpu_quota(),
        )
    }

    #[test]
    fn tightest_ancestor_decides_in_version_2() {
        let files = [
            ("pod/node/memory.max", "900\n"),
            ("pod/node/memory.stat", "anon 100\nfile 700\nanon_thp 90\n"),
            ("pod/node/cpu.max", "max 100000\n"),
            ("pod/memory.max", "1000\n"),
            ("pod/memory.stat", "anon 300\nfile 700\nshmem 50\n"),
            ("pod/cpu.max", "150000 100000\n"),
        ];
        assert_eq!(
            read_limits("0::/pod/node\n", &files),
            (Some(650), Some(1.5))
        );
    }

    #[test]
    fn lower_of_memory_high_and_memory_max_decides() {
        for (high, max) in [
            ("500", "max"),
            ("500", "900"),
            ("900", "500"),
            ("max", "500"),
        ] {
            let files = [
                ("memory.high", high),
                ("memory.max", max),
                ("memory.stat", "anon 100\n"),
            ];
            assert_eq!(read_limits("0::/\n", &files).0, Some(400));
        }
    }

    #[test]
    fn version_1_is_read_at_the_mount_of_a_container() {
        let files = [
            ("memory/memory.limit_in_bytes", "700\n"),
            (
                "memory/memory.stat",
                "rss 1\ntotal_rss 200\ntotal_cache 400\n",
            ),
            ("cpu/cpu.cfs_quota_us", "50000\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
        ];
        let membership = "4:memory:/docker/abc\n3:cpuset:/\n2:cpu,cpuacct:/docker/abc\n0::/\n";
        assert_eq!(read_limits(membership, &files), (Some(500), Some(0.5)));
    }

    #[test]
    fn groups_without_limits_report_none() {
        let files = [
            ("memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("memory/memory.stat", "total_rss 200\n"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
            ("memory.max", "max\n"),
        ];
        assert_eq!(
            read_limits("4:memory:/\n2:cpu:/\n0::/\n", &files),
            (None, None)
        );
    }
}
