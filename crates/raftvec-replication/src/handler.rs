//! The receiving side of [`crate::protocol`].

use std::sync::Arc;
use std::sync::atomic::Ordering;

use async_trait::async_trait;
use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use raftvec_transport::{Handler, TransportError, decode_message, encode_message};

use crate::group::Group;
use crate::host::GroupTable;
use crate::instance::Instance;
use crate::node_watch::NodeWatch;
use crate::protocol::{
    AppendRefusal, AppendResponse, CurrentVote, Envelope, LONG_POLL_DURATION, PollResponse,
    RaftRequest, Request, RequestIncarnations,
};
use crate::raft::{LogId, TypeConfig, Vote, are_consecutive, get_command, get_log_position};
use crate::recovery::precedes_override;
use crate::{HostOptions, NodeId, ReplicaPhase};

/// An error whose message is returned to the peer.
pub(crate) type Rejection = Box<dyn std::error::Error + Send + Sync>;

pub(crate) struct RaftHandler {
    pub options: Arc<HostOptions>,
    pub groups: GroupTable,
    pub node_watch: Arc<NodeWatch>,
}

#[async_trait]
impl Handler for RaftHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        let response = self.route_request(decode_message(&request)?).await;
        response.map_err(|error| TransportError::Rejected(error.to_string()))
    }
}

impl RaftHandler {
    async fn route_request(&self, envelope: Envelope) -> Result<Bytes, Rejection> {
        let Envelope {
            cluster_id,
            group_id,
            source,
            target,
            request,
            incarnations: RequestIncarnations { header, relayed },
        } = envelope;
        let options = &self.options;
        if (cluster_id, target) != (options.cluster_id, options.node_id) {
            return Err(format!(
                "request for cluster_id={cluster_id} node_id={target} reached cluster_id={} node_id={}",
                options.cluster_id, options.node_id
            )
            .into());
        }
        let get_group = || {
            let group = self.groups.read().get(&group_id).cloned();
            group.ok_or_else(|| format!("node_id={target} does not host group_id={group_id}"))
        };
        match request {
            Request::Poll => {
                let group = get_group()?;
                group.merge_header(source, header)?;
                group.sync_incarnation(source).await?;
                Ok(encode_message(&group.answer_poll(source)?))
            }
            Request::DurablePoll => {
                let group = get_group()?;
                let (instance, response) = (group.get_instance()?, group.answer_poll(source)?);
                instance.log.sync().await?;
                Ok(encode_message(&response))
            }
            Request::Raft(request) => {
                let group = get_group()?;
                group.merge_relayed(&relayed)?;
                if group.merge_header(source, header)?.is_sender_replaced
                    || *group.is_replaced.borrow()
                {
                    return Err(format!("node_id={source} or node_id={target} was replaced").into());
                }
                let instance = group.get_instance().inspect_err(|_| {
                    if matches!(request, RaftRequest::Append { .. }) {
                        *group.contacting_leader.lock() = Some(source);
                    }
                })?;
                instance.handle_request(source, request).await
            }
            Request::WatchNode(known) => {
                Ok(encode_message(&self.node_watch.answer_poll(known).await))
            }
            Request::HasReplica => {
                let (executor, options) = (options.executor, options.clone());
                let stored_ids = executor.run(move || options.list_stored_groups()).await;
                let has_replica = stored_ids.contains(&group_id) || get_group().is_ok();
                Ok(encode_message(&has_replica))
            }
        }
    }
}

impl Group {
    fn answer_poll(&self, source: NodeId) -> Result<PollResponse, Rejection> {
        let log = self
            .log
            .load_full()
            .ok_or("the replica's log is not open")?;
        // Any later phase tells a damaged peer that this replica's files are intact.
        let (phase, instance) = (self.get_phase(), self.instance.load_full());
        let is_loading = instance.is_some_and(|instance| instance.applier.is_loading());
        Ok(PollResponse {
            report: self.create_poll_reply(&log),
            phase: if is_loading || self.has_damaged_snapshot() {
                ReplicaPhase::LoadingSnapshot
            } else {
                phase
            },
            disk_health: self.services.get_disk_health(),
            header: self.create_header(source),
            relayed: self.list_relayed(source),
        })
    }
}

impl Instance {
    async fn handle_request(
        &self,
        source: NodeId,
        request: RaftRequest,
    ) -> Result<Bytes, Rejection> {
        self.inbound_activity.record_request();
        self.resume_for_request(source, &request);
        Ok(match request {
            RaftRequest::Quiesce {
                vote,
                last_log_id,
                generation,
            } => encode_message(
                &self
                    .handle_quiesce(source, vote, last_log_id, generation)
                    .await,
            ),
            RaftRequest::Append {
                request,
                is_pipelined,
            } => encode_message(&self.handle_append(source, request, is_pipelined).await?),
            RaftRequest::Vote(request) => {
                self.check_may_vote(&request)?;
                let (vote, response) = (request.vote, self.raft.vote(request).await?);
                if !response.vote_granted {
                    *self.refused_vote.lock() = Some(vote);
                }
                encode_message(&response)
            }
            RaftRequest::PreVote(request) => {
                self.check_may_vote(&request)?;
                encode_message(&self.raft.pre_vote(request).await?)
            }
            RaftRequest::TransferLeader(request) => {
                // A transfer starts an election even while elections are disabled.
                if *request.to_node_id() == self.group.host.node_id && !self.is_confirmed() {
                    return Err("a replica with an unconfirmed disk cannot lead".into());
                }
                encode_message(&self.raft.handle_transfer_leader(request).await?)
            }
            RaftRequest::OfferSnapshot(offer) => {
                encode_message(&self.handle_snapshot_offer(offer).await?)
            }
            RaftRequest::ReadIndex {
                is_catching_up,
                vote,
            } => {
                if is_catching_up {
                    self.raft.trigger().reset_backoff([source]).await?;
                }
                encode_message(&self.answer_read_index(source, vote).await?)
            }
            // The header comes first, for the same reason as in `handle_append`.
            RaftRequest::GetVote => encode_message(&CurrentVote {
                header: self.group.create_header(source),
                vote: self.get_confirmed_vote(),
            }),
            RaftRequest::GetColdUtilization => encode_message(&self.group.get_cold_utilization()),
            RaftRequest::WatchLeader(vote) => encode_message(&self.watch_leadership(vote).await),
            RaftRequest::RequestSnapshot(log_id) => {
                self.handle_snapshot_request(log_id).await?;
                encode_message(&())
            }
            RaftRequest::CommitBarrier => encode_message(&self.raft.write_blank().await.map(drop)?),
            RaftRequest::AnnounceStart => encode_message(&self.handle_announcement(source).await?),
        })
    }

