//! Sends one request to one shard, with hedges and retries.
//!
//! A call proceeds in rounds that try each replica at most once. It has one primary attempt at a
//! time. A hedge joins that after the hedge delay, or once its node is silent, and the first answer
//! wins. A node refuses the hedge of an expensive read, so only the primary attempt evaluates it.
//! Writes are hedged too, since the shard deduplicates them: that finds the successor of a silent
//! leader without abandoning a leader that is only slow.
//!
//! The hedge of a lookup, and the attempts that follow a read's refusal for overload, are paid from
//! the client's budget. The failover from a silent, dead or recovering replica is free. A hedge to an
//! idle node is sent earlier, and paid from the shard's own reserve.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use raftvec_api::{Error, ErrorCode, Result};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::attempts::selection::Destination;
use crate::replicas::batching::Dispatch;
use crate::replicas::hedging::{HedgePolicy, MAX_IDLE_QUEUE_DELAY};
use crate::replicas::replica::{Health, InFlightRequest, Replica};
use crate::routing::attempt_budget::ExtraAttempt;
use crate::routing::deadline::CallDeadline;
use crate::routing::{Route, ShardState};

const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(200);
/// The backoff is the time spent so far over this, so it adds little to a short failover.
const BACKOFF_DIVISOR: u32 = 5;
/// No retry starts this close to the deadline, where it would turn a refusal into an unknown outcome.
const MAX_DEADLINE_MARGIN: Duration = Duration::from_secs(1);
/// A forwarding node holds the request in memory while it retries, so it passes overload on early.
const FORWARDED_OVERLOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// An expensive read starts again on another replica once its node has been silent for this long.
const RESTART_SILENCE: Duration = Duration::from_millis(250);
/// A read that is retried after this long has missed the latency target, and yields to the others.
const MAX_TIMELY_DELAY: Duration = Duration::from_millis(50);
const TOPOLOGY_AGE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// Removes the oldest finished attempt and returns its output. `FuturesUnordered` would reschedule
/// the task once for each call, because it yields after it has polled all its futures (journal 058).
fn poll_attempts<F: Future + Unpin>(
    attempts: &mut Vec<F>,
    context: &mut Context<'_>,
) -> Poll<F::Output> {
    for index in 0..attempts.len() {
        if let Poll::Ready(output) = attempts[index].poll_unpin(context) {
            drop(attempts.remove(index));
            return Poll::Ready(output);
        }
    }
    Poll::Pending
}

pub(crate) struct ShardCall<'a> {
    route: &'a Route<'a>,
    shard: &'a ShardState,
    destination: Destination,
    hedge_policy: &'a HedgePolicy,
    hedge_delay: Duration,
    /// The timeout of `hedge_policy` at the start, which bounds this call's sample.
    initial_timeout: Duration,
    hedge_permit: Option<SemaphorePermit<'a>>,
    /// Whether the budget has paid for the next attempt.
    is_next_attempt_paid: bool,
    /// The replica with the attempt that is no hedge, and when that attempt was sent.
    primary: Option<(Arc<Replica>, Instant)>,
    /// Whether a node has refused a hedge for its cost.
    is_expensive: bool,
    /// Further rounds need a permit. The calls that wait during an outage therefore neither flood
    /// a starting node with attempts, nor all arrive at once when it serves.
    has_failed_round: bool,
    start_time: Instant,
    next_attempt_time: Instant,
    /// When the last attempt of a lookup may be hedged on an idle node.
    early_hedge_time: Option<Instant>,
    /// Replicas with a running attempt, oldest first.
    pending_replicas: Vec<Arc<Replica>>,
    /// Nodes that have failed in this round.
    failed_node_ids: Vec<u64>,
    last_error: Option<Error>,
    /// Whether the budget has paid for the rounds that follow a read's refusal for overload.
    are_rounds_paid: bool,
}

