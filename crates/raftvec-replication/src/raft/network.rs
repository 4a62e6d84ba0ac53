//! openraft's network traits over the peer transport.
//!
//! openraft suggests the heartbeat interval as every timeout. A large entry or a slow fsync would
//! then never succeed, so the timeouts are chosen here.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use futures::Stream;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Timeout, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::{Backoff, RPCOption, RPCTypes};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use raftvec_transfer::UploadPacer;
use raftvec_transport::TransportError;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout_at};

use super::pipeline::pipeline_appends;
use super::{
    LogId, MAX_BATCH_BYTES, RaftLog, RaftSnapshot, SnapshotData, TypeConfig, Vote,
    count_command_bytes,
};
use crate::NodeId;
use crate::failure_detector::FailureDetector;
use crate::follower_loads::FollowerLoad;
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
const APPEND_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const OFFER_RETRY_INTERVAL: Duration = Duration::from_millis(500);

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;
pub(super) type AppendOutcome = RpcResult<AppendResult<TypeConfig>>;

#[derive(Clone)]
pub(super) struct Network {
    pub group: Arc<Group>,
    pub log: Arc<RaftLog>,
    pub followers: Arc<Followers>,
    pub failure_detector: Arc<FailureDetector>,
}

impl RaftNetworkFactory<TypeConfig> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, target: NodeId, _node: &EmptyNode) -> PeerClient {
        PeerClient {
            network: self.clone(),
            target,
            append_failure_count: AtomicU32::new(0),
            is_catching_up: AtomicBool::new(true),
            acknowledged_end: AtomicU64::new(0),
        }
    }
}

pub(super) struct PeerClient {
    network: Network,
    target: NodeId,
    append_failure_count: AtomicU32,
    /// True at first, and after a failed append, a reverted log or a snapshot offer, until the
    /// follower reaches the commit position.
    is_catching_up: AtomicBool,
    /// The index after the last entry that the follower has acknowledged.
    acknowledged_end: AtomicU64,
}

impl PeerClient {
    pub fn is_catching_up(&self) -> bool {
        self.is_catching_up.load(Ordering::Relaxed)
    }

    pub fn is_needed_for_commit(&self) -> bool {
        let leader_id = self.network.group.host.node_id;
        (self.network.followers).is_needed_for_commit(self.target, leader_id)
    }

    /// Starts a catch-up if `request` precedes an acknowledged entry. The conflict that revealed the
    /// reverted log may have answered a heartbeat, which has another client.
    pub fn detect_reverted_log(&self, request: &AppendEntriesRequest<TypeConfig>) {
        let acknowledged_end = self.acknowledged_end.load(Ordering::Relaxed);
        if request.prev_log_id.next_index() < acknowledged_end {
            self.is_catching_up.store(true, Ordering::Relaxed);
        }
    }

    /// Returns `None` if the follower's address is unknown.
    pub fn start_pacer(&self) -> Option<UploadPacer> {
        let Group {
            host,
            services,
            group_id,
            ..
        } = &*self.network.group;
        let address = host.address_resolver.resolve_address(self.target)?;
        Some(
            services
                .fetcher
                .start_upload_pacer(&address, host.cluster_id.as_u128(), *group_id),
        )
    }

    /// `preceding_count` is the number of requests that are in flight before this one.
    pub async fn send_append(
        &self,
        request: AppendEntriesRequest<TypeConfig>,
        preceding_count: usize,
    ) -> AppendOutcome {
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
        let byte_count =
            count_command_bytes(&request.entries) + preceding_count as u64 * MAX_BATCH_BYTES;
        let failure_count = self.append_failure_count.load(Ordering::Relaxed);
        let transfer_seconds = (byte_count << failure_count) as f64 / APPEND_BYTES_PER_SECOND;
        let leader_commit = request.leader_commit;
        let heartbeat_start_time = request.entries.is_empty().then(Instant::now);
        let request = RaftRequest::Append {
            request,
            is_pipelined: preceding_count > 0,
        };
        let response: RpcResult<AppendResponse> = self
            .send_request(request, Duration::from_secs_f64(transfer_seconds))
            .await;
        let failure_count = match response {
            Ok(_) => 0,
            Err(_) => (failure_count + 1).min(MAX_APPEND_FAILURE_COUNT),
        };
        self.append_failure_count
            .store(failure_count, Ordering::Relaxed);
        self.is_catching_up
            .fetch_or(response.is_err(), Ordering::Relaxed);
        match &response {
            // A heartbeat names the last acknowledged entry, which a pending append may follow.
            Ok(AppendResponse {
                result: Ok(matching),
                ..
            }) if *matching < leader_commit => {}
            response => followers.set_current(
                self.target,
                matches!(response, Ok(AppendResponse { result: Ok(_), .. })),
            ),
        }
        let AppendResponse {
            result,
            is_disk_full,
            pending_work_count,
            available_memory_bytes,
            header,
            max_write_rate,
        } = response?;
        let group = &self.network.group;
        let check = group.merge_header(self.target, header);
        if !check.is_ok_and(|check| !check.is_sender_replaced && !check.is_receiver_replaced) {
            return reject_locally("the leader or the follower was replaced");
        }
        if group.sync_incarnation(self.target).await.is_err() {
            return reject_locally("the follower's incarnation was not stored");
        }
        followers.set_disk_full(self.target, is_disk_full);
        if !followers.is_read_replica(self.target) {
            followers.set_load(
                self.target,
                FollowerLoad {
                    pending_work_count,
                    available_memory_bytes,
                    max_write_rate,
                    log_index: match &result {
                        Ok(Some(matching)) => matching.index,
                        _ => 0,
                    },
                },
            );
        }
        if let Ok(matching) = &result {
            self.is_catching_up
                .fetch_and(*matching < leader_commit, Ordering::Relaxed);
            followers.renew_pin(self.target);
            if let Some(start_time) = heartbeat_start_time {
                followers.set_round_trip_time(self.target, Some(start_time.elapsed()));
            }
        }
        Ok(result.map_err(Into::into))
    }

