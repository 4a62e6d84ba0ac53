//! A tenant's rows in slots, with the structures that find them: cells, int8 records and a graph.
//!
//! A table only ever gains those. It loses its records and its graph by a migration to a new table.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwapOption;
use parking_lot::RwLock;
use raftvec_priority::{PageFaultPermit, yield_if_due};
use rand::prelude::*;

use crate::audit::{Audit, AuditQueue};
use crate::bulk::{BulkLinker, LinkedTable};
use crate::cells::{CellIndex, Placement};
use crate::context::Context;
use crate::graph::{Adjacency, Graph};
use crate::graph_economy::GraphEconomy;
use crate::in_place::InPlaceView;
use crate::pin::Pin;
use crate::quantizer::Quantizer;
use crate::recent_searches::RecentSearches;
use crate::record::Record;
use crate::regions::RegionDetection;
use crate::reuse_log::ReuseLog;
use crate::row_source::{RowSource, read_vector};
use crate::slots::{SlotState, Slots};
use crate::table_state::{RecordCoverage, SharedState, TableState};
use crate::unlinked_set::UnlinkedSet;
use crate::workload::Workload;

const MAX_SAMPLE_ATTEMPT_COUNT: usize = 64;
/// Every search scans the deferred rows, so with this backlog appends route their rows in any case.
const MAX_DEFERRED_ROW_COUNT: usize = 16_384;
/// Routing this many rows takes under a millisecond.
const ROWS_PER_CELL_APPEND: usize = 32;
/// Adding this many rows to cells costs about as much as linking one.
pub(crate) const CELL_APPENDS_PER_LINK: u64 = 10;

/// Row numbers with their original vectors.
pub(crate) type NewRows<'a> = [(u64, &'a [f32])];

pub(crate) struct Original {
    pub slot: u32,
    pub row: u64,
    pub vector: Vec<f32>,
}

/// Rows that have their slots, and have yet to enter the table's cells.
#[must_use]
pub(crate) struct PendingCellRows<'a> {
    cells: Option<&'a CellIndex>,
    rows: Vec<(u32, &'a [f32])>,
    /// A sweep must not remove the slots from the cells before they are there.
    _pin: Pin,
}

impl PendingCellRows<'_> {
    /// It computes distances, so the caller holds no lock.
    pub fn append_to_cells(self, placement: Placement) {
        if let Some(cells) = self.cells {
            let placement = match cells.get_statistics().backlog_count {
                ..MAX_DEFERRED_ROW_COUNT => placement,
                _ => Placement::Nearest,
            };
            cells.append_rows(&self.rows, placement);
        }
    }
}

pub(crate) struct Table {
    /// Unique within the index, and kept by a save and a load.
    pub id: u64,
    pub context: Arc<Context>,
    pub quantizer: Quantizer,
    pub slots: Slots,
    /// Set while `state` is locked. From then on, appended rows enter it.
    pub cells: OnceLock<CellIndex>,
    /// Reserved only if `has_graph` is set.
    pub adjacency: Adjacency,
    pub bulk_linker: BulkLinker,
    /// Never held while a distance is computed.
    pub state: SharedState,
    /// The slots in the state's `link_queue`, `linking_slots` and `uncovered`.
    pub unlinked: UnlinkedSet,
    pub reuse_log: RwLock<ReuseLog>,
    pub workload: Workload,
    pub audit: Audit,
    pub deferred_audits: AuditQueue,
    pub recent_searches: RecentSearches,
    pub region_detection: ArcSwapOption<RegionDetection>,
    pub graph_economy: GraphEconomy,
}

