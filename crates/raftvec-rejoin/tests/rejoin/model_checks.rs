//! Exhaustive checks of the rule within small bounds, and counterexamples to weaker rules.

use std::collections::BTreeSet;

use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};

use crate::model::{
    Event, LEADER_IS_ELECTABLE, NO_COMMITTED_ENTRY_LOST, ONE_LEADER_PER_TERM, Scenario, Weakening,
    create_stage,
};
use crate::scenarios::*;

fn create_checker(scenario: Scenario) -> CheckerBuilder<Scenario> {
    scenario
        .checker()
        .threads(std::thread::available_parallelism().map_or(1, usize::from))
}

/// Searches depth first, which needs far less memory.
pub fn assert_properties_hold(scenario: Scenario) {
    let checker = create_checker(scenario)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!("state_count={}", checker.unique_state_count());
    checker.assert_properties();
}

/// For scenarios beyond the fault model, in which the group may wait for an operator.
pub fn assert_safety_holds(scenario: Scenario) {
    let checker = create_checker(scenario).spawn_dfs().join();
    println!("state_count={}", checker.unique_state_count());
    checker.assert_no_discovery(ONE_LEADER_PER_TERM);
    checker.assert_no_discovery(NO_COMMITTED_ENTRY_LOST);
}

/// Searches breadth first, which gives a short counterexample.
pub fn assert_violation_found(scenario: Scenario, weakening: Weakening, property: &'static str) {
    let weakened = Scenario {
        weakening: Some(weakening),
        ..scenario
    };
    assert_property_fails(weakened, property);
}

pub fn assert_property_fails(scenario: Scenario, property: &'static str) {
    let weakening = scenario.weakening;
    let checker = create_checker(scenario)
        .finish_when(HasDiscoveries::AnyOf(BTreeSet::from([property])))
        .spawn_bfs()
        .join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!("{weakening:?} violates {property:?}: {actions:?}");
}

#[test]
fn rule_holds_with_a_rollback_of_any_node() {
    assert_properties_hold(create_static_scenario());
}

#[test]
#[ignore = "large state space"]
fn rule_holds_with_a_rollback_and_a_reboot() {
    assert_properties_hold(Scenario {
        max_reboots: 1,
        ..create_static_scenario()
    });
}

/// The rule of cluster version 1 differs only where a voter set is even.
#[test]
fn rule_of_cluster_version_1_holds_with_even_voter_sets() {
    for scenario in [create_growth_scenario(), create_addition_scenario()] {
        assert_properties_hold(Scenario {
            may_skip_members: false,
            ..scenario
        });
    }
}

#[test]
fn rule_holds_with_snapshots() {
    assert_properties_hold(create_snapshot_scenario());
}

#[test]
fn rule_holds_with_bootstrap() {
    assert_properties_hold(create_bootstrap_scenario());
}

#[test]
fn rule_holds_with_a_voter_replacement_in_one_term() {
    assert_properties_hold(Scenario {
        max_term: 1,
        max_proposals: 2,
        ..create_replacement_scenario()
    });
}

#[test]
fn rule_holds_with_growth_from_one_voter() {
    assert_properties_hold(create_growth_scenario());
}

#[test]
fn rule_holds_with_a_voter_addition() {
    assert_properties_hold(create_addition_scenario());
}

/// Node 1 holds the only copy of a joint configuration, and learner 3 a later entry.
#[test]
fn rule_holds_with_an_abandoned_joint_configuration() {
    let prefix = vec![
        (0, Event::Propose { stage: 1 }),
        (0, Event::Replicate { peer: 1, length: 2 }),
        (0, Event::KillProcess),
        (2, Event::Campaign),
        (2, Event::RequestVote { peer: 0 }),
        (2, Event::Propose { stage: 0 }),
        (2, Event::Replicate { peer: 3, length: 2 }),
    ];
    assert_properties_hold(Scenario {
        prefix,
        ..create_replacement_scenario()
    });
}

#[test]
fn rule_holds_with_readmitted_nodes() {
    assert_properties_hold(create_readmission_scenario());
}

#[test]
fn not_polling_the_admitting_voters_loses_an_entry() {
    assert_violation_found(
        create_readmission_scenario(),
        Weakening::OmitAdmittingVoters,
        NO_COMMITTED_ENTRY_LOST,
    );
}

#[test]
fn trusting_an_old_disk_loses_an_entry() {
    assert_violation_found(
        create_static_scenario(),
        Weakening::TrustOldDisk,
        NO_COMMITTED_ENTRY_LOST,
    );
}

#[test]
fn skipping_a_member_elects_two_leaders() {
    assert_violation_found(
        create_static_scenario(),
        Weakening::SkipOneMember,
        ONE_LEADER_PER_TERM,
    );
}

