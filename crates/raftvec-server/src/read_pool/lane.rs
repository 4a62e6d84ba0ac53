//! The waiting reads of one cost range, and the number of workers that they need.

use std::time::{Duration, Instant};

use super::fair_queue::{Dequeued, FairQueue, TenantKey};

/// A batch takes no further read once its estimated cost reaches this.
pub const FULL_BATCH_COST: Duration = Duration::from_micros(400);
const MAX_BATCH_READ_COUNT: usize = 16;
/// Waking a thread costs as much as a query, so each worker must have this much waiting work
/// before another starts.
const BACKLOG_PER_WORKER: Duration = Duration::from_micros(100);
/// With this much waiting work for each worker, the cores count as saturated.
const SATURATED_BACKLOG_PER_WORKER: Duration = Duration::from_millis(1);
const DELAYED_QUEUE_TIMEOUT: Duration = Duration::from_secs(4);
/// Delayed reads have priority in one of this many dequeues.
const DELAYED_DEQUEUE_PERIOD: u64 = 16;

/// How a read is queued.
#[derive(Clone, Copy)]
pub struct Scheduling {
    pub tenant: TenantKey,
    pub estimated_cost: Duration,
    /// The reads that waited for an election all become ready at once. They use the spare
    /// capacity, so that they do not delay new reads.
    pub is_delayed: bool,
}

#[derive(Debug, PartialEq)]
pub enum Admission {
    Queued,
    /// The read is queued, and the caller must start a worker.
    NeedsWorker,
    /// The read has been dropped.
    Refused,
}

pub struct Batch<T> {
    pub reads: Vec<T>,
    /// The reads that waited too long, and must be refused.
    pub expired_reads: Vec<T>,
    /// Whether the remaining reads need all the CPU time that they can get.
    pub has_backlog: bool,
}

/// Invariant: a lane with waiting reads has a worker.
pub struct Lane<T> {
    new_reads: FairQueue<(T, Duration)>,
    delayed_reads: FairQueue<(T, Duration)>,
    dequeue_count: u64,
    waiting_cost: Duration,
    worker_count: u32,
    max_worker_count: u32,
}

impl<T> Lane<T> {
    pub fn new(max_worker_count: usize, queue_timeout: Duration) -> Self {
        Self {
            new_reads: FairQueue::new(queue_timeout),
            delayed_reads: FairQueue::new(DELAYED_QUEUE_TIMEOUT),
            dequeue_count: 0,
            waiting_cost: Duration::ZERO,
            worker_count: 0,
            max_worker_count: max_worker_count as u32,
        }
    }

    pub fn add_read(&mut self, read: T, scheduling: Scheduling, now: Instant) -> Admission {
        let Scheduling {
            tenant,
            estimated_cost,
            is_delayed,
        } = scheduling;
        let queue = if is_delayed {
            &mut self.delayed_reads
        } else {
            &mut self.new_reads
        };
        if queue.push(tenant, (read, estimated_cost), now).is_err() {
            return Admission::Refused;
        }
        self.waiting_cost += estimated_cost;
        let needs_worker = self.worker_count < self.max_worker_count
            && self.waiting_cost >= FULL_BATCH_COST.min(BACKLOG_PER_WORKER * self.worker_count);
        if !needs_worker {
            return Admission::Queued;
        }
        self.worker_count += 1;
        Admission::NeedsWorker
    }

    /// Returns whether any waiting read is not delayed.
    pub fn has_new_reads(&self) -> bool {
        !self.new_reads.is_empty()
    }

    /// Returns whether the calling worker must end, because no read waits.
    pub fn release_idle_worker(&mut self) -> bool {
        let is_idle = self.new_reads.is_empty() && self.delayed_reads.is_empty();
        self.worker_count -= u32::from(is_idle);
        is_idle
    }

    pub fn take_batch(&mut self, now: Instant) -> Batch<T> {
        let mut batch = Batch {
            reads: Vec::with_capacity(MAX_BATCH_READ_COUNT),
            expired_reads: Vec::new(),
            has_backlog: self.waiting_cost >= SATURATED_BACKLOG_PER_WORKER * self.max_worker_count,
        };
        let mut batch_cost = Duration::ZERO;
        while batch_cost < FULL_BATCH_COST
            && batch.reads.len() < MAX_BATCH_READ_COUNT
            && let Some(next) = self.pop_read(now)
        {
            let (read, cost) = next.value;
            self.waiting_cost -= cost;
            if next.is_expired {
                batch.expired_reads.push(read);
            } else {
                batch_cost += cost;
                batch.reads.push(read);
            }
        }
        batch
    }

    fn pop_read(&mut self, now: Instant) -> Option<Dequeued<(T, Duration)>> {
        self.dequeue_count += 1;
        let mut queues = [&mut self.new_reads, &mut self.delayed_reads];
        if self.dequeue_count.is_multiple_of(DELAYED_DEQUEUE_PERIOD) {
            queues.reverse();
        }
        queues.into_iter().find_map(|queue| queue.pop(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(1);
    const CHEAP: Scheduling = Scheduling {
        tenant: 0,
        estimated_cost: Duration::from_micros(50),
        is_delayed: false,
    };

    #[test]
    fn workers_start_with_the_backlog_and_end_without_it() {
        let (mut lane, now) = (Lane::new(3, TIMEOUT), Instant::now());
        let starts =
            (0..10).filter(|&read| lane.add_read(read, CHEAP, now) == Admission::NeedsWorker);
        assert_eq!(Vec::from_iter(starts), [0, 1, 3]);
        assert_eq!(lane.take_batch(now).reads, Vec::from_iter(0..8));
        assert!(!lane.release_idle_worker());
        assert_eq!(lane.take_batch(now + 2 * TIMEOUT).expired_reads, [8]);
        assert!((0..3).all(|_| lane.release_idle_worker()));
        assert_eq!(lane.add_read(10, CHEAP, now), Admission::NeedsWorker);
    }

    #[test]
    fn delayed_reads_yield_to_new_ones_but_do_not_starve() {
        let (mut lane, now) = (Lane::new(1, TIMEOUT), Instant::now());
        for is_delayed in [[true; 32], [false; 32]].concat() {
            lane.add_read(
                is_delayed,
                Scheduling {
                    is_delayed,
                    ..CHEAP
                },
                now,
            );
        }
        let reads = (0..4).flat_map(|_| lane.take_batch(now).reads);
        assert_eq!(reads.filter(|&is_delayed| is_delayed).count(), 2);
    }
}
