//! Finds the nearest rows of some queries by a scan, and measures when a graph search finds them.

use hashbrown::HashMap;
use parking_lot::Mutex;

use crate::calibration::{CALIBRATED_KS, MERGED_K, Observation, QueryFeatures, RecallCurve};
use crate::collector::{Collector, Scan};
use crate::graph::{BeamSearch, get_min_beam_width};
use crate::metric::Neighbor;
use crate::query::EncodedQuery;
use crate::row_source::{RowSource, read_vector};
use crate::search::rerank_rows;
use crate::slots::Slots;
use crate::table::Table;

/// A query that reaches this recall is not measured with wider beams.
const SATURATED_RECALL: f32 = 0.99;
/// Between observations, a beam grows by its width divided by this.
const WIDTH_STEP_DIVISOR: usize = 3;
/// Limits the follow-up probes that one probe leads to.
const NEAR_SLOT_COUNT: usize = 16;
/// Bounds the memory of a probe. A query that ties with more copies scans.
const MAX_EXCLUDED_COPY_COUNT: usize = 1024;

/// One per `CALIBRATED_KS`.
type Margins = [f32; CALIBRATED_KS.len()];

pub(super) struct ProbeQuery {
    pub vector: Box<[f32]>,
    /// Slots that count as absent, together with their copies.
    pub excluded_slots: Vec<u32>,
}

impl ProbeQuery {
    /// Returns the query for the other rows near the one in `slot`, if that is live.
    pub fn from_slot(table: &Table, rows: &impl RowSource, slot: u32) -> Option<Self> {
        let is_searchable = table.slots.get_state(slot).is_searchable();
        let row =
            Some(table.slots.get_row(slot)).filter(|&row| is_searchable && rows.is_live(row))?;
        Some(Self {
            vector: read_vector(rows, row)?.into(),
            excluded_slots: vec![slot],
        })
    }
}

pub(super) struct ProbeResult {
    /// For the first `CALIBRATED_KS`.
    pub curves: Vec<RecallCurve>,
    /// The nearest `NEAR_SLOT_COUNT` that the widest search found.
    pub near_slots: Vec<u32>,
}

/// Returns the curves that `results` have for one of `CALIBRATED_KS`.
pub(super) fn list_curves(results: &[ProbeResult], k_index: usize) -> Vec<RecallCurve> {
    let curves = results
        .iter()
        .filter_map(|result| result.curves.get(k_index));
    curves.cloned().collect()
}

/// A derived or sampled query that is being measured, and its nearest rows among the slots scanned so far.
pub(super) struct Probe {
    query: ProbeQuery,
    pub encoded_query: EncodedQuery,
    /// The number of `CALIBRATED_KS` that are measured. Positive.
    k_count: usize,
    nearest: Mutex<Collector>,
    excluded_vectors: Vec<ExcludedVector>,
}

/// The vector of an absent row. Its copies would be the probe's nearest rows, and far easier to find
/// than those of a new query.
struct ExcludedVector {
    record: Box<[u32]>,
    /// The first `MAX_EXCLUDED_COPY_COUNT` that the scan has found.
    copy_slots: Mutex<Vec<u32>>,
}

impl ExcludedVector {
    /// Returns whether `slot` is a copy.
    fn collect_copy(&self, source: &Slots, slot: u32) -> bool {
        if *source.get_record(slot).0 != *self.record {
            return false;
        }
        let mut copy_slots = self.copy_slots.lock();
        if copy_slots.len() < MAX_EXCLUDED_COPY_COUNT {
            copy_slots.push(slot);
        }
        true
    }
}

impl Probe {
    pub fn new(table: &Table, query: ProbeQuery, k_count: usize) -> Self {
        let graph = table.pin_graph();
        let excluded_vectors = (query.excluded_slots.iter())
            .filter(|&&slot| graph.slots.get_state(slot).is_searchable())
            .map(|&slot| ExcludedVector {
                record: graph.slots.get_record(slot).0.into(),
                copy_slots: Mutex::default(),
            });
        Self {
            excluded_vectors: excluded_vectors.collect(),
            encoded_query: table.quantizer.encode_query(&query.vector),
            query,
            k_count,
            nearest: Collector::new(CALIBRATED_KS[k_count - 1]).into(),
        }
    }

