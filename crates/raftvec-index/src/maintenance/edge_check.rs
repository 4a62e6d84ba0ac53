//! Compares searches for new rows with a scan of those rows, and adds the edges that they lack.

use std::ops::Range;

use rand::prelude::*;

use super::reachability::ensure_reachable;
use super::{SEARCH_COST, process_within_budget};
use crate::coverage::{MAX_CHECKED_ROW_COUNT, UncoveredRows};
use crate::table::Table;

/// A scan compares this many records per unit of `STEP_BUDGET`.
const RECORDS_PER_COST_UNIT: usize = 2;

pub(super) struct EdgeCheck {
    /// In random order.
    pub slots: Vec<u32>,
    unchecked_indexes: Range<usize>,
    /// The rows whose search ended in another component than that of their neighbors.
    pub disconnected_count: usize,
}

impl EdgeCheck {
    pub fn new(uncovered: &UncoveredRows, rng: &mut SmallRng) -> Self {
        let rows = &uncovered.unscreened;
        let count = rows.len().min(MAX_CHECKED_ROW_COUNT);
        let indexes = rand::seq::index::sample(rng, rows.len(), count).into_iter();
        Self {
            slots: indexes.map(|index| rows[index].slot).collect(),
            unchecked_indexes: 0..count,
            disconnected_count: 0,
        }
    }

    /// Returns whether all slots are checked.
    pub fn check_next_slots(&mut self, table: &Table) -> bool {
        let graph = table.pin_graph();
        let mut linked_slots = self.slots.clone();
        linked_slots.retain(|&slot| table.slots.is_linked(slot));
        process_within_budget(&mut self.unchecked_indexes, |index| {
            let slot = self.slots[index];
            if !table.slots.is_linked(slot) {
                return 1;
            }
            let connectivity = graph.connect_node(slot, &linked_slots);
            if !connectivity.is_reached {
                self.disconnected_count += usize::from(connectivity.has_missed_neighbors);
                ensure_reachable(table, slot);
            }
            SEARCH_COST + linked_slots.len() / RECORDS_PER_COST_UNIT
        })
    }
}
