//! Selection of the candidates to rerank, from estimated distances and their error bounds.

use std::collections::BinaryHeap;

use ordered_float::OrderedFloat;

use crate::kernels::visit_values_within;
use crate::metric::INITIAL_CAPACITY;
use crate::query::{EncodedQuery, Estimates};
use crate::record_batch::BATCH_LENGTH;
use crate::slots::Slots;

/// The part of [`Collector::get_candidate_limit`] that does not depend on k.
const BASE_CANDIDATE_LIMIT: usize = 480;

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
    candidates: Vec<Candidate>,
    /// The least lower bound that `truncate_candidates` has dropped.
    truncation_bound: Option<f32>,
}

struct Candidate {
    row: u64,
    slot: u32,
    lower_bound: f32,
}

/// A slot, and the bounds on its distance. Both are NaN or infinite if the estimate overflowed.
#[derive(Clone, Copy)]
struct Interval {
    slot: u32,
    lower_bound: f32,
    upper_bound: f32,
}

impl Collector {
    pub fn new(k: usize) -> Self {
        Self {
            k,
            upper_bounds: BinaryHeap::with_capacity(INITIAL_CAPACITY),
            threshold: f32::INFINITY,
            candidates: Vec::with_capacity(INITIAL_CAPACITY),
            truncation_bound: None,
        }
    }

    pub fn get_k(&self) -> usize {
        self.k
    }

    /// Compares the record of each of `slots`, and keeps those that are near enough and accepted.
    pub fn scan_list(&mut self, scan: Scan, slots: &[u32]) {
        if slots.is_empty() {
            return;
        }
        scan.source.estimate_near_distances(
            scan.query,
            slots,
            self.threshold,
            |slots, estimates| {
                visit_intervals(slots, estimates, self.threshold, |interval| {
                    self.offer_slot(scan, interval)
                });
                self.threshold
            },
        );
    }

    /// Like `scan_list`, for a short list with many results. A test is a chain of cache misses, and
    /// this order needs at most about `k` of them, which `prefetch_tests` starts together.
    pub fn scan_nearest_first(
        &mut self,
        scan: Scan,
        slots: &[u32],
        prefetch_tests: &dyn Fn(&[u32]),
    ) {
        let (threshold, mut intervals) = (self.threshold, Vec::with_capacity(BATCH_LENGTH));
        scan.source
            .estimate_near_distances(scan.query, slots, threshold, |slots, estimates| {
                visit_intervals(slots, estimates, threshold, |interval| {
                    intervals.push(interval)
                });
                threshold
            });
        if intervals.len() > self.k {
            intervals.select_nth_unstable_by(self.k, |left, right| {
                left.upper_bound.total_cmp(&right.upper_bound)
            });
        }
        let mut near_slots = Vec::with_capacity(self.k.min(intervals.len()));
        for intervals in intervals.chunks(self.k) {
            let near = intervals
                .iter()
                .filter(|interval| !self.is_beyond_threshold(interval.lower_bound));
            near_slots.extend(near.map(|interval| interval.slot));
            if !near_slots.is_empty() {
                prefetch_tests(&near_slots);
                near_slots.clear();
                intervals
                    .iter()
                    .for_each(|&interval| self.offer_slot(scan, interval));
            }
        }
    }

    /// Returns the greatest lower bound of a row that can still be kept.
    pub fn get_threshold(&self) -> f32 {
        self.threshold
    }

    #[inline(always)]
    fn offer_slot(&mut self, scan: Scan, interval: Interval) {
        let Interval {
            slot,
            lower_bound,
            upper_bound,
        } = interval;
        let is_truncated = |bound: f32| lower_bound.total_cmp(&bound).is_ge();
        if !self.is_beyond_threshold(lower_bound)
            && !self.truncation_bound.is_some_and(is_truncated)
            && (scan.accepts)(slot)
        {
            let row = scan.source.get_row(slot);
            self.candidates.push(Candidate {
                row,
                slot,
                lower_bound,
            });
            self.add_upper_bound(upper_bound);
        }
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

    /// Returns the number of candidates up to which a measurement knows the exact nearest rows.
    pub fn get_candidate_limit(&self) -> usize {
        self.k
            .saturating_mul(2)
            .saturating_add(BASE_CANDIDATE_LIMIT)
    }

    /// Returns whether more rows than `get_candidate_limit` need a rerank.
    pub fn exceeds_candidate_limit(&self) -> bool {
        self.iter_kept().nth(self.get_candidate_limit()).is_some()
    }

    /// Bounds the memory of a measurement: of many rows with overlapping bounds, only
    /// `get_candidate_limit` remain. A query must not call it, because it may drop a result.
    pub fn truncate_candidates(&mut self) {
        let limit = self.get_candidate_limit();
        if self.candidates.len() > limit + limit / 2 {
            let compare = |a: &Candidate, b: &Candidate| a.lower_bound.total_cmp(&b.lower_bound);
            let (_, dropped, _) = self.candidates.select_nth_unstable_by(limit, compare);
            self.truncation_bound = Some(dropped.lower_bound);
            self.candidates.truncate(limit);
        }
    }

    /// Returns whether `truncate_candidates` has dropped a row that may be among the nearest.
    pub fn is_incomplete(&self) -> bool {
        self.truncation_bound
            .is_some_and(|bound| !self.is_beyond_threshold(bound))
    }

    fn iter_kept(&self) -> impl Iterator<Item = &Candidate> {
        let candidates = self.candidates.iter();
        candidates.filter(|candidate| !self.is_beyond_threshold(candidate.lower_bound))
    }

    /// Iterates over the slots of the rows to rerank.
    pub fn iter_slots(&self) -> impl Iterator<Item = u32> {
        self.iter_kept().map(|candidate| candidate.slot)
    }

    /// Appends the rows to rerank to `rows`.
    pub fn append_rows(&self, rows: &mut Vec<u64>) {
        rows.reserve(INITIAL_CAPACITY);
        rows.extend(self.iter_kept().map(|candidate| candidate.row));
    }
}

/// Passes each of `slots` whose lower bound is at most `threshold` to `consume`. This includes NaN,
/// so a slot whose estimate overflowed is reranked.
#[inline(always)]
fn visit_intervals(
    slots: &[u32],
    estimates: &Estimates,
    threshold: f32,
    mut consume: impl FnMut(Interval),
) {
    let lower_bounds = estimates.compute_lower_bounds();
    visit_values_within(&lower_bounds, slots.len(), threshold, |index| {
        consume(Interval {
            slot: slots[index],
            lower_bound: lower_bounds[index],
            upper_bound: estimates.distances[index] + estimates.errors[index],
        });
    });
}
