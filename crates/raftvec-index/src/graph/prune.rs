//! Selection of a diverse set of neighbors.

use std::cell::Cell;

use super::{Edge, Graph};
use crate::record::Record;

/// Pruning stops below `MAX_DEGREE`, so a list takes several reverse edges before its next pruning.
pub(super) const PRUNED_DEGREE: usize = 26;
/// Limits on `occlusion`, one per pass. The strict pass runs first so that the short edges within
/// a dense cluster cannot displace the long edges that leave it.
const OCCLUSION_LIMITS: [f32; 2] = [1.0, MAX_OCCLUSION];
const MAX_OCCLUSION: f32 = 1.2;

struct EdgeCandidate<'a> {
    edge: Edge,
    record: Record<'a>,
    /// Squared distance from the list's owner.
    distance: f32,
    /// `distance` over the squared distance from the nearest selected edge that is shorter.
    occlusion: Cell<f32>,
    is_selected: bool,
}

impl Graph<'_> {
    /// Returns all anchors and the least occluded other edges, at most `PRUNED_DEGREE` in total.
    /// `edges` come with their squared distances from the owner, in ascending order.
    pub(super) fn select_edges(&self, edges: impl Iterator<Item = (Edge, f32)>) -> Vec<Edge> {
        let mut candidates = Vec::from_iter(edges.map(|(edge, distance)| EdgeCandidate {
            edge,
            record: self.slots.get_record(edge.get_target()),
            distance,
            occlusion: Cell::new(0.0),
            is_selected: false,
        }));
        let mut index_buffer = vec![0; candidates.len()];
        let anchor_count = candidates
            .iter()
            .filter(|candidate| candidate.edge.is_anchor())
            .count();
        let mut vacancy_count = PRUNED_DEGREE.saturating_sub(anchor_count);
        let mut edges = Vec::with_capacity(PRUNED_DEGREE);
        for limit in OCCLUSION_LIMITS {
            let mut remaining = candidates.as_mut_slice();
            while edges.len() < PRUNED_DEGREE
                && let Some(candidate) = remaining.split_off_first_mut()
            {
                let is_anchor = candidate.edge.is_anchor();
                let is_eligible =
                    is_anchor || (vacancy_count > 0 && candidate.occlusion.get() <= limit);
                if is_eligible && !candidate.is_selected {
                    candidate.is_selected = true;
                    vacancy_count -= usize::from(!is_anchor);
                    edges.push(candidate.edge);
                    self.update_occlusions(candidate.record, remaining, &mut index_buffer);
                }
            }
        }
        edges
    }

    fn update_occlusions(
        &self,
        selected: Record,
        candidates: &[EdgeCandidate],
        index_buffer: &mut [usize],
    ) {
        // Filtered without a branch, because occlusion is unpredictable.
        let mut count = 0;
        for (index, candidate) in candidates.iter().enumerate() {
            index_buffer[count] = index;
            count +=
                usize::from(!candidate.is_selected & (candidate.occlusion.get() <= MAX_OCCLUSION));
        }
        let eligible = index_buffer[..count]
            .iter()
            .map(|&index| (&candidates[index], candidates[index].record));
        self.slots.estimate_squared_distances(
            selected,
            eligible,
            #[inline(always)]
            |candidate, distance| {
                let occlusion = if distance > 0.0 {
                    candidate.distance / distance
                } else {
                    f32::INFINITY
                };
                candidate.occlusion.update(|old| old.max(occlusion));
            },
        );
    }

    pub(super) fn prefetch_targets(&self, edges: &[Edge]) {
        for edge in edges {
            self.slots.prefetch_records(&[edge.get_target()]);
        }
    }

    /// Reduces the edges of `owner` to at most `PRUNED_DEGREE`.
    pub(super) fn prune_edges(&self, owner: u32, edges: &[Edge]) -> Vec<Edge> {
        self.prefetch_targets(edges);
        let mut candidates = Vec::with_capacity(edges.len());
        let items = edges.iter().map(|&edge| (edge.get_target(), edge));
        self.slots
            .estimate_node_distances(owner, items, |edge, distance| {
                candidates.push((edge, distance));
            });
        candidates.sort_unstable_by(|a, b| a.1.total_cmp(&b.1));
        self.select_edges(candidates.into_iter())
    }
}
