//! The job that measures sets of queries on a table, and calibrates it from the results.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use super::factor_series::FactorSeries;
use super::probe::{Probe, ProbeQuery, ProbeResult};
use super::probe_batch::{ProbeBatch, ProbeTask};
use super::probe_series::ProbeSeries;
use super::query_pacer::QueryPacer;
use super::{Progress, Step};
use crate::calibration::{
    CALIBRATED_KS, Calibrations, GraphVersion, ProbeCalibration, QueryCalibration, QuerySource,
};
use crate::row_source::RowSource;
use crate::table::Table;
use crate::write_pacer::LinkSample;

/// Divides the number of a set's queries for each of `CALIBRATED_KS`. A large k is expensive to
/// measure, and its recall varies less between queries.
const QUERY_COUNT_DIVISORS: [usize; CALIBRATED_KS.len()] = [1, 1, 4, 16];
/// With fewer queries, the confidence bound would demand almost full recall.
const MIN_QUERY_COUNT: usize = 48;
/// A measurement is paced until one row per this many nodes has been appended, because its results
/// then become outdated. `change_count` would not do: it jumps by as much after a restart.
const NODES_PER_PACED_APPEND: u64 = 20;
/// Calibrating this many nodes costs about as much as linking one.
const CALIBRATED_NODES_PER_LINK: u64 = 16;

/// Returns, for each of `CALIBRATED_KS`, how many of the first queries of a set are measured.
pub(super) fn get_query_counts(set_size: usize) -> [usize; CALIBRATED_KS.len()] {
    QUERY_COUNT_DIVISORS.map(|divisor| MIN_QUERY_COUNT.max(set_size / divisor))
}

/// What a series of sets needs next. Its next call gets the results of any `Measure`.
pub(super) enum SeriesStep {
    Continue,
    /// `k_count` is the positive number of `CALIBRATED_KS`. See also [`get_query_counts`].
    Measure {
        queries: Vec<ProbeQuery>,
        k_count: usize,
    },
    SetProfiles(Box<ProbeCalibration>),
    SetFactor(QuerySource, QueryCalibration),
}

enum Series {
    Probes(Box<ProbeSeries>),
    Factor(Box<FactorSeries>),
}

pub(super) struct Measurement {
    series: Series,
    version: GraphVersion,
    /// Whether the table was being bulk loaded at the start.
    is_loading: bool,
    /// The table's calibrations, which only this job changes.
    calibrations: Calibrations,
    /// The widest beam that is cheaper than a scan.
    max_width: usize,
    /// The probes of the current set.
    batch: ProbeBatch,
    pacer: QueryPacer,
    /// The table's `append_count` at which the pauses end.
    unpaced_append_count: u64,
}

impl Measurement {
    pub fn start_if_due(table: &Table, is_loading: bool) -> Option<Self> {
        let state = table.state.lock();
        let follows_load = state.has_uncalibrated_load || state.calibrations.is_provisional();
        let source = if follows_load && !is_loading {
            Some(QuerySource::Probes)
        } else {
            state
                .calibrations
                .find_due_source(state.change_count, &table.workload)
        };
        let source = source.filter(|_| state.is_graph_usable())?;
        let calibrations = Calibrations::clone(&state.calibrations);
        let version = GraphVersion {
            node_count: state.get_node_count() as u64,
            change_count: state.change_count,
        };
        let (series, max_width) = if source == QuerySource::Probes {
            let cost_model = table.context.cost_model;
            let max_width = cost_model.get_break_even_width(state.get_live_count());
            let series = ProbeSeries::new(version, max_width, is_loading);
            (Series::Probes(series.into()), max_width)
        } else {
            let series = FactorSeries::new(source, version, &calibrations)?;
            let max_width = calibrations.get_probe_calibration()?.max_width;
            (Series::Factor(series.into()), max_width)
        };
        Some(Self {
            series,
            version,
            is_loading,
            calibrations,
            max_width,
            batch: ProbeBatch::default(),
            pacer: QueryPacer::default(),
            unpaced_append_count: state.append_count + version.node_count / NODES_PER_PACED_APPEND,
        })
    }

    /// Returns whether it is a calibration during which a bulk load has started.
    pub fn is_superseded(&self, is_loading: bool) -> bool {
        self.is_calibration() && is_loading && !self.is_loading
    }

