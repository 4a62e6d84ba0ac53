//! Runs the tasks of a table's cells. Any number of threads take part.

use std::cell::RefCell;

use raftvec_resources::get_memory_budget;

use super::Progress;
use crate::row_source::RowSource;
use crate::table::Table;

/// Packs the sketches, or splits, merges or drains one cell.
pub(super) fn maintain_cells(table: &Table, rows: &impl RowSource) -> Progress {
    let reserve_bytes = |byte_count| {
        let is_spare = byte_count as u64 <= (table.context.get_spare_bytes)();
        is_spare.then(|| {
            get_memory_budget()
                .reserve_derived_data(byte_count as u64)
                .ok()
        })?
    };
    if (table.cells.get()).is_some_and(|cells| cells.pack_sketches(reserve_bytes)) {
        return Progress::Advanced;
    }
    let Some(cells) = table.cells.get().filter(|cells| cells.has_due_task()) else {
        return Progress::Idle;
    };
    let (_pin, unread_slots) = (table.state.lock().pin.clone(), RefCell::new(Vec::new()));
    let find_row = |slot| {
        let row = Some(table.slots.get_row(slot)).filter(|&row| rows.is_live(row));
        if row.is_none() {
            unread_slots.borrow_mut().push(slot);
        }
        row
    };
    let has_moved_rows = cells.run_maintenance(rows, find_row);
    // A removed row cannot move. It would keep its cell in the backlog until a sweep, which may never be due.
    let (mut dead_slots, state) = (unread_slots.into_inner(), table.state.lock());
    dead_slots.retain(|&slot| state.removed_rows.contains(&table.slots.get_row(slot)));
    drop(state);
    if !dead_slots.is_empty() {
        cells.remove_slots(&dead_slots);
    } else if !has_moved_rows {
        return Progress::Blocked;
    }
    Progress::Advanced
}
