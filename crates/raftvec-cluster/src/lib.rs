//! Joins nodes into a cluster, places shard replicas on them and repairs the placement.
//!
//! The catalog, one Raft group, records nodes, collections and placement. Each node keeps a copy
//! on disk and opens the replicas that the copy assigns to it, so it serves without the catalog.
//! Nodes send heartbeats to the catalog leader, which plans repairs from them.

// The top-level modules in dependency order. Each imports only from those listed before it.
// 1. Utilities and the shard interface: encoding, retry, write_id_set, shard_machine,
//    size_meter, load_meter.
// 2. The catalog and plans for it: catalog, planner, creation_pacer, warnings, purge_status.
// 3. A node from its start: config, protocol, context, calls, arbiter, outages.
// 4. A node that has joined: leader, member, status.
// 5. Its background tasks: membership, executor, load_sampler, deleted_writes, reconciler.
// 6. The public handle, with the operators' commands and the peer handler: node.

mod arbiter;
mod calls;
mod catalog;
mod config;
mod context;
mod creation_pacer;
mod deleted_writes;
mod encoding;
mod executor;
mod leader;
mod load_meter;
mod load_sampler;
mod member;
mod membership;
mod node;
mod outages;
mod planner;
mod protocol;
mod purge_status;
mod reconciler;
mod retry;
mod shard_machine;
mod size_meter;
mod status;
mod warnings;
mod write_id_set;

pub use catalog::RequestId;
pub use config::{ClusterConfig, NodeResources};
pub use load_meter::LoadMeter;
pub use member::ShardReplica;
pub use membership::RequestPort;
pub use node::{ClusterNode, ReplicaScan};
pub use shard_machine::{ReadTotals, ShardFactory, ShardMachine};
pub use write_id_set::{WriteIdChange, WriteIdSet};
