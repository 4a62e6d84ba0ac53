//! Verifies that nodes are found by a search for their own vectors.
//!
//! An outlier's anchor comes from the node that was nearest when it was linked. As the graph
//! changes, searches for the outlier end at other nodes, and it needs an anchor from one of those.
//! Likewise, a search cannot find its way into a well separated cluster without an entry point.

use std::ops::Range;

use super::linking::add_entry_point;
use super::{LIST_COST, Progress, SEARCH_COST, process_within_budget};
use crate::table::Table;

/// All nodes with at most this many incoming edges are checked.
const MAX_CHECKED_IN_DEGREE: u8 = 4;
/// Of the other nodes, one in this many is checked.
const SAMPLING_INTERVAL: u32 = 32;

pub(super) struct ReachabilityCheck {
    in_degrees: Vec<u8>,
    uncounted_slots: Range<u32>,
    unchecked_slots: Range<u32>,
}

impl ReachabilityCheck {
    /// A check is due when the changes since the last one reach a third of the graph.
    pub fn start_if_due(table: &Table) -> Option<Self> {
        let mut state = table.state.lock();
        let change_count = state
            .change_count
            .saturating_sub(state.checked_change_count);
        if !state.is_graph_usable() || change_count <= state.get_live_count() as u64 / 3 {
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
        if self.count_in_degrees(table) && self.check_nodes(table) {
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
        let max_entry_point_count = 2 * self.in_degrees.len().isqrt();
        process_within_budget(&mut self.unchecked_slots, |slot| {
            let is_checked = self.in_degrees[slot as usize] <= MAX_CHECKED_IN_DEGREE
                || slot.is_multiple_of(SAMPLING_INTERVAL);
            if !is_checked || !table.slots.is_linked(slot) {
                return 1;
            }
            if !table.pin_graph().ensure_findable(slot) {
                let mut state = table.state.lock();
                if state.entry_points.get_slots().len() < max_entry_point_count {
                    add_entry_point(table, &mut state, slot);
                }
            }
            SEARCH_COST
        })
    }
}
