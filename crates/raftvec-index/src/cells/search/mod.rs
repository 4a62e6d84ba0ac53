//! One search. It scans the cells, the nearest first, and passes rows through three stages: sketch, code
//! and original. A row reaches the next stage if its error bound does not exclude it from the results.

mod query;
mod ranking;
mod scan;
mod selection;
mod supplement;
mod visit;

use query::EncodedQuery;
use ranking::Ranking;
use scan::Scan;
use selection::Selection;
pub use supplement::GraphResults;
use supplement::select_routed_cells;
use visit::{Visit, list_visits};

use super::cell::{Cell, CellKind, iter_positions};
use super::directory::Directory;
use super::frame::Frame;
use super::layout::{LANE_COUNT, Layout};
use super::locations::Locations;
use super::packed_routes::{MIN_PACKED_GROUP_COUNT, RouteCache};
use super::packing::Packer;
use crate::config::ResultCount;
use crate::metric::{ExactSearch, Neighbor};
use crate::row_source::{RowSource, SearchError};

/// A scan checks for a cancellation after this many cells.
const CELLS_PER_STEP: usize = 128;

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
    /// Slots that were looked up in `candidate_slots`, or located.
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
    pub packer: &'a Packer,
    pub route_cache: &'a RouteCache,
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

/// It is also a yield point, for the audits that background threads run.
fn check_cancellation(rows: &impl RowSource) -> Result<(), SearchError> {
    raftvec_priority::yield_if_due();
    match rows.is_cancelled() {
        true => Err(SearchError::Cancelled),
        false => Ok(()),
    }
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
            let positions = selection.select_positions(index, cell);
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
            let cell_indexes = self.select_cells(&query, &selection, request, &ranking);
            let visits = list_visits(self.directory, &query, &cell_indexes);
            cost.centroid_count = request
                .graph_results
                .map_or(0, |_| LANE_COUNT * self.directory.groups.len());
            cost.tested_count = selection.get_located_count();
            self.scan_cells(&query, &selection, &visits, &mut ranking, rows, &mut cost)?;
            reranker.read_candidates(&query, &mut ranking)?;
            // Rows were excluded by an estimate of the k-th score. If that was too high, as it is if
            // many rows have wide error bounds, the exact score replaces it (journal 1920).
            let kth_score = reranker.find_kth_score(&query);
            if ranking.get_kth_score() > kth_score {
                let mut ranking = Ranking::new(&query, k, request.find_row, known_slots);
                ranking.fix_kth_score(kth_score);
                self.scan_cells(&query, &selection, &visits, &mut ranking, rows, &mut cost)?;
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

    /// No statistic of a cell bounds all its rows, so only a graph lets a search skip a cell that has a
    /// selected row (journal 1803).
    fn select_cells(
        &self,
        query: &EncodedQuery,
        selection: &Selection,
        request: &CellQuery,
        ranking: &Ranking,
    ) -> Vec<usize> {
        let mut indexes = if request.graph_results.is_some() {
            let target_score = ranking.find_score_at(request.count.effective_k);
            let is_large = self.directory.groups.len() >= MIN_PACKED_GROUP_COUNT;
            let packed = is_large
                .then(|| self.route_cache.try_pin_routes(self.directory))
                .flatten();
            select_routed_cells(self.directory, packed.as_deref(), query, target_score)
        } else {
            self.directory.list_routed_cells()
        };
        indexes.extend(
            self.iter_unrouted_cells(CellKind::Overflow)
                .map(|(index, _)| index),
        );
        indexes.retain(|&index| selection.may_select_row(index));
        indexes
    }

    /// Passes the rows of `visits` to `ranking`, and adds what it reads to `cost`.
    fn scan_cells(
        self,
        query: &EncodedQuery,
        selection: &Selection,
        visits: &[Visit],
        ranking: &mut Ranking,
        rows: &impl RowSource,
        cost: &mut SearchCost,
    ) -> Result<(), SearchError> {
        let packed = self.packer.get_sketches();
        let mut scan = Scan::new(query, selection, &packed, visits);
        for start in (0..visits.len()).step_by(CELLS_PER_STEP) {
            check_cancellation(rows)?;
            scan.scan_visits(start..visits.len().min(start + CELLS_PER_STEP), ranking);
            ranking.refine_promising_rows(visits);
        }
        ranking.refine_deferred_rows(visits);
        // A graph's supplement reads too few cells to gain from their order.
        if cost.centroid_count == 0 {
            self.packer.record_unpacked_batches(scan.unpacked_count);
        }
        cost.cell_count += visits.len();
        cost.sketch_count += LANE_COUNT * scan.batch_count;
        cost.tested_count += scan.tested_count;
        cost.code_count += ranking.code_count;
        Ok(())
    }
}
