//! Finds the rows with the most extreme signals in a large sample.
//!
//! A random sample that is small enough to measure has too few rows of a rare topic. The signals take
//! only a narrow search and no scan, so a far larger sample is affordable.

use ordered_float::OrderedFloat;

use super::probe::ProbeQuery;
use super::{SEARCH_COST, process_within_budget};
use crate::calibration::{REGION_SIGNAL_COUNT, ROW_SIGNAL_COUNT, get_quantile};
use crate::graph::BeamSearch;
use crate::row_source::RowSource;
use crate::table::Table;

/// The distance ratio follows the region signals.
pub(super) const RATIO_SIGNAL_INDEX: usize = REGION_SIGNAL_COUNT;

#[derive(Default)]
pub(super) struct Screening {
    pending_slots: std::vec::IntoIter<u32>,
    signals: Vec<(u32, [f32; ROW_SIGNAL_COUNT])>,
}

impl Screening {
    pub fn new(slots: Vec<u32>) -> Self {
        Self {
            pending_slots: slots.into_iter(),
            signals: Vec::new(),
        }
    }

    /// Returns whether all slots are assessed.
    pub fn assess_next_slots(&mut self, table: &Table, rows: &impl RowSource) -> bool {
        let graph = table.pin_graph();
        process_within_budget(&mut self.pending_slots, |slot| {
            if let Some(query) = ProbeQuery::from_slot(table, rows, slot) {
                let encoded_query = table.quantizer.encode_query(&query.vector);
                let features = BeamSearch::new(&graph, &encoded_query, &[slot]).assess_query();
                let [sparseness, flatness] = features.get_region_signals();
                let links = graph.compute_link_statistics(slot);
                let signals = [
                    sparseness,
                    flatness,
                    features.distance_ratio,
                    -(links.local_degree as f32),
                    links.mean_edge_length,
                ];
                self.signals.push((slot, signals));
            }
            SEARCH_COST
        })
    }

    /// Returns the value of a signal that `share` of the slots exceed.
    pub fn find_threshold(&self, signal_index: usize, share: f32) -> f32 {
        let signals = self.signals.iter();
        let mut values = Vec::from_iter(signals.map(|(_, signals)| signals[signal_index]));
        values.sort_unstable_by_key(|&value| OrderedFloat(value));
        get_quantile(&values, 1.0 - share).unwrap_or_default()
    }

    /// Returns the slots whose signal exceeds `threshold`, in their original order.
    pub fn iter_slots_above(
        &self,
        signal_index: usize,
        threshold: f32,
    ) -> impl Iterator<Item = u32> {
        let signals = self.signals.iter();
        signals
            .filter_map(move |&(slot, signals)| (signals[signal_index] > threshold).then_some(slot))
    }
}
