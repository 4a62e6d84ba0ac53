//! Low-priority threads that link, repair and calibrate the indexes of all local replicas.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use raftvec_priority::{ThreadPriority, lower_thread_priority, yield_if_due};
use raftvec_replication::{Replica, ReplicaPhase};
use tokio_util::sync::CancellationToken;

use crate::{ClusterNode, get_core_count};

const IDLE_INTERVAL: Duration = Duration::from_millis(20);
/// After this long without work, polls are [`LONG_IDLE_INTERVAL`] apart.
const LONG_IDLE_THRESHOLD: Duration = Duration::from_secs(3);
const LONG_IDLE_INTERVAL: Duration = Duration::from_millis(200);

/// Starts one worker for each core. They run until `stop` is cancelled.
pub fn start_index_workers(cluster: &ClusterNode, stop: &CancellationToken) -> std::io::Result<()> {
    let poll_lock = Arc::new(Mutex::new(()));
    for worker_index in 0..get_core_count() {
        let (cluster, stop, poll_lock) = (cluster.clone(), stop.clone(), poll_lock.clone());
        std::thread::Builder::new()
            .name(format!("index-{worker_index}"))
            .spawn(move || run_worker(&cluster, &stop, &poll_lock))?;
    }
    Ok(())
}

fn run_worker(cluster: &ClusterNode, stop: &CancellationToken, poll_lock: &Mutex<()>) {
    lower_thread_priority(ThreadPriority::Reduced);
    while !stop.is_cancelled() {
        if !maintain_indexes(cluster) {
            // One idle worker polls. The others block here until it finds work.
            let _guard = poll_lock.lock();
            let idle_since = Instant::now();
            while !stop.is_cancelled() && !maintain_indexes(cluster) {
                std::thread::sleep(if idle_since.elapsed() < LONG_IDLE_THRESHOLD {
                    IDLE_INTERVAL
                } else {
                    LONG_IDLE_INTERVAL
                });
            }
        }
    }
}

/// Does one step of work on each replica, and returns whether there was any.
fn maintain_indexes(cluster: &ClusterNode) -> bool {
    let mut did_work = false;
    for replica in cluster.list_replicas() {
        if !is_recovering(&replica.replica) {
            did_work |= replica.machine.shard.run_index_maintenance();
            yield_if_due();
        }
    }
    did_work
}

/// Linking slows `apply`, and a recovering replica serves only once it has applied its backlog.
/// A download needs the cores too, and replaces the index.
fn is_recovering(replica: &Replica) -> bool {
    !replica.is_serving() && {
        let status = replica.get_status();
        status.phase == ReplicaPhase::FetchingSnapshot
            || status.applied_index < status.committed_index
    }
}
