//! Compares graph searches with scans for a sample of queries, and calibrates the table from that.

use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashMap;
use rand::prelude::*;

use super::query_pacer::QueryPacer;
use super::{Progress, STEP_BUDGET};
use crate::calibration::{CALIBRATED_KS, Calibration, QuerySource, get_sample_size};
use crate::collector::{Collector, Scan};
use crate::graph::{BeamSearch, get_min_beam_width};
use crate::query::EncodedQuery;
use crate::recall_curve::{Observation, RecallCurve, choose_effort, measure_coverage};
use crate::search::rerank_rows;
use crate::shared_scan::SharedScan;
use crate::table::Table;
use crate::{Neighbor, RowSource};

/// A query that reaches this recall for every k is not measured with wider beams.
const SATURATED_RECALL: f32 = 0.99;
/// Every query is measured up to this width, so that the costs of typical searches are known.
const MIN_FINAL_WIDTH: usize = 64;
/// The shared scan compares this many pairs per unit of `STEP_BUDGET`.
const DISTANCES_PER_COST_UNIT: usize = 16;
/// The number of slots whose codes stay in the cache while all queries are compared with them.
const SCAN_BLOCK_LENGTH: usize = 256;
/// The greatest number of queries for each of `CALIBRATED_KS`. A large k is expensive to measure,
/// and its recall varies less between queries.
const MAX_QUERY_COUNTS: [usize; CALIBRATED_KS.len()] = [usize::MAX, usize::MAX, 400, 80];
/// A measurement is no longer paced once the changes since its start reach the node count divided
/// by this, because the nearest rows that it has found become outdated.
const NODES_PER_PACED_CHANGE: u64 = 4;

/// A sampled query, and its nearest rows among the slots scanned so far.
struct Probe {
    vector: Arc<[f32]>,
    query: EncodedQuery,
    /// The slot of a stored row that is the query. Its own edges would lead to its neighbors.
    excluded_slot: Option<u32>,
    /// The number of `CALIBRATED_KS` that are measured. Positive.
    k_count: usize,
    nearest: Collector,
}

impl Probe {
    fn new(table: &Table, vector: Arc<[f32]>, excluded_slot: Option<u32>, k_count: usize) -> Self {
        Self {
            query: table.quantizer.encode_query(&vector),
            vector,
            excluded_slot,
            k_count,
            nearest: Collector::new(CALIBRATED_KS[k_count - 1]),
        }
    }
}

pub(super) struct Measurement {
    source: QuerySource,
    node_count: usize,
    change_count: u64,
    /// The widest beam that is cheaper than a scan.
    max_width: usize,
    probes: Vec<Probe>,
    scan: SharedScan,
    unscanned_slots: Range<u32>,
    pacer: QueryPacer,
    curves: [Vec<RecallCurve>; CALIBRATED_KS.len()],
}

impl Measurement {
    pub fn start_if_due(table: &Table, rows: &impl RowSource) -> Option<Self> {
        let state = table.state.lock();
        let source = state
            .calibrations
            .find_due_source(state.change_count, &table.workload)
            .filter(|_| state.is_graph_usable())?;
        let sampled_queries = match source {
            QuerySource::StoredRows => None,
            QuerySource::SampledQueries => Some(table.workload.copy_sample()),
        };
        let (node_count, change_count) = (state.get_node_count(), state.change_count);
        let unscanned_slots = 0..state.slot_count;
        let max_width = table
            .context
            .cost_model
            .get_break_even_width(state.get_live_count());
        drop(state);

        let k_count = CALIBRATED_KS
            .partition_point(|&k| get_min_beam_width(k) <= max_width)
            .max(1);
        let mut rng = SmallRng::seed_from_u64(change_count);
        let queries: Vec<_> = match sampled_queries {
            Some(queries) => queries.into_iter().map(|query| (query, None)).collect(),
            None => (0..get_sample_size(node_count))
                .filter_map(|_| table.sample_row(rows, &mut rng))
                .map(|(slot, vector)| (vector.into(), Some(slot)))
                .collect(),
        };
        let probes = Vec::from_iter((0..).zip(queries).map(|(index, (vector, slot))| {
            let max_k_count = MAX_QUERY_COUNTS.partition_point(|&count| index < count);
            Probe::new(table, vector, slot, k_count.min(max_k_count))
        }));
        Some(Self {
            source,
            node_count,
            change_count,
            max_width,
            scan: SharedScan::new(probes.iter().map(|probe| &probe.query)),
            probes,
            unscanned_slots,
            pacer: QueryPacer::default(),
            curves: Default::default(),
        })
    }

    /// A large table's measurement would take a core for many seconds, which a node at peak load
    /// cannot spare. It is therefore paced unless it is urgent.
    pub fn run_step(&mut self, table: &Table, rows: &impl RowSource) -> Progress {
        let start_cost = table.workload.get_serving_cost();
        if self.pacer.is_paused(start_cost) && !self.is_urgent(table) {
            return Progress::Blocked;
        }
        let progress = self.measure_next_part(table, rows);
        self.pacer
            .record_step(start_cost, table.workload.get_serving_cost());
        progress
    }

