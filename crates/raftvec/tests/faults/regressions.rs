//! Minimal plans for the bugs that random faults have found.

use std::time::Duration;

use raftvec_faults::Step::{AwaitRecovery, DeleteTenant, Heal, Inject, Wait};
use raftvec_faults::{Fault, FaultKind, Step, run_plan};

use crate::fixture::Fixture;

async fn assert_plan_is_valid(plan: &[Step]) {
    let fixture = Fixture::create(3).await;
    let report = run_plan(&fixture.config, 1, plan).await.unwrap();
    assert!(report.valid, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_without_a_log_waits_for_disk_space() {
    let [full, empty] = [FaultKind::FullDisk, FaultKind::EmptyDisk].map(|kind| Fault::new(kind, 0));
    assert_plan_is_valid(&[
        Inject(empty),
        Inject(full),
        Heal(empty),
        Wait(Duration::from_secs(2)),
        Heal(full),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tenant_deletions_with_a_full_or_damaged_disk_break_no_promise() {
    let kinds = [
        FaultKind::FullDisk,
        FaultKind::CorruptWhileRunning,
        FaultKind::CorruptAtRest,
    ];
    let rounds = kinds.into_iter().zip(0..).flat_map(|(kind, node_index)| {
        let fault = Fault::new(kind, node_index);
        [
            DeleteTenant,
            Inject(fault),
            DeleteTenant,
            Wait(Duration::from_secs(2)),
            Heal(fault),
            AwaitRecovery,
        ]
    });
    assert_plan_is_valid(&Vec::from_iter(rounds)).await;
}