impl Table {
    /// Creates a table as release 0.3.0 has it: with records, without cells.
    pub fn new(context: Arc<Context>, center: Vec<f32>) -> Self {
        let quantizer = Quantizer::new(context.config, center);
        Self {
            id: context.next_table_id.fetch_add(1, Ordering::Relaxed),
            context,
            slots: Slots::new(quantizer.get_record_word_count()),
            cells: OnceLock::new(),
            quantizer,
            adjacency: Adjacency::new(),
            bulk_linker: BulkLinker::default(),
            state: SharedState::new(),
            unlinked: UnlinkedSet::new(),
            reuse_log: RwLock::default(),
            workload: Workload::default(),
            audit: Audit::default(),
            deferred_audits: AuditQueue::default(),
            recent_searches: RecentSearches::default(),
            region_detection: ArcSwapOption::empty(),
            graph_economy: GraphEconomy::default(),
        }
    }

    /// `cells` has all searchable rows of the table.
    pub fn with_cells(
        context: Arc<Context>,
        center: Vec<f32>,
        cells: CellIndex,
        records: RecordCoverage,
    ) -> Self {
        let table = Self {
            cells: cells.into(),
            ..Self::new(context, center)
        };
        let mut state = table.state.lock();
        (state.has_complete_cells, state.records) = (true, records);
        drop(state);
        table
    }

    pub fn append_rows(&self, rows: &NewRows) {
        (self.fill_slots(rows, self.encode_records(rows))).append_to_cells(Placement::Nearest);
    }

    /// Returns the words of each row's record, or nothing if the table has no records.
    pub fn encode_records(&self, rows: &NewRows) -> Vec<Vec<u32>> {
        if self.state.lock().records == RecordCoverage::None {
            return Vec::new();
        }
        Vec::from_iter((rows.iter()).map(|(_, vector)| self.quantizer.encode_row(vector)))
    }

