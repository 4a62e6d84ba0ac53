//! Stops the periodic messages of a group that has no requests.
//!
//! A quiescent replica sends no heartbeats or ReadIndex requests, and has no election timer. The
//! leader watches its followers' nodes and each follower the leader's, through [`crate::node_watch`].
//! A request, a message or a change of a watched node resumes a replica, and its next message
//! resumes the others.
//!
//! A demoted voter takes no part. A leader that lacks another member needs one of its node's permits
//! to be active without requests, and is quiescent until it gets one.
//!
//! Only timers stop, so no promise depends on this. A quiescent replica's read index ages as usual,
//! and a read that needs a newer one requests it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{select_all, try_join_all};
use tokio::sync::{SemaphorePermit, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::group::{Group, wait_for_value};
use crate::host::HostServices;
use crate::instance::Instance;
use crate::node_watch::{Generation, PeerWatch};
use crate::protocol::RaftRequest;
use crate::raft::{LogId, Vote};
use crate::{NodeId, ReplicaPhase};

/// How much less often a quiescent replica runs its periodic checks.
const CHECK_INTERVAL_FACTOR: u32 = 5;
/// A thousand active groups need more than a core. A node with this many active replicas quiesces
/// the idle ones at once. It also keeps at most this many active to demote a failed voter.
pub(crate) const MAX_IDLE_ACTIVE_COUNT: usize = 64;
/// A group returns its permit after this many demotion delays, so that every group gets one.
const PERMIT_DURATION_FACTOR: u32 = 5;

/// A node on which a replica's quiescence depends, with the generation that it had then.
#[derive(Clone)]
pub(crate) struct WatchedPeer {
    node_id: NodeId,
    watch: PeerWatch,
    generation: Generation,
}

type WatchedPeers = Vec<WatchedPeer>;

/// With the time at which it was acquired.
type DemotionPermit<'a> = (SemaphorePermit<'a>, Instant);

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

impl HostServices {
    /// Returns what replaces the `interval` of a periodic check while a replica is quiescent. It grows
    /// with the number of the node's replicas.
    pub fn get_quiescent_interval(&self, interval: Duration) -> Duration {
        (interval * CHECK_INTERVAL_FACTOR).max(self.node_watch.get_silence_timeout())
    }

    fn has_many_active_replicas(&self) -> bool {
        let quiescent_count = self.quiescent_groups.lock().len();
        self.node_watch.get_replica_count() >= quiescent_count + MAX_IDLE_ACTIVE_COUNT
    }
}

impl Group {
    /// Updates the node's table of quiescent groups.
    pub fn record_quiescence(&self, is_quiescent: bool) {
        let mut groups = self.services.quiescent_groups.lock();
        let start_times = Arc::make_mut(&mut groups);
        match is_quiescent {
            true => start_times.insert(self.group_id, Instant::now()),
            false => start_times.remove(&self.group_id),
        };
    }
}

impl Instance {
    pub fn is_quiescent(&self) -> bool {
        self.quiescence.borrow().is_some()
    }

    /// Unlike [`Self::is_quiescent`], it is false while a leader waits for consent.
    pub fn has_quiesced(&self) -> bool {
        (self.quiescence.borrow().as_ref()).is_some_and(|peers| !peers.is_empty())
    }

    pub async fn wait_until_active(&self) {
        wait_for_value(&self.quiescence, Option::is_none).await;
    }

    pub async fn wait_until_quiescent(&self) {
        wait_for_value(&self.quiescence, Option::is_some).await;
    }

    /// Sleeps until the next periodic check, which has `interval` while the replica is active.
    pub async fn wait_for_check(&self, interval: Duration) {
        let services = &self.group.services;
        if !self.is_quiescent() {
            return services.wait_for_tick(interval).await;
        }
        tokio::select! {
            biased;
            () = self.wait_until_active() => services.wait_for_tick(interval).await,
            () = services.wait_for_tick(services.get_quiescent_interval(interval)) => {}
        }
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
        if let ([peer], Some(_)) = (&peers[..], self.get_other_leader()) {
            self.failure_detector
                .record_contact(peer.watch.get_contact_time());
        }
        self.awaited_consents.lock().clear();
        self.group.gate.set_contact_source(None);
        self.enable_timers(true);
    }

