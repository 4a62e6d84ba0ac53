//! Encodes the sections of a table while it changes.
//!
//! | Section | Payload |
//! |---|---|
//! | Graph base | slot count, a state byte per slot, a u64 row per slot, then edge lists if any |
//! | Graph delta | a list of (offset, state, row), then an [`EdgeDelta`] |
//! | Codes base | a record per slot |
//! | Codes delta | a u32 offset per filled slot, then a record for each |
//!
//! The states are copied first and define the contents: a slot that is linked in the copy has all
//! its edges by then. Lists are read later and may also lead to newer slots, which a load finds
//! unlinked or free. Searches and sweeps handle such edges like those of a row that is being linked.
//!
//! A record approximates its vector, so that of a deleted row is never saved. Its slot stays in the
//! graph until a sweep, and gets the record of a neighbor, which guides a search almost as well.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytemuck::cast_slice;
use raftvec_mutation::Mutation;

use super::extension::TableExtension;
use super::{BlockId, Content, TableHeader};
use crate::graph::{BYTES_PER_WORD, EdgeDelta, MAX_DEGREE};
use crate::kernels::iter_set_bits;
use crate::parse::append_value;
use crate::slot_set::SlotSet;
use crate::slots::SlotState;
use crate::table::Table;
use crate::table_state::RecordCoverage;

/// Approximate size of a slot's state and row in a section.
const BYTES_PER_STATE: usize = 9;

/// The change records that a save has taken from a table.
pub(super) struct TakenChanges {
    table: Weak<Table>,
    filled_slots: SlotSet,
    /// Slots, each with the mask of the changed words of its edge list.
    lists: Vec<(u32, u32)>,
}

impl TakenChanges {
    /// Makes the next save write these changes again.
    pub fn return_to_table(self) {
        if let Some(table) = self.table.upgrade() {
            table
                .state
                .lock()
                .filled_slots
                .insert_all(&self.filled_slots);
            for (slot, mask) in self.lists {
                table.adjacency.lock_list(slot).mark_changed(mask);
            }
        }
    }
}

pub(super) struct TableEncoder<'a> {
    table: &'a Table,
    pub has_records: bool,
    has_graph: bool,
    /// The states in the previous save. Empty if that does not have the table.
    saved_states: &'a [SlotState],
    is_deleted_row: &'a dyn Fn(u64) -> bool,
    first_live_slot: OnceCell<Option<u32>>,
    pub states: Vec<SlotState>,
    pub changes: TakenChanges,
}

impl<'a> TableEncoder<'a> {
    pub fn new(
        table: &'a Arc<Table>,
        saved_states: &'a [SlotState],
        is_deleted_row: &'a dyn Fn(u64) -> bool,
    ) -> Self {
        while table.copy_loaded_block() {}
        let slot_count = table.state.lock().slot_count;
        let mut states = table.slots.copy_states(slot_count);
        // Read after the states, so that they cover every slot that is filled or linked in the copy.
        let mut state = table.state.lock();
        let (has_records, has_graph) = (state.records == RecordCoverage::All, state.has_graph);
        let newer_slots = (slot_count..state.slot_count).collect();
        let filled_slots = std::mem::replace(&mut state.filled_slots, newer_slots);
        drop(state);
        if raftvec_mutation::is_enabled(Mutation::WrongIndexPosition) && has_graph {
            let unlinked = states
                .iter_mut()
                .filter(|state| **state == SlotState::Unlinked);
            unlinked.for_each(|state| *state = SlotState::Linked);
        }
        Self {
            table,
            has_records,
            has_graph,
            saved_states,
            is_deleted_row,
            first_live_slot: OnceCell::new(),
            states,
            changes: TakenChanges {
                table: Arc::downgrade(table),
                filled_slots,
                lists: Vec::new(),
            },
        }
    }

    pub fn list_blocks(&self, content: Content) -> impl Iterator<Item = BlockId> + use<> {
        let is_saved = content == Content::Graph || self.has_records;
        self.table
            .context
            .file_sizes
            .list_blocks(
                self.table.id,
                u32::from(is_saved) * self.states.len() as u32,
            )
            .inspect(|_| raftvec_priority::yield_if_due())
    }

    fn get_slots(&self, block: BlockId) -> Range<u32> {
        self.table
            .context
            .file_sizes
            .get_block_slots(block, self.states.len() as u32)
    }

    /// Returns the slots whose state or row differs from the previous save.
    fn iter_changed_slots(&self, slots: Range<u32>) -> impl Iterator<Item = u32> {
        slots.filter(|&slot| {
            self.states.get(slot as usize) != self.saved_states.get(slot as usize)
                || self.changes.filled_slots.contains(slot)
        })
    }

    fn iter_filled_slots(&self, slots: Range<u32>) -> impl Iterator<Item = u32> {
        slots.filter(|&slot| self.changes.filled_slots.contains(slot))
    }

    /// Returns the approximate size of a delta section, which is 0 only if nothing changed, or `None`
    /// if a base section is less than twice as large.
    pub fn estimate_delta_bytes(&self, content: Content, block: BlockId) -> Option<usize> {
        let slots = self.get_slots(block);
        let (changed_count, slot_bytes) = match content {
            Content::Graph => (
                self.iter_changed_slots(slots.clone()).count(),
                BYTES_PER_STATE,
            ),
            Content::Codes => (
                self.iter_filled_slots(slots.clone()).count(),
                self.table.slots.records.get_bytes_per_slot(),
            ),
        };
        let (mut delta_bytes, mut base_bytes) =
            (changed_count * slot_bytes, slots.len() * slot_bytes);
        if content == Content::Graph && self.has_graph {
            base_bytes += slots.len() * size_of::<[u32; MAX_DEGREE]>();
            let word_counts = slots.map(|slot| self.table.adjacency.count_changed_words(slot));
            delta_bytes += BYTES_PER_WORD * word_counts.sum::<usize>();
        }
        (delta_bytes <= base_bytes / 2).then_some(delta_bytes)
    }

