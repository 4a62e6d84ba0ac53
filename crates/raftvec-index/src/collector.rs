//! Selection of the candidates to rerank, from estimated distances and their error bounds.

use std::collections::BinaryHeap;

use ordered_float::OrderedFloat;

use crate::kernels::visit_values_within;
use crate::query::{EncodedQuery, Estimates};
use crate::slots::Slots;

/// The number of slots that a scan of a table lists at a time.
const SCAN_BLOCK_LENGTH: u32 = 8192;
/// Enough for a typical query.
pub(crate) const INITIAL_CAPACITY: usize = 32;

/// What a [`Collector`] compares, and which slots it may keep.
#[derive(Clone, Copy)]
pub(crate) struct Scan<'a> {
    pub source: &'a Slots,
    pub query: &'a EncodedQuery,
    /// Evaluated only for slots that are near enough to be kept.
    pub accepts: &'a dyn Fn(u32) -> bool,
}

/// Keeps every row whose lower bound does not exceed the k-th lowest upper bound. The rerank depth
/// thus adapts to each query: a few more than `k` if the codes are precise, all rows if not.
pub(crate) struct Collector {
    k: usize,
    /// The `k` lowest upper bounds.
    upper_bounds: BinaryHeap<OrderedFloat<f32>>,
    /// The greatest of `upper_bounds` once there are `k`, and infinite before.
    threshold: f32,
    /// Rows with their lower bounds.
    candidates: Vec<(u64, f32)>,
}

impl Collector {
    pub fn new(k: usize) -> Self {
        Self {
            k,
            upper_bounds: BinaryHeap::with_capacity(INITIAL_CAPACITY),
            threshold: f32::INFINITY,
            candidates: Vec::with_capacity(INITIAL_CAPACITY),
        }
    }

    /// Scans the searchable slots below `slot_count`.
    pub fn scan_table(&mut self, scan: Scan, slot_count: u32) {
        for start in (0..slot_count).step_by(SCAN_BLOCK_LENGTH as usize) {
            let slots = start..slot_count.min(start + SCAN_BLOCK_LENGTH);
            self.scan_list(scan, &scan.source.list_searchable(slots));
        }
    }

    /// Like `scan_table`, for slots that need not be contiguous.
    pub fn scan_list(&mut self, scan: Scan, slots: &[u32]) {
        if slots.is_empty() {
            return;
        }
        scan.source.estimate_near_distances(
            scan.query,
            slots,
            self.threshold,
            |slots, estimates| {
                self.offer_slots(scan, slots, estimates);
                self.threshold
            },
        );
    }

    /// Returns the greatest lower bound of a row that can still be kept.
    pub fn get_threshold(&self) -> f32 {
        self.threshold
    }

    #[inline(always)]
    fn offer_slots(&mut self, scan: Scan, slots: &[u32], estimates: &Estimates) {
        let Estimates {
            distances, errors, ..
        } = estimates;
        let lower_bounds = estimates.compute_lower_bounds();
        // This includes NaN, so a slot whose estimate overflowed is reranked.
        visit_values_within(&lower_bounds, slots.len(), self.threshold, |index| {
            if !self.is_beyond_threshold(lower_bounds[index]) && (scan.accepts)(slots[index]) {
                let row = scan.source.get_row(slots[index]);
                self.candidates.push((row, lower_bounds[index]));
                self.add_upper_bound(distances[index] + errors[index]);
            }
        });
    }

    fn is_beyond_threshold(&self, lower_bound: f32) -> bool {
        lower_bound > self.threshold
    }

    fn add_upper_bound(&mut self, upper_bound: f32) {
        if upper_bound.is_finite() && upper_bound < self.threshold {
            if self.upper_bounds.len() == self.k {
                self.upper_bounds.pop();
            }
            self.upper_bounds.push(OrderedFloat(upper_bound));
            if self.upper_bounds.len() == self.k
                && let Some(greatest) = self.upper_bounds.peek()
            {
                self.threshold = greatest.0;
            }
        }
    }

    /// Appends the rows to rerank to `rows`.
    pub fn append_rows(&self, rows: &mut Vec<u64>) {
        let candidates = self.candidates.iter();
        let kept = candidates.filter(|(_, lower_bound)| !self.is_beyond_threshold(*lower_bound));
        rows.reserve(INITIAL_CAPACITY);
        rows.extend(kept.map(|&(row, _)| row));
    }
}
