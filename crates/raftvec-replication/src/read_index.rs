//! Batched ReadIndex on any replica.
//!
//! One request to the leader is in flight at a time. A read uses the result of a round that started
//! after the read arrived, so all reads that arrive during one round share the next.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use openraft::ReadPolicy;
use raftvec_api::CLUSTER_VERSION_4;
use raftvec_mutation::Mutation;
use raftvec_transport::TransportError;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::group::{Group, wait_for_value};
use crate::handler::Rejection;
use crate::instance::Instance;
use crate::protocol::{CurrentVote, RaftRequest};
use crate::quorum_read::LeaderDelay;
use crate::raft::{LogId, Vote};
use crate::{NodeId, ReadError, ReadPermit};

/// Interval of the background ReadIndex that lets session reads proceed without one.
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
const MAX_INITIAL_LAG: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(25);
/// A leader sends heartbeats if a follower's vote takes this much longer than two round trips.
const MIN_HEARTBEAT_FALLBACK_DELAY: Duration = Duration::from_millis(2);
/// A round costs as much CPU as several queries. After one that this many reads shared, the next
/// starts after [`BUSY_INTERVAL_FACTOR`] times its duration. Fewer concurrent reads are never delayed.
const BUSY_READ_COUNT: u64 = 3;
const BUSY_INTERVAL_FACTOR: u32 = 2;
/// The timer rounds it up to the next millisecond.
const MIN_BUSY_INTERVAL: Duration = Duration::from_micros(500);
const MAX_BUSY_INTERVAL: Duration = Duration::from_millis(6);
/// A removed replica receives no entry, so its reads would wait for any read index until their timeout.
const NON_MEMBER_REASON: &str = "the sender is not a member of the group";

/// What a read must observe.
#[derive(Clone, Copy, Debug)]
pub enum ReadConsistency {
    /// Every write that was acknowledged before the read began.
    Linearizable,
    /// The session's position, and every write that is older than `max_staleness`.
    Session {
        /// The log index in the session token.
        index: u64,
        /// The age limit of the read index that the replica has applied.
        max_staleness: Duration,
    },
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct CompletedRound {
    number: u64,
    read_index: u64,
}

#[derive(Default)]
pub(crate) struct ReadRounds {
    demand: Notify,
    /// Wakes [`crate::quorum_read`], which leaves `demand` to the leader's rounds.
    arrival: Notify,
    started_count: AtomicU64,
    /// The reads that have arrived since the last round started.
    waiting_count: AtomicU64,
    /// Makes a leader's next round one of heartbeats, which renew its lease and its followers' timers.
    is_heartbeat_due: AtomicBool,
    last_completed: watch::Sender<CompletedRound>,
    round_lock: tokio::sync::Mutex<()>,
}

impl ReadRounds {
    /// Returns a commit index that a majority confirmed after this call began.
    pub async fn wait_for_read_index(&self) -> u64 {
        let started_count = self.started_count.load(Ordering::SeqCst);
        self.waiting_count.fetch_add(1, Ordering::Relaxed);
        self.demand.notify_one();
        self.arrival.notify_one();
        wait_for_value(&self.last_completed, |round| round.number > started_count)
            .await
            .read_index
    }

    /// Waits until the request to the leader that is in progress, if any, has been answered.
    pub async fn wait_for_started_round(&self) {
        drop(self.round_lock.lock().await);
    }

    fn request_heartbeat(&self) {
        self.is_heartbeat_due.store(true, Ordering::Relaxed);
    }

    pub async fn wait_for_arrival(&self) {
        self.arrival.notified().await;
    }

    /// Returns the number of a round that covers the reads that are waiting now.
    pub fn start_round(&self) -> u64 {
        self.started_count.fetch_add(1, Ordering::SeqCst) + 1
    }

    /// Rounds may complete in any order.
    pub fn complete_round(&self, number: u64, read_index: u64) {
        let round = CompletedRound { number, read_index };
        self.last_completed
            .send_modify(|last| *last = round.max(*last));
    }
}

impl Group {
    pub async fn wait_for_read(
        &self,
        consistency: ReadConsistency,
        scope: Option<u64>,
        timeout: Duration,
    ) -> Result<ReadPermit, ReadError> {
        self.activity.record_request();
        if let ReadConsistency::Session {
            index,
            max_staleness,
        } = consistency
            && let Some(permit) = self.gate.try_admit_read(index, max_staleness)
        {
            return Ok(permit);
        }
        // Boxed, so that the future of a read that does not wait is small.
        Box::pin(self.wait_for_permit(consistency, scope, timeout)).await
    }

