//! Model checks in which the override comes at any moment, and any one replica may not answer it.

use raftvec_rejoin::{DiskState, NodeId};

use crate::model::{
    Event, LEADER_IS_ELECTABLE, NO_COMMITTED_ENTRY_LOST, ONE_LEADER_PER_TERM, Scenario, Weakening,
    create_stage,
};
use crate::model_checks::{assert_properties_hold, assert_violation_found};
use crate::scenarios::{create_static_scenario, list_stage_actions};

fn create_override_scenario() -> Scenario {
    Scenario {
        max_overrides: 1,
        has_atomic_polls: true,
        ..create_static_scenario()
    }
}

/// Leader 0 makes nodes 0 to 2 the voters instead of `old_voters`. Then the first nodes return with a
/// known loss, and with logs of `log_lengths`. A length of 1 precedes the change.
fn create_old_voters_scenario(old_voters: &[NodeId], log_lengths: &[usize]) -> Scenario {
    let mut peers = vec![1, 2];
    let former_voters = Vec::from_iter(old_voters[1..].iter().map(|&node_id| node_id as usize));
    peers.extend(&former_voters);
    let mut prefix = [1, 2]
        .map(|stage| list_stage_actions(0, stage, &peers))
        .concat();
    prefix.extend([1, 2].map(|peer| (0, Event::Replicate { peer, length: 3 })));
    prefix.extend(log_lengths.iter().enumerate().map(|(node_index, &length)| {
        let disk_state = DiskState::DataLost;
        (node_index, Event::RollBack { length, disk_state })
    }));
    Scenario {
        stages: vec![
            create_stage(&[old_voters], &[1, 2]),
            create_stage(&[old_voters, &[0, 1, 2]], &[]),
            create_stage(&[&[0, 1, 2]], &[]),
        ],
        initial_leader: Some(0),
        prefix,
        lost_nodes: former_voters,
        max_term: 1,
        max_proposals: 3,
        max_rollbacks: 0,
        ..create_override_scenario()
    }
}

#[test]
fn override_loses_only_entries_that_no_responder_holds() {
    let scenario = Scenario {
        rollback_node: Some(0),
        ..create_override_scenario()
    };
    assert_properties_hold(scenario.clone());
    assert_violation_found(scenario, Weakening::OmitOverrideEpoch, ONE_LEADER_PER_TERM);
}

#[test]
#[ignore = "large state space"]
fn repeated_override_loses_only_entries_that_no_responder_holds() {
    assert_properties_hold(Scenario {
        max_overrides: 2,
        ..create_override_scenario()
    });
}

#[test]
#[ignore = "large state space"]
fn override_loses_only_entries_that_no_responder_holds_with_two_empty_disks() {
    assert_properties_hold(Scenario {
        has_concurrent_disk_loss: true,
        max_rollbacks: 2,
        max_overrides: 2,
        max_term: 1,
        ..create_override_scenario()
    });
}

#[test]
fn override_of_a_former_single_voter_starts_no_second_history() {
    let scenario = Scenario {
        max_overrides: 2,
        max_term: 2,
        ..create_old_voters_scenario(&[0], &[1, 0])
    };
    assert_properties_hold(scenario.clone());
    assert_violation_found(
        scenario,
        Weakening::OmitOverridePlacement,
        NO_COMMITTED_ENTRY_LOST,
    );
}

#[test]
fn override_replaces_obsolete_voters() {
    let scenario = Scenario {
        max_overrides: 2,
        ..create_old_voters_scenario(&[0, 3, 4], &[1, 0, 0])
    };
    assert_properties_hold(scenario.clone());
    assert_violation_found(
        scenario,
        Weakening::OmitOverridePlacement,
        LEADER_IS_ELECTABLE,
    );
}

#[test]
#[ignore = "large state space"]
fn replica_that_replaces_obsolete_voters_late_loses_no_entry() {
    let scenario = Scenario {
        max_overrides: 3,
        ..create_old_voters_scenario(&[0, 3, 4], &[1, 1, 0])
    };
    assert_violation_found(
        scenario.clone(),
        Weakening::ReplaceVotersInNewEpoch,
        NO_COMMITTED_ENTRY_LOST,
    );
    assert_properties_hold(scenario);
}
