//! Adds cells to a large table of an earlier release, which keeps its slots and its graph.
//!
//! New rows enter the cells at once, and the old ones are appended from their originals. Searches use the
//! graph until the cells have all rows. A save includes the partial cells, so a load continues.

use std::ops::Range;
use std::sync::atomic::Ordering;

use super::centering::CenterSample;
use super::{Progress, split_prefix};
use crate::cells::{CellIndex, Placement};
use crate::row_source::RowSource;
use crate::table::{CELL_APPENDS_PER_LINK, Table};

const SLOTS_PER_STEP: u32 = 128;
/// The conversion pauses while more rows than this wait in full cells.
const MAX_BACKLOG_COUNT: usize = 512;

pub(super) struct Conversion {
    /// The slots that have not been examined. Later ones were filled after the table got its cells.
    remaining_slots: Range<u32>,
    /// Examined slots whose rows were neither removed nor live in the `RowSource` at the time.
    deferred_slots: Vec<u32>,
}

impl Conversion {
    pub fn start_if_due(table: &Table, rows: &impl RowSource) -> Option<Self> {
        if !table.needs_cells_in_place() {
            return None;
        }
        let frame = CenterSample::new(table, rows, table.id).map(|sample| sample.frame);
        let state = table.state.lock();
        (table.cells)
            .get_or_init(|| CellIndex::new(table.context.config, frame.unwrap_or_default()));
        Some(Self {
            remaining_slots: 0..state.slot_count,
            deferred_slots: Vec::new(),
        })
    }

    pub fn run_step(&mut self, table: &Table, rows: &impl RowSource) -> Progress {
        let cells = table.cells.get().expect("a conversion sets the cells");
        if cells.get_statistics().backlog_count > MAX_BACKLOG_COUNT {
            return Progress::Blocked;
        }
        let mut slots = Vec::from_iter(split_prefix(&mut self.remaining_slots, SLOTS_PER_STEP));
        let is_retry = slots.is_empty();
        if is_retry {
            slots = std::mem::take(&mut self.deferred_slots);
        }
        let (count, unread_slots) =
            table.append_missing_cell_rows(&slots, rows, Placement::Nearest);
        let link_count = count as u64 / CELL_APPENDS_PER_LINK;
        (table.context.link_count).fetch_add(link_count, Ordering::Relaxed);
        self.deferred_slots.extend(unread_slots);
        if !is_retry {
            Progress::Advanced
        } else if self.deferred_slots.is_empty() {
            table.state.lock().has_complete_cells = true;
            Progress::Finished
        } else {
            Progress::Blocked
        }
    }
}
