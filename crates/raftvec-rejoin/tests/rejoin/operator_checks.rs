//! Model checks of the operator's commands, of a replaced machine, and of a former single voter.

use raftvec_rejoin::DiskState;

use crate::model::{Event, NO_COMMITTED_ENTRY_LOST, Scenario, Weakening, create_stage};
use crate::model_checks::{assert_properties_hold, assert_violation_found};
use crate::scenarios::{create_growth_scenario, create_static_scenario, list_stage_actions};

pub fn assert_safe_only_without(scenario: Scenario, weakening: Weakening) {
    assert_properties_hold(scenario.clone());
    assert_violation_found(scenario, weakening, NO_COMMITTED_ENTRY_LOST);
}

#[test]
fn true_statement_loses_no_entry_if_the_floor_is_stored() {
    for may_skip_members in [true, false] {
        let scenario = Scenario {
            may_skip_members,
            has_statement: true,
            has_atomic_polls: true,
            max_reboots: 1,
            ..create_static_scenario()
        };
        assert_safe_only_without(scenario, Weakening::OmitStoredFloor);
    }
}

/// Only leader 2 has the committed entry when node 0 gets the override without node 1.
#[test]
fn override_loses_no_entry_of_a_responder_unless_it_stays_in_effect() {
    let rollback = Event::RollBack {
        length: 0,
        disk_state: DiskState::DataLost,
    };
    let scenario = Scenario {
        prefix: vec![
            (2, Event::Propose { stage: 0 }),
            (2, Event::SyncLog),
            (2, Event::Replicate { peer: 0, length: 2 }),
            (0, rollback),
            (0, Event::Force { silent_peer: 1 }),
        ],
        has_atomic_polls: true,
        max_proposals: 2,
        max_reboots: 1,
        ..create_static_scenario()
    };
    assert_safe_only_without(scenario, Weakening::RepeatOverride);
}

#[test]
fn replaced_machine_loses_no_entry_if_peers_check_its_incarnation() {
    let scenario = Scenario {
        has_machine_return: true,
        ..create_static_scenario()
    };
    assert_safe_only_without(scenario, Weakening::OmitIncarnations);
}

#[test]
fn former_single_voter_loses_no_entry_if_it_verifies_its_placement() {
    let prefix = [
        vec![(1, Event::Poll { peer: 0 }); 2],
        [1, 2, 3]
            .map(|stage| list_stage_actions(0, stage, &[1]))
            .concat(),
        vec![(0, Event::Replicate { peer: 1, length: 4 })],
    ];
    let scenario = Scenario {
        prefix: prefix.concat(),
        has_placement_read: true,
        max_rollbacks: 1,
        ..create_growth_scenario()
    };
    assert_safe_only_without(scenario, Weakening::TrustOldPlacement);
}

#[test]
fn majority_of_empty_disks_loses_no_entry_without_the_override() {
    let scenario = Scenario {
        has_concurrent_disk_loss: true,
        has_atomic_polls: true,
        max_rollbacks: 2,
        ..create_static_scenario()
    };
    assert_safe_only_without(scenario.clone(), Weakening::TrustEmptyDisk);
    assert_violation_found(
        scenario,
        Weakening::OmitLostLogFlag,
        NO_COMMITTED_ENTRY_LOST,
    );
}

/// Nodes 0 to 3 commit an entry. Two of them lose their disks, and no poll reaches the other two.
#[test]
fn two_empty_disks_of_six_voters_lose_no_entry() {
    let rollback = Event::RollBack {
        length: 0,
        disk_state: DiskState::Unconfirmed,
    };
    let prefix = [
        vec![(2, Event::Propose { stage: 0 }), (2, Event::SyncLog)],
        [0, 1, 3]
            .map(|peer| (2, Event::Replicate { peer, length: 2 }))
            .to_vec(),
        vec![(2, Event::KillProcess), (0, rollback), (1, rollback)],
    ];
    let scenario = Scenario {
        stages: vec![create_stage(&[&[0, 1, 2, 3, 4, 5]], &[])],
        prefix: prefix.concat(),
        unpolled_nodes: vec![2, 3],
        candidate_node: Some(4),
        has_atomic_polls: true,
        ..create_static_scenario()
    };
    assert_safe_only_without(scenario, Weakening::TrustEmptyDisk);
}
