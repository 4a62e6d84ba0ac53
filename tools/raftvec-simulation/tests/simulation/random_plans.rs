//! Generated plans.

use std::collections::BTreeMap;

use raftvec_simulation::{
    FIRST_LATER_INCIDENT_SEED, FIRST_VARIANT_SEED, Plan, run_plan, run_seeds,
};

#[test]
fn fixed_seeds_keep_every_promise_and_reach_every_kind_of_event() {
    let mut total_counts = BTreeMap::<_, u64>::new();
    run_seeds(0..64, |seed, report| {
        assert_eq!(report.violation, None, "seed={seed}");
        for (name, count) in report.event_counts {
            *total_counts.entry(name).or_default() += count;
        }
    });
    let expected_events = [
        "crashes_at_storage_operation",
        "demotions_revoked",
        "disks_damaged",
        "membership_changes",
        "overrides_after_disk_losses",
        "overrides_that_may_lose_entries",
        "power_losses_with_a_lost_voter",
        "read_replicas",
        "reads_answered",
        "reads_refused",
        "repairs",
        "replaced_machines_returned",
        "replicas_with_trimmed_log",
        "snapshots_installed",
        "statements_after_a_power_loss",
        "statements_after_an_irrevocable_demotion",
        "substitutions_for_lost_voters",
        "writes_acknowledged",
        "writes_refused",
        "writes_unknown",
    ];
    for name in expected_events {
        assert!(
            total_counts.get(name) > Some(&0),
            "no {name} in {total_counts:?}"
        );
    }
}

#[test]
fn variants_with_an_old_disk_or_cluster_version_1_keep_every_promise() {
    run_seeds(
        FIRST_VARIANT_SEED..FIRST_VARIANT_SEED + 24,
        |seed, report| {
            assert_eq!(report.violation, None, "seed={seed}");
        },
    );
}

#[test]
fn faults_after_replacements_and_repeated_overrides_keep_every_promise() {
    let seeds = FIRST_LATER_INCIDENT_SEED..FIRST_LATER_INCIDENT_SEED + 16;
    run_seeds(seeds, |seed, report| {
        assert_eq!(report.violation, None, "seed={seed}");
    });
}

#[test]
fn seeds_that_have_found_bugs_keep_every_promise() {
    for seed in [327, 3201, 5870, 6678, 14029, 15378, 16639, 18311] {
        let report = run_plan(&Plan::generate(seed));
        assert_eq!(report.violation, None, "seed={seed}");
    }
}

#[test]
fn seed_reproduces_every_message_on_any_thread() {
    let mut reports = BTreeMap::new();
    run_seeds(100..112, |seed, report| _ = reports.insert(seed, report));
    for (&seed, report) in &reports {
        assert_eq!(run_plan(&Plan::generate(seed)), *report, "seed={seed}");
    }
    assert_ne!(reports[&100].trace_digest, reports[&101].trace_digest);
}
