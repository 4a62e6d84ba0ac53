//! Collects a query's candidates from a table's records: through its graph, or by a scan.

use std::sync::atomic::Ordering;

use crate::audit::{AuditClass, SearchPlan};
use crate::calibration::{Calibrations, QueryFeatures, SearchEffort};
use crate::collector::{Collector, Scan};
use crate::config::ResultCount;
use crate::graph::{BeamSearch, Graph, PossibleMatches};
use crate::metric::Metric;
use crate::planner::CostModel;
use crate::query::EncodedQuery;
use crate::record::Precision;
use crate::row_source::RowSource;
use crate::sketch::SketchQuery;
use crate::sketch_scan::SketchScan;
use crate::table::Table;
use crate::table_filter::TableFilter;
use crate::table_state::{Counters, SearchState};

/// A beam exceeds the expected rank by that rank divided by this, because the actual one may be greater.
const RANK_TOLERANCE_DIVISOR: usize = 4;
/// A graph search is abandoned once it costs this many times as much as a scan of the matches.
const MAX_COST_IN_SCANS: usize = 2;
/// An audited beam is *truncated* at the greater of two widths: this many times the calibrated mean, and that
/// of a beam which costs a scan, divided by the next number (journal 1901).
const TRUNCATED_TO_MEAN_WIDTH_RATIO: f32 = 2.0;
const BREAK_EVEN_TO_TRUNCATED_WIDTH_RATIO: f32 = 4.0;
/// A query with a greater distance ratio scans. It is outside tight clusters, such as near duplicates,
/// whose edges lead to few other clusters (journal 205).
const MAX_DISTANCE_RATIO: f32 = 10.0;
/// Without cells, a query whose sparseness is this many times an extreme row's may be in a small distant topic,
/// whose rows no margin reaches (journal 2371).
const ISOLATED_SPARSENESS_RATIO: f32 = 2.0;
/// Without cells, multiplies the margin in a `Dot` table whose norms vary (journal 2371).
const VARIED_NORM_MARGIN_FACTOR: f32 = 2.0;
/// A query is far from its matches unless this many are near.
const NEAR_MATCH_COUNT: usize = 4;
/// Limits the effect of a selectivity that was estimated from few matches.
const MAX_RANK_GROWTH: usize = 4;
/// Where a scan is expected to be cheaper, a graph search starts only if the scan costs as much as
/// this many searches for `k` nodes.
const MIN_SCAN_TO_TRIAL_RATIO: f32 = 12.0;
/// Sketches repay their cost in a scan of this many slots, plus a number for each result.
const MIN_SKETCH_SCAN_LENGTH: usize = 512;
const MIN_SKETCH_SCAN_LENGTH_PER_RESULT: usize = 32;
/// A scan of records lowers its threshold after this many slots, and then at doubling intervals.
const FIRST_SCAN_STEP_LENGTH: usize = 128;

/// The row that a translated query must find is far nearer to it than any other, so a narrow beam suffices.
const TRANSLATED_BEAM_WIDTH: usize = 32;

/// One query on the records of one table.
pub(crate) struct RecordSearch<'a, R> {
    count: ResultCount,
    table: &'a Table,
    graph: &'a Graph<'a>,
    vector: &'a [f32],
    query: &'a EncodedQuery,
    filter: &'a TableFilter<'a, R>,
    calibrations: &'a Calibrations,
    counters: Counters,
    cost_model: CostModel,
    /// False until a loaded table has computed them, and if the query needs a field that they lack.
    has_sketches: bool,
    has_varied_linked_norms: bool,
    /// Replaces the cost of a scan of the records as that of the alternative to the graph.
    pub scan_cost: Option<usize>,
    /// If set, the table's audit decides whether the graph may answer, and raises the margin.
    pub is_audited: bool,
    /// The factor of an earlier equal search. It replaces the audit's, unless the class has failed since.
    pub recorded_margin_factor: Option<f32>,
    /// The audit's decision, once a beam has reached the calibrated margin.
    pub plan: Option<SearchPlan>,
    /// Whether the beam has stopped short of its calibrated margin.
    is_truncated: bool,
    /// The work done so far, in the planner's unit.
    pub cost: usize,
}

