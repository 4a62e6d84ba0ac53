//! Reads the edge lengths and norms of rows, and updates the table's [limits](crate::graph_limits).

use std::sync::Arc;

use super::{Progress, process_within_budget};
use crate::graph_limits::{IsolatedRows, NormRange, RowEdges};
use crate::table::Table;
use crate::table_state::TableState;

/// Cost of the distances to one row's neighbors, in the unit of `STEP_BUDGET`.
const ROW_COST: usize = 100;

pub(super) struct LimitCheck {
    pending_slots: Box<dyn Iterator<Item = u32> + Send>,
    /// Whether the result replaces the table's limits.
    covers_all_rows: bool,
    rows: Vec<RowEdges>,
    norms: NormRange,
}

impl LimitCheck {
    fn new(slots: impl Iterator<Item = u32> + Send + 'static, covers_all_rows: bool) -> Self {
        Self {
            pending_slots: Box::new(slots),
            covers_all_rows,
            rows: Vec::new(),
            norms: NormRange::default(),
        }
    }

    /// No other check may run meanwhile: the result would lack the rows that it adds.
    pub fn from_all_rows(state: &mut TableState) -> Self {
        state.recent_norms = NormRange::default();
        Self::new(0..state.slot_count, true)
    }

    pub fn from_unscreened_rows(state: &TableState) -> Self {
        let slots = Vec::from_iter(state.uncovered.unscreened.iter().map(|row| row.slot));
        Self::new(slots.into_iter(), false)
    }

    pub fn covers_all_rows(&self) -> bool {
        self.covers_all_rows
    }

    pub fn start_if_due(table: &Table) -> Option<Self> {
        let mut state = table.state.lock();
        (state.lacks_limits).then(|| Self::from_all_rows(&mut state))
    }

    pub fn run_step(&mut self, table: &Table) -> Progress {
        let graph = table.pin_graph();
        let is_complete = process_within_budget(&mut self.pending_slots, |slot| {
            if !table.slots.is_linked(slot) {
                return 1;
            }
            self.rows.push(RowEdges {
                slot,
                mean_squared_length: graph.compute_link_statistics(slot).mean_edge_length,
            });
            if table.context.requires_equal_norms {
                self.norms.add_slot(&table.slots, slot);
            }
            ROW_COST
        });
        if !is_complete {
            return Progress::Advanced;
        }
        // Only serial jobs add isolated rows, so the selection needs no lock.
        let rows = std::mem::take(&mut self.rows);
        let mut isolated = if self.covers_all_rows {
            IsolatedRows::select_rows(rows)
        } else {
            let current = table.state.lock().isolated.clone();
            current.add_rows(rows)
        };
        let state = &mut *table.state.lock();
        if self.covers_all_rows {
            self.norms.add_range(state.recent_norms);
            (state.norms, state.lacks_limits) = (self.norms, false);
        }
        isolated.retain_slots(|slot| table.slots.is_linked(slot));
        state.isolated = Arc::new(isolated);
        Progress::Finished
    }
}
