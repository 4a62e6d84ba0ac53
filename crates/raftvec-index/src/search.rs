//! Execution of a query on one table, by the cheapest of the paths that the table offers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::audit::{DeferredAudit, SearchPlan, compute_miss_share};
use crate::cells::{CellIndex, CellQuery, CellResults, GraphResults};
use crate::collector::Collector;
use crate::config::ResultCount;
use crate::filter::RowFilter;
use crate::graph_economy::QueryClass;
use crate::graph_search::RecordSearch;
use crate::metric::{ExactSearch, Metric, Neighbor};
use crate::recent_searches::{GraphParameters, SearchKey, SearchRecord};
use crate::row_source::{RowSource, SearchError};
use crate::table::Table;
use crate::table_filter::TableFilter;
use crate::table_state::SearchState;

/// A graph that lacks a greater share of the rows saves too little.
const MAX_UNLINKED_SHARE: f32 = 0.25;
/// The unsaved work, in linked rows, as which an outdated verdict counts. That makes a snapshot due without writes.
const OUTDATED_VERDICT_LINK_COUNT: u64 = 1000;

pub(crate) struct SearchRequest<'a, R> {
    pub query: &'a [f32],
    /// Its defaults are resolved.
    pub count: ResultCount,
    pub rows: &'a R,
    pub filter: Option<RowFilter<'a>>,
}

