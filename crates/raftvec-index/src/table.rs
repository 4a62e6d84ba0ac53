//! A tenant's encoded rows under one quantizer, with their graph and its bookkeeping.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::RwLock;
use raftvec_priority::{PageFaultPermit, yield_if_due};
use rand::prelude::*;

use crate::bulk::{BulkLinker, LinkedTable};
use crate::context::Context;
use crate::graph::{Adjacency, Graph};
use crate::in_place::InPlaceView;
use crate::quantizer::Quantizer;
use crate::record::Record;
use crate::reuse_log::ReuseLog;
use crate::row_source::{RowSource, read_vector};
use crate::slots::{SlotState, Slots};
use crate::table_state::{SharedState, TableState};
use crate::unlinked_set::UnlinkedSet;
use crate::workload::Workload;

const MAX_SAMPLE_ATTEMPT_COUNT: usize = 64;

pub(crate) struct Table {
    /// Unique within the index, and kept by a save and a load.
    pub id: u64,
    pub context: Arc<Context>,
    pub quantizer: Quantizer,
    pub slots: Slots,
    /// Reserved only if `has_graph` is set.
    pub adjacency: Adjacency,
    pub bulk_linker: BulkLinker,
    /// Never held while a distance is computed.
    pub state: SharedState,
    /// The slots in the state's `link_queue`, `linking_slots` and `uncovered`.
    pub unlinked: UnlinkedSet,
    pub reuse_log: RwLock<ReuseLog>,
    pub workload: Workload,
}

impl Table {
    pub fn new(context: Arc<Context>, center: Vec<f32>) -> Self {
        let quantizer = Quantizer::new(context.config, center);
        Self {
            id: context.next_table_id.fetch_add(1, Ordering::Relaxed),
            context,
            slots: Slots::new(quantizer.get_record_word_count()),
            quantizer,
            adjacency: Adjacency::new(),
            bulk_linker: BulkLinker::default(),
            state: SharedState::new(),
            unlinked: UnlinkedSet::new(),
            reuse_log: RwLock::default(),
            workload: Workload::default(),
        }
    }

    pub fn append_row(&self, row: u64, vector: &[f32]) {
        self.append_records(&self.encode_rows(&[(row, vector)]));
    }

    /// Returns each row with the words of its record.
    pub fn encode_rows(&self, rows: &[(u64, &[f32])]) -> Vec<(u64, Vec<u32>)> {
        let encode_row = |&(row, vector)| (row, self.quantizer.encode_row(vector));
        rows.iter().map(encode_row).collect()
    }

    pub fn append_records(&self, records: &[(u64, Vec<u32>)]) {
        let mut state = self.state.lock();
        for (row, words) in records {
            self.append_record(&mut state, *row, Record(words));
        }
    }

    fn append_record(&self, state: &mut TableState, row: u64, record: Record) {
        let free_slot = state.free_slots.pop();
        let slot = free_slot.unwrap_or_else(|| self.add_slot(state));
        self.slots.fill_slot(slot, row, record);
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
        } else if state.get_live_count() >= self.context.cost_model.get_graph_threshold() {
            self.enable_graph(state);
        }
    }

    fn add_slot(&self, state: &mut TableState) -> u32 {
        state.slot_count += 1;
        self.slots.reserve(state.slot_count);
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
        let edge_bytes = usize::from(state.has_graph) * self.adjacency.get_bytes_per_slot();
        size_of::<Self>()
            + state.slot_count as usize * (self.slots.get_bytes_per_slot() + edge_bytes)
            + (state.free_slots.capacity() + state.link_queue.capacity()) * size_of::<u32>()
            + state.removed_rows.allocation_size()
            + state.uncovered.get_memory_bytes()
            + state.isolated.get_memory_bytes()
            + self.workload.get_memory_bytes()
    }
}
