//! Background work on one tenant, in steps of a few milliseconds.
//!
//! Any number of threads link rows, sweep, check a loaded graph and run an urgent calibration at once.
//! The other jobs run on one thread at a time. Each is triggered by a count of changes or queries in
//! proportion to its own cost, which bounds its share of the CPU.

mod cell_tasks;
mod centering;
mod conversion;
mod copy_filter;
mod edge_check;
mod factor_series;
mod graph_check;
mod graph_policy;
mod linking;
mod load_status;
mod measurement;
mod migration;
mod probe;
mod probe_batch;
mod probe_kind;
mod probe_series;
mod purge;
mod query_pacer;
mod reachability;
mod region_sampling;
mod screening;
mod sweep;
mod sweep_task;

use std::ops::{Deref, Range};
use std::sync::atomic::{AtomicBool, Ordering};

use cell_tasks::maintain_cells;
use conversion::Conversion;
use graph_check::GraphCheck;
use graph_policy::GraphPolicy;
pub(crate) use linking::link_batch;
use load_status::LoadStatus;
use measurement::Measurement;
use migration::{Deferral, Migration};
use parking_lot::Mutex;
use probe_batch::ProbeTask;
pub(crate) use purge::Purge;
use reachability::ReachabilityCheck;
use sweep::Sweep;

use crate::row_source::RowSource;
use crate::search::run_deferred_audit;
use crate::table::Table;
use crate::tenant::Tenant;

/// A sweep that is behind the writes runs this many steps per batch of linked rows. Under overload
/// it is therefore the link backlog that grows, which throttles writers, and not the dead slots.
/// Linking never stops, because throttled writers wait for it.
const MAX_SWEEP_STEP_COUNT: usize = 4;

/// The result of a step. Of several results, the greatest describes them all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Progress {
    Idle,
    /// The job waits for a pin to be dropped, for a newer `RowSource` or for the end of a pause.
    Blocked,
    Advanced,
    Finished,
}

/// The result of a step of a job in which several threads can take part.
enum Step<T> {
    Done(Progress),
    /// The caller runs the task after it has unlocked the job.
    Task(T),
}

impl<T> Step<T> {
    fn extract_task(self, destination: &mut Option<T>) -> Progress {
        match self {
            Self::Done(progress) => progress,
            Self::Task(task) => {
                *destination = Some(task);
                Progress::Advanced
            }
        }
    }
}

/// A tenant with its jobs in progress, which are boxed because most tenants have none.
///
/// The lock order is `jobs`, `sweep`, the tenant's state, then a table's state.
pub(crate) struct MaintainedTenant {
    tenant: Tenant,
    /// Whether the tenant is in the index's maintenance queue.
    pub is_scheduled: AtomicBool,
    jobs: Mutex<SerialJobs>,
    /// The tenant's current table is replaced only while this is locked and `None`.
    sweep: Mutex<Option<Box<Sweep>>>,
    /// Whether the last step of the sweep yielded a task.
    has_sweep_tasks: AtomicBool,
    /// Likewise for the measurement.
    has_probe_tasks: AtomicBool,
    graph_check: GraphCheck,
}

impl Deref for MaintainedTenant {
    type Target = Tenant;

    fn deref(&self) -> &Tenant {
        &self.tenant
    }
}

impl MaintainedTenant {
    pub fn new(tenant: Tenant) -> Self {
        Self {
            tenant,
            is_scheduled: AtomicBool::new(false),
            jobs: Mutex::default(),
            sweep: Mutex::default(),
            has_sweep_tasks: AtomicBool::new(false),
            has_probe_tasks: AtomicBool::new(false),
            graph_check: GraphCheck::default(),
        }
    }

    /// Returns whether rows wait to be linked, swept, checked or calibrated, or loaded blocks to be copied.
    pub fn has_parallel_work(&self) -> bool {
        !self.is_removed()
            && (self.has_parallel_backlog()
                || self.has_sweep_tasks.load(Ordering::Relaxed)
                || self.has_probe_tasks.load(Ordering::Relaxed)
                || self.graph_check.has_batches()
                || self
                    .pin_tables()
                    .current
                    .state
                    .lock()
                    .in_place_view
                    .is_some())
    }

