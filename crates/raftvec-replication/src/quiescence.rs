//! Stops the periodic messages of a group that has no requests.
//!
//! A quiescent replica sends no heartbeats or ReadIndex requests, and has no election timer. The
//! leader watches its followers' nodes and each follower the leader's, through [`crate::node_watch`].
//! A request, a message or a change of a watched node resumes a replica, and its next message
//! resumes the others.
//!
//! Only timers stop, so no promise depends on this. A quiescent replica's read index ages as usual,
//! and a read that needs a newer one requests it.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{select_all, try_join_all};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::group::wait_for_value;
use crate::instance::Instance;
use crate::node_watch::{Generation, PeerWatch};
use crate::protocol::RaftRequest;
use crate::raft::{LogId, Vote};
use crate::{NodeId, ReplicaPhase};

/// How much less often a quiescent replica checks for work on its files.
const CHECK_INTERVAL_FACTOR: u32 = 5;

/// The nodes on which a replica's quiescence depends, with the generations that they had then.
type WatchedPeers = Vec<(PeerWatch, Generation)>;

/// Whether a replica has had a request since the last check.
#[derive(Default)]
pub(crate) struct Activity(AtomicBool);

impl Activity {
    /// Concurrent requests only read the flag's cache line.
    pub fn record_request(&self) {
        if !self.0.load(Ordering::Relaxed) {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    pub fn take_flag(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

/// `None` while the replica is active. It is empty while a leader waits for its followers' consent.
pub(crate) type Quiescence = watch::Sender<Option<WatchedPeers>>;

impl Instance {
    pub fn is_quiescent(&self) -> bool {
        self.quiescence.borrow().is_some()
    }

    pub async fn wait_until_active(&self) {
        wait_for_value(&self.quiescence, Option::is_none).await;
    }

    pub async fn wait_until_quiescent(&self) {
        wait_for_value(&self.quiescence, Option::is_some).await;
    }

    /// Sleeps until the next periodic check of the replica's files.
    pub async fn wait_for_check(&self, interval: Duration) {
        let factor = if self.is_quiescent() {
            CHECK_INTERVAL_FACTOR
        } else {
            1
        };
        self.group.services.wait_for_tick(interval * factor).await;
    }

    /// Restarts the timers, and returns whether the replica was quiescent.
    pub fn resume(&self) -> bool {
        self.is_quiescent()
            && self.quiescence.send_if_modified(|state| {
                state
                    .take()
                    .map(|peers| self.end_quiescence(&peers))
                    .is_some()
            })
    }

    /// Prepares for a request that appends to the log, which a leader refuses without a lease.
    pub async fn renew_lease_if_quiescent(&self, max_duration: Duration) {
        self.group.activity.record_request();
        if self.resume() && self.raft.is_leader() {
            let duration = max_duration.min(self.group.host.config.get_request_timeout());
            _ = timeout(duration, self.confirm_read_index()).await;
        }
    }

    fn end_quiescence(&self, peers: &WatchedPeers) {
        if let ([(watch, _)], Some(_)) = (&peers[..], self.get_other_leader()) {
            self.failure_detector
                .record_contact(watch.get_contact_time());
        }
        self.group.gate.set_contact_source(None);
        self.enable_timers(true);
    }

    fn enable_timers(&self, is_enabled: bool) {
        self.followers.set_active(is_enabled);
        let config = self.raft.runtime_config();
        config.tick(is_enabled);
        config.heartbeat(is_enabled);
        config.elect(false);
    }

    /// Requires a confirmed disk, because resuming enables elections.
    pub async fn manage_quiescence(&self) -> Infallible {
        let mut changes = self.quiescence.subscribe();
        loop {
            let peers = changes.borrow_and_update().clone();
            tokio::select! {
                biased;
                _ = changes.changed() => {
                    if peers.is_some() && !self.is_quiescent() {
                        self.resume_followers().await;
                    }
                    continue;
                }
                () = wait_for_peer_change(peers.clone().unwrap_or_default()) => {
                    self.resume();
                    self.resume_followers().await;
                    continue;
                }
                () = self.wait_for_next_attempt(), if peers.is_none() => {}
            }
            if self.raft.is_leader() && self.quiesce_group().await.is_none() {
                self.resume();
            }
        }
    }

    /// A leader whose outgoing connections have failed can resume its followers only through the
    /// polls that they send.
    async fn resume_followers(&self) {
        let (node_watch, vote) = (&self.group.services.node_watch, self.log.get_vote());
        let reach_followers = async {
            // This fails during a transfer, after which the successor resumes them.
            if self.confirm_read_index().await.is_err() {
                wait_for_value(&self.group.leader_vote, |current| *current > vote).await;
            }
        };
        if self.raft.is_leader()
            && (timeout(node_watch.get_silence_timeout(), reach_followers).await).is_err()
        {
            node_watch.advance_generation();
        }
    }

    async fn wait_for_next_attempt(&self) {
        let (config, raft_config) = (&self.group.host.config, self.raft.runtime_config());
        // openraft's election timers have all expired, so they would split the vote.
        // `crate::failover` staggers its campaigns instead.
        if !raft_config.is_elect_enabled() {
            sleep(config.election_timeout).await;
            raft_config.elect(true);
        }
        // A group takes no request until all groups of its collection have been created.
        let delay = match self.group.is_being_created.load(Ordering::Relaxed) {
            true => config.heartbeat_interval,
            false => config.quiescence_delay,
        };
        // An attempt that coincides with a periodic request fails, so the next has another phase.
        sleep(delay + config.heartbeat_interval / 3).await;
    }

    /// Returns the last log id if the replica has applied it and has nothing else to do.
    fn find_idle_position(&self) -> Option<LogId> {
        let has_requests = self.group.activity.take_flag();
        let last_log_id = self.log.get_summary().last?;
        let is_idle = !has_requests
            && self.group.get_phase() == ReplicaPhase::Serving
            && self.is_confirmed()
            && self.group.gate.get_applied_index() == last_log_id.index
            && self.log.get_effective_members().demotion.is_none();
        is_idle.then_some(last_log_id)
    }

    /// Returns `None` unless every member has consented.
    async fn quiesce_group(&self) -> Option<()> {
        let group = &self.group;
        let (last_log_id, vote) = (self.find_idle_position()?, self.log.get_vote()?);
        let members = self.log.get_effective_members();
        let mut followers = &(&members.list_voters() | &members.learners) | &members.read_replicas;
        followers.remove(&group.host.node_id);
        if followers.is_empty() || !group.supports_roles() {
            return None;
        }
        self.begin_quiescence(Vec::new());
        let node_watch = &group.services.node_watch;
        let request_consent = async |follower| {
            let request = RaftRequest::Quiesce {
                vote,
                last_log_id,
                generation: node_watch.get_generation(),
            };
            let response = group.call_peer(follower, request, node_watch.get_silence_timeout() / 4);
            let generation: Option<Generation> = response.await.map_err(drop)?;
            Ok::<_, ()>((node_watch.watch_peer(follower), generation.ok_or(())?))
        };
        let peers = try_join_all(followers.into_iter().map(request_consent))
            .await
            .ok()?;
        // A request may have resumed the replica meanwhile.
        self.quiescence
            .send_if_modified(|state| {
                let state = state.as_mut();
                state.map(|state| self.watch_peers(state, peers)).is_some()
            })
            .then_some(())
    }

    /// On a follower, returns the node's generation if the replica quiesces.
    pub fn handle_quiesce(
        &self,
        leader: NodeId,
        vote: Vote,
        last_log_id: LogId,
        generation: Generation,
    ) -> Option<Generation> {
        let node_watch = &self.group.services.node_watch;
        let own_generation = node_watch.get_generation();
        if self.find_idle_position() != Some(last_log_id) || self.log.get_vote() != Some(vote) {
            return None;
        }
        self.begin_quiescence(vec![(node_watch.watch_peer(leader), generation)]);
        Some(own_generation)
    }

    fn begin_quiescence(&self, peers: WatchedPeers) {
        self.quiescence.send_modify(|state| {
            self.enable_timers(false);
            self.watch_peers(state.insert(Vec::new()), peers);
        });
    }

    /// The failure of any of `peers` ends the quiescence, so one of them stands for all.
    fn watch_peers(&self, state: &mut WatchedPeers, peers: WatchedPeers) {
        let contact_source = peers.first().map(|(watch, _)| watch.clone());
        self.group.gate.set_contact_source(contact_source);
        *state = peers;
    }
}

async fn wait_for_peer_change(peers: WatchedPeers) {
    if peers.is_empty() {
        return std::future::pending().await;
    }
    let changes = peers
        .into_iter()
        .map(|(watch, generation)| Box::pin(watch.wait_for_change(generation)));
    select_all(changes).await;
}