impl<'a, R: RowSource> RecordSearch<'a, R> {
    pub fn new(
        (table, state, graph): (&'a Table, &'a SearchState, &'a Graph<'a>),
        (vector, query): (&'a [f32], &'a EncodedQuery),
        count: ResultCount,
        filter: &'a TableFilter<'a, R>,
    ) -> Self {
        let has_sketches = query.get_min_precision() == Precision::Coarse
            && (state.in_place_view.as_ref()).is_none_or(|view| view.has_sketches());
        let mut cost_model = table.context.cost_model;
        if filter.estimate_rows_per_match().is_some() {
            cost_model = cost_model.without_filter();
        }
        if !has_sketches {
            cost_model = cost_model.without_sketches();
        }
        Self {
            count,
            table,
            graph,
            vector,
            query,
            filter,
            calibrations: &state.calibrations,
            counters: table.state.get_counters(),
            cost_model,
            has_sketches,
            has_varied_linked_norms: state.has_varied_linked_norms,
            scan_cost: None,
            is_audited: false,
            recorded_margin_factor: None,
            plan: None,
            is_truncated: false,
            cost: 0,
        }
    }

    /// Compares the record of every row that may match.
    pub fn scan_records(&mut self) -> Collector {
        let filter = self.filter;
        let scan = Scan {
            source: self.graph.slots,
            query: self.query,
            accepts: &|slot| filter.accepts_slot(slot),
        };
        self.cost += self.get_scan_cost();
        let slot_count = self.counters.slot_count as usize;
        let length = filter
            .candidate_scan
            .map_or(slot_count, |scan| scan.candidate_count);
        let mut collector = Collector::new(self.count.k);
        self.scan_lists(&mut collector, scan, length, |consume| {
            filter.visit_candidates(consume)
        });
        collector
    }

    /// Scans the ascending lists that `visit_lists` produces, which have about `length` slots.
    fn scan_lists(
        &self,
        collector: &mut Collector,
        scan: Scan,
        length: usize,
        visit_lists: impl FnOnce(&mut dyn FnMut(&[u32])),
    ) {
        let prefetch_tests = &|slots: &[u32]| {
            self.filter.prefetch_tests(slots.iter().copied());
            self.filter.prefetch_slots(scan.source, slots);
        };
        if length.saturating_sub(MIN_SKETCH_SCAN_LENGTH) / MIN_SKETCH_SCAN_LENGTH_PER_RESULT
            >= self.count.k
            && self.has_sketches
            && let Some(query) =
                SketchQuery::new(self.query, self.table.context.config.metric, self.count.k)
        {
            let mut sketch_scan = SketchScan::new(scan, &query, collector, prefetch_tests);
            visit_lists(&mut |slots| sketch_scan.offer_slots(slots));
            sketch_scan.finish();
        } else {
            let mut step_length = FIRST_SCAN_STEP_LENGTH;
            visit_lists(&mut |mut slots| {
                while let Some(step @ [_, ..]) = slots.split_off(..step_length.min(slots.len())) {
                    collector.scan_nearest_first(scan, step, prefetch_tests);
                    step_length += step.len();
                }
            });
        }
    }

    /// Searches the graph and scans `unlinked`. Returns `None` as soon as a scan is estimated to be cheaper.
    pub fn collect_from_graph(&mut self, unlinked: &[u32]) -> Option<Collector> {
        let filter = self.filter;
        let scan = Scan {
            source: self.graph.slots,
            query: self.query,
            accepts: &|slot| filter.accepts_slot(slot),
        };
        if unlinked.len() > self.counters.slot_count as usize / 2 {
            return None;
        }
        let PossibleMatches { accepted, untested } = self.search_graph()?;
        let (mut collector, accepts) = (Collector::new(self.count.k), &|_| true);
        collector.scan_list(Scan { accepts, ..scan }, &accepted);
        collector.scan_list(scan, &untested);
        // No measurement has covered the order among this many candidates.
        if collector.exceeds_candidate_limit() {
            return None;
        }
        // A slot that was collected twice would count as two of the nearest `k`.
        let is_new = |slot| !accepted.contains(&slot) && !untested.contains(&slot);
        let accepts = &|slot| (scan.accepts)(slot) && is_new(slot);
        if !unlinked.is_empty() {
            let scan = Scan { accepts, ..scan };
            self.scan_lists(&mut collector, scan, unlinked.len(), |consume| {
                consume(unlinked)
            });
        }
        self.cost += self.cost_model.estimate_scan_cost(unlinked.len(), None);
        Some(collector)
    }

