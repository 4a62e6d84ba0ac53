//! Replaces a tenant's table when 40% of its slots are unused, its center is far from its rows, its graph
//! does not pay, or it is a small table without cells.
//!
//! New rows go to the new table at once, and the old rows are copied as fast as it indexes them. Until
//! all are copied, the old table stays unchanged and queries search both.
//!
//! The new table's memory is reserved first. If only its cells fit, it starts without a graph (journal 3504).

use std::sync::atomic::Ordering;

use raftvec_resources::Reservation;

use super::centering::CenterSample;
use super::{Progress, split_prefix};
use crate::cells::CellIndex;
use crate::context::Context;
use crate::memory_estimate::{estimate_graph_bytes, estimate_slot_bytes};
use crate::row_source::RowSource;
use crate::table::Table;
use crate::table_state::RecordCoverage;
use crate::tenant::Tenant;

/// Fewer unused slots than this are not worth a new table.
const MIN_UNUSED_SLOT_COUNT: usize = 64;
const MIN_APPENDS_PER_CENTER_CHECK: usize = 256;
/// Copying pauses while this many rows of the new table wait for a cell or for linking.
const MAX_BACKLOG_COUNT: usize = 2048;
/// Shrinking does not start while the old table's backlog has this many rows.
const MAX_INITIAL_BACKLOG_COUNT: usize = 256;
const SLOTS_PER_STEP: u32 = 256;
const ROWS_PER_APPEND: usize = 32;

#[derive(Default)]
pub(super) struct Migration {
    /// The current table's `append_count` at the last check of its center.
    checked_append_count: u64,
    /// The first slot of the previous table that has not been examined.
    next_slot: u32,
    /// Examined slots whose rows were neither removed nor live in the `RowSource` at the time.
    deferred_slots: Vec<u32>,
    /// The memory that the copy has yet to use. A loaded migration has none at first.
    reservation: Option<Reservation<'static>>,
}

/// Why [`Migration::start_if_due`] has not replaced the table.
#[derive(PartialEq)]
pub(super) enum Deferral {
    NotDue,
    LacksMemory,
}

impl Migration {
    /// Returns whether a purge, or the conversion to cells, waits for a migration of `table`.
    pub fn is_awaited(table: &Table) -> bool {
        let lacks_cells =
            table.context.uses_cells.load(Ordering::Relaxed) && table.cells.get().is_none();
        lacks_cells || table.state.lock().has_outdated_center
    }

    /// Replaces the tenant's current table if that is due, and returns the migration to the new one.
    pub fn start_if_due(
        &mut self,
        tenant: &Tenant,
        rows: &impl RowSource,
        should_drop_graph: bool,
    ) -> Result<Self, Deferral> {
        let tables = tenant.get_tables();
        let table = &*tables.current;
        if tables.previous.is_some() || table.needs_cells_in_place() {
            return Err(Deferral::NotDue);
        }
        let context = &table.context;
        let uses_cells = context.uses_cells.load(Ordering::Relaxed);
        let state = table.state.lock();
        let (live_count, append_count) = (state.get_live_count(), state.append_count);
        let is_sparse = state.slot_count as usize >= live_count * 5 / 3 + MIN_UNUSED_SLOT_COUNT;
        // The old table's backlog would stay, and block writes, until the end.
        let should_shrink = is_sparse && table.count_backlog(&state) < MAX_INITIAL_BACKLOG_COUNT;
        let keeps_graph = state.has_graph && context.graph_sizes.requires_graph(live_count);
        let has_outdated_center = state.has_outdated_center;
        drop(state);

        let is_due = should_shrink || should_drop_graph || Self::is_awaited(table);
        let check_interval = MIN_APPENDS_PER_CENTER_CHECK.max(live_count / 8) as u64;
        if !is_due && append_count - self.checked_append_count < check_interval {
            return Err(Deferral::NotDue);
        }
        let reserve_table = |has_graph| reserve_copy(context, live_count, uses_cells, has_graph);
        // The old table's memory pays for a later graph. A better center is not worth that interval.
        let (keeps_graph, reservation) = match reserve_table(keeps_graph) {
            Some(reservation) => (keeps_graph, reservation),
            None if is_due => (false, reserve_table(false).ok_or(Deferral::LacksMemory)?),
            None => return Err(Deferral::NotDue),
        };
        let sample = CenterSample::new(table, rows, append_count);
        // The rows may be newer than `rows`. Large tables are checked rarely, so the check repeats.
        if sample.is_some() {
            self.checked_append_count = append_count;
        }
        if !is_due && !(sample.as_ref()).is_some_and(|sample| sample.is_better(table, live_count)) {
            return Err(Deferral::NotDue);
        }
        let old_center = match has_outdated_center {
            true => &[],
            false => table.quantizer.get_center(),
        };
        let center = sample
            .as_ref()
            .map_or(old_center, |sample| sample.select_center(old_center));
        let (center, context) = (center.to_vec(), context.clone());
        tenant.replace_table(if uses_cells {
            let old_frame = table.cells.get().map(|cells| (*cells.get_frame()).clone());
            let frame = sample.map(|sample| sample.frame).or(old_frame);
            let cells = CellIndex::new(context.config, frame.unwrap_or_default());
            let records = match keeps_graph {
                true => RecordCoverage::All,
                false => RecordCoverage::None,
            };
            Table::with_cells(context, center, cells, records)
        } else {
            Table::new(context, center)
        });
        Ok(Self {
            reservation: Some(reservation),
            ..Self::default()
        })
    }

