//! Low-priority threads that link, repair and calibrate the indexes of all local replicas.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raftvec_cluster::ReplicaScan;
use raftvec_priority::{
    ThreadPriority, lower_thread_priority, release_reserved_core, set_deadline, yield_if_due,
};
use raftvec_replication::{Replica, ReplicaPhase};
use raftvec_resources::get_background_thread_count;
use tokio_util::sync::CancellationToken;

use crate::shard_machine::ShardMachine;
use crate::{ClusterNode, ShardReplica};

const IDLE_INTERVAL: Duration = Duration::from_millis(20);
/// After this long without work, polls are [`LONG_IDLE_INTERVAL`] apart.
const LONG_IDLE_THRESHOLD: Duration = Duration::from_secs(3);
const LONG_IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// A worker that has been blocked for this long after doing work moves to a new thread.
const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A backlog of this many vector values costs a query about as much as its search.
const MIN_DUE_VALUE_COUNT: u64 = 3 << 20;
/// Other work gets a step after requested payload indexes have been built for this long.
const MAX_REQUESTED_WORK_DURATION: Duration = Duration::from_millis(50);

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
            while !self.stop.is_cancelled() && maintain_indexes(&self.cluster.list_replicas()) {}
            timeout = THREAD_IDLE_TIMEOUT;
        }
    }

    fn poll_for_work(&self) {
        let (idle_since, mut scan) = (Instant::now(), ReplicaScan::new(&self.cluster));
        while !self.stop.is_cancelled() && !maintain_indexes(&scan.list_replicas()) {
            std::thread::sleep(if idle_since.elapsed() < LONG_IDLE_THRESHOLD {
                IDLE_INTERVAL
            } else {
                LONG_IDLE_INTERVAL
            });
        }
    }
}

/// The order in which replicas get the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// Readiness waits for the loading of its indexes, which takes several short steps for each tenant.
    Loading,
    /// Readiness waits for other work, or the backlog makes queries dear.
    Due,
    /// Its work takes only what queries leave.
    Deferrable,
}

impl Urgency {
    fn measure(machine: &ShardMachine) -> Self {
        let is_cold = machine.is_cold.load(Relaxed);
        if is_cold && machine.shard.is_index_in_files() {
            Self::Loading
        } else if is_cold || machine.shard.count_unmaintained_values() >= MIN_DUE_VALUE_COUNT {
            Self::Due
        } else {
            Self::Deferrable
        }
    }
}

/// Does one round of work on the replicas, and returns whether there was any.
fn maintain_indexes(replicas: &[Arc<ShardReplica>]) -> bool {
    let get_urgency = |replica: &Arc<ShardReplica>| Urgency::measure(&replica.machine);
    let did_work = run_round(replicas, get_urgency, |replica, urgency| {
        let is_awaited = urgency == Urgency::Loading && replica.replica.is_warming();
        if !is_awaited && is_recovering(&replica.replica) {
            return false;
        }
        set_deadline((urgency != Urgency::Deferrable).then(Instant::now));
        let did_work = replica.machine.shard.run_index_maintenance();
        yield_if_due();
        if did_work {
            // A read requests a block once parsing its payloads has cost as much as the index would. A
            // deferral therefore only adds load. See journal/2280-the-returned-node.md.
            set_deadline(Some(Instant::now()));
            repeat_steps(replicas, MAX_REQUESTED_WORK_DURATION, |replica| {
                let did_work = replica.machine.shard.index_requested_block();
                yield_if_due();
                did_work
            });
        }
        did_work
    });
    if !did_work {
        release_reserved_core();
    }
    did_work
}

/// Runs one step on each replica of the highest urgency that has any work.
fn run_round<T>(
    replicas: &[T],
    get_urgency: impl Fn(&T) -> Urgency,
    mut run_step: impl FnMut(&T, Urgency) -> bool,
) -> bool {
    let mut queue = Vec::from_iter(
        replicas
            .iter()
            .map(|replica| (get_urgency(replica), replica)),
    );
    queue.sort_by_key(|&(urgency, _)| urgency);
    queue
        .chunk_by(|left, right| left.0 == right.0)
        .any(|group| {
            let outcomes = group
                .iter()
                .map(|&(urgency, replica)| run_step(replica, urgency));
            outcomes.filter(|&did_work| did_work).count() > 0
        })
}

/// Runs a step on each replica in turn, until none has work or a round ends after `max_duration`.
fn repeat_steps<T>(replicas: &[T], max_duration: Duration, mut run_step: impl FnMut(&T) -> bool) {
    let end_time = Instant::now() + max_duration;
    while replicas.iter().filter(|replica| run_step(replica)).count() > 0
        && Instant::now() < end_time
    {}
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
    fn replica_gets_a_step_only_once_the_more_urgent_ones_have_no_work() {
        use Urgency::{Deferrable, Due, Loading};
        let urgencies = [Deferrable, Loading, Deferrable, Due];
        let (mut remaining_counts, mut steps) = ([1, 3, 2, 2], Vec::new());
        let mut run_step = |&index: &usize, _| {
            let has_work = remaining_counts[index] > 0;
            remaining_counts[index] -= usize::from(has_work);
            steps.extend(has_work.then_some(index));
            has_work
        };
        while run_round(&[0, 1, 2, 3], |&index| urgencies[index], &mut run_step) {}
        assert_eq!(steps, [1, 1, 1, 3, 3, 0, 2, 2]);
    }

    #[test]
    fn steps_repeat_until_no_replica_has_work_or_the_time_has_passed() {
        for (max_duration, expected_counts) in [
            (Duration::from_hours(1), [0, 0, 0]),
            (Duration::ZERO, [0, 4, 1]),
        ] {
            let mut remaining_counts = [0_u32, 5, 2];
            repeat_steps(&[0, 1, 2], max_duration, |&index| {
                let count = remaining_counts[index];
                remaining_counts[index] = count.saturating_sub(1);
                count > 0
            });
            assert_eq!(remaining_counts, expected_counts);
        }
    }
}
