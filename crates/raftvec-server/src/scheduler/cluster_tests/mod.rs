//! Runs real clients against the queues of six busy nodes, in simulated time.
//! See journal/2001-order-of-work.md.

mod deployment;
mod nodes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raftvec_client::{Client, RequestOptions};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::deployment::*;
use self::nodes::*;

const CLIENT_COUNT: usize = 4;
const LATENCY_LIMIT: Duration = Duration::from_millis(50);
const HOT_TENANT: u32 = 1_500;
/// Each of the busiest tenants has its own p99, and the others have one together.
const BUSY_TENANT_COUNT: u32 = 10;
const TICKS_PER_SECOND: u32 = 1_000;

#[derive(Clone, Copy, Default)]
struct Phase {
    duration_s: u32,
    /// Over the CPU time that the nodes have for reads.
    load: f64,
    /// The queries of [`HOT_TENANT`], over those of a load of 1.
    flood_load: f64,
    /// Node 1 is this much slower than the others, if it is given.
    slowdown: Option<f64>,
    /// Another node pauses for this long twice a second.
    pause_duration: Duration,
}

/// All but `attempt_ratio` and `timely_load` are of the tenants other than [`HOT_TENANT`].
#[derive(Debug)]
struct Outcome {
    /// Of the answered queries.
    max_p99: Duration,
    failed_count: usize,
    attempt_ratio: f64,
    /// The CPU time of the queries that were answered in time, in the unit of [`Phase::load`].
    timely_load: f64,
}

struct Simulation {
    cluster: Arc<SimulatedCluster>,
    clients: Vec<Client>,
    rng: SmallRng,
    tenant_distribution: WeightedIndex<f64>,
}

impl Simulation {
    async fn start() -> Self {
        let cluster = Arc::new(SimulatedCluster {
            topology: build_topology(),
            nodes: Vec::from_iter((0..NODE_COUNT).map(|_| SimulatedNode::new().into())),
            attempt_count: 0.into(),
        });
        let clients = (0..CLIENT_COUNT).map(|client_index| {
            let cluster = cluster.clone();
            let connector = Connector {
                cluster,
                client_index,
            };
            Client::with_connector(["seed"], Arc::new(connector))
        });
        let weights = (1..=TENANT_COUNT).map(|tenant| 1.0 / f64::from(tenant));
        let mut simulation = Self {
            clients: clients.collect(),
            rng: SmallRng::seed_from_u64(1),
            tenant_distribution: WeightedIndex::new(weights).unwrap(),
            cluster: cluster.clone(),
        };
        tokio::spawn(async move {
            loop {
                sleep(TICK).await;
                (cluster.nodes.iter()).for_each(|node| node.lock().run_tick());
            }
        });
        let warm_up = Phase {
            duration_s: 1,
            load: 0.6,
            ..Phase::default()
        };
        simulation.run_phase(warm_up).await;
        simulation
    }

    /// Returns the CPU time that the nodes have for reads in each second, at the ordinary speed.
    fn compute_read_core_count(&self) -> f64 {
        let shares =
            (self.cluster.nodes.iter()).map(|node| 1.0 / node.lock().slowdown - WRITE_SHARE);
        shares.sum::<f64>() * CORE_COUNT as f64
    }

    /// Returns the number of arrivals of a Poisson process.
    fn sample_count(&mut self, mean: f64) -> usize {
        let gaps = std::iter::repeat_with(|| -self.rng.random::<f64>().ln());
        let times = gaps.scan(0.0, |time, gap| {
            *time += gap;
            Some(*time)
        });
        times.take_while(|&time| time < mean).count()
    }

