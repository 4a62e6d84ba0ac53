//! Detects a bulk load, and decides which jobs wait for its end.

use crate::calibration::QuerySource;
use crate::table::Table;

/// A table is being loaded while more than one slot in this many is queued.
const SLOTS_PER_LOADING_ROW: usize = 16;
/// The same number if a calibration may have caused the backlog.
const SLOTS_PER_DELAYED_LOADING_ROW: usize = 4;
/// A larger table without cells gets provisional calibrations even if it has had no query. Otherwise its
/// first queries would scan, and overload the cores that the calibration needs.
const MAX_DEFERRED_SLOT_COUNT: usize = 1 << 19;

/// While a table is loaded without queries, most checks would be outdated before their use.
#[derive(Default)]
pub(super) struct LoadStatus {
    pub is_loading: bool,
    pub defers_measurements: bool,
    pub defers_reachability_check: bool,
}

impl LoadStatus {
    /// Sets the table's `has_uncalibrated_load` if a load has made a calibration due.
    pub fn update(table: &Table) -> Self {
        // The write throttle keeps the queue of a large table below the fraction.
        let has_session = table
            .bulk_linker
            .retain_active_session(table.as_linked_table());
        let mut state = table.state.lock();
        let (slot_count, queued_count) = (state.slot_count as usize, state.link_queue.len());
        if state.has_delayed_linking && !state.has_link_backlog() {
            state.has_delayed_linking = false;
        }
        let is_loading = if state.has_delayed_linking {
            queued_count > slot_count / SLOTS_PER_DELAYED_LOADING_ROW
        } else {
            queued_count > slot_count / SLOTS_PER_LOADING_ROW || (has_session && queued_count > 0)
        };
        if !is_loading {
            return Self::default();
        }
        let (calibrations, change_count) = (&state.calibrations, state.change_count);
        let due_source = calibrations.find_due_source(change_count, &table.workload);
        let is_calibration_due = due_source == Some(QuerySource::Probes);
        state.has_uncalibrated_load |= is_calibration_due;
        let is_unqueried = !table.workload.has_served_queries();
        let is_small = slot_count <= MAX_DEFERRED_SLOT_COUNT || state.has_complete_cells;
        Self {
            is_loading,
            defers_measurements: is_unqueried && (is_small || !is_calibration_due),
            defers_reachability_check: is_unqueried && is_small,
        }
    }
}
