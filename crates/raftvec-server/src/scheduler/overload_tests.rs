//! Runs the queues of several nodes and their routers under open-loop load, in simulated time.

use std::collections::{HashMap, VecDeque};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use raftvec_api::limits::MAX_ADMISSION_RANK;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::fair_queue::{Dequeued, FairQueue};
use super::job::{Flow, Job, TenantKey, Work};

const NODE_COUNT: usize = 4;
/// Each node runs one job in each step.
const STEP: Duration = Duration::from_micros(100);
const STEPS_PER_SECOND: u32 = 10_000;
const RESPONSE_DELAY: Duration = Duration::from_millis(5);
const LATENCY_LIMIT: Duration = Duration::from_millis(50);
/// In each second, each node stops for this many steps, as it does for other threads.
const PAUSE_STEP_COUNT: u32 = 250;
/// Each of its queries visits every node.
const LARGE_TENANT: TenantKey = 0;
/// It is on node 0.
const HOT_TENANT: TenantKey = 1;
const SMALL_TENANT_COUNT: u64 = 4_000;

/// The jobs that each kind of tenant offers to one of its nodes, over the node's capacity.
#[derive(Clone, Copy)]
struct Load {
    large: f64,
    hot: f64,
    small: f64,
}

const USUAL_LOAD: Load = Load {
    large: 0.5,
    hot: 0.0,
    small: 0.3,
};

struct Query {
    tenant: TenantKey,
    start_time: Instant,
    remaining_count: usize,
    is_refused: bool,
}

/// Counts in jobs, for the large, the hot and the small tenants.
#[derive(Debug, Default)]
struct Outcome {
    offered_counts: [u32; 3],
    timely_counts: [u32; 3],
    refused_counts: [u32; 3],
    /// The jobs that have reached a node.
    sent_counts: [u32; 3],
}

struct Simulation {
    now: Instant,
    rng: SmallRng,
    queues: Vec<FairQueue>,
    queries: Vec<Query>,
    /// A job's handler sends the index of its query.
    job_channel: (Sender<usize>, Receiver<usize>),
    /// The limit and its arrival time for each node and tenant, as the routers know them.
    limits: HashMap<(usize, TenantKey), (u32, Instant)>,
    responses: VecDeque<(Instant, (usize, TenantKey), u32)>,
    outcome: Outcome,
}

fn describe_tenant(tenant: TenantKey) -> (usize, Vec<usize>) {
    match tenant {
        LARGE_TENANT => (0, Vec::from_iter(0..NODE_COUNT)),
        HOT_TENANT => (1, vec![0]),
        _ => (2, vec![tenant as usize % NODE_COUNT]),
    }
}

impl Simulation {
    fn start() -> Self {
        let mut simulation = Self {
            queues: Vec::from_iter(
                (0..NODE_COUNT).map(|_| FairQueue::new(Duration::from_millis(10), 1)),
            ),
            now: Instant::now(),
            rng: SmallRng::seed_from_u64(1),
            queries: Vec::new(),
            job_channel: channel(),
            limits: HashMap::new(),
            responses: VecDeque::new(),
            outcome: Outcome::default(),
        };
        assert_eq!(simulation.run(USUAL_LOAD, 1).refused_counts, [0; 3]);
        simulation
    }

    fn run(&mut self, load: Load, duration_s: u32) -> Outcome {
        for step_index in 0..duration_s * STEPS_PER_SECOND {
            self.now += STEP;
            while let Some((time, key, limit)) = self
                .responses
                .pop_front_if(|response| response.0 <= self.now)
            {
                self.limits.insert(key, (limit, time));
            }
            let small_rate = load.small * NODE_COUNT as f64;
            for (tenant, rate) in [
                (Some(LARGE_TENANT), load.large),
                (Some(HOT_TENANT), load.hot),
                (None, small_rate),
            ] {
                // The gaps between arrivals are exponential.
                let mut time = 0.0;
                while {
                    time -= self.rng.random::<f64>().ln();
                    time < rate
                } {
                    let tenant =
                        tenant.unwrap_or_else(|| self.rng.random_range(2..2 + SMALL_TENANT_COUNT));
                    self.send_query(tenant);
                }
            }
            if step_index % STEPS_PER_SECOND >= PAUSE_STEP_COUNT {
                (0..NODE_COUNT).for_each(|node_index| self.run_next_job(node_index));
            }
        }
        std::mem::take(&mut self.outcome)
    }

