//! Start-time fair queueing: the next job is that of the tenant which has used the least time,
//! relative to its usual use.
//!
//! Short jobs keep the order of their arrival while their tenant stays near its usual use. The busiest
//! tenants would otherwise wait for the whole of every backlog. See journal/2001-order-of-work.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use hashbrown::HashMap;

use super::admission_controller::{AdmissionController, LatePeriod, MAX_DELAY};
use super::job::{Flow, Job, TenantKey};
use super::tenant_weights::{TENANT_SLOT_COUNT, TenantWeights};
use crate::scheduler::wait_queue::ADMISSION_DELAY_DIVISOR;

/// With fewer waiting jobs, a long wait is due to slow reads or a pause, which a limit cannot shorten.
const MIN_OVERLOAD_JOB_COUNT: usize = 128;
/// Further tenants share one flow. Many tenants that each have one job could otherwise wait for
/// any time without an overload of their flows.
const MAX_FLOW_COUNT: usize = 128;
const SHARED_TENANT: TenantKey = TenantKey::MAX;
/// A job that has waited longer does not count toward its tenant's usual use.
const MAX_USUAL_WAIT: Duration = Duration::from_millis(10);
/// The mean duration covers about this many jobs.
const DURATION_SAMPLE_COUNT: u32 = 256;
/// Each job advances the virtual time by this share of its duration. The busiest tenant thus keeps the
/// order of arrival while it takes up to this share of the lane, and the others in proportion.
const TIMELY_SHARE: f64 = 0.75;
/// Replaces it while a flow is overloaded, so that the excess waits and the other tenants do not.
const OVERLOADED_TIMELY_SHARE: f64 = 0.3;
/// The virtual time that a tenant can save, for each job that can run at a time.
const MAX_SAVED_TIME: Duration = Duration::from_millis(25);
/// The waits of the tenants with a lower factor on their charges are never excess, since they are most of the load.
const MIN_EXCESS_COST_FACTOR: f64 = 2.0;
const CONTROLLER_SWEEP_INTERVAL: Duration = Duration::from_millis(50);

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
    /// They have had a turn, and go first while their tenants are within their shares.
    resumed_jobs: VecDeque<Job>,
    max_fifo_wait: Duration,
    /// The jobs that can run at a time.
    parallelism: u32,
    /// Of the jobs that have a latency target.
    mean_duration: Duration,
    /// No list is empty.
    jobs: HashMap<Flow, VecDeque<Job>>,
    /// The keys of `jobs`, by a lower bound on their tenant's virtual time and then by insertion.
    order: BTreeMap<(u64, u64), Flow>,
    insertion_count: u64,
    /// For each tenant slot, the virtual time in nanoseconds at which its next job starts.
    start_times: Box<[u64]>,
    /// At least the start time of the last job.
    virtual_time: u64,
    /// Of `jobs`.
    job_count: usize,
    weights: TenantWeights,
    /// Only overloaded flows have one.
    controllers: HashMap<Flow, AdmissionController>,
    /// Its keys are among those of `jobs`.
    late_periods: HashMap<Flow, LatePeriod>,
    next_sweep_time: Instant,
}

impl FairQueue {
    pub fn new(max_fifo_wait: Duration, parallelism: usize) -> Self {
        Self {
            recent_jobs: VecDeque::new(),
            resumed_jobs: VecDeque::new(),
            max_fifo_wait,
            parallelism: parallelism as u32,
            mean_duration: Duration::ZERO,
            jobs: HashMap::new(),
            order: BTreeMap::new(),
            insertion_count: 0,
            start_times: vec![0; TENANT_SLOT_COUNT].into(),
            virtual_time: 0,
            job_count: 0,
            weights: TenantWeights::new(),
            controllers: HashMap::new(),
            late_periods: HashMap::new(),
            next_sweep_time: Instant::now(),
        }
    }

    pub fn get_job_count(&self) -> usize {
        self.job_count + self.recent_jobs.len() + self.resumed_jobs.len()
    }

