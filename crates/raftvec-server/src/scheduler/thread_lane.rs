//! Runs long jobs on blocking threads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raftvec_priority::{QueryPermit, get_thread_cpu_time};

use super::fair_queue::{Dequeued, FairQueue};
use super::job::{Flow, Job};

/// A job cannot be interrupted, so a flow without a running job gets a thread beyond the shared
/// ones. Its job then shares a core instead of waiting for the end of another tenant's scan.
pub struct ThreadLane {
    shared_thread_count: usize,
    max_thread_count: usize,
    state: Mutex<State>,
}

struct State {
    queue: FairQueue,
    /// The flow of each running job.
    running_flows: Vec<Flow>,
}

impl ThreadLane {
    pub fn new(shared_thread_count: usize, max_thread_count: usize) -> Arc<Self> {
        Arc::new(Self {
            shared_thread_count,
            max_thread_count,
            state: Mutex::new(State {
                queue: FairQueue::new(Duration::ZERO),
                running_flows: Vec::new(),
            }),
        })
    }

    pub fn submit_job(self: &Arc<Self>, job: Job) {
        let result = self.state.lock().queue.push_job(job);
        match result {
            Ok(()) => self.start_threads(),
            Err(job) => job.refuse(),
        }
    }

    fn start_threads(self: &Arc<Self>) {
        while let Some(job) = self.take_job() {
            let lane = self.clone();
            tokio::task::spawn_blocking(move || lane.run_thread(job));
        }
    }

    fn run_thread(self: &Arc<Self>, mut job: Job) {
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
            self.start_threads();
        }
    }

    /// Returns the next job that may start, and counts it as running.
    fn take_job(&self) -> Option<Job> {
        loop {
            let mut state = self.state.lock();
            let State {
                queue,
                running_flows,
            } = &mut *state;
            if running_flows.len() == self.max_thread_count {
                return None;
            }
            let has_shared_thread = running_flows.len() < self.shared_thread_count;
            // On many threads, delayed reads would take most of the cores and of the disk.
            let is_eligible = |flow: Flow| {
                (has_shared_thread && !flow.is_delayed()) || !running_flows.contains(&flow)
            };
            match queue.pop_job(Instant::now(), is_eligible)? {
                Dequeued::Ready(job) => {
                    running_flows.push(job.flow);
                    return Some(job);
                }
                Dequeued::Expired(job) => {
                    drop(state);
                    job.refuse();
                }
            }
        }
    }
}
