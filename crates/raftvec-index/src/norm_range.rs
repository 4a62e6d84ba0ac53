//! Whether a graph can serve the dot metric. Its edges follow Euclidean distances, which rank as dot
//! products do only for equal norms.

use crate::record::Record;
use crate::slots::Slots;

/// Squared norms count as equal within this fraction. The codes' error is up to about half of it.
const MAX_NORM_VARIATION: f32 = 0.04;

/// The extremes among the norms of a set of rows.
#[derive(Clone, Copy)]
pub(crate) struct NormRange {
    /// Results of [`Record::compute_norm_key`].
    min_key: f32,
    max_key: f32,
    /// The greatest squared distance from the table's center. An offset that all rows share would
    /// otherwise hide the variation.
    max_squared_residual: f32,
}

impl Default for NormRange {
    fn default() -> Self {
        Self {
            min_key: f32::INFINITY,
            max_key: f32::NEG_INFINITY,
            max_squared_residual: 0.0,
        }
    }
}

impl NormRange {
    pub fn from_slots(source: &Slots, slots: impl Iterator<Item = u32>) -> Self {
        let mut range = Self::default();
        slots.for_each(|slot| range.add_record(source.get_record(slot)));
        range
    }

    pub fn add_record(&mut self, record: Record) {
        let key = record.compute_norm_key();
        self.add_range(Self {
            min_key: key,
            max_key: key,
            max_squared_residual: record.get_squared_norm(),
        });
    }

    pub fn add_range(&mut self, other: Self) {
        self.min_key = self.min_key.min(other.min_key);
        self.max_key = self.max_key.max(other.max_key);
        self.max_squared_residual = self.max_squared_residual.max(other.max_squared_residual);
    }

    pub fn has_equal_norms(self) -> bool {
        self.max_squared_residual.is_finite()
            && self.max_key - self.min_key <= MAX_NORM_VARIATION * self.max_squared_residual
    }
}
