//! Execution of a query on one table.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::calibration::Calibrations;
use crate::collector::{Collector, Scan};
use crate::graph::{BeamSearch, Graph};
use crate::kernels::{prefetch_line, prefetch_slice};
use crate::query::EncodedQuery;
use crate::table::{Table, TableState};
use crate::table_filter::TableFilter;
use crate::workload::QueryReport;
use crate::{Metric, Neighbor, RowFilter, RowSource, search_exact};

const RERANK_PREFETCH_COUNT: usize = 16;
/// Multiplies the margin while the calibration does not describe the queries.
const SHIFTED_MARGIN_FACTOR: f32 = 1.5;
/// Limits the effect of a selectivity that was estimated from few matches.
const MAX_RANK_GROWTH: usize = 4;
/// Where a scan is expected to be cheaper, a graph search starts only if the scan costs as much as
/// a search for this many times `k` nodes.
const MIN_SCAN_TO_TRIAL_RATIO: usize = 16;

pub(crate) struct SearchRequest<'a, R> {
    pub query: &'a [f32],
    /// Positive.
    pub k: usize,
    pub rows: &'a R,
    pub filter: Option<RowFilter<'a>>,
}

/// A graph search that a calibration allows.
struct GraphPlan {
    calibrations: Calibrations,
    change_count: u64,
    live_share: f32,
    /// Whether recent queries were harder than the calibrated ones.
    is_workload_shifted: bool,
    linked_count: usize,
}

impl<R: RowSource> SearchRequest<'_, R> {
    /// Adds the rows to rerank to `candidates`.
    pub fn search_table(
        &self,
        table: &Arc<Table>,
        is_migrating: bool,
        candidates: &mut Vec<u64>,
    ) -> QueryReport {
        let filter = TableFilter::new(table, self.rows, self.filter, is_migrating);
        let query = table.quantizer.encode_query(self.query);
        // The unlinked slots are listed before the graph is searched, so a row that is linked in
        // between is in at least one of the two.
        let state = table.state.lock();
        let view = state.in_place_view.clone();
        let graph = Graph::new(table, view.as_deref(), &state);
        let slot_count = state.slot_count;
        let plan = self.plan_graph_search(&state);
        let (front, back) = state.link_queue.as_slices();
        let unlinked = plan
            .as_ref()
            .map_or_else(Vec::new, |_| [front, back, &state.linking_slots].concat());
        drop(state);

        let accepts = |slot| filter.accepts_slot(slot);
        let mut report = QueryReport {
            is_filtered: self.filter.is_some(),
            is_hard: None,
            cost: 0,
        };
        let mut collector = Collector::new(self.k);
        let scan = Scan {
            source: graph.slots,
            query: &query,
            accepts: &accepts,
        };
        if let Some([accepted, untested]) = plan
            .and_then(|plan| self.search_graph(table, &filter, &graph, &query, &plan, &mut report))
        {
            collector.scan_list(
                Scan {
                    accepts: &|_| true,
                    ..scan
                },
                &accepted,
            );
            collector.scan_list(scan, &untested);
            // A slot that was collected twice would count as two of the nearest `k`.
            let is_new = |slot| !accepted.contains(&slot) && !untested.contains(&slot);
            let accepts = &|slot| accepts(slot) && is_new(slot);
            collector.scan_list(Scan { accepts, ..scan }, &unlinked);
            report.cost += unlinked.len();
        } else if let Some(estimate) = filter.candidate_scan {
            collector.scan_list(scan, &filter.list_candidates());
            report.cost += estimate.cost;
        } else {
            collector.scan_table(scan, slot_count);
            report.cost += slot_count as usize;
        }
        candidates.extend(collector.iter_rows());
        report
    }

    fn plan_graph_search(&self, state: &TableState) -> Option<GraphPlan> {
        state.is_graph_usable().then(|| GraphPlan {
            calibrations: state.calibrations.clone(),
            change_count: state.change_count,
            live_share: state.get_live_share(),
            is_workload_shifted: state.workload.is_shifted(self.filter.is_some()),
            linked_count: state.slot_count as usize - state.get_unlinked_count(),
        })
    }

    /// Returns the accepted and the untested slots of a sufficient beam, or `None` as soon as a scan
    /// is estimated to be cheaper.
    ///
    /// If the `k` matches are spread over the nearest `rank` nodes, finding them takes the effort
    /// of a search for `rank` nodes. The rank is measured on the beam, not on a sample of the
    /// table, because a filter or a deletion may be correlated with the query.
    fn search_graph(
        &self,
        table: &Table,
        filter: &TableFilter<R>,
        graph: &Graph,
        query: &EncodedQuery,
        plan: &GraphPlan,
        report: &mut QueryReport,
    ) -> Option<[Vec<u32>; 2]> {
        let mut cost_model = table.context.cost_model;
        if self.filter.is_none() || filter.candidate_scan.is_some() {
            cost_model = cost_model.without_filter();
        }
        let (scan_cost, rows_per_match) = filter
            .candidate_scan
            .map_or((plan.linked_count, 0), |scan| {
                (scan.cost, scan.rows_per_candidate)
            });
        let max_width = 2 * cost_model.get_break_even_width(scan_cost);
        let effort_factor = f32::from_bits(table.context.effort_factor.load(Ordering::Relaxed));
        let find_effort = |rank| {
            let effort = plan.calibrations.get_effort(rank, plan.change_count)?;
            let effort = effort.scale_margin(effort_factor);
            cost_model
                .is_graph_cheaper(effort.mean_width, scan_cost, rank)
                .then_some(effort)
        };
        if rows_per_match > 1 {
            // The matches may be near the query, so a first beam is tried if it costs little.
            find_effort(self.k * rows_per_match.min(MIN_SCAN_TO_TRIAL_RATIO))?;
        }
        let mut search = BeamSearch::new(graph, query, None);
        let mut rank = (self.k as f32 / plan.live_share) as usize;
        loop {
            let effort = find_effort(rank)?;
            let mut is_complete = search.expand_margin(rank, effort, max_width);
            report.is_hard = Some(search.get_width() as f32 > effort.hard_width.ceil());
            if is_complete && plan.is_workload_shifted {
                let effort = effort.scale_margin(SHIFTED_MARGIN_FACTOR);
                is_complete = search.expand_margin(rank, effort, max_width);
            }
            report.cost = search.get_width() * cost_model.expansion_cost;
            if !is_complete {
                return None;
            }
            search.prefetch_nearest(2 * rank);
            let width = search.get_width();
            let indexes = search.iter_match_indexes(|slot| filter.accepts_slot(slot));
            rank = match measure_rank(indexes, self.k) {
                Ok(actual_rank) if actual_rank <= rank + rank / 4 => {
                    return Some(search.list_possible_matches());
                }
                Ok(actual_rank) => actual_rank,
                Err(match_count) => {
                    let expected_rank = (width + rows_per_match) * self.k / (match_count + 1);
                    find_effort(expected_rank)?;
                    (expected_rank / 2).clamp(width, MAX_RANK_GROWTH * width)
                }
            };
        }
    }
}

