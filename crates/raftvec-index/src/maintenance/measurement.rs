//! The job that measures sets of queries on a table, and calibrates it from the results.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rand::prelude::*;

use super::Progress;
use super::probe::{Probe, ProbeBatch, ProbeQuery};
use super::probe_kind::{PROBE_KINDS, sample_recent_rows};
use super::query_pacer::QueryPacer;
use crate::RowSource;
use crate::calibration::{
    CALIBRATED_KS, Calibrations, GraphVersion, ProbeCalibration, QueryCalibration, QuerySource,
    RecallCurve, SAMPLED_K_INDEX, fit_margin_factor, fit_profile, fit_recent_rows, get_sample_size,
};
use crate::graph::get_min_beam_width;
use crate::table::Table;

/// Divides the number of a set's queries for each of `CALIBRATED_KS`. A large k is expensive to
/// measure, and its recall varies less between queries.
const QUERY_COUNT_DIVISORS: [usize; CALIBRATED_KS.len()] = [1, 1, 4, 16];
/// With fewer queries, the confidence bound would demand almost full recall.
const MIN_QUERY_COUNT: usize = 48;
/// A measurement is no longer paced at this age, because its results become outdated.
const MAX_PACED_AGE: f32 = 0.25;
/// Calibrating this many nodes costs about as much as linking one.
const CALIBRATED_NODES_PER_LINK: u64 = 16;

pub(super) struct Measurement {
    source: QuerySource,
    version: GraphVersion,
    /// The table's calibrations, which only this job changes.
    calibrations: Calibrations,
    /// The widest beam that is cheaper than a scan.
    max_width: usize,
    /// The number of `CALIBRATED_KS` for which a graph search may be cheaper than a scan.
    k_count: usize,
    rng: SmallRng,
    /// The unmeasured probes of the last started set.
    batch: ProbeBatch,
    /// By k, then by started set.
    curves: [Vec<Vec<RecallCurve>>; CALIBRATED_KS.len()],
    pacer: QueryPacer,
}

