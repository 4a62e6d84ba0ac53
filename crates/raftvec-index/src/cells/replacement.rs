//! Encodes the rows of a partition again, in another frame and around new centroids.
//!
//! The rows of each cell stay together, so nothing is routed or split (journal 1620).

use std::sync::Arc;

use hashbrown::HashSet;
use parking_lot::Mutex;

use super::cell::CellKind;
use super::directory::Directory;
use super::layout::{LANE_COUNT, MAX_CELL_ROW_COUNT};
use super::partition::{Partition, Placement};
use crate::row_source::RowSource;

/// The result of [`CellIndex::advance_replacement`](super::CellIndex::advance_replacement).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplacementStep {
    /// More work remains.
    Advanced,
    /// The remaining rows are neither readable nor removed.
    Blocked,
    /// Searches and captures use the new cells.
    Finished,
}

pub(super) struct Replacement {
    /// Gets the rows of `source`, and every later append.
    pub partition: Arc<Partition>,
    source: Arc<Directory>,
    /// The slots that were removed since `source`, and may hold other rows by now. It is locked while a
    /// row of `source` enters `partition`.
    removed_slots: Mutex<HashSet<u32>>,
    remainder: Mutex<Remainder>,
}

/// The rows of the source that are not copied yet.
#[derive(Default)]
struct Remainder {
    next_cell_index: usize,
    /// Those of earlier cells that were unreadable.
    waiting_slots: Vec<u32>,
}

impl Replacement {
    pub fn new(partition: Partition, source: Arc<Directory>) -> Self {
        Self {
            partition: partition.into(),
            source,
            removed_slots: Mutex::default(),
            remainder: Mutex::default(),
        }
    }

    pub fn remove_slots(&self, slots: &[u32]) {
        self.removed_slots.lock().extend(slots);
        self.partition.remove_slots(slots);
    }

    /// It finishes once all rows are copied, and at most `max_backlog_count` wait for maintenance.
    pub fn run_step(
        &self,
        rows: &impl RowSource,
        find_row: impl Fn(u32) -> Option<u64>,
        max_backlog_count: usize,
    ) -> ReplacementStep {
        let remainder = &mut *self.remainder.lock();
        let mut indexes = remainder.next_cell_index..self.source.groups.len() * LANE_COUNT;
        if let Some(cell) = indexes.find_map(|index| self.source.find_cell(index)) {
            remainder.next_cell_index = indexes.start;
            let slots = Vec::from_iter(cell.iter_slots(self.partition.layout));
            let is_cluster = cell.header.kind == CellKind::Routed && cell.header.is_open;
            let unread_slots = self.copy_rows(&slots, is_cluster, rows, &find_row);
            remainder.waiting_slots.extend(unread_slots);
            return ReplacementStep::Advanced;
        }
        let waiting_slots = &mut remainder.waiting_slots;
        if !waiting_slots.is_empty() {
            let slots =
                waiting_slots.split_off(waiting_slots.len().saturating_sub(MAX_CELL_ROW_COUNT));
            let unread_slots = self.copy_rows(&slots, false, rows, &find_row);
            waiting_slots.extend(&unread_slots);
            return match unread_slots.len() < slots.len() {
                true => ReplacementStep::Advanced,
                false => ReplacementStep::Blocked,
            };
        }
        let has_backlog = self.partition.get_statistics().backlog_count > max_backlog_count;
        match has_backlog && self.partition.run_maintenance(rows, find_row) {
            true => ReplacementStep::Advanced,
            false => ReplacementStep::Finished,
        }
    }

    /// With `is_cluster`, the rows get a cell of their own. Returns the slots that remain to be copied.
    fn copy_rows(
        &self,
        slots: &[u32],
        is_cluster: bool,
        rows: &impl RowSource,
        find_row: impl Fn(u32) -> Option<u64>,
    ) -> Vec<u32> {
        let mut pairs = Vec::from_iter(
            slots
                .iter()
                .filter_map(|&slot| Some((find_row(slot)?, slot))),
        );
        pairs.sort_unstable();
        let row_numbers = Vec::from_iter(pairs.iter().map(|&(row, _)| row));
        let mut unread_slots = Vec::from_iter(pairs.iter().map(|&(_, slot)| Some(slot)));
        let (mut members, mut others) = (Vec::new(), Vec::new());
        // The rows that follow an unreadable one remain unread.
        _ = rows.read_vectors(&row_numbers, &mut |row, vector| {
            raftvec_priority::yield_if_due();
            let index = row_numbers.partition_point(|&other| other < row);
            if let Some(slot) = unread_slots[index].take() {
                match is_cluster
                    .then(|| self.partition.transform_row(slot, vector))
                    .flatten()
                {
                    Some(member) => members.push(member),
                    None => others.push((slot, vector.to_vec())),
                }
            }
        });
        let cluster = (!members.is_empty()).then(|| self.partition.encode_cluster(&members));
        let removed_slots = self.removed_slots.lock();
        let is_present = |slot: &u32| !removed_slots.contains(slot);
        if let Some((cell, mut encoded_rows)) = cluster {
            encoded_rows.retain(|row| is_present(&row.slot));
            if !encoded_rows.is_empty() {
                self.partition.add_cluster(cell, &encoded_rows);
            }
        }
        let others = others.iter().filter(|(slot, _)| is_present(slot));
        let others = Vec::from_iter(others.map(|(slot, vector)| (*slot, &vector[..])));
        self.partition.append_rows(&others, Placement::Deferred);
        unread_slots
            .into_iter()
            .flatten()
            .filter(is_present)
            .collect()
    }
}
