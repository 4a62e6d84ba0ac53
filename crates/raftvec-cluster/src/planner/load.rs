//! Turns the nodes' measurements into each shard's demand and each node's capacity.
//!
//! Both are in *reference cores*: the cores of a node of typical speed. The same read takes up to five
//! times as much CPU on one machine as on another, so raw CPU time does not compare.

use std::collections::BTreeMap;
use std::time::Duration;

use raftvec_replication::{GroupId, NodeId};

use super::ReportExtension;
use super::expected_load::ExpectedLoad;
use crate::catalog::CatalogState;

const RECENT_WINDOW: Duration = Duration::from_secs(6);
const MEAN_WINDOW: Duration = Duration::from_mins(5);
const PEAK_WINDOW: Duration = Duration::from_mins(5);
const SPEED_WINDOW: Duration = Duration::from_secs(30);
/// Below this rate, cold caches and single reads distort the CPU time of a read.
const MIN_COMPARABLE_READS_PER_S: f32 = 20.0;
const MAX_SPEED_RATIO: f64 = 3.0;

/// What the reads of one shard cost on all its replicas together.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    /// Follows a change within seconds. It decides when read replicas are added.
    pub recent: f64,
    /// Ignores bursts. It decides where voters go.
    pub mean: f64,
    /// The decaying maximum of `recent`. It decides when read replicas are removed.
    pub peak: f64,
    /// Estimated from the tables. It is 0 once the collection has a measured load.
    pub expected: f64,
}

impl Demand {
    /// Returns what a new replica must have the capacity for.
    pub fn get_recent_or_expected(self) -> f64 {
        self.recent.max(self.expected)
    }
}

/// The catalog leader's estimates. They are not replicated, so a new leader starts again.
#[derive(Clone, Debug, Default)]
pub(crate) struct LoadHistory {
    /// The time that the estimates cover.
    pub duration: Duration,
    pub(super) expected: ExpectedLoad,
    demands: BTreeMap<GroupId, Demand>,
    nodes: BTreeMap<NodeId, NodeCapacity>,
}

/// It outlasts the node's load. Otherwise a slow node would look typical once it is relieved.
#[derive(Clone, Copy, Debug, Default)]
struct NodeCapacity {
    core_count: f64,
    log_speed: f64,
}

impl LoadHistory {
    pub fn get_demand(&self, group_id: GroupId) -> Demand {
        Demand {
            expected: self.expected.demands.get(&group_id).copied().unwrap_or(0.0),
            ..self.demands.get(&group_id).copied().unwrap_or_default()
        }
    }

    pub fn is_idle(&self) -> bool {
        self.demands.is_empty() && self.expected.copyable_group_ids.is_empty()
    }

    /// A node that has not reported its cores counts as one reference core.
    pub fn get_capacity(&self, node_id: NodeId) -> f64 {
        let node = self
            .nodes
            .get(&node_id)
            .filter(|node| node.core_count > 0.0);
        node.map_or(1.0, |node| node.core_count * node.log_speed.exp())
    }

    /// Adds the newest report of each live node, `elapsed` after the previous ones.
    pub fn add_reports(
        &mut self,
        state: &CatalogState,
        elapsed: Duration,
        reports: &[(NodeId, &ReportExtension)],
    ) {
        self.duration += elapsed;
        let mut cpu_by_group = BTreeMap::<GroupId, f64>::new();
        let mut log_costs_by_group = BTreeMap::<GroupId, Vec<(NodeId, f64)>>::new();
        for &(node_id, report) in reports {
            let node = self.nodes.entry(node_id).or_default();
            node.core_count = report.core_count.into();
            for (&group_id, replica) in &report.replicas {
                let cpu = f64::from(replica.read_cpu_cores) * node.log_speed.exp();
                *cpu_by_group.entry(group_id).or_default() += cpu;
                if replica.reads_per_s >= MIN_COMPARABLE_READS_PER_S && cpu > 0.0 {
                    let log_cost = (cpu / f64::from(replica.reads_per_s)).ln();
                    log_costs_by_group
                        .entry(group_id)
                        .or_default()
                        .push((node_id, log_cost));
                }
            }
        }
        self.update_demands(elapsed, cpu_by_group);
        self.update_speeds(elapsed, log_costs_by_group.into_values());
        self.expected = self.expected.compute_next(
            state,
            reports,
            |node_id| self.get_capacity(node_id),
            |group_id| self.get_demand(group_id).mean,
        );
    }

    fn update_demands(&mut self, elapsed: Duration, mut cpu_by_group: BTreeMap<GroupId, f64>) {
        for &group_id in cpu_by_group.keys() {
            self.demands.entry(group_id).or_default();
        }
        // Until a window is full, its mean is that of all samples.
        let get_weight =
            |window: Duration| elapsed.div_duration_f64(window.min(self.duration)).min(1.0);
        let (recent_weight, mean_weight) = (get_weight(RECENT_WINDOW), get_weight(MEAN_WINDOW));
        let peak_decay = (-elapsed.div_duration_f64(PEAK_WINDOW)).exp();
        self.demands.retain(|group_id, demand| {
            let cpu = cpu_by_group.remove(group_id).unwrap_or(0.0);
            demand.recent += (cpu - demand.recent) * recent_weight;
            demand.mean += (cpu - demand.mean) * mean_weight;
            demand.peak = demand.recent.max(demand.peak * peak_decay);
            demand.peak > 1e-6
        });
    }

    /// Replicas of one shard get the same kinds of reads, so a read that still costs more on one of
    /// them shows that its node is slower than estimated.
    fn update_speeds(
        &mut self,
        elapsed: Duration,
        groups: impl Iterator<Item = Vec<(NodeId, f64)>>,
    ) {
        let mut errors_by_node = BTreeMap::<NodeId, Vec<f64>>::new();
        for log_costs in groups.filter(|log_costs| log_costs.len() > 1) {
            let mean = compute_mean(log_costs.iter().map(|&(_, log_cost)| log_cost));
            for (node_id, log_cost) in log_costs {
                errors_by_node
                    .entry(node_id)
                    .or_default()
                    .push(mean - log_cost);
            }
        }
        let weight = elapsed
            .div_duration_f64(SPEED_WINDOW.min(self.duration))
            .min(1.0);
        let correct_error = |(node_id, errors): (NodeId, Vec<f64>)| {
            (node_id, compute_mean(errors.into_iter()) * weight)
        };
        let corrections: Vec<_> = errors_by_node.into_iter().map(correct_error).collect();
        // Only ratios are measured, so the corrections must not change the typical speed.
        let drift = compute_mean(corrections.iter().map(|&(_, correction)| correction));
        for (node_id, correction) in corrections {
            let node = self.nodes.entry(node_id).or_default();
            let limit = MAX_SPEED_RATIO.ln();
            node.log_speed = (node.log_speed + correction - drift).clamp(-limit, limit);
        }
    }
}

/// Returns 0 if there are no values.
pub(super) fn compute_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / f64::max(count, 1.0)
}
