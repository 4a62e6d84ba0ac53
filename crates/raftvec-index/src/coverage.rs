//! The linked rows that searches still scan, because no measurement has covered them.
//!
//! A screening covers most new rows. With the dot metric, a row with a high norm is a result of
//! queries far from it, which only a calibration measures. Such a row is *deferred* until then.

use std::collections::VecDeque;

use crate::metric::Metric;
use crate::slot_set::SlotSet;
use crate::slots::Slots;
use crate::unlinked_set::UnlinkedSet;

/// This many rows make a screening due. A scan of them costs less than a graph search.
pub(crate) const SCREENING_ROW_COUNT: usize = 1000;
/// A screening checks the edges of a sample of this size if it has more rows, so that it keeps up
/// with any rate of writes.
pub(crate) const MAX_CHECKED_ROW_COUNT: usize = 8192;
/// A table with cells scans only this many of the newest unscreened rows. Audits verify the others.
const MAX_AUDITED_SCAN_COUNT: usize = 4096;
/// A calibration is due at one deferred row per this many nodes, and at least `SCREENING_ROW_COUNT`.
const NODES_PER_DEFERRED_ROW: usize = 200;
/// A norm is high if at most this many calibrated rows exceed it. While the norms keep their
/// distribution, about half as many new rows have one at the next regular calibration.
const HIGH_NORM_RANK: usize = 256;

#[derive(Clone, Copy)]
pub(crate) struct UncoveredRow {
    pub slot: u32,
    /// The result of `Record::compute_norm_key`.
    norm_key: f32,
    /// A measurement covers the row if it starts at this `change_count` of the table or later.
    change_count: u64,
}

impl UncoveredRow {
    pub fn new(source: &Slots, slot: u32, change_count: u64) -> Self {
        Self {
            slot,
            norm_key: source.get_record(slot).compute_norm_key(),
            change_count,
        }
    }

    pub fn has_high_norm(self, norm_limit: Option<f32>) -> bool {
        norm_limit.is_some_and(|limit| self.norm_key > limit)
    }
}

/// Returns [`UncoveredRows::norm_limit`] for a calibration of `slots`.
pub(crate) fn find_norm_limit(
    metric: Metric,
    source: &Slots,
    slots: impl Iterator<Item = u32>,
) -> Option<f32> {
    if metric != Metric::Dot {
        return None;
    }
    let mut keys = Vec::from_iter(slots.map(|slot| source.get_record(slot).compute_norm_key()));
    let index = HIGH_NORM_RANK.min(keys.len().checked_sub(1)?);
    Some(*keys.select_nth_unstable_by(index, |a, b| b.total_cmp(a)).1)
}

/// Each row is in one queue, in the order of linking, and in the table's [`UnlinkedSet`] unless
/// `limit_scanned_rows` has removed it.
#[derive(Default)]
pub(crate) struct UncoveredRows {
    /// The rows that wait for a screening.
    pub unscreened: VecDeque<UncoveredRow>,
    /// The screened rows that wait for a calibration.
    pub deferred: VecDeque<UncoveredRow>,
    /// The greatest result of `Record::compute_norm_key` that the calibration covers. `None` covers any.
    pub norm_limit: Option<f32>,
}

impl UncoveredRows {
    pub fn count_rows(&self) -> usize {
        self.unscreened.len() + self.deferred.len()
    }

    pub fn is_screening_due(&self) -> bool {
        self.unscreened.len() >= SCREENING_ROW_COUNT
    }

    pub fn is_calibration_due(&self, node_count: usize) -> bool {
        self.deferred.len() >= get_deferred_limit(node_count)
    }

    /// Returns whether the due calibration must run without pauses, because the scans keep growing.
    pub fn is_calibration_overdue(&self, node_count: usize) -> bool {
        self.deferred.len() >= 2 * get_deferred_limit(node_count)
    }

    /// Keeps the cost of a query in a table with cells from growing while screenings are behind the writes.
    pub fn limit_scanned_rows(&self, scanned: &UnlinkedSet) {
        for row in self.unscreened.iter().rev().skip(MAX_AUDITED_SCAN_COUNT) {
            if !scanned.remove(row.slot) {
                break;
            }
        }
    }

