//! The loads that followers report with their responses.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::NodeId;

/// The load of a follower that has been silent for this long in an active group is ignored.
const LOAD_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// What a follower's state machine reports about itself.
#[derive(Clone, Copy)]
pub(crate) struct FollowerLoad {
    pub pending_work_count: u64,
    pub available_memory_bytes: u64,
    pub max_write_rate: u64,
    /// The follower had received the log through this index.
    pub log_index: u64,
}

impl Default for FollowerLoad {
    fn default() -> Self {
        Self {
            pending_work_count: 0,
            available_memory_bytes: u64::MAX,
            max_write_rate: u64::MAX,
            log_index: u64::MAX,
        }
    }
}

/// Reports do not age while the group is quiescent, since no new one is expected.
#[derive(Default)]
pub(crate) struct LoadReports {
    reports: BTreeMap<NodeId, (FollowerLoad, Instant)>,
    quiescent_since: Option<Instant>,
}

impl LoadReports {
    fn get_time(&self) -> Instant {
        self.quiescent_since.unwrap_or_else(Instant::now)
    }

    pub fn set_active(&mut self, is_active: bool) {
        if !is_active {
            self.quiescent_since = Some(self.get_time());
        } else if let Some(duration) = self.quiescent_since.take().map(|time| time.elapsed()) {
            for (_, received_at) in self.reports.values_mut() {
                *received_at += duration;
            }
        }
    }

    pub fn add_report(&mut self, node_id: NodeId, load: FollowerLoad) {
        self.reports.insert(node_id, (load, self.get_time()));
    }

    fn iter_current(&self) -> impl Iterator<Item = (NodeId, &FollowerLoad)> {
        let time = self.get_time();
        (self.reports.iter())
            .filter(move |(_, (_, received_at))| time - *received_at < LOAD_REPORT_TIMEOUT)
            .map(|(&node_id, (load, _))| (node_id, load))
    }

    pub fn has_current_report(&self, node_id: NodeId) -> bool {
        self.iter_current().any(|(reporter, _)| reporter == node_id)
    }

    /// Returns the worst value of each field.
    pub fn get_worst_load(&self) -> FollowerLoad {
        self.iter_current()
            .fold(FollowerLoad::default(), |worst, (_, load)| FollowerLoad {
                pending_work_count: worst.pending_work_count.max(load.pending_work_count),
                available_memory_bytes: worst
                    .available_memory_bytes
                    .min(load.available_memory_bytes),
                max_write_rate: worst.max_write_rate.min(load.max_write_rate),
                log_index: worst.log_index.min(load.log_index),
            })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn report_outlasts_quiescence_and_expires_over_short_active_periods() {
        let mut reports = LoadReports::default();
        let load = FollowerLoad {
            available_memory_bytes: 0,
            ..FollowerLoad::default()
        };
        reports.add_report(2, load);
        for expected_bytes in [0, 0, u64::MAX] {
            advance(Duration::from_millis(400)).await;
            reports.set_active(false);
            advance(Duration::from_secs(15)).await;
            assert_eq!(
                reports.get_worst_load().available_memory_bytes,
                expected_bytes
            );
            reports.set_active(true);
            assert_eq!(
                reports.get_worst_load().available_memory_bytes,
                expected_bytes
            );
        }
    }
}