    fn enable_timers(&self, is_enabled: bool) {
        self.group.record_quiescence(!is_enabled);
        self.followers.set_active(is_enabled);
        let config = self.raft.runtime_config();
        config.tick(is_enabled);
        config.heartbeat(is_enabled);
        config.elect(false);
    }

    /// Requires a confirmed disk, because resuming enables elections.
    pub async fn manage_quiescence(&self) -> Infallible {
        let permit_duration = self.group.host.config.demotion_delay * PERMIT_DURATION_FACTOR;
        let (mut changes, mut permit) = (self.quiescence.subscribe(), None::<DemotionPermit>);
        loop {
            let peers = changes.borrow_and_update().clone();
            permit.take_if(|_| peers.is_some());
            tokio::select! {
                biased;
                _ = changes.changed() => {
                    if peers.is_some() && !self.is_quiescent() {
                        self.resume_followers().await;
                    }
                    continue;
                }
                new_permit = self.wait_for_peer_failure(peers.clone().unwrap_or_default()) => {
                    permit = new_permit;
                    self.resume();
                    self.resume_followers().await;
                    continue;
                }
                () = self.wait_for_next_attempt(), if peers.is_none() => {}
            }
            permit.take_if(|(_, time)| time.elapsed() >= permit_duration);
            let is_demoting = permit.is_some() && self.get_demoted_voter().is_none();
            if self.raft.is_leader()
                && !is_demoting
                && self.quiesce_group(&mut permit).await.is_none()
            {
                self.resume();
            }
        }
    }

