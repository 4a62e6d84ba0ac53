//! One tenant's index: a table, or two while a migration replaces one with the other.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;

use crate::cells::Placement;
use crate::table::{NewRows, Table};

/// Every row of the tenant is in at least one of these.
#[derive(Clone)]
pub(crate) struct Tables {
    pub current: Arc<Table>,
    /// The table whose rows are being copied to `current`. Its slots no longer change.
    pub previous: Option<Arc<Table>>,
}

impl Tables {
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Table>> {
        std::iter::once(&self.current).chain(&self.previous)
    }
}

pub(crate) struct Tenant {
    /// Replaced only while `state` is locked.
    tables: ArcSwap<Tables>,
    state: Mutex<TenantState>,
}

#[derive(Default)]
struct TenantState {
    row_count: u64,
    /// This tenant's parts of the counters of the `Context`, in the order of `publish_backlog`.
    published_counts: [u64; 5],
    /// This tenant's entry in the measured recalls of the `Context`.
    published_recall: Option<(u64, f32)>,
    /// Whether rows wait for a cell or for linking.
    has_parallel_backlog: bool,
    /// Whether a row may have been removed since the last request for a purge. A load assumes so.
    has_removed_rows: bool,
    is_removed: bool,
}

impl TenantState {
    fn publish_backlog(&mut self, tables: &Tables) {
        let current = tables.current.state.lock();
        let (mut count, live_count) = (
            tables.current.count_backlog(&current) as u64,
            current.get_live_count() as u64,
        );
        let overdue_count = current
            .count_overdue_slots()
            .min(current.overdue_append_count) as u64;
        let is_uncalibrated = !current.has_complete_cells && current.is_calibration_awaited();
        let uncalibrated_count = u64::from(is_uncalibrated) * current.get_node_count() as u64;
        let graph_backlog_count = tables.current.count_graph_backlog(&current) as u64;
        let has_searched_graph =
            current.has_complete_cells && current.calibrations.allows_graph_search();
        let graph_lag_count = u64::from(has_searched_graph) * current.count_uncovered_rows() as u64;
        self.has_parallel_backlog = count > 0 || current.get_unlinked_count() > 0;
        let recall = (current.calibrations.get_recall()).filter(|_| !self.is_removed);
        drop(current);
        if let Some(previous) = &tables.previous {
            let uncopied_count = self.row_count.saturating_sub(live_count);
            // The previous table's backlog stays until the migration ends. It counts in proportion
            // to the rows left to copy, because writers wait for the count to fall.
            let state = previous.state.lock();
            let backlog_share = (uncopied_count * previous.count_backlog(&state) as u64)
                .div_ceil(state.get_live_count().max(1) as u64);
            count += uncopied_count.min(backlog_share);
        }
        let context = &tables.current.context;
        let counts = [
            (&context.unlinked_count, count),
            (&context.overdue_count, overdue_count),
            (&context.uncalibrated_count, uncalibrated_count),
            (&context.graph_backlog_count, graph_backlog_count),
            (&context.graph_lag_count, graph_lag_count),
        ];
        for ((total, count), published) in counts.into_iter().zip(&mut self.published_counts) {
            let count = u64::from(!self.is_removed) * count;
            let difference = count.wrapping_sub(std::mem::replace(published, count));
            total.fetch_add(difference, Ordering::Relaxed);
        }
        let entry = recall.map(|recall| (tables.current.id, recall));
        if entry != self.published_recall {
            let mut recalls = context.measured_recalls.lock();
            if let Some((table_id, _)) = std::mem::replace(&mut self.published_recall, entry) {
                recalls.remove(&table_id);
            }
            recalls.extend(entry);
        }
    }
}

impl Tenant {
    pub fn new(tables: Tables, row_count: u64) -> Self {
        let mut state = TenantState {
            row_count,
            has_removed_rows: row_count > 0,
            ..TenantState::default()
        };
        state.publish_backlog(&tables);
        Self {
            tables: ArcSwap::from_pointee(tables),
            state: Mutex::new(state),
        }
    }

    pub fn get_tables(&self) -> Tables {
        Tables::clone(&self.pin_tables())
    }

    /// Like `get_tables`, without a write to memory that other threads read.
    pub fn pin_tables(&self) -> Guard<Arc<Tables>> {
        self.tables.load()
    }

    pub fn get_row_count(&self) -> u64 {
        self.state.lock().row_count
    }

    pub fn append_rows(&self, rows: &NewRows, placement: Placement) {
        loop {
            let table = self.get_tables().current;
            let records = table.encode_records(rows);
            let mut state = self.state.lock();
            // A migration that has started meanwhile has another quantizer.
            if Arc::ptr_eq(&table, &self.pin_tables().current) {
                let pending = table.fill_slots(rows, records);
                state.row_count += rows.len() as u64;
                drop(state);
                pending.append_to_cells(placement);
                return self.publish_backlog();
            }
        }
    }

    pub fn remove_rows(&self, rows: &[u64]) {
        let mut state = self.state.lock();
        // The previous table comes first: once a sweep of the current table can consume the
        // removal, the migration must no longer copy the row.
        let tables = self.pin_tables();
        for table in tables.previous.iter().chain([&tables.current]) {
            table.state.lock().removed_rows.extend(rows);
        }
        state.row_count = state.row_count.saturating_sub(rows.len() as u64);
        state.has_removed_rows = true;
    }

    /// Returns whether a row may have been removed since the last call.
    pub fn take_removal_flag(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_removed_rows)
    }

    /// Ends maintenance. Captures and running searches may still use the tables.
    pub fn mark_removed(&self) {
        let mut state = self.state.lock();
        state.is_removed = true;
        state.publish_backlog(&self.pin_tables());
    }

    pub fn replace_table(&self, table: Table) {
        let _state = self.state.lock();
        self.tables.store(Arc::new(Tables {
            current: table.into(),
            previous: Some(self.get_tables().current),
        }));
    }

    pub fn drop_previous_table(&self) {
        let state = self.state.lock();
        // The memory of `previous` is released after the lock.
        let Tables { current, previous } = self.get_tables();
        self.tables.store(Arc::new(Tables {
            current,
            previous: None,
        }));
        drop((state, previous));
    }

    pub fn is_removed(&self) -> bool {
        self.state.lock().is_removed
    }

    pub fn has_parallel_backlog(&self) -> bool {
        self.state.lock().has_parallel_backlog
    }

    /// Must follow every step of maintenance.
    pub fn publish_backlog(&self) {
        self.state.lock().publish_backlog(&self.pin_tables());
    }
}