    async fn wait_for_permit(
        &self,
        consistency: ReadConsistency,
        scope: Option<u64>,
        timeout: Duration,
    ) -> Result<ReadPermit, ReadError> {
        let create_error = || ReadError::Recovering(self.diagnostics.lock().recovery_phase);
        let Some(epoch) = self.gate.get_open_epoch() else {
            if raftvec_mutation::is_enabled(Mutation::ServeBeforeCatchUp) {
                return Ok(self.gate.create_permit());
            }
            return Err(create_error());
        };
        let wait = self.wait_for_consistency(consistency, scope, Instant::now() + timeout);
        let read_index = self
            .gate
            .run_during_epoch(epoch, wait)
            .await
            .ok_or_else(create_error)??;
        let mut permit = self.gate.create_permit();
        permit.read_index = read_index;
        (self.gate.get_epoch() == epoch)
            .then_some(permit)
            .ok_or_else(create_error)
    }

    /// Returns the index whose state the read must observe.
    async fn wait_for_consistency(
        &self,
        consistency: ReadConsistency,
        scope: Option<u64>,
        deadline: Instant,
    ) -> Result<u64, ReadError> {
        let (mut required_index, is_fresh) = match consistency {
            ReadConsistency::Linearizable => (0, false),
            // An override may have removed that index. A read index covers every remaining one.
            ReadConsistency::Session { index, .. }
                if index > self.gate.get_applied_index() && self.get_override_epoch() > 0 =>
            {
                (0, false)
            }
            ReadConsistency::Session {
                index,
                max_staleness,
            } => (index, self.gate.is_fresh(max_staleness)),
        };
        if !is_fresh {
            let instance = self.instance.load_full().ok_or(ReadError::NoMajority)?;
            let read_index = timeout_at(deadline, instance.read_rounds.wait_for_read_index()).await;
            required_index = required_index.max(read_index.map_err(|_| ReadError::NoMajority)?);
        }
        if self.gate.get_applied_index() >= required_index {
            return Ok(required_index);
        }
        let result = timeout_at(deadline, self.wait_for_scope(scope, required_index)).await;
        result
            .map(|()| required_index)
            .map_err(|_| ReadError::Behind {
                required_index,
                applied_index: self.gate.get_applied_index(),
            })
    }

    /// Waits until the state of `scope` includes all entries up to `read_index`.
    async fn wait_for_scope(&self, scope: Option<u64>, read_index: u64) {
        let log = self
            .instance
            .load()
            .as_ref()
            .map(|instance| instance.log.clone());
        let Some((scope, log)) = scope.zip(log) else {
            return self.gate.wait_for_applied_index(read_index).await;
        };
        loop {
            let commit = log.commits.notified();
            let is_committed = log.get_committed().is_some_and(|id| id.index >= read_index);
            let index = log.find_required_index(scope, self.gate.get_applied_index(), read_index);
            tokio::select! {
                biased;
                () = self.gate.wait_for_applied_index(index) => return,
                () = commit, if !is_committed => {}
            }
        }
    }
}

impl Instance {
    /// Opens the read gate after each start or snapshot installation, and keeps it fresh.
    pub async fn refresh_read_gate(&self) -> Infallible {
        assert!(self.is_confirmed(), "only a confirmed disk serves reads");
        let gate = &self.group.gate;
        loop {
            let epoch = gate.get_epoch();
            let refresh = async {
                if !gate.is_open() {
                    self.group.wait_until_warm().await;
                }
                gate.open(epoch, self.reduce_lag().await);
                self.group.record_phase(self.group.get_phase());
                self.group.services.wait_for_tick(REFRESH_INTERVAL).await;
                self.wait_until_active().await;
            };
            gate.run_during_epoch(epoch, refresh).await;
        }
    }