    /// Defers the rows of a screening which started at `change_count`, unless that would make a
    /// calibration due. Returns whether it did.
    pub fn try_defer_rows(
        &mut self,
        change_count: u64,
        node_count: usize,
        scanned: &UnlinkedSet,
    ) -> bool {
        let has_capacity =
            self.deferred.len() + self.unscreened.len() < get_deferred_limit(node_count);
        if has_capacity {
            let rows = take_covered_rows(&mut self.unscreened, change_count);
            rows.iter().for_each(|row| scanned.insert(row.slot));
            self.deferred.extend(rows);
        }
        has_capacity
    }

    /// Removes the rows from `scanned` that a screening which started at `change_count` covers.
    pub fn finish_screening(&mut self, change_count: u64, scanned: &UnlinkedSet) {
        for row in take_covered_rows(&mut self.unscreened, change_count) {
            if row.has_high_norm(self.norm_limit) {
                scanned.insert(row.slot);
                self.deferred.push_back(row);
            } else {
                scanned.remove(row.slot);
            }
        }
    }

    /// Like `finish_screening`, for a calibration.
    pub fn finish_calibration(&mut self, change_count: u64, scanned: &UnlinkedSet) {
        for queue in [&mut self.unscreened, &mut self.deferred] {
            for row in take_covered_rows(queue, change_count) {
                scanned.remove(row.slot);
            }
        }
    }

    /// Must precede the grace period after which the `deleted` slots are freed.
    pub fn remove_slots(&mut self, deleted: &SlotSet, scanned: &UnlinkedSet) {
        for queue in [&mut self.unscreened, &mut self.deferred] {
            queue.retain(|row| !scanned.remove_if_deleted(row.slot, deleted));
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.unscreened.capacity() + self.deferred.capacity()) * size_of::<UncoveredRow>()
    }
}

/// The rows of a loaded graph whose edges may never have been checked. Searches use no part of the
/// graph while any remain.
#[derive(Default)]
pub(crate) struct UncheckedRows {
    /// The slots of the batches that have not started.
    pending_batches: Vec<Vec<u32>>,
    /// Includes `pending_batches`.
    unfinished_batch_count: usize,
}

impl UncheckedRows {
    /// A batch has consecutive rows, as a screening does, because rows that were linked at the same
    /// time may have missed each other.
    pub fn new(source: &Slots, mut slots: Vec<u32>) -> Self {
        slots.sort_by_cached_key(|&slot| source.get_row(slot));
        let batches = Vec::from_iter(slots.chunks(MAX_CHECKED_ROW_COUNT).map(<[u32]>::to_vec));
        Self {
            unfinished_batch_count: batches.len(),
            pending_batches: batches,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.unfinished_batch_count == 0
    }

    /// Returns the slots of the next batch. The caller checks them and calls `finish_batch`.
    pub fn start_batch(&mut self) -> Option<Vec<u32>> {
        self.pending_batches.pop()
    }

    pub fn finish_batch(&mut self) {
        self.unfinished_batch_count -= 1;
    }
}

fn get_deferred_limit(node_count: usize) -> usize {
    SCREENING_ROW_COUNT.max(node_count / NODES_PER_DEFERRED_ROW)
}

/// The result takes the allocation of `queue`, which is large after a bulk load.
fn take_covered_rows(
    queue: &mut VecDeque<UncoveredRow>,
    change_count: u64,
) -> VecDeque<UncoveredRow> {
    let newer_rows = queue.split_off(queue.partition_point(|row| row.change_count <= change_count));
    std::mem::replace(queue, newer_rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deferred_rows_are_limited_and_scanned_until_a_calibration_that_started_later() {
        const NODE_COUNT: usize = 500_000;
        let (mut uncovered, scanned) = (UncoveredRows::default(), UnlinkedSet::new());
        for (change_count, expected) in [(1, true), (2, true), (3, false)] {
            for slot in (1000 * change_count as u32..).take(1000) {
                scanned.insert(slot);
                uncovered.unscreened.push_back(UncoveredRow {
                    slot,
                    norm_key: 1.0,
                    change_count,
                });
            }
            assert_eq!(
                uncovered.try_defer_rows(change_count, NODE_COUNT, &scanned),
                expected
            );
            uncovered.finish_screening(change_count, &scanned);
        }
        assert_eq!(scanned.list_slots(), Vec::from_iter(1000..3000));
        assert!(!uncovered.is_calibration_due(NODE_COUNT));
        uncovered.finish_calibration(1, &scanned);
        assert_eq!(scanned.list_slots(), Vec::from_iter(2000..3000));
    }
}
