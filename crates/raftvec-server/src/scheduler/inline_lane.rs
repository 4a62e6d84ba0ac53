//! Runs short jobs on the runtime's threads, in time slices.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::fair_queue::{Dequeued, FairQueue};
use super::job::{Job, get_current_lane};

/// A worker lets the sockets and all other tasks run after this long.
const TIME_SLICE: Duration = Duration::from_micros(400);
/// A tenant that floods the node delays the others by this much.
pub(super) const MAX_FIFO_WAIT: Duration = Duration::from_millis(10);
/// A job that took longer was probably preempted, which must not delay its tenant further.
pub(super) const MAX_CHARGE: Duration = Duration::from_millis(2);
/// Waking a thread costs as much as a job, so a further worker needs this many waiting jobs.
const JOB_COUNT_PER_WORKER: usize = 4;

pub struct InlineLane {
    max_worker_count: usize,
    state: Mutex<State>,
}

struct State {
    queue: FairQueue,
    /// Tasks that run jobs until the queue is empty.
    worker_count: usize,
    /// Until this time, a caller leaves its jobs to the workers.
    next_caller_slice_time: Instant,
}

impl InlineLane {
    pub fn new(max_worker_count: usize) -> Arc<Self> {
        Arc::new(Self {
            max_worker_count,
            state: Mutex::new(State {
                queue: FairQueue::new(MAX_FIFO_WAIT, max_worker_count),
                worker_count: 0,
                next_caller_slice_time: Instant::now(),
            }),
        })
    }

    /// Queues `jobs`. An idle lane runs one time slice on the caller's task, which wakes no other
    /// thread. It then uses workers for as long as that took, so that a backlog forms here and not
    /// in the runtime, where it would delay every task and be neither fair nor measured.
    pub fn submit_jobs(self: &Arc<Self>, jobs: impl IntoIterator<Item = Job>) {
        let start_time = Instant::now();
        let mut state = self.state.lock();
        let refused_jobs = Vec::from_iter(
            jobs.into_iter()
                .filter_map(|job| state.queue.push_job(job).err()),
        );
        let is_idle = state.worker_count == 0
            && state.queue.get_job_count() <= JOB_COUNT_PER_WORKER
            && start_time >= state.next_caller_slice_time;
        if is_idle && get_current_lane().is_none() {
            drop(state);
            let end_time = self.run_time_slice();
            state = self.state.lock();
            state.next_caller_slice_time = end_time + (end_time - start_time).min(TIME_SLICE);
        }
        let needed_worker_count = state.queue.get_job_count().div_ceil(JOB_COUNT_PER_WORKER);
        let new_worker_count = needed_worker_count
            .min(self.max_worker_count)
            .saturating_sub(state.worker_count);
        state.worker_count += new_worker_count;
        drop(state);
        for _ in 0..new_worker_count {
            tokio::spawn(self.clone().run_worker());
        }
        refused_jobs.into_iter().for_each(Job::refuse);
    }

    async fn run_worker(self: Arc<Self>) {
        loop {
            self.run_time_slice();
            if self.release_idle_worker() {
                return;
            }
            tokio::task::yield_now().await;
        }
    }

    fn release_idle_worker(&self) -> bool {
        let mut state = self.state.lock();
        let is_idle = state.queue.get_job_count() == 0;
        state.worker_count -= usize::from(is_idle);
        is_idle
    }

    /// Returns the time at which the slice ended.
    fn run_time_slice(&self) -> Instant {
        let mut now = Instant::now();
        let end_time = now + TIME_SLICE;
        let mut next_job = self.state.lock().queue.pop_job(now, |_| true);
        while let Some(dequeued) = next_job {
            let (Dequeued::Ready(job) | Dequeued::Expired(job)) = &dequeued;
            let (flow, wait) = (job.flow, now - job.arrival_time);
            match dequeued {
                Dequeued::Ready(job) => job.run(now),
                Dequeued::Expired(job) => job.refuse(),
            }
            let start_time = std::mem::replace(&mut now, Instant::now());
            let queue = &mut self.state.lock().queue;
            queue.charge_flow(flow, (now - start_time).min(MAX_CHARGE), wait);
            next_job = (now < end_time)
                .then(|| queue.pop_job(now, |_| true))
                .flatten();
        }
        now
    }
}
