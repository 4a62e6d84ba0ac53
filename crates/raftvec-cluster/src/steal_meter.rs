//! Measures the share of the CPU time that the machine's hypervisor withholds.

use std::time::Duration;

use raftvec_resources::CpuTicks;
use tokio::time::Instant;

/// The share of one such interval predicts that of the next 30 s. See journal/2081-stalled-leaders.md.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct StealMeter {
    last_sample: Option<(Instant, CpuTicks)>,
    steal_percent: u32,
}

impl StealMeter {
    /// Returns the share in the last complete interval, and starts the next if it is due.
    pub fn sample_steal_percent(&mut self, read_cpu_ticks: impl FnOnce() -> CpuTicks) -> u32 {
        if (self.last_sample).is_none_or(|(time, _)| time.elapsed() >= SAMPLE_INTERVAL) {
            let ticks = read_cpu_ticks();
            if let Some((_, previous)) = self.last_sample.replace((Instant::now(), ticks)) {
                let stolen_count = ticks.stolen_count.saturating_sub(previous.stolen_count);
                let total_count = ticks.total_count.saturating_sub(previous.total_count);
                let percent = (stolen_count * 100).checked_div(total_count);
                self.steal_percent = percent.unwrap_or(0) as u32;
            }
        }
        self.steal_percent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn steal_percent_covers_the_last_complete_interval() {
        let mut meter = StealMeter::default();
        for (stolen_count, total_count, expected_percent) in [
            (900, 1_000, 0),
            (950, 1_100, 0),
            (960, 1_200, 30),
            (960, 1_300, 30),
            (960, 1_400, 0),
        ] {
            let ticks = CpuTicks {
                stolen_count,
                total_count,
            };
            assert_eq!(meter.sample_steal_percent(|| ticks), expected_percent);
            tokio::time::sleep(SAMPLE_INTERVAL / 2).await;
        }
    }
}
