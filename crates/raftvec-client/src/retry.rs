//! Sends one request to one shard, with hedges and retries.
//!
//! A call proceeds in rounds that try each replica at most once. The next attempt starts when one
//! fails, stalls or outlasts the hedge delay. Slow attempts keep running, and the first answer wins.
//! Writes are hedged too, since the shard deduplicates them: that finds the successor of a silent
//! leader without abandoning a leader that is only slow.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use raftvec_api::{Error, ErrorCode, Result};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::batching::Dispatch;
use crate::hedging::{HedgePolicy, MIN_LOOKUP_DELAY};
use crate::replica::{InFlightRequest, Replica, RequestClass};
use crate::routing::{Route, ShardState};
use crate::selection::Destination;

const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(200);
/// The backoff is the time spent so far over this, so it adds little to a short failover.
const BACKOFF_DIVISOR: u32 = 5;
/// No retry starts this close to the deadline, where it would turn a refusal into an unknown outcome.
const MAX_DEADLINE_MARGIN: Duration = Duration::from_secs(1);
/// A forwarding node holds the request in memory while it retries, so it passes overload on early.
const FORWARDED_OVERLOAD_TIMEOUT: Duration = Duration::from_secs(1);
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
    hedge_permit: Option<SemaphorePermit<'a>>,
    /// Allows one hedge without a permit. It moves load, since a stalled replica does no work.
    has_stalled: bool,
    start_time: Instant,
    next_attempt_time: Instant,
    /// Replicas with a running attempt, oldest first.
    pending_replicas: Vec<Arc<Replica>>,
    /// Nodes that have failed in this round.
    failed_node_ids: Vec<u64>,
    last_error: Option<Error>,
    overload_retry_permit: Option<SemaphorePermit<'a>>,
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
            hedge_delay: hedge_policy.get_delay(),
            hedge_permit: None,
            has_stalled: false,
            start_time: now,
            next_attempt_time: now,
            pending_replicas: Vec::new(),
            failed_node_ids: Vec::new(),
            last_error: None,
            overload_retry_permit: None,
        }
    }

    pub async fn run<T, F>(mut self, run_attempt: impl Fn(Dispatch) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let deadline = self.route.deadline;
        let retry_deadline = deadline - MAX_DEADLINE_MARGIN.min((deadline - self.start_time) / 4);
        let mut attempts = Vec::with_capacity(1);
        loop {
            let now = Instant::now();
            if self.route.collection.is_deleted.load(Relaxed) && attempts.is_empty() {
                return Err(Error::new(
                    ErrorCode::StaleTopology,
                    "the collection was deleted",
                ));
            }
            if now >= deadline || (now >= retry_deadline && attempts.is_empty()) {
                return Err(self.build_timeout_error());
            }
            if now >= retry_deadline {
                self.next_attempt_time = deadline;
            } else if now >= self.next_attempt_time
                && self.may_start_attempt()
                && let Some(dispatch) = self.start_attempt(now)?
            {
                let send_time = dispatch.send_time.unwrap_or(now);
                let request = InFlightRequest::new(
                    dispatch.replica.clone(),
                    self.destination.class,
                    send_time,
                );
                let attempt = Box::pin(run_attempt(dispatch));
                attempts.push(attempt.map(move |result| (result, request, send_time.elapsed())));
            }
            tokio::select! {
                biased;
                (result, request, latency) = poll_fn(|context| poll_attempts(&mut attempts, context)) => match result {
                    Ok(response) => {
                        self.handle_success(&request.replica, latency);
                        return Ok(response);
                    }
                    Err(error) => self.handle_error(&request.replica, error)?,
                },
                () = self.wait_for_next_attempt() => {}
            }
        }
    }

    fn may_start_attempt(&self) -> bool {
        let is_second_attempt = self.pending_replicas.len() == 1 && self.last_error.is_none();
        self.pending_replicas.is_empty()
            || (self.has_stalled && is_second_attempt)
            || self.hedge_permit.is_some()
    }

    /// Waits until another attempt may start, or until the deadline.
    async fn wait_for_next_attempt(&mut self) {
        let deadline = self.route.deadline;
        if self
            .wait_for_stall(self.next_attempt_time.min(deadline))
            .await
        {
            (self.has_stalled, self.next_attempt_time) = (true, Instant::now());
        }
        if !self.may_start_attempt() {
            let acquisition = self.hedge_policy.acquire_permit();
            self.hedge_permit = timeout_at(deadline, acquisition).await.ok();
        }
    }

    /// Returns true as soon as the call's only attempt has stalled, or false at `end_time`.
    async fn wait_for_stall(&self, end_time: Instant) -> bool {
        if let [replica] = &self.pending_replicas[..]
            && self.destination.is_unrestricted_lookup()
            && self.last_error.is_none()
            && !self.has_stalled
        {
            let mut check_time = self.start_time + MIN_LOOKUP_DELAY;
            while check_time < end_time {
                sleep_until(check_time).await;
                match self.shard.get_stall_check_delay(replica) {
                    Some(delay) => check_time = Instant::now() + delay,
                    None => return true,
                }
            }
        }
        sleep_until(end_time).await;
        false
    }

    /// Returns the next attempt, or ends the round if no replica is left.
    fn start_attempt(&mut self, now: Instant) -> Result<Option<Dispatch>> {
        let Some(dispatch) = self.plan_attempt(now) else {
            self.end_round()?;
            return Ok(None);
        };
        self.pending_replicas.push(dispatch.replica.clone());
        let delay = if dispatch.replica.has_failed() {
            self.hedge_policy.get_probe_delay()
        } else {
            self.hedge_delay
        };
        self.next_attempt_time = dispatch.send_time.unwrap_or(now) + delay;
        Ok(Some(dispatch))
    }

    fn plan_attempt(&self, now: Instant) -> Option<Dispatch> {
        let connector = &*self.route.topology.connector;
        let is_first_attempt = self.pending_replicas.is_empty() && self.last_error.is_none();
        if is_first_attempt
            && let Some(dispatch) = self.shard.join_batch(self.destination, connector, now)
        {
            return Some(dispatch);
        }
        let is_untried =
            |node_id| !self.is_pending(node_id) && !self.failed_node_ids.contains(&node_id);
        Some(Dispatch {
            replica: self.shard.choose_replica(self.destination, is_untried)?,
            send_time: None,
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
        self.next_attempt_time = Instant::now() + backoff;
        Ok(())
    }

    /// Returns whether this call may make another attempt although the shard is overloaded.
    fn acquire_overload_retry(&mut self, elapsed: Duration) -> bool {
        if self.route.topology.is_forwarding && elapsed >= FORWARDED_OVERLOAD_TIMEOUT {
            return false;
        }
        if self.overload_retry_permit.is_none() {
            self.overload_retry_permit = self.shard.overload_retry_permits.try_acquire().ok();
        }
        self.overload_retry_permit.is_some()
    }

    fn handle_success(&self, replica: &Arc<Replica>, latency: Duration) {
        replica.record_success();
        replica.host.record_response();
        if self.destination.is_write() {
            *self.shard.leader_node_id.lock() = Some(replica.get_node_id());
        }
        if self.destination.class == RequestClass::SessionLookup {
            replica.record_latency(latency.min(self.hedge_delay));
            self.shard.restart_response_timer(replica);
        }
        // If the winner was slow too, as during an election, the race says nothing about the others.
        if latency < self.hedge_delay {
            self.pending_replicas
                .iter()
                .take_while(|earlier| !Arc::ptr_eq(earlier, replica))
                .for_each(|slower| {
                    slower.record_failure();
                    self.route.topology.monitor_if_silent(&slower.host);
                });
        }
        self.hedge_policy.record_latency(latency, self.hedge_delay);
    }

    /// Schedules the next attempt, or returns `error` if it is final.
    fn handle_error(&mut self, replica: &Arc<Replica>, error: Error) -> Result<()> {
        use ErrorCode::{NotLeader, OutcomeUnknown, Overloaded, StaleTopology, Unavailable};
        let (code, leader_hint) = (error.code(), error.leader_node_id);
        replica.host.record_error(code);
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
        self.pending_replicas
            .retain(|pending| !Arc::ptr_eq(pending, replica));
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

    /// Fails if no replica is likely to take the read, and too many other calls are retrying.
    fn handle_read_overload(&mut self, replica: &Replica) -> Result<()> {
        replica.record_overload();
        let replicas = self.shard.replicas.load_full();
        if replicas
            .iter()
            .all(|replica| replica.is_overloaded() || replica.is_avoided())
            && self.pending_replicas.is_empty()
            && !self.acquire_overload_retry(self.start_time.elapsed())
        {
            return Err(self.build_timeout_error());
        }
        Ok(())
    }

    fn is_overloaded(&self) -> bool {
        self.last_error
            .as_ref()
            .is_some_and(|error| error.code() == ErrorCode::Overloaded)
    }

    fn build_timeout_error(&self) -> Error {
        let (code, problem) = match self.destination {
            _ if self.is_overloaded() => (ErrorCode::Overloaded, "is overloaded"),
            _ if self.destination.is_write() => (
                ErrorCode::Unavailable,
                "has no reachable leader with a majority",
            ),
            _ => (
                ErrorCode::Unavailable,
                "has no reachable replica that is up to date",
            ),
        };
        let cause = self
            .last_error
            .as_ref()
            .map_or("no answer", |error| &error.message);
        Error::new(
            code,
            format!(
                "shard {} {problem} after {} ms: {cause}",
                self.shard.index,
                self.start_time.elapsed().as_millis()
            ),
        )
    }
}
