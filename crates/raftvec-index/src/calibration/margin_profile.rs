//! The margin of a search as a function of its query's [`QueryFeatures`].

use serde::{Deserialize, Serialize};

use super::{QueryFeatures, REGION_SIGNAL_COUNT};

/// The share by which the far margin is raised from twice the end of its ramp on.
const MAX_RESERVE: f32 = 0.3;
/// A query with a greater distance ratio gets the far margin and the whole reserve, even if the
/// fitted ramp ends later, times [`DISTANT_MARGIN_FACTOR`]. Journal 205 compares this with a scan.
const MAX_RAMP_DISTANCE_RATIO: f32 = 2.0;
const DISTANT_MARGIN_FACTOR: f32 = 1.3;

/// Raises the margin while one signal grows from `start` to `end`. The default has no effect.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ramp {
    pub start: f32,
    pub end: f32,
    /// The least margin from `end` on.
    pub margin: f32,
}

impl Ramp {
    fn get_margin(self, near_margin: f32, signal: f32) -> f32 {
        if signal <= self.start || self.margin <= near_margin {
            near_margin
        } else if signal < self.end {
            let weight = (signal - self.start) / (self.end - self.start);
            interpolate_geometrically(near_margin, self.margin, weight)
        } else {
            self.margin
        }
    }
}

/// A query gets the greatest margin of any ramp.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MarginProfile {
    /// The margin of a query whose signals are below all ramps.
    pub near_margin: f32,
    /// For [`QueryFeatures::distance_ratio`].
    pub far: Ramp,
    /// One per [`QueryFeatures::get_region_signals`].
    pub regions: [Ramp; REGION_SIGNAL_COUNT],
}

impl MarginProfile {
    pub fn from_constant(near_margin: f32) -> Self {
        Self {
            near_margin,
            ..Self::default()
        }
    }

    pub fn get_margin(&self, features: QueryFeatures) -> f32 {
        let pairs = self.regions.iter().zip(features.get_region_signals());
        pairs
            .chain([(&self.far, features.distance_ratio)])
            .map(|(ramp, signal)| ramp.get_margin(self.near_margin, signal))
            .fold(0.0, f32::max)
    }

    /// Like `get_margin`, with a reserve that grows with the distance beyond the rows' own ratios.
    /// The probes cover few of the possible queries at such ratios, and ordinary queries are unaffected.
    pub fn get_margin_with_reserve(self, mut features: QueryFeatures) -> f32 {
        let mut distant_factor = 1.0;
        if features.distance_ratio > MAX_RAMP_DISTANCE_RATIO {
            (features.distance_ratio, distant_factor) = (f32::MAX, DISTANT_MARGIN_FACTOR);
        }
        let excess = features.distance_ratio / self.far.end.max(f32::MIN_POSITIVE) - 1.0;
        let factor = 1.0 + MAX_RESERVE * excess.clamp(0.0, 1.0);
        self.with_far_margin(self.far.margin.max(self.near_margin) * factor)
            .get_margin(features)
            * distant_factor
    }

    pub fn with_far_margin(mut self, margin: f32) -> Self {
        self.far.margin = margin;
        self
    }

    pub fn scale_near_margin(mut self, factor: f32) -> Self {
        self.near_margin *= factor;
        self
    }

    pub fn scale_region_margins(mut self, factor: f32) -> Self {
        for ramp in &mut self.regions {
            ramp.margin = ramp.margin.max(self.near_margin) * factor;
        }
        self
    }

    /// Scales the margins of the queries that resemble rows. The nearest row of any other query is
    /// hardly easier to find than its tenth.
    pub fn scale_inner_margins(self, factor: f32) -> Self {
        self.with_far_margin(self.far.margin.max(self.near_margin))
            .scale_region_margins(factor)
            .scale_near_margin(factor)
    }

    pub fn scale_margins(self, factor: f32) -> Self {
        self.scale_region_margins(factor)
            .scale_near_margin(factor)
            .with_far_margin(self.far.margin * factor)
    }
}

pub(super) fn interpolate_geometrically(start: f32, end: f32, weight: f32) -> f32 {
    start * (end / start).powf(weight)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distant_query_gets_the_whole_reserve_although_the_ramp_ends_later() {
        let far = Ramp {
            start: 1.5,
            end: 3.5,
            margin: 1.0,
        };
        let profile = MarginProfile {
            far,
            ..MarginProfile::from_constant(0.25)
        };
        let margins = [1.0, 2.1].map(|distance_ratio| {
            profile.get_margin_with_reserve(QueryFeatures {
                distance_ratio,
                ..QueryFeatures::default()
            })
        });
        assert_eq!(margins, [0.25, (1.0 + MAX_RESERVE) * DISTANT_MARGIN_FACTOR]);
    }
}
