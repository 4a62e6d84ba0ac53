//! Publishes what searches need from a table's state, so that they never take its lock.
//!
//! The lock is held by low-priority threads, which the scheduler may suspend for a long time.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use arc_swap::{ArcSwap, Guard};
use parking_lot::{Mutex, MutexGuard};

use crate::calibration::Calibrations;
use crate::file::InPlaceView;
use crate::graph::EntryPoints;
use crate::pin::Pin;
use crate::table::TableState;

/// The fields of a [`TableState`] that rarely change. Holding it is holding a [`Pin`].
#[derive(Default)]
pub(crate) struct SearchState {
    pin: Pin,
    pub in_place_view: Option<Arc<InPlaceView>>,
    pub entry_points: Arc<EntryPoints>,
    pub calibrations: Arc<Calibrations>,
    pub is_graph_usable: bool,
}

impl SearchState {
    fn new(state: &TableState) -> Self {
        Self {
            pin: state.pin.clone(),
            in_place_view: state.in_place_view.clone(),
            entry_points: state.entry_points.clone(),
            calibrations: state.calibrations.clone(),
            is_graph_usable: state.is_graph_usable(),
        }
    }

    fn is_current(&self, state: &TableState) -> bool {
        let get_address = |view: &Option<_>| view.as_ref().map(Arc::as_ptr);
        self.pin.is_same(&state.pin)
            && get_address(&self.in_place_view) == get_address(&state.in_place_view)
            && Arc::ptr_eq(&self.entry_points, &state.entry_points)
            && Arc::ptr_eq(&self.calibrations, &state.calibrations)
            && self.is_graph_usable == state.is_graph_usable()
    }
}

/// The counters of a [`TableState`]. They may be from different moments.
#[derive(Clone, Copy)]
pub(crate) struct Counters {
    pub slot_count: u32,
    /// The number of slots that do not wait to be linked.
    pub linked_count: u32,
    /// See [`TableState::get_live_share`].
    pub live_share: f32,
    pub change_count: u64,
}

/// A [`TableState`] under a lock, and a copy for searches that is updated at each unlock.
#[derive(Default)]
pub(crate) struct SharedState {
    state: Mutex<TableState>,
    search_state: ArcSwap<SearchState>,
    slot_count: AtomicU32,
    linked_count: AtomicU32,
    live_share_bits: AtomicU32,
    change_count: AtomicU64,
}

impl SharedState {
    pub fn new() -> Self {
        let shared = Self::default();
        shared.publish_state(&shared.state.lock());
        shared
    }

    pub fn lock(&self) -> StateGuard<'_> {
        StateGuard {
            shared: self,
            state: self.state.lock(),
            is_changed: false,
        }
    }

    pub fn pin_search_state(&self) -> Guard<Arc<SearchState>> {
        self.search_state.load()
    }

    pub fn get_counters(&self) -> Counters {
        Counters {
            slot_count: self.slot_count.load(Ordering::Acquire),
            linked_count: self.linked_count.load(Ordering::Relaxed),
            live_share: f32::from_bits(self.live_share_bits.load(Ordering::Relaxed)),
            change_count: self.change_count.load(Ordering::Relaxed),
        }
    }

    fn publish_state(&self, state: &TableState) {
        let linked_count = state
            .slot_count
            .saturating_sub(state.get_unlinked_count() as u32);
        self.slot_count.store(state.slot_count, Ordering::Release);
        self.linked_count.store(linked_count, Ordering::Relaxed);
        self.live_share_bits
            .store(state.get_live_share().to_bits(), Ordering::Relaxed);
        self.change_count
            .store(state.change_count, Ordering::Relaxed);
        if !self.search_state.load().is_current(state) {
            self.search_state.store(SearchState::new(state).into());
        }
    }
}

pub(crate) struct StateGuard<'a> {
    shared: &'a SharedState,
    state: MutexGuard<'a, TableState>,
    is_changed: bool,
}

impl Deref for StateGuard<'_> {
    type Target = TableState;

    fn deref(&self) -> &TableState {
        &self.state
    }
}

impl DerefMut for StateGuard<'_> {
    fn deref_mut(&mut self) -> &mut TableState {
        self.is_changed = true;
        &mut self.state
    }
}

impl Drop for StateGuard<'_> {
    fn drop(&mut self) {
        if self.is_changed {
            self.shared.publish_state(&self.state);
        }
    }
}
