//! Joins nodes into a cluster, places shard replicas on them and repairs the placement.
//!
//! The catalog, one Raft group, records nodes, collections and placement. Each node keeps a copy
//! on disk and opens the replicas that the copy assigns to it, so it serves without the catalog.
//! Nodes send heartbeats to the catalog leader, which plans repairs from them.

mod admin;
mod arbiter;
mod calls;
mod catalog;
mod config;
mod context;
mod creation_pacer;
mod deleted_writes;
mod encoding;
mod force_rejoin;
mod handler;
mod keyed_overrides;
mod leader;
mod load_meter;
mod member;
mod membership;
mod node;
mod outages;
mod planner;
mod protocol;
mod purge_status;
mod reconciler;
mod recover;
mod retry;
mod status;
mod warnings;
mod write_id_set;

pub use catalog::RequestId;
pub use config::{ClusterConfig, NodeResources, ShardFactory, ShardMachine};
pub use load_meter::{LoadMeter, ReadTotals};
pub use member::ShardReplica;
pub use node::ClusterNode;
pub use write_id_set::{WriteIdChange, WriteIdSet};
