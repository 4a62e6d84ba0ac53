//! The types, configuration and adapters that openraft requires.

mod applier;
mod command_scopes;
mod log;
mod log_codec;
mod log_storage;
mod log_summary;
mod membership;
mod network;
mod pipeline;

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use openraft::impls::{EmptyNode, TokioRuntime, leader_id_std};
use openraft::rt::deterministic_rng::DeterministicRng;
use openraft::type_config::alias;
use openraft::{Config, EntryPayload, SnapshotPolicy};
use serde::{Deserialize, Serialize};

pub(crate) use self::applier::Applier;
pub(crate) use self::log::{RaftLog, are_consecutive, read_value};
pub(crate) use self::log_codec::{decode_entry, encode_value};
pub(crate) use self::membership::{Members, Membership};
use self::network::Network;
use crate::error::Failure;
use crate::failure_detector::FailureDetector;
use crate::followers::Followers;
use crate::group::Group;
use crate::{NodeId, ReplicationConfig};

/// Size limit of the entries in one append request or one read of the log. A larger entry is alone.
pub(crate) const MAX_BATCH_BYTES: u64 = 2 << 20;
const MAX_BATCH_ENTRY_COUNT: u64 = 8192;
/// An answered request suppresses heartbeats for this share of the longest time that openraft allows.
/// With the default settings, the leader's periodic ReadIndex rounds then replace them all.
const HEARTBEAT_SUPPRESSION_PERCENT: u64 = 75;

type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    /// The standard leader id allows one vote per term, which the rejoin rule assumes.
    pub(crate) TypeConfig:
        D = Command,
        R = Bytes,
        Node = EmptyNode,
        Membership = Membership,
        MembershipEdit = Membership,
        LeaderId = leader_id_std::LeaderId<u64, NodeId>,
        AsyncRuntime = Runtime,
);

pub(crate) type Raft = openraft::Raft<TypeConfig, Arc<Applier>>;
pub(crate) type Entry = alias::EntryOf<TypeConfig>;
pub(crate) type LogId = alias::LogIdOf<TypeConfig>;
pub(crate) type Vote = alias::VoteOf<TypeConfig>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<TypeConfig>;
/// The last applied log id and the membership at it.
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<TypeConfig>;
/// The downloaded files of a snapshot to install. A leader sends only the position.
pub(crate) type SnapshotData = Option<raftvec_snapshot::Snapshot>;
pub(crate) type RaftSnapshot = alias::SnapshotOf<TypeConfig, SnapshotData>;
/// A log id as its term and its index.
pub(crate) type LogPosition = (u64, u64);

/// A state machine command. Formatting omits the content, which is user data.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Command(pub Bytes);

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "command of {} bytes", self.0.len())
    }
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

pub(crate) fn get_command(entry: &Entry) -> Option<&Bytes> {
    match &entry.payload {
        EntryPayload::Normal(Command(command)) => Some(command),
        EntryPayload::Blank | EntryPayload::Membership(_) => None,
    }
}

fn get_command_size(entry: &Entry) -> u64 {
    get_command(entry).map_or(0, |command| command.len() as u64)
}

fn count_command_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(get_command_size).sum()
}

pub(crate) fn get_log_position(log_id: LogId) -> LogPosition {
    (log_id.leader_id.term, log_id.index)
}

pub(crate) async fn start_raft(
    group: &Arc<Group>,
    log: &Arc<RaftLog>,
    applier: &Arc<Applier>,
    followers: &Arc<Followers>,
    failure_detector: &Arc<FailureDetector>,
) -> Result<Raft, Failure> {
    let host = &group.host;
    let config = create_raft_config(&host.config).validate();
    let config =
        config.map_err(|error| Failure::Fatal(format!("invalid replication config: {error}")))?;
    let network = Network {
        group: group.clone(),
        log: log.clone(),
        followers: followers.clone(),
        failure_detector: failure_detector.clone(),
    };
    let seed =
        host.config.random_seed ^ host.node_id.rotate_left(48) ^ group.group_id.rotate_left(24);
    let raft = Raft::new(
        host.node_id,
        Arc::new(config),
        network,
        log.clone(),
        applier.clone(),
    );
    let result = Runtime::scope(seed, raft).await;
    result.map_err(|error| Failure::Recoverable(format!("Raft did not start: {error}")))
}

fn create_raft_config(config: &ReplicationConfig) -> Config {
    let election_timeout_ms = config.election_timeout.as_millis() as u64;
    let heartbeat_interval_ms = config.heartbeat_interval.as_millis() as u64;
    Config {
        heartbeat_interval: heartbeat_interval_ms,
        heartbeat_min_interval: Some(
            election_timeout_ms.saturating_sub(heartbeat_interval_ms)
                * HEARTBEAT_SUPPRESSION_PERCENT
                / 100,
        ),
        election_timeout_min: election_timeout_ms,
        election_timeout_max: election_timeout_ms * 2,
        enable_pre_vote: Some(true),
        // The rejoin rule decides when a replica may campaign, and makes a reverted log safe.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        // `crate::snapshot` decides when to save and to trim.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: MAX_BATCH_ENTRY_COUNT,
        // The commands are index ranges. A full channel would stop the heartbeats during a slow
        // `apply`; `max_unapplied_bytes` bounds the backlog instead.
        state_machine_channel_size: Some(1 << 20),
        ..Config::default()
    }
}
