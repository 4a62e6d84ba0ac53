//! The job that measures sets of queries on a table, and calibrates it from the results.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use super::edge_check::EdgeCheck;
use super::factor_series::FactorSeries;
use super::probe::{Probe, ProbeQuery, ProbeResult};
use super::probe_batch::{ProbeBatch, ProbeTask};
use super::probe_series::ProbeSeries;
use super::query_pacer::QueryPacer;
use super::{Progress, Step};
use crate::calibration::{
    CALIBRATED_KS, GraphVersion, ProbeCalibration, QueryCalibration, QuerySource,
};
use crate::cells::SearchCost;
use crate::coverage::find_norm_limit;
use crate::metric::Metric;
use crate::norm_range::NormRange;
use crate::row_source::RowSource;
use crate::table::Table;
use crate::table_state::TableState;
use crate::write_pacer::LinkSample;

/// With fewer queries, the confidence bound would demand almost full recall.
pub(super) const MIN_QUERY_COUNT: usize = 48;
/// A measurement is paced until one row per this many nodes has been appended, because its results
/// then become outdated. `change_count` would not do: it jumps by as much after a restart.
const NODES_PER_PACED_APPEND: u64 = 20;
/// Calibrating this many nodes costs about as much as linking one (journal 1902).
const CALIBRATED_NODES_PER_LINK: u64 = 3;
/// Reading this many norms takes about 20 µs.
const SLOTS_PER_YIELD: u32 = 1024;

/// Returns, for each of `CALIBRATED_KS`, how many of the first queries of a set are measured.
pub(super) fn get_query_counts(set_size: usize) -> [usize; CALIBRATED_KS.len()] {
    CALIBRATED_KS.map(|k| {
        // A large k is expensive to measure, and its recall varies less between queries.
        let divisor = match k {
            ..=20 => 1,
            21..=45 => 2,
            46..=130 => 4,
            131..=450 => 8,
            _ => 16,
        };
        MIN_QUERY_COUNT.max(set_size / divisor)
    })
}

