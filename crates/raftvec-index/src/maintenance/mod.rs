//! Background work on one tenant, in steps of a few milliseconds.
//!
//! Any number of threads link rows at once. The other jobs run on one thread at a time. Each is
//! triggered by a count of changes or queries in proportion to its own cost, which bounds its
//! share of the CPU without a clock.

mod linking;
mod measurement;
mod migration;
mod reachability;
mod sweep;

pub(crate) use linking::link_batch;
use measurement::Measurement;
use migration::Migration;
use reachability::ReachabilityCheck;
use sweep::Sweep;

use crate::RowSource;
use crate::tenant::Tenant;

/// The result of a step. Of several results, the greatest describes them all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Progress {
    Idle,
    /// The job waits for a pin to be dropped or for a newer `RowSource`.
    Blocked,
    Advanced,
    Finished,
}

/// The jobs in progress on a tenant's current table. Boxed, because most tenants have none.
#[derive(Default)]
pub(crate) struct Jobs {
    migration: Migration,
    sweep: Option<Box<Sweep>>,
    reachability_check: Option<Box<ReachabilityCheck>>,
    measurement: Option<Box<Measurement>>,
}

impl Jobs {
    /// Runs one step of every job that is in progress or due.
    pub fn run_steps(&mut self, tenant: &Tenant, rows: &impl RowSource) -> Progress {
        // A sweep holds removed rows that a migration would otherwise wait for indefinitely.
        if self.sweep.is_none() && self.migration.start_if_due(tenant, rows) {
            *self = Self::default();
        }
        let table = &*tenant.get_tables().current;
        let migration = self.migration.run_step(tenant, rows);
        let sweep = run_job(
            &mut self.sweep,
            || Sweep::start_if_due(table),
            |job| job.run_step(table),
        );
        let reachability_check = run_job(
            &mut self.reachability_check,
            || ReachabilityCheck::start_if_due(table),
            |job| job.run_step(table),
        );
        let measurement = run_job(
            &mut self.measurement,
            || Measurement::start_if_due(table),
            |job| job.run_step(table, rows),
        );
        migration
            .max(sweep)
            .max(reachability_check)
            .max(measurement)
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

/// The work of one step, in units of about 10 ns at 128 dimensions.
const STEP_BUDGET: usize = 300_000;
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
        cost += process(item);
        cost < STEP_BUDGET
    })
}
