//! A table's bookkeeping. What searches need from it is published, so that they never take its lock.
//!
//! The lock is held by low-priority threads, which the scheduler may suspend for a long time.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use arc_swap::{ArcSwap, Guard};
use hashbrown::HashSet;
use parking_lot::{Mutex, MutexGuard};

use crate::calibration::Calibrations;
use crate::coverage::{UncheckedRows, UncoveredRows};
use crate::graph::{EntryPoints, GraphState};
use crate::in_place::InPlaceView;
use crate::norm_range::NormRange;
use crate::pin::Pin;
use crate::slot_set::SlotSet;

/// A sweep starts when one slot in this many is dead.
pub(crate) const SLOTS_PER_DEAD_SLOT: usize = 40;
/// A longer link queue takes precedence over a calibration that can wait.
const MAX_TIMELY_QUEUE_LENGTH: usize = 128;

/// Which slots of a table have int8 records. It only advances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum RecordCoverage {
    /// Only the cells have codes.
    None,
    /// New rows get a record, and maintenance encodes the others. Nothing reads them yet.
    Partial,
    #[default]
    All,
}

#[derive(Default)]
pub(crate) struct TableState {
    /// Whether the table's cells have every searchable row. Otherwise `records` is `All`.
    pub has_complete_cells: bool,
    /// Whether the quantizer's center may stem from purged rows, so that a migration is due.
    pub has_outdated_center: bool,
    /// It is `All` if `has_graph` is set.
    pub records: RecordCoverage,
    /// Set from a load until the table holds all its records and edge lists.
    pub in_place_view: Option<Arc<InPlaceView>>,
    pub slot_count: u32,
    pub free_slots: Vec<u32>,
    /// Slots that a load found free. They count as deleted until a sweep has checked the edges.
    pub loaded_free_slots: Vec<u32>,
    /// Slots that received a row since the last save.
    pub filled_slots: SlotSet,
    /// Removed rows that the next sweep resolves to slots, which saves a map from row to slot.
    pub removed_rows: HashSet<u64>,
    /// Dead slots that are not counted in `removed_rows`: being swept, or found dead by a load.
    pub deleted_count: usize,
    pub pin: Pin,
    /// Held by captures, which live for seconds but add no edges, so a repair need not wait for them.
    pub capture_pin: Pin,
    pub append_count: u64,
    /// Consecutive appends during which sweeps were behind. Only such appends enlarge the table
    /// needlessly, so a large deletion by itself does not slow writers.
    pub overdue_append_count: usize,
    /// Set while the table gets no graph because a sample of its rows had different norms.
    pub has_varied_norms: bool,
    pub has_graph: bool,
    pub link_queue: VecDeque<u32>,
    /// Taken from `link_queue` by a thread that has not finished linking them.
    pub linking_slots: Vec<u32>,
    pub uncovered: UncoveredRows,
    pub unchecked: UncheckedRows,
    /// The norms of the linked rows. Empty unless the metric is `Dot`.
    pub norms: NormRange,
    /// Likewise for the rows that were linked since the last calibration started.
    pub recent_norms: NormRange,
    pub entry_points: Arc<EntryPoints>,
    /// Nodes added to or deleted from the graph so far. It measures the age of a calibration.
    pub change_count: u64,
    /// `change_count` at the start of the last reachability check.
    pub checked_change_count: u64,
    pub calibrations: Arc<Calibrations>,
    /// Set from when a bulk load makes a calibration due until a full one finishes.
    pub has_uncalibrated_load: bool,
    /// Set from when a repeated calibration runs despite a link backlog until that backlog ends.
    pub has_delayed_linking: bool,
}

impl TableState {
    pub fn get_dead_count(&self) -> usize {
        self.removed_rows.len() + self.deleted_count
    }

    pub fn get_live_count(&self) -> usize {
        (self.slot_count as usize).saturating_sub(self.free_slots.len() + self.get_dead_count())
    }

    /// Returns the fraction of the occupied slots whose rows are live. It is positive.
    pub fn get_live_share(&self) -> f32 {
        let live_count = self.get_live_count().max(1);
        live_count as f32 / (live_count + self.get_dead_count()) as f32
    }