    pub fn run_step(&mut self, tenant: &Tenant, rows: &impl RowSource) -> Progress {
        let tables = tenant.get_tables();
        let (Some(source), target) = (&tables.previous, &tables.current) else {
            return Progress::Idle;
        };
        let state = target.state.lock();
        if target.count_backlog(&state).max(state.get_unlinked_count()) >= MAX_BACKLOG_COUNT {
            return Progress::Blocked;
        }
        let (has_cells, has_graph) = (
            state.has_complete_cells,
            state.records != RecordCoverage::None,
        );
        drop(state);
        if self.reservation.is_none() {
            let row_count = source.state.lock().get_live_count();
            self.reservation = reserve_copy(&target.context, row_count, has_cells, has_graph);
        }
        let Some(reservation) = &mut self.reservation else {
            return Progress::Blocked;
        };
        let mut remaining = self.next_slot..source.state.lock().slot_count;
        let slots = split_prefix(&mut remaining, SLOTS_PER_STEP);
        if !slots.is_empty() {
            let remaining_share = remaining.len() as f64 / (slots.len() + remaining.len()) as f64;
            reservation.shrink_to((reservation.get_byte_count() as f64 * remaining_share) as u64);
            self.next_slot = slots.end;
            (self.deferred_slots).extend(copy_rows(source, &Vec::from_iter(slots), target, rows));
            return Progress::Advanced;
        }
        self.deferred_slots = copy_rows(source, &self.deferred_slots, target, rows);
        if !self.deferred_slots.is_empty() {
            return Progress::Blocked;
        }
        self.reservation = None;
        tenant.drop_previous_table();
        Progress::Finished
    }
}

/// Reserves a second table. Like the copy of a purge, it may use a part of the headroom, because its end
/// frees memory. A table without cells always has records.
fn reserve_copy(
    context: &Context,
    row_count: usize,
    has_cells: bool,
    has_graph: bool,
) -> Option<Reservation<'static>> {
    let (dimension, row_count) = (context.config.dimension, row_count.max(1) as u64);
    let graph_bytes: u64 = estimate_graph_bytes(dimension, row_count).iter().sum();
    let byte_count = estimate_slot_bytes(dimension, row_count, has_cells)
        + u64::from(has_graph || !has_cells) * graph_bytes;
    context.reserve_spare_bytes(byte_count)
}

/// Returns the slots whose rows are still needed, but have no vector in `rows`.
fn copy_rows(source: &Table, slots: &[u32], target: &Table, rows: &impl RowSource) -> Vec<u32> {
    let mut deferred_slots = Vec::new();
    for slots in slots.chunks(ROWS_PER_APPEND) {
        raftvec_priority::yield_if_due();
        let originals = source.read_originals(slots, rows, &mut deferred_slots);
        let new_rows = (originals.iter()).map(|original| (original.row, &original.vector[..]));
        target.append_rows(&Vec::from_iter(new_rows));
        // A sweep of `target` may have consumed a removal before the row arrived.
        let (mut copied_rows, state) = (originals, source.state.lock());
        copied_rows.retain(|original| state.removed_rows.contains(&original.row));
        drop(state);
        (target.state.lock().removed_rows).extend(copied_rows.iter().map(|original| original.row));
    }
    deferred_slots
}