    /// Returns `job` as an error if its rank exceeds its flow's limit, or the oldest job of its flow
    /// has waited too long.
    pub fn push_job(&mut self, mut job: Job) -> Result<(), Job> {
        let now = job.arrival_time;
        // Jobs that arrive with no work between them must not tie.
        self.virtual_time += u64::from(self.keeps_arrival_order());
        job.virtual_arrival_time = self.virtual_time;
        if self.is_overloaded() && now >= self.next_sweep_time {
            (self.controllers).retain(|_, controller| controller.check_overload(now));
            self.next_sweep_time = now + CONTROLLER_SWEEP_INTERVAL;
        }
        if !self.keeps_arrival_order() || job.flow.is_delayed() {
            return self.push_to_flow(job);
        } else if job.is_resumed && !self.controllers.contains_key(&job.flow) {
            self.resumed_jobs.push_back(job);
        } else if self.is_overloaded() {
            return self.push_to_flow(job);
        } else {
            self.recent_jobs.push_back(job);
        }
        Ok(())
    }

    fn is_overloaded(&self) -> bool {
        !self.controllers.is_empty()
    }

    /// The lanes of long jobs, which have no `max_fifo_wait`, order all of them by their tenants' use.
    fn keeps_arrival_order(&self) -> bool {
        !self.max_fifo_wait.is_zero()
    }

    fn push_to_flow(&mut self, mut job: Job) -> Result<(), Job> {
        if self.jobs.len() >= MAX_FLOW_COUNT
            && job.flow.has_latency_target()
            && !self.jobs.contains_key(&job.flow)
            && !self.controllers.contains_key(&job.flow)
        {
            job.flow.tenant = SHARED_TENANT;
        }
        let flow = job.flow;
        let delay = (self.jobs.get(&flow)).map(|jobs| match has_other_query(jobs, &job) {
            true => job.arrival_time - jobs[0].arrival_time,
            false => Duration::ZERO,
        });
        if !self.admit_job(&mut job, delay) {
            return Err(job);
        }
        self.jobs.entry(flow).or_default().push_back(job);
        self.job_count += 1;
        if delay.is_none() {
            self.insert_flow(flow);
        }
        Ok(())
    }

    /// `delay` is the wait of the oldest job of the flow of `job`, if it has any.
    fn admit_job(&mut self, job: &mut Job, delay: Option<Duration>) -> bool {
        let (flow, now) = (job.flow, job.arrival_time);
        let max_delay = flow.get_queue_timeout() / ADMISSION_DELAY_DIVISOR;
        let is_late = delay > Some(max_delay);
        let (rank, is_overloaded) = (job.draw_admission_rank(), self.is_overloaded());
        let is_standing = if delay > Some(MAX_DELAY) {
            let period = self
                .late_periods
                .entry(flow)
                .or_insert(LatePeriod::new(now));
            period.record_arrival(now, rank, is_overloaded)
        } else {
            self.late_periods.remove(&flow);
            false
        };
        // A flood shows in the length of its queue long before a job has waited for `max_delay`.
        let expected_wait = self.estimate_wait(flow);
        let is_flood = delay > Some(MAX_DELAY) && expected_wait > max_delay;
        let starts_overload =
            is_standing || is_flood || (is_late && self.get_job_count() >= MIN_OVERLOAD_JOB_COUNT);
        if starts_overload && flow.has_latency_target() {
            // The jobs that have arrived during `delay` need `expected_wait`.
            let excess_ratio = expected_wait.div_duration_f64(delay.unwrap_or(MAX_DELAY));
            (self.controllers.entry(flow))
                .or_insert_with(|| AdmissionController::new(now, excess_ratio));
        }
        let Some(controller) = self.controllers.get_mut(&flow) else {
            return !is_late;
        };
        controller.record_arrival(now, rank, delay.unwrap_or_default());
        job.admission_limit = controller.get_limit();
        delay.is_none() || (!is_late && controller.admits(rank))
    }

    /// Returns the time that the jobs of `flow` would take by themselves, or zero if they are few.
    fn estimate_wait(&self, flow: Flow) -> Duration {
        match self.jobs.get(&flow).map_or(0, VecDeque::len) {
            ..MIN_OVERLOAD_JOB_COUNT => Duration::ZERO,
            job_count => self.mean_duration * job_count as u32 / self.parallelism,
        }
    }