    /// Catches up, and returns when the last applied read index was requested. The replica then
    /// lacks what was committed since, and reads would wait for that. Until the replica serves, it
    /// therefore repeats the catch-up for as long as each one halves the lag.
    async fn reduce_lag(&self) -> Instant {
        let mut previous_lag = Duration::MAX;
        loop {
            let requested_at = Instant::now();
            tokio::select! {
                biased;
                () = self.catch_up_with_leader() => {}
                never = self.check_leader_contact() => match never {},
            }
            let lag = requested_at.elapsed();
            if self.group.gate.is_serving() || lag <= MAX_INITIAL_LAG || lag > previous_lag / 2 {
                return requested_at;
            }
            previous_lag = lag;
        }
    }

    /// Keeps read rounds running during a catch-up, which tells a slow replica from an isolated one.
    async fn check_leader_contact(&self) -> Infallible {
        loop {
            sleep(REFRESH_INTERVAL).await;
            self.read_rounds.request_heartbeat();
            self.read_rounds.demand.notify_one();
            self.group.record_phase(self.group.get_phase());
        }
    }

    /// Waits until everything that was committed before this call is applied.
    pub async fn catch_up_with_leader(&self) {
        self.read_rounds.request_heartbeat();
        let read_index = self.read_rounds.wait_for_read_index().await;
        self.group.gate.wait_for_applied_index(read_index).await;
    }

    pub async fn run_read_rounds(&self) -> Infallible {
        let (rounds, mut leader_delay) = (&self.read_rounds, LeaderDelay::new());
        loop {
            rounds.demand.notified().await;
            self.resume();
            let is_busy = rounds.waiting_count.swap(0, Ordering::Relaxed) >= BUSY_READ_COUNT;
            let start_time = Instant::now();
            tokio::select! {
                biased;
                () = self.complete_leader_round() => {}
                never = self.run_quorum_rounds(leader_delay.get_delay()) => match never {},
            }
            leader_delay.record_round(start_time.elapsed());
            let interval = start_time.elapsed() * BUSY_INTERVAL_FACTOR;
            let next_round_time = start_time + interval.clamp(MIN_BUSY_INTERVAL, MAX_BUSY_INTERVAL);
            if is_busy && Instant::now() < next_round_time {
                sleep_until(next_round_time).await;
            }
        }
    }

    async fn complete_leader_round(&self) {
        let _guard = self.read_rounds.round_lock.lock().await;
        loop {
            let number = self.read_rounds.start_round();
            if let Some(read_index) = self.run_read_round().await {
                self.group.gate.renew_contact();
                return self.read_rounds.complete_round(number, read_index);
            }
        }
    }

    /// Returns a read index, or `None` when it is time for another attempt.
    async fn run_read_round(&self) -> Option<u64> {
        let leader_vote = *self.group.leader_vote.borrow();
        let mut leader_change = std::pin::pin!(self.group.wait_for_leader_change(leader_vote));
        let Some(vote) = leader_vote else {
            leader_change.await;
            return None;
        };
        let read_index = tokio::select! {
            biased;
            read_index = self.request_read_index(vote.leader_id.voted_for) => read_index,
            () = &mut leader_change => return None,
        };
        if read_index.is_none() {
            _ = timeout(RETRY_DELAY, leader_change).await;
        }
        read_index
    }

    async fn request_read_index(&self, leader: NodeId) -> Option<u64> {
        let group = &self.group;
        if leader == group.host.node_id {
            return Some(self.confirm_own_round().await?.index);
        }
        let request = RaftRequest::ReadIndex {
            is_catching_up: !group.gate.is_serving(),
            vote: self.get_confirmed_vote(),
        };
        let response = group
            .call_peer(leader, request, group.host.config.get_request_timeout())
            .await;
        if matches!(&response, Err(TransportError::Rejected(reason)) if reason == NON_MEMBER_REASON)
        {
            group.gate.cancel_waiting_reads();
        }
        let log_id: LogId = response.ok()?;
        // This reply can precede the first append, and the index may be applied in another history.
        self.check_history(log_id.leader_id.term, [log_id]).ok()?;
        Some(log_id.index)
    }

    /// Returns this replica's vote, unless it may have lost a later one.
    pub fn get_confirmed_vote(&self) -> Option<Vote> {
        self.is_confirmed().then(|| self.log.get_vote()).flatten()
    }