impl<'a> ShardCall<'a> {
    pub fn new(route: &'a Route<'a>, shard: &'a ShardState, destination: Destination) -> Self {
        let now = Instant::now();
        let hedge_policy = &shard.hedge_policies[destination.class as usize];
        Self {
            route,
            shard,
            destination,
            hedge_policy,
            hedge_delay: hedge_policy.get_hedge_delay(),
            initial_timeout: hedge_policy.delay.get_timeout(),
            hedge_permit: None,
            is_next_attempt_paid: false,
            primary: None,
            is_expensive: false,
            has_failed_round: false,
            start_time: now,
            next_attempt_time: now,
            early_hedge_time: None,
            pending_replicas: Vec::new(),
            failed_node_ids: Vec::new(),
            last_error: None,
            are_rounds_paid: false,
        }
    }

    pub async fn run<T, F>(
        mut self,
        call_deadline: &CallDeadline<'_>,
        run_attempt: impl Fn(Dispatch) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut attempts = Vec::with_capacity(1);
        let mut is_attempt_due = true;
        loop {
            let (now, deadline) = (Instant::now(), call_deadline.get());
            let retry_deadline =
                deadline - MAX_DEADLINE_MARGIN.min((deadline - self.start_time) / 4);
            if self.route.collection.is_deleted.load(Relaxed) && attempts.is_empty() {
                return Err(Error::new(
                    ErrorCode::StaleTopology,
                    "the collection was deleted",
                ));
            }
            if now >= deadline || (now >= retry_deadline && attempts.is_empty()) {
                return Err(self.build_timeout_error());
            }
            if now < retry_deadline
                && is_attempt_due
                && let Some(dispatch) = self.start_attempt(now)?
            {
                let send_time = dispatch.send_time.unwrap_or(now);
                let request = InFlightRequest::new(
                    dispatch.replica.clone(),
                    self.destination.class,
                    send_time,
                );
                let attempt = Box::pin(run_attempt(dispatch));
                let is_paid = std::mem::take(&mut self.is_next_attempt_paid);
                attempts.push(
                    attempt.map(move |result| (result, request, send_time.elapsed(), is_paid)),
                );
            }
            is_attempt_due = false;
            tokio::select! {
                biased;
                (result, request, latency, is_paid) = poll_fn(|context| poll_attempts(&mut attempts, context)) => match result {
                    Ok(response) => {
                        self.handle_success(&request, latency);
                        let paid_count = u32::from(is_paid) + u32::from(self.are_rounds_paid);
                        self.route.topology.attempt_budget.record_success(paid_count);
                        return Ok(response);
                    }
                    Err(error) => self.handle_error(&request.replica, error)?,
                },
                is_due = self.wait_for_event(now, retry_deadline, deadline) => is_attempt_due = is_due,
            }
            if is_attempt_due && self.is_expensive && self.primary.take().is_some() {
                // Dropping an attempt cancels it, in case its node resumes.
                attempts.clear();
                self.pending_replicas.clear();
            }
        }
    }

    /// Returns true when an attempt is due, or false at the next of the two deadlines.
    async fn wait_for_event(
        &mut self,
        now: Instant,
        retry_deadline: Instant,
        deadline: Instant,
    ) -> bool {
        if now >= retry_deadline {
            sleep_until(deadline).await;
            return false;
        }
        // Most calls end during this sleep, and then need no other timer.
        if let Some((primary, send_time)) = &self.primary {
            let ping_time = *send_time + primary.host.health.get_ping_delay();
            let hedge_time = self.early_hedge_time.unwrap_or(self.next_attempt_time);
            sleep_until(ping_time.min(hedge_time).min(retry_deadline)).await;
        }
        let wait = Box::pin(timeout_at(retry_deadline, self.wait_for_next_attempt()));
        wait.await.is_ok() && Instant::now() < retry_deadline
    }

