//! Model checks of a replaced machine that returns beside a voter that its replacement never polled.

use raftvec_rejoin::DiskState;

use crate::demotion_checks::create_revocation_scenario;
use crate::model::{Event, Scenario, Weakening};
use crate::operator_checks::assert_safe_only_without;
use crate::quorum_checks::{create_read_replica_scenario, list_change_stages};
use crate::scenarios::{create_static_scenario, list_stage_actions};

const REPLACE_MACHINE: Event = Event::RollBack {
    length: 1,
    disk_state: DiskState::Unconfirmed,
};

#[test]
fn demoted_voter_learns_of_a_replacement_from_the_catalog() {
    let scenario = Scenario {
        has_machine_return: true,
        has_atomic_polls: true,
        rollback_node: Some(1),
        ..create_revocation_scenario()
    };
    assert_safe_only_without(scenario, Weakening::OmitCatalogIncarnations);
}

/// Node 1 is replaced while node 3 is a read replica. Then node 3 replaces voter 2.
#[test]
fn later_voter_learns_of_a_replacement_from_the_leader() {
    let prefix = [
        vec![
            (1, REPLACE_MACHINE),
            (1, Event::PollTwice { silent_peer: 1 }),
        ],
        list_stage_actions(0, 1, &[1, 3]),
        list_stage_actions(0, 2, &[1, 3]),
    ];
    let scenario = Scenario {
        prefix: prefix.concat(),
        has_machine_return: true,
        has_atomic_polls: true,
        max_proposals: 4,
        candidate_node: Some(3),
        ..create_read_replica_scenario()
    };
    assert_safe_only_without(scenario, Weakening::OmitRelayedIncarnations);
}

/// The replacement of node 1 has not polled leader 0 of four voters, which then shrink to three.
#[test]
fn unpolled_leader_learns_of_a_replacement_from_its_acknowledgements() {
    let prefix = [
        vec![
            (1, REPLACE_MACHINE),
            (1, Event::PollTwice { silent_peer: 0 }),
        ],
        list_stage_actions(0, 1, &[1, 2]),
        list_stage_actions(0, 2, &[1, 2]),
        list_stage_actions(0, 3, &[1, 2]),
    ];
    let scenario = Scenario {
        stages: list_change_stages(&[0, 1, 2, 3], &[0, 1, 2]),
        initial_leader: Some(0),
        prefix: prefix.concat(),
        unpolled_nodes: vec![0],
        has_machine_return: true,
        has_atomic_polls: true,
        max_proposals: 4,
        candidate_node: Some(0),
        ..create_static_scenario()
    };
    assert_safe_only_without(scenario, Weakening::OmitResponseHeader);
}
