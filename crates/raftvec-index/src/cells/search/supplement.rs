//! A search that only completes the results of a graph.
//!
//! It scans the overflow cells and the few best others, which hold the small distant topics that a beam
//! does not enter. It goes on only as far as the rows that the graph lacks could hold results.

use super::visit::Visit;
use crate::cells::cell::iter_positions;
use crate::cells::layout::Layout;

/// The first round has about this many rows.
pub(super) const FIRST_ROUND_ROW_COUNT: usize = 2048;
/// A search ends after its first round if the graph lacks a smaller share of the rows around the query.
pub(super) const MIN_UNLINKED_SHARE: f32 = 0.005;
const SAMPLED_ROWS_PER_CELL: usize = 8;

/// What a graph search has found, and what it cannot have found.
#[derive(Clone, Copy)]
pub struct GraphResults<'a> {
    /// The accepted slots that may be results, in ascending order.
    pub slots: &'a [u32],
    /// Their rows.
    pub rows: &'a [u64],
    /// `None` if the graph search has covered every row.
    pub unlinked: Option<UnlinkedRows<'a>>,
}

/// The rows to which a graph is not known to lead.
#[derive(Clone, Copy)]
pub struct UnlinkedRows<'a> {
    /// Their share of the table.
    pub share: f32,
    /// Returns whether a slot has one of them.
    pub contains_slot: &'a dyn Fn(u32) -> bool,
}

impl UnlinkedRows<'_> {
    fn measure_share(self, slots: impl Iterator<Item = u32>) -> f32 {
        let (count, unlinked_count) = slots.fold((0, 0), |(count, unlinked_count), slot| {
            (
                count + 1,
                unlinked_count + u32::from((self.contains_slot)(slot)),
            )
        });
        unlinked_count as f32 / count.max(1) as f32
    }

    /// Estimates their share of a query's results. A new topic shows in the cells of the first round, and
    /// a few new rows among old ones in the slots of the best rows.
    pub(super) fn estimate_local_share(
        self,
        layout: Layout,
        visits: &[Visit],
        best_slots: impl Iterator<Item = u32>,
    ) -> f32 {
        let sampled_slots = visits.iter().flat_map(|&Visit { cell, .. }| {
            let step = cell.row_count.div_ceil(SAMPLED_ROWS_PER_CELL).max(1);
            let positions = iter_positions(&cell.live).skip(step / 2).step_by(step);
            positions.map(move |position| *cell.get_slot(layout, position))
        });
        let shares = [
            self.measure_share(sampled_slots),
            self.measure_share(best_slots),
        ];
        shares.into_iter().fold(self.share, f32::max)
    }
}
