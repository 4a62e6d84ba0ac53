//! Moves leadership away from a disk that is full or stalled.
//!
//! Heartbeats need no disk, so Raft itself never replaces such a leader.

use std::convert::Infallible;
use std::sync::Weak;
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_log::LogStore;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::disk_space::create_sample_timer;
use crate::host::HostServices;
use crate::instance::Instance;

/// Much less than [`STALLED_WRITE_DURATION`], so that when all disks stall together, the followers
/// are ineligible before the leader looks for a successor.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(500);
const STALLED_WRITE_DURATION: Duration = Duration::from_secs(2);

/// The condition of a node's disk, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum DiskHealth {
    Healthy,
    Slow,
    /// Full or stalled.
    Unwritable,
}

/// Times the log store's current write, from the first call that observes it.
pub(crate) struct WriteTimer {
    log_store: LogStore,
    /// A batch number, and when it was first observed.
    observed_batch: Mutex<Option<(u64, Instant)>>,
}

impl WriteTimer {
    pub fn new(log_store: LogStore) -> Self {
        Self {
            log_store,
            observed_batch: Mutex::default(),
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.measure_pending_write() >= STALLED_WRITE_DURATION
    }

    fn measure_pending_write(&self) -> Duration {
        let mut observed = self.observed_batch.lock();
        let Some(number) = self.log_store.get_pending_batch_number() else {
            return Duration::ZERO;
        };
        observed.take_if(|(observed_number, _)| *observed_number != number);
        observed.get_or_insert((number, Instant::now())).1.elapsed()
    }
}

impl HostServices {
    /// Runs until `services` is dropped. Nodes without a leader sample too, because that starts
    /// the write timer.
    pub async fn sample_disk_health(services: Weak<Self>) {
        let mut timer = create_sample_timer();
        loop {
            timer.tick().await;
            let Some(services) = services.upgrade() else {
                return;
            };
            if services.get_disk_health() == DiskHealth::Unwritable {
                services.unwritable_samples.notify_waiters();
            }
        }
    }

    pub fn get_disk_health(&self) -> DiskHealth {
        let write_duration = self.write_timer.measure_pending_write();
        if self.disk_space.is_full() || write_duration >= STALLED_WRITE_DURATION {
            DiskHealth::Unwritable
        } else if write_duration >= SLOW_WRITE_DURATION {
            DiskHealth::Slow
        } else {
            DiskHealth::Healthy
        }
    }
}

impl Instance {
    pub async fn monitor_disk_health(&self) -> Infallible {
        let config = &self.group.host.config;
        loop {
            self.group.services.unwritable_samples.notified().await;
            if self.group.get_leader() == Some(self.group.host.node_id) {
                _ = timeout(
                    config.get_request_timeout(),
                    self.transfer_to_healthy_voter(),
                )
                .await;
            }
        }
    }

    /// Without a healthy voter the leader stays, since it can still serve reads and deletes.
    async fn transfer_to_healthy_voter(&self) {
        if let Ok((successor, DiskHealth::Healthy)) =
            self.select_successor(&self.list_voters()).await
        {
            tracing::warn!(
                successor,
                "transferring leadership because the disk is full or stalled"
            );
            _ = self.transfer_to_successor(successor).await;
        }
    }
}
