//! The protobuf messages of the catalog's state, from cluster version 4.
//!
//! To store more, add a field with an unused tag, whose default means what its absence meant. Never
//! remove a field or change its type. `docs/reference/file-formats.md` has the reasons.

use std::collections::BTreeMap;

use prost::Message;
use raftvec_api::CollectionSpec;

/// UUIDs and request ids have 16 bytes.
#[derive(Clone, PartialEq, Message)]
pub(super) struct State {
    #[prost(uint32, tag = "1")]
    pub cluster_version: u32,
    #[prost(bytes = "vec", tag = "2")]
    pub cluster_id: Vec<u8>,
    #[prost(uint64, tag = "3")]
    pub version: u64,
    #[prost(uint64, tag = "4")]
    pub next_node_id: u64,
    #[prost(uint64, tag = "5")]
    pub next_group_id: u64,
    #[prost(btree_map = "uint64, message", tag = "6")]
    pub nodes: BTreeMap<u64, Node>,
    #[prost(message, optional, tag = "7")]
    pub catalog_group: Option<Group>,
    #[prost(btree_map = "string, message", tag = "8")]
    pub collections: BTreeMap<String, Collection>,
    #[prost(btree_map = "string, message", tag = "9")]
    pub tombstones: BTreeMap<String, Tombstone>,
    #[prost(bool, tag = "10")]
    pub is_balancing_paused: bool,
    #[prost(message, repeated, tag = "11")]
    pub min_read_replica_counts: Vec<ReadReplicaCount>,
    #[prost(btree_map = "uint64, uint64", tag = "12")]
    pub demotion_epochs: BTreeMap<u64, u64>,
    #[prost(message, repeated, tag = "13")]
    pub new_shards: Vec<NewShards>,
    #[prost(message, repeated, tag = "14")]
    pub requests: Vec<Request>,
    #[prost(btree_map = "string, message", tag = "15")]
    pub deleted_shards: BTreeMap<String, DeletedShards>,
    #[prost(btree_map = "string, string", tag = "30")]
    pub aliases: BTreeMap<String, String>,
    #[prost(btree_map = "string, message", tag = "75")]
    pub alias_histories: BTreeMap<String, raftvec_api::AliasHistory>,
    #[prost(message, repeated, tag = "76")]
    pub refusals: Vec<Refusal>,
    #[prost(btree_map = "uint64, message", tag = "16")]
    pub incarnations: BTreeMap<u64, Incarnations>,
    #[prost(btree_map = "string, message", tag = "20")]
    pub backup_policies: BTreeMap<String, raftvec_api::BackupPolicy>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Node {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub rack: String,
    #[prost(string, tag = "3")]
    pub http_address: String,
    #[prost(string, tag = "4")]
    pub grpc_address: String,
    #[prost(string, tag = "5")]
    pub peer_address: String,
    #[prost(bool, tag = "6")]
    pub is_draining: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Collection {
    #[prost(bytes = "vec", tag = "1")]
    pub uuid: Vec<u8>,
    #[prost(message, optional, tag = "2")]
    pub spec: Option<CollectionSpec>,
    #[prost(bool, tag = "3")]
    pub is_creating: bool,
    #[prost(message, repeated, tag = "4")]
    pub shards: Vec<Group>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Tombstone {
    #[prost(bytes = "vec", tag = "1")]
    pub uuid: Vec<u8>,
    #[prost(uint64, tag = "2")]
    pub version: u64,
    #[prost(message, repeated, tag = "3")]
    pub shards: Vec<Group>,
}

/// A reason is the index of a variant of `MoveReason`.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Group {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(uint64, repeated, tag = "2")]
    pub voters: Vec<u64>,
    #[prost(message, optional, tag = "3")]
    pub pending_move: Option<ReplicaMove>,
    #[prost(uint32, optional, tag = "4")]
    pub move_reason: Option<u32>,
    #[prost(btree_map = "uint64, message", tag = "5")]
    pub read_replicas: BTreeMap<u64, ReadReplica>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ReplicaMove {
    #[prost(uint64, optional, tag = "1")]
    pub source: Option<u64>,
    #[prost(uint64, optional, tag = "2")]
    pub target: Option<u64>,
    #[prost(bool, tag = "3")]
    pub is_evacuation: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ReadReplica {
    #[prost(bool, tag = "1")]
    pub is_published: bool,
    #[prost(uint32, tag = "2")]
    pub reason: u32,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ReadReplicaCount {
    #[prost(bytes = "vec", tag = "1")]
    pub collection_uuid: Vec<u8>,
    #[prost(uint32, tag = "2")]
    pub count: u32,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct NewShards {
    #[prost(bytes = "vec", tag = "1")]
    pub collection_uuid: Vec<u8>,
    #[prost(message, repeated, tag = "2")]
    pub shards: Vec<Group>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Request {
    #[prost(bytes = "vec", tag = "1")]
    pub id: Vec<u8>,
    #[prost(uint64, tag = "2")]
    pub version: u64,
    #[prost(bytes = "vec", optional, tag = "3")]
    pub collection_uuid: Option<Vec<u8>>,
    #[prost(bool, tag = "4")]
    pub is_creation: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Refusal {
    #[prost(bytes = "vec", tag = "1")]
    pub request_id: Vec<u8>,
    #[prost(uint64, tag = "2")]
    pub version: u64,
    #[prost(message, optional, tag = "3")]
    pub error: Option<raftvec_api::Error>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct DeletedShards {
    #[prost(message, repeated, tag = "1")]
    pub shards: Vec<DeletedShard>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct DeletedShard {
    #[prost(uint64, tag = "1")]
    pub version: u64,
    #[prost(uint64, tag = "2")]
    pub group_id: u64,
    #[prost(uint64, repeated, tag = "3")]
    pub voters: Vec<u64>,
    #[prost(uint64, repeated, tag = "4")]
    pub voters_after_move: Vec<u64>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Incarnations {
    #[prost(btree_map = "uint64, uint64", tag = "1")]
    pub by_node: BTreeMap<u64, u64>,
}
