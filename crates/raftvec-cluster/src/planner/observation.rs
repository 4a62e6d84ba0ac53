//! What the catalog leader has learned from heartbeats.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use raftvec_replication::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use super::LoadHistory;
use crate::catalog::{Group, Tombstone};
use crate::size_meter::TableSummary;

/// A node that has sent no heartbeat for this long is unreachable.
pub(crate) const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(3);

/// A node is no target of moves for this long after its disk or memory was full. Abandoning the
/// move that filled it frees the space, and the node would otherwise be chosen again at once.
const FULL_NODE_BACKOFF: Duration = Duration::from_secs(600);

/// A shorter lack of memory, such as during a save or the load of a snapshot, costs no read replica.
pub(crate) const LOW_MEMORY_DELAY: Duration = Duration::from_secs(3);

/// A voter that has moved is not moved again for its CPU or bytes within this time. Sizes include the
/// log, so they can swing by more than the margin of a move.
pub(crate) const SETTLING_TIME: Duration = Duration::from_mins(15);

/// The contents of a heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    /// The catalog version for which the node has opened its replicas.
    pub reconciled_version: u64,
    pub is_disk_full: bool,
    /// The disk is full or stalled.
    pub is_disk_unwritable: bool,
    /// The memory that the process may use, including what it uses now.
    pub memory_capacity_mib: u64,
    pub free_disk_mib: u64,
    pub replicas: BTreeMap<GroupId, ReplicaReport>,
    /// Groups of deleted collections whose replicas the node has yet to delete.
    pub undeleted_group_ids: BTreeSet<GroupId>,
    #[serde(with = "crate::encoding::trailer")]
    pub extension: ReportExtension,
}

/// The part of a heartbeat that release 0.1.0 lacks. The fields of the other parts must not change.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ReportExtension {
    #[prost(uint32, tag = "1")]
    pub max_cluster_version: u32,
    /// The cores that the process may use.
    #[prost(float, tag = "2")]
    pub core_count: f32,
    /// Whether the node refuses writes for lack of memory.
    #[prost(bool, tag = "3")]
    pub is_memory_full: bool,
    /// By group id. Replicas whose fields all have their defaults are omitted.
    #[prost(btree_map = "uint64, message", tag = "4")]
    pub replicas: BTreeMap<GroupId, ReplicaExtension>,
    /// A lower bound on the further empty replicas that fit into the memory. Release 0.2.0 lacks it.
    #[prost(uint64, optional, tag = "10")]
    pub available_replica_count: Option<u64>,
    /// Whether the node's `--join` lists no other node.
    #[prost(bool, tag = "20")]
    pub lacks_join_address: bool,
    /// Whether no address in the node's `--join` is known to be another node's.
    #[prost(bool, tag = "21")]
    pub may_lack_join_address: bool,
    /// Whether the node is close to refusing writes for lack of memory.
    #[prost(bool, tag = "30")]
    pub is_memory_low: bool,
    /// See [`crate::ClusterConfig::keeps_payloads_on_disk`].
    #[prost(bool, tag = "90")]
    pub keeps_payloads_on_disk: bool,
    /// Whether a proxy, command or Rust client that cluster version 5 refuses may be using the node.
    #[prost(bool, tag = "40")]
    pub may_have_older_router: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ReplicaExtension {
    #[prost(float, tag = "1")]
    pub read_cpu_cores: f32,
    #[prost(float, tag = "2")]
    pub reads_per_s: f32,
    /// Those in Raft's membership. Only the leader sets it.
    #[prost(uint64, repeated, tag = "3")]
    pub read_replica_ids: Vec<NodeId>,
    /// See [`crate::ShardMachine::measure_resident_bytes`].
    #[prost(uint64, optional, tag = "4")]
    pub resident_mib: Option<u64>,
    /// Since release 0.4.0.
    #[prost(message, optional, tag = "5")]
    pub tables: Option<TableSummary>,
    /// See [`crate::ShardMachine::has_tenant_move`].
    #[prost(bool, tag = "10")]
    pub has_tenant_move: bool,
    /// See [`crate::ShardMachine::estimate_backfill_bytes`].
    #[prost(uint64, tag = "11")]
    pub backfill_mib: u64,
    /// See [`crate::ShardMachine::count_evictable_payload_bytes`].
    #[prost(uint64, tag = "90")]
    pub evictable_payload_mib: u64,
}

