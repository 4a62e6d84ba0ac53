//! The messages between the replicas of a group.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use openraft::raft::{
    AppendEntriesRequest, AppendError, ConflictHint, TransferLeaderRequest, VoteRequest,
};
use raftvec_rejoin::{IncarnationHeader, ReplicaReport};
use raftvec_transport::{
    Service, TransportError, decode_message, deserialize_or_default, encode_versioned_message,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk_health::DiskHealth;
use crate::group::Group;
use crate::node_watch::Generation;
use crate::raft::{LogId, LogPosition, TypeConfig, Vote};
use crate::snapshot::SnapshotOffer;
use crate::{ClusterId, GroupId, HostOptions, NodeId, ReplicaPhase};

/// The longest time that a handler delays its response while it waits for an event.
pub(crate) const LONG_POLL_DURATION: Duration = Duration::from_secs(1);

/// A request with its destination, which the receiver checks because an address can be reused.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub cluster_id: ClusterId,
    pub group_id: GroupId,
    pub source: NodeId,
    pub target: NodeId,
    pub request: Request,
    pub incarnations: RequestIncarnations,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RequestIncarnations {
    /// Releases before 0.3.0 neither send nor read it.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub header: Option<IncarnationHeader>,
    /// The incarnations of other members, with entries and snapshots. Release 0.3.0 neither sends
    /// nor reads them.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub relayed: Vec<(NodeId, u64)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// The response is a [`PollResponse`].
    Poll,
    /// The response is a [`PollResponse`] whose report is on disk.
    DurablePoll,
    Raft(RaftRequest),
    /// A long poll that is for no group. The response is the node's [`Generation`]. Since cluster
    /// version 2.
    WatchNode(Option<Generation>),
    /// The response is a `bool`: whether the node has the group open or stored. Releases before
    /// 0.3.0 reject it.
    HasReplica,
}

/// A request that requires Raft to be running.
#[derive(Serialize, Deserialize)]
pub(crate) enum RaftRequest {
    /// The response is an [`AppendResponse`].
    Append {
        request: AppendEntriesRequest<TypeConfig>,
        /// The preceding entries are in another request, which this one may overtake.
        is_pipelined: bool,
    },
    /// The response is a `VoteResponse`.
    Vote(VoteRequest<TypeConfig>),
    /// The response is a `VoteResponse`.
    PreVote(VoteRequest<TypeConfig>),
    /// The response is a `TransferLeaderResponse`.
    TransferLeader(TransferLeaderRequest<TypeConfig>),
    /// A long poll. The response is an `Option<SnapshotResponse>`, absent during the transfer.
    OfferSnapshot(SnapshotOffer),
    /// The response is the [`LogId`] to read at, confirmed by a majority after the request was built.
    ReadIndex {
        is_catching_up: bool,
        /// The sender's vote, unless it may have lost a later one.
        vote: Option<Vote>,
    },
    /// A long poll. The response is a `bool`: whether the receiver still leads with this vote.
    WatchLeader(Vote),
    /// Tells a leader that the sender's Raft has started. The response is an `Option<u64>`: on the
    /// leader, the first log index that it can send.
    AnnounceStart,
    /// Asks the receiver to save a snapshot unless it has one at or after this log id, which is
    /// committed. The response is `()`, and does not wait for the save.
    RequestSnapshot(LogId),
    /// Asks the leader to commit a blank entry. The response is `()`. Since cluster version 2.
    CommitBarrier,
    /// Asks a follower to stop its timers. The response is an `Option<Generation>`, present if it
    /// has. Since cluster version 2.
    Quiesce {
        vote: Vote,
        last_log_id: LogId,
        /// Of the leader's node.
        generation: Generation,
    },
    /// The response is a [`CurrentVote`]. Since cluster version 4.
    GetVote,
    /// The response is an `Option<f32>`: if the replica serves, its node's
    /// [cold utilization](crate::ReplicaHost::set_node_read_load). Since cluster version 4.
    GetColdUtilization,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CurrentVote {
    /// Absent if the replica may have lost a later one.
    pub vote: Option<Vote>,
    pub header: Option<IncarnationHeader>,
}

impl From<RaftRequest> for Request {
    fn from(request: RaftRequest) -> Self {
        Self::Raft(request)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AppendResponse {
    pub result: Result<Option<LogId>, AppendRefusal>,
    pub is_disk_full: bool,
    /// [`crate::StateMachine::get_pending_work_count`] of the follower.
    pub pending_work_count: u64,
    /// [`crate::StateMachine::get_available_memory_bytes`] of the follower, less its unapplied log.
    /// Release 0.1.0 neither sends nor reads it.
    #[serde(deserialize_with = "deserialize_or_max")]
    pub available_memory_bytes: u64,
    /// The follower's poll may have skipped the leader. Release 0.3.0 neither sends nor reads it.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub header: Option<IncarnationHeader>,
    /// [`crate::StateMachine::get_max_write_rate`] of the follower. Release 0.3.0 neither sends nor
    /// reads it.
    #[serde(deserialize_with = "deserialize_or_max")]
    pub max_write_rate: u64,
}

fn deserialize_or_max<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    Ok(u64::deserialize(deserializer).unwrap_or(u64::MAX))
}

/// The serializable form of [`AppendError`].
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendRefusal {
    Conflict {
        log_id: LogId,
        hint: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
}

impl From<AppendError<TypeConfig>> for AppendRefusal {
    fn from(error: AppendError<TypeConfig>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => Self::Conflict {
                log_id,
                hint: hint.map(|hint| hint.log_ids),
            },
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendRefusal> for AppendError<TypeConfig> {
    fn from(refusal: AppendRefusal) -> Self {
        match refusal {
            AppendRefusal::Conflict { log_id, hint } => Self::Conflict {
                log_id,
                hint: hint.map(ConflictHint::new),
            },
            AppendRefusal::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PollResponse {
    pub report: ReplicaReport<LogPosition>,
    pub phase: ReplicaPhase,
    pub disk_health: DiskHealth,
    /// Releases before 0.3.0 neither send nor read it.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub header: Option<IncarnationHeader>,
    /// The incarnations of other members, which the poller's disk may have lost. Release 0.4.0
    /// neither sends nor reads them.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub relayed: Vec<(NodeId, u64)>,
}

impl HostOptions {
    pub(crate) async fn call_peer<Response: DeserializeOwned>(
        &self,
        group_id: GroupId,
        target: NodeId,
        request: Request,
        incarnations: RequestIncarnations,
        timeout: Duration,
    ) -> Result<Response, TransportError> {
        let address = self
            .address_resolver
            .resolve_address(target)
            .ok_or_else(|| {
                TransportError::Unreachable(format!("node_id={target} has no known address"))
            })?;
        // An older node must not receive entries that it would skip.
        let message = encode_versioned_message(
            self.cluster_version.get(),
            &Envelope {
                cluster_id: self.cluster_id,
                group_id,
                source: self.node_id,
                target,
                request,
                incarnations,
            },
        );
        decode_message(
            &self
                .transport
                .call(&address, Service::Raft, message, timeout)
                .await?,
        )
    }
}

impl Group {
    pub async fn call_peer<Response: DeserializeOwned>(
        &self,
        target: NodeId,
        request: impl Into<Request>,
        timeout: Duration,
    ) -> Result<Response, TransportError> {
        let (request, header) = (request.into(), self.create_header(target));
        // The header already has the next incarnation, which the stopping instance must not use.
        if matches!(request, Request::Raft(_)) && *self.is_replaced.borrow() {
            return Err(TransportError::Rejected(
                "the sending replica was replaced".to_owned(),
            ));
        }
        let relayed = match &request {
            Request::Raft(RaftRequest::Append { .. } | RaftRequest::OfferSnapshot(_)) => {
                self.list_relayed(target)
            }
            _ => Vec::new(),
        };
        let incarnations = RequestIncarnations { header, relayed };
        self.host
            .call_peer(self.group_id, target, request, incarnations, timeout)
            .await
    }

    pub async fn poll_peer(&self, target: NodeId) -> Option<PollResponse> {
        let timeout = self.host.config.get_request_timeout();
        let response: PollResponse = self.call_peer(target, Request::Poll, timeout).await.ok()?;
        self.merge_header(target, response.header).ok()?;
        self.merge_relayed(&response.relayed).ok()?;
        Some(response)
    }

    /// Polls `targets` concurrently and yields the responses as they arrive.
    pub fn poll_peers(
        &self,
        targets: BTreeSet<NodeId>,
    ) -> impl Stream<Item = (NodeId, PollResponse)> + Unpin {
        let polls = targets
            .into_iter()
            .map(|target| async move { Some((target, self.poll_peer(target).await?)) });
        polls
            .collect::<FuturesUnordered<_>>()
            .filter_map(std::future::ready)
    }
}
