//! openraft's network traits over the peer transport.
//!
//! openraft suggests the heartbeat interval as every timeout. A large entry or a slow fsync would
//! then never succeed, so the timeouts are chosen here.

use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use raftvec_transport::TransportError;
use serde::de::DeserializeOwned;

use super::{RaftLog, RaftSnapshot, SnapshotData, TypeConfig, Vote, get_command_size};
use crate::NodeId;
use crate::followers::Followers;
use crate::group::Group;
use crate::protocol::{AppendResponse, LONG_POLL_DURATION, RaftRequest};
use crate::snapshot::SnapshotOffer;

/// The throughput that the first attempt of an append request assumes.
const APPEND_BYTES_PER_SECOND: f64 = 8e6;
/// Each failed append halves the assumed throughput, at most this many times.
const MAX_APPEND_FAILURE_COUNT: u32 = 5;
/// The additional time for the fsync of a vote. A late response does no harm.
const VOTE_SYNC_TIMEOUT: Duration = Duration::from_secs(10);

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

#[derive(Clone)]
pub(super) struct Network {
    pub group: Arc<Group>,
    pub log: Arc<RaftLog>,
    pub followers: Arc<Followers>,
}

impl RaftNetworkFactory<TypeConfig> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, target: NodeId, _node: &EmptyNode) -> PeerClient {
        PeerClient {
            network: self.clone(),
            target,
            append_failure_count: 0,
        }
    }
}

pub(super) struct PeerClient {
    network: Network,
    target: NodeId,
    append_failure_count: u32,
}

impl PeerClient {
    async fn send_request<T: DeserializeOwned>(
        &self,
        request: RaftRequest,
        extra_timeout: Duration,
    ) -> RpcResult<T> {
        let group = &self.network.group;
        let timeout = group.host.config.get_request_timeout() + extra_timeout;
        group
            .call_peer(self.target, request, timeout)
            .await
            .map_err(convert_error)
    }
}

/// Every failure counts as unreachable, which makes openraft back off before it retries.
fn convert_error(error: TransportError) -> RPCError<TypeConfig> {
    RPCError::Unreachable(Unreachable::new(&error))
}

fn reject_locally<T>(reason: &str) -> RpcResult<T> {
    Err(convert_error(TransportError::Rejected(reason.to_owned())))
}

impl RaftNetworkV2<TypeConfig> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        let followers = &self.network.followers;
        // openraft postpones a purge while a replication stream needs the entries, so a slow
        // follower would keep them forever. After an error the follower gets a snapshot instead.
        if request
            .entries
            .first()
            .is_some_and(|entry| !followers.is_retained(entry.log_id.index))
        {
            return reject_locally("the follower's log pin has expired");
        }
        let byte_count: u64 = request.entries.iter().map(get_command_size).sum();
        let transfer_seconds =
            (byte_count << self.append_failure_count) as f64 / APPEND_BYTES_PER_SECOND;
        let response = self
            .send_request(
                RaftRequest::Append(request),
                Duration::from_secs_f64(transfer_seconds),
            )
            .await;
        self.append_failure_count = match response {
            Ok(_) => 0,
            Err(_) => (self.append_failure_count + 1).min(MAX_APPEND_FAILURE_COUNT),
        };
        let AppendResponse {
            result,
            is_disk_full,
        } = response?;
        followers.set_disk_full(self.target, is_disk_full);
        if let Ok(matching) = &result {
            followers.advance_pin(self.target, matching.next_index());
        }
        Ok(result.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        self.send_request(RaftRequest::Vote(request), VOTE_SYNC_TIMEOUT)
            .await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        // If fsync is slower than the election timeout, each election would interrupt the last.
        if self.network.log.is_election_in_progress() {
            return reject_locally("the previous election may still succeed");
        }
        self.send_request(RaftRequest::PreVote(request), Duration::ZERO)
            .await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<TypeConfig>> {
        self.send_request(RaftRequest::TransferLeader(request), Duration::ZERO)
            .await
    }

    /// Repeats the offer until the follower has fetched and installed a snapshot that covers it.
    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let offer = SnapshotOffer {
            vote,
            meta: snapshot.meta,
        };
        let installation = async {
            loop {
                self.network
                    .followers
                    .set_pin(self.target, offer.meta.last_log_id.next_index());
                let request = RaftRequest::OfferSnapshot(offer.clone());
                if let Some(response) = self.send_request(request, LONG_POLL_DURATION).await? {
                    return Ok(response);
                }
            }
        };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            result = installation => result,
        }
    }
}
