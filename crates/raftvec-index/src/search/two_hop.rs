//! The graph search for a filter that few rows match.
//!
//! Expanding a node takes about 15 distances, nearly all to rows that the filter rejects. A two-hop
//! search expands only a narrow beam in that way. Of the nodes around the beam it reads the edge
//! lists, and compares only the neighbors that may match.

use super::TableSearch;
use crate::RowSource;
use crate::candidate_set::CandidateSet;
use crate::collector::{Collector, Scan};
use crate::graph::BeamSearch;

/// With more candidates, too many neighbors are compared anyway.
const MIN_ROWS_PER_CANDIDATE: usize = 6;
/// A beam for a lower rank costs little more than the set of candidates.
const MIN_RESULT_RANK: usize = 160;
const LISTS_PER_BEAM_NODE: usize = 4;
/// The cost of a two-hop search, relative to that of its beam.
const COST_FACTOR: f32 = 1.75;
/// A search is continued if the rank that it needs exceeds its own by this many standard deviations
/// of that of an uncorrelated filter.
const RANK_DEVIATION_COUNT: f32 = 3.0;
/// The rank of the first beam, which shows whether the matches are concentrated near the query.
const TRIAL_RANK: usize = 10;
/// Where a scan is expected to be cheaper, the first beam costs at most one part in this many of it.
const MIN_SCAN_TO_TRIAL_RATIO: usize = 32;
/// The nearest nodes of the first beam that are tested.
const TRIAL_NODE_COUNT: usize = 24;
/// Fewer candidates among them may be there by chance.
const MIN_CONCENTRATED_COUNT: usize = 8;
/// Each search scans the candidates among this many slots, to measure what it missed.
const AUDITED_SLOT_COUNT: u32 = 4096;

/// Returns whether two hops are likely to cost less than a beam that contains all `k` results.
pub(super) fn is_cheaper_than_beam(k: usize, rows_per_candidate: usize) -> bool {
    rows_per_candidate >= MIN_ROWS_PER_CANDIDATE
        && k.saturating_mul(rows_per_candidate) >= MIN_RESULT_RANK
}

impl<R: RowSource> TableSearch<'_, R> {
    /// Returns `None` as soon as a scan is estimated to be cheaper.
    pub(super) fn search_two_hops(
        &mut self,
        scan: Scan,
        unlinked: &[u32],
        rows_per_candidate: usize,
    ) -> Option<Collector> {
        let mut search = BeamSearch::new(self.graph, self.query, &[]);
        let mut rank = self.plan_rank(&mut search, rows_per_candidate)?;
        let mut candidates = self.filter.create_candidate_set()?;
        let unlinked = candidates.take_slots(unlinked.to_vec());
        let tolerance = 1.0 + RANK_DEVIATION_COUNT / (self.k as f32).sqrt();
        let mut slots = Vec::new();
        loop {
            self.expand_search(&mut search, rank)?;
            let node_count = LISTS_PER_BEAM_NODE * search.get_width();
            slots.extend(
                candidates.take_slots(search.list_near_candidates(&candidates, node_count)),
            );
            let (mut collector, nearest_slots) =
                self.filter
                    .scan_likely_matches(self.k, scan, |consume| consume(&slots));
            let required_rank = self.measure_required_rank(&search, &collector);
            if required_rank as f32 <= tolerance * rank as f32 {
                let mut neighbors = Vec::new();
                search.append_neighbors(&candidates, &nearest_slots, &mut neighbors);
                collector.scan_list(scan, &candidates.take_slots(neighbors));
                collector.scan_list(scan, &unlinked);
                self.audit_result(scan, &candidates, &mut collector);
                return collector.get_threshold().is_finite().then_some(collector);
            }
            rank += self.accept_rank(required_rank - rank)?;
        }
    }

    /// Returns the rank to expand the beam for, unless a scan is cheaper.
    fn plan_rank(&mut self, search: &mut BeamSearch, rows_per_candidate: usize) -> Option<usize> {
        let result_count = (self.k as f32 / self.counters.live_share) as usize;
        let mut rank = self.divide_rank(result_count * rows_per_candidate);
        self.accept_rank(rank.min(MIN_SCAN_TO_TRIAL_RATIO * TRIAL_RANK))?;
        self.expand_search(search, TRIAL_RANK)?;
        let mut slots = Vec::from_iter(search.iter_slots().take(TRIAL_NODE_COUNT));
        let tested_count = slots.len();
        self.filter.prefetch_tests(slots.iter().copied());
        self.filter.remove_excluded_slots(&mut slots);
        if slots.len() >= MIN_CONCENTRATED_COUNT {
            let local_rank = 2 * result_count * tested_count / slots.len();
            rank = rank.min(self.divide_rank(local_rank));
        }
        self.accept_rank(rank)
    }

    /// Returns `rank` unless a scan is cheaper.
    fn accept_rank(&self, rank: usize) -> Option<usize> {
        self.find_effort((COST_FACTOR * rank as f32) as usize)
            .map(|_| rank)
    }

    /// Returns the beam's rank for results among the nearest `result_rank` rows.
    fn divide_rank(&self, result_rank: usize) -> usize {
        TRIAL_RANK.max((result_rank as f32 / self.table.rank_divisor.get_value()) as usize)
    }

    /// A filter may be correlated with the query, so this counts the nodes nearer than the results.
    fn measure_required_rank(&self, search: &BeamSearch, collector: &Collector) -> usize {
        let bounds = collector.list_upper_bounds();
        let count_nearer = |index: usize| {
            search.count_nearer_nodes(bounds.get(index).copied().unwrap_or(f32::INFINITY))
        };
        // Recall falls with the rank, so results that are all far need more than that of the last.
        self.divide_rank(count_nearer(self.k - 1).max(2 * count_nearer((self.k - 1) / 2)))
    }

    /// Scans the remaining `candidates` in one part of the table. Each one that displaces a result
    /// is a miss of the search.
    fn audit_result(&self, scan: Scan, candidates: &CandidateSet, collector: &mut Collector) {
        let divisor = &self.table.rank_divisor;
        let part_count = self.filter.slot_count.div_ceil(AUDITED_SLOT_COUNT).max(1);
        let start = divisor.select_audited_part(part_count) * AUDITED_SLOT_COUNT;
        let mut slots = candidates.list_slots(start..start + AUDITED_SLOT_COUNT);
        slots.retain(|&slot| scan.source.get_state(slot).is_searchable());
        let bounds = collector.list_upper_bounds();
        collector.scan_list(scan, &slots);
        let displaced = bounds
            .iter()
            .filter(|&&bound| bound > collector.get_threshold());
        divisor.record_audit(self.k as f32 / part_count as f32, displaced.count());
    }
}
