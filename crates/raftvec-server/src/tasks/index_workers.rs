//! Low-priority threads that link, repair and calibrate the indexes of all local replicas.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raftvec_priority::{
    ThreadPriority, lower_thread_priority, release_reserved_core, set_deadline, yield_if_due,
};
use raftvec_replication::{Replica, ReplicaPhase};
use raftvec_resources::get_background_thread_count;
use tokio_util::sync::CancellationToken;

use crate::ClusterNode;
use crate::shard_machine::ShardMachine;
use crate::shard_machine::link_throttle::get_urgent_value_count;

const IDLE_INTERVAL: Duration = Duration::from_millis(20);
/// After this long without work, polls are [`LONG_IDLE_INTERVAL`] apart.
const LONG_IDLE_THRESHOLD: Duration = Duration::from_secs(3);
const LONG_IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// A worker that has been blocked for this long after doing work moves to a new thread.
const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica whose backlog delays writes gets this many steps for each step of another one. With equal
/// turns, a bulk load would advance at one replica's share of the node's linking rate.
const THROTTLED_STEP_RATIO: usize = 8;

/// Starts the workers, which run until `stop` is cancelled.
pub fn start_index_workers(cluster: &ClusterNode, stop: &CancellationToken) -> std::io::Result<()> {
    let poll_lock = Arc::new(Mutex::new(()));
    (0..get_background_thread_count()).try_for_each(|worker_index| {
        let worker = Worker {
            worker_index,
            cluster: cluster.clone(),
            stop: stop.clone(),
            poll_lock: poll_lock.clone(),
        };
        worker.spawn_thread()
    })
}

#[derive(Clone)]
struct Worker {
    worker_index: usize,
    cluster: ClusterNode,
    stop: CancellationToken,
    /// One idle worker holds it and polls. The others are blocked until that one finds work.
    poll_lock: Arc<Mutex<()>>,
}

impl Worker {
    fn spawn_thread(self) -> std::io::Result<()> {
        let builder = std::thread::Builder::new().name(format!("index-{}", self.worker_index));
        builder.spawn(move || self.run_thread()).map(drop)
    }

    /// Only the end of a thread frees its search buffers and the allocator's cache for it, which
    /// are megabytes after a bulk load.
    fn run_thread(&self) {
        lower_thread_priority(ThreadPriority::Reduced);
        let mut timeout = Duration::MAX;
        while !self.stop.is_cancelled() {
            match self.poll_lock.try_lock_for(timeout) {
                Some(_guard) => self.poll_for_work(),
                None if self.clone().spawn_thread().is_ok() => return,
                None => {}
            }
            while !self.stop.is_cancelled() && maintain_indexes(&self.cluster) {}
            timeout = THREAD_IDLE_TIMEOUT;
        }
    }

    fn poll_for_work(&self) {
        let idle_since = Instant::now();
        while !self.stop.is_cancelled() && !maintain_indexes(&self.cluster) {
            std::thread::sleep(if idle_since.elapsed() < LONG_IDLE_THRESHOLD {
                IDLE_INTERVAL
            } else {
                LONG_IDLE_INTERVAL
            });
        }
    }
}

/// Returns whether readiness waits for the maintenance of `machine`, or its backlog makes queries dear.
fn is_maintenance_due(machine: &ShardMachine) -> bool {
    machine.is_cold.load(Relaxed)
        || machine.shard.count_unmaintained_values() >= get_urgent_value_count()
}

/// Does one round of work on the replicas, and returns whether there was any.
fn maintain_indexes(cluster: &ClusterNode) -> bool {
    let replicas = cluster.list_replicas();
    let is_due = (replicas.iter()).any(|replica| is_maintenance_due(&replica.machine));
    set_deadline(is_due.then(Instant::now));
    let did_work = run_round(
        &replicas,
        |replica| {
            replica.machine.is_cold.load(Relaxed) && replica.machine.shard.is_index_in_files()
        },
        |replica| {
            let machine = &replica.machine;
            (machine.link_throttle).is_near_limit(machine.shard.count_unlinked_values())
        },
        |replica| {
            if is_recovering(&replica.replica) {
                return false;
            }
            let did_work = replica.machine.shard.run_index_maintenance();
            yield_if_due();
            did_work
        },
    );
    if !did_work {
        release_reserved_core();
    }
    did_work
}

/// Runs one step on each replica that is loading its indexes, or on each other one if those have no
/// work. Readiness waits for the loading, which takes several short steps for each tenant.
/// Replicas whose writes are throttled get further steps.
fn run_round<T>(
    replicas: &[T],
    is_loading: impl Fn(&T) -> bool,
    is_throttled: impl Fn(&T) -> bool,
    mut run_step: impl FnMut(&T) -> bool,
) -> bool {
    let (loading, others): (Vec<_>, Vec<_>) =
        replicas.iter().partition(|replica| is_loading(replica));
    if loading
        .into_iter()
        .filter(|replica| run_step(replica))
        .count()
        > 0
    {
        return true;
    }
    let (throttled, others): (Vec<_>, Vec<_>) = others
        .into_iter()
        .partition(|replica| is_throttled(replica));
    let mut did_work = throttled.iter().filter(|replica| run_step(replica)).count() > 0;
    let mut throttled = throttled.into_iter().cycle();
    for replica in others {
        if run_step(replica) {
            did_work = true;
            for replica in throttled.by_ref().take(THROTTLED_STEP_RATIO) {
                run_step(replica);
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_replicas_get_a_step_only_once_the_loading_ones_have_no_work() {
        let (mut remaining_counts, mut steps) = ([1, 3, 2], Vec::new());
        let mut run_step = |&index: &usize| {
            let has_work = remaining_counts[index] > 0;
            remaining_counts[index] -= usize::from(has_work);
            steps.extend(has_work.then_some(index));
            has_work
        };
        while run_round(&[0, 1, 2], |&index| index == 1, |_| false, &mut run_step) {}
        assert_eq!(steps, [1, 1, 1, 0, 2, 2]);
    }

    #[test]
    fn throttled_replicas_share_most_steps_and_no_replica_starves() {
        let mut step_counts = [0; 12];
        let replicas = Vec::from_iter(0..step_counts.len());
        let run_step = |&index: &usize| {
            step_counts[index] += 1;
            true
        };
        assert!(run_round(
            &replicas,
            |_| false,
            |index| [3, 11].contains(index),
            run_step
        ));
        assert_eq!(step_counts, [1, 1, 1, 41, 1, 1, 1, 1, 1, 1, 1, 41]);
    }
}