    /// See [`Collector::get_threshold`].
    pub fn get_threshold(&self) -> f32 {
        self.nearest.lock().get_threshold()
    }

    /// Adds those of `slots` that may be among the nearest rows. Returns the new threshold.
    pub fn collect_nearest(&self, source: &Slots, rows: &impl RowSource, slots: &[u32]) -> f32 {
        let scan = Scan {
            source,
            query: &self.encoded_query,
            accepts: &|slot| {
                !self.query.excluded_slots.contains(&slot)
                    && !(self.excluded_vectors.iter())
                        .any(|vector| vector.collect_copy(source, slot))
                    && rows.is_live(source.get_row(slot))
            },
        };
        let mut nearest = self.nearest.lock();
        nearest.scan_list(scan, slots);
        nearest.truncate_candidates();
        nearest.get_threshold()
    }

    /// Returns the absent rows and their copies, unless those are too many.
    fn list_excluded_slots(&self) -> Option<Vec<u32>> {
        let mut slots = self.query.excluded_slots.clone();
        for vector in &self.excluded_vectors {
            let copy_slots = vector.copy_slots.lock();
            if copy_slots.len() == MAX_EXCLUDED_COPY_COUNT {
                return None;
            }
            slots.extend_from_slice(&copy_slots);
        }
        Some(slots)
    }

    /// Widens one search until it has found the nearest rows or has `max_width`.
    pub fn measure_curves(
        &self,
        table: &Table,
        rows: &impl RowSource,
        max_width: usize,
    ) -> ProbeResult {
        let Some(excluded_slots) = self.list_excluded_slots() else {
            // A curve without observations stands for a scan.
            return ProbeResult {
                curves: vec![RecallCurve::new(QueryFeatures::default()); self.k_count],
                near_slots: Vec::new(),
            };
        };
        let (metric, mut candidates) = (table.context.config.metric, Vec::new());
        let collector = self.nearest.lock();
        collector.append_rows(&mut candidates);
        let score_rows = |candidates| {
            rerank_rows(metric, &self.query.vector, usize::MAX, candidates, rows)
                .unwrap_or_default()
        };
        let nearest = score_rows(candidates);
        let (ranks, graph) = (rank_rows(&nearest), table.pin_graph());
        let list_found_ranks = |search: &BeamSearch| {
            let found_rows = search.iter_slots().map(|slot| graph.slots.get_row(slot));
            if !collector.is_incomplete() {
                return Vec::from_iter(found_rows.filter_map(|row| ranks.get(&row).copied()));
            }
            // The beam may have other tied rows than the collector, so their scores are compared.
            let found = score_rows(found_rows.take(collector.get_candidate_limit()).collect());
            Vec::from_iter(found.iter().map(|found| {
                nearest.partition_point(|other| metric.is_nearer(other.score, found.score))
            }))
        };
        let mut search = BeamSearch::new(&graph, &self.encoded_query, &excluded_slots);
        let mut recorder = CurveRecorder {
            list_found_ranks: &list_found_ranks,
            nearest_count: nearest.len(),
            live_share: table.state.get_counters().live_share,
            curves: vec![RecallCurve::new(search.assess_query()); self.k_count],
        };
        recorder.finish_step(&mut search, [f32::INFINITY; _]);
        while (1..max_width).contains(&search.count_distinct())
            && let Some(width) = recorder.find_next_width(search.count_distinct())
        {
            raftvec_priority::yield_if_due();
            let width = width.min(max_width);
            for k in CALIBRATED_KS
                .into_iter()
                .filter(|&k| get_min_beam_width(k) <= width)
            {
                search.include_copies(k);
            }
            let sufficient_margins = recorder.bound_margins(&mut search, width);
            search.expand_beam(width);
            if search.count_distinct() < width {
                break;
            }
            recorder.finish_step(&mut search, sufficient_margins);
        }
        ProbeResult {
            curves: recorder.curves,
            near_slots: search.iter_slots().take(NEAR_SLOT_COUNT).collect(),
        }
    }
}

/// Compares the beams of one search with the nearest rows.
struct CurveRecorder<'a> {
    /// Returns, for the rows of a beam that may be results, the number of strictly nearer rows.
    list_found_ranks: &'a dyn Fn(&BeamSearch) -> Vec<usize>,
    /// The number of live rows that the scan has kept.
    nearest_count: usize,
    live_share: f32,
    /// For the first `CALIBRATED_KS`.
    curves: Vec<RecallCurve>,
}