#[test]
fn reporting_the_synced_position_loses_an_entry() {
    assert_violation_found(
        create_static_scenario(),
        Weakening::ReportSyncedPosition,
        NO_COMMITTED_ENTRY_LOST,
    );
}

#[test]
fn polling_one_round_loses_an_entry() {
    assert_violation_found(
        create_static_scenario(),
        Weakening::PollOneRound,
        NO_COMMITTED_ENTRY_LOST,
    );
}

#[test]
fn writing_the_marker_before_the_floor_loses_an_entry() {
    assert_violation_found(
        create_static_scenario(),
        Weakening::WriteMarkerBeforeFloor,
        NO_COMMITTED_ENTRY_LOST,
    );
}

#[test]
fn keeping_the_first_floor_deadlocks() {
    assert_violation_found(
        create_reboot_scenario(),
        Weakening::KeepFirstFloor,
        LEADER_IS_ELECTABLE,
    );
}

#[test]
fn polling_a_stale_membership_loses_an_entry() {
    assert_violation_found(
        Scenario {
            candidate_node: Some(1),
            ..create_addition_scenario()
        },
        Weakening::ReportInitialMembership,
        NO_COMMITTED_ENTRY_LOST,
    );
}

#[test]
fn not_polling_learners_elects_two_leaders() {
    assert_violation_found(
        create_replacement_scenario(),
        Weakening::OmitLearners,
        ONE_LEADER_PER_TERM,
    );
}

#[test]
fn initializing_without_a_poll_elects_two_leaders() {
    assert_violation_found(
        create_bootstrap_scenario(),
        Weakening::InitializeWithoutPoll,
        ONE_LEADER_PER_TERM,
    );
}

#[test]
fn omitting_the_snapshot_position_loses_an_entry() {
    assert_violation_found(
        create_snapshot_scenario(),
        Weakening::OmitSnapshotPosition,
        NO_COMMITTED_ENTRY_LOST,
    );
}

#[test]
fn leader_that_removes_itself_loses_an_entry() {
    let prefix = [1, 2]
        .map(|stage| list_stage_actions(2, stage, &[0, 1, 3]))
        .concat();
    let scenario = Scenario {
        prefix,
        initial_leader: Some(2),
        candidate_node: Some(3),
        max_proposals: 3,
        ..create_replacement_scenario()
    };
    assert_violation_found(
        scenario,
        Weakening::LeaderRemovesItself,
        NO_COMMITTED_ENTRY_LOST,
    );
}

#[test]
#[ignore = "large state space"]
fn rule_holds_with_three_terms() {
    assert_properties_hold(Scenario {
        max_term: 3,
        max_proposals: 2,
        ..create_static_scenario()
    });
}

#[test]
#[ignore = "large state space"]
fn rule_holds_with_two_rollbacks_and_a_delayed_append() {
    assert_properties_hold(Scenario {
        max_rollbacks: 2,
        max_proposals: 2,
        has_delayed_append: true,
        ..create_static_scenario()
    });
}

#[test]
#[ignore = "large state space"]
fn rule_holds_with_snapshots_and_a_reboot() {
    assert_properties_hold(Scenario {
        max_reboots: 1,
        ..create_snapshot_scenario()
    });
}

#[test]
#[ignore = "large state space"]
fn rule_holds_with_bootstrap_and_a_proposal() {
    assert_properties_hold(Scenario {
        max_proposals: 1,
        rollback_node: None,
        ..create_bootstrap_scenario()
    });
}

#[test]
#[ignore = "large state space"]
fn rule_holds_with_bootstrap_and_two_terms() {
    assert_properties_hold(Scenario {
        max_term: 2,
        ..create_bootstrap_scenario()
    });
}

/// Searches that have never been run to their end.
mod unverified {
    use super::*;

    #[test]
    #[ignore = "state space of unknown size"]
    fn rule_holds_with_snapshots_a_reboot_and_two_proposals() {
        assert_properties_hold(Scenario {
            max_proposals: 2,
            max_reboots: 1,
            ..create_snapshot_scenario()
        });
    }

    #[test]
    #[ignore = "state space of unknown size"]
    fn rule_holds_with_bootstrap_two_terms_and_a_proposal() {
        assert_properties_hold(Scenario {
            max_term: 2,
            max_proposals: 1,
            ..create_bootstrap_scenario()
        });
    }

    #[test]
    #[ignore = "state space of unknown size"]
    fn rule_holds_with_a_complete_voter_replacement() {
        assert_properties_hold(Scenario {
            max_proposals: 2,
            ..create_replacement_scenario()
        });
    }

    #[test]
    #[ignore = "state space of unknown size"]
    fn rule_holds_with_five_voters() {
        assert_properties_hold(Scenario {
            stages: vec![create_stage(&[&[0, 1, 2, 3, 4]], &[])],
            ..create_static_scenario()
        });
    }
}
