//! The rows and tables for which calibrated margins cannot keep the recall, so that searches scan them.
//!
//! - The rows of a small distant topic attach to different parts of the graph, and a sample has too
//!   few of them to notice. They are *isolated*: their edges are unusually long.
//! - Edges follow Euclidean distances, which rank as the dot product does only for equal norms.

use std::collections::BTreeMap;

use rand::prelude::*;
use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::slots::Slots;

/// A row is isolated, however many there are, if the mean squared length of its edges exceeds the median
/// of the table or of its region by this factor.
const CERTAIN_LENGTH_RATIO: f32 = 1.5;
/// Many ordinary rows exceed this factor. Of those below `CERTAIN_LENGTH_RATIO`, a calibration selects the
/// greatest ratios: at most one row in `NODES_PER_MARGINAL_ROW`, and at most `MAX_MARGINAL_COUNT`.
const MARGINAL_LENGTH_RATIO: f32 = 1.25;
const NODES_PER_MARGINAL_ROW: usize = 32;
const MAX_MARGINAL_COUNT: usize = 4096;
/// A *region* has the rows that are nearest to one sampled row. Without regions, a sparse topic with most
/// of the rows would hide the isolated rows beside a dense one.
const SLOTS_PER_REGION: usize = 512;
const MAX_REGION_COUNT: usize = 64;
/// Squared norms count as equal within this fraction. The codes' error is up to about half of it.
const MAX_NORM_VARIATION: f32 = 0.04;

/// Returns random slots below `slot_count`. Each that is linked defines a region.
pub(crate) fn sample_region_slots(slot_count: u32) -> Vec<u32> {
    let count = MAX_REGION_COUNT.min(slot_count as usize / SLOTS_PER_REGION);
    (0..slot_count).sample(&mut SmallRng::seed_from_u64(slot_count.into()), count)
}

#[derive(Clone, Copy)]
pub(crate) struct RowEdges {
    pub slot: u32,
    /// The nearest of the slots that define regions.
    pub region_slot: Option<u32>,
    pub mean_squared_length: f32,
}

fn find_median_length(rows: &mut [RowEdges]) -> Option<f32> {
    let compare =
        |a: &RowEdges, b: &RowEdges| a.mean_squared_length.total_cmp(&b.mean_squared_length);
    (!rows.is_empty()).then(|| {
        rows.select_nth_unstable_by(rows.len() / 2, compare)
            .1
            .mean_squared_length
    })
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct IsolatedRow {
    slot: u32,
    length_ratio: f32,
}

/// The linked rows that every search scans.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct IsolatedRows {
    /// In ascending order of `slot`.
    rows: Vec<IsolatedRow>,
    /// The median `mean_squared_length` at the last selection, if there was one.
    median_length: Option<f32>,
    /// Likewise for each region, by the slot that defines it.
    region_lengths: BTreeMap<u32, f32>,
    /// The limit of the rows below `CERTAIN_LENGTH_RATIO`.
    max_marginal_count: usize,
}

impl IsolatedRows {
    /// Selects among all `rows` of a graph.
    pub fn select_rows(mut rows: Vec<RowEdges>) -> Self {
        let mut regions = BTreeMap::<u32, Vec<RowEdges>>::new();
        for &row in &rows {
            if let Some(slot) = row.region_slot {
                regions.entry(slot).or_default().push(row);
            }
        }
        let find_length =
            |(slot, mut rows): (u32, Vec<_>)| Some((slot, find_median_length(&mut rows)?));
        let empty = Self {
            rows: Vec::new(),
            median_length: find_median_length(&mut rows),
            region_lengths: regions.into_iter().filter_map(find_length).collect(),
            max_marginal_count: MAX_MARGINAL_COUNT.min(rows.len() / NODES_PER_MARGINAL_ROW),
        };
        empty.add_rows(&rows)
    }

    /// Returns a copy with those of `new_rows` that are isolated.
    pub fn add_rows(&self, new_rows: &[RowEdges]) -> Self {
        let compute_ratio = |row: &RowEdges| {
            let region_length = row
                .region_slot
                .and_then(|slot| self.region_lengths.get(&slot));
            let median = self
                .median_length?
                .min(region_length.copied().unwrap_or(f32::MAX));
            let (slot, length_ratio) = (row.slot, row.mean_squared_length / median);
            (length_ratio > MARGINAL_LENGTH_RATIO).then_some(IsolatedRow { slot, length_ratio })
        };
        let mut result = self.clone();
        let rows = &mut result.rows;
        rows.extend(new_rows.iter().filter_map(compute_ratio));
        let certain_count = rows
            .iter()
            .filter(|row| row.length_ratio > CERTAIN_LENGTH_RATIO)
            .count();
        let max_count = certain_count.saturating_add(self.max_marginal_count);
        if rows.len() > max_count {
            rows.select_nth_unstable_by(max_count, |a, b| {
                b.length_ratio.total_cmp(&a.length_ratio)
            });
            rows.truncate(max_count);
        }
        rows.sort_by_key(|row| row.slot);
        rows.dedup_by_key(|row| row.slot);
        rows.shrink_to_fit();
        result
    }

    pub fn list_region_slots(&self) -> Vec<u32> {
        self.region_lengths.keys().copied().collect()
    }

    pub fn retain_slots(&mut self, should_keep: impl Fn(u32) -> bool) {
        self.rows.retain(|row| should_keep(row.slot));
        self.region_lengths.retain(|&slot, _| should_keep(slot));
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
        self.rows.capacity() * size_of::<IsolatedRow>()
    }
}

/// The extremes among the norms of a set of rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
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
    pub fn add_slot(&mut self, source: &Slots, slot: u32) {
        self.add_record(source.get_record(slot));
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