    /// Returns the cost of the scan that is the alternative to the graph.
    pub fn get_scan_cost(&self) -> usize {
        let (slot_count, candidate_count) = match self.filter.candidate_scan {
            Some(scan) => (self.counters.slot_count, Some(scan.candidate_count)),
            None => (self.counters.linked_count, None),
        };
        (self.scan_cost).unwrap_or_else(|| {
            self.cost_model
                .estimate_scan_cost(slot_count as usize, candidate_count)
        })
    }

    fn get_calibrated_effort(&self, rank: usize, features: QueryFeatures) -> Option<SearchEffort> {
        let factor = f32::from_bits(self.table.context.effort_factor.load(Ordering::Relaxed));
        let change_count = (!self.is_audited).then_some(self.counters.change_count);
        let effective_rank = self.compute_effective_rank(rank);
        let mut effort = if self.count.effective_k < self.count.k {
            (self.calibrations).get_merged_effort(effective_rank, features, change_count)
        } else {
            (self.calibrations).get_effort(effective_rank, features, change_count)
        }?;
        effort.mean_width = effort.mean_width.max(rank as f32);
        if self.has_varied_linked_norms {
            effort.margin *= VARIED_NORM_MARGIN_FACTOR;
        }
        let audit_factor = self.plan.map_or(1.0, |plan| plan.margin_factor);
        Some(effort.scale_margin(factor * audit_factor))
    }

    /// Returns how many of the nearest `rank` nodes hold the matches whose recall matters.
    fn compute_effective_rank(&self, rank: usize) -> usize {
        rank.saturating_mul(self.count.effective_k)
            .div_ceil(self.count.k)
    }

    /// Returns the least effort for the nearest `rank` nodes, unless a scan is likely to be cheaper
    /// than what remains of it for a beam that already has `width` nodes.
    fn find_effort(&self, rank: usize, width: usize) -> Option<SearchEffort> {
        let effort = self.get_calibrated_effort(rank, QueryFeatures::default())?;
        self.cost_model
            .is_graph_cheaper(effort.mean_width - width as f32, self.get_scan_cost(), rank)
            .then_some(effort)
    }

    /// Returns whether a query of a table without cells is far from all ordinary rows, and may scan. Long scans use
    /// the audits' budget. Queries that are too frequent for it are in the sample that calibrates the margins.
    fn try_admit_isolated_scan(&self, features: QueryFeatures) -> bool {
        let probes = self.calibrations.get_probe_calibration();
        if self.is_audited
            || !probes.is_some_and(|probes| {
                features.sparseness > ISOLATED_SPARSENESS_RATIO * probes.get_extreme_sparseness()
            })
        {
            return false;
        }
        let (context, scan_time) = (
            &self.table.context,
            self.cost_model.convert_to_duration(self.get_scan_cost()),
        );
        scan_time < context.long_scan_time
            || (context.audit_budget).try_charge_scan((context.are_queries_late)(), scan_time)
    }