    /// Returns the number of dead slots beyond those of one running and one due sweep.
    pub fn count_overdue_slots(&self) -> usize {
        let expected_count = 2 * self.slot_count as usize / SLOTS_PER_DEAD_SLOT;
        self.get_dead_count().saturating_sub(expected_count)
    }

    pub fn get_unlinked_count(&self) -> usize {
        self.link_queue.len() + self.linking_slots.len()
    }

    /// Returns whether searches may do without the graph until a calibration ends.
    pub fn is_calibration_awaited(&self) -> bool {
        self.is_graph_usable()
            && (self.has_uncalibrated_load || self.calibrations.is_overdue(self.change_count))
    }

    /// Returns the number of rows to which the graph is not known to lead.
    pub fn count_uncovered_rows(&self) -> usize {
        self.get_unlinked_count() + self.uncovered.count_rows()
    }

    pub fn has_link_backlog(&self) -> bool {
        self.link_queue.len() > MAX_TIMELY_QUEUE_LENGTH
    }

    /// Returns the approximate number of live nodes in the graph.
    pub fn get_node_count(&self) -> usize {
        self.get_live_count()
            .saturating_sub(self.get_unlinked_count())
    }

    /// Returns whether all threads calibrate the graph, without pauses.
    pub fn is_calibration_urgent(&self) -> bool {
        self.has_uncalibrated_load || self.calibrations.is_obsolete(self.change_count)
    }

    /// Returns whether enough rows are linked for a graph search to beat a contiguous scan.
    pub fn is_graph_usable(&self) -> bool {
        self.has_graph && self.get_unlinked_count() < self.slot_count as usize / 2
    }

    /// Returns whether the graph was loaded from an earlier release, and awaits a check.
    pub fn is_graph_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    /// Without cells, a scan for each query of a table with varied norms would break the latency limit.
    fn is_graph_searchable(&self) -> bool {
        self.is_graph_usable()
            && !self.is_graph_unchecked()
            && (self.norms.has_equal_norms() || !self.has_complete_cells)
    }
}

/// The fields of a [`TableState`] that rarely change. Holding it is holding a [`Pin`].
#[derive(Default)]
pub(crate) struct SearchState {
    pin: Pin,
    pub in_place_view: Option<Arc<InPlaceView>>,
    pub calibrations: Arc<Calibrations>,
    pub is_graph_usable: bool,
    pub has_complete_cells: bool,
    pub has_graph: bool,
    pub has_varied_norms: bool,
    /// A table with cells then has no usable graph.
    pub has_varied_linked_norms: bool,
}

impl SearchState {
    fn new(state: &TableState) -> Self {
        Self {
            pin: state.pin.clone(),
            in_place_view: state.in_place_view.clone(),
            calibrations: state.calibrations.clone(),
            is_graph_usable: state.is_graph_searchable(),
            has_complete_cells: state.has_complete_cells,
            has_graph: state.has_graph,
            has_varied_norms: state.has_varied_norms,
            has_varied_linked_norms: !state.norms.has_equal_norms(),
        }
    }

    fn is_current(&self, state: &TableState) -> bool {
        let get_address = |view: &Option<_>| view.as_ref().map(Arc::as_ptr);
        self.pin.is_same(&state.pin)
            && get_address(&self.in_place_view) == get_address(&state.in_place_view)
            && Arc::ptr_eq(&self.calibrations, &state.calibrations)
            && self.is_graph_usable == state.is_graph_searchable()
            && self.has_complete_cells == state.has_complete_cells
            && self.has_graph == state.has_graph
            && self.has_varied_norms == state.has_varied_norms
            && self.has_varied_linked_norms != state.norms.has_equal_norms()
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
    graph_state: ArcSwap<GraphState>,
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

    pub fn pin_graph_state(&self) -> Guard<Arc<GraphState>> {
        self.graph_state.load()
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
        let graph = self.graph_state.load();
        if !graph.pin.is_same(&state.pin) || !Arc::ptr_eq(&graph.entry_points, &state.entry_points)
        {
            let (pin, entry_points) = (state.pin.clone(), state.entry_points.clone());
            self.graph_state
                .store(GraphState { pin, entry_points }.into());
        }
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
