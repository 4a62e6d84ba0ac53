//! Selection of a diverse set of neighbors.

use super::{Edge, Graph};

/// Pruning stops below `MAX_DEGREE`, so a list takes several reverse edges before its next pruning.
pub(super) const PRUNED_DEGREE: usize = 26;
/// Limits on `occlusion`, one per pass. The strict pass runs first so that the short edges within
/// a dense cluster cannot displace the long edges that leave it.
const OCCLUSION_LIMITS: [f32; 2] = [1.0, MAX_OCCLUSION];
const MAX_OCCLUSION: f32 = 1.2;

pub(super) struct EdgeCandidate {
    edge: Edge,
    /// Squared distance from the list's owner.
    distance: f32,
    /// `distance` over the squared distance from the nearest selected edge that is shorter.
    occlusion: f32,
    is_selected: bool,
}

impl EdgeCandidate {
    pub fn new(edge: Edge, distance: f32) -> Self {
        Self {
            edge,
            distance,
            occlusion: 0.0,
            is_selected: false,
        }
    }
}

impl Graph<'_> {
    /// Returns all anchors and the least occluded other edges, at most `PRUNED_DEGREE` in total.
    pub(super) fn select_edges(&self, mut candidates: Vec<EdgeCandidate>) -> Vec<Edge> {
        candidates.sort_unstable_by(|a, b| a.distance.total_cmp(&b.distance));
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
                let is_eligible = is_anchor || (vacancy_count > 0 && candidate.occlusion <= limit);
                if is_eligible && !candidate.is_selected {
                    candidate.is_selected = true;
                    vacancy_count -= usize::from(!is_anchor);
                    edges.push(candidate.edge);
                    self.update_occlusions(candidate.edge.get_target(), remaining);
                }
            }
        }
        edges
    }

    fn update_occlusions(&self, selected_slot: u32, candidates: &mut [EdgeCandidate]) {
        let eligible = candidates
            .iter_mut()
            .filter(|candidate| !candidate.is_selected && candidate.occlusion <= MAX_OCCLUSION)
            .map(|candidate| (candidate.edge.get_target(), candidate));
        self.slots
            .estimate_node_distances(selected_slot, eligible, |candidate, distance| {
                let occlusion = if distance > 0.0 {
                    candidate.distance / distance
                } else {
                    f32::INFINITY
                };
                candidate.occlusion = candidate.occlusion.max(occlusion);
            });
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
                candidates.push(EdgeCandidate::new(edge, distance));
            });
        self.select_edges(candidates)
    }
}
