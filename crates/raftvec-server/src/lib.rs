//! A raftvec node: replicas behind gRPC and HTTP.

#![recursion_limit = "256"]

mod admin_service;
mod admission;
mod announced_growth;
mod authentication;
mod backup_capture;
mod backup_service;
mod bulk_runtime;
mod command_scope;
mod config;
mod connection_backlog;
mod connection_monitor;
mod connections;
mod connector;
mod cost_table;
mod credentials;
mod data_service;
mod deleted_writes;
mod edit_pressure;
mod growth_reservation;
mod grpc_server;
mod index_workers;
mod json_size;
mod key_file;
mod latency_counts;
mod leader_tasks;
mod link_throttle;
mod listeners;
mod load_metrics;
mod memory;
mod metrics;
mod monitoring_routes;
mod node;
mod proxy;
mod purge_task;
mod read_executor;
mod read_usage;
mod record_quota;
mod request_size;
mod resharding;
mod restore_reservation;
mod scheduler;
mod scheduling_layer;
mod shard_machine;
mod shard_service;
mod stream_admission;
mod stream_service;
mod system_overhead;
mod tenant_hint;
mod tenant_locks;
mod vector_cache;
mod vector_load;
mod wait_queue;
mod write_driver;
mod write_pause;

pub use config::NodeConfig;
pub use credentials::{
    CA_CERTIFICATE_FILE, NODE_CERTIFICATE_FILE, NODE_KEY_FILE, read_api_key, read_credential_file,
};
pub use node::run_node;
pub use proxy::{ProxyConfig, run_proxy};
use raftvec_resources::get_core_count;

type ClusterNode = raftvec_cluster::ClusterNode<shard_machine::ShardMachine>;
type ShardReplica = raftvec_cluster::ShardReplica<shard_machine::ShardMachine>;