    /// Removes the next job among the flows that `is_eligible` accepts. A flow's last query does not
    /// expire, so a tenant that sends one request at a time is never refused.
    pub fn pop_job(
        &mut self,
        now: Instant,
        is_eligible: impl Fn(Flow) -> bool,
    ) -> Option<Dequeued> {
        while let Some(job) = self.resumed_jobs.pop_front() {
            if self.update_start_time(job.flow, self.virtual_time) == self.virtual_time {
                return Some(Dequeued::Ready(job));
            } else if let Err(job) = self.push_to_flow(job) {
                return Some(Dequeued::Expired(job));
            }
        }
        let max_fifo_wait = self.max_fifo_wait;
        let is_late = |job: &mut Job| now - job.arrival_time > max_fifo_wait;
        while let Some(job) = self.recent_jobs.pop_front_if(is_late) {
            if let Err(job) = self.push_to_flow(job) {
                return Some(Dequeued::Expired(job));
            }
        }
        let Some(flow) = self.remove_next_flow(is_eligible) else {
            let job = self.recent_jobs.pop_front()?;
            self.virtual_time = self.update_start_time(job.flow, self.virtual_time);
            return Some(Dequeued::Ready(job));
        };
        let is_excess = self.is_excess(&self.jobs[&flow][0]);
        let jobs = self.jobs.get_mut(&flow)?;
        let mut job = jobs.pop_front()?;
        job.is_excess = is_excess;
        self.job_count -= 1;
        let controller = self.controllers.get(&flow);
        job.admission_limit = controller.map_or(0, AdmissionController::get_limit);
        let timeout = controller.map_or(flow.get_queue_timeout(), |_| MAX_DELAY);
        let is_expired = now - job.arrival_time > timeout && has_other_query(jobs, &job);
        if jobs.is_empty() {
            self.jobs.remove(&flow);
            self.late_periods.remove(&flow);
        } else {
            self.insert_flow(flow);
        }
        Some(if is_expired {
            Dequeued::Expired(job)
        } else {
            Dequeued::Ready(job)
        })
    }

    /// Returns whether `job` has waited behind later ones because its tenant far exceeds its usual use.
    fn is_excess(&self, job: &Job) -> bool {
        let slot = get_slot(job.flow);
        self.keeps_arrival_order()
            && job.flow.tenant != SHARED_TENANT
            && self.start_times[slot] > job.virtual_arrival_time + MAX_SAVED_TIME.as_nanos() as u64
            && self.weights.compute_cost_factor(slot) >= MIN_EXCESS_COST_FACTOR
    }

    /// Records that a job of `flow` ran for `duration` after `wait`.
    pub fn charge_flow(&mut self, flow: Flow, duration: Duration, wait: Duration) {
        let slot = get_slot(flow);
        if flow.has_latency_target() {
            self.mean_duration = (self.mean_duration * (DURATION_SAMPLE_COUNT - 1) + duration)
                / DURATION_SAMPLE_COUNT;
        }
        if flow.has_latency_target() && wait < MAX_USUAL_WAIT && !self.is_overloaded() {
            self.weights.record_usage(slot, duration);
        }
        let mut charge = flow.compute_charge(duration, wait);
        if !flow.is_delayed() && flow.tenant != SHARED_TENANT {
            charge = charge.mul_f64(self.weights.compute_cost_factor(slot));
        }
        self.start_times[slot] += charge.as_nanos() as u64;
        if self.keeps_arrival_order() {
            let share = match self.is_overloaded() {
                true => OVERLOADED_TIMELY_SHARE,
                false => TIMELY_SHARE,
            };
            self.virtual_time += duration.mul_f64(share).as_nanos() as u64;
        }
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
            if key.0 >= *self.get_start_time(flow) {
                self.virtual_time = self.virtual_time.max(key.0);
                return Some(flow);
            }
            // The tenant has been charged since the insertion.
            self.insert_flow(flow);
        }
    }

    /// Returns the virtual time at which a job of `flow` that arrived at `arrival_time` starts.
    fn update_start_time(&mut self, flow: Flow, arrival_time: u64) -> u64 {
        let (min_start_time, saved_time) = match self.keeps_arrival_order() && !flow.is_delayed() {
            true => (arrival_time, MAX_SAVED_TIME * self.parallelism),
            false => (self.virtual_time, Duration::ZERO),
        };
        let start_time = self.get_start_time(flow);
        *start_time =
            (*start_time).max(min_start_time.saturating_sub(saved_time.as_nanos() as u64));
        min_start_time.max(*start_time)
    }

    fn insert_flow(&mut self, flow: Flow) {
        let start_time = self.update_start_time(flow, self.jobs[&flow][0].virtual_arrival_time);
        self.insertion_count += 1;
        self.order.insert((start_time, self.insertion_count), flow);
    }

    fn get_start_time(&mut self, flow: Flow) -> &mut u64 {
        &mut self.start_times[get_slot(flow)]
    }
}

