//! A raftvec node: replicas behind gRPC and HTTP.

#![recursion_limit = "256"]

mod backup;
mod config;
mod ingress;
mod memory;
mod metrics;
mod node;
mod proxy;
mod read;
mod resharding;
mod scheduler;
mod services;
mod shard_machine;
mod tasks;
mod write;

pub use config::NodeConfig;
pub use ingress::credentials::{
    CA_CERTIFICATE_FILE, NODE_CERTIFICATE_FILE, NODE_KEY_FILE, read_api_key, read_credential_file,
};
pub use node::run_node;
pub use proxy::{ProxyConfig, run_proxy};
pub use raftvec_resharding::TenantCopy;
use raftvec_resources::get_core_count;
pub use resharding::{Quarantine, QuarantinedTenant};

type ClusterNode = raftvec_cluster::ClusterNode<shard_machine::ShardMachine>;
type ShardReplica = raftvec_cluster::ShardReplica<shard_machine::ShardMachine>;