pub(crate) struct TableResults {
    pub neighbors: Vec<Neighbor>,
    /// Whether a measurement, an audit, a graph or packed sketches have become due.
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

/// Runs the oldest of the deferred audits of `table`. Returns false if there is none.
pub(crate) fn run_deferred_audit(table: &Arc<Table>, rows: &impl RowSource) -> bool {
    let (Some(audit), Some(cells)) = (table.deferred_audits.pop_audit(), table.cells.get()) else {
        return false;
    };
    let _charge = table.context.audit_budget.resume_audit(&audit.prepaid);
    let request = &SearchRequest {
        query: &audit.query,
        count: audit.count,
        rows,
        filter: Some(&audit.matches),
    };
    let search = TableSearch {
        request,
        state: &table.state.pin_search_state(),
        filter: &TableFilter::new(table, rows, request.filter, false),
        table,
    };
    // The row store reports an unreadable vector itself.
    if let Ok((mut expected, _)) = search.scan_rows(cells, audit.query_class, audit.scans_records) {
        // A result that has been deleted since must not make up for a miss.
        let deleted = audit.found.iter().filter(|hit| !rows.is_live(hit.row));
        for &hit in deleted {
            let metric = table.context.config.metric;
            let rank = expected.partition_point(|other| metric.is_nearer(other.score, hit.score));
            expected.insert(rank, hit);
        }
        search.record_audit(audit.plan, &audit.found, &expected);
    }
    true
}

/// The results of a search of a table that may have a graph.
struct Answer {
    neighbors: Vec<Neighbor>,
    /// The work done, apart from the audit of a trusted search, which only spare time may pay for.
    cost: usize,
    /// `None` if `neighbors` are those of a scan.
    graph_parameters: Option<GraphParameters>,
}

impl Answer {
    fn from_scan(neighbors: Vec<Neighbor>, cost: usize) -> Self {
        Self {
            neighbors,
            cost,
            graph_parameters: None,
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
                needs_maintenance: cells.is_packing_due(),
            });
        }
        let (model, effective_k) = (context.cost_model, self.request.count.effective_k);
        let rows_per_match = self.filter.estimate_rows_per_match();
        let class = QueryClass::new(effective_k, rows_per_match);
        let expected_cost = economy.estimate_cell_cost(class, slot_count);
        // The first queries of a large table would otherwise all scan, only to measure that.
        let assumed_cost = Some(model.estimate_cell_scan_cost(slot_count))
            .filter(|&cost| model.convert_to_duration(cost) >= context.long_scan_time);
        let beside_cells = (expected_cost.or(assumed_cost)).filter(|_| self.state.has_graph);
        let search = |recorded| match beside_cells {
            Some(cell_cost) => self.search_beside_cells(cells, class, cell_cost, recorded),
            None => {
                self.count_search(false);
                let (neighbors, cost) = self.search_cells_of_class(cells, class)?;
                Ok(Answer::from_scan(neighbors, cost))
            }
        };
        let Answer {
            neighbors, cost, ..
        } = match self.state.has_graph {
            true => self.search_repeatably(search)?,
            false => search(None)?,
        };
        let cell_cost = beside_cells.unwrap_or(cost);
        let needs_maintenance = if self.state.has_graph {
            economy.add_saving(cell_cost as i64 - cost as i64);
            self.record_query(cost) || table.deferred_audits.get_length() > 0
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
            needs_maintenance: needs_maintenance || cells.is_packing_due(),
        })
    }

    /// Runs `search` so that it finds the same rows as a recent equal search, and records how it was answered.
    fn search_repeatably(
        &self,
        search: impl FnOnce(Option<GraphParameters>) -> Result<Answer, SearchError>,
    ) -> Result<Answer, SearchError> {
        let (request, recent_searches) = (self.request, &self.table.recent_searches);
        let key = SearchKey::new(
            request.query,
            request.count,
            self.filter.estimate_rows_per_match(),
            self.table.state.get_counters().change_count,
        );
        let earlier = recent_searches.find_record(key);
        let mut answer = search(match earlier {
            Some(SearchRecord::Graph(parameters)) => Some(parameters),
            _ => None,
        })?;
        if let Some(SearchRecord::Scan(rows)) = earlier {
            self.merge_rows(&mut answer.neighbors, &rows)?;
            answer.graph_parameters = None;
        }
        let record = match answer.graph_parameters {
            Some(parameters) => SearchRecord::Graph(parameters),
            None => SearchRecord::Scan(answer.neighbors.iter().map(|hit| hit.row).collect()),
        };
        recent_searches.insert_record(key, record);
        Ok(answer)
    }

    /// Makes `neighbors` the nearest of themselves and of those of `rows` that are live and match the filter.
    fn merge_rows(&self, neighbors: &mut Vec<Neighbor>, rows: &[u64]) -> Result<(), SearchError> {
        let (metric, request) = (self.table.context.config.metric, self.request);
        let mut found_rows = Vec::from_iter(neighbors.iter().map(|hit| hit.row));
        found_rows.sort_unstable();
        let mut candidates = Vec::from_iter(rows.iter().copied().filter(|&row| {
            found_rows.binary_search(&row).is_err()
                && request.rows.is_live(row)
                && request.filter.is_none_or(|filter| filter.matches_row(row))
        }));
        if !candidates.is_empty() {
            candidates.append(&mut found_rows);
            *neighbors = rerank_rows(
                metric,
                request.query,
                request.count.k,
                candidates,
                request.rows,
            )?;
        }
        Ok(())
    }

    /// Searches the graph while that is expected to cost less than a scan, and scans if it does not or an
    /// audit is due. A scan of the cells costs `cell_cost`. `recorded` is set if the graph answered an
    /// equal search, whose results an audit must then not replace.
    fn search_beside_cells(
        &self,
        cells: &CellIndex,
        class: QueryClass,
        cell_cost: usize,
        recorded: Option<GraphParameters>,
    ) -> Result<Answer, SearchError> {
        let cell_cost = recorded.map_or(cell_cost, |recorded| recorded.cell_cost);
        let (table, context) = (self.table, &self.table.context);
        let preferred_cost = cell_cost * context.graph_sizes.get_graph_preference();
        let (model, counters) = (context.cost_model, table.state.get_counters());
        let unlinked_share = table.unlinked.get_slot_count() as f32 / counters.slot_count as f32;
        let is_auditable = !self.request.count.selection.has_other_threshold;
        let unlinked =
            (is_auditable && self.may_search_graph() && unlinked_share <= MAX_UNLINKED_SHARE)
                .then(|| table.unlinked.list_slots());
        let ((from_graph, plan, record_cost), graph_cost) = self.run_record_search(|search| {
            let record_cost =
                (self.filter.candidate_scan).map_or(usize::MAX, |_| search.get_scan_cost());
            let supplement_cost = model.estimate_supplement_cost(counters.slot_count);
            search.scan_cost = Some(
                record_cost
                    .min(preferred_cost)
                    .saturating_sub(supplement_cost),
            );
            search.is_audited = true;
            search.recorded_margin_factor = recorded.map(|recorded| recorded.margin_factor);
            let collector = unlinked.and_then(|slots| search.collect_from_graph(&slots));
            (collector, search.plan, record_cost)
        });
        let scans_records = record_cost < preferred_cost;
        let scan_rows = || self.scan_rows(cells, class, scans_records);
        let answer_from_scan = |graph_cost: usize| {
            self.count_search(false);
            scan_rows().map(|(neighbors, cost)| Answer::from_scan(neighbors, graph_cost + cost))
        };
        let Some((collector, plan)) = from_graph.zip(plan) else {
            if let Some(plan) = plan {
                table.audit.record_abandoned_search(plan);
            }
            return answer_from_scan(graph_cost);
        };
        let CellResults {
            neighbors: found,
            cost,
        } = self.supplement_graph(cells, &collector)?;
        let graph_cost = graph_cost + model.convert_cell_cost(cost);
        // Such a result is either right or entirely wrong, so no audit could verify a class of them.
        let (metric, selection) = (context.config.metric, self.request.count.selection);
        if (found.first()).is_some_and(|hit| !selection.admits_hit(metric, hit)) {
            return answer_from_scan(graph_cost);
        }
        self.count_search(plan.is_trusted);
        let [search_time, scan_time] =
            [graph_cost, record_cost.min(cell_cost)].map(|cost| model.convert_to_duration(cost));
        let is_slow = scan_time >= context.long_scan_time;
        // If maintenance falls behind, the queries run the routine audits.
        let is_behind = is_slow && table.deferred_audits.is_full();
        let is_late = is_behind || (context.are_queries_late)();
        let charge = plan.try_start_audit(&context.audit_budget, is_late, search_time, scan_time);
        let answer_from_graph = |neighbors| Answer {
            neighbors,
            cost: graph_cost,
            graph_parameters: Some(GraphParameters {
                margin_factor: plan.margin_factor,
                cell_cost,
            }),
        };
        if plan.is_trusted && charge.is_none() {
            return Ok(answer_from_graph(found));
        }
        let may_defer = is_slow && !is_behind && context.audit_budget.is_process_busy();
        if let Some(matches) = (may_defer && plan.is_trusted)
            .then(|| self.filter.capture_matches())
            .flatten()
            && let Some(charge) = charge
        {
            table.deferred_audits.push_audit(DeferredAudit {
                query: self.request.query.to_vec(),
                count: self.request.count,
                matches,
                found: found.clone(),
                plan,
                query_class: class,
                scans_records,
                prepaid: charge.defer_audit(scan_time),
            });
            return Ok(answer_from_graph(found));
        }
        let (mut expected, scan_cost) = scan_rows()?;
        self.record_audit(plan, &found, &expected);
        let cost = graph_cost + usize::from(!plan.is_trusted) * scan_cost;
        if plan.is_repeated {
            return Ok(Answer {
                cost,
                ..answer_from_graph(found)
            });
        }
        // A scan can miss a row too, which the graph would add to a repetition of this search.
        self.merge_rows(
            &mut expected,
            &Vec::from_iter(found.iter().map(|hit| hit.row)),
        )?;
        Ok(Answer::from_scan(expected, cost))
    }

    /// Scans the records of the filter's candidates, or else the cells. Returns the results and their cost.
    fn scan_rows(
        &self,
        cells: &CellIndex,
        class: QueryClass,
        scans_records: bool,
    ) -> Result<(Vec<Neighbor>, usize), SearchError> {
        if !scans_records {
            return self.search_cells_of_class(cells, class);
        }
        let (collector, cost) = self.run_record_search(|search| search.scan_records());
        Ok((self.rerank_candidates(&collector)?, cost))
    }

    /// `found` are the results of the graph search of `plan`, and `expected` those of a scan.
    fn record_audit(&self, plan: SearchPlan, found: &[Neighbor], expected: &[Neighbor]) {
        let (table, count) = (self.table, self.request.count);
        let miss_share = compute_miss_share(table.context.config.metric, count, found, expected);
        let max_row_weight = count.selection.get_max_row_weight();
        if table.audit.record_audit(plan, miss_share, max_row_weight) {
            (table.context.link_count).fetch_add(OUTDATED_VERDICT_LINK_COUNT, Ordering::Relaxed);
        }
    }

    /// Returns the results and their cost, which it records for `class`.
    fn search_cells_of_class(
        &self,
        cells: &CellIndex,
        class: QueryClass,
    ) -> Result<(Vec<Neighbor>, usize), SearchError> {
        let (table, results) = (self.table, self.search_cells(cells, None)?);
        let cost = table.context.cost_model.convert_cell_cost(results.cost);
        let slot_count = table.state.get_counters().slot_count;
        (table.graph_economy).record_cell_cost(class, slot_count, cost);
        Ok((results.neighbors, cost))
    }

    /// Completes the candidates of a graph search from a few cells.
    fn supplement_graph(
        &self,
        cells: &CellIndex,
        collector: &Collector,
    ) -> Result<CellResults, SearchError> {
        let (mut slots, mut rows) = (Vec::from_iter(collector.iter_slots()), Vec::new());
        slots.sort_unstable();
        collector.append_rows(&mut rows);
        let (slots, rows) = (&slots[..], &rows[..]);
        self.search_cells(cells, Some(GraphResults { slots, rows }))
    }

    fn search_cells(
        &self,
        cells: &CellIndex,
        graph_results: Option<GraphResults>,
    ) -> Result<CellResults, SearchError> {
        // One round has too few rows to repay a bitmap of the whole table.
        let candidate_slots = (graph_results.is_none())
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
            (self.request.query, query),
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
        // Audits verify the queries of a table with cells.
        let sample_size =
            usize::from(!self.state.has_complete_cells) * calibrations.get_sample_size();
        table.workload.record_query(query, cost, sample_size);
        let change_count = table.state.get_counters().change_count;
        (calibrations.find_due_source(change_count, &table.workload)).is_some()
            || table.is_region_detection_due()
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