/// The limit on the length keeps a caller that repeats one rank from evading the timeouts.
fn has_other_query(jobs: &VecDeque<Job>, job: &Job) -> bool {
    jobs.len() >= MIN_OVERLOAD_JOB_COUNT || !jobs.iter().all(|other| other.is_of_same_query(job))
}

fn get_slot(flow: Flow) -> usize {
    flow.tenant as usize % TENANT_SLOT_COUNT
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
        let (mut queue, now, mut counts) =
            (FairQueue::new(max_fifo_wait, 1), Instant::now(), [0; N]);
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

    /// Runs jobs of 1 ms, and returns the index of the first one of tenant 2.
    fn find_second_tenant(queue: &mut FairQueue, now: Instant) -> Option<usize> {
        let mut tenants = std::iter::from_fn(|| {
            let Dequeued::Ready(job) = queue.pop_job(now, |_| true)? else {
                panic!("expected a ready job");
            };
            queue.charge_flow(job.flow, MILLISECOND, now - job.arrival_time);
            Some(job.flow.tenant)
        });
        tenants.position(|tenant| tenant == 2)
    }

    #[test]
    fn shard_requests_of_one_query_do_not_expire_each_other() {
        for (last_rank, expected_ready_count) in [(7, 16), (8, 1)] {
            let mut queue = FairQueue::new(Duration::ZERO, 1);
            for rank in [7; 15].into_iter().chain([last_rank]) {
                let job = Job::new(Flow::new(1, Work::SlowRead), drop);
                assert!(queue.push_job(job.with_admission_rank(rank)).is_ok());
            }
            let time = Instant::now() + Duration::from_secs(1);
            let jobs = std::iter::from_fn(|| queue.pop_job(time, |_| true));
            let ready_jobs = jobs.filter(|job| matches!(job, Dequeued::Ready(_)));
            assert_eq!(ready_jobs.count(), expected_ready_count);
        }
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
    fn late_jobs_keep_the_order_of_their_arrival_until_their_tenant_exceeds_its_share() {
        for (wait, first_count, expected_index) in [
            (MILLISECOND, 200, 200),
            (2 * MILLISECOND, 20, 20),
            (2 * MILLISECOND, 200, 26),
        ] {
            let (mut queue, start) = (FairQueue::new(MILLISECOND, 1), Instant::now());
            // The tenants are idle for long enough to save time.
            queue.charge_flow(Flow::new(3, Work::Scan), 100 * MILLISECOND, wait);
            for tenant in std::iter::repeat_n(1, first_count).chain([2]) {
                let flow = Flow::new(tenant, Work::SmallWrite);
                assert!(push_job(&mut queue, flow, start));
            }
            let index = find_second_tenant(&mut queue, start + wait);
            assert_eq!(index, Some(expected_index));
        }
    }

    #[test]
    fn late_job_waits_for_one_job_of_a_tenant_without_saved_time() {
        for (wait, expected_index) in [(MILLISECOND, 3), (2 * MILLISECOND, 1)] {
            // No tenant of a new queue has saved time.
            let (mut queue, start) = (FairQueue::new(MILLISECOND, 1), Instant::now());
            for tenant in [1, 1, 1, 2] {
                let flow = Flow::new(tenant, Work::CheapRead);
                assert!(push_job(&mut queue, flow, start));
            }
            let index = find_second_tenant(&mut queue, start + wait);
            assert_eq!(index, Some(expected_index));
        }
    }

    #[test]
    fn resumed_jobs_go_first_only_within_the_share_of_their_tenant() {
        let (mut queue, start) = (FairQueue::new(MILLISECOND, 1), Instant::now());
        queue.charge_flow(Flow::new(3, Work::Scan), 100 * MILLISECOND, MILLISECOND);
        assert!(push_job(&mut queue, Flow::new(2, Work::SmallWrite), start));
        for _ in 0..200 {
            let mut job = Job::new(Flow::new(1, Work::SmallWrite), drop);
            (job.arrival_time, job.is_resumed) = (start, true);
            assert!(queue.push_job(job).is_ok());
        }
        let index = find_second_tenant(&mut queue, start + 2 * MILLISECOND);
        assert_eq!(index, Some(101));
    }

    #[test]
    fn only_the_delayed_flow_is_refused() {
        let (mut queue, start) = (FairQueue::new(Duration::ZERO, 1), Instant::now());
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
