//! The cached free space of the node's disk.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::{Interval, MissedTickBehavior, interval};

use crate::HostOptions;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// Timers that are created together keep expiring together, so they wake the process once.
pub(crate) fn create_sample_timer() -> Interval {
    let mut timer = interval(SAMPLE_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    timer.reset();
    timer
}

pub(crate) struct DiskSpace {
    host: Arc<HostOptions>,
    available_bytes: AtomicU64,
}

impl DiskSpace {
    /// Starts a task that refreshes the returned value until it is dropped.
    pub fn start_monitor(host: Arc<HostOptions>) -> Arc<Self> {
        let disk_space = Arc::new(Self {
            host,
            available_bytes: AtomicU64::new(u64::MAX),
        });
        tokio::spawn(Self::run_monitor(Arc::downgrade(&disk_space)));
        disk_space
    }

    /// Returns whether writes that add data must be refused.
    pub fn is_full(&self) -> bool {
        self.is_below(self.host.config.disk_reserve_bytes)
    }

    /// Returns whether all entries must be refused, so that votes and trimming still succeed.
    pub fn is_exhausted(&self) -> bool {
        self.is_below(self.host.config.disk_reserve_bytes / 32)
    }

    pub fn get_available_bytes(&self) -> u64 {
        self.available_bytes.load(Ordering::Relaxed)
    }

    pub fn get_unreserved_bytes(&self) -> u64 {
        (self.get_available_bytes()).saturating_sub(self.host.config.disk_reserve_bytes)
    }

    fn is_below(&self, required_bytes: u64) -> bool {
        self.get_available_bytes() < required_bytes || self.host.log_store.is_disk_full()
    }

    async fn run_monitor(disk_space: Weak<Self>) {
        let mut timer = create_sample_timer();
        while let Some(disk_space) = disk_space.upgrade() {
            let executor = disk_space.host.executor;
            executor
                .run(move || disk_space.refresh_available_bytes())
                .await;
            timer.tick().await;
        }
    }

    fn refresh_available_bytes(&self) {
        // The snapshot directory does not exist before the first replica is opened.
        let mut directories = self.host.snapshot_directory.ancestors();
        let file_system = &self.host.file_system;
        if let Some(byte_count) =
            directories.find_map(|path| file_system.get_available_space(path).ok())
        {
            self.available_bytes.store(byte_count, Ordering::Relaxed);
        }
    }
}
