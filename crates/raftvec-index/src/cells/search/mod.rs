//! One search. It ranks the cells, scans them in rounds, and passes rows through three stages: sketch, code
//! and original. A row reaches the next stage if its error bound does not exclude it from the results.

mod query;
mod ranking;
mod rare_rows;
mod routing;
mod scan;
mod selection;
mod stopping;
mod supplement;
mod visit;

use query::EncodedQuery;
use ranking::Ranking;
use rare_rows::find_required_threshold;
use routing::CellEstimates;
use scan::Scan;
use selection::Selection;
use stopping::StoppingRule;
pub use supplement::GraphResults;
use supplement::{FIRST_ROUND_ROW_COUNT, MIN_UNLINKED_SHARE};

use super::cell::{Cell, CellKind, iter_positions};
use super::directory::Directory;
use super::frame::Frame;
use super::layout::{LANE_COUNT, Layout};
use super::locations::Locations;
use crate::config::ResultCount;
use crate::metric::{ExactSearch, Neighbor};
use crate::row_source::{RowSource, SearchError};

/// A scan checks for a cancellation after this many cells.
const CELLS_PER_STEP: usize = 64;

/// The arguments of a search.
#[derive(Clone, Copy)]
pub struct CellQuery<'a> {
    /// It has the configured dimension, and with `Cosine` is normalized.
    pub vector: &'a [f32],
    /// The number of results.
    pub count: ResultCount,
    /// If set, a bit for each slot that may be a result, lowest first. Slots beyond it are none.
    pub candidate_slots: Option<&'a [u64]>,
    /// Returns the row of a slot if that is live and matches the whole filter. It is called only for rows
    /// that could be results.
    pub find_row: &'a dyn Fn(u32) -> Option<u64>,
    /// If set, the search only completes these, and scans far fewer cells.
    pub graph_results: Option<GraphResults<'a>>,
}

/// What a search has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SearchCost {
    /// Routing codes, including those of unused cells.
    pub centroid_count: usize,
    /// Scanned cells.
    pub cell_count: usize,
    /// Sketches, including the unused lanes of their batches.
    pub sketch_count: usize,
    /// The rows of the scanned cells, if `candidate_slots` selects among them.
    pub tested_count: usize,
    /// Codes.
    pub code_count: usize,
    /// Original vectors.
    pub original_count: usize,
}

/// The result of a search.
#[derive(Clone, Debug, Default)]
pub struct CellResults {
    /// Nearest first, with exact scores.
    pub neighbors: Vec<Neighbor>,
    /// For measurements, and for the choice between cells and a graph.
    pub cost: SearchCost,
}

/// What a search reads of an index.
#[derive(Clone, Copy)]
pub(super) struct SearchedTable<'a> {
    pub layout: Layout,
    pub frame: &'a Frame,
    pub directory: &'a Directory,
    pub locations: &'a Locations,
}

/// Compares original vectors.
struct Reranker<'a, R> {
    search: ExactSearch<'a>,
    rows: &'a R,
    compared_rows: Vec<u64>,
}

impl<R: RowSource> Reranker<'_, R> {
    fn read_rows(&mut self, mut rows: Vec<u64>) -> Result<(), SearchError> {
        check_cancellation(self.rows)?;
        if !rows.is_empty() {
            rows.sort_unstable();
            let visit = &mut |row, vector: &[f32]| self.search.offer_vector(row, vector);
            self.rows.read_vectors(&rows, visit)?;
            self.compared_rows.append(&mut rows);
        }
        Ok(())
    }

    /// Like `read_rows`, for rows of which some may have been compared.
    fn read_new_rows(&mut self, mut rows: Vec<u64>) -> Result<(), SearchError> {
        self.compared_rows.sort_unstable();
        rows.retain(|row| self.compared_rows.binary_search(row).is_err());
        self.read_rows(rows)
    }

    /// Returns the exact k-th score so far, or the minimum.
    fn find_kth_score(&mut self, query: &EncodedQuery) -> f32 {
        let key = self.search.find_kth_sort_key();
        key.map_or(f32::MIN, |key| {
            query.conversion.convert_sort_key(key).max(f32::MIN)
        })
    }

    /// Compares the rows of `ranking` that can be results.
    fn read_candidates(
        &mut self,
        query: &EncodedQuery,
        ranking: &mut Ranking,
    ) -> Result<(), SearchError> {
        // The exact scores of the best rows exclude more of the others than their estimates.
        let (best_rows, median_estimate) = ranking.take_best_rows();
        self.read_rows(best_rows)?;
        // The other rows may share an error by which those were underestimated.
        let limit = self.find_kth_score(query).min(median_estimate);
        self.read_rows(ranking.list_rows_above(limit))
    }
}

fn check_cancellation(rows: &impl RowSource) -> Result<(), SearchError> {
    match rows.is_cancelled() {
        true => Err(SearchError::Cancelled),
        false => Ok(()),
    }
}

fn scan_round(
    scan: &mut Scan,
    round: &[(usize, f32)],
    ranking: &mut Ranking,
    rows: &impl RowSource,
) -> Result<(), SearchError> {
    for cells in round.chunks(CELLS_PER_STEP) {
        check_cancellation(rows)?;
        scan.visit_cells(cells, ranking);
    }
    ranking.refine_promising_rows(&scan.visits);
    Ok(())
}

