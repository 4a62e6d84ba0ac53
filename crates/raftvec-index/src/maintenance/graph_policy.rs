//! Decides whether a table with cells has a graph, and encodes its records before the linking starts.
//!
//! Replicas decide alone, because the recall does not depend on it.

use std::ops::Range;

use raftvec_resources::{Reservation, get_memory_budget};

use super::centering::CenterSample;
use super::{Progress, split_prefix};
use crate::memory_estimate::estimate_graph_bytes;
use crate::metric::Metric;
use crate::record::Record;
use crate::row_source::RowSource;
use crate::table::{Original, Table};
use crate::table_state::RecordCoverage;

const SLOTS_PER_STEP: u32 = 1024;
const SLOTS_PER_READ: usize = 64;
/// The norms are sampled again after one append for this many rows.
const ROWS_PER_NORM_CHECK_APPEND: u64 = 8;

#[derive(Default)]
pub(super) struct GraphPolicy {
    /// The table's `append_count` up to which the balance includes the linking.
    charged_append_count: Option<u64>,
    /// The table's `append_count` from which it may get a graph, despite `has_varied_norms`.
    next_norm_check_count: u64,
    /// The slots whose records may be missing.
    unencoded_slots: Range<u32>,
    deferred_slots: Vec<u32>,
    /// The memory that a build has yet to touch.
    record_reservation: Option<Reservation<'static>>,
    node_reservation: Option<Reservation<'static>>,
    /// Set while the graph has cost a whole build more than it has saved.
    pub should_drop_graph: bool,
}

impl GraphPolicy {
    pub fn run_step(&mut self, table: &Table, rows: &impl RowSource) -> Progress {
        let (state, context) = (table.state.lock(), &table.context);
        let (live_count, append_count) = (state.get_live_count(), state.append_count);
        let (records, unlinked_count) = (state.records, state.get_unlinked_count());
        if !state.has_complete_cells {
            return Progress::Idle;
        }
        drop(state);
        let charged_count = self.charged_append_count.replace(append_count);
        let link_count = charged_count.map_or(0, |count| append_count - count) as usize;
        let [link_cost, build_cost] =
            [link_count, live_count].map(|count| context.cost_model.estimate_link_cost(count));
        let is_large = context.graph_sizes.requires_graph(live_count);
        let charge = |min, max| table.graph_economy.charge_linking(link_cost, min, max);
        match records {
            RecordCoverage::Partial => self.encode_next_slots(table, rows),
            RecordCoverage::All => {
                self.node_reservation
                    .take_if(|_| unlinked_count <= live_count / 2);
                self.should_drop_graph =
                    charge(-build_cost, build_cost) == -build_cost && !is_large;
                match self.should_drop_graph {
                    true => Progress::Blocked,
                    false => Progress::Idle,
                }
            }
            RecordCoverage::None => {
                let is_repaid = charge(0, 2 * build_cost) >= build_cost
                    && context.graph_sizes.allows_graph(live_count);
                if (is_large || is_repaid) && append_count >= self.next_norm_check_count {
                    return self.start_build(table, rows, append_count);
                }
                Progress::Idle
            }
        }
    }

    fn start_build(&mut self, table: &Table, rows: &impl RowSource, append_count: u64) -> Progress {
        // Without the memory, the cells answer, and each later write or repaying query tries again.
        let Some([record_reservation, node_reservation]) = reserve_graph_memory(table) else {
            return Progress::Idle;
        };
        let Some(sample) = CenterSample::new(table, rows, append_count) else {
            return Progress::Blocked;
        };
        let has_varied_norms =
            table.context.config.metric == Metric::Dot && !sample.has_equal_norms(table);
        let mut state = table.state.lock();
        state.has_varied_norms = has_varied_norms;
        if has_varied_norms {
            let interval = state.get_live_count() as u64 / ROWS_PER_NORM_CHECK_APPEND;
            self.next_norm_check_count = append_count + interval.max(1);
            return Progress::Idle;
        }
        self.record_reservation = Some(record_reservation);
        self.node_reservation = Some(node_reservation);
        table.slots.reserve_records(state.slot_count);
        state.records = RecordCoverage::Partial;
        self.unencoded_slots = 0..state.slot_count;
        Progress::Advanced
    }

    fn encode_next_slots(&mut self, table: &Table, rows: &impl RowSource) -> Progress {
        let mut slots = Vec::from_iter(split_prefix(&mut self.unencoded_slots, SLOTS_PER_STEP));
        let is_retry = slots.is_empty();
        if is_retry {
            slots = std::mem::take(&mut self.deferred_slots);
        }
        // No slot gets another row between its read and its write.
        let _pin = table.state.lock().pin.clone();
        for slots in slots.chunks(SLOTS_PER_READ) {
            raftvec_priority::yield_if_due();
            let originals = table.read_originals(slots, rows, &mut self.deferred_slots);
            let encode =
                |original: &Original| (original.slot, table.quantizer.encode_row(&original.vector));
            let (records, _state) = (
                Vec::from_iter(originals.iter().map(encode)),
                table.state.lock(),
            );
            for (slot, words) in records {
                table.slots.store_record(slot, Record(&words));
            }
        }
        if !is_retry {
            return Progress::Advanced;
        } else if !self.deferred_slots.is_empty() {
            return Progress::Blocked;
        }
        let mut state = table.state.lock();
        state.records = RecordCoverage::All;
        table.enable_graph(&mut state);
        self.record_reservation = None;
        Progress::Finished
    }
}

fn reserve_graph_memory(table: &Table) -> Option<[Reservation<'static>; 2]> {
    let slot_count = table.state.lock().slot_count;
    let [record_bytes, node_bytes] =
        estimate_graph_bytes(table.context.config.dimension, slot_count.into());
    if record_bytes + node_bytes > (table.context.get_spare_bytes)() {
        return None;
    }
    let reserve_bytes = |byte_count| get_memory_budget().reserve_derived_data(byte_count).ok();
    Some([reserve_bytes(record_bytes)?, reserve_bytes(node_bytes)?])
}
