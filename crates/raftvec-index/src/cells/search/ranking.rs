//! Refines the rows that sketches do not exclude with their codes, and keeps the best.

use super::query::EncodedQuery;
use super::visit::Visit;
use crate::cells::blob::{prefetch_line, prefetch_values};
use crate::cells::encoding::split_code;
use crate::cells::kernels::{CellSimd, run_kernel};
use crate::kernels::Kernel;

/// The first refinement of promising rows takes this many more than `k`.
const EXTRA_REFINED_COUNT: usize = 12;
/// Promising rows are refined once there are this many more than twice `k`.
const EXTRA_PROMISING_COUNT: usize = 32;
/// A query with more deferred rows than this is one for which sketches exclude little. They are then
/// refined in the order of the scan, which reads the codes sequentially while their cells are cached.
const MAX_DEFERRED_COUNT: usize = 4096;
const MAX_DEFERRED_COUNT_PER_RESULT: usize = 32;
/// The codes that are loaded together.
const CODES_PER_STEP: usize = 64;

/// A row with the estimate from its sketch.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub estimate: f32,
    pub upper_bound: f32,
    pub visit_index: u32,
    pub position: u32,
}

/// A row with the estimate from its code.
struct RefinedRow {
    slot: u32,
    /// `None` until the row is known to be accepted.
    row: Option<u64>,
    /// The estimate less half its bound. Otherwise rows with wide bounds would displace precise ones.
    score: f32,
    estimate: f32,
    upper_bound: f32,
}

/// The greatest scores so far, in descending order, and the minimum where there is none yet.
struct TopScores(Vec<f32>);

impl TopScores {
    /// `length` is positive.
    fn new(length: usize) -> Self {
        Self(vec![f32::MIN; length])
    }

    #[inline(always)]
    fn get_lowest(&self) -> f32 {
        self.0[self.0.len() - 1]
    }

    #[inline(always)]
    fn insert_score(&mut self, score: f32) {
        if score > self.get_lowest() {
            let (rank, last) = (
                self.0.partition_point(|&other| other >= score),
                self.0.len() - 1,
            );
            self.0.copy_within(rank..last, rank + 1);
            self.0[rank] = score;
        }
    }
}

pub(super) struct Ranking<'a> {
    query: &'a EncodedQuery,
    find_row: &'a dyn Fn(u32) -> Option<u64>,
    /// Ascending. The caller has compared their originals.
    known_slots: &'a [u32],
    /// The `k` greatest scores of accepted refined rows.
    best_scores: TopScores,
    /// Likewise for the estimates from their sketches.
    best_estimates: TopScores,
    /// The lowest of `best_scores`.
    kth_score: f32,
    /// Set if `kth_score` is exact, and no estimate changes it.
    is_kth_score_fixed: bool,
    /// Candidates whose estimate exceeded the k-th score.
    promising: Vec<Candidate>,
    /// Candidates for which only the bound did. The k-th score will exclude most of them.
    deferred: Vec<Candidate>,
    refined: Vec<RefinedRow>,
    pub code_count: usize,
}

impl<'a> Ranking<'a> {
    /// `k` is positive.
    pub fn new(
        query: &'a EncodedQuery,
        k: usize,
        find_row: &'a dyn Fn(u32) -> Option<u64>,
        known_slots: &'a [u32],
    ) -> Self {
        Self {
            query,
            find_row,
            known_slots,
            best_scores: TopScores::new(k),
            best_estimates: TopScores::new(k),
            kth_score: f32::MIN,
            is_kth_score_fixed: false,
            promising: Vec::with_capacity(512),
            deferred: Vec::with_capacity(512),
            refined: Vec::with_capacity(128),
            code_count: 0,
        }
    }

    /// Counts the exact score of one of the known slots.
    pub fn add_known_score(&mut self, score: f32) {
        self.best_scores.insert_score(score);
        self.best_estimates.insert_score(score);
        self.kth_score = self.best_scores.get_lowest();
    }

