//! Short, fixed runs of `raftvec-bench faults`.

use std::time::Duration;

use raftvec_faults::Step::{AwaitRecovery, Heal, Inject, Wait};
use raftvec_faults::{Fault, FaultKind, WorkloadOptions, run_plan};

use crate::fixture::Fixture;

async fn check_workload_under_faults(has_replacements: bool) {
    let fixture = Fixture::create(4).await;
    let [low_memory, kill, isolation] = [
        Fault::new(FaultKind::LowMemoryAll, 0),
        Fault::new(FaultKind::Kill, 1),
        Fault::new(FaultKind::Isolate, 2),
    ];
    let wait = Wait(Duration::from_secs(1));
    let plan = [
        [Inject(kill), wait, Inject(isolation), wait, Heal(kill)],
        [
            wait,
            Heal(isolation),
            AwaitRecovery,
            Inject(low_memory),
            AwaitRecovery,
        ],
        [wait, wait, Heal(low_memory), AwaitRecovery, wait],
    ];
    let options = WorkloadOptions {
        has_replacements,
        ..WorkloadOptions::new_full(3)
    };
    let report = run_plan(&fixture.config, options, plan.as_flattened())
        .await
        .unwrap();
    assert!(report.valid, "{report}");
    for name in [
        "backups_restored",
        "tenants_declared",
        "writes_refused_for_memory",
    ] {
        assert!(report.verdict.statistics.counts[name] > 0, "{report}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_declarations_and_a_memory_limit_break_no_promise_under_faults() {
    check_workload_under_faults(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replacements_beside_backups_and_a_memory_limit_break_no_promise_under_faults() {
    check_workload_under_faults(true).await;
}
