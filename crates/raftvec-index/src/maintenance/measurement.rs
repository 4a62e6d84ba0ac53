//! Measures recall against a scan for a series of beam widths, one query per step.

use std::sync::Arc;

use hashbrown::HashMap;
use rand::prelude::*;

use super::Progress;
use crate::calibration::{CALIBRATED_KS, Calibration, QuerySource, SAMPLE_SIZE, SearchEffort};
use crate::collector::Collector;
use crate::graph::BeamSearch;
use crate::search::rerank_rows;
use crate::table::Table;
use crate::{Neighbor, RowSource};

/// The lower confidence bound of the mean recall must reach this. The promise is 0.95.
const TARGET_RECALL: f32 = 0.96;
/// A narrower beam often reaches the target, but leaves no margin for an unusual query.
const MIN_BEAM_WIDTH: usize = 32;
const STANDARD_ERROR_COUNT: f32 = 2.0;
/// A query that reaches this recall for every k is not measured with wider beams.
const SATURATED_RECALL: f32 = 0.99;
const LOW_CONTRAST_QUANTILE: f32 = 0.15;
const HIGH_CONTRAST_QUANTILE: f32 = 0.7;

/// One query's result for one k at one beam width.
#[derive(Clone, Copy)]
struct Observation {
    recall: f32,
    contrast: f32,
}

/// One query's observations, by beam width and then by k. It may end before the widest beam.
type Curve = Vec<[Observation; CALIBRATED_KS.len()]>;

pub(super) struct Measurement {
    source: QuerySource,
    sampled_queries: Vec<Arc<[f32]>>,
    node_count: usize,
    change_count: u64,
    /// Ascending, and all cheaper than a scan.
    beam_widths: Vec<usize>,
    /// The number of `CALIBRATED_KS` that fit in the widest beam.
    k_count: usize,
    step_count: usize,
    curves: Vec<Curve>,
    rng: SmallRng,
}

impl Measurement {
    pub fn start_if_due(table: &Table) -> Option<Self> {
        let mut state = table.state.lock();
        let source = state.find_due_measurement()?;
        let sampled_queries = match source {
            QuerySource::StoredRows => Vec::new(),
            QuerySource::SampledQueries => state.workload.copy_sample(),
        };
        let node_count = state.get_node_count();
        let max_width = node_count / table.context.cost_model.expansion_cost;
        let widths = std::iter::successors(Some(MIN_BEAM_WIDTH), |width| Some(width + width / 6));
        Some(Self {
            source,
            sampled_queries,
            node_count,
            change_count: state.change_count,
            beam_widths: widths.take_while(|&width| width <= max_width).collect(),
            k_count: CALIBRATED_KS.partition_point(|&k| k <= max_width),
            step_count: 0,
            curves: Vec::new(),
            rng: SmallRng::seed_from_u64(state.change_count),
        })
    }

    pub fn run_step(&mut self, table: &Table, rows: &impl RowSource) -> Progress {
        let curve = match self.source {
            // The row is excluded from the search, because its own edges lead to its neighbors.
            QuerySource::StoredRows => table
                .sample_row(rows, &mut self.rng)
                .map(|(slot, vector)| self.measure_query(table, rows, vector, Some(slot))),
            QuerySource::SampledQueries => self
                .sampled_queries
                .pop()
                .map(|query| self.measure_query(table, rows, &query, None)),
        };
        self.curves.extend(curve);
        self.step_count += 1;
        if self.step_count < SAMPLE_SIZE {
            return Progress::Advanced;
        }
        let calibration = self.build_calibration();
        table
            .state
            .lock()
            .calibrations
            .set_calibration(self.source, calibration);
        Progress::Finished
    }

