//! The ordinary checks catch each deliberate bug.

use raftvec_mutation::{Mutation, enable_on_thread};
use raftvec_simulation::{
    CrashKind, FIRST_LATER_INCIDENT_SEED, Plan, Report, Storage, ViolationKind, run_plan,
};

use crate::crash_sweep::Sweep;

fn iter_random_reports() -> impl Iterator<Item = Report> {
    (0..500).map(|seed| run_plan(&Plan::generate(seed)))
}

/// Runs only the incident that ends each plan, with the given number of voters.
fn iter_incident_reports(voter_count: usize) -> impl Iterator<Item = Report> {
    (0..500).map(move |seed| {
        run_plan(&Plan {
            voter_count,
            node_count: voter_count + 1,
            fault_phase_ms: 0,
            faults: Vec::new(),
            has_node_loss: false,
            ..Plan::generate(seed)
        })
    })
}

/// Also asserts that the same runs pass without `mutation`.
fn assert_incident_catches(mutation: Mutation, expected_kind: ViolationKind, voter_count: usize) {
    let run_index =
        assert_mutation_is_caught(mutation, expected_kind, iter_incident_reports(voter_count));
    let report = iter_incident_reports(voter_count).nth(run_index).unwrap();
    assert_eq!(report.violation, None);
}

/// Returns the index of the run that caught it. `reports` is lazy, so its runs happen with the mutation enabled.
fn assert_mutation_is_caught(
    mutation: Mutation,
    expected_kind: ViolationKind,
    mut reports: impl Iterator<Item = Report>,
) -> usize {
    let _guard = enable_on_thread(mutation);
    let run_index = reports.position(|report| {
        report
            .violation
            .is_some_and(|violation| violation.kind == expected_kind)
    });
    println!("{mutation:?}: run_index={run_index:?}");
    run_index.unwrap_or_else(|| panic!("{mutation:?} caused no {expected_kind:?} violation"))
}

#[test]
fn acknowledging_before_fsync_loses_an_entry() {
    assert_mutation_is_caught(
        Mutation::AcknowledgeBeforeFsync,
        ViolationKind::Divergence,
        iter_random_reports(),
    );
}

#[test]
fn trimming_before_the_snapshot_is_durable_prevents_recovery() {
    let sweep = Sweep::create_for_snapshots(1);
    let reports = sweep
        .iter_reports(CrashKind::PowerLoss, Storage::Snapshots)
        .take(500);
    assert_mutation_is_caught(
        Mutation::TrimBeforeSnapshotDurable,
        ViolationKind::Liveness,
        reports,
    );
}

#[test]
fn snapshot_position_that_is_too_high_skips_an_entry() {
    assert_mutation_is_caught(
        Mutation::SnapshotPositionTooHigh,
        ViolationKind::ApplyOrder,
        iter_random_reports(),
    );
}

#[test]
fn snapshot_position_that_is_too_low_repeats_an_entry() {
    assert_mutation_is_caught(
        Mutation::SnapshotPositionTooLow,
        ViolationKind::ApplyOrder,
        iter_random_reports(),
    );
}

#[test]
fn serving_before_catch_up_answers_a_stale_read() {
    assert_mutation_is_caught(
        Mutation::ServeBeforeCatchUp,
        ViolationKind::StaleRead,
        iter_random_reports(),
    );
}

#[test]
fn former_single_voter_that_trusts_its_placement_starts_a_second_history() {
    assert_incident_catches(Mutation::TrustOldPlacement, ViolationKind::Divergence, 1);
}

#[test]
fn replaced_machine_that_votes_loses_an_entry() {
    assert_incident_catches(Mutation::OmitIncarnationCheck, ViolationKind::Divergence, 3);
}

#[test]
fn override_that_stays_in_effect_loses_an_entry_of_a_responder() {
    assert_incident_catches(Mutation::KeepOverrideInEffect, ViolationKind::Divergence, 3);
}

/// Runs only the later incidents, with three voters. The run that catches `mutation` passes without it.
fn assert_later_incident_catches(mutation: Mutation) {
    let iter_reports = || {
        (0..500)
            .map(|index| Plan {
                voter_count: 3,
                node_count: 3,
                fault_phase_ms: 0,
                faults: Vec::new(),
                has_node_loss: false,
                has_incident: false,
                ..Plan::generate(FIRST_LATER_INCIDENT_SEED + index)
            })
            .map(|plan| run_plan(&plan))
    };
    let run_index = assert_mutation_is_caught(mutation, ViolationKind::Divergence, iter_reports());
    assert_eq!(iter_reports().nth(run_index).unwrap().violation, None);
}

#[test]
fn voter_that_keeps_its_marker_on_a_full_disk_loses_an_entry() {
    assert_later_incident_catches(Mutation::KeepMarkerWithoutIncarnation);
}

#[test]
fn repair_from_a_snapshot_of_any_history_diverges() {
    assert_later_incident_catches(Mutation::FetchSnapshotOfAnyHistory);
}

#[test]
fn demotion_that_survives_the_override_starts_a_second_history() {
    assert_later_incident_catches(Mutation::KeepDemotionAfterOverride);
}
