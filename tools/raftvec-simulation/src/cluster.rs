//! The simulated machines and the loop that advances them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_replication::{NodeId, ReplicaPhase, ReplicationConfig};
use raftvec_transfer::BlockingExecutor;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::Plan;
use crate::history::SharedHistory;
use crate::network::{Network, SharedNetwork};
use crate::node::Node;
use crate::placement::{Placement, SharedPlacement};
use crate::plan::choose_value;
use crate::workload::Workload;

pub(crate) const TICK_MS: u64 = 2;

/// What all machines share.
#[derive(Clone)]
pub(crate) struct Environment {
    pub history: SharedHistory,
    pub network: SharedNetwork,
    pub placement: SharedPlacement,
    pub config: ReplicationConfig,
    pub executor: BlockingExecutor,
    /// False for a group like the catalog's own, whose demotions nobody can revoke.
    pub has_arbiter: bool,
    pub cluster_version: u32,
}

impl Environment {
    pub fn get_time_ms(&self) -> u64 {
        self.history.lock().time_ms
    }
}

pub(crate) struct Cluster {
    pub environment: Environment,
    /// The node with id `n` is at index `n - 1`.
    pub nodes: Vec<Node>,
    pub rng: StdRng,
    workload: Workload,
}

impl Cluster {
    pub fn new(plan: &Plan, history: SharedHistory) -> Self {
        let mut rng = StdRng::seed_from_u64(plan.seed);
        let environment = Environment {
            network: Arc::new(Mutex::new(Network::new(rng.random(), history.clone()))),
            placement: Arc::new(Mutex::new(Placement::new(plan.voter_count))),
            config: generate_config(&mut rng),
            executor: BlockingExecutor::Delayed(Duration::from_millis(plan.blocking_delay_ms)),
            cluster_version: plan.cluster_version,
            has_arbiter: rng.random_ratio(3, 4),
            history: history.clone(),
        };
        let nodes = (1..=plan.node_count as u64)
            .map(|id| Node::new(id, &environment, rng.random()))
            .collect();
        Self {
            environment,
            nodes,
            workload: Workload::new(rng.random(), plan.request_probability, history),
            rng,
        }
    }

    pub fn get_node(&mut self, node_id: NodeId) -> &mut Node {
        &mut self.nodes[node_id as usize - 1]
    }

    pub fn run_tick(&mut self) {
        let start_ms = self.environment.get_time_ms();
        let requests = self.environment.network.lock().take_due_requests();
        for request in requests {
            self.get_node(request.destination).receive_request(request);
        }
        let accepts_requests = !self.environment.placement.lock().is_being_created;
        for node in &mut self.nodes {
            if accepts_requests {
                self.workload.send_requests(node);
            }
            node.run_interval(start_ms, start_ms + TICK_MS);
        }
        self.environment.history.lock().time_ms += TICK_MS;
    }

    /// Returns whether every replica that is not lost serves and has applied at least `length` entries.
    pub fn has_converged(&self, length: usize) -> bool {
        let placement = self.environment.placement.lock();
        let mut voters = self
            .nodes
            .iter()
            .filter(|node| placement.has_replica(node.id) && !node.is_lost());
        placement.is_stable()
            && voters.all(|node| node.get_applied_length() >= length && is_healthy(node))
    }

    pub fn describe_state(&self) -> String {
        let statuses = self
            .nodes
            .iter()
            .map(|node| format!("\n  node_id={}: {:?}", node.id, node.get_status()));
        format!(
            "{:?}{}",
            self.environment.placement.lock(),
            statuses.collect::<String>()
        )
    }
}

pub(crate) fn is_healthy(node: &Node) -> bool {
    node.get_status()
        .is_some_and(|status| status.phase == ReplicaPhase::Serving && status.is_confirmed)
}

/// Returns limits so small that a short run saves snapshots, trims and scrubs.
fn generate_config(rng: &mut StdRng) -> ReplicationConfig {
    let demotion_delay = Duration::from_millis(choose_value(rng, &[0, 200, 1000]));
    ReplicationConfig {
        demotion_delay,
        irrevocable_demotion_delay: demotion_delay,
        quiescence_delay: Duration::from_millis(20) + demotion_delay / 4,
        recovery_budget: Duration::from_micros(choose_value(rng, &[20, 500, 1_000_000])),
        scrub_interval: Duration::from_secs(choose_value(rng, &[1, 60])),
        log_pin_timeout: Duration::from_secs(choose_value(rng, &[1, 600])),
        ..ReplicationConfig::default()
    }
}
