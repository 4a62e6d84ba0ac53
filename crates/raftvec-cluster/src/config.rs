//! What a node is started with.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use raftvec_api::limits::MAX_NAME_BYTES;
use raftvec_api::{Error, Result};
use raftvec_log::LogStore;
use raftvec_replication::ReplicationConfig;
use raftvec_snapshot::FileSystem;
use raftvec_transfer::BlockingExecutor;
use raftvec_transport::Transport;

use crate::ShardFactory;
use crate::catalog::NodeRecord;

/// The settings of one node.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// Identifies the node in its cluster, also after its disk is lost.
    pub name: String,
    /// The node's failure domain.
    pub rack: String,
    /// Advertised `host:port` of the HTTP API.
    pub http_address: String,
    /// Advertised `host:port` of the gRPC API.
    pub grpc_address: String,
    /// Advertised `host:port` for other nodes.
    pub peer_address: String,
    /// Peer addresses through which the node finds its cluster. They may include its own.
    pub join_addresses: Vec<String>,
    /// Holds the subdirectories `cluster` and `snapshots`.
    pub data_directory: PathBuf,
    /// How long a node sends no heartbeat before its replicas are replaced.
    pub replace_delay: Duration,
    /// The cores that the process may use.
    pub core_count: f32,
    /// Whether the replicas need no memory for saved payloads.
    pub keeps_payloads_on_disk: bool,
    /// Settings of every replica on the node.
    pub replication: ReplicationConfig,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            name: String::new(),
            rack: String::new(),
            http_address: String::new(),
            grpc_address: String::new(),
            peer_address: String::new(),
            join_addresses: Vec::new(),
            data_directory: PathBuf::new(),
            replace_delay: Duration::from_secs(600),
            core_count: 1.0,
            keeps_payloads_on_disk: false,
            replication: ReplicationConfig::default(),
        }
    }
}

impl ClusterConfig {
    pub(crate) fn validate(&self) -> Result<()> {
        for (field, value, min_bytes) in [("name", &self.name, 1), ("rack", &self.rack, 0)] {
            if !(min_bytes..=MAX_NAME_BYTES).contains(&value.len())
                || value.contains(char::is_control)
            {
                return Err(Error::invalid_argument(format!(
                    "{field} {value:?} must have {min_bytes} to {MAX_NAME_BYTES} bytes and no \
                     control character"
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn to_node_record(&self) -> NodeRecord {
        NodeRecord {
            name: self.name.clone(),
            rack: self.rack.clone(),
            http_address: self.http_address.clone(),
            grpc_address: self.grpc_address.clone(),
            peer_address: self.peer_address.clone(),
            is_draining: false,
        }
    }
}

/// The storage and network of a node, real or simulated.
pub struct NodeResources<S> {
    /// Holds the logs of all groups.
    pub log_store: LogStore,
    /// Holds the data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// Reaches other nodes.
    pub transport: Arc<dyn Transport>,
    /// Runs file operations.
    pub executor: BlockingExecutor,
    /// Returns the memory that this process uses and may use.
    pub describe_memory: Arc<dyn Fn() -> raftvec_api::MemoryUsage + Send + Sync>,
    /// Creates the state machines of shard replicas.
    pub shard_factory: ShardFactory<S>,
}