impl CurveRecorder<'_> {
    /// Returns the next width after `width` at which a curve needs an observation.
    fn find_next_width(&self, width: usize) -> Option<usize> {
        let pairs = self.curves.iter().zip(CALIBRATED_KS);
        let widths = pairs
            .filter(|(curve, _)| !curve.is_saturated)
            .map(|(_, k)| match get_min_beam_width(k) {
                min_width if width < min_width => min_width,
                _ => width + width / WIDTH_STEP_DIVISOR,
            });
        widths.min()
    }

    fn compute_margins(&self, search: &BeamSearch) -> Margins {
        CALIBRATED_KS.map(|k| search.compute_margin((k as f32 / self.live_share) as usize))
    }

    /// Widens the beam without expanding it, and returns margins with which a search expands it all.
    fn bound_margins(&self, search: &mut BeamSearch, width: usize) -> Margins {
        // Allows twice for the decay of a margin during the expansion.
        let growth = (width as f32 / search.count_distinct() as f32).sqrt();
        search.widen_beam(width);
        self.compute_margins(search).map(|margin| margin * growth)
    }

    /// Observes the beam, and what a search does before it stops there.
    fn finish_step(&mut self, search: &mut BeamSearch, sufficient_margins: Margins) {
        self.observe_search(search, sufficient_margins);
        let width = search.count_distinct();
        while self.find_next_width(width).is_some() && search.visit_opposite_region() {
            search.expand_beam(width);
            self.observe_search(search, [0.0; _]);
        }
    }

    /// A step that finds a nearer cluster ends with a far greater margin than a search needs to take
    /// that step, so its recall already counts from `sufficient_margins` on.
    fn observe_search(&mut self, search: &BeamSearch, sufficient_margins: Margins) {
        let found_ranks = (self.list_found_ranks)(search);
        let width = search.count_distinct();
        if width == 0 {
            return;
        }
        let margins = self.compute_margins(search);
        let compute_recall = |k: usize| {
            // Fewer than `k` remain if some were deleted after the scan.
            let expected_count = k.min(self.nearest_count).max(1);
            let found_count = found_ranks.iter().filter(|&&rank| rank < k).count();
            found_count.min(expected_count) as f32 / expected_count as f32
        };
        for (index, curve) in self.curves.iter_mut().enumerate() {
            let k = CALIBRATED_KS[index];
            if width < get_min_beam_width(k) {
                break;
            }
            let recall = compute_recall(k);
            let earlier_margin = Some(sufficient_margins[index])
                .filter(|&margin| margin < margins[index] && curve.has_observations());
            for margin in earlier_margin.into_iter().chain([margins[index]]) {
                curve.add_observation(Observation {
                    width: width as f32,
                    margin,
                    recall,
                    leading_recall: compute_recall(MERGED_K),
                });
            }
            curve.is_saturated = recall >= SATURATED_RECALL;
            let rank = (k as f32 / self.live_share) as usize;
            curve.distance_growth = search.compute_distance_growth(rank);
            curve.tail_distance = search.compute_tail_distance(rank);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Metric;
    use crate::tests::fixture::Fixture;

    #[test]
    fn copies_of_an_absent_row_are_neither_expected_nor_found() {
        let vectors = Vec::from_iter((0..100).map(|value| vec![value as f32, 1.0]));
        let fixture = Fixture::build(Metric::Euclidean, vec![vectors; 12].concat());
        let (table, rows) = (&fixture.get_current_table(), &fixture.rows);
        let probe = Probe::new(table, ProbeQuery::from_slot(table, rows, 50).unwrap(), 2);
        probe.collect_nearest(&table.slots, rows, &Vec::from_iter(0..1200));
        let expected_slots = Vec::from_iter(probe.nearest.lock().iter_slots());
        let found_slots = probe.measure_curves(table, rows, 50).near_slots;
        for slots in [expected_slots, found_slots] {
            assert!(slots.len() >= 10, "{slots:?}");
            for slot in slots {
                let vector = rows.get_vector(table.slots.get_row(slot)).unwrap();
                assert_ne!(vector, &*probe.query.vector);
            }
        }
    }
}
