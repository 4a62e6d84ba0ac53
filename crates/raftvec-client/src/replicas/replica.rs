//! What the client has observed of each node and replica: load, failures and latency.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_api::Node;
use tokio::time::Instant;

use crate::replicas::admission_limits::{AdmissionLimits, RankedRead};
use crate::replicas::batching::Batcher;
use crate::replicas::latency_estimate::LatencyEstimate;
use crate::replicas::node_health::NodeHealth;
use crate::replicas::queue_delay::QueueDelay;
use crate::replicas::timestamp::Timestamp;

/// Replicas that answer within this time count as equally fast.
const MIN_LATENCY: Duration = Duration::from_millis(1);
/// Keeps the cost of all requests in flight within 64 bits.
const MAX_LATENCY: Duration = Duration::from_secs(1);
/// Forwarding costs CPU on two nodes, so the local node is preferred until its load exceeds that of
/// a remote one by this much.
const REMOTE_LOAD_PENALTY: u64 = 16 * (MIN_LATENCY.as_micros() as u64).pow(2);
/// Bounds the memory of one class of reads. It covers the 100 ms of delay at which a node begins
/// to refuse them itself.
const MAX_IN_FLIGHT_COUNT: u32 = 16_384;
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

    pub fn is_lookup(self) -> bool {
        Self::LOOKUPS.contains(&self)
    }
}

/// One value for each [`RequestClass`].
pub(crate) type PerClass<T> = [T; RequestClass::ALL.len()];

/// The requests of one class to one node.
#[derive(Default)]
struct ClassLoad {
    in_flight_count: AtomicU32,
    /// The last response, or the send time of a later request that overlapped no other.
    wait_start_time: Timestamp,
}

impl ClassLoad {
    /// Returns how long the node has taken for its next response, or zero if none is due.
    fn get_wait(&self) -> Duration {
        match (
            self.in_flight_count.load(Relaxed),
            self.wait_start_time.get(),
        ) {
            (1.., Some(start_time)) => start_time.elapsed(),
            _ => Duration::ZERO,
        }
    }
}

/// A node, shared by all its replicas.
pub(crate) struct NodeState {
    pub node: Node,
    pub is_local: bool,
    pub health: NodeHealth,
    pub batcher: Batcher,
    pub admission_limits: AdmissionLimits,
    queue_delay: QueueDelay,
    loads: PerClass<ClassLoad>,
}

impl NodeState {
    pub fn new(node: Node, is_local: bool) -> Self {
        Self {
            node,
            is_local,
            health: NodeHealth::new(),
            batcher: Batcher::default(),
            admission_limits: AdmissionLimits::default(),
            queue_delay: QueueDelay::default(),
            loads: PerClass::default(),
        }
    }

    pub fn get_in_flight_count(&self, class: RequestClass) -> u32 {
        self.loads[class as usize].in_flight_count.load(Relaxed)
    }

    /// Stores the `queue_delay_us` of a response.
    pub fn record_queue_delay(&self, delay_us: u32) {
        (self.queue_delay).record_report(delay_us, self.count_lookups().max(1));
    }

    /// Returns the expected wait of a further lookup for a thread.
    pub fn estimate_queue_delay(&self) -> Duration {
        self.queue_delay.estimate_delay(self.count_lookups())
    }

    pub fn count_lookups(&self) -> u32 {
        let classes = RequestClass::LOOKUPS.into_iter();
        classes.map(|class| self.get_in_flight_count(class)).sum()
    }

    pub fn is_saturated(&self, class: RequestClass) -> bool {
        self.get_in_flight_count(class) > MAX_IN_FLIGHT_COUNT
    }

    pub fn has_responded_recently(&self) -> bool {
        self.is_local || self.health.has_responded_recently()
    }
}

/// Counts a request toward the load of a replica's node until it is dropped.
pub(crate) struct InFlightRequest {
    pub replica: Arc<Replica>,
    class: RequestClass,
}