/// Returns the number of nearest nodes of which the first `k` of `match_indexes` could be a uniform
/// sample. If there are fewer than `k`, the error is their number.
fn measure_rank(match_indexes: impl Iterator<Item = usize>, k: usize) -> Result<usize, usize> {
    let (mut count, mut index_sum, mut last_index) = (0, 0, 0);
    for index in match_indexes.take(k) {
        (count, index_sum, last_index) = (count + 1, index_sum + index, index);
    }
    if count < k {
        return Err(count);
    }
    // Recall falls with the index, so matches that are all far need more than `last_index`.
    Ok(1 + last_index.max(2 * index_sum / k))
}

/// Returns the `k` nearest distinct `candidates` by their original vectors.
pub(crate) fn rerank_rows(
    metric: Metric,
    query: &[f32],
    k: usize,
    mut candidates: Vec<u64>,
    rows: &impl RowSource,
) -> Vec<Neighbor> {
    candidates.sort_unstable();
    candidates.dedup();
    let vectors = candidates.chunks(RERANK_PREFETCH_COUNT).flat_map(|block| {
        let mut vectors = Vec::with_capacity(block.len());
        vectors.extend(
            block
                .iter()
                .filter_map(|&row| Some((row, rows.get_vector(row)?))),
        );
        // The first lines come first, so that all addresses are translated at the same time.
        vectors
            .iter()
            .for_each(|(_, vector)| prefetch_line(vector.as_ptr().cast()));
        vectors
            .iter()
            .for_each(|(_, vector)| prefetch_slice(vector));
        vectors
    });
    search_exact(metric, query, k, vectors)
}
