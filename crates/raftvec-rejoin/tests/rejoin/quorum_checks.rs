//! Model checks of polls that skip members: even voter sets, and read replicas.

use raftvec_rejoin::{DiskState, Membership, NodeId};

use crate::model::{
    Event, NO_COMMITTED_ENTRY_LOST, ONE_LEADER_PER_TERM, Scenario, Weakening, create_stage,
};
use crate::model_checks::{assert_properties_hold, assert_property_fails, assert_violation_found};
use crate::scenarios::{create_replacement_scenario, create_static_scenario, list_stage_actions};

const FOUR_VOTERS: &[NodeId] = &[0, 1, 2, 3];
const SIX_VOTERS: &[NodeId] = &[0, 1, 2, 3, 4, 5];

/// Leader 0 is never polled, so it can still count what node 1 forgets.
fn create_even_scenario(voters: &[NodeId]) -> Scenario {
    Scenario {
        stages: vec![create_stage(&[voters], &[])],
        initial_leader: Some(0),
        rollback_node: Some(1),
        unpolled_nodes: vec![0],
        ..create_static_scenario()
    }
}

/// Node 1 has forgotten its acknowledgement of an entry, and node 2 may be rolled back next.
fn create_second_rollback_scenario() -> Scenario {
    let rollback = Event::RollBack {
        length: 1,
        disk_state: DiskState::Unconfirmed,
    };
    let mut prefix = vec![
        (0, Event::Propose { stage: 0 }),
        (0, Event::SyncLog),
        (0, Event::Replicate { peer: 1, length: 2 }),
        (1, rollback),
    ];
    prefix.extend([2, 3, 2, 3].map(|peer| (1, Event::Poll { peer })));
    Scenario {
        prefix,
        max_rollbacks: 2,
        max_proposals: 2,
        rollback_node: Some(2),
        candidate_node: Some(3),
        ..create_even_scenario(FOUR_VOTERS)
    }
}

/// Read replica 3 becomes a learner, and then replaces voter 2.
pub fn create_read_replica_scenario() -> Scenario {
    let mut scenario = create_replacement_scenario();
    let first_stage = Membership {
        read_replicas: [3].into(),
        ..create_stage(&[&[0, 1, 2]], &[])
    };
    scenario.stages.insert(0, first_stage);
    scenario
}

/// The joint configuration is committed twice, as it is with the blank entry before its end.
pub fn list_change_stages(old_voters: &[NodeId], new_voters: &[NodeId]) -> Vec<Membership<()>> {
    let learners = new_voters.iter().filter(|id| !old_voters.contains(id));
    vec![
        create_stage(&[old_voters], &Vec::from_iter(learners.copied())),
        create_stage(&[old_voters, new_voters], &[]),
        create_stage(&[old_voters, new_voters], &[]),
        create_stage(&[new_voters], &[]),
    ]
}

/// Checks each step of a change, with each of `candidates`.
fn check_voter_change(old_voters: &[NodeId], new_voters: &[NodeId], candidates: [usize; 2]) {
    for committed_stage in 0..3 {
        let prefix = (1..=committed_stage).flat_map(|stage| list_stage_actions(0, stage, &[1, 2]));
        for candidate_node in candidates {
            assert_properties_hold(Scenario {
                stages: list_change_stages(old_voters, new_voters),
                prefix: prefix.clone().collect(),
                max_proposals: committed_stage + 1,
                candidate_node: Some(candidate_node),
                unpolled_nodes: Vec::new(),
                has_atomic_polls: true,
                ..create_even_scenario(old_voters)
            });
        }
    }
}

/// Six voters shrink to five. Node 1 has forgotten its vote for node 5, and its poll has missed
/// both nodes that hold the joint configuration.
fn create_hidden_shrink_scenario() -> Scenario {
    let rollback = Event::RollBack {
        length: 1,
        disk_state: DiskState::Unconfirmed,
    };
    let mut prefix = list_stage_actions(0, 1, &[5]);
    prefix.extend([
        (5, Event::Campaign),
        (5, Event::RequestVote { peer: 1 }),
        (1, rollback),
    ]);
    prefix.extend([2, 3, 4, 2, 3, 4].map(|peer| (1, Event::Poll { peer })));
    Scenario {
        stages: list_change_stages(SIX_VOTERS, &SIX_VOTERS[..5]),
        prefix,
        max_proposals: 3,
        candidate_node: Some(5),
        ..create_even_scenario(SIX_VOTERS)
    }
}

