//! A search that only completes the results of a graph.
//!
//! It scans the overflow cells and the few best others, which hold the small distant topics that a beam
//! does not enter. It goes on only as far as the rows that the graph lacks could hold results, and ends
//! with the round for rare rows.

use super::visit::Visit;
use crate::cells::cell::{CellKind, iter_positions};
use crate::cells::layout::Layout;

/// The first round has about this many rows.
pub(super) const FIRST_ROUND_ROW_COUNT: usize = 2048;
/// The stopping rule ends after its first round if the graph lacks a smaller share of the rows around the query.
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
    /// The part of `share` that has no edges. The others only await a check, and the graph finds them
    /// unless they form a new topic.
    pub edgeless_share: f32,
    /// Returns whether a slot has one of them.
    pub contains_slot: &'a dyn Fn(u32) -> bool,
}

impl UnlinkedRows<'_> {
    /// Estimates their share of a query's `k` results. A new topic shows in the cells of the first round,
    /// or in `best_slots`. What their overall share and chance explain is discounted, because an overestimate is expensive.
    pub(super) fn estimate_local_share(
        self,
        layout: Layout,
        visits: &[Visit],
        k: usize,
        best_slots: impl Iterator<Item = u32>,
    ) -> f32 {
        let (mut sampled_count, mut unlinked_count) = (0.0f32, 0.0f32);
        for &Visit { cell, .. } in visits
            .iter()
            .filter(|visit| visit.cell.header.kind == CellKind::Routed)
        {
            let step = cell.row_count.div_ceil(SAMPLED_ROWS_PER_CELL).max(1);
            for position in iter_positions(&cell.live).skip(step / 2).step_by(step) {
                sampled_count += 1.0;
                unlinked_count += f32::from((self.contains_slot)(*cell.get_slot(layout, position)));
            }
        }
        let compute_excess = |count: f32, total: f32| {
            let expected_count = self.share * total;
            (count - expected_count - 2.0 * expected_count.sqrt())
                / (total - expected_count).max(1.0)
        };
        let best_count = best_slots
            .filter(|&slot| (self.contains_slot)(slot))
            .count();
        let best_share =
            f32::from(best_count >= k.min(2)) * compute_excess(best_count as f32, k as f32);
        let excess = compute_excess(unlinked_count, sampled_count).max(best_share);
        (self.edgeless_share + excess.max(0.0)).min(1.0)
    }
}