impl InFlightRequest {
    pub fn new(replica: Arc<Replica>, class: RequestClass, send_time: Instant) -> Self {
        let load = &replica.host.loads[class as usize];
        if load.in_flight_count.fetch_add(1, Relaxed) == 0 {
            load.wait_start_time.set(Some(send_time));
        }
        (replica.latencies[class as usize].in_flight_count).fetch_add(1, Relaxed);
        Self { replica, class }
    }

    pub fn record_success(&self, latency: Duration) {
        let Replica {
            host, latencies, ..
        } = &*self.replica;
        self.replica.avoidance_end_time.set(None);
        host.health.record_response();
        if self.class.is_lookup() {
            let load = &host.loads[self.class as usize];
            host.health.record_wait(load.get_wait());
            load.wait_start_time.set(Some(Instant::now()));
            latencies[self.class as usize]
                .record_latency(latency.saturating_sub(host.queue_delay.estimate_delay(0)));
        }
    }
}

impl Drop for InFlightRequest {
    fn drop(&mut self) {
        let load = &self.replica.host.loads[self.class as usize];
        load.in_flight_count.fetch_sub(1, Relaxed);
        (self.replica.latencies[self.class as usize].in_flight_count).fetch_sub(1, Relaxed);
    }
}

/// Whether a replica is likely to answer. Reads go to the replicas of the first state that has any.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Healthy,
    /// It has failed a request or lost to a hedge, and its backoff has not ended.
    Avoided,
    /// Its node does not answer pings.
    Silent,
}

/// One replica of one shard. Failures are tracked here and not by node, because a node's replicas
/// recover independently.
pub(crate) struct Replica {
    pub host: Arc<NodeState>,
    /// Any other replica gets a write only as the known leader, which the target of a move can be.
    pub is_voter: bool,
    /// Only lookups have samples, since the others vary too much.
    latencies: PerClass<LatencyEstimate>,
    /// Unset by a success.
    avoidance_end_time: Timestamp,
    avoidance_duration: Mutex<Duration>,
}

impl Replica {
    pub fn new(host: Arc<NodeState>, is_voter: bool) -> Self {
        Self {
            host,
            is_voter,
            latencies: PerClass::default(),
            avoidance_end_time: Timestamp::new(),
            avoidance_duration: Mutex::default(),
        }
    }

    pub fn get_node_id(&self) -> u64 {
        self.host.node.id
    }

    /// Returns the expected latency of a request. It is at least the present wait for the node's next
    /// response, or a replica that has just stalled could receive every request until the first hedge.
    pub fn estimate_latency(&self, class: RequestClass) -> Duration {
        if !class.is_lookup() {
            return MIN_LATENCY;
        }
        let queue_delay = self.host.estimate_queue_delay();
        let latency = self.latencies[class as usize].sample_mean() + queue_delay;
        let response_wait = self.host.loads[class as usize].get_wait();
        latency.max(response_wait).clamp(MIN_LATENCY, MAX_LATENCY)
    }

    /// Returns the cost of the requests of `class` in flight, and of one more. Each weighs the square
    /// of the latency, because the round trip, which all replicas share, hides much of a difference.
    pub fn estimate_load(&self, class: RequestClass) -> u64 {
        let request_cost = (self.estimate_latency(class).as_micros() as u64).pow(2);
        (u64::from(self.host.get_in_flight_count(class)) + 1) * request_cost
            + u64::from(!self.host.is_local) * REMOTE_LOAD_PENALTY
    }

    pub fn get_health(&self) -> Health {
        match self.avoidance_end_time.get() {
            _ if self.host.health.is_silent() => Health::Silent,
            Some(end_time) if Instant::now() < end_time => Health::Avoided,
            _ => Health::Healthy,
        }
    }

    /// Returns whether the node is expected to admit `read`, which it is without a rank.
    pub fn admits(&self, read: Option<RankedRead<'_>>) -> bool {
        read.is_none_or(|read| self.host.admission_limits.admits(read))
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
