//! The public index of one table.

use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::RwLock;

use super::frame::Frame;
use super::partition::{CellCapture, CellStatistics, Partition, Placement};
use super::replacement::{Replacement, ReplacementStep};
use super::search::{CellQuery, CellResults};
use crate::config::IndexConfig;
use crate::row_source::{RowSource, SearchError};

/// The cells of one table. All methods may be called concurrently.
///
/// The caller assigns each row a slot, and passes a function `find_row` from slots to row numbers. It may
/// assign a removed slot again once the searches that started before the removal have ended.
pub struct CellIndex {
    /// Replaced only while `replacement` is locked for writing.
    partition: ArcSwap<Partition>,
    /// Appends and removals hold it for reading, and also go to its partition.
    replacement: RwLock<Option<Arc<Replacement>>>,
}

impl CellIndex {
    /// Creates an empty index. `frame` is the default, or fitted to vectors of `config`.
    pub fn new(config: IndexConfig, frame: Frame) -> Self {
        Self::from_partition(Partition::new(config, frame))
    }

    pub(super) fn from_partition(partition: Partition) -> Self {
        Self {
            partition: ArcSwap::from_pointee(partition),
            replacement: RwLock::default(),
        }
    }

    pub(super) fn get_partition(&self) -> Arc<Partition> {
        self.partition.load_full()
    }

    /// Adds vectors of the configured dimension under distinct unused slots. Searches that start after
    /// this call find them. It reads no other row, and encodes without a lock that a search takes.
    pub fn append_rows(&self, rows: &[(u32, &[f32])], placement: Placement) {
        let replacement = self.replacement.read();
        self.partition.load().append_rows(rows, placement);
        if let Some(replacement) = &*replacement {
            replacement.partition.append_rows(rows, Placement::Deferred);
        }
    }

    /// Removes the rows of `slots`. It ignores unused ones.
    pub fn remove_slots(&self, slots: &[u32]) {
        let replacement = self.replacement.read();
        self.partition.load().remove_slots(slots);
        if let Some(replacement) = &*replacement {
            replacement.remove_slots(slots);
        }
    }

    /// Returns whether `slot` has a row.
    pub fn contains_slot(&self, slot: u32) -> bool {
        self.partition.load().contains_slot(slot)
    }

    /// Returns the nearest rows for which `query.find_row` has a row number, nearest first. Each occurs at
    /// most once, and the result is short only if there are no more.
    ///
    /// # Errors
    ///
    /// Fails if `rows` cannot read a candidate's vector, or cancels the search.
    pub fn search(
        &self,
        query: &CellQuery,
        rows: &impl RowSource,
    ) -> Result<CellResults, SearchError> {
        self.partition.load().search(query, rows)
    }

    /// Splits, merges or drains one cell, or else copies some from the loaded files, in a few milliseconds.
    /// Several threads work on different cells.
    ///
    /// `rows` is any recent state. A row that is not live in it stays where it is, and is searchable.
    /// Returns false if there is nothing to do with these `rows`.
    pub fn run_maintenance(
        &self,
        rows: &impl RowSource,
        find_row: impl Fn(u32) -> Option<u64>,
    ) -> bool {
        let partition = self.get_partition();
        partition.run_maintenance(rows, find_row) || partition.copy_loaded_group()
    }

    /// Returns whether a cell needs maintenance, or is getting it.
    pub fn has_due_task(&self) -> bool {
        self.partition.load().has_due_task()
    }

    /// Returns whether [`Self::pack_sketches`] has work. Searches and removals cause that.
    pub fn is_packing_due(&self) -> bool {
        self.partition.load().is_packing_due()
    }

    /// Replaces or drops the copy of the sketches that makes scans of a busy table faster. It holds the
    /// result of `reserve_bytes` while it writes a new copy, and makes none without one. Returns false if
    /// nothing was due.
    pub fn pack_sketches<T>(&self, reserve_bytes: impl FnOnce(usize) -> Option<T>) -> bool {
        self.get_partition().pack_sketches(reserve_bytes)
    }

    /// Returns the coordinates in which the rows are encoded.
    pub fn get_frame(&self) -> Arc<Frame> {
        self.partition.load().frame.clone()
    }

    /// Starts to encode all rows again in `frame`, and abandons an unfinished replacement. The result
    /// holds nothing of a row that [`Self::advance_replacement`] finds dead: no code, and no share in a
    /// centroid or a radius. Searches and captures use the present cells until then.
    pub fn start_replacement(&self, config: IndexConfig, frame: Frame) {
        let partition = Partition::new(config, frame);
        let mut replacement = self.replacement.write();
        let source = self.capture().directory;
        let abandoned = replacement.replace(Replacement::new(partition, source).into());
        drop((replacement, abandoned));
    }

    /// Does about a millisecond of a replacement. One thread calls it at a time.
    ///
    /// `rows` is any recent state. `find_row` returns `None` only for a row that no search can return any
    /// more, which is then dropped. The replacement waits for the other rows to be live in `rows`.
    pub fn advance_replacement(
        &self,
        rows: &impl RowSource,
        find_row: impl Fn(u32) -> Option<u64>,
    ) -> ReplacementStep {
        let Some(replacement) = self.replacement.read().clone() else {
            return ReplacementStep::Finished;
        };
        let max_backlog_count = self.get_statistics().backlog_count;
        let step = replacement.run_step(rows, find_row, max_backlog_count);
        if step == ReplacementStep::Finished {
            let mut current = self.replacement.write();
            let replaced = self.partition.swap(replacement.partition.clone());
            *current = None;
            // The replaced cells are freed after the lock.
            drop((current, replaced));
        }
        step
    }

    /// Captures the current rows for [`CellFiles::save`](super::CellFiles::save), in constant time.
    pub fn capture(&self) -> CellCapture {
        self.partition.load().capture()
    }

    /// Returns the counters, in constant time. They omit an unfinished replacement.
    pub fn get_statistics(&self) -> CellStatistics {
        self.partition.load().get_statistics()
    }
}
