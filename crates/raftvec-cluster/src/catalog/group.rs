//! The placement of one Raft group.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_replication::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use super::legacy;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "legacy::Group", into = "legacy::Group")]
pub(crate) struct Group {
    pub id: GroupId,
    /// Never empty. The preferred leader is first.
    pub voters: Vec<NodeId>,
    pub pending_move: Option<ReplicaMove>,
    /// That of `pending_move`. Cluster version 1 cannot store it.
    pub move_reason: Option<MoveReason>,
    /// None of them is a voter, but one may be the target of the move. Empty at cluster version 1.
    pub read_replicas: BTreeMap<NodeId, ReadReplica>,
}

/// A change of one voter. A change of the group's size lacks a source or a target.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ReplicaMove {
    pub source: Option<NodeId>,
    pub target: Option<NodeId>,
    /// The source is dead or draining, and the move is abandoned when that ends.
    pub is_evacuation: bool,
}

/// A member that answers reads and never votes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ReadReplica {
    /// Whether the topology lists it, which it does once the replica has served.
    pub is_published: bool,
    /// Why it was added.
    pub reason: MoveReason,
}

/// Why a replica is added, moved or removed. It is stored as its index, so new ones go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum MoveReason {
    NodeLost,
    NodeDraining,
    RackDiversity,
    ReplicationFactor,
    CpuBalance,
    MemoryBalance,
    ReplicaCountBalance,
    HighReadLoad,
    LowReadLoad,
    MinReadReplicas,
    NodeFull,
    /// Requires cluster version 4.
    ExpectedReadLoad,
}

impl MoveReason {
    /// Returns the value of `ReplicaMove.reason` in the API.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::NodeLost => "node_lost",
            Self::NodeDraining => "node_draining",
            Self::RackDiversity => "rack_diversity",
            Self::ReplicationFactor => "replication_factor",
            Self::CpuBalance => "cpu_balance",
            Self::MemoryBalance => "memory_balance",
            Self::ReplicaCountBalance => "replica_count_balance",
            Self::HighReadLoad => "high_read_load",
            Self::LowReadLoad => "low_read_load",
            Self::MinReadReplicas => "min_read_replicas",
            Self::NodeFull => "node_full",
            Self::ExpectedReadLoad => "expected_read_load",
        }
    }
}

impl Group {
    pub fn new(id: GroupId, voters: Vec<NodeId>) -> Self {
        Self {
            id,
            voters,
            pending_move: None,
            move_reason: None,
            read_replicas: BTreeMap::new(),
        }
    }

    pub fn get_voter_set(&self) -> BTreeSet<NodeId> {
        self.voters.iter().copied().collect()
    }

    pub fn get_move_target(&self) -> Option<NodeId> {
        self.pending_move?.target
    }

    /// Lists the voters and the target of a move.
    pub fn list_possible_voters(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().copied().chain(self.get_move_target())
    }

    /// Lists the read replicas, without one that the move makes a voter.
    pub fn list_read_replicas(&self) -> impl Iterator<Item = NodeId> {
        let node_ids = self.read_replicas.keys().copied();
        node_ids.filter(|&node_id| Some(node_id) != self.get_move_target())
    }

    pub fn list_published_read_replicas(&self) -> impl Iterator<Item = NodeId> {
        let replicas = self.read_replicas.iter();
        replicas.filter_map(|(&node_id, replica)| replica.is_published.then_some(node_id))
    }

    /// Lists the nodes that host a replica.
    pub fn list_members(&self) -> impl Iterator<Item = NodeId> {
        self.list_possible_voters().chain(self.list_read_replicas())
    }

    pub fn has_member(&self, node_id: NodeId) -> bool {
        self.list_members().any(|member| member == node_id)
    }

    /// Returns the voters as they will be if the pending move completes.
    pub fn get_voters_after_move(&self) -> Vec<NodeId> {
        let source = self.pending_move.and_then(|pending| pending.source);
        self.list_possible_voters()
            .filter(|&member| Some(member) != source)
            .collect()
    }

    /// Returns whether `node_id` is the only voter, now or if the pending move completes.
    pub fn may_be_single_voter(&self, node_id: NodeId) -> bool {
        self.voters == [node_id] || self.get_voters_after_move() == [node_id]
    }

    /// Returns the members as they will be if the pending move completes.
    pub fn get_members_after_move(&self) -> Vec<NodeId> {
        let mut members = self.get_voters_after_move();
        members.extend(self.list_read_replicas());
        members
    }

    /// Returns the placement after the move has ended with `voters`.
    pub fn finish_move(&self, voters: Vec<NodeId>) -> Self {
        let mut read_replicas = self.read_replicas.clone();
        read_replicas.retain(|node_id, _| !voters.contains(node_id));
        Self {
            read_replicas,
            ..Self::new(self.id, voters)
        }
    }

    /// Returns whether release 0.1.0 cannot decode the group.
    pub fn is_extended(&self) -> bool {
        self.move_reason.is_some() || !self.read_replicas.is_empty()
    }
}