    /// Waits until the call needs a primary attempt, or may have a further hedge.
    async fn wait_for_next_attempt(&mut self) {
        let Some((primary, _)) = &self.primary else {
            if Instant::now() < self.next_attempt_time {
                sleep_until(self.next_attempt_time).await;
            }
            if self.has_failed_round && self.hedge_permit.is_none() {
                self.hedge_permit = Some(self.hedge_policy.acquire_permit().await);
            }
            return;
        };
        if self.is_expensive {
            return self.wait_for_silence(primary, RESTART_SILENCE).await;
        }
        if !self.destination.is_unrestricted_lookup() {
            sleep_until(self.next_attempt_time).await;
            while self.destination.is_write()
                && (self.shard).has_recently_committed(primary.get_node_id(), self.hedge_delay)
            {
                sleep(self.hedge_delay).await;
            }
            if self.hedge_permit.is_none() {
                self.hedge_permit = Some(self.hedge_policy.acquire_permit().await);
            }
            return;
        }
        let pay_for_hedge = async {
            if let Some(early_hedge_time) = self.early_hedge_time {
                sleep_until(early_hedge_time).await;
                if self.try_pay_from_reserve() {
                    return false;
                }
            }
            sleep_until(self.next_attempt_time).await;
            // Without an untried replica the round ends, which costs nothing.
            while self.find_untried_replica().is_some() && !self.try_pay_from_reserve() {
                if self.try_pay_for_attempt(ExtraAttempt::Hedge) {
                    return true;
                }
                sleep(self.hedge_delay).await;
            }
            false
        };
        // One hedge around a silent node is free. It moves load, since that node does no work.
        let wait_for_silence = async {
            if self.pending_replicas.len() > 1 || self.last_error.is_some() {
                return pending().await;
            }
            self.wait_for_silence(primary, Duration::ZERO).await;
        };
        self.is_next_attempt_paid = tokio::select! {
            biased;
            () = wait_for_silence => false,
            is_paid = pay_for_hedge => is_paid,
        };
    }

    /// Returns whether the next replica is expected to admit the read, and the budget has paid for it.
    fn try_pay_for_attempt(&self, attempt: ExtraAttempt) -> bool {
        (self.find_untried_replica())
            .is_some_and(|replica| replica.admits(self.route.get_ranked_read()))
            && self.route.topology.attempt_budget.try_withdraw(attempt)
    }

    /// Returns whether the next replica responds and is idle, and the shard's reserve has paid for it.
    fn try_pay_from_reserve(&self) -> bool {
        self.find_untried_replica().is_some_and(|replica| {
            replica.get_health() != Health::Silent
                && replica.admits(self.route.get_ranked_read())
                && replica.host.estimate_queue_delay() <= MAX_IDLE_QUEUE_DELAY
        }) && self.hedge_policy.try_withdraw_from_reserve()
    }

    fn find_untried_replica(&self) -> Option<Arc<Replica>> {
        let is_untried =
            |node_id| !self.is_pending(node_id) && !self.failed_node_ids.contains(&node_id);
        (self.shard).choose_replica(self.destination, self.route.get_ranked_read(), is_untried)
    }

    /// Waits until the node of `replica` has been silent for `duration`, while another is not silent.
    async fn wait_for_silence(&self, replica: &Replica, duration: Duration) {
        loop {
            self.route
                .topology
                .wait_for_silence(&replica.host, duration)
                .await;
            let has_alternative = (self.shard.replicas.load().iter())
                .any(|other| other.get_health() != Health::Silent);
            if has_alternative {
                return;
            }
            sleep(replica.host.health.get_ping_delay()).await;
        }
    }

    /// Returns the next attempt, or ends the round if no replica is left.
    fn start_attempt(&mut self, now: Instant) -> Result<Option<Dispatch>> {
        self.early_hedge_time = None;
        let Some(dispatch) = self.plan_attempt(now) else {
            self.end_round()?;
            return Ok(None);
        };
        let send_time = dispatch.send_time.unwrap_or(now);
        self.pending_replicas.push(dispatch.replica.clone());
        self.primary
            .get_or_insert_with(|| (dispatch.replica.clone(), send_time));
        self.next_attempt_time = send_time + self.hedge_delay;
        let early_delay = self.hedge_policy.get_early_hedge_delay();
        self.early_hedge_time = (self.destination.is_unrestricted_lookup()
            && early_delay < self.hedge_delay)
            .then(|| send_time + early_delay);
        Ok(Some(dispatch))
    }

    fn plan_attempt(&self, now: Instant) -> Option<Dispatch> {
        let connector = &*self.route.topology.connector;
        let is_first_attempt = self.pending_replicas.is_empty() && self.last_error.is_none();
        if is_first_attempt
            && !self.route.topology.sequential_callers.has_current_task(now)
            && let Some(dispatch) = self.shard.join_batch(
                self.destination,
                self.route.get_ranked_read(),
                connector,
                now,
            )
        {
            return Some(dispatch);
        }
        Some(Dispatch {
            replica: self.find_untried_replica()?,
            send_time: None,
            is_hedge: self.primary.is_some(),
            // The retries of a tenant that overloads the node must stay in its own queue.
            is_delayed: self.has_failed_round
                && !self.is_overloaded()
                && now - self.start_time > MAX_TIMELY_DELAY,
        })
    }

