//! Selection of the candidates to rerank, from estimated distances and their error bounds.

use std::collections::BinaryHeap;

use ordered_float::OrderedFloat;

use crate::graph::Candidate;
use crate::quantizer::EncodedQuery;
use crate::slots::Slots;

const PREFETCH_SLOT_COUNT: usize = 32;

/// Keeps every slot whose lower bound does not exceed the k-th lowest upper bound. The rerank depth
/// thus adapts to each query: a few more than `k` if the codes are precise, all rows if not.
pub(crate) struct Collector<'a> {
    slots: &'a Slots,
    query: &'a EncodedQuery,
    k: usize,
    /// The `k` lowest upper bounds.
    upper_bounds: BinaryHeap<OrderedFloat<f32>>,
    /// The greatest of `upper_bounds` once there are `k`, and infinite before.
    threshold: f32,
    /// Slots with their lower bounds.
    candidates: Vec<(u32, f32)>,
}

impl<'a> Collector<'a> {
    pub fn new(slots: &'a Slots, query: &'a EncodedQuery, k: usize) -> Self {
        Self {
            slots,
            query,
            k,
            upper_bounds: BinaryHeap::new(),
            threshold: f32::INFINITY,
            candidates: Vec::new(),
        }
    }

    /// Scans the searchable slots below `slot_count`. `accepts` is evaluated only for those that are
    /// near enough to be kept.
    pub fn scan_table(&mut self, slot_count: u32, accepts: &impl Fn(u32) -> bool) {
        let slots = self.slots;
        let searchable = (0..slot_count).filter(|&slot| slots.get_state(slot).is_searchable());
        self.scan_slots(searchable, accepts);
    }

    /// Like `scan_table`, for slots that need not be contiguous.
    pub fn scan_list(&mut self, slots: &[u32], accepts: &impl Fn(u32) -> bool) {
        for block in slots.chunks(PREFETCH_SLOT_COUNT) {
            self.slots.prefetch_records(block);
            self.scan_slots(block.iter().copied(), accepts);
        }
    }

    fn scan_slots(&mut self, slots: impl Iterator<Item = u32>, accepts: &impl Fn(u32) -> bool) {
        let query = self.query;
        self.slots
            .estimate_distances(query, slots, |slot, record, distance| {
                let error = query.compute_error_bound(record, distance);
                if !self.is_beyond_threshold(distance - error) && accepts(slot) {
                    self.add_slot(slot, distance, error);
                }
            });
    }

    /// Adds slots that are already accepted.
    pub fn add_matches(&mut self, matches: &[Candidate]) {
        for &Candidate { slot, distance } in matches {
            let error = self
                .query
                .compute_error_bound(self.slots.get_record(slot), distance);
            if !self.is_beyond_threshold(distance - error) {
                self.add_slot(slot, distance, error);
            }
        }
    }

    /// False for NaN, so a slot whose estimate overflowed is reranked.
    #[inline(always)]
    fn is_beyond_threshold(&self, lower_bound: f32) -> bool {
        lower_bound > self.threshold
    }

    #[inline(never)]
    fn add_slot(&mut self, slot: u32, distance: f32, error: f32) {
        self.candidates.push((slot, distance - error));
        let upper_bound = distance + error;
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

    /// Returns the rows to rerank.
    pub fn list_rows(&self) -> Vec<u64> {
        let kept = self
            .candidates
            .iter()
            .filter(|(_, lower_bound)| !self.is_beyond_threshold(*lower_bound));
        kept.map(|&(slot, _)| self.slots.get_row(slot)).collect()
    }
}
