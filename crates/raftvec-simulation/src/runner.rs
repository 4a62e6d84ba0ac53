//! Runs a plan through its fault phase and its liveness check.

use std::ops::Range;
use std::thread;

use parking_lot::Mutex;

use crate::cluster::Cluster;
use crate::faults::FaultInjector;
use crate::history::SharedHistory;
use crate::panics::{start_recording_panics, take_panic_message};
use crate::{Plan, Report, ViolationKind};

/// The simulated time within which the group must recover once the faults have ended.
const LIVENESS_TIMEOUT_MS: u64 = 30_000;

/// Runs a plan on the calling thread.
pub fn run_plan(plan: &Plan) -> Report {
    let history = SharedHistory::default();
    start_recording_panics();
    run_phases(plan, &history);
    history.lock().create_report()
}

/// Runs the generated plan of each seed, on all available cores.
pub fn run_seeds(seeds: Range<u64>, on_report: impl FnMut(u64, Report) + Send) {
    let (seeds, on_report) = (Mutex::new(seeds), Mutex::new(on_report));
    let take_seed = || seeds.lock().next();
    // A rayon worker that waits inside the snapshot code would start another run on its stack.
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let report = run_plan(&Plan::generate(seed));
                    on_report.lock()(seed, report);
                }
            });
        }
    });
}

fn run_phases(plan: &Plan, history: &SharedHistory) {
    let mut cluster = Cluster::new(plan, history.clone());
    let mut injector = FaultInjector::new(plan);
    while !history.lock().has_violation() {
        injector.update_faults(&mut cluster);
        cluster.run_tick();
        if let Some(message) = take_panic_message() {
            history
                .lock()
                .record_violation(ViolationKind::Panic, message);
        }
        let time_ms = cluster.environment.get_time_ms();
        // Every voter must apply a write that was acknowledged after the faults, and so everything
        // before it.
        let required_length = history
            .lock()
            .get_length_acknowledged_after(plan.fault_phase_ms);
        if required_length.is_some_and(|length| cluster.has_converged(length)) {
            return;
        }
        if time_ms > plan.fault_phase_ms + LIVENESS_TIMEOUT_MS {
            let description = cluster.describe_state();
            history
                .lock()
                .record_violation(ViolationKind::Liveness, description);
        }
    }
}
