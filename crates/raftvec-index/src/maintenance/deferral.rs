//! Decides which jobs wait for the end of a bulk load.

use crate::calibration::QuerySource;
use crate::table::Table;

/// A table is being loaded while more than one slot in this many is queued.
const SLOTS_PER_LOADING_ROW: usize = 16;
/// A larger table is calibrated during its load too. Otherwise its first queries would scan, and
/// overload the cores that the calibration needs.
const MAX_DEFERRED_SLOT_COUNT: usize = 1 << 19;

/// While a table is loaded without queries, a check or calibration would be outdated before its use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DeferredJobs {
    None,
    Measurements,
    All,
}

/// Also records whether a load has made a calibration due, which is then urgent.
pub(super) fn select_deferred_jobs(table: &Table) -> DeferredJobs {
    let has_session = table.bulk_linker.retain_active_session(table);
    let mut state = table.state.lock();
    let (slot_count, queued_count) = (state.slot_count as usize, state.link_queue.len());
    let is_loading =
        queued_count > slot_count / SLOTS_PER_LOADING_ROW || (has_session && queued_count > 0);
    if !is_loading {
        return DeferredJobs::None;
    }
    let due_source = state
        .calibrations
        .find_due_source(state.change_count, &table.workload);
    if due_source == Some(QuerySource::Probes) {
        state.has_uncalibrated_load = true;
    }
    if table.workload.get_sampled_count() > 0 {
        DeferredJobs::None
    } else if slot_count <= MAX_DEFERRED_SLOT_COUNT {
        DeferredJobs::All
    } else if state.calibrations.is_obsolete(state.change_count) {
        DeferredJobs::None
    } else {
        DeferredJobs::Measurements
    }
}
