//! Choice of the donor for each block request, and detection of failed donors.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_snapshot::{Block, FileRef};
use raftvec_transport::TransportError;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::block_memory::BlockMemory;
use crate::paced_read::read_paced_block;
use crate::protocol::DonorClient;
use crate::window::Priority;

/// Largest number of blocks that are assigned to one donor.
const MAX_WINDOW: usize = 16;
/// A slower response halves the window, so that a slow donor does not hold blocks for long.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
/// Failures without a block in between after which a donor is not used again.
const MAX_FAILURE_COUNT: u32 = 4;
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A donor without requests is pinged this often, which renews its lease and finds its failure.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// The donors of one download, identified by their index.
pub(crate) struct DonorPool {
    clients: Vec<DonorClient>,
    states: Mutex<Vec<DonorState>>,
    is_paused: AtomicBool,
    state_changed: Notify,
}

#[derive(Clone, Copy)]
struct DonorState {
    /// False without an offer and after a failure, until a ping succeeds. An unresponsive donor gets no
    /// block requests, so it cannot delay blocks that another donor has.
    is_responsive: bool,
    failure_count: u32,
    window: usize,
    outstanding_count: usize,
}

impl DonorState {
    const INITIAL: Self = Self {
        is_responsive: false,
        failure_count: 0,
        window: 1,
        outstanding_count: 0,
    };

    fn is_dead(&self) -> bool {
        self.failure_count >= MAX_FAILURE_COUNT
    }

    fn has_capacity(&self) -> bool {
        self.is_responsive && self.outstanding_count < self.window
    }

    fn record_ping(&mut self, is_answered: bool) {
        self.is_responsive = is_answered;
        self.failure_count += u32::from(!is_answered);
    }

    fn record_block(&mut self, latency: Duration) {
        self.failure_count = 0;
        self.window = if latency > TARGET_LATENCY {
            self.window.div_ceil(2)
        } else {
            MAX_WINDOW.min(self.window + 1)
        };
    }

    /// Requests that fail together count as one failure.
    fn record_failure(&mut self) {
        self.failure_count += u32::from(self.is_responsive);
        self.is_responsive = false;
        self.window = 1;
    }
}

impl DonorPool {
    pub fn new(clients: Vec<DonorClient>) -> Arc<Self> {
        let states = clients.iter().map(|client| DonorState {
            is_responsive: client.leased_snapshot.is_some(),
            ..DonorState::INITIAL
        });
        Arc::new(Self {
            states: Mutex::new(states.collect()),
            is_paused: AtomicBool::new(false),
            clients,
            state_changed: Notify::new(),
        })
    }

    /// Pings the donors until the returned tasks are dropped.
    pub fn spawn_probes(self: &Arc<Self>) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        for (index, client) in self.clients.iter().cloned().enumerate() {
            tasks.spawn(self.clone().probe_donor(index));
            tasks.spawn(async move { client.run_probes().await });
        }
        tasks
    }

    async fn probe_donor(self: Arc<Self>, donor_index: usize) {
        let mut last_use_time = Instant::now();
        loop {
            let state = self.states.lock()[donor_index];
            if state.outstanding_count > 0 {
                last_use_time = Instant::now();
            }
            let is_due = !state.is_responsive || last_use_time.elapsed() >= IDLE_PROBE_INTERVAL;
            if is_due && !state.is_dead() {
                last_use_time = Instant::now();
                let is_answered = self.clients[donor_index].send_ping().await.is_ok();
                self.update_state(donor_index, |state| state.record_ping(is_answered));
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    /// A paused pool grants no permit.
    pub fn set_paused(&self, is_paused: bool) {
        if self.is_paused.swap(is_paused, Ordering::Relaxed) != is_paused {
            self.state_changed.notify_waiters();
        }
    }

    pub async fn wait_until_resumed(&self) {
        loop {
            let state_changed = self.state_changed.notified();
            if !self.is_paused.load(Ordering::Relaxed) {
                return;
            }
            state_changed.await;
        }
    }

    /// Returns whether the download may be waiting for a donor that has failed.
    pub fn is_stalled(&self) -> bool {
        let states = self.states.lock();
        (self.clients.iter().zip(states.iter())).any(|(client, state)| {
            let has_failed = client.leased_snapshot.is_some() && !state.is_responsive;
            !state.is_dead() && (has_failed || client.path.is_stalled())
        })
    }

    /// Waits for the least loaded of `donor_indexes` to accept a request, or returns `None` if all
    /// of them are dead.
    pub async fn acquire_permit(&self, donor_indexes: &[usize]) -> Option<RequestPermit<'_>> {
        loop {
            let state_changed = self.state_changed.notified();
            {
                let mut states = self.states.lock();
                if donor_indexes.iter().all(|&index| states[index].is_dead()) {
                    return None;
                }
                let is_paused = self.is_paused.load(Ordering::Relaxed);
                let available = donor_indexes
                    .iter()
                    .copied()
                    .filter(|&index| !is_paused && states[index].has_capacity());
                if let Some(donor_index) =
                    available.min_by_key(|&index| states[index].outstanding_count)
                {
                    states[donor_index].outstanding_count += 1;
                    return Some(RequestPermit {
                        pool: self,
                        donor_index,
                    });
                }
            }
            state_changed.await;
        }
    }

    /// A replica counts as healthy if it responds and has offered a snapshot.
    pub fn get_priority(&self) -> Priority {
        let states = self.states.lock();
        let healthy_donors = (self.clients.iter().zip(states.iter()))
            .filter(|(client, state)| client.leased_snapshot.is_some() && state.failure_count == 0);
        match healthy_donors.count() {
            1 => Priority::Urgent,
            _ => Priority::Normal,
        }
    }

    async fn wait_for_failure(&self, donor_index: usize) -> TransportError {
        loop {
            let state_changed = self.state_changed.notified();
            if !self.states.lock()[donor_index].is_responsive {
                return TransportError::Unreachable("an earlier request failed".to_owned());
            }
            state_changed.await;
        }
    }

    fn update_state(&self, donor_index: usize, update: impl FnOnce(&mut DonorState)) {
        update(&mut self.states.lock()[donor_index]);
        self.state_changed.notify_waiters();
    }
}

/// Permission to send one block request to one donor.
pub(crate) struct RequestPermit<'a> {
    pool: &'a DonorPool,
    pub donor_index: usize,
}

impl RequestPermit<'_> {
    pub async fn read_block(
        self,
        file: FileRef,
        block_index: u64,
        memory: &BlockMemory,
    ) -> Result<Option<Block>, TransportError> {
        let start = Instant::now();
        let client = &self.pool.clients[self.donor_index];
        let priority = self.pool.get_priority();
        let result = tokio::select! {
            biased;
            result = read_paced_block(client, file, block_index, priority, memory) => result,
            // Otherwise the blocks that wait for the window would time out one after another.
            error = self.pool.wait_for_failure(self.donor_index) => Err(error),
        };
        self.pool
            .update_state(self.donor_index, |state| match &result {
                Ok(Some(_)) => state.record_block(start.elapsed()),
                Ok(None) => {}
                Err(_) => state.record_failure(),
            });
        result
    }
}

impl Drop for RequestPermit<'_> {
    fn drop(&mut self) {
        self.pool
            .update_state(self.donor_index, |state| state.outstanding_count -= 1);
    }
}
