//! What the first, narrow search for a query observes about how hard that query is.

/// The length of [`Difficulty::get_region_signals`].
pub(crate) const REGION_SIGNAL_COUNT: usize = 2;

/// The signals from which a [`MarginProfile`](super::MarginProfile) derives a margin. None is NaN,
/// and greater values are harder. The default is the easiest query.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Difficulty {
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

impl Difficulty {
    /// Returns the signals that identify a topic that is harder than the other rows.
    pub fn get_region_signals(self) -> [f32; REGION_SIGNAL_COUNT] {
        [self.sparseness, self.flatness]
    }
}
