//! Start-time fair queueing: the next job is that of the tenant which has used the least time.
//!
//! It starts only once jobs have waited for a while. The tenant with the most queries would
//! otherwise wait for the whole of every short backlog, and lengthen the shard's p99.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use hashbrown::HashMap;

use super::job::{Flow, Job};
use crate::scheduler::wait_queue::ADMISSION_DELAY_DIVISOR;

/// Tenants whose keys collide share their time, but not their queues.
const TENANT_SLOT_COUNT: usize = 1 << 14;

/// A job that has left the queue.
pub enum Dequeued {
    Ready(Job),
    /// It or its flow has waited too long, and it must be refused.
    Expired(Job),
}

/// A tenant that sends more than its share delays, and is refused, alone.
pub struct FairQueue {
    /// Jobs that have waited for less than `max_fifo_wait`, in the order of their arrival.
    recent_jobs: VecDeque<Job>,
    max_fifo_wait: Duration,
    /// No list is empty.
    jobs: HashMap<Flow, VecDeque<Job>>,
    /// The keys of `jobs`, by a lower bound on their tenant's virtual time and then by insertion.
    order: BTreeMap<(u64, u64), Flow>,
    insertion_count: u64,
    /// For each tenant slot, the virtual time in nanoseconds at which its next job starts.
    start_times: Box<[u64]>,
    /// The start time of the last job. An idle tenant saves no time from before it.
    virtual_time: u64,
    /// Of `jobs`.
    job_count: usize,
}

impl FairQueue {
    pub fn new(max_fifo_wait: Duration) -> Self {
        Self {
            recent_jobs: VecDeque::new(),
            max_fifo_wait,
            jobs: HashMap::new(),
            order: BTreeMap::new(),
            insertion_count: 0,
            start_times: vec![0; TENANT_SLOT_COUNT].into(),
            virtual_time: 0,
            job_count: 0,
        }
    }

    pub fn get_job_count(&self) -> usize {
        self.job_count + self.recent_jobs.len()
    }

    /// Returns `job` as an error if the oldest job of its flow has waited too long.
    pub fn push_job(&mut self, job: Job) -> Result<(), Job> {
        if self.max_fifo_wait.is_zero() || job.flow.is_delayed() {
            return self.push_to_flow(job);
        }
        self.recent_jobs.push_back(job);
        Ok(())
    }

    fn push_to_flow(&mut self, job: Job) -> Result<(), Job> {
        let flow = job.flow;
        let jobs = self.jobs.entry(flow).or_default();
        let delay = jobs
            .front()
            .map(|oldest| job.arrival_time - oldest.arrival_time);
        if delay > Some(flow.get_queue_timeout() / ADMISSION_DELAY_DIVISOR) {
            return Err(job);
        }
        jobs.push_back(job);
        self.job_count += 1;
        if delay.is_none() {
            self.insert_flow(flow);
        }
        Ok(())
    }

    /// Removes the next job among the flows that `is_eligible` accepts. A flow's last job does not
    /// expire, so a tenant that sends one request at a time is never refused.
    pub fn pop_job(
        &mut self,
        now: Instant,
        is_eligible: impl Fn(Flow) -> bool,
    ) -> Option<Dequeued> {
        let max_fifo_wait = self.max_fifo_wait;
        let is_late = |job: &mut Job| now - job.arrival_time > max_fifo_wait;
        while let Some(job) = self.recent_jobs.pop_front_if(is_late) {
            if let Err(job) = self.push_to_flow(job) {
                return Some(Dequeued::Expired(job));
            }
        }
        let Some(flow) = self.remove_next_flow(is_eligible) else {
            let job = self.recent_jobs.pop_front()?;
            self.virtual_time = self.update_start_time(job.flow);
            return Some(Dequeued::Ready(job));
        };
        let jobs = self.jobs.get_mut(&flow)?;
        let job = jobs.pop_front()?;
        self.job_count -= 1;
        if jobs.is_empty() {
            self.jobs.remove(&flow);
            return Some(Dequeued::Ready(job));
        }
        self.insert_flow(flow);
        Some(if now - job.arrival_time > flow.get_queue_timeout() {
            Dequeued::Expired(job)
        } else {
            Dequeued::Ready(job)
        })
    }

    /// Records that a job of `flow` ran for `duration` after `wait`.
    pub fn charge_flow(&mut self, flow: Flow, duration: Duration, wait: Duration) {
        *self.get_start_time(flow) += flow.compute_charge(duration, wait).as_nanos() as u64;
    }

    fn remove_next_flow(&mut self, is_eligible: impl Fn(Flow) -> bool) -> Option<Flow> {
        loop {
            let (&key, &flow) = self.order.iter().find(|&(_, &flow)| is_eligible(flow))?;
            // Recent jobs advance the virtual time too, so delayed reads keep their small share.
            if flow.is_delayed()
                && key.0 > self.virtual_time
                && self.order.len() == 1
                && !self.recent_jobs.is_empty()
            {
                return None;
            }
            self.order.remove(&key);
            if key.0 == *self.get_start_time(flow) {
                self.virtual_time = self.virtual_time.max(key.0);
                return Some(flow);
            }
            // The tenant has been charged since the insertion.
            self.insert_flow(flow);
        }
    }