    /// `records` is the result of `encode_records` for `rows`.
    pub fn fill_slots<'a>(
        &'a self,
        rows: &NewRows<'a>,
        records: Vec<Vec<u32>>,
    ) -> PendingCellRows<'a> {
        let (mut state, mut records) = (self.state.lock(), records.into_iter());
        let (cells, old_count) = (self.cells.get(), state.append_count);
        let rows = Vec::from_iter(rows.iter().map(|&(row, vector)| {
            // The table may have started to get records since `encode_records`.
            let words = (state.records != RecordCoverage::None)
                .then(|| (records.next()).unwrap_or_else(|| self.quantizer.encode_row(vector)));
            let record = words.as_deref().map(Record);
            (self.fill_slot(&mut state, row, record), vector)
        }));
        if cells.is_some() {
            let [old, new] = [old_count, state.append_count].map(|n| n / CELL_APPENDS_PER_LINK);
            (self.context.link_count).fetch_add(new - old, Ordering::Relaxed);
        }
        let _pin = state.pin.clone();
        PendingCellRows { cells, rows, _pin }
    }

    fn fill_slot(&self, state: &mut TableState, row: u64, record: Option<Record>) -> u32 {
        let free_slot = state.free_slots.pop();
        let slot = free_slot.unwrap_or_else(|| self.add_slot(state));
        if let Some(record) = record {
            self.slots.store_record(slot, record);
        }
        self.slots.fill_slot(slot, row);
        if free_slot.is_some() {
            self.reuse_log.write().record_reuse(slot, state.slot_count);
        }
        state.filled_slots.insert(slot);
        state.append_count += 1;
        state.overdue_append_count = match state.count_overdue_slots() {
            0 => 0,
            _ => state.overdue_append_count + 1,
        };
        if state.has_graph {
            state.link_queue.push_back(slot);
            self.unlinked.insert(slot);
        } else if state.records == RecordCoverage::All
            && state.get_live_count() >= self.context.cost_model.get_graph_threshold()
        {
            self.enable_graph(state);
        }
        slot
    }

    fn add_slot(&self, state: &mut TableState) -> u32 {
        state.slot_count += 1;
        self.slots.reserve(state.slot_count);
        if state.records != RecordCoverage::None {
            self.slots.reserve_records(state.slot_count);
        }
        if state.has_graph {
            self.adjacency.reserve(state.slot_count);
        }
        state.slot_count - 1
    }

    /// Queues every unlinked slot for linking.
    pub fn enable_graph(&self, state: &mut TableState) {
        self.adjacency.reserve(state.slot_count);
        state.has_graph = true;
        state.link_queue = (0..state.slot_count)
            .filter(|&slot| self.slots.get_state(slot) == SlotState::Unlinked)
            .inspect(|&slot| self.unlinked.insert(slot))
            .collect();
    }

    /// For maintenance, which starts once the table has no `in_place_view`.
    pub fn pin_graph(&self) -> Graph<'_> {
        self.pin_loaded_graph(None)
    }

    /// `view` is a recent `in_place_view` of the table.
    pub fn pin_loaded_graph<'a>(&'a self, view: Option<&'a InPlaceView>) -> Graph<'a> {
        Graph {
            slots: view.map_or(&self.slots, |view| &view.slots),
            adjacency: view.map_or(&self.adjacency, |view| &view.adjacency),
            state: self.state.pin_graph_state(),
        }
    }

    /// Returns the argument for the methods of `bulk_linker`.
    pub fn as_linked_table(&self) -> LinkedTable<'_> {
        LinkedTable {
            slots: &self.slots,
            state: &self.state,
            idle_timeout: self.context.bulk_idle_timeout,
        }
    }

    /// Copies one block from the loaded files, and releases them after the last. Returns false if the
    /// table holds all its blocks. Several threads may call it at once.
    pub fn copy_loaded_block(&self) -> bool {
        if self.state.lock().in_place_view.is_none() {
            return false;
        }
        yield_if_due();
        let _permit = PageFaultPermit::acquire();
        // A thread that waited with a view would keep that view's files in memory.
        let Some(view) = self.state.lock().in_place_view.clone() else {
            return false;
        };
        if !view.run_next_task() {
            let successor = view.finish_phase();
            let current = &mut self.state.lock().in_place_view;
            // Another thread may have replaced it.
            if current
                .as_ref()
                .is_some_and(|current| Arc::ptr_eq(current, &view))
            {
                *current = successor;
            }
        }
        true
    }

    /// Returns the rows that make searches dearer until maintenance has run: those in full or replaced
    /// cells, or without cells the unlinked ones.
    pub fn count_backlog(&self, state: &TableState) -> usize {
        match self.cells.get().filter(|_| state.has_complete_cells) {
            Some(cells) => cells.get_statistics().backlog_count,
            None => state.get_unlinked_count(),
        }
    }

    /// Returns the rows of a table with cells that wait for its graph, or for that graph's calibration.
    pub fn count_graph_backlog(&self, state: &TableState) -> usize {
        let live_count = state.get_live_count();
        let is_graph_due = state.records == RecordCoverage::Partial
            || (self.context.graph_sizes.requires_graph(live_count) && !state.has_varied_norms);
        match state.has_graph {
            _ if !state.has_complete_cells => 0,
            true if state.is_calibration_awaited() => live_count,
            true => state.get_unlinked_count(),
            false => usize::from(is_graph_due) * live_count,
        }
    }

    /// Queries check this too, because the last writes may precede the time at which it becomes true.
    pub fn is_region_detection_due(&self) -> bool {
        let (state, counters) = (self.state.pin_search_state(), self.state.get_counters());
        state.has_complete_cells
            && state.is_graph_usable
            && (self.region_detection.load().as_ref()).is_none_or(|detection| {
                detection.is_outdated(counters, self.context.max_region_age)
            })
    }

    /// Returns whether the table lacks cells, and has a graph that a migration would take long to rebuild.
    pub fn needs_cells_in_place(&self) -> bool {
        let state = self.state.lock();
        self.context.uses_cells.load(Ordering::Relaxed)
            && !state.has_complete_cells
            && (self.cells.get().is_some()
                || self
                    .context
                    .graph_sizes
                    .allows_graph(state.get_live_count()))
    }

    /// Reads the rows of `slots` that are searchable and not removed. Adds those that `rows` lacks, which
    /// a later `RowSource` has unless they are removed by then, to `deferred_slots`.
    pub fn read_originals(
        &self,
        slots: &[u32],
        rows: &(impl RowSource + ?Sized),
        deferred_slots: &mut Vec<u32>,
    ) -> Vec<Original> {
        let state = self.state.lock();
        let searchable = (slots.iter()).filter(|&&slot| self.slots.get_state(slot).is_searchable());
        let pairs = searchable.map(|&slot| (self.slots.get_row(slot), slot));
        let mut unread: BTreeMap<u64, u32> =
            (pairs.filter(|(row, _)| !state.removed_rows.contains(row))).collect();
        drop(state);
        let mut originals = Vec::with_capacity(unread.len());
        let row_numbers = Vec::from_iter(unread.keys().copied());
        // An unreadable row is deferred too.
        _ = rows.read_vectors(&row_numbers, &mut |row, vector| {
            let vector = vector.to_vec();
            originals.extend(
                unread
                    .remove(&row)
                    .map(|slot| Original { slot, row, vector }),
            );
        });
        deferred_slots.extend(unread.into_values());
        originals
    }

    /// Appends the rows of `slots` that the table's cells lack. Returns their number, and the slots that
    /// `read_originals` has deferred.
    pub fn append_missing_cell_rows(
        &self,
        slots: &[u32],
        rows: &(impl RowSource + ?Sized),
        placement: Placement,
    ) -> (usize, Vec<u32>) {
        let cells = self.cells.get().expect("the table has cells");
        // A sweep must not remove the slots from the cells before they are there.
        let (_pin, mut deferred_slots) = (self.state.lock().pin.clone(), Vec::new());
        let slots = Vec::from_iter(
            slots
                .iter()
                .copied()
                .filter(|&slot| !cells.contains_slot(slot)),
        );
        let mut originals = self.read_originals(&slots, rows, &mut deferred_slots);
        // The append of a new row may have been running. It ends before the row is live.
        originals.retain(|original| !cells.contains_slot(original.slot));
        for originals in originals.chunks(ROWS_PER_CELL_APPEND) {
            yield_if_due();
            let new_rows = originals.iter().map(|row| (row.slot, &row.vector[..]));
            cells.append_rows(&Vec::from_iter(new_rows), placement);
        }
        (originals.len(), deferred_slots)
    }

    /// Returns a random live slot and its original vector, or `None` if they are too rare.
    pub fn sample_row(&self, rows: &impl RowSource, rng: &mut SmallRng) -> Option<(u32, Vec<f32>)> {
        let slot_count = self.state.lock().slot_count;
        (0..MAX_SAMPLE_ATTEMPT_COUNT).find_map(|_| {
            let slot = (0..slot_count).choose(rng)?;
            let is_searchable = self.slots.get_state(slot).is_searchable();
            let row =
                Some(self.slots.get_row(slot)).filter(|&row| is_searchable && rows.is_live(row))?;
            Some((slot, read_vector(rows, row)?))
        })
    }

    pub fn get_memory_bytes(&self) -> usize {
        let state = self.state.lock();
        let has_records = state.records != RecordCoverage::None;
        let slot_bytes = self.slots.get_bytes_per_slot()
            + usize::from(has_records) * self.slots.get_bytes_per_record()
            + usize::from(state.has_graph) * self.adjacency.get_bytes_per_slot();
        size_of::<Self>()
            + (self.cells.get()).map_or(0, |cells| cells.get_statistics().memory_bytes)
            + state.slot_count as usize * slot_bytes
            + (state.free_slots.capacity() + state.link_queue.capacity()) * size_of::<u32>()
            + state.removed_rows.allocation_size()
            + state.uncovered.get_memory_bytes()
            + self.workload.get_memory_bytes()
            + self.audit.get_memory_bytes()
            + self.recent_searches.get_memory_bytes()
            + (self.region_detection.load().as_ref()).map_or(0, |found| found.get_memory_bytes())
    }
}
