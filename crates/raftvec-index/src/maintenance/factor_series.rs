//! The checks between full calibrations. Each measures one set, and may raise the margins by a factor.

use rand::prelude::*;

use super::copy_filter::take_distinct_slots;
use super::edge_check::EdgeCheck;
use super::measurement::SeriesStep;
use super::probe::{ProbeQuery, ProbeResult, list_curves};
use super::probe_kind::sample_slots;
use super::screening::Screening;
use crate::calibration::{
    Calibrations, GraphVersion, MarginProfile, QueryCalibration, QuerySource, ROW_SIGNAL_COUNT,
    SAMPLED_K_INDEX, fit_margin_factor, fit_recent_rows, fit_unusual_rows,
};
use crate::row_source::RowSource;
use crate::table::Table;

/// The number of the newest rows that are measured or screened.
const RECENT_ROW_COUNT: usize = 200;
/// If this many of them are extreme in one signal, they include a new topic. It is four times the
/// expected number.
const MIN_UNUSUAL_ROW_COUNT: usize = 24;

pub(super) struct FactorSeries {
    /// Not `Probes`.
    source: QuerySource,
    version: GraphVersion,
    /// The changes since the last check of `source`, as a share of the nodes.
    recent_share: f32,
    /// For `SAMPLED_K_INDEX`.
    margins: MarginProfile,
    max_width: usize,
    signal_thresholds: [f32; ROW_SIGNAL_COUNT],
    /// Set if the series covers the table's unscreened rows.
    pub edge_check: Option<EdgeCheck>,
    screening: Option<Screening>,
    is_set_started: bool,
}

impl FactorSeries {
    /// Returns `None` if searches scan.
    pub fn new(
        source: QuerySource,
        version: GraphVersion,
        calibrations: &Calibrations,
    ) -> Option<Self> {
        let probes = calibrations.get_probe_calibration()?;
        let previous_version = match source {
            QuerySource::UnusualRows => calibrations.get_screened_version()?,
            _ => calibrations.get_checked_version()?,
        };
        Some(Self {
            source,
            version,
            recent_share: previous_version.get_age(version.change_count),
            margins: probes.profiles[SAMPLED_K_INDEX]?.margins,
            max_width: probes.max_width,
            signal_thresholds: probes.signal_thresholds,
            edge_check: None,
            screening: None,
            is_set_started: false,
        })
    }

    pub fn run_step(
        &mut self,
        table: &Table,
        rows: &impl RowSource,
        results: &[ProbeResult],
    ) -> SeriesStep {
        if self.is_set_started {
            return SeriesStep::SetFactor(self.source, self.fit_factor(results));
        }
        let Some(queries) = self.select_queries(table, rows) else {
            return SeriesStep::Continue;
        };
        self.is_set_started = true;
        let k_count = SAMPLED_K_INDEX + 1;
        SeriesStep::Measure { queries, k_count }
    }

    /// Returns `None` if it needs another step.
    fn select_queries(&mut self, table: &Table, rows: &impl RowSource) -> Option<Vec<ProbeQuery>> {
        if let Some(check) = &mut self.edge_check
            && !check.check_next_slots(table, rows)
        {
            return None;
        }
        // Rows that needed many repairs are measured, whatever their signals are.
        let was_disconnected = self.edge_check.as_ref().is_some_and(|check| {
            check.disconnected_count * RECENT_ROW_COUNT >= MIN_UNUSUAL_ROW_COUNT * check.slots.len()
        });
        let sample_recent_slots = || {
            if let Some(check) = &self.edge_check {
                return take_distinct_slots(table, check.slots.iter().copied(), RECENT_ROW_COUNT);
            }
            let rng = &mut SmallRng::seed_from_u64(self.version.change_count);
            sample_slots(table, rows, self.recent_share, RECENT_ROW_COUNT, rng)
        };
        let slots = match self.source {
            QuerySource::RecentRows => sample_recent_slots(),
            QuerySource::UnusualRows if was_disconnected => sample_recent_slots(),
            QuerySource::UnusualRows => {
                let create_screening = || Screening::new(sample_recent_slots());
                let screening = self.screening.get_or_insert_with(create_screening);
                let is_finished = screening.assess_next_slots(table, rows);
                is_finished.then(|| list_unusual_slots(screening, &self.signal_thresholds))?
            }
            QuerySource::Probes | QuerySource::SampledQueries => {
                let vectors = table.workload.copy_sample().into_iter();
                return Some(Vec::from_iter(vectors.map(|vector| ProbeQuery {
                    vector,
                    excluded_slots: Vec::new(),
                })));
            }
        };
        let create_query = |slot| ProbeQuery::from_slot(table, rows, slot);
        Some(slots.into_iter().filter_map(create_query).collect())
    }

    fn fit_factor(&self, results: &[ProbeResult]) -> QueryCalibration {
        let curves = &mut list_curves(results, SAMPLED_K_INDEX);
        let (margins, max_width) = (self.margins, self.max_width);
        let (region_factor, fitted) = match self.source {
            QuerySource::RecentRows => (1.0, fit_recent_rows(curves, margins, max_width)),
            QuerySource::UnusualRows => fit_unusual_rows(curves, margins, max_width),
            _ => (1.0, fit_margin_factor(curves, margins, max_width)),
        };
        QueryCalibration {
            margin_factor: fitted.margin_factor,
            region_factor,
            recall: fitted.recall,
            version: self.version,
        }
    }
}

fn list_unusual_slots(screening: &Screening, thresholds: &[f32]) -> Vec<u32> {
    let groups = thresholds
        .iter()
        .enumerate()
        .map(|(signal_index, &threshold)| {
            Vec::from_iter(screening.iter_slots_above(signal_index, threshold))
        });
    let large_groups = groups.filter(|slots| slots.len() >= MIN_UNUSUAL_ROW_COUNT);
    let mut slots = Vec::from_iter(large_groups.flatten());
    slots.sort_unstable();
    slots.dedup();
    slots
}
