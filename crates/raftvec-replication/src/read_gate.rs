//! The state that decides whether the state machine may be read.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::group::{create_closed_tracker, wait_for_value};
use crate::node_watch::PeerWatch;

/// The staleness limit of a session read that does not set one.
pub const DEFAULT_MAX_STALENESS: Duration = Duration::from_secs(2);
/// A replica does not count as serving once such reads fail for lack of a read index.
const CONTACT_TIMEOUT: Duration = DEFAULT_MAX_STALENESS;

/// Delays `restore` and `reset` of the state machine, which could otherwise replace the state
/// between the consistency check and the read. It does not delay `apply`.
#[derive(Debug)]
pub struct ReadPermit {
    _token: TaskTrackerToken,
    /// If it exceeds the applied index, the state of the read's scope is that at this index too.
    pub read_index: u64,
}

/// Increases when the gate closes or cancels its reads. A check made in one epoch is void in the next.
pub(crate) type Epoch = u64;

#[derive(Clone, Copy, Default)]
struct GateState {
    epoch: Epoch,
    applied_index: u64,
    /// When the newest applied read index was requested. The gate is closed while it is absent.
    refreshed_at: Option<Instant>,
    /// Once it has passed, only [`ReadGate::open`] extends it. A deadline, unlike a flag, is also
    /// correct in the first moment after a pause of the process.
    contact_deadline: Option<Instant>,
    /// When a leader last confirmed a read index, applied or not.
    confirmed_at: Option<Instant>,
}

impl GateState {
    fn has_leader_contact(&self) -> bool {
        Some(Instant::now()) < self.contact_deadline
    }

    fn is_fresh(&self, max_staleness: Duration) -> bool {
        self.refreshed_at
            .is_some_and(|instant| instant.elapsed() < max_staleness)
    }
}

fn get_contact_deadline(source: &Option<PeerWatch>) -> Option<Instant> {
    Some(source.as_ref()?.get_contact_time() + CONTACT_TIMEOUT)
}

pub(crate) struct ReadGate {
    state: watch::Sender<GateState>,
    permits: TaskTracker,
    /// While the replica is quiescent, an answer of this node counts as contact with the leader.
    contact_source: Mutex<Option<PeerWatch>>,
}

impl ReadGate {
    pub fn new() -> Self {
        Self {
            state: watch::Sender::default(),
            permits: create_closed_tracker(),
            contact_source: Mutex::default(),
        }
    }

    pub fn is_open(&self) -> bool {
        self.get_open_epoch().is_some()
    }

    /// Returns whether the gate is open and the replica follows its leader.
    pub fn is_serving(&self) -> bool {
        let source = self.contact_source.lock();
        let state = self.state.borrow();
        let has_node_contact = Some(Instant::now()) < get_contact_deadline(&source);
        state.refreshed_at.is_some() && (state.has_leader_contact() || has_node_contact)
    }

    /// Returns whether the replica has caught up, and no leader has confirmed a read index recently.
    pub fn is_waiting_for_leader(&self) -> bool {
        let state = self.state.borrow();
        state.refreshed_at.is_some()
            && (state.confirmed_at).is_none_or(|time| time.elapsed() >= CONTACT_TIMEOUT)
    }

    /// The last answer of the previous source still counts.
    pub fn set_contact_source(&self, new_source: Option<PeerWatch>) {
        let mut source = self.contact_source.lock();
        self.state.send_if_modified(|state| {
            state.contact_deadline = state.contact_deadline.max(get_contact_deadline(&source));
            false
        });
        *source = new_source;
    }

    /// Records that a leader has confirmed a read index, which may not be applied yet.
    pub fn renew_contact(&self) {
        self.state.send_if_modified(|state| {
            let now = Instant::now();
            state.confirmed_at = Some(now);
            if state.has_leader_contact() {
                state.contact_deadline = Some(now + CONTACT_TIMEOUT);
            }
            false
        });
    }

    pub fn get_epoch(&self) -> Epoch {
        self.state.borrow().epoch
    }

    pub fn get_open_epoch(&self) -> Option<Epoch> {
        let state = self.state.borrow();
        state.refreshed_at.map(|_| state.epoch)
    }

    pub fn get_applied_index(&self) -> u64 {
        self.state.borrow().applied_index
    }

    /// Returns whether an applied read index was requested less than `max_staleness` ago.
    pub fn is_fresh(&self, max_staleness: Duration) -> bool {
        self.state.borrow().is_fresh(max_staleness)
    }

    /// Returns a valid permit if a session read at `index` need not wait.
    pub fn try_admit_read(&self, index: u64, max_staleness: Duration) -> Option<ReadPermit> {
        let permit = self.create_permit();
        let state = *self.state.borrow();
        (state.applied_index >= index && state.is_fresh(max_staleness)).then_some(permit)
    }

    pub fn set_applied_index(&self, applied_index: u64) {
        self.state
            .send_modify(|state| state.applied_index = applied_index);
    }

    /// Records that a read index, requested at `requested_at` during `epoch`, has been applied.
    pub fn open(&self, epoch: Epoch, requested_at: Instant) {
        self.state.send_if_modified(|state| {
            if state.epoch == epoch {
                state.refreshed_at = Some(requested_at);
                state.contact_deadline = Some(Instant::now() + CONTACT_TIMEOUT);
            }
            // No task waits for `refreshed_at`.
            false
        });
    }

    pub fn close(&self) {
        self.state.send_modify(|state| {
            state.epoch += 1;
            state.refreshed_at = None;
        });
    }

    /// Fails the reads that are waiting, and leaves the gate as it is.
    pub fn cancel_waiting_reads(&self) {
        self.state.send_modify(|state| state.epoch += 1);
    }

    /// Closes the gate and waits for the reads in progress.
    pub async fn drain_reads(&self) {
        self.close();
        self.permits.wait().await;
    }

    /// The permit is valid only if the gate is found open after this call.
    pub fn create_permit(&self) -> ReadPermit {
        ReadPermit {
            _token: self.permits.token(),
            read_index: 0,
        }
    }

    pub async fn wait_for_applied_index(&self, index: u64) {
        wait_for_value(&self.state, |state| state.applied_index >= index).await;
    }

    /// Returns the output of `operation`, or `None` if `epoch` ends first.
    pub async fn run_during_epoch<T>(
        &self,
        epoch: Epoch,
        operation: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            output = operation => Some(output),
            _ = wait_for_value(&self.state, |state| state.epoch != epoch) => None,
        }
    }
}
