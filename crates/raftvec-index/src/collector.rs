//! Selection of the candidates to rerank, from estimated distances and their error bounds.

use std::collections::BinaryHeap;

use ordered_float::OrderedFloat;

use crate::graph::Candidate;
use crate::quantizer::{EncodedQuery, Record};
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
    pub fn scan_table(&mut self, slot_count: u32, accepts: &dyn Fn(u32) -> bool) {
        self.slots.estimate_all_distances(
            self.query,
            slot_count,
            #[inline(always)]
            |slot, record, distance| {
                self.offer_slot(slot, record, distance, accepts);
            },
        );
    }

    /// Like `scan_table`, for slots that need not be contiguous.
    pub fn scan_list(&mut self, slots: &[u32], accepts: &dyn Fn(u32) -> bool) {
        for block in slots.chunks(PREFETCH_SLOT_COUNT) {
            self.slots.prefetch_records(block);
            self.slots.estimate_distances(
                self.query,
                block,
                #[inline(always)]
                |slot, record, distance| {
                    self.offer_slot(slot, record, distance, accepts);
                },
            );
        }
    }

    /// Adds slots that are already accepted.
    pub fn add_matches(&mut self, matches: &[Candidate]) {
        for &Candidate { slot, distance } in matches {
            self.offer_slot(slot, self.slots.get_record(slot), distance, &|_| true);
        }
    }

    #[inline(always)]
    fn offer_slot(
        &mut self,
        slot: u32,
        record: Record,
        distance: f32,
        accepts: &dyn Fn(u32) -> bool,
    ) {
        let error = self.query.compute_error_bound(record, distance);
        if !self.is_beyond_threshold(distance - error) {
            self.add_if_accepted(slot, distance, error, accepts);
        }
    }

    /// False for NaN, so a slot whose estimate overflowed is reranked.
    #[inline(always)]
    fn is_beyond_threshold(&self, lower_bound: f32) -> bool {
        lower_bound > self.threshold
    }

    #[cold]
    #[inline(never)]
    fn add_if_accepted(
        &mut self,
        slot: u32,
        distance: f32,
        error: f32,
        accepts: &dyn Fn(u32) -> bool,
    ) {
        if !accepts(slot) {
            return;
        }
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
