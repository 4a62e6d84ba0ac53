//! What the client has observed of each node and replica: load, failures and latency.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_api::Node;
use tokio::time::Instant;

/// Forwarding costs CPU on two nodes, so the local node is preferred until it has this many more
/// requests in flight than a remote one.
const REMOTE_LOAD_PENALTY: u32 = 16;
const RESPONSIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Further reads would wait in the connection, where the node cannot refuse them.
const MAX_IN_FLIGHT_COUNT: u32 = 1_024;
const MIN_AVOIDANCE: Duration = Duration::from_millis(20);
const MAX_AVOIDANCE: Duration = Duration::from_secs(1);

/// A node, shared by all its replicas.
pub(crate) struct NodeState {
    pub node: Node,
    is_local: bool,
    in_flight_count: AtomicU32,
    last_response_time: Mutex<Option<Instant>>,
}

impl NodeState {
    pub fn new(node: Node, is_local: bool) -> Self {
        Self {
            node,
            is_local,
            in_flight_count: AtomicU32::new(0),
            last_response_time: Mutex::new(None),
        }
    }

    /// Counts a request toward the node's load until the guard is dropped.
    pub fn track_request(self: &Arc<Self>) -> InFlightGuard {
        self.in_flight_count.fetch_add(1, Relaxed);
        InFlightGuard(self.clone())
    }

    pub fn is_saturated(&self) -> bool {
        self.in_flight_count.load(Relaxed) > MAX_IN_FLIGHT_COUNT
    }

    pub fn get_load(&self) -> u32 {
        self.in_flight_count.load(Relaxed)
            + if self.is_local {
                0
            } else {
                REMOTE_LOAD_PENALTY
            }
    }

    pub fn set_responsive(&self, is_responsive: bool) {
        *self.last_response_time.lock() = is_responsive.then(Instant::now);
    }

    pub fn has_responded_recently(&self) -> bool {
        self.is_local
            || self
                .last_response_time
                .lock()
                .is_some_and(|time| time.elapsed() < RESPONSIVE_INTERVAL)
    }
}

pub(crate) struct InFlightGuard(Arc<NodeState>);

impl Drop for InFlightGuard {
    fn drop(&mut self) {
        self.0.in_flight_count.fetch_sub(1, Relaxed);
    }
}

/// One replica of one shard. Failures are tracked here and not by node, because a node's replicas
/// recover independently.
pub(crate) struct Replica {
    pub host: Arc<NodeState>,
    avoidance: Mutex<Option<Avoidance>>,
}

#[derive(Clone, Copy)]
struct Avoidance {
    end_time: Instant,
    duration: Duration,
}

impl Replica {
    pub fn new(host: Arc<NodeState>) -> Self {
        Self {
            host,
            avoidance: Mutex::new(None),
        }
    }

    pub fn get_node_id(&self) -> u64 {
        self.host.node.id
    }

    /// An avoided replica is tried last, but it is never excluded.
    pub fn is_avoided(&self) -> bool {
        self.avoidance
            .lock()
            .is_some_and(|avoidance| Instant::now() < avoidance.end_time)
    }

    pub fn record_success(&self) {
        *self.avoidance.lock() = None;
    }

    /// Avoids the replica for twice as long as the last time. Concurrent failures count once.
    pub fn record_failure(&self) {
        let now = Instant::now();
        let mut avoidance = self.avoidance.lock();
        let duration = match *avoidance {
            Some(current) if now < current.end_time => return,
            Some(previous) => MAX_AVOIDANCE.min(previous.duration * 2),
            None => MIN_AVOIDANCE,
        };
        *avoidance = Some(Avoidance {
            end_time: now + duration,
            duration,
        });
    }
}

/// Decides how long an attempt may run before another replica is tried too. The delay follows the
/// mean latency, so that a saturated shard does not receive every request twice.
pub(crate) struct HedgeDelay {
    minimum: Duration,
    mean_latency_us: AtomicU64,
}

impl HedgeDelay {
    const LATENCY_MULTIPLE: u64 = 4;
    const SMOOTHING_DIVISOR: u64 = 16;
    const MAXIMUM: Duration = Duration::from_secs(1);

    pub fn new(minimum: Duration) -> Self {
        Self {
            minimum,
            mean_latency_us: AtomicU64::new(0),
        }
    }

    pub fn get(&self) -> Duration {
        Duration::from_micros(self.mean_latency_us.load(Relaxed) * Self::LATENCY_MULTIPLE)
            .clamp(self.minimum, Self::MAXIMUM)
    }

    /// Concurrent calls may lose a sample, which an estimate tolerates.
    pub fn record_latency(&self, latency: Duration) {
        let weighted_sum = self.mean_latency_us.load(Relaxed) * (Self::SMOOTHING_DIVISOR - 1)
            + latency.as_micros() as u64;
        self.mean_latency_us
            .store(weighted_sum / Self::SMOOTHING_DIVISOR, Relaxed);
    }
}
