//! The margin of a search as a function of how unlike the rows its query is.

use serde::{Deserialize, Serialize};

/// The share by which the margin is raised from twice the `far_ratio` on.
const MAX_RESERVE: f32 = 0.3;

/// A query's *distance ratio* is its distance from its nearest nodes over their distance from their
/// own neighbors. It is near 1 for a query that could be a row. The edges were chosen for such
/// queries: the nearest nodes of any other are rarely linked to each other, and need a wider margin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MarginProfile {
    /// The margin up to `near_ratio`.
    pub near_margin: f32,
    /// The margin from `far_ratio` on. At least `near_margin`.
    pub far_margin: f32,
    pub near_ratio: f32,
    pub far_ratio: f32,
}

impl MarginProfile {
    pub fn get_margin(self, distance_ratio: f32) -> f32 {
        if distance_ratio <= self.near_ratio {
            self.near_margin
        } else if distance_ratio < self.far_ratio {
            let weight = (distance_ratio - self.near_ratio) / (self.far_ratio - self.near_ratio);
            interpolate_geometrically(self.near_margin, self.far_margin, weight)
        } else {
            self.far_margin
        }
    }

    /// Like `get_margin`, with a reserve that grows with the distance beyond the rows' own ratios.
    /// The probes cover few of the possible queries at such ratios, and ordinary queries are unaffected.
    pub fn get_margin_with_reserve(self, distance_ratio: f32) -> f32 {
        let excess = (distance_ratio / self.far_ratio.max(f32::MIN_POSITIVE) - 1.0).clamp(0.0, 1.0);
        self.get_margin(distance_ratio) * (1.0 + MAX_RESERVE * excess)
    }

    pub fn scale_margins(self, factor: f32) -> Self {
        Self {
            near_margin: self.near_margin * factor,
            far_margin: self.far_margin * factor,
            ..self
        }
    }
}

pub(super) fn interpolate_geometrically(start: f32, end: f32, weight: f32) -> f32 {
    start * (end / start).powf(weight)
}