    fn measure_query(
        &self,
        table: &Table,
        rows: &impl RowSource,
        vector: &[f32],
        excluded_slot: Option<u32>,
    ) -> Curve {
        let graph = table.pin_graph();
        let slots = &table.slots;
        let query = table.quantizer.encode_query(vector);
        let accepts = |slot| {
            Some(slot) != excluded_slot
                && slots.is_linked(slot)
                && rows.is_live(slots.get_row(slot))
        };

        let max_k = CALIBRATED_KS[self.k_count.saturating_sub(1)];
        let slot_count = table.state.lock().slot_count;
        let mut collector = Collector::new(slots, &query, max_k);
        collector.scan_table(slot_count, &accepts);
        let metric = table.context.config.metric;
        let ranks = rank_rows(&rerank_rows(
            metric,
            vector,
            usize::MAX,
            collector.list_rows(),
            rows,
        ));

        let mut search = BeamSearch::new(&graph, &query, excluded_slot);
        let expansion_cost = table.context.cost_model.expansion_cost;
        let is_affordable = |capacity, _| capacity <= slot_count as usize / expansion_cost;
        let mut curve = Curve::new();
        for &width in &self.beam_widths {
            let Some(matches) = search.find_matches(width, 1, accepts, is_affordable) else {
                break;
            };
            let found: Vec<usize> = matches
                .iter()
                .filter_map(|node| ranks.get(&slots.get_row(node.slot)).copied())
                .collect();
            let observations = CALIBRATED_KS.map(|k| Observation {
                recall: found.iter().filter(|&&rank| rank < k).count().min(k) as f32 / k as f32,
                contrast: search.compute_contrast(&matches, k),
            });
            curve.push(observations);
            if observations[..self.k_count]
                .iter()
                .all(|observation| observation.recall >= SATURATED_RECALL)
            {
                break;
            }
        }
        curve
    }

    fn build_calibration(&self) -> Calibration {
        let mut calibration = Calibration {
            efforts: Default::default(),
            recall: 1.0,
            node_count: self.node_count as u64,
            change_count: self.change_count,
        };
        for k_index in 0..self.k_count {
            let mut widths = 0..self.beam_widths.len();
            if let Some((effort, recall)) =
                widths.find_map(|index| self.evaluate_width(index, k_index))
            {
                calibration.efforts[k_index] = Some(effort);
                calibration.recall = calibration.recall.min(recall);
            }
        }
        calibration
    }

    /// Returns the effort and the mean recall of a beam width, if it is sufficient.
    fn evaluate_width(&self, width_index: usize, k_index: usize) -> Option<(SearchEffort, f32)> {
        let curves = self.curves.iter().filter(|curve| !curve.is_empty());
        let get_observation =
            |curve: &Curve, index: usize| curve[index.min(curve.len() - 1)][k_index];
        let mut contrasts: Vec<f32> = curves
            .clone()
            .map(|curve| get_observation(curve, width_index).contrast)
            .collect();
        contrasts.sort_unstable_by(f32::total_cmp);
        let get_quantile = |quantile: f32| {
            contrasts
                .get((contrasts.len() as f32 * quantile) as usize)
                .copied()
        };
        let effort = SearchEffort {
            beam_width: self.beam_widths[width_index] as f32,
            low_contrast: get_quantile(LOW_CONTRAST_QUANTILE)?,
            high_contrast: get_quantile(HIGH_CONTRAST_QUANTILE)?,
        };

        // Follows a curve to the width at which a search with this effort would stop.
        let replay_search = |curve: &Curve| {
            let first = get_observation(curve, width_index);
            if first.contrast >= effort.low_contrast {
                return first.recall;
            }
            let last_index = (width_index..curve.len()).find(|&index| {
                effort.suffices_for_hard_query(
                    curve[index][k_index].contrast,
                    self.beam_widths[index],
                )
            });
            get_observation(curve, last_index.unwrap_or(curve.len())).recall
        };
        let recalls: Vec<f32> = curves.map(replay_search).collect();
        let count = recalls.len() as f32;
        let mean = recalls.iter().sum::<f32>() / count;
        let variance = recalls
            .iter()
            .map(|recall| (recall - mean).powi(2))
            .sum::<f32>()
            / count;
        // The last term allows for one query with recall 0 that the sample happened not to contain.
        let lower_bound = mean - STANDARD_ERROR_COUNT * (variance / count).sqrt() - 1.0 / count;
        (lower_bound >= TARGET_RECALL).then_some((effort, mean))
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