    /// Advances every job that is in progress or due.
    pub fn run_maintenance(&self, rows: &impl RowSource) -> Progress {
        if self.is_removed() {
            return Progress::Idle;
        }
        if self
            .get_tables()
            .iter()
            .any(|table| table.copy_loaded_block())
        {
            return Progress::Advanced;
        }
        let progress = self.run_steps(&self.tenant, rows);
        self.publish_backlog();
        progress
    }

    fn run_steps(&self, tenant: &Tenant, rows: &impl RowSource) -> Progress {
        let mut progress = self.run_serial_steps(tenant, rows);
        for _ in 0..MAX_SWEEP_STEP_COUNT {
            let sweep_progress = self.run_sweep_step(tenant);
            progress = progress.max(sweep_progress);
            if sweep_progress != Progress::Advanced {
                break;
            }
        }
        let table = tenant.get_tables().current;
        if run_deferred_audit(&table, rows) {
            progress = progress.max(Progress::Advanced);
        }
        let cell_progress = maintain_cells(&table, rows);
        progress = progress.max(cell_progress);
        // The cells answer for the rows that the graph lacks, so they come first.
        if cell_progress == Progress::Advanced && table.state.lock().has_complete_cells {
            return progress;
        }
        progress = progress.max(self.graph_check.run_step(&table, rows));
        progress.max(link_batch(&table))
    }

    fn run_serial_steps(&self, tenant: &Tenant, rows: &impl RowSource) -> Progress {
        let Some(mut jobs) = self.jobs.try_lock() else {
            return Progress::Blocked;
        };
        let should_drop_graph = jobs.graph_policy.should_drop_graph;
        let mut lacks_memory = false;
        // A sweep holds removed rows that a migration would otherwise wait for indefinitely.
        match self.sweep.try_lock().as_deref_mut() {
            Some(None) => match jobs.migration.start_if_due(tenant, rows, should_drop_graph) {
                Ok(migration) => {
                    *jobs = SerialJobs::default();
                    jobs.migration = migration;
                }
                Err(deferral) => lacks_memory = deferral == Deferral::LacksMemory,
            },
            Some(Some(sweep))
                if should_drop_graph || Migration::is_awaited(&tenant.get_tables().current) =>
            {
                sweep.stop_pacing();
            }
            _ => {}
        }
        let table = &*tenant.get_tables().current;
        let (progress, task) = jobs.run_steps(tenant, table, rows);
        self.has_probe_tasks
            .store(task.is_some(), Ordering::Relaxed);
        drop(jobs);
        if let Some(task) = task {
            task.measure_probes(table, rows);
        }
        match lacks_memory {
            true => progress.max(Progress::Blocked),
            false => progress,
        }
    }

    fn run_sweep_step(&self, tenant: &Tenant) -> Progress {
        let Some(mut sweep) = self.sweep.try_lock() else {
            return Progress::Blocked;
        };
        let table = tenant.get_tables().current;
        let mut task = None;
        let progress = run_job(
            &mut sweep,
            || Sweep::start_if_due(&table),
            |job| job.run_step(&table).extract_task(&mut task),
        );
        self.has_sweep_tasks
            .store(task.is_some(), Ordering::Relaxed);
        drop(sweep);
        if let Some(task) = task {
            task.update_graph(&table);
        }
        progress
    }
}

/// The jobs on a tenant's current table that one thread runs at a time.
#[derive(Default)]
struct SerialJobs {
    migration: Migration,
    conversion: Option<Box<Conversion>>,
    graph_policy: GraphPolicy,
    reachability_check: Option<Box<ReachabilityCheck>>,
    measurement: Option<Box<Measurement>>,
    /// Separate from `measurement`, because searches would scan all rows that are linked during a
    /// paced calibration.
    screening: Option<Box<Measurement>>,
    /// Runs while `measurement` is a calibration. Margins grow while the newest rows are unmeasured.
    recent_row_check: Option<Box<Measurement>>,
}