/// Returns the cost of the alternative to a graph search. Most of a calibration's beams are those of hard
/// probes, which widen until they cost as much.
fn estimate_scan_cost(table: &Table, state: &TableState) -> usize {
    let (context, row_count) = (&table.context, state.get_live_count());
    if !state.has_complete_cells {
        return row_count;
    }
    let cell_cost = context.cost_model.convert_cell_cost(SearchCost {
        sketch_count: row_count,
        ..SearchCost::default()
    });
    row_count.min(cell_cost * context.graph_sizes.get_graph_preference())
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
    /// The table's next [`norm_limit`](crate::coverage::UncoveredRows::norm_limit), in a calibration.
    norm_limit: Option<f32>,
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
        let mut state = table.state.lock();
        // The margins would be fitted to edges that are about to be repaired.
        if state.is_graph_unchecked() {
            return None;
        }
        let follows_load = state.has_uncalibrated_load || state.calibrations.is_provisional();
        let has_many_deferred_rows = state.uncovered.is_calibration_due(state.get_node_count());
        let is_old = (state.calibrations)
            .has_reached_age(table.context.calibration_start_age, state.change_count);
        let source = if ((follows_load || is_old) && !is_loading) || has_many_deferred_rows {
            QuerySource::Probes
        } else {
            state
                .calibrations
                .find_due_source(state.change_count, &table.workload)?
        };
        if source == QuerySource::UnusualRows && state.uncovered.is_screening_due() {
            return None;
        }
        let mut job = Self::new(table, &state, source, is_loading)?;
        let metric = table.context.config.metric;
        if job.is_calibration() && metric == Metric::Dot {
            let (slots, _pin) = (0..state.slot_count, state.pin.clone());
            state.recent_norms = NormRange::default();
            drop(state);
            let slots = slots.filter(|&slot| {
                if slot.is_multiple_of(SLOTS_PER_YIELD) {
                    raftvec_priority::yield_if_due();
                }
                table.slots.is_linked(slot)
            });
            job.norm_limit = find_norm_limit(metric, &table.slots, slots.clone());
            let (mut norms, mut state) = (
                NormRange::from_slots(&table.slots, slots),
                table.state.lock(),
            );
            norms.add_range(state.recent_norms);
            state.norms = norms;
        }
        Some(job)
    }

    /// Returns the measurement of the newest rows that runs beside a paced calibration.
    pub fn start_recent_row_check_if_due(table: &Table) -> Option<Self> {
        let state = table.state.lock();
        let is_due = state
            .calibrations
            .is_recent_row_check_due(state.change_count);
        if !is_due || state.is_calibration_urgent() {
            return None;
        }
        Self::new(table, &state, QuerySource::RecentRows, false)
    }

    /// Returns the job that ends the scans of the unscreened rows. The caller must not pace it.
    pub fn start_screening_if_due(table: &Table) -> Option<Self> {
        let state = table.state.lock();
        if !state.uncovered.is_screening_due() {
            return None;
        }
        let mut job = Self::new(table, &state, QuerySource::UnusualRows, false)?;
        if let Series::Factor(series) = &mut job.series {
            series.edge_check = Some(EdgeCheck::from_unscreened_rows(&state));
        }
        Some(job)
    }

    fn new(
        table: &Table,
        state: &TableState,
        source: QuerySource,
        is_loading: bool,
    ) -> Option<Self> {
        if !state.is_graph_usable() {
            return None;
        }
        let calibrations = &state.calibrations;
        let version = GraphVersion {
            node_count: state.get_node_count() as u64,
            change_count: state.change_count,
        };
        let (series, max_width) = if source == QuerySource::Probes {
            let scan_cost = estimate_scan_cost(table, state);
            let max_width = table.context.cost_model.get_break_even_width(scan_cost);
            let edge_check = EdgeCheck::from_unscreened_rows(state);
            let series = ProbeSeries::new(version, max_width, is_loading, edge_check);
            (Series::Probes(series.into()), max_width)
        } else {
            let series = FactorSeries::new(source, version, calibrations)?;
            let max_width = calibrations.get_probe_calibration()?.max_width;
            (Series::Factor(series.into()), max_width)
        };
        Some(Self {
            series,
            version,
            is_loading,
            norm_limit: None,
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
    /// A calibration that can wait also yields to linking, and stays paced while queries are late.
    pub fn run_step(&mut self, table: &Table, rows: &impl RowSource) -> Step<ProbeTask> {
        let mut state = table.state.lock();
        let is_urgent = state.is_calibration_urgent();
        let has_excess_deferred_rows = state
            .uncovered
            .is_calibration_overdue(state.get_node_count());
        let is_repeated_calibration = self.is_calibration()
            && !self.is_loading
            && !state.has_uncalibrated_load
            && state.calibrations.get_probe_calibration().is_some();
        let can_wait = is_repeated_calibration && !is_urgent && !has_excess_deferred_rows;
        if is_repeated_calibration && state.has_link_backlog() {
            if can_wait {
                return Step::Done(Progress::Blocked);
            }
            state.has_delayed_linking = true;
        }
        let stays_paced = can_wait && (table.context.are_queries_late)();
        let is_unpaced = (state.append_count >= self.unpaced_append_count && !stays_paced)
            || has_excess_deferred_rows;
        // Missing profiles make queries slower, so their cost must not delay the calibration.
        let is_overdue = (state.calibrations.is_overdue(state.change_count) && !stays_paced)
            || state.calibrations.is_provisional()
            || state.calibrations.lacks_profiles;
        drop(state);
        if is_urgent {
            return self.take_next_step(table, rows);
        }
        Step::Done(if is_unpaced {
            self.measure_next_part(table, rows)
        } else if self.is_paused(table, is_overdue) {
            Progress::Blocked
        } else {
            self.run_paced_step(table, rows)
        })
    }

    fn is_paused(&mut self, table: &Table, is_overdue: bool) -> bool {
        let write_pacer = &table.context.write_pacer;
        (self.is_calibration() && write_pacer.lock().is_paused(table.id, Instant::now()))
            || (self.pacer.is_paused(table.workload.get_serving_cost()) && !is_overdue)
    }

    /// The other measurements are short, and recall may depend on them.
    pub fn is_calibration(&self) -> bool {
        matches!(self.series, Series::Probes(_))
    }

    fn is_screening(&self) -> bool {
        matches!(&self.series, Series::Factor(series) if series.edge_check.is_some())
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

    /// Runs one step on this thread, without a pause.
    pub fn measure_next_part(&mut self, table: &Table, rows: &impl RowSource) -> Progress {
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
        let change_count = self.version.change_count;
        match step {
            SeriesStep::Continue => return Progress::Advanced,
            SeriesStep::Measure { queries, k_count } => {
                self.start_set(table, queries, k_count);
                return Progress::Advanced;
            }
            SeriesStep::SetProfiles(calibration) => {
                // This makes a snapshot due. Without one, queries would scan after a restart.
                let link_count = self.version.node_count / CALIBRATED_NODES_PER_LINK;
                let total = &table.context.link_count;
                total.fetch_add(link_count, Ordering::Relaxed);
                let mut state = table.state.lock();
                Arc::make_mut(&mut state.calibrations).set_probe_calibration(*calibration);
                state.has_uncalibrated_load &= self.is_loading;
                state.uncovered.norm_limit = self.norm_limit;
            }
            SeriesStep::SetFactor(source, mut calibration) => {
                let mut state = table.state.lock();
                // A scan of a few hard rows costs less than a greater margin for every query.
                let is_deferred = self.is_screening()
                    && calibration.margin_factor > 1.0
                    && state.uncovered.try_defer_rows(
                        change_count,
                        self.version.node_count as usize,
                        &table.unlinked,
                    );
                if is_deferred {
                    (calibration.margin_factor, calibration.region_factor) = (1.0, 1.0);
                    calibration.recall = f32::NAN;
                }
                Arc::make_mut(&mut state.calibrations).set_query_calibration(source, calibration);
            }
        }
        // The result has been published, so searches no longer need to scan the rows that it covers.
        let uncovered = &mut table.state.lock().uncovered;
        if self.is_calibration() {
            uncovered.finish_calibration(change_count, &table.unlinked);
        } else if self.is_screening() {
            uncovered.finish_screening(change_count, &table.unlinked);
        }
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
