//! The rows and tables for which calibrated margins cannot keep the recall, so that searches scan them.
//!
//! - The rows of a small distant topic attach to different parts of the graph, and a sample has too
//!   few of them to notice. They are *isolated*: their edges are unusually long.
//! - Edges follow Euclidean distances, which rank as the dot product does only for equal norms.

use serde::{Deserialize, Serialize};

use crate::coverage::read_norm_key;
use crate::slots::Slots;

/// A row is isolated if the mean squared length of its edges exceeds the median by this factor.
const MIN_LENGTH_RATIO: f32 = 1.25;
/// A calibration selects at most one row in this many, and at most `MAX_ISOLATED_COUNT`.
const NODES_PER_ISOLATED_ROW: usize = 32;
const MAX_ISOLATED_COUNT: usize = 4096;
/// Squared norms count as equal within this fraction. The codes' error is up to about half of it.
const MAX_NORM_VARIATION: f32 = 0.04;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RowEdges {
    pub slot: u32,
    pub mean_squared_length: f32,
}

/// The linked rows that every search scans.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct IsolatedRows {
    /// In ascending order of `slot`.
    rows: Vec<RowEdges>,
    /// A row with a greater `mean_squared_length` is isolated. `None` before the first selection.
    length_limit: Option<f32>,
    /// Twice the limit of a selection, so that the rows that are linked until the next one fit.
    capacity: usize,
}

impl IsolatedRows {
    /// Selects among all `rows` of a graph.
    pub fn select_rows(mut rows: Vec<RowEdges>) -> Self {
        let max_count = MAX_ISOLATED_COUNT.min(rows.len() / NODES_PER_ISOLATED_ROW);
        let length_limit = (!rows.is_empty()).then(|| {
            let median_rank = rows.len() / 2;
            (MIN_LENGTH_RATIO * find_length_at_rank(&mut rows, median_rank))
                .max(find_length_at_rank(&mut rows, max_count))
        });
        let empty = Self {
            rows: Vec::new(),
            length_limit,
            capacity: 2 * max_count,
        };
        empty.add_rows(rows)
    }

    /// Returns a copy with those of `new_rows` that are isolated.
    pub fn add_rows(&self, mut new_rows: Vec<RowEdges>) -> Self {
        let limit = self.length_limit.unwrap_or(f32::INFINITY);
        new_rows.retain(|row| row.mean_squared_length > limit);
        let mut rows = [&self.rows[..], &new_rows].concat();
        if rows.len() > self.capacity {
            find_length_at_rank(&mut rows, self.capacity);
            rows.truncate(self.capacity);
        }
        rows.sort_by_key(|row| row.slot);
        rows.dedup_by_key(|row| row.slot);
        Self { rows, ..*self }
    }

    pub fn retain_slots(&mut self, should_keep: impl Fn(u32) -> bool) {
        self.rows.retain(|row| should_keep(row.slot));
    }

    /// Returns the union with the ascending `slots`, in ascending order.
    pub fn merge_slots(&self, mut slots: Vec<u32>) -> Vec<u32> {
        slots.extend(self.rows.iter().map(|row| row.slot));
        // The stable sort merges the two runs in linear time.
        slots.sort();
        slots.dedup();
        slots
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<RowEdges>()
    }
}

/// Returns the length of the row that `rank` longer ones precede, and moves those to the front.
fn find_length_at_rank(rows: &mut [RowEdges], rank: usize) -> f32 {
    let compare =
        |a: &RowEdges, b: &RowEdges| b.mean_squared_length.total_cmp(&a.mean_squared_length);
    let (_, row, _) = rows.select_nth_unstable_by(rank, compare);
    row.mean_squared_length
}

/// The extremes among the norms of a set of rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct NormRange {
    /// Results of [`read_norm_key`].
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
    pub fn add_slot(&mut self, source: &Slots, slot: u32) {
        let key = read_norm_key(source, slot);
        self.add_range(Self {
            min_key: key,
            max_key: key,
            max_squared_residual: source.get_record(slot).get_squared_norm(),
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