    fn is_pending(&self, node_id: u64) -> bool {
        self.pending_replicas
            .iter()
            .any(|replica| replica.get_node_id() == node_id)
    }

    /// Schedules the next round, or fails if there is to be none.
    fn end_round(&mut self) -> Result<()> {
        let elapsed = self.start_time.elapsed();
        if !self.is_overloaded() {
            self.route
                .topology
                .refresh_in_background(TOPOLOGY_AGE_AFTER_FAILURE);
        } else if self.pending_replicas.is_empty() && !self.acquire_overload_retry(elapsed) {
            return Err(self.build_timeout_error());
        }
        let mut backoff = (elapsed / BACKOFF_DIVISOR)
            .clamp(MIN_BACKOFF, MAX_BACKOFF)
            .mul_f32(rand::random_range(0.5..1.0));
        if !self.pending_replicas.is_empty() {
            backoff = backoff.max(self.hedge_delay);
        } else if let Some(node_id) = self.destination.node_id {
            return Err(Error::unavailable(format!(
                "node {node_id} has no replica of shard {}",
                self.shard.index
            )));
        }
        self.failed_node_ids.clear();
        self.has_failed_round = true;
        self.next_attempt_time = Instant::now() + backoff;
        Ok(())
    }

    /// Returns whether this call may make another attempt although the shard is overloaded.
    fn acquire_overload_retry(&mut self, elapsed: Duration) -> bool {
        if self.is_over_admission_limit()
            || (self.route.topology.is_forwarding && elapsed >= FORWARDED_OVERLOAD_TIMEOUT)
        {
            return false;
        }
        // A refused write is only slowed. The permits of further rounds bound its retries.
        if self.destination.is_write() {
            return true;
        }
        let budget = &self.route.topology.attempt_budget;
        self.are_rounds_paid = self.are_rounds_paid || budget.try_withdraw(ExtraAttempt::Retry);
        self.are_rounds_paid
    }

    fn handle_success(&self, request: &InFlightRequest, latency: Duration) {
        let replica = &request.replica;
        request.record_success(latency.min(self.hedge_delay));
        if self.destination.is_write() {
            *self.shard.leader_node_id.lock() = Some(replica.get_node_id());
            (self.hedge_policy.last_success_time).set(Some(Instant::now()));
        }
        // If the winner was slow too, as during an election, the race says nothing about the others.
        if latency < self.hedge_delay {
            self.pending_replicas
                .iter()
                .take_while(|earlier| !Arc::ptr_eq(earlier, replica))
                .for_each(|slower| slower.record_failure());
        }
        // A node whose attempts all lose to early hedges would otherwise never be pinged.
        if let Some((primary, send_time)) = &self.primary
            && !Arc::ptr_eq(primary, replica)
            && primary.host.health.last_response_time.get() < Some(*send_time)
        {
            self.route.topology.monitor_in_background(&primary.host);
        }
        self.hedge_policy.refill_reserve();
        self.hedge_policy
            .delay
            .record_sample(latency, self.initial_timeout);
    }