    async fn watch_leadership(&self, vote: Vote) -> bool {
        if self.is_leading_with(vote) {
            let change = self.group.wait_for_leader_change(Some(vote));
            _ = tokio::time::timeout(LONG_POLL_DURATION, change).await;
        }
        self.is_leading_with(vote)
    }

    fn check_may_vote(&self, request: &VoteRequest<TypeConfig>) -> Result<(), Rejection> {
        let candidate_position = request.last_log_id.map(get_log_position);
        if self.rejoin.lock().may_vote(candidate_position.as_ref()) {
            return Ok(());
        }
        Err(format!("the rejoin rule forbids a vote for last_log_id={candidate_position:?}").into())
    }

    async fn handle_append(
        &self,
        source: NodeId,
        mut request: AppendEntriesRequest<TypeConfig>,
        is_pipelined: bool,
    ) -> Result<AppendResponse, Rejection> {
        // An instance that turns out to be replaced must not answer as its next incarnation.
        let header = self.group.create_header(source);
        // A new leader repeats its predecessor's commit position, whose entry an override may have
        // given up. Raft would commit the new leader's entries up to that index.
        let leader_term = request.vote.leader_id.term;
        request
            .leader_commit
            .take_if(|committed| precedes_override(committed.leader_id.term, leader_term));
        let is_from_leader = Some(request.vote) >= self.log.get_vote();
        let _contact = is_from_leader.then(|| self.failure_detector.track_contact());
        if let Some(committed) = request.leader_commit {
            self.group
                .leader_commit_index
                .store(committed.index, Ordering::Relaxed);
        }
        if is_pipelined {
            self.wait_for_entry(request.prev_log_id).await?;
        }
        let entry_ids = request.entries.iter().map(|entry| entry.log_id);
        let log_ids = request.prev_log_id.into_iter().chain(entry_ids);
        if !are_consecutive(log_ids.clone()) {
            return Err("prev_log_id and the log ids of the entries are not consecutive".into());
        }
        self.check_history(leader_term, log_ids)?;
        let disk_space = &self.group.services.disk_space;
        let has_command = request.entries.iter().find_map(get_command).is_some();
        if has_command && disk_space.is_exhausted() {
            return Err("the follower's disk is full".into());
        }
        let state_machine = &self.group.state_machine;
        // The leader has checked a voter's memory, and may need it to commit a later delete.
        let is_optional = |log_id| {
            Some(log_id) <= request.leader_commit
                || !self.list_voters().contains(&self.group.host.node_id)
        };
        if request.entries.iter().any(|entry| {
            get_command(entry).is_some_and(|command| !state_machine.has_memory_for_command(command))
                && is_optional(entry.log_id)
        }) {
            return Err("the follower's memory is full".into());
        }
        if !request.entries.is_empty() {
            self.wait_for_apply_capacity().await?;
        }
        for command in request.entries.iter().filter_map(get_command) {
            state_machine.observe_command(command);
        }
        let result = match self.log.get_vote() {
            // Raft would refuse the request too, but still adopt its leader's commit position.
            Some(vote) if precedes_override(leader_term, vote.leader_id.term) => {
                Err(AppendRefusal::HigherVote(vote))
            }
            _ => (self.raft.append_entries(request).await?).map_err(AppendRefusal::from),
        };
        Ok(AppendResponse {
            result,
            is_disk_full: disk_space.is_full(),
            pending_work_count: state_machine.get_pending_work_count(),
            available_memory_bytes: state_machine
                .get_available_memory_bytes()
                .saturating_sub(self.get_unapplied_bytes()),
            header,
            max_write_rate: state_machine.get_max_write_rate(),
        })
    }

    /// Restores the order of pipelined requests. Raft would report a gap as a conflict.
    async fn wait_for_entry(&self, log_id: Option<LogId>) -> Result<(), Rejection> {
        let timeout = self.group.host.config.get_request_timeout();
        let result = tokio::time::timeout(timeout, self.log.wait_for_entry(log_id)).await;
        Ok(result.map_err(|_| "the preceding append request did not arrive")?)
    }

    /// Delays the leader while too much is unapplied, because Raft reads committed entries into
    /// memory without a byte limit. Uncommitted entries are not awaited: committing them may
    /// require this request.
    async fn wait_for_apply_capacity(&self) -> Result<(), Rejection> {
        if let Some(committed) = self.log.get_committed()
            && self.is_apply_backlogged()
        {
            let applied = self.group.gate.wait_for_applied_index(committed.index);
            let result = tokio::time::timeout(LONG_POLL_DURATION, applied).await;
            result.map_err(|_| "the follower's apply queue is full")?;
        }
        Ok(())
    }
}