    /// Makes `score` the only limit by which rows are excluded.
    pub fn fix_kth_score(&mut self, score: f32) {
        self.best_scores.0.fill(score);
        self.best_estimates.0.fill(score);
        (self.kth_score, self.is_kth_score_fixed) = (score, true);
    }

    fn is_best(&self, row: &RefinedRow) -> bool {
        row.row.is_some() && row.score >= self.kth_score
    }

    fn get_k(&self) -> usize {
        self.best_scores.0.len()
    }

    /// Returns the minimum until `k` rows are accepted.
    #[inline(always)]
    pub fn get_kth_score(&self) -> f32 {
        self.kth_score
    }

    /// Returns the score with `rank`, counted from 1, or the lowest if there are fewer.
    pub fn find_score_at(&self, rank: usize) -> Option<f32> {
        let scores = self.best_scores.0.iter().take(rank.max(1));
        scores.copied().rfind(|&score| score > f32::MIN)
    }

    /// Returns the score that the bound from a sketch must exceed. The rows of a tight cluster share their
    /// error, so it is at most the k-th estimate.
    #[inline(always)]
    pub fn get_sketch_limit(&self) -> f32 {
        self.kth_score.min(self.best_estimates.get_lowest())
    }

    #[inline(always)]
    pub fn add_candidate(&mut self, candidate: Candidate) {
        if candidate.estimate > self.kth_score {
            self.promising.push(candidate);
        } else {
            self.deferred.push(candidate);
        }
    }

    /// Refines candidates if there are many. Call it after each run of batches.
    pub fn limit_candidates(&mut self, visits: &[Visit]) {
        if self.promising.len() > 2 * self.get_k() + EXTRA_PROMISING_COUNT {
            self.refine_promising_rows(visits);
        }
        if self.deferred.len() > MAX_DEFERRED_COUNT + MAX_DEFERRED_COUNT_PER_RESULT * self.get_k() {
            self.refine_deferred_rows(visits);
        }
    }

    /// Refines the candidates whose estimates exceed the k-th score, best first, and defers the others.
    pub fn refine_promising_rows(&mut self, visits: &[Visit]) {
        let mut candidates = std::mem::take(&mut self.promising);
        let mut step_length = self.get_k() + EXTRA_REFINED_COUNT;
        while !candidates.is_empty() {
            let rest_count = candidates.len().saturating_sub(step_length);
            if rest_count > 0 {
                candidates
                    .select_nth_unstable_by(rest_count, |a, b| a.estimate.total_cmp(&b.estimate));
            }
            self.refine_rows(visits, &candidates[rest_count..]);
            candidates.truncate(rest_count);
            candidates.retain(|candidate| {
                let is_promising = candidate.estimate > self.kth_score;
                if !is_promising && candidate.upper_bound > self.get_sketch_limit() {
                    self.deferred.push(*candidate);
                }
                is_promising
            });
            step_length *= 2;
        }
        self.promising = candidates;
    }

    pub fn refine_deferred_rows(&mut self, visits: &[Visit]) {
        let mut candidates = std::mem::take(&mut self.deferred);
        candidates.retain(|candidate| candidate.upper_bound > self.get_sketch_limit());
        self.refine_rows(visits, &candidates);
        candidates.clear();
        self.deferred = candidates;
    }

    fn refine_rows(&mut self, visits: &[Visit], candidates: &[Candidate]) {
        self.code_count += candidates.len();
        let mut rows = Vec::with_capacity(CODES_PER_STEP);
        for candidates in candidates.chunks(CODES_PER_STEP) {
            run_kernel!(Kernel::get_fastest(), |simd| self
                .read_codes(simd, visits, candidates, &mut rows));
            rows.iter().for_each(|&(slot, ..)| prefetch_line(slot));
            // The best rows raise the scores that the others must exceed for a call of `find_row`.
            rows.sort_unstable_by(|a, b| b.1.score.total_cmp(&a.1.score));
            for (&slot, row, sketch_estimate) in rows.drain(..) {
                self.add_refined_row(RefinedRow { slot, ..row }, sketch_estimate);
            }
        }
    }

