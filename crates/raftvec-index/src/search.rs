//! Execution of a query on one table, by the cheapest of the paths that the table offers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::cells::{CellIndex, CellQuery, CellResults, GraphResults, UnlinkedRows};
use crate::collector::Collector;
use crate::config::ResultCount;
use crate::filter::RowFilter;
use crate::graph_economy::QueryClass;
use crate::graph_search::RecordSearch;
use crate::metric::{ExactSearch, Metric, Neighbor};
use crate::row_source::{RowSource, SearchError};
use crate::table::Table;
use crate::table_filter::TableFilter;
use crate::table_state::SearchState;

/// Beside a graph search, up to this many unlinked rows are scanned. The cells find those of a larger backlog.
const MAX_SCANNED_UNLINKED_COUNT: u32 = 4096;
/// A graph that lacks a greater share of the rows saves too little.
const MAX_UNLINKED_SHARE: f32 = 0.25;
/// Among a greater share of unlinked or unchecked rows, a new topic would not stand out.
const MAX_UNCHECKED_SHARE: f32 = 0.4;

pub(crate) struct SearchRequest<'a, R> {
    pub query: &'a [f32],
    /// `k` is positive, and `effective_k` from 1 to `k`.
    pub count: ResultCount,
    pub rows: &'a R,
    pub filter: Option<RowFilter<'a>>,
}

pub(crate) struct TableResults {
    pub neighbors: Vec<Neighbor>,
    /// Whether a measurement or a graph has become due.
    pub needs_maintenance: bool,
}

impl<R: RowSource> SearchRequest<'_, R> {
    pub fn search_table(
        &self,
        table: &Arc<Table>,
        is_migrating: bool,
    ) -> Result<TableResults, SearchError> {
        let search = TableSearch {
            request: self,
            filter: &TableFilter::new(table, self.rows, self.filter, is_migrating),
            state: &table.state.pin_search_state(),
            table,
        };
        match table
            .cells
            .get()
            .filter(|_| search.state.has_complete_cells)
        {
            Some(cells) => search.search_with_cells(cells),
            None => search.search_records(),
        }
    }
}

struct TableSearch<'a, R> {
    request: &'a SearchRequest<'a, R>,
    table: &'a Table,
    state: &'a SearchState,
    filter: &'a TableFilter<'a, R>,
}