#[test]
fn leaving_an_even_set_without_a_barrier_entry_loses_an_entry() {
    let mut scenario = create_hidden_shrink_scenario();
    scenario.stages.remove(2);
    assert_property_fails(scenario, NO_COMMITTED_ENTRY_LOST);
}

#[test]
#[ignore = "large state space"]
fn rule_holds_with_four_voters_and_an_unpolled_leader() {
    assert_properties_hold(create_even_scenario(FOUR_VOTERS));
}

#[test]
#[ignore = "large state space"]
fn six_voters_recover_from_a_power_loss_in_which_two_are_lost() {
    assert_properties_hold(Scenario {
        prefix: Vec::from_iter((2..6).map(|node| (node, Event::Reboot))),
        lost_nodes: vec![0, 1],
        max_term: 1,
        max_rollbacks: 0,
        ..create_even_scenario(SIX_VOTERS)
    });
}

#[test]
fn leader_is_electable_after_a_data_loss_while_one_of_four_voters_is_lost() {
    assert_properties_hold(Scenario {
        lost_nodes: vec![3],
        rollback_node: Some(0),
        unpolled_nodes: Vec::new(),
        ..create_even_scenario(FOUR_VOTERS)
    });
}

/// A suspended marker makes the returning disk unconfirmed, as a reboot does.
#[test]
#[ignore = "large state space"]
fn rule_holds_if_a_replaced_disk_returns_unconfirmed() {
    assert_properties_hold(Scenario {
        has_machine_return: true,
        max_reboots: 1,
        rollback_node: Some(1),
        reboot_node: Some(1),
        ..create_static_scenario()
    });
}

#[test]
fn rule_holds_with_a_second_rollback_after_the_barrier_entry() {
    assert_properties_hold(create_second_rollback_scenario());
}

#[test]
fn second_rollback_before_the_barrier_entry_loses_an_entry() {
    assert_violation_found(
        create_second_rollback_scenario(),
        Weakening::OmitBarrierEntry,
        NO_COMMITTED_ENTRY_LOST,
    );
}

#[test]
fn lost_read_replica_delays_no_voter() {
    let mut scenario = create_read_replica_scenario();
    scenario.stages.truncate(1);
    assert_properties_hold(Scenario {
        lost_nodes: vec![3],
        ..scenario
    });
}

#[test]
#[ignore = "large state space"]
fn promoting_a_read_replica_directly_elects_two_leaders() {
    let mut scenario = create_read_replica_scenario();
    scenario.stages.remove(1);
    assert_property_fails(scenario, ONE_LEADER_PER_TERM);
}

mod large {
    use super::*;

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_four_voters() {
        assert_properties_hold(Scenario {
            rollback_node: None,
            has_atomic_polls: true,
            unpolled_nodes: Vec::new(),
            ..create_even_scenario(FOUR_VOTERS)
        });
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_a_shrink_that_a_poll_has_missed() {
        assert_properties_hold(create_hidden_shrink_scenario());
    }

    /// Each poll gets the fewest replies that suffice. Nodes 2 to 4 are interchangeable.
    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_six_voters_and_a_rollback() {
        for candidate_node in [1, 2, 5] {
            assert_properties_hold(Scenario {
                unpolled_nodes: vec![0, 5],
                has_atomic_polls: true,
                candidate_node: Some(candidate_node),
                ..create_even_scenario(SIX_VOTERS)
            });
        }
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_the_promotion_of_a_read_replica() {
        let scenario = Scenario {
            max_proposals: 2,
            ..create_read_replica_scenario()
        };
        assert_properties_hold(Scenario {
            prefix: list_stage_actions(0, 1, &[1]),
            ..scenario
        });
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_growth_to_an_even_set() {
        check_voter_change(&[0, 1, 2], FOUR_VOTERS, [2, 3]);
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_a_shrink_to_an_odd_set() {
        check_voter_change(FOUR_VOTERS, &[0, 1, 2], [2, 3]);
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_a_replacement_in_an_even_set() {
        check_voter_change(FOUR_VOTERS, &[0, 1, 2, 4], [2, 4]);
    }
}
