//! One query's recall at every beam width, from which a search with any margins can be replayed.

use super::{DistanceGrowth, MarginProfile, QueryFeatures, estimate_width_factor};

/// The state of a search for one k at one beam width.
#[derive(Clone, Copy)]
pub(crate) struct Observation {
    pub width: f32,
    /// A search with at most this margin stops at `width` or earlier.
    pub margin: f32,
    pub recall: f32,
    /// The recall of the nearest [`MERGED_K`](super::MERGED_K) rows. Meaningless for a smaller k.
    pub leading_recall: f32,
}

/// How a replayed search ends.
#[derive(Clone, Copy)]
pub(crate) struct Outcome {
    /// The cost, including that of a scan, as a beam width.
    pub width: f32,
    pub recall: f32,
}

#[derive(Clone)]
pub(crate) struct RecallCurve {
    pub(super) features: QueryFeatures,
    /// In ascending order of width and margin. The first has the least width for this k.
    pub(super) observations: Vec<Observation>,
    /// Whether the observations end because the search has found the nearest rows. Otherwise a
    /// search that goes beyond them scans.
    pub is_saturated: bool,
    /// The [distance growth](crate::graph::BeamSearch::compute_distance_growth) at the last observation.
    pub distance_growth: DistanceGrowth,
    /// Likewise the [tail distance](crate::graph::BeamSearch::compute_tail_distance).
    pub tail_distance: f32,
}

impl RecallCurve {
    pub fn new(features: QueryFeatures) -> Self {
        Self {
            features,
            observations: Vec::new(),
            is_saturated: false,
            distance_growth: DistanceGrowth::default(),
            tail_distance: 0.0,
        }
    }

    pub fn add_observation(&mut self, mut observation: Observation) {
        let previous_margin = self.observations.last().map_or(0.0, |last| last.margin);
        observation.margin = observation.margin.max(previous_margin);
        self.observations.push(observation);
    }

    /// Makes replays report `leading_recall`.
    pub(super) fn use_leading_recall(&mut self) {
        for observation in &mut self.observations {
            observation.recall = observation.leading_recall;
        }
    }

    pub fn has_observations(&self) -> bool {
        !self.observations.is_empty()
    }

    /// Returns the margin of the narrowest beam. The lower it is, the harder the query.
    pub(super) fn get_initial_margin(&self) -> f32 {
        self.observations.first().map_or(0.0, |first| first.margin)
    }

    /// Follows the steps of a real search, which scans once its beam exceeds `max_width`.
    pub fn replay_search(&self, margins: &MarginProfile, max_width: f32) -> Outcome {
        let points = &self.observations;
        let scan = Outcome {
            width: max_width + points.last().map_or(0.0, |last| last.width),
            recall: 1.0,
        };
        let margin = margins.get_margin(self.features);
        let index = points.partition_point(|point| point.margin < margin);
        let Some(before) = points.get(index.saturating_sub(1)) else {
            return scan;
        };
        match points.get(index) {
            Some(after) => {
                // At the first observation the quotient is negative or NaN, which `max` ignores.
                let weight = ((margin - before.margin) / (after.margin - before.margin)).max(0.0);
                Outcome {
                    width: before.width + weight * (after.width - before.width),
                    recall: before.recall + weight * (after.recall - before.recall),
                }
            }
            None if self.is_saturated => Outcome {
                width: (before.width * estimate_width_factor(margin / before.margin))
                    .min(scan.width),
                recall: before.recall,
            },
            None => scan,
        }
    }
}