    /// Expands `search` for the nearest `rank` nodes, unless a scan is cheaper. Returns the greatest
    /// effective rank that the search covers.
    fn expand_search(&mut self, search: &mut BeamSearch, rank: usize) -> Option<usize> {
        self.find_effort(rank, search.get_width())?;
        // A later expansion may have the ratio that stands for a filter's distant matches.
        let (is_first, features) = (search.get_width() == 0, search.assess_query());
        if is_first
            && (features.distance_ratio > MAX_DISTANCE_RATIO
                || self.try_admit_isolated_scan(features))
        {
            return None;
        }
        let effort = self.get_calibrated_effort(rank, features)?;
        let cost_model = self.cost_model;
        let max_width = cost_model.get_break_even_width(MAX_COST_IN_SCANS * self.get_scan_cost());
        let max_width = max_width.min(effort.max_width);
        let is_dot = self.table.context.config.metric == Metric::Dot;
        let mut margin = effort.margin;
        let mut is_complete = self.expand_margin(search, effort, margin, max_width);
        while is_complete {
            // A wider beam may find a nearer cluster, so each expansion is followed by this check.
            if search.reassess_tail(effort.rank, effort.tail_limits) {
                margin = self
                    .get_calibrated_effort(rank, search.assess_query())?
                    .margin;
            } else if !(search.visit_opposite_region()
                || (is_dot && search.reassess_norms(effort.rank)))
            {
                break;
            }
            is_complete = self.expand_margin(search, effort, margin, max_width);
        }
        let min_width = rank + rank / RANK_TOLERANCE_DIVISOR;
        if is_complete && search.get_width() < min_width {
            search.expand_beam(min_width);
            is_complete = search.get_width() >= min_width;
        }
        self.cost = search.get_width() * cost_model.expansion_cost;
        is_complete.then_some(effort.rank)
    }

    /// Like [`BeamSearch::expand_margin`]. The margins of distant queries suffice for the hardest kind of probe,
    /// and often cost more than a scan. Their beams are truncated, and audits verify that on the real queries.
    fn expand_margin(
        &mut self,
        search: &mut BeamSearch,
        effort: SearchEffort,
        margin: f32,
        max_width: usize,
    ) -> bool {
        let margin_factor = self.plan.map_or(1.0, |plan| plan.margin_factor);
        let break_even_width = self.cost_model.get_break_even_width(self.get_scan_cost()) as f32;
        // The mean width already grows with the factor.
        let width = f32::max(
            TRUNCATED_TO_MEAN_WIDTH_RATIO * effort.mean_width,
            margin_factor.powi(2) * break_even_width / BREAK_EVEN_TO_TRUNCATED_WIDTH_RATIO,
        ) as usize;
        if !self.is_audited || width >= max_width {
            return search.expand_margin(effort.rank, margin, max_width);
        }
        if !self.is_truncated && search.expand_margin(effort.rank, margin, width) {
            return true;
        }
        if !self.is_truncated && search.count_distinct() <= width {
            return false;
        }
        self.is_truncated = true;
        search.expand_beam(width);
        !search.has_excess_copies()
    }

    /// Returns `None` if the beam has fewer than `effective_k` matches.
    fn classify_query(&self, search: &mut BeamSearch) -> Option<AuditClass> {
        let last_index = (search.iter_match_indexes(|slot| self.filter.accepts_slot(slot)))
            .nth(self.count.effective_k - 1)?;
        Some(AuditClass::new(
            self.count,
            self.filter.estimate_rows_per_match() != Some(1),
            self.is_truncated,
            search.compute_tail_distance(last_index + 1),
        ))
    }

    /// Adds the nearest nodes of each other region that may have a result to `search`. Returns the cost of that,
    /// or `None` if a scan is cheaper.
    fn search_other_regions(&self, search: &mut BeamSearch) -> Option<usize> {
        let detection = self.table.region_detection.load();
        let Some(regions) = detection.as_ref().and_then(|found| found.regions.as_ref()) else {
            return Some(0);
        };
        let last_index = (search.iter_match_indexes(|slot| self.filter.accepts_slot(slot)))
            .nth(self.count.effective_k - 1)?;
        let translations =
            regions.translate_query(self.vector, search.compute_squared_distance(last_index));
        let cost = translations.len() * TRANSLATED_BEAM_WIDTH * self.cost_model.expansion_cost;
        if cost > self.get_scan_cost() {
            return None;
        }
        for translation in translations {
            let query = self.table.quantizer.encode_query(&translation);
            search.visit_nearest_nodes(&query, TRANSLATED_BEAM_WIDTH);
        }
        Some(cost)
    }

