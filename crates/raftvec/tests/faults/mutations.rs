//! Shows that the checker finds deliberate bugs in real processes.

use std::time::Duration;

use raftvec_faults::Step::{AwaitRecovery, Begin, Heal, Inject, RepeatUntilViolation, Wait};
use raftvec_faults::{Activity, Fault, FaultKind, Step, WorkloadOptions, run_plan};
use raftvec_history::Rule;
use raftvec_mutation::Mutation;

use crate::fixture::Fixture;

const RUN_WORKLOAD: Step = Wait(Duration::from_secs(3));

fn repeat_until_broken(step_count: usize, rule: Rule) -> Step {
    RepeatUntilViolation {
        step_count,
        rule: Some(rule),
    }
}

/// Returns a plan without faults. The machine's load decides when the bug is first triggered.
fn build_plan_until_broken(rule: Rule) -> [Step; 2] {
    [RUN_WORKLOAD, repeat_until_broken(1, rule)]
}

async fn assert_mutation_breaks(mutation: &str, rule: Rule, plan: &[Step]) {
    assert_workload_catches(1.into(), mutation, rule, plan).await;
}

async fn assert_workload_catches(
    options: WorkloadOptions,
    mutation: &str,
    rule: Rule,
    plan: &[Step],
) {
    let mut fixture = Fixture::create(3 + usize::from(options.has_read_replicas)).await;
    fixture.config.environment = vec![("RAFTVEC_MUTATION".to_owned(), mutation.to_owned())];
    let report = run_plan(&fixture.config, options, plan).await.unwrap();
    assert!(
        report.verdict.violation_counts.contains_key(&rule),
        "{report}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn ignored_session_token_is_caught() {
    let isolation = Fault::new(FaultKind::Isolate, 0);
    let plan = [
        RUN_WORKLOAD,
        Inject(isolation),
        RUN_WORKLOAD,
        repeat_until_broken(1, Rule::SessionOrder),
        Heal(isolation),
    ];
    assert_mutation_breaks("IgnoreSessionToken", Rule::SessionOrder, &plan).await;
}

/// The node restarts from a snapshot while no call reaches it, so it cannot catch up. Its own calls
/// must pass, since it serves no client until it has verified that it was not removed.
#[tokio::test(flavor = "multi_thread")]
async fn serving_before_catch_up_is_caught() {
    let [lag, kill] = [FaultKind::BlockInbound, FaultKind::Kill].map(|kind| Fault::new(kind, 0));
    let plan = [
        Begin(Activity::Trim, 0),
        Inject(kill),
        RUN_WORKLOAD,
        Inject(lag),
        Heal(kill),
        RUN_WORKLOAD,
        repeat_until_broken(1, Rule::CatchUp),
        Heal(lag),
        AwaitRecovery,
    ];
    assert_mutation_breaks("ServeBeforeCatchUp", Rule::CatchUp, &plan).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn skipped_deduplication_is_caught() {
    let plan = build_plan_until_broken(Rule::AtMostOnce);
    assert_mutation_breaks("SkipDeduplication", Rule::AtMostOnce, &plan).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn accepted_stale_backfill_is_caught() {
    assert_mutation_breaks("AcceptStaleBackfill", Rule::BackfillVersion, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn accepted_change_of_an_embedded_field_is_caught() {
    let options = WorkloadOptions {
        has_edits: true,
        ..1.into()
    };
    let mutation = "AcceptChangedEmbeddedFields";
    assert_workload_catches(options, mutation, Rule::BackfillVersion, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_of_shards_at_different_times_is_caught() {
    let options = WorkloadOptions {
        has_backups: true,
        backup_mutation: Some(Mutation::CaptureShardsSeparately),
        ..1.into()
    };
    let plan = build_plan_until_broken(Rule::BackupInstant);
    assert_workload_catches(options, "", Rule::BackupInstant, &plan).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_that_applies_again_after_a_declaration_is_caught() {
    let options = WorkloadOptions {
        has_declarations: true,
        ..1.into()
    };
    let plan = build_plan_until_broken(Rule::AtMostOnce);
    assert_workload_catches(options, "SkipPreviousLayout", Rule::AtMostOnce, &plan).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn edit_that_payload_indexes_miss_is_caught() {
    let options = WorkloadOptions {
        has_edits: true,
        ..1.into()
    };
    let plan = build_plan_until_broken(Rule::Content);
    assert_workload_catches(options, "HideEditsFromPayloadIndexes", Rule::Content, &plan).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn vector_update_that_keeps_stale_vectors_is_caught() {
    let options = WorkloadOptions {
        has_edits: true,
        ..1.into()
    };
    let plan = build_plan_until_broken(Rule::Durability);
    assert_workload_catches(options, "KeepStaleVectors", Rule::Durability, &plan).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_that_deletes_its_own_items_is_caught() {
    let options = WorkloadOptions {
        has_edits: true,
        has_replacements: true,
        ..1.into()
    };
    let plan = build_plan_until_broken(Rule::Durability);
    assert_workload_catches(options, "DeleteUpsertedMatches", Rule::Durability, &plan).await;
}

/// Each node is isolated in turn, since any of them may have the read replicas.
#[tokio::test(flavor = "multi_thread")]
async fn read_replica_that_skips_the_read_index_is_caught() {
    let options = WorkloadOptions {
        has_read_replicas: true,
        ..1.into()
    };
    let mut plan = vec![RUN_WORKLOAD, AwaitRecovery];
    for node_index in 0..4 {
        let isolation = Fault::new(FaultKind::Isolate, node_index);
        plan.extend([
            Inject(isolation),
            Wait(Duration::from_millis(1_500)),
            Heal(isolation),
        ]);
    }
    plan.push(repeat_until_broken(plan.len(), Rule::Linearizability));
    assert_workload_catches(
        options,
        "SkipReadIndexOnReadReplica",
        Rule::Linearizability,
        &plan,
    )
    .await;
}