    /// Waits until a failed peer requires the replica to resume. A leader that keeps a quorum has
    /// only a demotion to commit, so it waits for a permit too.
    async fn wait_for_peer_failure(&self, mut peers: WatchedPeers) -> Option<DemotionPermit<'_>> {
        if peers.is_empty() || !self.raft.is_leader() {
            wait_for_peer_change(&peers).await;
            return None;
        }
        if peers.len() >= self.list_required_followers().len() {
            peers.remove(wait_for_peer_change(&peers).await);
        }
        if !self.has_quorum_with(&peers) {
            return None;
        }
        self.quiescence.send_if_modified(|state| {
            if let Some(state) = state {
                self.watch_peers(state, peers.clone());
            }
            false
        });
        tokio::select! {
            biased;
            permit = self.group.services.demotion_permits.acquire() => {
                Some((permit.ok()?, Instant::now()))
            }
            _ = wait_for_peer_change(&peers) => None,
        }
    }

    fn has_quorum_with(&self, peers: &[WatchedPeer]) -> bool {
        let mut node_ids = Vec::from_iter(peers.iter().map(|peer| peer.node_id));
        node_ids.push(self.group.host.node_id);
        !peers.is_empty() && self.log.get_effective_members().has_quorum(&node_ids)
    }

    fn list_required_followers(&self) -> BTreeSet<NodeId> {
        let mut followers = self.log.get_effective_members().list_nodes();
        let excluded_ids = [Some(self.group.host.node_id), self.get_demoted_voter()];
        followers.retain(|&node_id| !excluded_ids.contains(&Some(node_id)));
        followers
    }

    /// Returns the voter of a demotion that is neither revoked nor ending.
    fn get_demoted_voter(&self) -> Option<NodeId> {
        let membership = self.log.get_summary().get_effective_membership();
        let demotion = self.group.get_active_demotion(&membership)?;
        (!demotion.is_ending).then_some(demotion.node_id)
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
        let is_urgent = self.group.is_being_created.load(Ordering::Relaxed)
            || self.group.services.has_many_active_replicas();
        let delay = match is_urgent {
            true => config.heartbeat_interval,
            false => config.quiescence_delay,
        };
        // An attempt that coincides with a heartbeat can fail, so the next has another phase.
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
            && (self.log.get_effective_members().demotion.is_none()
                || self.get_demoted_voter().is_some());
        is_idle.then_some(last_log_id)
    }

    /// Returns `None` if a member refuses, or if one does not answer and there is a `permit`.
    async fn quiesce_group<'a>(&'a self, permit: &mut Option<DemotionPermit<'a>>) -> Option<()> {
        let group = &self.group;
        let (last_log_id, vote) = (self.find_idle_position()?, self.log.get_vote()?);
        let followers = self.list_required_followers();
        if followers.is_empty() || !group.supports_roles() {
            return None;
        }
        self.awaited_consents.lock().clone_from(&followers);
        self.begin_quiescence(Vec::new());
        self.finish_read_round().await?;
        let node_watch = &group.services.node_watch;
        let request_consent = async |&follower: &NodeId| {
            let request = RaftRequest::Quiesce {
                vote,
                last_log_id,
                generation: node_watch.get_generation(),
            };
            let response = group.call_peer(follower, request, node_watch.get_silence_timeout() / 4);
            let response = response.await;
            self.awaited_consents.lock().remove(&follower);
            match response {
                Ok(Some(generation)) => Ok(Some(self.watch_peer(follower, generation))),
                Ok(None) => Err(()),
                Err(_) => Ok(None),
            }
        };
        let responses = try_join_all(followers.iter().map(request_consent)).await;
        let peers = Vec::from_iter(responses.ok()?.into_iter().flatten());
        if peers.len() < followers.len() {
            self.has_quorum_with(&peers).then_some(())?;
            if permit.is_none() {
                let new_permit = group.services.demotion_permits.try_acquire();
                *permit = new_permit.ok().map(|permit| (permit, Instant::now()));
            }
            permit.is_none().then_some(())?;
        }
        // A request may have resumed the replica meanwhile.
        self.quiescence
            .send_if_modified(|state| {
                let state = state.as_mut();
                state.map(|state| self.watch_peers(state, peers)).is_some()
            })
            .then_some(())
    }

    /// Waits for the periodic round in progress, whose messages would resume a peer that has quiesced.
    /// On a slow node one is always in progress. Returns `None` if the replica has resumed.
    async fn finish_read_round(&self) -> Option<()> {
        let max_duration = self.group.services.node_watch.get_silence_timeout() / 4;
        let round = timeout(max_duration, self.read_rounds.wait_for_started_round());
        (round.await.is_ok() && self.is_quiescent()).then_some(())
    }

    /// Resumes the replica, unless `request` is one that precedes quiescence or accompanies it.
    pub fn resume_for_request(&self, source: NodeId, request: &RaftRequest) {
        let is_exempt = || match request {
            RaftRequest::Quiesce { .. } | RaftRequest::WatchLeader(_) => true,
            RaftRequest::ReadIndex { is_catching_up, .. } => {
                !is_catching_up && self.awaited_consents.lock().contains(&source)
            }
            _ => false,
        };
        if self.is_quiescent() && !is_exempt() {
            self.resume();
        }
    }

    /// On a follower, returns the node's generation if the replica quiesces.
    pub async fn handle_quiesce(
        &self,
        leader: NodeId,
        vote: Vote,
        last_log_id: LogId,
        generation: Generation,
    ) -> Option<Generation> {
        let own_generation = self.group.services.node_watch.get_generation();
        if self.find_idle_position() != Some(last_log_id) || self.log.get_vote() != Some(vote) {
            return None;
        }
        self.begin_quiescence(vec![self.watch_peer(leader, generation)]);
        self.finish_read_round().await?;
        Some(own_generation)
    }

    fn watch_peer(&self, node_id: NodeId, generation: Generation) -> WatchedPeer {
        WatchedPeer {
            node_id,
            watch: self.group.services.node_watch.watch_peer(node_id),
            generation,
        }
    }

    fn begin_quiescence(&self, peers: WatchedPeers) {
        self.quiescence.send_modify(|state| {
            self.enable_timers(false);
            self.watch_peers(state.insert(Vec::new()), peers);
        });
    }

    /// A peer that fails is removed from `peers` or ends the quiescence, so one of them stands for all.
    fn watch_peers(&self, state: &mut WatchedPeers, peers: WatchedPeers) {
        let contact_source = peers.first().map(|peer| peer.watch.clone());
        self.group.gate.set_contact_source(contact_source);
        *state = peers;
    }
}

/// Returns the index of a peer that has changed.
async fn wait_for_peer_change(peers: &[WatchedPeer]) -> usize {
    if peers.is_empty() {
        return std::future::pending().await;
    }
    let changes = peers
        .iter()
        .map(|peer| Box::pin(peer.watch.clone().wait_for_change(peer.generation)));
    select_all(changes).await.1
}
