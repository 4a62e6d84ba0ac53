//! The settings and dependencies of a [`crate::ReplicaHost`].

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use raftvec_log::LogStore;
use raftvec_snapshot::FileSystem;
use raftvec_transfer::BlockingExecutor;
use raftvec_transport::Transport;

use crate::{ClusterId, ClusterVersion, DemotionArbiter, NodeId};

/// [`ReplicationConfig::max_starting_count`] for each core. See journal/1680-idle-groups-with-a-node-down.md.
pub const STARTING_REPLICAS_PER_CORE: usize = 128;

/// Settings shared by all replicas of a node.
#[derive(Clone, Debug)]
pub struct ReplicationConfig {
    /// Interval between a leader's heartbeats to a follower that has answered no recent request.
    /// It must be less than `election_timeout`.
    pub heartbeat_interval: Duration,
    /// A leader's lease is twice this value. A follower campaigns when the leader has been silent
    /// for this long, or for up to 12 times this value after repeated timeouts.
    pub election_timeout: Duration,
    /// Limit of the estimated replay and relinking time of a restart. A replica saves a snapshot
    /// before it reaches the limit, unless that would exceed its budget of disk writes.
    pub recovery_budget: Duration,
    /// Limit of the bytes that are proposed or logged but not yet applied, per group.
    pub max_unapplied_bytes: u64,
    /// Free space below which the disk counts as full. The rest is for deletes, votes and trimming.
    pub disk_reserve_bytes: u64,
    /// Time without a response after which the leader keeps no log for a follower.
    pub log_pin_timeout: Duration,
    /// Time without a response after which the leader demotes a voter.
    pub demotion_delay: Duration,
    /// The same for a group without a [`DemotionArbiter`]. There a demoted voter that returns
    /// cannot stand in for a voter that has failed since.
    pub irrevocable_demotion_delay: Duration,
    /// Time without a request after which a group stops its periodic messages.
    pub quiescence_delay: Duration,
    /// The replicas that may start at a time. A group is active until its new replica serves, and too
    /// many active groups keep each other from getting there.
    pub max_starting_count: usize,
    /// The size of the executor's thread pool. Changes of state machines, which may wait for a save, take
    /// at most a third of it. So do the captures that wait for them, and saves take a quarter.
    pub max_blocking_thread_count: usize,
    /// Delay before each pass that verifies a group's snapshot files.
    pub scrub_interval: Duration,
    /// Limit of the snapshots that this node downloads plus the missed entries that it sends.
    pub max_transfer_bytes_per_s: Option<NonZeroU64>,
    /// Seed of the election timeouts. It is combined with the node id and the group id.
    pub random_seed: u64,
    /// The Unix time at the host's start, in place of the system clock. A simulation sets it.
    pub simulated_start_time: Option<Duration>,
}

impl Default for ReplicationConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            election_timeout: Duration::from_millis(400),
            recovery_budget: Duration::from_millis(500),
            max_unapplied_bytes: 128 << 20,
            disk_reserve_bytes: 64 << 20,
            log_pin_timeout: Duration::from_secs(600),
            demotion_delay: Duration::from_secs(1),
            irrevocable_demotion_delay: Duration::from_secs(15),
            quiescence_delay: Duration::from_secs(5),
            max_starting_count: STARTING_REPLICAS_PER_CORE,
            max_blocking_thread_count: 512,
            scrub_interval: Duration::from_secs(60),
            max_transfer_bytes_per_s: None,
            random_seed: 0,
            simulated_start_time: None,
        }
    }
}

impl ReplicationConfig {
    /// Returns the timeout of a small peer request.
    pub(crate) fn get_request_timeout(&self) -> Duration {
        self.election_timeout * 3
    }
}

/// Maps node ids to peer addresses.
pub trait AddressResolver: Send + Sync + 'static {
    /// Returns the peer address of `node_id`, or `None` if it is unknown.
    fn resolve_address(&self, node_id: NodeId) -> Option<String>;

    /// Returns the name by which operators know `node_id`.
    fn get_node_name(&self, node_id: NodeId) -> String {
        node_id.to_string()
    }
}

impl<F: Fn(NodeId) -> Option<String> + Send + Sync + 'static> AddressResolver for F {
    fn resolve_address(&self, node_id: NodeId) -> Option<String> {
        self(node_id)
    }
}

/// The identity, storage and network of a node.
pub struct HostOptions {
    /// Messages and files of any other cluster are rejected.
    pub cluster_id: ClusterId,
    /// Decides which messages and memberships the peers can decode.
    pub cluster_version: ClusterVersion,
    /// The id of this node.
    pub node_id: NodeId,
    /// Holds the logs of all groups.
    pub log_store: LogStore,
    /// Holds `snapshot_directory`.
    pub file_system: Arc<dyn FileSystem>,
    /// The parent of each group's snapshot repository.
    pub snapshot_directory: PathBuf,
    /// Carries requests to peers.
    pub transport: Arc<dyn Transport>,
    /// Provides the addresses for `transport`.
    pub address_resolver: Arc<dyn AddressResolver>,
    /// Revokes demotions.
    pub demotion_arbiter: Option<Arc<dyn DemotionArbiter>>,
    /// Runs file operations and state machine calls.
    pub executor: BlockingExecutor,
    /// Timeouts and limits.
    pub config: ReplicationConfig,
}
