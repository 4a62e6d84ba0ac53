//! Short, fixed runs with conditional writes, edits and replacements.

use raftvec_faults::{WorkloadOptions, generate_plan, run_plan};

use crate::fixture::Fixture;

const SEED: u64 = 2;
const FAULT_COUNT: usize = 8;

/// Asserts that the history is valid, and has the events that `statistic` counts.
async fn check_workload_under_faults(has_replacements: bool, statistic: &str) {
    let fixture = Fixture::create(4).await;
    let plan = generate_plan(SEED, FAULT_COUNT, fixture.config.node_count);
    let options = WorkloadOptions {
        has_edits: true,
        has_replacements,
        ..SEED.into()
    };
    let report = run_plan(&fixture.config, options, &plan).await.unwrap();
    assert!(report.valid, "{report}");
    assert!(report.verdict.statistics.counts[statistic] > 0, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn edits_and_conditional_writes_break_no_promise_under_faults() {
    check_workload_under_faults(false, "edits_acknowledged").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replacements_break_no_promise_under_faults() {
    check_workload_under_faults(true, "replacements_acknowledged").await;
}
