//! What the client has observed of each node and replica: load, failures and latency.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_api::{ErrorCode, Node};
use tokio::time::Instant;

use crate::latency_estimate::{LatencyEstimate, MIN_REQUEST_COST};
use crate::stall::ResponseTimer;
use crate::timestamp::Timestamp;

/// Forwarding costs CPU on two nodes, so the local node is preferred until its load exceeds that of
/// a remote one by this much.
const REMOTE_LOAD_PENALTY: u64 = 16 * MIN_REQUEST_COST;
const RESPONSIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the memory of one class of reads. It covers the 100 ms of delay at which a node begins
/// to refuse them itself.
const MAX_IN_FLIGHT_COUNT: u32 = 16_384;
/// A replica counts as overloaded for this long after it refused a read.
const OVERLOAD_INTERVAL: Duration = Duration::from_millis(100);
const MIN_AVOIDANCE: Duration = Duration::from_millis(20);
const MAX_AVOIDANCE: Duration = Duration::from_secs(1);

/// Requests with similar latency. Each class has its own loads, limits and hedges, so that the
/// requests that wait for an election do not affect those that need none.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RequestClass {
    /// A read with a token that uses an index.
    SessionLookup,
    /// A read without a token that uses an index.
    LinearizableLookup,
    /// A read that may visit every item.
    Scan,
    Write,
}

impl RequestClass {
    /// In the order of the discriminants.
    pub const ALL: [Self; 4] = [
        Self::SessionLookup,
        Self::LinearizableLookup,
        Self::Scan,
        Self::Write,
    ];
    pub const LOOKUPS: [Self; 2] = [Self::SessionLookup, Self::LinearizableLookup];
}

/// One value for each [`RequestClass`].
pub(crate) type PerClass<T> = [T; RequestClass::ALL.len()];

/// A node, shared by all its replicas.
pub(crate) struct NodeState {
    pub node: Node,
    is_local: bool,
    in_flight_counts: PerClass<AtomicU32>,
    last_response_time: Timestamp,
    is_silent: AtomicBool,
}

impl NodeState {
    pub fn new(node: Node, is_local: bool) -> Self {
        Self {
            node,
            is_local,
            in_flight_counts: PerClass::default(),
            last_response_time: Timestamp::new(),
            is_silent: AtomicBool::new(false),
        }
    }

    pub fn get_in_flight_count(&self, class: RequestClass) -> u32 {
        self.in_flight_counts[class as usize].load(Relaxed)
    }

    pub fn is_saturated(&self, class: RequestClass) -> bool {
        self.get_in_flight_count(class) > MAX_IN_FLIGHT_COUNT
    }

    pub fn record_response(&self) {
        self.last_response_time.set(Some(Instant::now()));
        if self.is_silent() {
            self.is_silent.store(false, Relaxed);
        }
    }

    /// Counts an error as a response if only the node can have produced its `code`.
    pub fn record_error(&self, code: ErrorCode) {
        match code {
            ErrorCode::OutcomeUnknown | ErrorCode::Unavailable => self.last_response_time.set(None),
            _ => self.record_response(),
        }
    }

    /// Marks a remote node that has not responded for `timeout`. Returns whether the mark is new.
    pub fn try_mark_silent(&self, timeout: Duration) -> bool {
        !self.is_local
            && !self.last_response_time.is_within(timeout)
            && !self.is_silent.swap(true, Relaxed)
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent.load(Relaxed)
    }

    pub fn has_responded_recently(&self) -> bool {
        self.is_local || self.last_response_time.is_within(RESPONSIVE_INTERVAL)
    }
}

/// Counts a request toward the load of a replica's node until it is dropped.
pub(crate) struct InFlightRequest {
    pub replica: Arc<Replica>,
    class: RequestClass,
}

impl InFlightRequest {
    pub fn new(replica: Arc<Replica>, class: RequestClass, send_time: Instant) -> Self {
        if class == RequestClass::SessionLookup {
            replica.response_timer.add_request(send_time);
        }
        replica.host.in_flight_counts[class as usize].fetch_add(1, Relaxed);
        Self { replica, class }
    }
}

impl Drop for InFlightRequest {
    fn drop(&mut self) {
        self.replica.host.in_flight_counts[self.class as usize].fetch_sub(1, Relaxed);
        if self.class == RequestClass::SessionLookup {
            self.replica.response_timer.remove_request();
        }
    }
}

/// One replica of one shard. Failures are tracked here and not by node, because a node's replicas
/// recover independently.
pub(crate) struct Replica {
    pub host: Arc<NodeState>,
    /// Of the lookups with a token, which depend on no other node.
    latency: LatencyEstimate,
    pub response_timer: ResponseTimer,
    /// Unset by a success.
    avoidance_end_time: Timestamp,
    avoidance_duration: Mutex<Duration>,
    last_overload_time: Timestamp,
}

impl Replica {
    pub fn new(host: Arc<NodeState>) -> Self {
        Self {
            host,
            latency: LatencyEstimate::default(),
            response_timer: ResponseTimer::new(),
            avoidance_end_time: Timestamp::new(),
            avoidance_duration: Mutex::default(),
            last_overload_time: Timestamp::new(),
        }
    }

    pub fn get_node_id(&self) -> u64 {
        self.host.node.id
    }

    /// Returns the cost of the requests of `class` in flight, and of one more.
    pub fn estimate_load(&self, class: RequestClass) -> u64 {
        let request_count = u64::from(self.host.get_in_flight_count(class)) + 1;
        let response_wait = self.response_timer.get_wait();
        request_count
            * self
                .latency
                .compute_request_cost(self.response_timer.get_request_count(), response_wait)
            + u64::from(!self.host.is_local) * REMOTE_LOAD_PENALTY
    }

    /// Records the latency of a [`RequestClass::SessionLookup`] that still counts as in flight.
    pub fn record_latency(&self, latency: Duration) {
        self.latency
            .record_latency(latency, self.response_timer.get_request_count());
    }

    /// An avoided replica is tried last, but it is never excluded.
    pub fn is_avoided(&self) -> bool {
        self.host.is_silent()
            || self
                .avoidance_end_time
                .get()
                .is_some_and(|end_time| Instant::now() < end_time)
    }

    /// Returns whether the last attempt failed, even if the avoidance has ended.
    pub fn has_failed(&self) -> bool {
        self.avoidance_end_time.get().is_some()
    }

    pub fn is_overloaded(&self) -> bool {
        self.last_overload_time.is_within(OVERLOAD_INTERVAL)
    }

    pub fn record_overload(&self) {
        self.last_overload_time.set(Some(Instant::now()));
        self.record_failure();
    }

    pub fn record_success(&self) {
        self.avoidance_end_time.set(None);
    }

    /// Avoids the replica for twice as long as the last time. Concurrent failures count once.
    pub fn record_failure(&self) {
        let now = Instant::now();
        let mut duration = self.avoidance_duration.lock();
        *duration = match self.avoidance_end_time.get() {
            Some(end_time) if now < end_time => return,
            Some(_) => MAX_AVOIDANCE.min(*duration * 2),
            None => MIN_AVOIDANCE,
        };
        self.avoidance_end_time.set(Some(now + *duration));
    }
}