    fn send_query(&mut self, tenant: TenantKey) {
        let ((kind, node_indexes), query_index) = (describe_tenant(tenant), self.queries.len());
        let rank = self.rng.random_range(1..=MAX_ADMISSION_RANK);
        self.outcome.offered_counts[kind] += node_indexes.len() as u32;
        let mut limits = node_indexes
            .iter()
            .filter_map(|&index| self.limits.get(&(index, tenant)));
        if limits.any(|&(limit, time)| {
            f64::from(rank) > f64::from(limit) * ((self.now - time).as_secs_f64() / 0.1).exp2()
        }) {
            self.outcome.refused_counts[kind] += node_indexes.len() as u32;
            return;
        }
        self.outcome.sent_counts[kind] += node_indexes.len() as u32;
        self.queries.push(Query {
            tenant,
            start_time: self.now,
            remaining_count: node_indexes.len(),
            is_refused: false,
        });
        for node_index in node_indexes {
            let sender = self.job_channel.0.clone();
            let handler = move |_| sender.send(query_index).unwrap();
            let mut job =
                Job::new(Flow::new(tenant, Work::CheapRead), handler).with_admission_rank(rank);
            job.arrival_time = self.now;
            if let Err(job) = self.queues[node_index].push_job(job) {
                self.finish_job(node_index, job, true);
            }
        }
    }

    fn run_next_job(&mut self, node_index: usize) {
        loop {
            match self.queues[node_index].pop_job(self.now, |_| true) {
                Some(Dequeued::Expired(job)) => self.finish_job(node_index, job, true),
                Some(Dequeued::Ready(job)) => {
                    self.queues[node_index].charge_flow(
                        job.flow,
                        STEP,
                        self.now - job.arrival_time,
                    );
                    return self.finish_job(node_index, job, false);
                }
                None => return,
            }
        }
    }

    fn finish_job(&mut self, node_index: usize, job: Job, is_refused: bool) {
        let limit = job.admission_limit;
        // Unlike `run`, this reports no backlog to the other tests of the process.
        job.refuse();
        let query = &mut self.queries[self.job_channel.1.recv().unwrap()];
        if limit > 0 {
            self.responses.push_back((
                self.now + RESPONSE_DELAY,
                (node_index, query.tenant),
                limit,
            ));
        }
        query.is_refused |= is_refused;
        query.remaining_count -= 1;
        if query.remaining_count == 0 {
            let (kind, node_indexes) = describe_tenant(query.tenant);
            if query.is_refused {
                self.outcome.refused_counts[kind] += node_indexes.len() as u32;
            } else if self.now + RESPONSE_DELAY - query.start_time < LATENCY_LIMIT {
                self.outcome.timely_counts[kind] += node_indexes.len() as u32;
            }
        }
    }
}

#[test]
fn goodput_stays_near_the_capacity_under_any_excess_and_refusals_end_with_it() {
    for factor in [1.5, 3.0, 10.0] {
        let mut simulation = Simulation::start();
        let load = Load {
            large: USUAL_LOAD.large * factor,
            hot: 0.0,
            small: USUAL_LOAD.small * factor,
        };
        simulation.run(load, 1);
        let outcome = simulation.run(load, 2);
        let capacity = 2 * STEPS_PER_SECOND * NODE_COUNT as u32;
        let goodput_percent = outcome.timely_counts.iter().sum::<u32>() * 100 / capacity;
        assert!(goodput_percent >= 80, "factor={factor} {outcome:?}");
        simulation.run(USUAL_LOAD, 1);
        assert_eq!(
            simulation.run(USUAL_LOAD, 1).refused_counts,
            [0; 3],
            "factor={factor}"
        );
    }
}

#[test]
fn small_tenant_that_floods_a_node_gets_the_spare_capacity_and_delays_no_other() {
    let mut simulation = Simulation::start();
    let outcome = simulation.run(
        Load {
            hot: 10.0,
            ..USUAL_LOAD
        },
        3,
    );
    for kind in [0, 2] {
        assert_eq!(outcome.refused_counts[kind], 0, "{outcome:?}");
        assert!(
            outcome.timely_counts[kind] > outcome.offered_counts[kind] / 100 * 99,
            "{outcome:?}"
        );
    }
    assert!(
        outcome.timely_counts[1] > 3 * STEPS_PER_SECOND / 10,
        "{outcome:?}"
    );
}

#[test]
fn routers_stop_a_flood_before_its_node_has_received_a_second_of_work() {
    let load = Load {
        hot: 12.0,
        ..USUAL_LOAD
    };
    let outcome = Simulation::start().run(load, 1);
    assert!(outcome.sent_counts[1] < STEPS_PER_SECOND, "{outcome:?}");
}