    /// A large table's measurement would take a core for many seconds, which a node at peak load or
    /// after a restart cannot spare. It is therefore paced at first, unless queries are slow without it.
    pub fn run_step(&mut self, table: &Table, rows: &impl RowSource) -> Step<ProbeTask> {
        let state = table.state.lock();
        let is_urgent = state.is_calibration_urgent();
        let (append_count, change_count) = (state.append_count, state.change_count);
        drop(state);
        if is_urgent {
            return self.take_next_step(table, rows);
        }
        Step::Done(if append_count >= self.unpaced_append_count {
            self.measure_next_part(table, rows)
        } else if self.is_paused(table, change_count) {
            Progress::Blocked
        } else {
            self.run_paced_step(table, rows)
        })
    }

    fn is_paused(&mut self, table: &Table, change_count: u64) -> bool {
        let write_pacer = &table.context.write_pacer;
        (self.is_calibration() && write_pacer.lock().is_paused(table.id, Instant::now()))
            || (self.pacer.is_paused(table.workload.get_serving_cost())
                && !self.calibrations.is_overdue(change_count))
    }

    /// The other measurements are short, and recall may depend on them.
    fn is_calibration(&self) -> bool {
        matches!(self.series, Series::Probes(_))
    }

    fn run_paced_step(&mut self, table: &Table, rows: &impl RowSource) -> Progress {
        let sample_links = || LinkSample {
            time: Instant::now(),
            link_count: table.context.link_count.load(Ordering::Relaxed),
        };
        let (start, start_cost) = (sample_links(), table.workload.get_serving_cost());
        let progress = self.measure_next_part(table, rows);
        self.pacer
            .record_step(start_cost, table.workload.get_serving_cost());
        if self.is_calibration() && progress == Progress::Advanced {
            let mut write_pacer = table.context.write_pacer.lock();
            write_pacer.record_step(table.id, start, sample_links());
        }
        progress
    }

    fn measure_next_part(&mut self, table: &Table, rows: &impl RowSource) -> Progress {
        match self.take_next_step(table, rows) {
            Step::Done(progress) => progress,
            Step::Task(task) => {
                task.measure_probes(table, rows);
                Progress::Advanced
            }
        }
    }

    fn take_next_step(&mut self, table: &Table, rows: &impl RowSource) -> Step<ProbeTask> {
        if let Some(task) = self.batch.take_task() {
            return Step::Task(task);
        }
        Step::Done(match self.batch.take_results() {
            Some(results) => self.advance_series(table, rows, results),
            None => Progress::Blocked,
        })
    }

    fn advance_series(
        &mut self,
        table: &Table,
        rows: &impl RowSource,
        results: Vec<ProbeResult>,
    ) -> Progress {
        let step = match &mut self.series {
            Series::Probes(series) => series.run_step(table, rows, results),
            Series::Factor(series) => series.run_step(table, rows, &results),
        };
        match step {
            SeriesStep::Continue => return Progress::Advanced,
            SeriesStep::Measure { queries, k_count } => {
                self.start_set(table, queries, k_count);
                return Progress::Advanced;
            }
            SeriesStep::SetProfiles(calibration) => {
                self.calibrations.set_probe_calibration(*calibration);
                // This makes a snapshot due. Without one, queries would scan after a restart.
                let link_count = self.version.node_count / CALIBRATED_NODES_PER_LINK;
                let total = &table.context.link_count;
                total.fetch_add(link_count, Ordering::Relaxed);
            }
            SeriesStep::SetFactor(source, calibration) => {
                self.calibrations.set_query_calibration(source, calibration);
            }
        }
        let mut state = table.state.lock();
        state.calibrations = Arc::new(std::mem::take(&mut self.calibrations));
        state.has_uncalibrated_load &= self.is_loading || !self.is_calibration();
        Progress::Finished
    }

    fn start_set(&mut self, table: &Table, mut queries: Vec<ProbeQuery>, max_k_count: usize) {
        // Their recall is always 1, which would hide the misses of the others.
        let metric = table.context.config.metric;
        queries.retain(|query| !metric.has_constant_score(&query.vector));
        let counts = get_query_counts(queries.len());
        let probes = queries.into_iter().enumerate().map(|(index, query)| {
            let k_count = counts.partition_point(|&count| index < count);
            Probe::new(table, query, k_count.min(max_k_count))
        });
        self.batch = ProbeBatch::new(
            probes.collect(),
            table.state.get_counters().slot_count,
            self.max_width,
        );
    }
}