    fn update_start_time(&mut self, flow: Flow) -> u64 {
        let start_time = self.virtual_time.max(*self.get_start_time(flow));
        *self.get_start_time(flow) = start_time;
        start_time
    }

    fn insert_flow(&mut self, flow: Flow) {
        let start_time = self.update_start_time(flow);
        self.insertion_count += 1;
        self.order.insert((start_time, self.insertion_count), flow);
    }

    fn get_start_time(&mut self, flow: Flow) -> &mut u64 {
        &mut self.start_times[flow.tenant as usize % TENANT_SLOT_COUNT]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::Work;

    const MILLISECOND: Duration = Duration::from_millis(1);
    const NO_WAITS: (Duration, Duration) = (Duration::ZERO, Duration::ZERO);

    fn push_job(queue: &mut FairQueue, flow: Flow, arrival_time: Instant) -> bool {
        let mut job = Job::new(flow, drop);
        job.arrival_time = arrival_time;
        queue.push_job(job).is_ok()
    }

    /// Keeps each flow backlogged, and returns how many of 170 jobs each one runs.
    fn count_jobs<const N: usize>(
        (max_fifo_wait, wait): (Duration, Duration),
        flows: [(Flow, Duration); N],
    ) -> [usize; N] {
        let (mut queue, now, mut counts) = (FairQueue::new(max_fifo_wait), Instant::now(), [0; N]);
        for (flow, _) in flows.repeat(170) {
            assert!(push_job(&mut queue, flow, now));
        }
        for _ in 0..170 {
            let Some(Dequeued::Ready(job)) = queue.pop_job(now, |_| true) else {
                panic!("expected a ready job");
            };
            let index = flows
                .iter()
                .position(|&(flow, _)| flow == job.flow)
                .unwrap();
            queue.charge_flow(job.flow, flows[index].1, wait);
            counts[index] += 1;
        }
        counts
    }

    #[test]
    fn tenants_get_equal_time_whatever_their_jobs_cost() {
        let [first, second] = [1, 2].map(|tenant| Flow::new(tenant, Work::Scan));
        assert_eq!(
            count_jobs(NO_WAITS, [(first, MILLISECOND), (second, MILLISECOND)]),
            [85, 85]
        );
        assert_eq!(
            count_jobs(NO_WAITS, [(first, 9 * MILLISECOND), (second, MILLISECOND)]),
            [17, 153]
        );
    }

    #[test]
    fn all_work_of_a_tenant_counts_toward_one_share() {
        let flows = [(1, Work::Scan), (1, Work::LargeRequest), (2, Work::Scan)];
        let counts = count_jobs(
            NO_WAITS,
            flows.map(|(tenant, work)| (Flow::new(tenant, work), MILLISECOND)),
        );
        assert_eq!([counts[0] + counts[1], counts[2]], [85, 85]);
        assert!(counts[0].abs_diff(counts[1]) <= 1, "{counts:?}");
    }

    #[test]
    fn delayed_reads_yield_to_new_ones_but_do_not_starve() {
        let flows = [
            Flow::for_delayed_reads(Work::CheapRead),
            Flow::new(1, Work::CheapRead),
        ];
        let flows = flows.map(|flow| (flow, MILLISECOND));
        for max_fifo_wait in [Duration::ZERO, MILLISECOND] {
            for (wait_s, expected_counts) in [(0, [1, 169]), (2, [10, 160])] {
                let waits = (max_fifo_wait, Duration::from_secs(wait_s));
                assert_eq!(count_jobs(waits, flows), expected_counts);
            }
        }
    }

    #[test]
    fn jobs_run_in_the_order_of_their_arrival_until_they_are_late() {
        for (wait, expected_tenants) in
            [(MILLISECOND, [1, 1, 1, 2]), (2 * MILLISECOND, [1, 2, 1, 1])]
        {
            let (mut queue, start) = (FairQueue::new(MILLISECOND), Instant::now());
            for tenant in [1, 1, 1, 2] {
                assert!(push_job(
                    &mut queue,
                    Flow::new(tenant, Work::CheapRead),
                    start
                ));
            }
            let tenants = [(); 4].map(|()| match queue.pop_job(start + wait, |_| true) {
                Some(Dequeued::Ready(job)) => job.flow.tenant,
                _ => panic!("expected a ready job"),
            });
            assert_eq!(tenants, expected_tenants);
        }
    }

    #[test]
    fn only_the_delayed_flow_is_refused() {
        let (mut queue, start) = (FairQueue::new(Duration::ZERO), Instant::now());
        let [first, second] = [1, 2].map(|tenant| Flow::new(tenant, Work::Scan));
        let timeout = first.get_queue_timeout();
        assert!(push_job(&mut queue, first, start));
        assert!(push_job(&mut queue, first, start));
        assert!(!push_job(&mut queue, first, start + timeout / 2));
        assert!(push_job(&mut queue, second, start + timeout / 2));
        let results = std::iter::from_fn(|| queue.pop_job(start + 2 * timeout, |_| true));
        let results = Vec::from_iter(results.map(|next| match next {
            Dequeued::Ready(job) => (job.flow, false),
            Dequeued::Expired(job) => (job.flow, true),
        }));
        assert_eq!(results, [(first, true), (second, false), (first, false)]);
        assert!(push_job(&mut queue, first, start + 2 * timeout));
    }
}