impl Measurement {
    pub fn start_if_due(table: &Table) -> Option<Self> {
        let state = table.state.lock();
        let source = state
            .calibrations
            .find_due_source(state.change_count, &table.workload)
            .filter(|_| state.is_graph_usable())?;
        let max_width = match (source, state.calibrations.get_probe_calibration()) {
            (QuerySource::SampledQueries | QuerySource::RecentRows, Some(probes)) => {
                probes.max_width
            }
            _ => table
                .context
                .cost_model
                .get_break_even_width(state.get_live_count()),
        };
        Some(Self {
            source,
            version: GraphVersion {
                node_count: state.get_node_count() as u64,
                change_count: state.change_count,
            },
            calibrations: Calibrations::clone(&state.calibrations),
            max_width,
            k_count: match source {
                QuerySource::Probes => {
                    CALIBRATED_KS.partition_point(|&k| get_min_beam_width(k) <= max_width)
                }
                QuerySource::SampledQueries | QuerySource::RecentRows => SAMPLED_K_INDEX + 1,
            },
            rng: SmallRng::seed_from_u64(state.change_count),
            batch: ProbeBatch::default(),
            curves: Default::default(),
            pacer: QueryPacer::default(),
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
        let change_count = table.state.get_counters().change_count;
        self.calibrations.is_overdue(change_count)
            || self.version.get_age(change_count) >= MAX_PACED_AGE
    }

    fn measure_next_part(&mut self, table: &Table, rows: &impl RowSource) -> Progress {
        if !self.batch.is_scanned() {
            self.batch.scan_next_slots(table, rows);
        } else if let Some(probe) = self.batch.probes.pop() {
            let sets = self.curves.iter_mut().filter_map(|sets| sets.last_mut());
            for (set, curve) in sets.zip(probe.measure_curves(table, rows, self.max_width)) {
                set.push(curve);
            }
        } else if let Some(queries) = self.sample_next_set(table, rows) {
            self.start_set(table, queries);
        } else {
            match self.source {
                QuerySource::Probes => {
                    self.fit_probes();
                    // This makes a snapshot due. Without one, queries would scan after a restart.
                    let link_count = self.version.node_count / CALIBRATED_NODES_PER_LINK;
                    table
                        .context
                        .link_count
                        .fetch_add(link_count, Ordering::Relaxed);
                }
                QuerySource::SampledQueries | QuerySource::RecentRows => self.fit_factor(),
            }
            table.state.lock().calibrations = Arc::new(std::mem::take(&mut self.calibrations));
            return Progress::Finished;
        }
        Progress::Advanced
    }

    /// Returns `None` after the last set.
    fn sample_next_set(&mut self, table: &Table, rows: &impl RowSource) -> Option<Vec<ProbeQuery>> {
        let set_count = self.curves[0].len();
        if self.source == QuerySource::SampledQueries {
            let vectors = (set_count == 0).then(|| table.workload.copy_sample())?;
            return Some(Vec::from_iter(vectors.into_iter().map(|vector| {
                ProbeQuery {
                    vector,
                    excluded_slots: Vec::new(),
                }
            })));
        }
        if self.source == QuerySource::RecentRows {
            let age = self
                .calibrations
                .get_checked_version()?
                .get_age(self.version.change_count);
            return (set_count == 0).then(|| sample_recent_rows(table, rows, age, &mut self.rng));
        }
        if set_count == 1 {
            self.limit_k_count();
        }
        let kind = PROBE_KINDS.get(set_count).filter(|_| self.k_count > 0)?;
        let count = get_sample_size(self.version.node_count) / kind.sample_divisor;
        Some(Vec::from_iter((0..count).filter_map(|_| {
            kind.sample_query(table, rows, &mut self.rng)
        })))
    }

    /// Stops measuring the greatest k for which the stored rows alone make a scan cheaper.
    fn limit_k_count(&mut self) {
        let last_index = self
            .curves
            .iter_mut()
            .rposition(|sets| fit_profile(&mut sets[0], &[], self.max_width).is_some());
        self.k_count = last_index.map_or(0, |index| index + 1);
    }

    fn start_set(&mut self, table: &Table, queries: Vec<ProbeQuery>) {
        let counts =
            QUERY_COUNT_DIVISORS.map(|divisor| MIN_QUERY_COUNT.max(queries.len() / divisor));
        let probes = queries.into_iter().enumerate().map(|(index, query)| {
            let k_count = counts.partition_point(|&count| index < count);
            Probe::new(table, query, k_count.min(self.k_count))
        });
        self.batch = ProbeBatch::new(probes.collect(), table.state.get_counters().slot_count);
        self.curves
            .iter_mut()
            .for_each(|sets| sets.push(Vec::new()));
    }

    fn fit_probes(&mut self) {
        let profiles = self.curves.each_mut().map(|sets| {
            let (stored_rows, synthetic_sets) = sets.split_first_mut()?;
            fit_profile(stored_rows, synthetic_sets, self.max_width)
        });
        self.calibrations.set_probe_calibration(ProbeCalibration {
            profiles,
            max_width: self.max_width,
            version: self.version,
        });
    }

    fn fit_factor(&mut self) {
        let probes = self.calibrations.get_probe_calibration();
        if let Some(profile) = probes.and_then(|probes| probes.profiles[SAMPLED_K_INDEX]) {
            let curves = &mut self.curves[SAMPLED_K_INDEX][0];
            let fitted = match self.source {
                QuerySource::RecentRows => fit_recent_rows(curves, profile.margins, self.max_width),
                _ => fit_margin_factor(curves, profile.margins, self.max_width),
            };
            self.calibrations.set_query_calibration(
                self.source,
                QueryCalibration {
                    margin_factor: fitted.margin_factor,
                    recall: fitted.recall,
                    version: self.version,
                },
            );
        }
    }
}
