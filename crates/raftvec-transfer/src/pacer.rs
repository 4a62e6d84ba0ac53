//! Admission of data requests, shared by all transfers of a node.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Mutex as FifoMutex, MutexGuard as FifoGuard, Notify};
use tokio::time::{Instant, sleep_until};

use crate::rate_limit::RateLimit;
use crate::window::{CongestionWindow, Priority};

/// The shortest time from one probe of a donor to the next.
const PROBE_INTERVAL: Duration = Duration::from_millis(1);
/// The same once the window has this size. Pings run on the threads that answer queries.
const LARGE_WINDOW_PROBE_INTERVAL: Duration = Duration::from_millis(8);
const LARGE_WINDOW_BYTES: usize = 1 << 20;
/// A path whose requests have had no response for this long counts as stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Pacer {
    paths: Mutex<BTreeMap<String, Weak<PeerPath>>>,
    rate_limit: Option<Arc<RateLimit>>,
}

impl Pacer {
    pub fn new(max_bytes_per_s: Option<NonZeroU64>) -> Self {
        Self {
            paths: Mutex::default(),
            rate_limit: max_bytes_per_s.map(RateLimit::new).map(Arc::new),
        }
    }

    /// A path is forgotten with its last transfer, because its window would become outdated.
    pub fn get_path(&self, address: &str) -> Arc<PeerPath> {
        let mut paths = self.paths.lock();
        if let Some(path) = paths.get(address).and_then(Weak::upgrade) {
            return path;
        }
        let path = Arc::new(PeerPath {
            state: Mutex::new(PathState {
                window: CongestionWindow::INITIAL,
                in_flight_bytes: 0,
                wait_start_time: Instant::now(),
                demand: None,
            }),
            state_changed: Notify::new(),
            normal_queue: FifoMutex::default(),
            block_queue: FifoMutex::default(),
            prober: FifoMutex::default(),
            rate_limit: self.rate_limit.clone(),
        });
        paths.retain(|_, path| path.strong_count() > 0);
        paths.insert(address.to_owned(), Arc::downgrade(&path));
        path
    }
}

/// The network path between this node and one peer.
pub(crate) struct PeerPath {
    state: Mutex<PathState>,
    state_changed: Notify,
    /// Admits one block of normal priority to `block_queue` at a time, so urgent ones overtake.
    normal_queue: FifoMutex<()>,
    /// Blocks are requested one after another, so that few are incomplete at any time.
    block_queue: FifoMutex<()>,
    /// Held by the one transfer that probes on behalf of all.
    prober: FifoMutex<()>,
    rate_limit: Option<Arc<RateLimit>>,
}

struct PathState {
    window: CongestionWindow,
    in_flight_bytes: usize,
    /// The end of the last request, or the start of a later one that overlapped no other.
    wait_start_time: Instant,
    /// The priority of a request that has found the window full since the last probe.
    demand: Option<Priority>,
}

impl PeerPath {
    /// Adapts the window to the round-trip time of pings, until the future is dropped. A ping
    /// touches no disk and shares no connection with data, so it is delayed only as a query is.
    /// `send_ping` returns whether the peer answered.
    pub async fn run_probes<F: Future<Output = bool>>(
        &self,
        address: &str,
        send_ping: impl Fn() -> F,
    ) {
        let _prober = self.prober.lock().await;
        loop {
            self.wait_for_state(|state| (state.in_flight_bytes > 0).then_some(()))
                .await;
            let start = Instant::now();
            if send_ping().await {
                self.update_state(|state| {
                    let demand = state.demand.take();
                    state.window.record_probe(start.elapsed(), demand);
                    tracing::trace!(
                        donor = address,
                        round_trip_us = start.elapsed().as_micros(),
                        window_bytes = state.window.get_size_bytes(),
                        "probed a donor"
                    );
                });
            }
            let interval = match self.state.lock().window.get_size_bytes() {
                ..LARGE_WINDOW_BYTES => PROBE_INTERVAL,
                _ => LARGE_WINDOW_PROBE_INTERVAL,
            };
            sleep_until(start + interval).await;
        }
    }

    pub fn is_stalled(&self) -> bool {
        let state = self.state.lock();
        state.in_flight_bytes > 0 && state.wait_start_time.elapsed() >= STALL_TIMEOUT
    }

    /// Waits until the blocks ahead have sent all their requests.
    pub async fn wait_for_admission(self: &Arc<Self>, priority: Priority) -> Admission<'_> {
        let normal_guard = match priority {
            Priority::Normal => Some(self.normal_queue.lock().await),
            Priority::Urgent => None,
        };
        Admission {
            path: self,
            priority,
            _guards: (self.block_queue.lock().await, normal_guard),
        }
    }

    async fn wait_for_state<T>(&self, mut attempt: impl FnMut(&mut PathState) -> Option<T>) -> T {
        loop {
            let state_changed = self.state_changed.notified();
            if let Some(output) = attempt(&mut self.state.lock()) {
                return output;
            }
            state_changed.await;
        }
    }

    fn update_state(&self, update: impl FnOnce(&mut PathState)) {
        update(&mut self.state.lock());
        self.state_changed.notify_waiters();
    }
}

/// The exclusive right to send requests on a path.
pub(crate) struct Admission<'a> {
    path: &'a Arc<PeerPath>,
    priority: Priority,
    _guards: (FifoGuard<'a, ()>, Option<FifoGuard<'a, ()>>),
}

impl Admission<'_> {
    /// Waits until a request with a size in `bytes` may be sent. One that exceeds the window is
    /// sent alone.
    pub async fn reserve_bytes(&self, bytes: RangeInclusive<usize>) -> Reservation {
        let path = self.path.clone();
        if let Some(limit) = &path.rate_limit {
            limit.wait_for_credit().await;
        }
        let try_reserve = |state: &mut PathState| {
            let byte_count = state
                .window
                .get_request_bytes()
                .clamp(*bytes.start(), *bytes.end());
            if state.in_flight_bytes > state.window.get_size_bytes().saturating_sub(byte_count) {
                state.demand = Some(self.priority);
                return None;
            }
            if state.in_flight_bytes == 0 {
                state.wait_start_time = Instant::now();
            }
            state.in_flight_bytes += byte_count;
            Some(byte_count)
        };
        let byte_count = path.wait_for_state(try_reserve).await;
        path.state_changed.notify_waiters();
        if let Some(limit) = &path.rate_limit {
            limit.charge_bytes(byte_count);
        }
        Reservation {
            path,
            start: Instant::now(),
            byte_count,
        }
    }
}

/// A part of a path's window, released on drop.
pub struct Reservation {
    path: Arc<PeerPath>,
    start: Instant,
    byte_count: usize,
}

impl Reservation {
    /// Returns the number of bytes that may be sent.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.path.update_state(|state| {
            state.in_flight_bytes -= self.byte_count;
            state.wait_start_time = Instant::now();
            state
                .window
                .record_delivery(self.byte_count, self.start.elapsed());
        });
    }
}