    /// Releases the entries up to `matching`, which must be an outcome that openraft receives. It
    /// resumes after the last such outcome, and offers a snapshot if that position is trimmed.
    pub fn advance_pin(&self, matching: Option<LogId>) {
        let followers = &self.network.followers;
        followers.advance_pin(self.target, matching.next_index());
        self.acknowledged_end
            .store(matching.next_index(), Ordering::Relaxed);
    }

    /// Returns `None` while the follower downloads. openraft's backoff between offers cannot be
    /// reset, so a failed offer waits here and is reported as a timeout, which has no backoff.
    async fn send_offer(
        &self,
        offer: &SnapshotOffer,
    ) -> RpcResult<Option<SnapshotResponse<TypeConfig>>> {
        let followers = &self.network.followers;
        self.is_catching_up.store(true, Ordering::Relaxed);
        followers.set_pin(self.target, offer.meta.last_log_id.next_index());
        let announcement = followers.start_announcements.notified();
        let retry_time = Instant::now() + OFFER_RETRY_INTERVAL;
        let request = RaftRequest::OfferSnapshot(offer.clone());
        if let Ok(response) = self.send_request(request, LONG_POLL_DURATION).await {
            return Ok(response);
        }
        _ = timeout_at(retry_time, announcement).await;
        Err(RPCError::Timeout(Timeout {
            action: RPCTypes::InstallSnapshot,
            id: self.network.group.host.node_id,
            target: self.target,
            timeout: OFFER_RETRY_INTERVAL,
        }))
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        request: RaftRequest,
        extra_timeout: Duration,
    ) -> RpcResult<T> {
        let Network {
            group,
            log,
            followers,
            ..
        } = &self.network;
        if !group.may_count(log, self.target) {
            return reject_locally("the sender or the target is demoted");
        }
        let has_quorum = |mut node_ids: Vec<NodeId>| {
            node_ids.push(group.host.node_id);
            log.inspect_membership(|stored| stored.membership().has_quorum(&node_ids)) == Some(true)
        };
        let renews_lease = matches!(
            request,
            RaftRequest::Append { .. } | RaftRequest::OfferSnapshot(_)
        );
        while renews_lease && followers.quorum_contact.is_paused() && !has_quorum(Vec::new()) {
            let vote = log.get_vote();
            sleep(group.host.config.heartbeat_interval).await;
            if log.get_vote() != vote {
                return reject_locally("the leader was replaced while it heard from no quorum");
            }
        }
        let timeout = group.host.config.get_request_timeout() + extra_timeout;
        let response = group.call_peer(self.target, request, timeout).await;
        if response.is_ok() {
            followers
                .quorum_contact
                .record_response(self.target, has_quorum);
        }
        if response.is_err() && !followers.is_read_replica(self.target) {
            followers.failed_requests.notify_one();
        }
        response.map_err(convert_error)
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
    ) -> AppendOutcome {
        self.send_append(request, 0).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        _option: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, AppendOutcome>>>
    where
        S: Stream<Item = AppendEntriesRequest<TypeConfig>> + Send + Unpin + 'static,
    {
        Box::pin(std::future::ready(Ok(pipeline_appends(
            self,
            Box::pin(input),
        ))))
    }

    /// A quiescent group rarely retries its demoted voter. The end of the demotion resets the backoff.
    fn backoff(&self) -> Option<Backoff> {
        let (Network { group, log, .. }, target) = (self.network.clone(), self.target);
        Some(Backoff::new(std::iter::repeat_with(move || {
            let is_quiescent =
                (group.services.quiescent_groups.lock()).contains_key(&group.group_id);
            match is_quiescent && !group.may_count(&log, target) {
                true => group.services.get_quiescent_interval(APPEND_RETRY_INTERVAL),
                false => APPEND_RETRY_INTERVAL,
            }
        })))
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
        // openraft's own election timeout does not back off.
        if self.network.failure_detector.is_leader_trusted() {
            return reject_locally("the leader's silence timeout has not expired");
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
            term_starts: self
                .network
                .group
                .get_rejoin_record()
                .read_term_starts()
                .unwrap_or_default(),
            is_optional: (self.network.followers)
                .is_copy_optional(self.target, self.network.group.host.node_id),
        };
        let installation = async {
            loop {
                if let Some(response) = self.send_offer(&offer).await? {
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