    /// Appends the slot, the scores and the sketch's estimate of each row that its code does not exclude.
    #[inline(always)]
    fn read_codes<'c>(
        &self,
        simd: impl CellSimd,
        visits: &[Visit<'c>],
        candidates: &[Candidate],
        rows: &mut Vec<(&'c u32, RefinedRow, f32)>,
    ) {
        let (query, layout, mut codes) = (self.query, self.query.layout, [&[][..]; CODES_PER_STEP]);
        for (code, candidate) in codes.iter_mut().zip(candidates) {
            let cell = visits[candidate.visit_index as usize].cell;
            let (block, offset) = cell.locate_position(candidate.position as usize);
            *code = block.get_code(layout, offset);
        }
        // Almost every code is a TLB miss, and those overlap only in so short a loop.
        let codes = &codes[..candidates.len()];
        codes.iter().for_each(|code| prefetch_line(code.as_ptr()));
        codes.iter().for_each(|code| prefetch_values(code));
        for (code, candidate) in codes.iter().zip(candidates) {
            let visit = &visits[candidate.visit_index as usize];
            let (scale, bias, levels) = split_code(code);
            let estimate =
                visit.centroid_score + bias + scale * query.bytes.multiply_levels(simd, levels);
            let error = scale * visit.errors.code + visit.errors.constant;
            if estimate + error > self.kth_score
                || candidate.estimate > self.best_estimates.get_lowest()
            {
                let row = RefinedRow {
                    slot: 0,
                    row: None,
                    score: estimate - 0.5 * error,
                    estimate,
                    upper_bound: estimate + error,
                };
                rows.push((
                    visit.cell.get_slot(layout, candidate.position as usize),
                    row,
                    candidate.estimate,
                ));
            }
        }
    }

    fn add_refined_row(&mut self, mut refined: RefinedRow, sketch_estimate: f32) {
        if self.known_slots.binary_search(&refined.slot).is_ok() {
            return;
        }
        let is_among_best =
            refined.score > self.kth_score || sketch_estimate > self.best_estimates.get_lowest();
        if is_among_best && !self.is_kth_score_fixed {
            refined.row = (self.find_row)(refined.slot);
            if refined.row.is_none() {
                return;
            }
            self.best_scores.insert_score(refined.score);
            self.best_estimates.insert_score(sketch_estimate);
            self.kth_score = self.best_scores.get_lowest();
        }
        self.refined.push(refined);
    }

    /// Removes and returns the accepted rows with the best `k` scores, and any that tie with them. Also
    /// returns their median estimate, or the maximum if there are none.
    pub fn take_best_rows(&mut self) -> (Vec<u64>, f32) {
        let mut refined = std::mem::take(&mut self.refined);
        let mut best = Vec::with_capacity(self.get_k());
        best.extend(refined.extract_if(.., |row| self.is_best(row)));
        self.refined = refined;
        best.sort_unstable_by(|a, b| a.estimate.total_cmp(&b.estimate));
        let median = best
            .get(best.len() / 2)
            .map_or(f32::MAX, |row| row.estimate);
        let mut rows = Vec::with_capacity(best.len());
        rows.extend(best.iter().filter_map(|refined| refined.row));
        (rows, median)
    }

    /// Lists the remaining accepted rows whose score may exceed `limit`.
    pub fn list_rows_above(&self, limit: f32) -> Vec<u64> {
        let rows = self.refined.iter().filter(|row| row.upper_bound > limit);
        (rows.filter_map(|refined| refined.row.or_else(|| (self.find_row)(refined.slot)))).collect()
    }
}
