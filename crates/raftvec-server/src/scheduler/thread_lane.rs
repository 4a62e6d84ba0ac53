//! Runs long jobs on threads of its own.
//!
//! tokio's blocking pool starts a thread whenever none is idle yet. On busy cores it thus exceeds any
//! bound on the jobs, and its stacks can exhaust `RLIMIT_DATA`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use raftvec_priority::{QueryPermit, get_thread_cpu_time};
use tokio::runtime::Handle;

use super::fair_queue::{Dequeued, FairQueue};
use super::job::{Flow, Job, Work};

const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(10);

/// A job cannot be interrupted, so a flow without a running job gets a thread beyond the shared
/// ones. Its job then shares a core instead of waiting for the end of another tenant's scan.
///
/// No more jobs of [`Work::MediumRead`] than shared threads run at a time. A thread for each busy tenant
/// would take the cores from the runtime, and so from replication (journal 2002).
pub struct ThreadLane {
    shared_thread_count: usize,
    max_thread_count: usize,
    /// Takes the number of threads. A lane without threads refuses its jobs.
    can_add_thread: Box<dyn Fn(usize) -> bool + Send + Sync>,
    state: Mutex<State>,
    job_assigned: Condvar,
}

struct State {
    queue: FairQueue,
    /// The flow of each running job.
    running_flows: Vec<Flow>,
    /// Jobs that count as running, until an idle thread takes them.
    assigned_jobs: VecDeque<Job>,
    /// At least the length of `running_flows`, so no assigned job waits for another job.
    thread_count: usize,
}

