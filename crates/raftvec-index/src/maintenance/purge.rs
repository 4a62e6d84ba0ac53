//! Removes the share of deleted rows in centroids, radii, frames and centers.
//!
//! A save omits the codes of deleted rows, but a centroid is a mean, and that of a small cell reveals a
//! deleted member. So each tenant that has lost a row gets its cells encoded again from the live rows. One
//! tenant is rewritten at a time, which bounds the memory (journal 1620).

use std::collections::VecDeque;
use std::sync::Arc;

use raftvec_resources::Reservation;

use super::centering::CenterSample;
use super::{MaintainedTenant, Progress};
use crate::cells::{CellIndex, Frame, ReplacementStep};
use crate::row_source::RowSource;
use crate::table::Table;
use crate::table_state::RecordCoverage;

/// The tenants that a purge has yet to rewrite.
#[derive(Default)]
pub(crate) struct Purge {
    /// The log index of the newest request.
    pub requested_index: u64,
    tenants: VecDeque<PendingTenant>,
    /// The table of the first tenant whose cells are being replaced.
    replaced_table_id: Option<u64>,
}

struct PendingTenant {
    tenant_id: u32,
    is_center_checked: bool,
    /// For the second copy of its cells.
    reservation: Option<Reservation<'static>>,
}

impl Purge {
    /// A tenant that is pending already may have been rewritten in part, so it is added again.
    pub fn add_tenants(&mut self, tenant_ids: impl Iterator<Item = u32>) {
        self.tenants
            .extend(tenant_ids.map(|tenant_id| PendingTenant {
                tenant_id,
                is_center_checked: false,
                reservation: None,
            }));
    }

    /// `schedule_tenant` returns a tenant unless it is removed, and queues it for maintenance.
    pub fn run_step(
        &mut self,
        rows: &impl RowSource,
        schedule_tenant: impl Fn(u32) -> Option<Arc<MaintainedTenant>>,
    ) -> Progress {
        let Some(pending) = self.tenants.front_mut() else {
            return Progress::Finished;
        };
        let progress = match schedule_tenant(pending.tenant_id) {
            Some(tenant) => pending.run_step(&tenant, &mut self.replaced_table_id, rows),
            None => Progress::Finished,
        };
        if progress == Progress::Finished {
            self.replaced_table_id = None;
            self.tenants.pop_front();
            return Progress::Advanced;
        }
        if self.replaced_table_id.is_none() {
            self.tenants.rotate_left(1);
        }
        progress
    }
}

impl PendingTenant {
    fn run_step(
        &mut self,
        tenant: &MaintainedTenant,
        replaced_table_id: &mut Option<u64>,
        rows: &impl RowSource,
    ) -> Progress {
        let tables = tenant.get_tables();
        let previous_reservation = self.reservation.take();
        let (table, state) = (&*tables.current, tables.current.state.lock());
        let is_settled =
            tables.previous.is_none() && state.has_complete_cells && !state.has_outdated_center;
        let has_records = state.records != RecordCoverage::None;
        drop(state);
        // A conversion or a migration comes first.
        let Some(cells) = table.cells.get().filter(|_| is_settled) else {
            *replaced_table_id = None;
            return Progress::Blocked;
        };
        if *replaced_table_id == Some(table.id) {
            self.reservation = previous_reservation;
        } else {
            drop(previous_reservation);
            *replaced_table_id = None;
            let Some(reservation) = reserve_copy(table, cells) else {
                return Progress::Blocked;
            };
            let has_fitted_frame = !cells.get_frame().get_center().is_empty();
            let checks_center = !std::mem::replace(&mut self.is_center_checked, true)
                && !table.quantizer.get_center().is_empty();
            let sample = (has_fitted_frame || checks_center)
                .then(|| CenterSample::new(table, rows, table.id))
                .flatten();
            // A new center would cost a table with records its graph.
            let confirms_center = |sample: &CenterSample| sample.confirms_center(table);
            if checks_center && !(has_records && sample.as_ref().is_some_and(confirms_center)) {
                table.state.lock().has_outdated_center = true;
                return Progress::Advanced;
            }
            let frame = sample.map_or_else(Frame::default, |sample| sample.frame);
            cells.start_replacement(table.context.config, frame);
            *replaced_table_id = Some(table.id);
            self.reservation = Some(reservation);
        }
        match cells.advance_replacement(rows, |slot| find_needed_row(table, slot, rows)) {
            ReplacementStep::Advanced => Progress::Advanced,
            ReplacementStep::Blocked => Progress::Blocked,
            // A migration that has started meanwhile may have taken over the old frame.
            ReplacementStep::Finished if tenant.get_tables().current.id != table.id => {
                Progress::Advanced
            }
            ReplacementStep::Finished => Progress::Finished,
        }
    }
}

fn reserve_copy(table: &Table, cells: &CellIndex) -> Option<Reservation<'static>> {
    (table.context).reserve_spare_bytes(cells.get_statistics().memory_bytes as u64)
}

/// Returns the row of `slot`, unless it is removed.
fn find_needed_row(table: &Table, slot: u32, rows: &impl RowSource) -> Option<u64> {
    let is_searchable = table.slots.get_state(slot).is_searchable();
    let row = is_searchable.then(|| table.slots.get_row(slot))?;
    (rows.is_live(row) || !table.state.lock().removed_rows.contains(&row)).then_some(row)
}