    pub fn encode_base(&mut self, content: Content, block: BlockId, payload: &mut Vec<u8>) {
        let slots = self.get_slots(block);
        match content {
            Content::Graph => self.encode_graph_base(slots, payload),
            Content::Codes => slots.for_each(|slot| self.append_record(slot, payload)),
        }
    }

    pub fn encode_delta(&mut self, content: Content, block: BlockId, payload: &mut Vec<u8>) {
        let slots = self.get_slots(block);
        match content {
            Content::Graph => self.encode_graph_delta(slots, payload),
            Content::Codes => {
                for slot in self.iter_filled_slots(slots.clone()) {
                    payload.extend((slot - slots.start).to_le_bytes());
                }
                for slot in self.iter_filled_slots(slots) {
                    self.append_record(slot, payload);
                }
            }
        }
    }

    fn encode_graph_base(&mut self, slots: Range<u32>, payload: &mut Vec<u8>) {
        append_value(payload, &(slots.len() as u32));
        payload.extend_from_slice(cast_slice(
            &self.states[slots.start as usize..slots.end as usize],
        ));
        for slot in slots.clone() {
            payload.extend(self.table.slots.get_row(slot).to_le_bytes());
        }
        if self.has_graph {
            for slot in slots {
                payload.extend_from_slice(cast_slice(&self.take_list(slot).0));
            }
        }
    }

    fn encode_graph_delta(&mut self, slots: Range<u32>, payload: &mut Vec<u8>) {
        let entries = self.iter_changed_slots(slots.clone()).map(|slot| {
            (
                slot - slots.start,
                self.states[slot as usize] as u8,
                self.table.slots.get_row(slot),
            )
        });
        append_value(payload, &Vec::from_iter(entries));
        let mut delta = EdgeDelta::default();
        for (offset, slot) in (0..).zip(slots) {
            if self.has_graph && self.table.adjacency.count_changed_words(slot) > 0 {
                let (words, mask) = self.take_list(slot);
                for index in iter_set_bits(mask) {
                    delta.add_word((offset * MAX_DEGREE + index) as u32, words[index]);
                }
            }
        }
        delta.append_to(payload);
    }

    /// Returns the words of an edge list, and the mask of those that changed since the last call.
    fn take_list(&mut self, slot: u32) -> ([u32; MAX_DEGREE], u32) {
        let (words, mask) = self.table.adjacency.lock_list(slot).take_changes();
        if mask != 0 {
            self.changes.lists.push((slot, mask));
        }
        (words, mask)
    }

    fn append_record(&self, slot: u32, payload: &mut Vec<u8>) {
        // The capture's pin keeps an append from reusing a searchable slot, and the lock any other.
        let guard = (!self.states[slot as usize].is_searchable()).then(|| self.table.state.lock());
        let slots = &self.table.slots;
        if !(self.is_deleted_row)(slots.get_row(slot)) {
            return payload.extend_from_slice(cast_slice(slots.get_record(slot).0));
        }
        drop(guard);
        match self.find_substitute_slot(slot) {
            Some(slot) => payload.extend_from_slice(cast_slice(slots.get_record(slot).0)),
            None => payload.resize(payload.len() + slots.records.get_bytes_per_slot(), 0),
        }
    }

    /// Returns a live neighbor of `slot`, or else any live slot.
    fn find_substitute_slot(&self, slot: u32) -> Option<u32> {
        let is_live = |&slot: &u32| {
            let state = self.states.get(slot as usize);
            state.is_some_and(|state| state.is_searchable())
                && !(self.is_deleted_row)(self.table.slots.get_row(slot))
        };
        let edges = self
            .has_graph
            .then(|| self.table.adjacency.iter_edges(slot));
        let mut neighbors = edges.into_iter().flatten().map(|edge| edge.get_target());
        neighbors.find(is_live).or_else(|| {
            let find_first = || (0..self.states.len() as u32).find(is_live);
            *self.first_live_slot.get_or_init(find_first)
        })
    }

    /// Must follow the encoding of the sections, so that `slot_count` covers every edge in them.
    pub fn create_header(&self, tenant: u32) -> (TableHeader, Option<TableExtension>) {
        let is_graph_node = |slot: &u32| {
            self.has_records
                && matches!(
                    self.states.get(*slot as usize),
                    Some(SlotState::Linked | SlotState::Deleted)
                )
        };
        let state = self.table.state.lock();
        let header = TableHeader {
            tenant,
            table_id: self.table.id,
            center: self.table.quantizer.get_center().to_vec(),
            saved_slot_count: self.states.len() as u32,
            slot_count: state.slot_count,
            // A table may have got both since `new`.
            has_graph: self.has_records && state.has_graph,
            entry_points: state
                .entry_points
                .get_slots()
                .iter()
                .copied()
                .filter(is_graph_node)
                .collect(),
            change_count: state.change_count,
            checked_change_count: state.checked_change_count,
            calibrations: (*state.calibrations).clone(),
        };
        (header, TableExtension::new(&state))
    }
}
