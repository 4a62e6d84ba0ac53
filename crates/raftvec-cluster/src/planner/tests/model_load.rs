//! The reads of a [`ModelCluster`], and the nodes' measurements of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;

use super::model::ModelCluster;
use crate::planner::*;

pub const CORE_COUNT: f64 = 2.0;
const READS_PER_CORE_S: f64 = 5_000.0;

impl ModelCluster {
    fn get_speed(&self, node_id: NodeId) -> f64 {
        self.speeds.get(&node_id).copied().unwrap_or(1.0)
    }

    /// Lists the busy cores of each replica. Clients divide the reads in proportion to speed.
    pub fn list_replica_loads(&self) -> Vec<(GroupId, NodeId, f64)> {
        let mut loads = Vec::new();
        for group in self.state.list_shard_groups() {
            let Some(demand) = self.demands.get(&group.id) else {
                continue;
            };
            let members = group
                .voters
                .iter()
                .copied()
                .chain(group.list_published_read_replicas());
            let members = Vec::from_iter(members.filter(|&node_id| self.is_running(node_id)));
            let speed: f64 = members.iter().map(|&node_id| self.get_speed(node_id)).sum();
            loads.extend(
                members
                    .into_iter()
                    .map(|node_id| (group.id, node_id, demand / speed)),
            );
        }
        loads
    }

    pub fn measure_load(&mut self) {
        if self.demands.is_empty() && self.tables.is_empty() && self.load.is_idle() {
            return;
        }
        let mut reports = BTreeMap::<NodeId, ReportExtension>::new();
        for &node_id in self.state.nodes.keys() {
            reports.entry(node_id).or_default().core_count = CORE_COUNT as f32;
        }
        for (group_id, node_id, cores) in self.list_replica_loads() {
            let error = self.noise * self.random.random_range(-1.0..1.0);
            let replica = ReplicaExtension {
                read_cpu_cores: (cores * (1.0 + error)) as f32,
                reads_per_s: (cores * self.get_speed(node_id) * READS_PER_CORE_S) as f32,
                ..ReplicaExtension::default()
            };
            reports
                .entry(node_id)
                .or_default()
                .replicas
                .insert(group_id, replica);
        }
        for group in self.state.list_shard_groups() {
            for voter in group.voters.iter().filter(|_| !self.tables.is_empty()) {
                let replicas = &mut reports.entry(*voter).or_default().replicas;
                replicas.entry(group.id).or_default().tables = self.tables.get(&group.id).cloned();
            }
        }
        let reports = Vec::from_iter(reports.iter().map(|(&node_id, report)| (node_id, report)));
        Arc::make_mut(&mut self.load).add_reports(&self.state, Duration::from_secs(1), &reports);
    }
}
