//! The catalog leader's record of heartbeats. It is not replicated.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use raftvec_replication::{GroupId, NodeId};
use tokio::time::Instant;
use uuid::Uuid;

use crate::catalog::CatalogState;
use crate::planner::{
    HEARTBEAT_TIMEOUT, LOW_MEMORY_DELAY, LoadHistory, NodeObservation, NodeReport, Observations,
    SETTLING_TIME,
};
use crate::protocol::Heartbeat;

/// A longer gap between observations means that this node was paused or was not the leader.
const MAX_OBSERVATION_GAP: Duration = Duration::from_secs(2);
const LOAD_UPDATE_INTERVAL: Duration = Duration::from_secs(1);

struct TrackedNode {
    last_heartbeat_at: Instant,
    live_since: Instant,
    last_full_at: Option<Instant>,
    low_memory_since: Option<Instant>,
    /// The last heartbeat at which the memory had been low for [`LOW_MEMORY_DELAY`].
    last_low_memory_at: Option<Instant>,
    process_id: Option<Uuid>,
    report: Option<Arc<NodeReport>>,
}

impl TrackedNode {
    fn new(now: Instant) -> Self {
        Self {
            last_heartbeat_at: now,
            live_since: now,
            last_full_at: None,
            low_memory_since: None,
            last_low_memory_at: None,
            process_id: None,
            report: None,
        }
    }
}

#[derive(Default)]
pub(super) struct HeartbeatTracker {
    nodes: BTreeMap<NodeId, TrackedNode>,
    last_observed_at: Option<Instant>,
    load: Arc<LoadHistory>,
    load_updated_at: Option<Instant>,
    /// When each group last had a move to each node.
    arrival_times: BTreeMap<(GroupId, NodeId), Instant>,
}

impl HeartbeatTracker {
    pub fn record_heartbeat(&mut self, heartbeat: Heartbeat) {
        let now = Instant::now();
        let node = self
            .nodes
            .entry(heartbeat.node_id)
            .or_insert_with(|| TrackedNode::new(now));
        if node.process_id != Some(heartbeat.process_id)
            || now - node.last_heartbeat_at >= HEARTBEAT_TIMEOUT
            || heartbeat.report.is_disk_unwritable
        {
            node.live_since = now;
        }
        if heartbeat.report.is_full() {
            node.last_full_at = Some(now);
        }
        node.low_memory_since = (heartbeat.report.extension.is_memory_low)
            .then(|| node.low_memory_since.unwrap_or(now));
        if (node.low_memory_since).is_some_and(|since| now - since >= LOW_MEMORY_DELAY) {
            node.last_low_memory_at = Some(now);
        }
        node.last_heartbeat_at = now;
        node.process_id = Some(heartbeat.process_id);
        node.report = Some(Arc::new(heartbeat.report));
    }

    pub fn observe_nodes(&mut self, state: &CatalogState) -> Observations {
        let now = Instant::now();
        // Heartbeats that this node could not receive are no evidence against their senders.
        let is_continuous = self
            .last_observed_at
            .replace(now)
            .is_some_and(|last| now - last < MAX_OBSERVATION_GAP);
        self.nodes.retain(|node_id, node| {
            state.nodes.contains_key(node_id)
                && (is_continuous || now - node.last_heartbeat_at < MAX_OBSERVATION_GAP)
        });
        let observe_node = |&node_id: &NodeId| {
            let node = self
                .nodes
                .entry(node_id)
                .or_insert_with(|| TrackedNode::new(now));
            let observation = NodeObservation {
                heartbeat_age: now - node.last_heartbeat_at,
                uptime: node.last_heartbeat_at - node.live_since,
                time_since_full: node.last_full_at.map(|full_at| now - full_at),
                time_since_low_memory: (node.last_low_memory_at)
                    .map(|low_at| node.last_heartbeat_at - low_at),
                report: node.report.clone(),
            };
            (node_id, observation)
        };
        let nodes = state.nodes.keys().map(observe_node).collect();
        if !is_continuous {
            (self.load, self.load_updated_at) = (Arc::default(), None);
        }
        self.update_load(state, now);
        let moves = state
            .list_shard_groups()
            .filter_map(|group| Some(((group.id, group.get_move_target()?), now)));
        self.arrival_times.extend(moves);
        self.arrival_times
            .retain(|_, time| now - *time < SETTLING_TIME);
        let mut observations = Observations::new(nodes, self.load.clone());
        observations
            .recent_arrivals
            .extend(self.arrival_times.keys());
        observations
    }

    fn update_load(&mut self, state: &CatalogState, now: Instant) {
        let elapsed = now - *self.load_updated_at.get_or_insert(now);
        if elapsed < LOAD_UPDATE_INTERVAL {
            return;
        }
        let live_nodes = self
            .nodes
            .iter()
            .filter(|(_, node)| now - node.last_heartbeat_at < HEARTBEAT_TIMEOUT);
        let reports: Vec<_> = live_nodes
            .filter_map(|(&node_id, node)| Some((node_id, &node.report.as_ref()?.extension)))
            .collect();
        Arc::make_mut(&mut self.load).add_reports(state, elapsed, &reports);
        self.load_updated_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::NodeRecord;
    use crate::planner::plan_cluster;

    #[tokio::test(start_paused = true)]
    async fn memory_counts_as_low_only_after_a_delay() {
        let state =
            plan_cluster([NodeRecord::default()], raftvec_api::MAX_CLUSTER_VERSION).unwrap();
        let mut tracker = HeartbeatTracker::default();
        // The reported flag, and whether the memory is low and was low recently.
        for (is_memory_low, duration_s, expected) in [
            (true, 3, [false, false]),
            (false, 1, [false, false]),
            (true, 3, [false, false]),
            (true, 2, [true, true]),
            (false, 599, [false, true]),
            (false, 1, [false, false]),
        ] {
            for _ in 0..duration_s {
                let mut report = NodeReport::default();
                report.extension.is_memory_low = is_memory_low;
                tracker.record_heartbeat(Heartbeat {
                    node_id: 1,
                    process_id: Uuid::nil(),
                    catalog_version: 0,
                    report,
                });
                tokio::time::advance(Duration::from_secs(1)).await;
                let nodes = tracker.observe_nodes(&state);
                assert_eq!(
                    [
                        nodes.is_low_on_memory(1),
                        nodes.was_low_on_memory_recently(1)
                    ],
                    expected
                );
            }
        }
    }
}