    async fn run_phase(&mut self, phase: Phase) -> Outcome {
        self.cluster.nodes[0].lock().slowdown = phase.slowdown.unwrap_or(1.0);
        let mean_cost_s = (1..=TENANT_COUNT).map(compute_tenant_load).sum::<f64>()
            / self.tenant_distribution.total_weight();
        let full_count = self.compute_read_core_count() * TICK.as_secs_f64() / mean_cost_s;
        let mut queries = JoinSet::new();
        self.cluster.attempt_count.store(0, Relaxed);
        for tick in 0..phase.duration_s * TICKS_PER_SECOND {
            if tick % (TICKS_PER_SECOND / 2) == TICKS_PER_SECOND / 10 {
                let node = &self.cluster.nodes[self.rng.random_range(..NODE_COUNT)];
                node.lock().pause_end_time = Instant::now() + phase.pause_duration;
            }
            let mut tenants = vec![HOT_TENANT; self.sample_count(phase.flood_load * full_count)];
            for _ in 0..self.sample_count(phase.load * full_count) {
                tenants.push(self.rng.sample(&self.tenant_distribution) as u32 + 1);
            }
            for tenant in tenants {
                let client = self.clients[self.rng.random_range(..CLIENT_COUNT)].clone();
                let request = build_query(tenant, self.rng.random_bool(0.8));
                queries.spawn(async move {
                    let start_time = Instant::now();
                    let result = client.read(request, RequestOptions::default()).await;
                    (tenant, result.is_ok(), start_time.elapsed())
                });
            }
            sleep(TICK).await;
        }
        let results = queries.join_all().await;
        self.summarize_queries(results, phase.duration_s)
    }

    fn summarize_queries(&self, results: Vec<(u32, bool, Duration)>, duration_s: u32) -> Outcome {
        let mut latencies = BTreeMap::<u32, Vec<Duration>>::new();
        let (mut failed_count, mut request_count, mut timely_cost) = (0, 0, Duration::ZERO);
        for (tenant, is_answered, latency) in results {
            // A query that its client refuses takes no time.
            request_count += get_shard_count(tenant) * u32::from(!latency.is_zero());
            if is_answered && latency < LATENCY_LIMIT {
                timely_cost += estimate_read_cost(tenant) * get_shard_count(tenant);
            }
            match (tenant, is_answered) {
                (HOT_TENANT, _) => {}
                (_, false) => failed_count += 1,
                (_, true) => (latencies
                    .entry(tenant.min(BUSY_TENANT_COUNT + 1))
                    .or_default())
                .push(latency),
            }
        }
        let p99s = latencies.into_values().map(|mut latencies| {
            let index = latencies.len() * 99 / 100;
            *latencies.select_nth_unstable(index).1
        });
        Outcome {
            max_p99: p99s.max().unwrap(),
            failed_count,
            attempt_ratio: self.cluster.attempt_count.load(Relaxed) as f64
                / f64::from(request_count),
            timely_load: timely_cost.as_secs_f64()
                / self.compute_read_core_count()
                / f64::from(duration_s),
        }
    }
}

fn assert_timely(outcome: &Outcome) {
    assert!(
        outcome.failed_count == 0 && outcome.max_p99 < LATENCY_LIMIT && outcome.attempt_ratio < 1.1,
        "{outcome:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn busy_nodes_answer_in_time_after_one_has_become_five_times_slower() {
    let phase = Phase {
        duration_s: 3,
        load: 0.88,
        slowdown: Some(5.0),
        ..Phase::default()
    };
    assert_timely(&Simulation::start().await.run_phase(phase).await);
}

#[tokio::test(start_paused = true)]
async fn busy_nodes_answer_in_time_while_one_after_another_pauses() {
    let phase = Phase {
        duration_s: 3,
        load: 0.85,
        pause_duration: Duration::from_millis(100),
        ..Phase::default()
    };
    assert_timely(&Simulation::start().await.run_phase(phase).await);
}

#[tokio::test(start_paused = true)]
async fn flood_of_a_small_tenant_gets_spare_time_and_makes_no_other_tenant_late() {
    for flood_load in [1.0, 3.0] {
        let phase = Phase {
            duration_s: 3,
            load: 0.78,
            flood_load,
            ..Phase::default()
        };
        let outcome = Simulation::start().await.run_phase(phase).await;
        assert_timely(&outcome);
        assert!(outcome.timely_load > 0.79, "{outcome:?}");
    }
}
