//! Selection of a diverse set of neighbors.

use std::cell::RefCell;

use super::{Edge, Graph, MAX_DEGREE};
use crate::dense::{CodeMatrix, Lanes, Panel, lower_minima};
use crate::kernels::LANE_COUNT;
use crate::query::EncodedQuery;
use crate::slots::Slots;

/// Pruning stops below `MAX_DEGREE`, so a list takes several reverse edges before its next pruning.
const PRUNED_DEGREE: usize = 26;
/// Per pass, the greatest ratio of a candidate's squared distances from the owner and from a nearer
/// selected edge. The strict pass runs first so that the short edges within a dense cluster cannot
/// displace the long edges that leave it.
const OCCLUSION_LIMITS: [f32; 2] = [1.0, 1.2];

/// The squared distance from each candidate to each later one. The first candidate needs no lane,
/// so a full list and one more edge fit in two panels.
#[derive(Default)]
struct PairDistances {
    codes: CodeMatrix,
    panel: Panel,
    /// By the later candidate's group of lanes, then by the earlier candidate.
    distances: Vec<Lanes<f32>>,
    /// For each candidate, the distance to the nearest earlier one that is an occluder.
    minima: Vec<Lanes<f32>>,
}

thread_local! {
    static PAIR_DISTANCES: RefCell<PairDistances> = RefCell::default();
}

impl PairDistances {
    fn compute_distances(&mut self, source: &Slots, slots: &[u32]) {
        let (count, group_count) = (
            slots.len(),
            slots.len().saturating_sub(1).div_ceil(LANE_COUNT),
        );
        self.codes.load_slots(source, slots);
        self.minima.resize(group_count, Lanes::default());
        let length = self.distances.len().max(group_count * count);
        self.distances.resize(length, Lanes::default());
        for group in 0..group_count {
            let lanes = 1 + group * LANE_COUNT..count.min(1 + (group + 1) * LANE_COUNT);
            let distances = &mut self.distances[group * count..][..lanes.end - 1];
            self.panel.load_rows(&self.codes, lanes);
            self.panel.compute_distances(&self.codes, distances);
        }
    }

    fn clear_occluders(&mut self) {
        self.minima.fill([f32::INFINITY; LANE_COUNT]);
    }

    fn add_occluder(&mut self, index: usize) {
        for group in index / LANE_COUNT..self.minima.len() {
            let distances = &self.distances[group * self.codes.get_row_count() + index];
            lower_minima(&mut self.minima[group], distances);
        }
    }

    /// All occluders must precede `index`. A copy of an occluder is always occluded.
    fn is_occluded(&self, index: usize, owner_distance: f32, limit: f32) -> bool {
        let lane = index.checked_sub(1);
        let minimum = lane.map_or(f32::INFINITY, |lane| self.minima.as_flattened()[lane]);
        (minimum == 0.0) | (owner_distance > limit * minimum)
    }
}

impl Graph<'_> {
    /// Returns all anchors and the least occluded other edges, at most `PRUNED_DEGREE` in total.
    /// `candidates` come with their squared distances from the owner, in ascending order.
    pub(super) fn select_edges(&self, candidates: &[(Edge, f32)]) -> Vec<Edge> {
        let slots = Vec::from_iter(candidates.iter().map(|(edge, _)| edge.get_target()));
        let mut selection = Vec::from_iter(candidates.iter().map(|(edge, _)| edge.is_anchor()));
        let mut edges = Vec::with_capacity(MAX_DEGREE);
        edges.extend(
            candidates
                .iter()
                .map(|&(edge, _)| edge)
                .filter(|edge| edge.is_anchor()),
        );
        PAIR_DISTANCES.with_borrow_mut(|pairs| {
            pairs.compute_distances(self.slots, &slots);
            for limit in OCCLUSION_LIMITS {
                pairs.clear_occluders();
                for (index, &(edge, distance)) in candidates.iter().enumerate() {
                    if edges.len() >= PRUNED_DEGREE {
                        return;
                    }
                    if !selection[index] {
                        if pairs.is_occluded(index, distance, limit) {
                            continue;
                        }
                        selection[index] = true;
                        edges.push(edge);
                    }
                    pairs.add_occluder(index);
                }
            }
        });
        edges.truncate(PRUNED_DEGREE);
        edges
    }

    /// Reduces the edges of `owner` to at most `PRUNED_DEGREE`.
    pub(super) fn prune_edges(&self, owner: u32, edges: &[Edge]) -> Vec<Edge> {
        let slots = Vec::from_iter(edges.iter().map(|edge| edge.get_target()));
        let order = self.rank_slots(owner, &slots);
        let candidates = order.map(|(index, distance)| (edges[index], distance));
        self.select_edges(&Vec::from_iter(candidates))
    }

    /// Returns the indexes of `slots` and their squared distances from `origin`, in stable order.
    pub(super) fn rank_slots(
        &self,
        origin: u32,
        slots: &[u32],
    ) -> impl Iterator<Item = (usize, f32)> + use<> {
        self.slots.prefetch_records(slots);
        let query = EncodedQuery::from_record(self.slots.get_record(origin));
        let mut keys = Vec::with_capacity(slots.len());
        self.slots
            .estimate_distances(&query, slots.iter().copied(), |slots, estimates| {
                // Distances are not negative, so their bits have the same order.
                let pairs = (keys.len() as u64..).zip(&estimates.distances[..slots.len()]);
                keys.extend(
                    pairs.map(|(index, distance)| u64::from(distance.to_bits()) << 32 | index),
                );
            });
        keys.sort_unstable();
        keys.into_iter()
            .map(|key| (key as u32 as usize, f32::from_bits((key >> 32) as u32)))
    }
}
