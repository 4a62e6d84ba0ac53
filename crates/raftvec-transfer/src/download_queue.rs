//! The order of a node's downloads.
//!
//! Downloads that share the node's link, cores and disk equally all end last. Only the first few run,
//! so their replicas serve while the others are still missing.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::donor_pool::DonorPool;
use crate::window::Priority;

/// The donors of this many downloads can fill a receiver even while their queries are late.
const MIN_RUNNING_COUNT: usize = 4;
/// Small downloads consist of round trips and fsyncs, so further ones run up to this total.
const MIN_RUNNING_BYTES: u64 = 64 << 20;
/// What the redundancy that a replica restores is worth, in the cores that its reads would take.
const REDUNDANCY_CPU_CORES: f64 = 0.02;
/// How soon a failed donor changes the order.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

/// What a download costs and restores.
#[derive(Clone, Copy)]
pub(crate) struct DownloadDemand {
    pub missing_bytes: u64,
    /// The CPU that the group's reads take on its donors.
    pub read_cpu_cores: f64,
    pub is_optional: bool,
}

impl DownloadDemand {
    fn compute_bytes_per_benefit(&self) -> u64 {
        (self.missing_bytes as f64 / (REDUNDANCY_CPU_CORES + self.read_cpu_cores)) as u64
    }
}

#[derive(Default)]
pub(crate) struct DownloadQueue {
    downloads: Mutex<Vec<(DownloadDemand, Arc<DonorPool>)>>,
}

impl DownloadQueue {
    /// Runs `download`, and pauses its `pool` while enough downloads precede it.
    pub async fn run_download<T>(
        &self,
        demand: DownloadDemand,
        pool: &Arc<DonorPool>,
        download: impl Future<Output = T>,
    ) -> T {
        self.downloads.lock().push((demand, pool.clone()));
        let _entry = QueueEntry { queue: self, pool };
        let follow_donors = async {
            loop {
                self.update_order();
                pool.wait_until_resumed().await;
                tokio::time::sleep(UPDATE_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            output = follow_donors => output,
            output = download => output,
        }
    }

    fn update_order(&self) {
        let mut downloads = self.downloads.lock();
        downloads.sort_by_cached_key(|(demand, pool)| {
            let is_normal = pool.get_priority() == Priority::Normal;
            (
                demand.is_optional,
                is_normal,
                demand.compute_bytes_per_benefit(),
            )
        });
        let (mut running_count, mut running_bytes) = (0, 0_u64);
        for (demand, pool) in downloads.iter() {
            pool.set_paused(
                running_count >= MIN_RUNNING_COUNT && running_bytes >= MIN_RUNNING_BYTES,
            );
            // A download that waits for a timeout leaves its turn to the next one.
            if !pool.is_stalled() {
                running_count += 1;
                running_bytes = running_bytes.saturating_add(demand.missing_bytes);
            }
        }
    }
}

/// Leaves the queue when it is dropped.
struct QueueEntry<'a> {
    queue: &'a DownloadQueue,
    pool: &'a Arc<DonorPool>,
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        (self.queue.downloads.lock()).retain(|(_, pool)| !Arc::ptr_eq(pool, self.pool));
        self.queue.update_order();
    }
}
