//! Low-priority threads that link, repair and calibrate the indexes of all local replicas.

use std::time::Duration;

use tokio_util::sync::CancellationToken;

use crate::{ClusterNode, get_core_count};

/// Queries preempt these threads, which still get a quarter of a core that queries saturate.
const NICE_INCREMENT: i32 = 5;
const IDLE_INTERVAL: Duration = Duration::from_millis(20);

/// Starts one worker for each core. They run until `stop` is cancelled.
pub fn start_index_workers(cluster: &ClusterNode, stop: &CancellationToken) -> std::io::Result<()> {
    for worker_index in 0..get_core_count() {
        let (cluster, stop) = (cluster.clone(), stop.clone());
        std::thread::Builder::new()
            .name(format!("index-{worker_index}"))
            .spawn(move || run_worker(&cluster, &stop))?;
    }
    Ok(())
}

fn run_worker(cluster: &ClusterNode, stop: &CancellationToken) {
    // On Linux the nice value belongs to the calling thread.
    if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
        tracing::warn!(%error, "cannot lower the priority of an index worker");
    }
    while !stop.is_cancelled() {
        let mut did_work = false;
        for replica in cluster.list_replicas() {
            did_work |= replica.machine.shard.run_index_maintenance();
        }
        if !did_work {
            std::thread::sleep(IDLE_INTERVAL);
        }
    }
}