impl<R: RowSource> TableSearch<'_, R> {
    fn search_with_cells(&self, cells: &CellIndex) -> Result<TableResults, SearchError> {
        let (table, slot_count) = (self.table, self.table.state.get_counters().slot_count);
        let (context, economy) = (&table.context, &table.graph_economy);
        if !context.graph_sizes.allows_graph(slot_count as usize) {
            self.count_search(false);
            return Ok(TableResults {
                neighbors: self.search_cells(cells, None)?.neighbors,
                needs_maintenance: false,
            });
        }
        let (model, effective_k) = (context.cost_model, self.request.count.effective_k);
        let rows_per_match = self.filter.estimate_rows_per_match();
        let class = QueryClass::new(effective_k, rows_per_match);
        let expected_cost = economy.estimate_cell_cost(class, slot_count);
        let (neighbors, mut cost) = match expected_cost.filter(|_| self.state.has_graph) {
            Some(cell_cost) => self.try_without_cell_scan(
                cells,
                cell_cost * context.graph_sizes.get_graph_preference(),
            )?,
            None => (None, 0),
        };
        let (neighbors, cell_cost) = match neighbors.zip(expected_cost) {
            Some(pair) => pair,
            None => {
                self.count_search(false);
                let results = self.search_cells(cells, None)?;
                let cell_cost = model.convert_cell_cost(results.cost);
                // The queries for which a beam gave up are no sample of their class.
                if cost == 0 {
                    economy.record_cell_cost(class, slot_count, cell_cost);
                }
                cost += cell_cost;
                (results.neighbors, cell_cost)
            }
        };
        let needs_maintenance = if self.state.has_graph {
            economy.add_saving(cell_cost as i64 - cost as i64);
            self.record_query(cost)
        } else {
            let rank = effective_k.saturating_mul(rows_per_match.unwrap_or(1));
            let supplement_cost = model.estimate_supplement_cost(slot_count);
            let graph_cost = model
                .estimate_beam_cost(rank)
                .saturating_add(supplement_cost);
            let balance = economy.add_saving(cell_cost.saturating_sub(graph_cost) as i64);
            !self.state.has_varied_norms && balance >= model.estimate_link_cost(slot_count as usize)
        };
        Ok(TableResults {
            neighbors,
            needs_maintenance,
        })
    }

    /// Searches the graph, or scans the records that a filter selects, while that is expected to cost less
    /// than `cell_cost`. Returns any results, and the work done.
    fn try_without_cell_scan(
        &self,
        cells: &CellIndex,
        cell_cost: usize,
    ) -> Result<(Option<Vec<Neighbor>>, usize), SearchError> {
        let (table, counters) = (self.table, self.table.state.get_counters());
        let (model, contains_slot) = (table.context.cost_model, &|slot| {
            table.unlinked.contains(slot)
        });
        let unlinked =
            (counters.uncovered_count > MAX_SCANNED_UNLINKED_COUNT).then_some(UnlinkedRows {
                share: counters.uncovered_count as f32 / counters.slot_count as f32,
                edgeless_share: counters.slot_count.saturating_sub(counters.linked_count) as f32
                    / counters.slot_count as f32,
                contains_slot,
            });
        let uses_graph = self.may_search_graph()
            && unlinked.is_none_or(|rows| {
                rows.edgeless_share <= MAX_UNLINKED_SHARE && rows.share <= MAX_UNCHECKED_SHARE
            });
        let scanned_slots = match uses_graph && unlinked.is_none() {
            true => table.unlinked.list_slots(),
            false => Vec::new(),
        };
        let ((from_graph, from_scan), cost) = self.run_record_search(|search| {
            let scan_cost = self
                .filter
                .candidate_scan
                .map_or(usize::MAX, |_| search.get_scan_cost());
            let supplement_cost = model.estimate_supplement_cost(counters.slot_count);
            search.scan_cost = Some(scan_cost.min(cell_cost).saturating_sub(supplement_cost));
            let from_graph = uses_graph
                .then(|| search.collect_from_graph(&scanned_slots))
                .flatten();
            search.scan_cost = None;
            let scans_records = from_graph.is_none() && scan_cost < cell_cost;
            (from_graph, scans_records.then(|| search.scan_records()))
        });
        if let Some(collector) = from_scan {
            self.count_search(false);
            return Ok((Some(self.rerank_candidates(&collector)?), cost));
        }
        let Some(collector) = from_graph else {
            return Ok((None, cost));
        };
        self.count_search(true);
        let (mut slots, mut rows) = (Vec::from_iter(collector.iter_slots()), Vec::new());
        slots.sort_unstable();
        collector.append_rows(&mut rows);
        let (slots, rows) = (&slots[..], &rows[..]);
        let results = self.search_cells(
            cells,
            Some(GraphResults {
                slots,
                rows,
                unlinked,
            }),
        )?;
        Ok((
            Some(results.neighbors),
            cost + model.convert_cell_cost(results.cost),
        ))
    }

    fn search_cells(
        &self,
        cells: &CellIndex,
        graph_results: Option<GraphResults>,
    ) -> Result<CellResults, SearchError> {
        // One round has too few rows to repay a bitmap of the whole table.
        let is_one_round = graph_results.is_some_and(|graph| graph.unlinked.is_none());
        let candidate_slots = (!is_one_round)
            .then(|| self.filter.select_candidate_slots())
            .flatten();
        let query = CellQuery {
            vector: self.request.query,
            count: self.request.count,
            candidate_slots: candidate_slots.as_deref(),
            find_row: &|slot| self.filter.find_row(slot),
            graph_results,
        };
        cells.search(&query, self.request.rows)
    }

    /// Searches a table that has no cells yet.
    fn search_records(&self) -> Result<TableResults, SearchError> {
        let table = self.table;
        let unlinked = self.may_search_graph().then(|| table.unlinked.list_slots());
        let (collector, cost) = self.run_record_search(|search| {
            let collector = unlinked.and_then(|slots| search.collect_from_graph(&slots));
            self.count_search(collector.is_some());
            collector.unwrap_or_else(|| search.scan_records())
        });
        Ok(TableResults {
            needs_maintenance: self.record_query(cost),
            neighbors: self.rerank_candidates(&collector)?,
        })
    }

    fn rerank_candidates(&self, collector: &Collector) -> Result<Vec<Neighbor>, SearchError> {
        let (metric, request, mut rows) =
            (self.table.context.config.metric, self.request, Vec::new());
        collector.append_rows(&mut rows);
        rerank_rows(metric, request.query, request.count.k, rows, request.rows)
    }

    fn may_search_graph(&self) -> bool {
        self.state.is_graph_usable && self.state.calibrations.allows_graph_search()
    }

    /// Returns the result of `collect` and its cost. The caller lists the unlinked slots first, so a row
    /// that is linked in between is found through that list or through the entry points and the edges.
    fn run_record_search<T>(&self, collect: impl FnOnce(&mut RecordSearch<R>) -> T) -> (T, usize) {
        let (table, state) = (self.table, self.state);
        let query = &table.quantizer.encode_query(self.request.query);
        let graph = &table.pin_loaded_graph(state.in_place_view.as_deref());
        let mut search = RecordSearch::new(
            (table, state, graph),
            query,
            self.request.count,
            self.filter,
        );
        (collect(&mut search), search.cost)
    }

    fn count_search(&self, used_graph: bool) {
        let context = &self.table.context;
        match used_graph {
            true => &context.graph_search_count,
            false => &context.scan_count,
        }
        .fetch_add(1, Ordering::Relaxed);
    }

    /// Samples the query for the graph's calibration. Returns whether a measurement is due.
    fn record_query(&self, cost: usize) -> bool {
        let (table, calibrations, query) =
            (self.table, &self.state.calibrations, self.request.query);
        if !self.state.is_graph_usable || table.context.config.metric.has_constant_score(query) {
            return false;
        }
        (table.workload).record_query(query, cost, calibrations.get_sample_size());
        let change_count = table.state.get_counters().change_count;
        (calibrations.find_due_source(change_count, &table.workload)).is_some()
    }
}

/// Returns the `k` nearest distinct `candidates` by their original vectors.
pub(crate) fn rerank_rows(
    metric: Metric,
    query: &[f32],
    k: usize,
    mut candidates: Vec<u64>,
    rows: &impl RowSource,
) -> Result<Vec<Neighbor>, SearchError> {
    candidates.sort_unstable();
    candidates.dedup();
    if rows.is_cancelled() {
        return Err(SearchError::Cancelled);
    }
    let mut search = ExactSearch::new(metric, query, k);
    rows.read_vectors(&candidates, &mut |row, vector| {
        search.offer_vector(row, vector)
    })?;
    Ok(search.into_neighbors())
}