impl SerialJobs {
    fn run_steps(
        &mut self,
        tenant: &Tenant,
        table: &Table,
        rows: &impl RowSource,
    ) -> (Progress, Option<ProbeTask>) {
        let (mut progress, mut task) = (self.migration.run_step(tenant, rows), None);
        // The rows that a migration copies are live before they enter the cells.
        if tenant.pin_tables().previous.is_none() {
            progress = progress.max(run_job(
                &mut self.conversion,
                || Conversion::start_if_due(table, rows),
                |job| job.run_step(table, rows),
            ));
        }
        if progress == Progress::Idle {
            progress = self.graph_policy.run_step(table, rows);
        }
        let load = LoadStatus::update(table);
        self.measurement
            .take_if(|job| load.defers_measurements || job.is_superseded(load.is_loading));
        if !load.defers_measurements {
            if table.is_region_detection_due() {
                table.detect_regions(rows);
                progress = progress.max(Progress::Advanced);
            }
            progress = progress.max(run_job(
                &mut self.screening,
                || Measurement::start_screening_if_due(table),
                |job| job.measure_next_part(table, rows),
            ));
            progress = progress.max(run_job(
                &mut self.measurement,
                || Measurement::start_if_due(table, load.is_loading),
                |job| job.run_step(table, rows).extract_task(&mut task),
            ));
        }
        // Its result would refer to the margins that a finished calibration has replaced.
        if !(self.measurement.as_ref()).is_some_and(|job| job.is_calibration()) {
            self.recent_row_check = None;
        } else if task.is_none() {
            progress = progress.max(run_job(
                &mut self.recent_row_check,
                || Measurement::start_recent_row_check_if_due(table),
                |job| job.run_step(table, rows).extract_task(&mut task),
            ));
        }
        // While it runs, no other thread can take a task.
        if !load.defers_reachability_check && task.is_none() {
            progress = progress.max(run_job(
                &mut self.reachability_check,
                || ReachabilityCheck::start_if_due(table),
                |job| job.run_step(table),
            ));
        }
        (progress, task)
    }
}

fn run_job<T>(
    job: &mut Option<Box<T>>,
    start_if_due: impl FnOnce() -> Option<T>,
    run_step: impl FnOnce(&mut T) -> Progress,
) -> Progress {
    if job.is_none() {
        *job = start_if_due().map(Box::new);
    }
    let progress = job.as_deref_mut().map_or(Progress::Idle, run_step);
    if progress == Progress::Finished {
        *job = None;
    }
    progress
}

/// Removes up to `max_length` elements from the start of `range`, and returns them.
fn split_prefix(range: &mut Range<u32>, max_length: u32) -> Range<u32> {
    let prefix = range.start..range.end.min(range.start + max_length);
    range.start = prefix.end;
    prefix
}

/// The work of one step, in units of about 10 ns at 128 dimensions.
const STEP_BUDGET: usize = 300_000;
/// The work between two yield points, in the unit of `STEP_BUDGET`.
const YIELD_INTERVAL_COST: usize = 2048;
/// Cost of reading one edge list, in the unit of `STEP_BUDGET`.
const LIST_COST: usize = 8;
/// Cost of a search for an anchor, in the unit of `STEP_BUDGET`.
const SEARCH_COST: usize = 2500;

/// Passes items to `process`, which returns their cost, until `STEP_BUDGET` is spent. Returns
/// whether `items` is exhausted.
fn process_within_budget<T>(
    items: &mut impl Iterator<Item = T>,
    mut process: impl FnMut(T) -> usize,
) -> bool {
    let mut cost = 0;
    items.all(|item| {
        let interval_index = cost / YIELD_INTERVAL_COST;
        cost += process(item);
        if cost / YIELD_INTERVAL_COST > interval_index {
            raftvec_priority::yield_if_due();
        }
        cost < STEP_BUDGET
    })
}
