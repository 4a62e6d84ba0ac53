//! Checks the edges of all rows of a graph that was loaded without a record of its checked rows.
//!
//! Searches scan until it ends, so any number of threads take part, each with its own batch.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::Progress;
use super::edge_check::EdgeCheck;
use crate::row_source::RowSource;
use crate::table::Table;

#[derive(Default)]
pub(super) struct GraphCheck {
    /// The started batches that no thread is running, each with the id of its table.
    suspended_batches: Mutex<Vec<(u64, EdgeCheck)>>,
    /// Whether the last step found a batch.
    has_batches: AtomicBool,
}

impl GraphCheck {
    pub fn has_batches(&self) -> bool {
        self.has_batches.load(Ordering::Relaxed)
    }

    pub fn run_step(&self, table: &Table, rows: &impl RowSource) -> Progress {
        let batch = self.take_batch(table);
        self.has_batches.store(batch.is_some(), Ordering::Relaxed);
        let Some(mut batch) = batch else {
            // The thread that runs the last batch schedules the tenant again.
            return Progress::Idle;
        };
        if batch.check_next_slots(table, rows) {
            table.state.lock().unchecked.finish_batch();
        } else {
            self.suspended_batches.lock().push((table.id, batch));
        }
        Progress::Advanced
    }

    fn take_batch(&self, table: &Table) -> Option<EdgeCheck> {
        let mut batches = self.suspended_batches.lock();
        // A migration links all rows again. Table ids ascend, and `table` may be outdated too.
        batches.retain(|&(table_id, _)| table_id >= table.id);
        if let Some((_, batch)) = batches.pop_if(|(table_id, _)| *table_id == table.id) {
            return Some(batch);
        }
        drop(batches);
        let slots = table.state.lock().unchecked.start_batch()?;
        Some(EdgeCheck::new(slots))
    }
}