    /// On the leader, returns the log id for its own reads. It asks its nearest follower for its vote,
    /// which involves Raft's tasks on neither node, and sends heartbeats if that fails or is slow.
    async fn confirm_own_round(&self) -> Option<LogId> {
        let is_heartbeat_due = (self.read_rounds.is_heartbeat_due).swap(false, Ordering::Relaxed);
        let is_supported = self.group.host.cluster_version.get() >= CLUSTER_VERSION_4;
        let nearest = (is_supported && !is_heartbeat_due)
            .then(|| self.followers.find_nearest_partner(self.group.host.node_id));
        let Some((follower, round_trip_time)) = nearest.flatten() else {
            return self.confirm_read_index().await.ok();
        };
        let mut request = std::pin::pin!(self.confirm_by_vote_request(follower).fuse());
        let delay = round_trip_time * 2 + MIN_HEARTBEAT_FALLBACK_DELAY;
        if let Ok(Some(log_id)) = timeout(delay, &mut request).await {
            return Some(log_id);
        }
        self.followers.set_round_trip_time(follower, None);
        tokio::select! {
            biased;
            Some(log_id) = request => Some(log_id),
            result = self.confirm_read_index() => result.ok(),
        }
    }

    async fn confirm_by_vote_request(&self, follower: NodeId) -> Option<LogId> {
        let group = &self.group;
        let timeout = group.host.config.get_request_timeout();
        let response = group.call_peer(follower, RaftRequest::GetVote, timeout);
        let CurrentVote { vote, header } = response.await.ok()?;
        let check = group.merge_header(follower, header).ok()?;
        if check.is_sender_replaced || check.is_receiver_replaced || *group.is_replaced.borrow() {
            return None;
        }
        self.confirm_with_follower(follower, vote?).await.ok()?
    }

    /// On the leader, returns the log id to read at for `follower`, whose request carried `vote`.
    pub async fn answer_read_index(
        &self,
        follower: NodeId,
        vote: Option<Vote>,
    ) -> Result<LogId, Rejection> {
        if let Some(vote) = vote
            && let Some(log_id) = self.confirm_with_follower(follower, vote).await?
        {
            return Ok(log_id);
        }
        let members = self.log.get_effective_members();
        if self.raft.is_leader() && !members.list_nodes().contains(&follower) {
            return Err(NON_MEMBER_REASON.into());
        }
        self.confirm_read_index().await
    }

    /// Returns the commit position without a heartbeat, if this leader and `follower` are a majority.
    ///
    /// The follower held `vote` after its reads arrived, which is all that its acknowledgement of
    /// a heartbeat would prove, and this leader holds it now. No later leader was therefore elected
    /// before those reads. A commit position in this term covers all earlier terms.
    async fn confirm_with_follower(
        &self,
        follower: NodeId,
        vote: Vote,
    ) -> Result<Option<LogId>, Rejection> {
        let leader = self.group.host.node_id;
        if vote.leader_id.voted_for != leader
            || !self.is_leading_with(vote)
            || !self.group.may_count(&self.log, follower)
        {
            return Ok(None);
        }
        if let Some(log_id) = self.log.get_committed_end(vote, &[leader, follower]) {
            return Ok(Some(log_id));
        }
        let log_id = self.raft.with_raft_state(move |state| {
            let membership = state.membership_state.effective().membership();
            let is_majority = membership.has_quorum(&[leader, follower]);
            let committed = *state.local_committed()?;
            let is_current = state.server_state.is_leader()
                && *state.vote_ref() == vote
                && committed.leader_id.term == vote.leader_id.term;
            (is_majority && is_current).then_some(committed)
        });
        Ok(log_id.await?)
    }

    /// On the leader, returns the log id to read at, after a majority has acknowledged a new
    /// heartbeat. It never relies on the lease, which followers release early in
    /// [`crate::failover`].
    pub async fn confirm_read_index(&self) -> Result<LogId, Rejection> {
        let linearizer = self.raft.get_read_linearizer(ReadPolicy::ReadIndex).await?;
        Ok(*linearizer.read_log_id().log_id())
    }
}
