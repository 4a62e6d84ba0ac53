//! Selects, for many queries at once, the slots that a scan needs to examine.
//!
//! The dense kernel compares a pair about ten times faster than a scan for one query does.

use crate::dense::{CodeMatrix, Panel};
use crate::kernels::{Kernel, LANE_COUNT, Lanes};
use crate::query::{EncodedQuery, HeaderLimits};
use crate::slots::Slots;

#[derive(Default)]
pub(crate) struct SharedScan {
    /// The queries, in order.
    panels: Vec<Panel>,
    query_count: usize,
}

/// The memory that one thread reuses between calls of [`SharedScan::select_slots`].
#[derive(Default)]
pub(crate) struct ScanBuffers {
    codes: CodeMatrix,
    distances: Vec<Lanes<f32>>,
    match_buffer: Vec<u32>,
}

impl SharedScan {
    pub fn new<'a>(queries: impl Iterator<Item = &'a EncodedQuery>) -> Self {
        let mut codes = CodeMatrix::default();
        for (index, query) in queries.enumerate() {
            codes.set_row(index, &query.decode_code());
        }
        let query_count = codes.get_row_count();
        let panels = (0..query_count).step_by(LANE_COUNT).map(|start| {
            let mut panel = Panel::default();
            panel.load_rows(&codes, start..query_count);
            panel
        });
        Self {
            panels: panels.collect(),
            query_count,
        }
    }

    /// Returns, for each query, those of `slots` whose codes are within the squared distance
    /// `get_limit(query_index, header_limits)` of its code.
    pub fn select_slots(
        &self,
        source: &Slots,
        slots: &[u32],
        buffers: &mut ScanBuffers,
        get_limit: impl Fn(usize, HeaderLimits) -> f32,
    ) -> Vec<Vec<u32>> {
        buffers.codes.load_slots(source, slots);
        buffers.distances.resize(slots.len(), Lanes::default());
        let header_limits = HeaderLimits::new(slots.iter().map(|&slot| source.get_record(slot)));
        let mut selections = vec![Vec::new(); self.query_count];
        for (panel_index, selections) in selections.chunks_mut(LANE_COUNT).enumerate() {
            let mut limits = [f32::NEG_INFINITY; LANE_COUNT];
            for (lane, selection) in selections.iter_mut().enumerate() {
                match get_limit(panel_index * LANE_COUNT + lane, header_limits) {
                    limit if limit.is_finite() => limits[lane] = limit.next_up(),
                    _ => selection.extend(slots),
                }
            }
            self.panels[panel_index].compute_distances(&buffers.codes, &mut buffers.distances);
            let kernel = Kernel::get_fastest();
            for &index in
                kernel.find_values_below(&buffers.distances, &limits, &mut buffers.match_buffer)
            {
                selections[index as usize % LANE_COUNT].push(slots[index as usize / LANE_COUNT]);
            }
        }
        selections
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::quantizer::Quantizer;
    use crate::record::Record;
    use crate::{IndexConfig, Metric};

    #[test]
    fn selection_includes_every_slot_whose_lower_bound_is_within_the_threshold() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut sample_vector = || {
            let magnitude = rng.random_range(1.0..1.2f32);
            Vec::from_iter((0..100).map(|_| rng.random_range(-magnitude..magnitude)))
        };
        for metric in [Metric::Euclidean, Metric::Dot] {
            let quantizer = Quantizer::new(
                IndexConfig {
                    dimension: 100,
                    metric,
                },
                sample_vector(),
            );
            let (source, slots) = (
                Slots::new(quantizer.get_record_word_count()),
                Vec::from_iter(0..500),
            );
            source.reserve(500);
            source.reserve_records(500);
            for &slot in &slots {
                source.store_record(slot, Record(&quantizer.encode_row(&sample_vector())));
                source.fill_slot(slot, 0);
            }
            let queries = Vec::from_iter((0..20).map(|_| quantizer.encode_query(&sample_vector())));
            let rankings = Vec::from_iter(queries.iter().map(|query| {
                let mut bounds = Vec::new();
                source.estimate_distances(query, 0..500, |slots, estimates| {
                    let pairs = estimates.distances.iter().zip(&estimates.errors);
                    bounds.extend(
                        pairs
                            .map(|(distance, error)| distance - error)
                            .zip(slots.to_vec()),
                    );
                });
                bounds.sort_by(|a: &(f32, u32), b| a.0.total_cmp(&b.0));
                bounds
            }));
            let selections = SharedScan::new(queries.iter()).select_slots(
                &source,
                &slots,
                &mut ScanBuffers::default(),
                |index, limits| queries[index].bound_code_distance(rankings[index][9].0, limits),
            );
            for (selection, ranking) in selections.iter().zip(rankings) {
                assert!(
                    ranking[..10]
                        .iter()
                        .all(|(_, slot)| selection.contains(slot)),
                    "{metric:?}"
                );
                assert!(metric == Metric::Dot || selection.len() < 20);
            }
        }
    }
}