    /// Schedules the next attempt, or returns `error` if it is final.
    fn handle_error(&mut self, replica: &Arc<Replica>, error: Error) -> Result<()> {
        use ErrorCode::{NotLeader, OutcomeUnknown, Overloaded, StaleTopology, Unavailable};
        let (code, leader_hint) = (error.code(), error.leader_node_id);
        replica.host.health.record_error(code);
        self.early_hedge_time = None;
        self.pending_replicas
            .retain(|pending| !Arc::ptr_eq(pending, replica));
        let is_primary = self
            .primary
            .take_if(|(primary, _)| Arc::ptr_eq(primary, replica))
            .is_some();
        if code == ErrorCode::DeadlineExceeded && !is_primary {
            (self.is_expensive, self.hedge_permit) = (true, None);
            return Ok(());
        }
        if error.is_alias_outdated {
            return Err(error);
        }
        if error.layout_epoch > self.route.layout_epoch && !error.may_have_lost_result {
            let layouts = &self.route.collection.layouts;
            layouts.raise_epoch(error.layout_epoch);
            // This code makes the client route the request again, unless a part may have applied.
            return Err(Error::new(StaleTopology, error.message));
        }
        if code == ErrorCode::StaleLayout {
            // The cache ignores this correction if it has learned of an override since.
            let layout_epoch = self.route.layout_epoch;
            return Err(Error {
                layout_epoch,
                ..error
            });
        }
        let is_retryable = match self.destination.node_id {
            Some(_) => code == StaleTopology,
            None => matches!(
                code,
                NotLeader | OutcomeUnknown | Overloaded | StaleTopology | Unavailable
            ),
        };
        if !is_retryable {
            return Err(error);
        }
        self.failed_node_ids.push(replica.get_node_id());
        self.last_error = Some(error);
        self.next_attempt_time = Instant::now();
        match code {
            NotLeader => {
                *self.shard.leader_node_id.lock() = leader_hint;
                if leader_hint.is_some_and(|node_id| self.is_pending(node_id)) {
                    return self.end_round();
                }
            }
            // The other replicas would only receive the whole write to point back at this one.
            Overloaded if self.destination.is_write() => {
                *self.shard.leader_node_id.lock() = Some(replica.get_node_id());
                return self.end_round();
            }
            Overloaded => return self.handle_read_overload(replica),
            StaleTopology => {
                replica.record_failure();
                self.route
                    .topology
                    .refresh_in_background(TOPOLOGY_AGE_AFTER_FAILURE);
            }
            _ => replica.record_failure(),
        }
        Ok(())
    }

    /// Continues on another replica if the budget allows that, and otherwise ends the round.
    fn handle_read_overload(&mut self, replica: &Replica) -> Result<()> {
        // A limit applies to one tenant, and the replica still serves the others.
        if !self.is_over_admission_limit() {
            replica.record_failure();
        }
        if self.primary.is_some() {
            self.next_attempt_time += self.hedge_delay;
            return Ok(());
        }
        self.is_next_attempt_paid = self.try_pay_for_attempt(ExtraAttempt::Retry);
        match self.is_next_attempt_paid {
            true => Ok(()),
            false => self.end_round(),
        }
    }

    /// Returns whether the last refusal was for the read's rank, so that a further round is useless.
    fn is_over_admission_limit(&self) -> bool {
        self.route.admission_rank.is_some()
            && (self.last_error.as_ref()).is_some_and(|error| error.admission_limit > 0)
    }

    fn is_overloaded(&self) -> bool {
        self.last_error
            .as_ref()
            .is_some_and(|error| error.code() == ErrorCode::Overloaded)
    }

    fn build_timeout_error(&self) -> Error {
        let (code, problem) = match self.pending_replicas.first() {
            _ if self.is_overloaded() => (ErrorCode::Overloaded, "is overloaded".to_owned()),
            Some(replica) => (
                ErrorCode::Unavailable,
                format!("has no answer from node {}", replica.get_node_id()),
            ),
            None if self.last_error.is_none() => (
                ErrorCode::Unavailable,
                "was not sent the request".to_owned(),
            ),
            None if self.destination.is_write() => (
                ErrorCode::Unavailable,
                "has no leader that accepted the write (a leader needs a majority)".to_owned(),
            ),
            None => (
                ErrorCode::Unavailable,
                "has no replica that served the read".to_owned(),
            ),
        };
        // A follower's pointer to the leader that has the attempt is no cause.
        let cause = (self.last_error.as_ref())
            .filter(|error| !error.leader_node_id.is_some_and(|id| self.is_pending(id)))
            .map_or("the timeout has passed", |error| &error.message);
        let (shard_index, elapsed_ms) = (self.shard.index, self.start_time.elapsed().as_millis());
        Error {
            admission_limit: self
                .last_error
                .as_ref()
                .map_or(0, |error| error.admission_limit),
            ..Error::new(
                code,
                format!("shard {shard_index} {problem} after {elapsed_ms} ms: {cause}"),
            )
        }
    }
}
