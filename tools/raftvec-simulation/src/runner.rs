//! Runs a plan through its fault phase and its liveness check.

use std::ops::Range;
use std::thread;

use parking_lot::Mutex;
use raftvec_replication::NodeId;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::cluster::{Cluster, is_healthy};
use crate::faults::FaultInjector;
use crate::history::SharedHistory;
use crate::node::Node;
use crate::operator::Operator;
use crate::panics::{start_recording_panics, take_panic_message};
use crate::{CrashKind, Plan, Report, ViolationKind};

/// The simulated time within which the group must recover once the faults have ended.
const LIVENESS_TIMEOUT_MS: u64 = 30_000;

/// The time in which the voters' disks record that a demotion is committed.
const COMMIT_SYNC_MS: u64 = 100;

/// Runs a plan on the calling thread.
pub fn run_plan(plan: &Plan) -> Report {
    let history = SharedHistory::default();
    start_recording_panics();
    run_phases(plan, &history);
    history.lock().create_report()
}

/// Runs the generated plan of each seed, on all available cores.
pub fn run_seeds(seeds: Range<u64>, on_report: impl FnMut(u64, Report) + Send) {
    let (seeds, on_report) = (Mutex::new(seeds), Mutex::new(on_report));
    let take_seed = || seeds.lock().next();
    // A rayon worker that waits inside the snapshot code would start another run on its stack.
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let report = run_plan(&Plan::generate(seed));
                    on_report.lock()(seed, report);
                }
            });
        }
    });
}

fn run_phases(plan: &Plan, history: &SharedHistory) -> Option<()> {
    let mut run = Run {
        cluster: Cluster::new(plan, history.clone()),
        injector: FaultInjector::new(plan),
        operator: Operator::WatchDemotion {
            start_ms: plan.fault_phase_ms,
        },
    };
    run.wait_for_recovery(plan.fault_phase_ms)?;
    run.operator = Operator::Absent;
    if plan.has_node_loss && plan.voter_count >= 3 {
        run.lose_nodes()?;
    }
    if plan.has_incident {
        run.run_incident()?;
    }
    if plan.has_later_incidents {
        run.run_later_incidents()?;
    }
    Some(())
}

/// Its methods return `None` after a violation.
pub(crate) struct Run<'a> {
    pub cluster: Cluster,
    pub injector: FaultInjector<'a>,
    pub operator: Operator,
}

impl Run<'_> {
    pub fn get_time_ms(&self) -> u64 {
        self.cluster.environment.get_time_ms()
    }

    pub fn list_shuffled_voters(&mut self) -> Vec<NodeId> {
        let placement = self.cluster.environment.placement.lock();
        let mut voters = Vec::from_iter(placement.voters.iter().copied());
        voters.shuffle(&mut self.cluster.rng);
        voters
    }

    pub fn stop_nodes(&mut self, node_ids: &[NodeId], kind: CrashKind) {
        for &node_id in node_ids {
            self.cluster.get_node(node_id).lose(kind);
        }
    }

    pub fn start_nodes(&mut self, node_ids: &[NodeId]) {
        for &node_id in node_ids {
            self.cluster.get_node(node_id).suspend_until(0);
        }
    }

    pub fn run_until(&mut self, start_ms: u64, condition: impl Fn(&Cluster) -> bool) -> Option<()> {
        let history = self.cluster.environment.history.clone();
        loop {
            self.injector.update_faults(&mut self.cluster);
            self.operator.issue_due_commands(&mut self.cluster);
            self.cluster.run_tick();
            if let Some(message) = take_panic_message() {
                history
                    .lock()
                    .record_violation(ViolationKind::Panic, message);
            }
            if self.cluster.environment.get_time_ms() > start_ms + LIVENESS_TIMEOUT_MS {
                let description = self.cluster.describe_state();
                history
                    .lock()
                    .record_violation(ViolationKind::Liveness, description);
            }
            if history.lock().has_violation() {
                return None;
            }
            if condition(&self.cluster) {
                return Some(());
            }
        }
    }

    /// Every replica that is not lost must apply a write that was acknowledged after `start_ms`,
    /// and so everything before it.
    pub fn wait_for_recovery(&mut self, start_ms: u64) -> Option<()> {
        self.run_until(start_ms, |cluster| {
            let history = &cluster.environment.history;
            let required_length = history.lock().get_length_acknowledged_after(start_ms);
            required_length.is_some_and(|length| cluster.has_converged(length))
        })?;
        let nodes = self.cluster.nodes.iter();
        nodes
            .filter(|node| is_healthy(node))
            .for_each(Node::check_state);
        (!self.cluster.environment.history.lock().has_violation()).then_some(())
    }

    pub fn wait_for_new_write(&mut self) -> Option<()> {
        self.wait_for_recovery(self.get_time_ms())
    }

    /// Loses a voter and the read replicas for good. Then the other voters lose power, or else the
    /// voter must stand in for another that is lost. An operator helps only after a corruption, or
    /// with a demotion that no catalog can revoke.
    fn lose_nodes(&mut self) -> Option<()> {
        self.cluster
            .nodes
            .iter()
            .for_each(Node::cancel_scheduled_crash);
        let corrupt_node = self.injector.get_corrupt_node();
        self.operator = Operator::WatchStatus { corrupt_node };
        let environment = self.cluster.environment.clone();
        let read_replicas = Vec::from_iter(environment.placement.lock().read_replicas.clone());
        let voters = self.list_shuffled_voters();
        let (&lost_voter, survivors) = voters.split_first()?;
        self.stop_nodes(&read_replicas, CrashKind::PowerLoss);
        self.stop_nodes(&[lost_voter], CrashKind::Kill);
        let is_demoted = |cluster: &Cluster| {
            let mut statuses = cluster.nodes.iter().filter_map(Node::get_status);
            voters.len().is_multiple_of(2)
                || statuses.any(|status| status.demoted_voter == Some(lost_voter))
        };
        // The first demotion may be one that was ending when the voter was lost.
        loop {
            self.run_until(self.get_time_ms(), is_demoted)?;
            self.wait_for_new_write()?;
            self.wait_for_recovery(self.get_time_ms() + COMMIT_SYNC_MS)?;
            if is_demoted(&self.cluster) {
                break;
            }
        }
        let event = if self.cluster.rng.random() {
            self.stop_nodes(&survivors[..(voters.len() - 1) / 2], CrashKind::PowerLoss);
            self.start_nodes(&[lost_voter]);
            "substitutions_for_lost_voters"
        } else {
            for &node_id in survivors {
                let node = self.cluster.get_node(node_id);
                node.crash_process(CrashKind::TornPowerLoss);
            }
            "power_losses_with_a_lost_voter"
        };
        environment.history.lock().count_events(event, 1);
        self.wait_for_new_write()
    }
}
