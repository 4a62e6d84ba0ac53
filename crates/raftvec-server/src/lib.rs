//! A raftvec node: replicas behind gRPC and HTTP.
//!
//! A module imports only modules in earlier rows.
//!
//! | Module | Contents |
//! |---|---|
//! | `config` | The node's settings |
//! | `grpc_framing` | The framing of gRPC messages |
//! | `scheduler` | Fair queues, and the threads that run requests |
//! | `shard_machine` | A replica's state machine, and its state outside the store |
//! | `proposals` | Proposals to the shards that this node leads |
//! | `memory` | The memory budget of requests and writes |
//! | `ingress` | Connections, authentication and admission |
//! | `metrics` | Prometheus metrics and monitoring routes |
//! | `read` | Reads on local replicas |
//! | `write` | A leader's checks and steps of a write |
//! | `resharding` | Tenant moves, and their recovery after an override |
//! | `tasks` | Background threads and periodic tasks |
//! | `services` | The gRPC services |
//! | `backup` | Backup and restore |
//! | `node` | Starts a node |
//! | `proxy` | Starts a proxy |

#![recursion_limit = "256"]

mod backup;
mod config;
mod grpc_framing;
mod ingress;
mod memory;
mod metrics;
mod node;
mod proposals;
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
    select_tls_provider,
};
pub use node::run_node;
pub use proxy::{ProxyConfig, run_proxy};
pub use raftvec_resharding::TenantCopy;
use raftvec_resources::get_core_count;
pub use resharding::{Quarantine, QuarantinedTenant};

type ClusterNode = raftvec_cluster::ClusterNode<shard_machine::ShardMachine>;
type ShardReplica = raftvec_cluster::ShardReplica<shard_machine::ShardMachine>;