impl ThreadLane {
    pub fn new(
        shared_thread_count: usize,
        max_thread_count: usize,
        can_add_thread: impl Fn(usize) -> bool + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared_thread_count,
            max_thread_count,
            can_add_thread: Box::new(can_add_thread),
            state: Mutex::new(State {
                queue: FairQueue::new(Duration::ZERO, shared_thread_count),
                running_flows: Vec::new(),
                assigned_jobs: VecDeque::new(),
                thread_count: 0,
            }),
            job_assigned: Condvar::new(),
        })
    }

    pub fn submit_job(self: &Arc<Self>, job: Job) {
        let result = self.state.lock().queue.push_job(job);
        match result {
            Ok(()) => self.assign_jobs(),
            Err(job) => job.refuse(),
        }
    }

    fn assign_jobs(self: &Arc<Self>) {
        while let Some(job) = self.take_job() {
            self.state.lock().assigned_jobs.push_back(job);
            self.job_assigned.notify_one();
        }
    }

    /// Returns whether a thread has started in addition to `thread_count` others.
    fn start_thread(self: &Arc<Self>, thread_count: usize) -> bool {
        if thread_count == self.max_thread_count || !(self.can_add_thread)(thread_count) {
            return false;
        }
        let (lane, runtime) = (self.clone(), Handle::current());
        let result = std::thread::Builder::new()
            .name("request".into())
            .spawn(move || {
                let _runtime_guard = runtime.enter();
                while let Some(job) = lane.wait_for_job() {
                    lane.run_jobs(job);
                }
            });
        result.is_ok()
    }

    /// Returns `None` if the calling thread must exit.
    fn wait_for_job(&self) -> Option<Job> {
        let (mut state, mut has_timed_out) = (self.state.lock(), false);
        loop {
            if let Some(job) = state.assigned_jobs.pop_front() {
                return Some(job);
            }
            // The last thread stays, because a request that has started must not be refused later.
            if has_timed_out && state.thread_count > state.running_flows.len().max(1) {
                state.thread_count -= 1;
                return None;
            }
            has_timed_out = self
                .job_assigned
                .wait_for(&mut state, IDLE_THREAD_TIMEOUT)
                .timed_out();
        }
    }

    fn run_jobs(self: &Arc<Self>, mut job: Job) {
        loop {
            let permit = QueryPermit::acquire();
            let (flow, initial_cpu_time) = (job.flow, get_thread_cpu_time());
            let start_time = Instant::now();
            let wait = start_time - job.arrival_time;
            job.run(start_time);
            let cpu_time = get_thread_cpu_time() - initial_cpu_time;
            permit.finish_job(cpu_time);
            {
                let mut state = self.state.lock();
                state.queue.charge_flow(flow, cpu_time, wait);
                let index = state.running_flows.iter().position(|&other| other == flow);
                state
                    .running_flows
                    .swap_remove(index.expect("take_job adds the flow"));
            }
            match self.take_job() {
                Some(next_job) => job = next_job,
                None => return,
            }
            // The finished job's flow may be entitled to a thread, too.
            self.assign_jobs();
        }
    }

    /// Returns the next job that may start, and counts it as running.
    fn take_job(self: &Arc<Self>) -> Option<Job> {
        loop {
            let mut state = self.state.lock();
            let State {
                queue,
                running_flows,
                thread_count,
                ..
            } = &mut *state;
            if running_flows.len() == *thread_count {
                if self.start_thread(*thread_count) {
                    *thread_count += 1;
                } else if *thread_count > 0 {
                    return None;
                }
            }
            let has_shared_thread = running_flows.len() < self.shared_thread_count;
            let is_medium = |flow: &Flow| flow.work == Work::MediumRead;
            let medium_count = running_flows.iter().filter(|flow| is_medium(flow)).count();
            // On many threads, delayed reads would take most of the cores and of the disk.
            let is_eligible = |flow: Flow| {
                (!is_medium(&flow) || medium_count < self.shared_thread_count)
                    && ((has_shared_thread && !flow.is_delayed()) || !running_flows.contains(&flow))
            };
            match queue.pop_job(Instant::now(), is_eligible)? {
                Dequeued::Ready(job) if *thread_count > 0 => {
                    running_flows.push(job.flow);
                    return Some(job);
                }
                // Without a thread, no job would end and take this one.
                Dequeued::Ready(job) | Dequeued::Expired(job) => {
                    drop(state);
                    job.refuse();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[tokio::test]
    async fn medium_reads_of_many_tenants_run_only_on_the_shared_threads() {
        let lane = ThreadLane::new(2, 8, |_| true);
        let (end_lock, (sender, receiver)) = (Arc::new(Mutex::new(())), mpsc::channel());
        let end_guard = end_lock.lock();
        let works = [Work::MediumRead; 6].into_iter().chain([Work::SlowRead]);
        for (tenant, work) in (0..).zip(works) {
            let (end_lock, sender) = (end_lock.clone(), sender.clone());
            lane.submit_job(Job::new(Flow::new(tenant, work), move |admission| {
                drop(end_lock.lock());
                sender.send(admission).unwrap();
            }));
        }
        let running_flows = lane.state.lock().running_flows.clone();
        let tenants = Vec::from_iter(running_flows.iter().map(|flow| flow.tenant));
        drop((end_guard, sender));
        assert_eq!(tenants, [0, 1, 6]);
        assert_eq!(Vec::from_iter(receiver), vec![Ok(()); 7]);
    }

    #[tokio::test]
    async fn jobs_are_refused_only_while_no_thread_can_start() {
        let can_start = Arc::new(Mutex::new(false));
        let lane = ThreadLane::new(2, 8, {
            let can_start = can_start.clone();
            move |_| *can_start.lock()
        });
        for is_expected in [false, false, true] {
            *can_start.lock() = is_expected;
            let (sender, receiver) = mpsc::channel();
            lane.submit_job(Job::new(Flow::new(1, Work::Scan), move |admission| {
                sender.send(admission.is_ok()).unwrap();
            }));
            assert_eq!(
                receiver.recv_timeout(Duration::from_secs(30)),
                Ok(is_expected)
            );
        }
    }

    #[tokio::test]
    async fn jobs_share_the_threads_for_which_there_is_memory() {
        const THREAD_COUNT: usize = 3;
        let lane = ThreadLane::new(32, 64, |thread_count| thread_count < THREAD_COUNT);
        let barrier = Arc::new(Barrier::new(THREAD_COUNT));
        let (sender, receiver) = mpsc::channel();
        for tenant in 0..100 * THREAD_COUNT as u64 {
            let (barrier, sender) = (barrier.clone(), sender.clone());
            // These jobs have no queue timeout.
            lane.submit_job(Job::new(Flow::new(tenant, Work::Continuation), move |_| {
                barrier.wait();
                sender.send(std::thread::current().id()).unwrap();
            }));
        }
        drop(sender);
        assert_eq!(HashSet::<_>::from_iter(receiver).len(), THREAD_COUNT);
    }
}