impl SearchedTable<'_> {
    pub fn search(
        self,
        request: &CellQuery,
        rows: &impl RowSource,
    ) -> Result<CellResults, SearchError> {
        let (metric, row_count) = (self.layout.metric, self.directory.totals.row_count);
        let k = request.count.k.min(row_count);
        if k == 0 {
            return Ok(CellResults::default());
        }
        let selection = Selection::new(self, request.candidate_slots);
        let mut reranker = Reranker {
            search: ExactSearch::new(metric, request.vector, k),
            rows,
            compared_rows: Vec::new(),
        };
        let known_slots = request.graph_results.map_or(&[][..], |graph| graph.slots);
        if let Some(graph) = request.graph_results {
            reranker.read_rows(graph.rows.to_vec())?;
        }
        let list_rows = |(index, cell): (usize, &Cell)| {
            let positions = selection.select_positions(self.layout, index, cell);
            let slots = iter_positions(&positions).map(|at| *cell.get_slot(self.layout, at));
            let new_slots = slots.filter(|slot| known_slots.binary_search(slot).is_err());
            Vec::from_iter(new_slots.filter_map(request.find_row))
        };
        let mut cost = SearchCost::default();
        if metric.has_constant_score(request.vector) {
            let cells = self.directory.iter_cells();
            let cells = cells.take_while(|_| !rows.is_cancelled());
            reranker.read_rows(cells.flat_map(list_rows).take(k).collect())?;
        } else if let Some(query) = EncodedQuery::new(self.layout, self.frame, request.vector, k) {
            let mut ranking = Ranking::new(&query, k, request.find_row, known_slots);
            for key in reranker.search.iter_sort_keys() {
                ranking.add_known_score(query.conversion.convert_sort_key(key));
            }
            for cell in self.iter_unrouted_cells(CellKind::Exact) {
                reranker.read_rows(list_rows(cell))?;
            }
            cost = self.scan_cells(&query, &selection, request, &mut ranking, rows)?;
            reranker.read_candidates(&query, &mut ranking)?;
            // Rows were excluded by an estimate of the k-th score. If that was too high, as it is if
            // many rows have wide error bounds, the exact score replaces it (journal 1920).
            let kth_score = reranker.find_kth_score(&query);
            if ranking.get_kth_score() > kth_score {
                let mut ranking = Ranking::new(&query, k, request.find_row, known_slots);
                ranking.fix_kth_score(kth_score);
                self.scan_cells(&query, &selection, request, &mut ranking, rows)?;
                reranker.read_new_rows(ranking.list_rows_above(kth_score))?;
            }
        } else {
            for cell in self.directory.iter_cells() {
                reranker.read_rows(list_rows(cell))?;
            }
        }
        cost.original_count = reranker.compared_rows.len();
        Ok(CellResults {
            neighbors: reranker.search.into_neighbors(),
            cost,
        })
    }

    fn iter_unrouted_cells(&self, kind: CellKind) -> impl Iterator<Item = (usize, &Cell)> {
        let indexes = self.directory.unrouted_indexes.iter();
        let cells = indexes.map(|&index| (index, self.directory.get_cell(index)));
        cells.filter(move |(_, cell)| cell.header.kind == kind)
    }

    fn scan_cells(
        self,
        query: &EncodedQuery,
        selection: &Selection,
        request: &CellQuery,
        ranking: &mut Ranking,
        rows: &impl RowSource,
    ) -> Result<SearchCost, SearchError> {
        let mut estimates = CellEstimates::new(self.directory, query, selection);
        let effective_k = request.count.effective_k.clamp(1, ranking.get_k());
        let mut rule = StoppingRule::new(effective_k, selection.get_selectivity());
        let mut graph_results = request.graph_results;
        if graph_results.is_some() {
            rule.first_round_size =
                Some(FIRST_ROUND_ROW_COUNT as f32 * selection.get_selectivity());
        }
        let mut scan = Scan::new(
            self.directory,
            query,
            selection,
            estimates.min_squared_radius,
        );
        let overflow_cells = self.iter_unrouted_cells(CellKind::Overflow);
        let mut overflow_indexes = Vec::from_iter(overflow_cells.map(|(index, _)| index));
        loop {
            let mut round = rule.plan_round(&mut estimates, &scan.visits, ranking);
            if scan.visits.is_empty() {
                round.extend(estimates.take_wide_cells(self.directory));
            }
            // After the nearest cells, whose rows exclude most of these.
            round.extend(overflow_indexes.drain(..).map(|index| (index, 0.0)));
            if round.is_empty() {
                break;
            }
            scan_round(&mut scan, &round, ranking, rows)?;
            if request.graph_results.is_none() {
                break;
            }
            if let Some(graph) = graph_results.take() {
                rule.unlinked_share = graph.unlinked.map_or(0.0, |unlinked| {
                    unlinked.estimate_local_share(
                        self.layout,
                        &scan.visits,
                        ranking.get_k(),
                        ranking.iter_best_slots(),
                    )
                });
                if rule.unlinked_share < MIN_UNLINKED_SHARE {
                    break;
                }
            }
        }
        let last_round = if request.graph_results.is_some() {
            let threshold = find_required_threshold(query, &scan.visits);
            estimates.take_cells_under(threshold, ranking.get_score_at(effective_k))
        } else {
            // No statistic of a cell bounds all its rows, so only a graph lets a search skip cells
            // (journal 1803).
            estimates.take_remaining_cells()
        };
        scan_round(&mut scan, &last_round, ranking, rows)?;
        ranking.refine_deferred_rows(&scan.visits);
        Ok(SearchCost {
            centroid_count: LANE_COUNT * self.directory.groups.len(),
            cell_count: scan.visits.len(),
            sketch_count: scan.sketch_count,
            tested_count: request.candidate_slots.map_or(0, |_| {
                scan.visits.iter().map(|visit| visit.cell.row_count).sum()
            }),
            code_count: ranking.code_count,
            original_count: 0,
        })
    }
}
