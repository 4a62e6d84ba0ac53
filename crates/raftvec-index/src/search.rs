//! Execution of a query on one table.

use crate::calibration::SearchEffort;
use crate::collector::Collector;
use crate::graph::{BeamSearch, Candidate, Graph};
use crate::kernels::prefetch_slice;
use crate::quantizer::EncodedQuery;
use crate::table::{Table, TableState};
use crate::workload::QueryReport;
use crate::{Metric, Neighbor, RowFilter, RowSource, search_exact};

const RERANK_PREFETCH_COUNT: usize = 16;

pub(crate) struct SearchRequest<'a, R> {
    pub query: &'a [f32],
    /// Positive.
    pub k: usize,
    pub rows: &'a R,
    pub filter: Option<RowFilter<'a>>,
}

/// A graph search that a calibration allows.
#[derive(Clone, Copy)]
struct GraphPlan {
    effort: SearchEffort,
    /// Whether recent queries were harder than the calibrated ones.
    is_workload_shifted: bool,
    linked_count: usize,
}

impl<R: RowSource> SearchRequest<'_, R> {
    /// Adds the rows to rerank to `candidates`.
    pub fn search_table(&self, table: &Table, candidates: &mut Vec<u64>) -> QueryReport {
        let query = table.quantizer.encode_query(self.query);
        // The unlinked slots are listed before the graph is searched, so a row that is linked in
        // between is in at least one of the two.
        let state = table.state.lock();
        let view = state.in_place_view.clone();
        let graph = Graph::new(table, view.as_deref(), &state);
        let slot_count = state.slot_count;
        let plan = self.plan_graph_search(&state);
        let (front, back) = state.link_queue.as_slices();
        let unlinked = plan.map_or_else(Vec::new, |_| [front, back, &state.linking_slots].concat());
        drop(state);

        let accepts = |slot| self.accepts_slot(table, slot);
        let mut report = QueryReport {
            is_filtered: self.filter.is_some(),
            is_hard: None,
            cost: 0,
        };
        let mut collector = Collector::new(graph.slots, &query, self.k);
        if let Some(mut matches) =
            plan.and_then(|plan| self.search_graph(table, &graph, &query, plan, &mut report))
        {
            collector.add_matches(&matches);
            if !unlinked.is_empty() {
                matches.sort_unstable_by_key(|candidate| candidate.slot);
                let is_new = |slot| {
                    matches
                        .binary_search_by_key(&slot, |candidate| candidate.slot)
                        .is_err()
                };
                collector.scan_list(&unlinked, &|slot| is_new(slot) && accepts(slot));
            }
            report.cost += unlinked.len();
        } else {
            collector.scan_table(slot_count, &accepts);
            report.cost += slot_count as usize;
        }
        candidates.extend(collector.list_rows());
        report
    }

    fn plan_graph_search(&self, state: &TableState) -> Option<GraphPlan> {
        let effort = state.calibrations.get_effort(self.k, state.change_count)?;
        state.is_graph_usable().then(|| GraphPlan {
            effort,
            is_workload_shifted: state.workload.is_shifted(self.filter.is_some()),
            linked_count: state.slot_count as usize - state.get_unlinked_count(),
        })
    }

    fn accepts_slot(&self, table: &Table, slot: u32) -> bool {
        let row = table.slots.get_row(slot);
        table.slots.get_state(slot).is_searchable()
            && self.rows.is_live(row)
            && self.filter.is_none_or(|filter| filter(row))
    }

    /// Widens the beam until it satisfies `plan`, and returns its matches. Returns `None` as soon as
    /// a scan is estimated to be cheaper.
    fn search_graph(
        &self,
        table: &Table,
        graph: &Graph,
        query: &EncodedQuery,
        plan: GraphPlan,
        report: &mut QueryReport,
    ) -> Option<Vec<Candidate>> {
        let mut cost_model = table.context.cost_model;
        if self.filter.is_none() {
            cost_model = cost_model.without_filter();
        }
        let accepts = |slot| self.accepts_slot(table, slot);
        let is_affordable = |capacity, selectivity| {
            cost_model.is_graph_cheaper(capacity, plan.linked_count, self.k, selectivity)
        };
        let mut search = BeamSearch::new(graph, query, None);
        let mut beam_width = (plan.effort.beam_width.ceil() as usize).max(self.k);
        loop {
            let matches = search.find_matches(beam_width, self.k, accepts, is_affordable)?;
            report.cost = search.get_capacity() * cost_model.expansion_cost;
            let contrast = search.compute_contrast(&matches, self.k);
            let is_hard = *report
                .is_hard
                .get_or_insert(contrast < plan.effort.low_contrast);
            let is_sufficient = if plan.is_workload_shifted {
                plan.effort
                    .suffices_for_shifted_workload(contrast, search.get_capacity())
            } else {
                !is_hard
                    || plan
                        .effort
                        .suffices_for_hard_query(contrast, search.get_capacity())
            };
            if is_sufficient && is_order_reliable(graph, query, &matches) {
                return Some(matches);
            }
            beam_width += beam_width.div_ceil(2);
        }
    }
}

/// Returns false if the quantization error exceeds the range of distances in the beam, as it does
/// for rows that are far from the table's center.
fn is_order_reliable(graph: &Graph, query: &EncodedQuery, matches: &[Candidate]) -> bool {
    let [first, .., last] = matches else {
        return false;
    };
    last.distance - first.distance
        >= 2.0 * query.compute_error_bound(graph.slots.get_record(last.slot), last.distance)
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
        let vectors = block
            .iter()
            .filter_map(|&row| Some((row, rows.get_vector(row)?)));
        vectors
            .inspect(|(_, vector)| prefetch_slice(vector))
            .collect::<Vec<_>>()
    });
    search_exact(metric, query, k, vectors)
}
