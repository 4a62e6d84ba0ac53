//! The CPU time that a hypervisor withholds from this machine.

/// The position of `steal` among the times in `/proc/stat`. The later ones are parts of earlier ones.
const STEAL_INDEX: usize = 7;

/// The clock ticks of all CPUs since the machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CpuTicks {
    /// Those in which a CPU was runnable, and the hypervisor did not run it.
    pub stolen_count: u64,
    /// Those of all states, idle and stolen included.
    pub total_count: u64,
}

/// Returns zeros where `/proc/stat` is not readable.
pub fn read_cpu_ticks() -> CpuTicks {
    let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    parse_cpu_ticks(&text).unwrap_or_default()
}

fn parse_cpu_ticks(text: &str) -> Option<CpuTicks> {
    let fields = text
        .lines()
        .next()?
        .strip_prefix("cpu ")?
        .split_whitespace();
    let counts = (fields.take(STEAL_INDEX + 1).map(|field| field.parse().ok()))
        .collect::<Option<Vec<u64>>>()?;
    Some(CpuTicks {
        stolen_count: *counts.get(STEAL_INDEX)?,
        total_count: counts.iter().sum(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn guest_time_is_not_counted_twice_and_a_short_line_has_no_ticks() {
        let expected = CpuTicks {
            stolen_count: 8,
            total_count: 36,
        };
        let text = "cpu  1 2 3 4 5 6 7 8 9 10\ncpu0 1 1 1 1 1 1 1 1 1 1\n";
        assert_eq!(parse_cpu_ticks(text), Some(expected));
        assert_eq!(parse_cpu_ticks("cpu  1 2 3 4\n"), None);
    }
}
