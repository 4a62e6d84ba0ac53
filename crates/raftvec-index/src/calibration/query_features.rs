//! What the first, narrow search for a query observes about how hard that query is.

use serde::{Deserialize, Serialize};

use super::DistantGrowthLimit;

/// The length of [`QueryFeatures::get_region_signals`].
pub(crate) const REGION_SIGNAL_COUNT: usize = 2;
pub(super) const SPARSENESS_INDEX: usize = 0;

/// The signals from which a [`MarginProfile`](super::MarginProfile) derives a margin. None is NaN,
/// and greater values are harder. The default is the easiest query.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct QueryFeatures {
    /// The query's distance from its nearest nodes over their *radius*, which is their distance from
    /// their own neighbors. It is near 1 for a query that could be a row. The edges were chosen for
    /// such queries: the nearest nodes of any other are rarely linked to each other.
    pub distance_ratio: f32,
    /// The query's squared distance from its nearest nodes. The nearest rows of a sparse topic include
    /// rows of dense ones, whose edges all stay in their own topic.
    pub sparseness: f32,
    /// The radius over the spread of the nearest nodes' distances. It grows with the intrinsic
    /// dimension, and so does the share of the near rows that a node has no edge to.
    pub flatness: f32,
}

impl QueryFeatures {
    /// Returns the signals that identify a topic that is harder than the other rows.
    pub fn get_region_signals(self) -> [f32; REGION_SIGNAL_COUNT] {
        [self.sparseness, self.flatness]
    }
}

/// The factors by which a query's farthest result is farther than its others. Both are finite and at
/// least 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DistanceGrowth {
    /// Over the distance of the nearest nodes.
    pub from_nearest: f32,
    /// Over the mean distance of the results, at which a margin starts. It also depends on the share of
    /// the results that are in the query's own cluster.
    pub from_mean: f32,
}

impl Default for DistanceGrowth {
    fn default() -> Self {
        Self {
            from_nearest: 1.0,
            from_mean: 1.0,
        }
    }
}

/// The signals of a query within all limits also stand for its farthest results. See
/// [`BeamSearch::reassess_tail`](crate::graph::BeamSearch::reassess_tail).
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct TailLimits {
    /// See [`FittedProfile::growth_limit`](super::FittedProfile::growth_limit).
    pub distance_growth: DistanceGrowth,
    pub distant_growth: Option<DistantGrowthLimit>,
    /// For [`QueryFeatures::sparseness`].
    pub sparseness: f32,
}
