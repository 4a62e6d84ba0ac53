//! Raft groups with snapshot recovery, self-repair and consistent reads.
//!
//! A node has one [`ReplicaHost`], and one [`Replica`] for each Raft group that it hosts. A replica
//! feeds committed commands to a [`StateMachine`], saves and loads its snapshots, and decides when
//! it may be read. `docs/internals/replication.md` describes the protocol.
//!
//! The crate uses only tokio's clock, seeded randomness and the caller's blocking executor, so it
//! runs unchanged in a deterministic simulation.

mod config;
mod demotion;
mod disk_health;
mod disk_space;
mod error;
mod failover;
mod failure_detector;
mod follower_loads;
mod followers;
mod group;
mod handler;
mod host;
mod inbound_contact;
mod instance;
mod leadership;
mod lifecycle;
mod membership;
mod node_watch;
mod proposal;
mod protocol;
mod quiescence;
mod quorum_contact;
mod quorum_read;
mod raft;
mod read_gate;
mod read_index;
mod recovery;
mod removal;
mod replica;
mod snapshot;
mod stall;
mod state_machine;
mod status;
mod stopped_replica;
mod warm_up;

pub use config::{AddressResolver, HostOptions, ReplicationConfig, STARTING_REPLICAS_PER_CORE};
pub use demotion::DemotionArbiter;
pub use error::{ProposeError, ReadError, Refusal, ReplicationError};
pub use host::{QuiescentGroups, ReplicaHost};
pub use proposal::MAX_COMMAND_BYTES;
pub use raftvec_api::{ApplyError, ApplyErrorKind, ClusterVersion, MAX_CLUSTER_VERSION};
pub use read_gate::{DEFAULT_MAX_STALENESS, ReadPermit};
pub use read_index::ReadConsistency;
pub use recovery::{
    FORMER_MACHINE_MESSAGE, MIN_CLOCK_EPOCH, OverridePlacement, RecoveryProgress, Seed,
};
pub use replica::Replica;
pub use snapshot::SnapshotReservation;
pub use state_machine::{RecoveryWork, SnapshotWriter, StateMachine};
pub use status::{ReplicaPhase, ReplicaStatus};
pub use stopped_replica::StoppedReplica;

/// Identifies a node within its cluster.
pub type NodeId = u64;
/// Identifies a Raft group within its cluster.
pub type GroupId = u64;
/// Identifies a cluster.
pub type ClusterId = uuid::Uuid;
