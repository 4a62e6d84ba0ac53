//! Verifies that nodes are found by a search for their own vectors.
//!
//! An outlier's anchor comes from the node that was nearest when it was linked. As the graph
//! changes, searches for the outlier end at other nodes, and it needs an anchor from one of those.
//! Likewise, a search cannot find its way into a well separated cluster without an entry point.

use std::ops::Range;

use super::linking::add_entry_point;
use super::{LIST_COST, Progress, SEARCH_COST, process_within_budget};
use crate::table::Table;
use crate::table_state::TableState;

/// All nodes with at most this many incoming edges are checked.
const MAX_CHECKED_IN_DEGREE: u8 = 4;
/// Of the other nodes, at most one in this many is checked.
const MIN_SAMPLING_INTERVAL: u32 = 32;
/// The sample is large enough to reach most clusters that deserve an entry point.
const SAMPLES_PER_ENTRY_POINT: usize = 4;
/// A check is due when the changes since the last one reach the node count divided by this, and it
/// advances by this many slots per change. Its cost per write is then constant, also after a load.
const SLOTS_PER_CHANGE: u64 = 3;
/// The in-degrees are counted this many times as fast as the slots are checked.
const COUNTED_SLOTS_PER_CHECKED_SLOT: u32 = 4;
/// A check is this many slots ahead of the changes, so that a small one runs without a pause.
const PACING_LEAD_SLOT_COUNT: u64 = 1 << 16;

pub(super) struct ReachabilityCheck {
    in_degrees: Vec<u8>,
    uncounted_slots: Range<u32>,
    unchecked_slots: Range<u32>,
}

impl ReachabilityCheck {
    pub fn start_if_due(table: &Table) -> Option<Self> {
        let mut state = table.state.lock();
        let slot_budget = get_slot_budget(&state);
        if !state.is_graph_usable() || slot_budget <= state.get_live_count() as u64 {
            return None;
        }
        state.checked_change_count = state.change_count;
        Some(Self {
            in_degrees: vec![0; state.slot_count as usize],
            uncounted_slots: 0..state.slot_count,
            unchecked_slots: 0..state.slot_count,
        })
    }

    pub fn run_step(&mut self, table: &Table) -> Progress {
        let slot_budget = get_slot_budget(&table.state.lock());
        let paid_slot_count = self.uncounted_slots.start / COUNTED_SLOTS_PER_CHECKED_SLOT
            + self.unchecked_slots.start;
        if u64::from(paid_slot_count) > slot_budget + PACING_LEAD_SLOT_COUNT {
            // The next write schedules the tenant again.
            Progress::Idle
        } else if self.count_in_degrees(table) && self.check_nodes(table) {
            Progress::Finished
        } else {
            Progress::Advanced
        }
    }

    fn count_in_degrees(&mut self, table: &Table) -> bool {
        process_within_budget(&mut self.uncounted_slots, |slot| {
            for edge in table.adjacency.iter_edges(slot) {
                if let Some(in_degree) = self.in_degrees.get_mut(edge.get_target() as usize) {
                    *in_degree = in_degree.saturating_add(1);
                }
            }
            LIST_COST
        })
    }

    fn check_nodes(&mut self, table: &Table) -> bool {
        let sample_size =
            SAMPLES_PER_ENTRY_POINT * get_max_entry_point_count(self.in_degrees.len());
        let interval = MIN_SAMPLING_INTERVAL.max((self.in_degrees.len() / sample_size) as u32);
        process_within_budget(&mut self.unchecked_slots, |slot| {
            let is_checked = self.in_degrees[slot as usize] <= MAX_CHECKED_IN_DEGREE
                || slot.is_multiple_of(interval);
            if !is_checked || !table.slots.is_linked(slot) {
                return 1;
            }
            ensure_reachable(table, slot);
            SEARCH_COST
        })
    }
}

fn get_max_entry_point_count(slot_count: usize) -> usize {
    2 * slot_count.isqrt()
}

/// Gives the linked `slot` an anchor or makes it an entry point, if a search does not reach it.
pub(super) fn ensure_reachable(table: &Table, slot: u32) {
    let is_cluster_reached = table.pin_graph().ensure_reachable_by_search(slot);
    if !is_cluster_reached {
        let mut state = table.state.lock();
        if state.entry_points.get_slots().len()
            < get_max_entry_point_count(state.slot_count as usize)
        {
            add_entry_point(table, &mut state, slot);
        }
    }
}

/// Returns the number of slots that the changes since the start of the last check pay for.
fn get_slot_budget(state: &TableState) -> u64 {
    let change_count = state
        .change_count
        .saturating_sub(state.checked_change_count);
    change_count.saturating_mul(SLOTS_PER_CHANGE)
}