    /// Returns the accepted and the untested slots of a sufficient beam, or `None` as soon as a scan
    /// is estimated to be cheaper.
    ///
    /// If the `k` matches are spread over the nearest `rank` nodes, finding them takes the effort
    /// of a search for `rank` nodes. The rank is measured on the beam, not on a sample of the
    /// table, because a filter or a deletion may be correlated with the query.
    fn search_graph(&mut self) -> Option<PossibleMatches> {
        let rows_per_match = self
            .filter
            .candidate_scan
            .map_or(0, |scan| scan.rows_per_candidate);
        if rows_per_match > 1 && self.find_effort(self.count.k * rows_per_match, 0).is_none() {
            // The matches may be near the query, so a first beam is tried if it costs little.
            let trial_cost = self.find_effort(self.count.k, 0)?.mean_width
                * self.cost_model.expansion_cost as f32;
            if MIN_SCAN_TO_TRIAL_RATIO * trial_cost > self.get_scan_cost() as f32 {
                return None;
            }
        }
        let mut search = BeamSearch::new(self.graph, self.query, &[]);
        let mut rank = (self.count.k as f32 / self.counters.live_share) as usize;
        let mut region_cost = None;
        loop {
            let covered_rank = self.expand_search(&mut search, rank)?;
            self.cost += region_cost.unwrap_or(0);
            if rows_per_match <= 1 {
                self.filter.prefetch_slots(
                    self.graph.slots,
                    &Vec::from_iter(search.iter_slots().take(rank + self.count.k / 2)),
                );
            }
            self.filter
                .prefetch_tests(search.iter_slots().take(rank + rank / 2));
            let width = search.get_width();
            let indexes = search.iter_match_indexes(|slot| self.filter.accepts_slot(slot));
            rank = match measure_rank(indexes, self.count.k) {
                MatchRank::Measured(actual_rank)
                    if self.compute_effective_rank(actual_rank) <= covered_rank =>
                {
                    let indexes = search.iter_match_indexes(|slot| self.filter.accepts_slot(slot));
                    let near_index = indexes.take(self.count.k.min(NEAR_MATCH_COUNT)).last()?;
                    if search.reassess_query(near_index) {
                        continue;
                    }
                    if region_cost.is_none() {
                        region_cost = Some(self.search_other_regions(&mut search)?);
                        if region_cost != Some(0) {
                            continue;
                        }
                    }
                    if self.is_audited && self.plan.is_none() {
                        let class = self.classify_query(&mut search)?;
                        let trusts_calibration = self.table.context.trusts_calibration;
                        let plan = (self.table.audit.plan_search(class, trusts_calibration)?)
                            .with_margin_factor(self.recorded_margin_factor);
                        if self.plan.insert(plan).margin_factor > 1.0 {
                            continue;
                        }
                    }
                    let mut matches = search.list_possible_matches();
                    self.filter.remove_excluded_slots(&mut matches.untested);
                    return Some(matches);
                }
                MatchRank::Measured(actual_rank) => actual_rank,
                MatchRank::TooFewMatches { match_count } => {
                    let expected_rank = (width + rows_per_match) * self.count.k / (match_count + 1);
                    self.find_effort(expected_rank, width)?;
                    (expected_rank / 2).clamp(width, MAX_RANK_GROWTH * width)
                }
            };
        }
    }
}

enum MatchRank {
    Measured(usize),
    TooFewMatches { match_count: usize },
}

/// Returns the number of nearest nodes of which the first `k` of `match_indexes` could be a uniform
/// sample.
fn measure_rank(match_indexes: impl Iterator<Item = usize>, k: usize) -> MatchRank {
    let (mut count, mut index_sum, mut last_index) = (0, 0, 0);
    for index in match_indexes.take(k) {
        (count, index_sum, last_index) = (count + 1, index_sum + index, index);
    }
    if count < k {
        return MatchRank::TooFewMatches { match_count: count };
    }
    // Recall falls with the index, so matches that are all far need more than `last_index`.
    MatchRank::Measured(1 + last_index.max(2 * index_sum / k))
}