impl NodeReport {
    pub fn is_full(&self) -> bool {
        self.is_disk_full || self.extension.is_memory_full
    }

    /// `replica_count` includes the replicas that the node has opened.
    pub fn has_memory_for(&self, replica_count: usize) -> bool {
        let new_count = replica_count.saturating_sub(self.replicas.len()) as u64;
        (self.extension.available_replica_count).is_none_or(|count| new_count <= count)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReplicaReport {
    pub is_serving: bool,
    pub size_mib: u64,
    pub leadership: Option<Leadership>,
    /// Recent pairs of log index and digest.
    pub digests: Vec<(u64, u64)>,
}

/// A group's Raft membership as its leader reports it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Leadership {
    pub term: u64,
    /// Both halves during a joint change.
    pub voters: BTreeSet<NodeId>,
    pub has_learners: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct NodeObservation {
    /// Time since the last heartbeat, or since this leader began to expect one.
    pub heartbeat_age: Duration,
    /// Time for which one process has sent heartbeats without a timeout or an unwritable disk.
    pub uptime: Duration,
    /// Time since the node last reported a full disk or full memory.
    pub time_since_full: Option<Duration>,
    /// Time since the node's memory had last been low for [`LOW_MEMORY_DELAY`]. It is zero while that lasts.
    pub time_since_low_memory: Option<Duration>,
    pub report: Option<Arc<NodeReport>>,
}

impl NodeObservation {
    fn get_live_report(&self) -> Option<&NodeReport> {
        let report = self.report.as_deref();
        report.filter(|_| self.heartbeat_age < HEARTBEAT_TIMEOUT)
    }
}

/// A node is live, unreachable, or neither while a new leader waits for its first heartbeat.
#[derive(Clone, Debug, Default)]
pub(crate) struct Observations {
    pub nodes: BTreeMap<NodeId, NodeObservation>,
    pub load: Arc<LoadHistory>,
    /// The groups and targets of the moves of the last [`SETTLING_TIME`].
    pub recent_arrivals: BTreeSet<(GroupId, NodeId)>,
    /// For each group, a live node that claims to lead it.
    reported_leaders: BTreeMap<GroupId, NodeId>,
}

impl Observations {
    pub fn new(nodes: BTreeMap<NodeId, NodeObservation>, load: Arc<LoadHistory>) -> Self {
        let mut reported_leaders = BTreeMap::new();
        for (&node_id, node) in &nodes {
            let reports = node.get_live_report().into_iter();
            for (&group_id, replica) in reports.flat_map(|report| &report.replicas) {
                if replica.leadership.is_some() {
                    reported_leaders.entry(group_id).or_insert(node_id);
                }
            }
        }
        Self {
            nodes,
            load,
            recent_arrivals: BTreeSet::new(),
            reported_leaders,
        }
    }

    /// Returns the report of a live node.
    pub fn get_report(&self, node_id: NodeId) -> Option<&NodeReport> {
        self.nodes.get(&node_id)?.get_live_report()
    }

    pub fn is_live(&self, node_id: NodeId) -> bool {
        self.get_report(node_id).is_some()
    }

    pub fn was_full_recently(&self, node_id: NodeId) -> bool {
        let age = self
            .nodes
            .get(&node_id)
            .and_then(|node| node.time_since_full);
        age.is_some_and(|age| age < FULL_NODE_BACKOFF)
    }

    pub fn is_low_on_memory(&self, node_id: NodeId) -> bool {
        self.is_live(node_id) && self.nodes[&node_id].time_since_low_memory == Some(Duration::ZERO)
    }

    pub fn was_low_on_memory_recently(&self, node_id: NodeId) -> bool {
        let age = (self.nodes.get(&node_id)).and_then(|node| node.time_since_low_memory);
        age.is_some_and(|age| age < FULL_NODE_BACKOFF)
    }

    pub fn can_receive_replica(&self, node_id: NodeId) -> bool {
        self.is_live(node_id) && !self.was_full_recently(node_id)
    }

    /// Returns the greatest size that a voter reports.
    pub fn get_size_mib(&self, group: &Group) -> u64 {
        let reports = group
            .voters
            .iter()
            .filter_map(|&voter| self.get_replica(group, voter));
        reports.map(|report| report.size_mib).max().unwrap_or(0)
    }

    /// Lists the reports of the group's live voters.
    pub fn list_voter_extensions(&self, group: &Group) -> impl Iterator<Item = &ReplicaExtension> {
        (group.voters.iter())
            .filter_map(|&voter| self.get_report(voter)?.extension.replicas.get(&group.id))
    }

    /// Returns the read replicas in Raft's membership, according to the node `leader`.
    pub fn list_raft_read_replicas(&self, group: &Group, leader: NodeId) -> BTreeSet<NodeId> {
        let replica = self
            .get_report(leader)
            .and_then(|report| report.extension.replicas.get(&group.id));
        replica
            .into_iter()
            .flat_map(|replica| replica.read_replica_ids.iter().copied())
            .collect()
    }

    pub fn is_unreachable(&self, node_id: NodeId) -> bool {
        self.is_unreachable_for(node_id, HEARTBEAT_TIMEOUT)
    }

    pub fn is_unreachable_for(&self, node_id: NodeId, duration: Duration) -> bool {
        self.nodes
            .get(&node_id)
            .is_some_and(|node| node.heartbeat_age >= duration.max(HEARTBEAT_TIMEOUT))
    }

    pub fn get_replica(&self, group: &Group, node_id: NodeId) -> Option<&ReplicaReport> {
        self.get_report(node_id)?.replicas.get(&group.id)
    }

    pub fn is_serving(&self, group: &Group, node_id: NodeId) -> bool {
        self.get_replica(group, node_id)
            .is_some_and(|replica| replica.is_serving)
    }

    pub fn count_serving_voters(&self, group: &Group) -> usize {
        group
            .voters
            .iter()
            .filter(|&&voter| self.is_serving(group, voter))
            .count()
    }

    pub fn are_all_voters_serving(&self, group: &Group) -> bool {
        self.count_serving_voters(group) == group.voters.len()
    }

    /// Returns the nodes that may still form a majority of a deleted collection's shard.
    ///
    /// If such a majority needs a removed node, these are all nodes that do not know of the deletion.
    /// Any of them could tell the removed node, when it starts again, that it is still a member.
    pub fn list_nodes_blocking_deletion(&self, tombstone: &Tombstone) -> BTreeSet<NodeId> {
        let mut node_ids = BTreeSet::new();
        for group in &tombstone.shards {
            let has_deleted = |report: &NodeReport| {
                report.reconciled_version >= tombstone.version
                    && !report.undeleted_group_ids.contains(&group.id)
            };
            for mut voters in [group.voters.clone(), group.get_voters_after_move()] {
                let minority_size = voters.len() / 2;
                voters.retain(|voter| {
                    let node = self.nodes.get(voter);
                    !node.is_some_and(|node| node.report.as_deref().is_some_and(has_deleted))
                });
                if voters.len() > minority_size {
                    node_ids.extend(voters);
                }
            }
        }
        if node_ids.iter().any(|id| !self.nodes.contains_key(id)) {
            node_ids.retain(|id| self.nodes.contains_key(id));
            node_ids.extend(self.nodes.iter().filter_map(|(&node_id, node)| {
                let version = node.report.as_ref().map(|report| report.reconciled_version);
                (version < Some(tombstone.version)).then_some(node_id)
            }));
        }
        node_ids
    }

    /// Returns the member that claims leadership in the highest term.
    pub fn find_leader(&self, group: &Group) -> Option<(NodeId, &Leadership)> {
        let get_claim = |node_id| {
            Some((
                node_id,
                self.get_replica(group, node_id)?.leadership.as_ref()?,
            ))
        };
        let member_claim = group
            .list_members()
            .filter_map(get_claim)
            .max_by_key(|(_, claim)| claim.term);
        // After a delayed membership change, the leader can be outside the placement.
        member_claim.or_else(|| get_claim(*self.reported_leaders.get(&group.id)?))
    }
}
