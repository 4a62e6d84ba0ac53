//! Execution of a query on one table.

use crate::calibration::SearchEffort;
use crate::collector::Collector;
use crate::graph::{BeamSearch, Candidate, Graph};
use crate::kernels::prefetch_slice;
use crate::quantizer::EncodedQuery;
use crate::table::Table;
use crate::{Metric, Neighbor, RowFilter, RowSource, search_exact};

/// Fraction of the calibrated beam width that must match. The remainder tolerates the dead nodes
/// that accumulate between sweeps.
const MIN_MATCH_FRACTION: f64 = 0.875;
const MIN_BEAM_GROWTH: f64 = 1.3;
/// Limits the effect of a selectivity that was estimated from few matches.
const MAX_BEAM_GROWTH: f64 = 6.0;
const RERANK_PREFETCH_COUNT: usize = 16;

pub(crate) struct SearchRequest<'a, R> {
    pub query: &'a [f32],
    /// Positive.
    pub k: usize,
    pub rows: &'a R,
    pub filter: Option<RowFilter<'a>>,
}

/// The rows to rerank, and what finding them cost in the planner's unit.
pub(crate) struct SearchOutcome {
    pub rows: Vec<u64>,
    pub cost: usize,
}

impl<R: RowSource> SearchRequest<'_, R> {
    pub fn search_table(&self, table: &Table) -> SearchOutcome {
        let query = table.quantizer.encode_query(self.query);
        // The unlinked slots are listed before the graph is searched, so a row that is linked in
        // between is in at least one of the two.
        let state = table.state.lock();
        let graph = Graph::new(table, &state);
        let slot_count = state.slot_count;
        let effort = state
            .calibrations
            .get_effort(self.k, state.change_count)
            .filter(|_| state.is_graph_usable());
        let (front, back) = state.link_queue.as_slices();
        let unlinked =
            effort.map_or_else(Vec::new, |_| [front, back, &state.linking_slots].concat());
        drop(state);

        let accepts = |slot| self.accepts_slot(table, slot);
        let mut collector = Collector::new(&table.slots, &query, self.k);
        let linked_count = (slot_count as usize).saturating_sub(unlinked.len());
        let result = effort
            .and_then(|effort| self.search_graph(table, &graph, &query, effort, linked_count));
        let cost = if let Some((mut matches, capacity)) = result {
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
            capacity * table.context.cost_model.expansion_cost + unlinked.len()
        } else {
            collector.scan_table(slot_count, &accepts);
            slot_count as usize
        };
        SearchOutcome {
            rows: collector.list_rows(),
            cost,
        }
    }

    fn accepts_slot(&self, table: &Table, slot: u32) -> bool {
        let row = table.slots.get_row(slot);
        table.slots.get_state(slot).is_searchable()
            && self.rows.is_live(row)
            && self.filter.is_none_or(|filter| filter(row))
    }

    /// Widens the beam until it satisfies `effort`, and returns its matches and capacity. Returns
    /// `None` as soon as a scan is estimated to be cheaper.
    ///
    /// Selectivity is measured on the beam, not on a sample of the table, because a filter or a
    /// deletion may be correlated with the query.
    fn search_graph(
        &self,
        table: &Table,
        graph: &Graph,
        query: &EncodedQuery,
        effort: SearchEffort,
        linked_count: usize,
    ) -> Option<(Vec<Candidate>, usize)> {
        let mut cost_model = table.context.cost_model;
        if self.filter.is_none() {
            cost_model = cost_model.without_filter();
        }
        let mut search = BeamSearch::new(graph, query, None);
        let mut capacity = (effort.beam_width.ceil() as usize).max(self.k);
        let beam_width = capacity as f64;
        let mut selectivity = 1.0;
        loop {
            let expected_capacity = capacity.max((beam_width / selectivity) as usize);
            if !cost_model.is_graph_cheaper(expected_capacity, linked_count, self.k, selectivity) {
                return None;
            }
            search.expand_beam(capacity);
            let matches = search.list_matches(|slot| self.accepts_slot(table, slot));
            // Copies of one vector count once, because they explore only one point of the space.
            let match_count = matches.chunk_by(|a, b| a.distance == b.distance).count() as f64;
            if match_count >= MIN_MATCH_FRACTION * beam_width
                && matches
                    .get(self.k - 1)
                    .is_some_and(|&last| search.compute_contrast(last) >= effort.min_contrast)
            {
                return Some((matches, capacity));
            }
            if search.is_exhausted() {
                return None;
            }
            selectivity = match_count.max(1.0) / capacity as f64;
            let growth = (beam_width / match_count).clamp(MIN_BEAM_GROWTH, MAX_BEAM_GROWTH);
            capacity = (capacity as f64 * growth).ceil() as usize;
        }
    }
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
