//! Exact top-k search by MaxScore, with each segment as one window.
//!
//! The terms whose upper bounds sum to less than the current threshold are *optional*: a row that
//! has no other term cannot be a result. Only the other, *essential* lists are scanned. The optional
//! ones are probed for each row that is found, until its upper bound falls below the threshold.

use crate::bitmap::{WORD_BITS, list_set_bits, set_bit};
use crate::collector::{Collector, RowSelector, ScoredRow};
use crate::error::SearchCancelled;
use crate::live_segment::LiveSegment;
use crate::segment::{PostingList, Segment};
use crate::vector::SparseVector;

/// Bounds are summed in another order than scores. Relative to the sum of all bounds, the rounding
/// error of `MAX_TERM_COUNT` additions of `f64` is below 1e-11.
const RELATIVE_ROUNDING_MARGIN: f64 = 1e-9;
const LOOKUPS_PER_CANCELLATION_CHECK: usize = 1 << 14;

/// A term of the query that occurs in the current segment.
#[derive(Clone, Copy)]
struct QueryTerm<'a> {
    list: PostingList<'a>,
    weight: f64,
    /// No row's product for this term has a greater absolute value.
    upper_bound: f64,
}

impl QueryTerm<'_> {
    #[inline]
    fn find_product(&self, offset: usize) -> Option<f64> {
        (self.list.find_value(offset)).map(|value| self.weight * f64::from(value))
    }
}

fn find_terms<'a>(
    segment: &'a Segment,
    query: &SparseVector,
) -> impl Iterator<Item = QueryTerm<'a>> {
    query.iter().filter_map(|(term, weight)| {
        let (list, weight) = (segment.find_list(term)?, f64::from(weight));
        Some(QueryTerm {
            list,
            weight,
            upper_bound: weight.abs() * f64::from(list.max_magnitude),
        })
    })
}

/// Defines [`ScoredRow::score`]. Returns `None` if the row has none of the ascending `terms`.
fn compute_score<'a>(terms: impl Iterator<Item = QueryTerm<'a>>, offset: usize) -> Option<f32> {
    let products = terms.filter_map(|term| term.find_product(offset));
    (products.reduce(|sum, product| sum + product)).map(|sum| sum as f32)
}

pub(crate) fn score_offset(segment: &Segment, query: &SparseVector, offset: usize) -> Option<f32> {
    compute_score(find_terms(segment, query), offset)
}

pub(crate) fn search_segments(
    segments: &[LiveSegment],
    query: &SparseVector,
    limit: usize,
    selector: &(impl RowSelector + ?Sized),
) -> Result<Vec<ScoredRow>, SearchCancelled> {
    if limit == 0 {
        return Ok(Vec::new());
    }
    let mut collector = Collector::new(limit, selector);
    let mut search = SegmentSearch::default();
    for segment in segments {
        check_cancellation(selector)?;
        if search.partition_terms(&segment.segment, query, &collector) {
            search.scan_essential_lists(segment.get_rows().len());
            search.collect_candidates(segment, &mut collector)?;
        }
    }
    Ok(collector.into_sorted_rows())
}

fn check_cancellation(selector: &(impl RowSelector + ?Sized)) -> Result<(), SearchCancelled> {
    if selector.is_cancelled() {
        return Err(SearchCancelled);
    }
    Ok(())
}

/// The state of the search in one segment. The next segment reuses its buffers.
#[derive(Default)]
struct SegmentSearch<'a> {
    /// In the order of the query.
    terms: Vec<QueryTerm<'a>>,
    /// In ascending order of `upper_bound`. The first `optional_count` are optional.
    sorted_terms: Vec<QueryTerm<'a>>,
    optional_count: usize,
    /// The sum of the optional terms' bounds and the rounding margin.
    optional_bound: f64,
    /// For each offset, the sum of the essential terms' products. All zero between segments.
    partial_scores: Vec<f64>,
    /// The offsets that occur in an essential list.
    candidate_words: Vec<u64>,
}

impl<'a> SegmentSearch<'a> {
    /// Returns whether any term is essential.
    fn partition_terms(
        &mut self,
        segment: &'a Segment,
        query: &SparseVector,
        collector: &Collector<impl RowSelector + ?Sized>,
    ) -> bool {
        self.terms.clear();
        self.terms.extend(find_terms(segment, query));
        self.sorted_terms.clone_from(&self.terms);
        (self.sorted_terms)
            .sort_unstable_by(|left, right| left.upper_bound.total_cmp(&right.upper_bound));
        let total_bound: f64 = self.terms.iter().map(|term| term.upper_bound).sum();
        (self.optional_count, self.optional_bound) = (0, total_bound * RELATIVE_ROUNDING_MARGIN);
        for term in &self.sorted_terms {
            if collector.is_competitive(self.optional_bound + term.upper_bound) {
                return true;
            }
            self.optional_count += 1;
            self.optional_bound += term.upper_bound;
        }
        false
    }

    fn scan_essential_lists(&mut self, row_count: usize) {
        if self.partial_scores.len() < row_count {
            self.partial_scores.resize(row_count, 0.0);
        }
        self.candidate_words.clear();
        self.candidate_words
            .resize(row_count.div_ceil(WORD_BITS), 0);
        for term in &self.sorted_terms[self.optional_count..] {
            for (&offset, &value) in term.list.offsets.iter().zip(term.list.values) {
                self.partial_scores[usize::from(offset)] += term.weight * f64::from(value);
                set_bit(&mut self.candidate_words, offset.into());
            }
        }
    }

    fn collect_candidates(
        &mut self,
        segment: &LiveSegment,
        collector: &mut Collector<impl RowSelector + ?Sized>,
    ) -> Result<(), SearchCancelled> {
        let mut lookup_count = 0;
        for offset in list_set_bits(&self.candidate_words) {
            let mut upper_bound =
                std::mem::take(&mut self.partial_scores[offset]) + self.optional_bound;
            if !collector.is_competitive(upper_bound) || !segment.is_live(offset) {
                continue;
            }
            lookup_count += self.terms.len();
            if lookup_count >= LOOKUPS_PER_CANCELLATION_CHECK {
                lookup_count = 0;
                check_cancellation(collector.selector)?;
            }
            let is_competitive =
                (self.sorted_terms[..self.optional_count].iter().rev()).all(|term| {
                    upper_bound += term.find_product(offset).unwrap_or(0.0) - term.upper_bound;
                    collector.is_competitive(upper_bound)
                });
            if !is_competitive {
                continue;
            }
            let row = segment.get_rows()[offset];
            if collector.selector.accepts_row(row)
                && let Some(score) = compute_score(self.terms.iter().copied(), offset)
            {
                collector.push_row(ScoredRow { row, score });
            }
        }
        Ok(())
    }
}
