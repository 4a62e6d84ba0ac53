//! The requests between nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use raftvec_api::CollectionSpec;
use raftvec_replication::{GroupId, NodeId};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::catalog::{CatalogState, Command, IncarnationRecord, NodeRecord, RequestId};
use crate::encoding::Protobuf;
use crate::planner::{Instruction, NodeReport};

/// Timeout of a request that the peer answers from memory.
pub(crate) const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// Timeout of a request that may wait for a commit or for other nodes.
pub(crate) const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);

/// Addresses that one probe round takes from one list. A longer list is used in rotation, so traffic
/// is not all-to-all even if every node lists every other as a join address.
pub(crate) const MAX_ADDRESSES_PER_LIST: usize = 8;

/// For each group, the running nodes that have a replica of it.
pub(crate) type ReplicaHolders = BTreeMap<GroupId, BTreeSet<NodeId>>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<R> {
    /// `None` from a node that has not joined a cluster.
    pub cluster_id: Option<Uuid>,
    pub request: R,
    /// That of the sender. It is 0 from release 0.1.0.
    #[serde(with = "crate::encoding::trailer")]
    pub max_cluster_version: u32,
}

/// Every response is a `Result` of the type that the variant names.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Returns `ProbeResponse`.
    Probe(PeerIdentity),
    /// Returns `Option<WaitingNode>`, which is `None` from a member of a cluster.
    Discover,
    /// Returns whether this request created the cluster.
    Initialize,
    /// Returns `Protobuf<NodeStatus>`.
    GetStatus,
    /// Returns `()`.
    Instruct {
        node_id: NodeId,
        group_id: GroupId,
        instruction: Instruction,
    },
    /// Returns the number of overridden replicas.
    ForceRejoin {
        group_ids: Vec<GroupId>,
        state: Arc<CatalogState>,
    },
    Leader(LeaderRequest),
    /// Returns the number of replicas that were waiting. Since cluster version 2.
    ConfirmDisksNotRestored,
    /// Precedes `ForceRejoin`, with the newest copy of the catalog. Returns `()`. Since release 0.3.0.
    PrepareOverride {
        holders: ReplicaHolders,
        state: Arc<CatalogState>,
    },
    /// Returns `Option<WriteIdSet>`. It and the following requests need cluster version 3.
    ReadDeletedWrites(GroupId),
    /// Returns `Option<u32>`, the recorded number of replicas.
    FindOverride(RequestId),
    /// Executes a `ForceRejoin` or `ConfirmDisksNotRestored`, or returns 0 if the id is recorded.
    KeyedOverride(RequestId, Box<Request>),
    /// Records an override's number of replicas. Returns `()`.
    RecordOverride(RequestId, u32),
    /// Returns whether a shard of the collection with this UUID has yet to recover from an override.
    /// Since release 0.4.0.
    HasPendingOverride(Uuid),
    /// May precede `ConfirmDisksNotRestored`. Returns `()`. Since release 0.5.0.
    ForgetFormerMachines,
}

/// A request for the catalog leader. Unless stated otherwise, it returns the resulting
/// `Arc<CatalogState>`, which includes every change committed before the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LeaderRequest {
    /// Returns `()`.
    CheckLeadership,
    /// Returns `Option<CatalogUpdate>`, which is `None` if the sender's copy is current.
    Heartbeat(Heartbeat),
    GetState,
    /// Returns once every reachable node acts on the current state.
    WaitForNodes,
    /// Returns `CatalogUpdate`.
    Register(Registration),
    CreateCollection(Protobuf<CollectionSpec>),
    DeleteCollection(Uuid),
    Execute(Command),
    /// Returns `u64`, read linearizably. Since cluster version 2.
    ReadDemotionEpoch(GroupId),
    /// Has the number of shards that the collection will have.
    AddShards(Uuid, u32),
    /// Fails if another request has created the collection. Since cluster version 3.
    CreateCollectionOnce(Protobuf<CollectionSpec>, RequestId),
    /// Returns the group's demotion epoch and the recorded incarnation. Since cluster version 4.
    RecordIncarnation(IncarnationRecord),
    /// Ignores the nodes that do not answer. Since release 0.4.0.
    ForceVersionRaise,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub node_id: NodeId,
    pub process_id: Uuid,
    pub catalog_version: u64,
    pub report: NodeReport,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Registration {
    /// `None` if the node's disk holds no identity.
    pub node_id: Option<NodeId>,
    pub process_id: Uuid,
    pub catalog_version: u64,
    pub node: NodeRecord,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PeerIdentity {
    pub name: String,
    pub peer_address: String,
    pub process_id: Uuid,
    pub member: Option<MemberIdentity>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MemberIdentity {
    pub cluster_id: Uuid,
    pub node_id: NodeId,
    pub catalog_version: u64,
}