    fn is_urgent(&self, table: &Table) -> bool {
        let state = table.state.lock();
        let change_count = state.change_count - self.change_count;
        !state.calibrations.has_measured_queries()
            || table.workload.is_persistently_shifted()
            || change_count * NODES_PER_PACED_CHANGE >= self.node_count as u64
    }

    fn measure_next_part(&mut self, table: &Table, rows: &impl RowSource) -> Progress {
        if !self.unscanned_slots.is_empty() {
            self.scan_next_slots(table, rows);
            return Progress::Advanced;
        }
        if let Some(probe) = self.probes.pop() {
            self.measure_curves(table, rows, &probe);
            return Progress::Advanced;
        }
        let calibration = self.build_calibration();
        let mut state = table.state.lock();
        Arc::make_mut(&mut state.calibrations).set_calibration(self.source, calibration);
        Progress::Finished
    }

    fn scan_next_slots(&mut self, table: &Table, rows: &impl RowSource) {
        let graph = table.pin_graph();
        let source = graph.slots;
        let pair_count = SCAN_BLOCK_LENGTH * self.probes.len().max(1);
        for _ in 0..(STEP_BUDGET * DISTANCES_PER_COST_UNIT).div_ceil(pair_count) {
            let slots = self.unscanned_slots.by_ref().take(SCAN_BLOCK_LENGTH);
            let slots = Vec::from_iter(slots.filter(|&slot| source.is_linked(slot)));
            if slots.is_empty() {
                continue;
            }
            let selections = self.scan.select_slots(source, &slots, |index, limits| {
                let Probe { query, nearest, .. } = &self.probes[index];
                query.bound_code_distance(nearest.get_threshold(), limits)
            });
            for (probe, slots) in self.probes.iter_mut().zip(selections) {
                let scan = Scan {
                    source,
                    query: &probe.query,
                    accepts: &|slot| {
                        Some(slot) != probe.excluded_slot && rows.is_live(source.get_row(slot))
                    },
                };
                probe.nearest.scan_list(scan, &slots);
            }
        }
    }

    /// Widens one search until it has found the nearest rows.
    fn measure_curves(&mut self, table: &Table, rows: &impl RowSource, probe: &Probe) {
        let (metric, mut candidates) = (table.context.config.metric, Vec::new());
        probe.nearest.append_rows(&mut candidates);
        let nearest = rerank_rows(metric, &probe.vector, usize::MAX, candidates, rows);
        let ranks = rank_rows(&nearest);
        let live_share = table.state.get_counters().live_share;
        let graph = table.pin_graph();
        let mut search = BeamSearch::new(&graph, &probe.query, probe.excluded_slot);
        let mut curves = vec![RecallCurve::default(); probe.k_count];
        let mut width = get_min_beam_width(1);
        while width <= self.max_width {
            search.expand_beam(width);
            if search.get_width() < width {
                break;
            }
            let found_rows = search.iter_slots().map(|slot| graph.slots.get_row(slot));
            let found_ranks = Vec::from_iter(found_rows.filter_map(|row| ranks.get(&row).copied()));
            let mut is_saturated = width >= MIN_FINAL_WIDTH;
            for (curve, k) in curves.iter_mut().zip(CALIBRATED_KS) {
                // Fewer than `k` remain if some were deleted after the scan.
                let expected_count = k.min(nearest.len()).max(1);
                let found_count = found_ranks.iter().filter(|&&rank| rank < k).count();
                let recall = found_count.min(expected_count) as f32 / expected_count as f32;
                curve.add_observation(Observation {
                    width: width as f32,
                    margin: search.compute_margin((k as f32 / live_share) as usize),
                    recall,
                    nearest_distance: search.compute_nearest_distance(),
                });
                is_saturated &= recall >= SATURATED_RECALL && width >= get_min_beam_width(k);
            }
            if is_saturated {
                break;
            }
            width += width / 4;
        }
        for (all_curves, curve) in self.curves.iter_mut().zip(curves) {
            all_curves.push(curve);
        }
    }

    fn build_calibration(&self) -> Calibration {
        let results: [_; CALIBRATED_KS.len()] = std::array::from_fn(|index| {
            choose_effort(&self.curves[index], CALIBRATED_KS[index], self.max_width)
        });
        // The measurement at k = 10 has all queries, and less noise than that at k = 1.
        let coverage = [1, 0, 2, 3].into_iter().find_map(|index| {
            let (effort, _) = results[index]?;
            Some(measure_coverage(
                &self.curves[index],
                CALIBRATED_KS[index],
                effort.margin,
            ))
        });
        let recalls = results.iter().flatten().map(|&(_, recall)| recall);
        Calibration {
            recall: recalls.fold(1.0, f32::min),
            efforts: results.map(|result| result.map(|(effort, _)| effort)),
            coverage: coverage.unwrap_or_default(),
            node_count: self.node_count as u64,
            change_count: self.change_count,
        }
    }
}

/// Maps each row to the number of rows that are strictly nearer, so that ties are interchangeable.
fn rank_rows(neighbors: &[Neighbor]) -> HashMap<u64, usize> {
    let mut ranks = HashMap::with_capacity(neighbors.len());
    for ties in neighbors.chunk_by(|a, b| a.score == b.score) {
        let rank = ranks.len();
        ranks.extend(ties.iter().map(|neighbor| (neighbor.row, rank)));
    }
    ranks
}
