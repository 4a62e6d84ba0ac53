//! Reads the edge lengths and norms of rows, and updates the table's [limits](crate::graph_limits).

use std::sync::Arc;

use super::{Progress, process_within_budget};
use crate::graph_limits::{IsolatedRows, NormRange, RowEdges, sample_region_slots};
use crate::table::Table;
use crate::table_state::TableState;

/// Cost of one row's distances to its neighbors and to the regions, in the unit of `STEP_BUDGET`.
const ROW_COST: usize = 150;

pub(super) struct LimitCheck {
    pending_slots: Box<dyn Iterator<Item = u32> + Send>,
    /// Whether the result replaces the table's limits.
    covers_all_rows: bool,
    region_slots: Vec<u32>,
    rows: Vec<RowEdges>,
    norms: NormRange,
}

impl LimitCheck {
    fn new(
        slots: impl Iterator<Item = u32> + Send + 'static,
        covers_all_rows: bool,
        region_slots: Vec<u32>,
    ) -> Self {
        Self {
            pending_slots: Box::new(slots),
            covers_all_rows,
            region_slots,
            rows: Vec::new(),
            norms: NormRange::default(),
        }
    }

    /// No other check may run meanwhile: the result would lack the rows that it adds.
    pub fn from_all_rows(state: &mut TableState) -> Self {
        state.recent_norms = NormRange::default();
        Self::new(
            0..state.slot_count,
            true,
            sample_region_slots(state.slot_count),
        )
    }

    pub fn from_unscreened_rows(state: &TableState) -> Self {
        let slots = Vec::from_iter(state.uncovered.unscreened.iter().map(|row| row.slot));
        Self::new(slots.into_iter(), false, state.isolated.list_region_slots())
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
        self.region_slots
            .retain(|&slot| table.slots.is_linked(slot));
        let is_complete = process_within_budget(&mut self.pending_slots, |slot| {
            if !table.slots.is_linked(slot) {
                return 1;
            }
            let (mut region_slot, mut min_distance) = (None, f32::INFINITY);
            let regions = self.region_slots.iter().map(|&slot| (slot, slot));
            table
                .slots
                .estimate_node_distances(slot, regions, |other, distance| {
                    if distance < min_distance {
                        (region_slot, min_distance) = (Some(other), distance);
                    }
                });
            self.rows.push(RowEdges {
                slot,
                region_slot,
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
            current.add_rows(&rows)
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
