//! Model checks of demotions, their end, and their revocation by the catalog.

use raftvec_rejoin::{DiskState, Membership, NodeId};

use crate::model::{
    Event, NO_COMMITTED_ENTRY_LOST, Scenario, Weakening, create_demotion_stage, create_stage,
};
use crate::model_checks::{
    assert_properties_hold, assert_property_fails, assert_safety_holds, assert_violation_found,
};
use crate::scenarios::{create_static_scenario, list_stage_actions};

/// Lists the stages in which `node_id` is demoted and then counted again.
fn list_demotion_stages(voters: &[NodeId], node_id: NodeId) -> Vec<Membership<()>> {
    let stage = create_stage(&[voters], &[]);
    vec![
        stage.clone(),
        create_demotion_stage(stage.clone(), node_id, false),
        create_demotion_stage(stage.clone(), node_id, true),
        stage,
    ]
}

/// Leader 0 may demote node 2.
fn create_demotion_scenario() -> Scenario {
    Scenario {
        stages: list_demotion_stages(&[0, 1, 2], 2),
        initial_leader: Some(0),
        ..create_static_scenario()
    }
}

/// Commits the stages up to `last_stage`, and tells `peers` that they are committed.
fn commit_stages(scenario: Scenario, last_stage: u8, peers: &[usize]) -> Scenario {
    let stages = 1..=last_stage;
    let mut prefix: Vec<_> = stages
        .flat_map(|stage| list_stage_actions(0, stage, peers))
        .collect();
    let length = usize::from(last_stage) + 1;
    prefix.extend(
        peers
            .iter()
            .map(|&peer| (0, Event::Replicate { peer, length })),
    );
    Scenario {
        prefix,
        max_proposals: scenario.max_proposals + last_stage,
        ..scenario
    }
}

fn create_demoted_scenario() -> Scenario {
    commit_stages(create_demotion_scenario(), 1, &[1])
}

pub fn create_revocation_scenario() -> Scenario {
    Scenario {
        has_revocation: true,
        ..create_demoted_scenario()
    }
}

/// Node 3 replaces the demoted node 2.
fn create_replacement_scenario(committed_stage: u8) -> Scenario {
    let voters: &[NodeId] = &[0, 1, 2];
    let stages = vec![
        create_stage(&[voters], &[3]),
        create_demotion_stage(create_stage(&[voters], &[3]), 2, false),
        create_demotion_stage(create_stage(&[voters, &[0, 1, 3]], &[]), 2, false),
        create_stage(&[&[0, 1, 3]], &[]),
    ];
    let scenario = Scenario {
        stages,
        ..create_demotion_scenario()
    };
    commit_stages(scenario, committed_stage, &[1, 3])
}

#[test]
fn rule_holds_while_a_voter_is_demoted() {
    assert_properties_hold(create_demotion_scenario());
}

#[test]
#[ignore = "large state space"]
fn rule_holds_with_a_revocation_and_a_rollback_of_the_leader() {
    assert_properties_hold(Scenario {
        rollback_node: Some(0),
        candidate_node: Some(1),
        ..create_revocation_scenario()
    });
}

#[test]
fn group_recovers_from_reboots_while_the_demoted_voter_is_lost() {
    let mut scenario = create_demoted_scenario();
    scenario
        .prefix
        .extend([0, 1].map(|node| (node, Event::Reboot)));
    assert_properties_hold(Scenario {
        lost_nodes: vec![2],
        ..scenario
    });
}

#[test]
fn revocation_lets_the_demoted_voter_stand_in_for_a_lost_one() {
    let mut scenario = create_revocation_scenario();
    scenario.prefix.push((0, Event::RevokeDemotion));
    assert_properties_hold(Scenario {
        lost_nodes: vec![0],
        max_rollbacks: 0,
        max_term: 3,
        max_proposals: 3,
        ..scenario
    });
}

#[test]
fn skipping_the_demoted_voter_without_the_catalog_loses_an_entry() {
    let weakening = Weakening::SkipEpochRead;
    assert_violation_found(
        create_revocation_scenario(),
        weakening,
        NO_COMMITTED_ENTRY_LOST,
    );
}

/// Node 1 has acknowledged a demotion and an entry that the leader has not synced.
fn create_unsynced_leader_scenario() -> Scenario {
    let propose = Event::Propose { stage: 1 };
    let events = [propose, propose, Event::Replicate { peer: 1, length: 3 }];
    Scenario {
        prefix: events.map(|event| (0, event)).to_vec(),
        has_revocation: true,
        rollback_node: Some(1),
        candidate_node: Some(1),
        ..create_demotion_scenario()
    }
}

#[test]
fn rule_holds_with_a_revocation_while_the_leader_has_unsynced_entries() {
    assert_properties_hold(create_unsynced_leader_scenario());
}

#[test]
fn reusing_an_earlier_read_of_the_epoch_loses_an_entry() {
    let (scenario, weakening) = (create_unsynced_leader_scenario(), Weakening::ReuseEpochRead);
    assert_violation_found(scenario, weakening, NO_COMMITTED_ENTRY_LOST);
}

#[test]
fn counting_the_demoted_voter_loses_an_entry() {
    let scenario = Scenario {
        rollback_node: Some(0),
        candidate_node: Some(1),
        ..create_demoted_scenario()
    };
    let weakening = Weakening::CountDemotedVoter;
    assert_violation_found(scenario, weakening, NO_COMMITTED_ENTRY_LOST);
}

#[test]
#[ignore = "large state space"]
fn campaign_of_the_demoted_voter_loses_an_entry() {
    let scenario = Scenario {
        has_repair: true,
        max_term: 3,
        rollback_node: Some(0),
        ..create_demoted_scenario()
    };
    let weakening = Weakening::DemotedVoterCampaigns;
    assert_violation_found(scenario, weakening, NO_COMMITTED_ENTRY_LOST);
}

#[test]
fn ending_a_demotion_in_one_step_loses_an_entry() {
    let mut scenario = create_demoted_scenario();
    scenario.stages.remove(2);
    assert_property_fails(scenario, NO_COMMITTED_ENTRY_LOST);
}

/// Leader 0 has demoted node 4, which its quorums still count.
fn create_five_voter_scenario() -> Scenario {
    let scenario = Scenario {
        stages: list_demotion_stages(&[0, 1, 2, 3, 4], 4),
        has_atomic_polls: true,
        ..create_demotion_scenario()
    };
    commit_stages(scenario, 1, &[1, 2, 3])
}

#[test]
fn demoted_one_of_five_voters_stands_in_without_a_revocation() {
    assert_properties_hold(Scenario {
        lost_nodes: vec![0, 1],
        max_rollbacks: 0,
        max_proposals: 1,
        ..create_five_voter_scenario()
    });
}

/// Nodes 0, 1 and 4 commit an entry, and node 0 or 1 forgets it. No poll reaches node 4.
#[test]
fn entry_that_the_demoted_voter_has_acknowledged_survives_a_rollback() {
    for (rollback_node, candidate_node) in [(0, 0), (0, 2), (1, 1), (1, 2), (1, 4)] {
        let mut scenario = create_five_voter_scenario();
        let replicate = |peer| (0, Event::Replicate { peer, length: 3 });
        let rollback = Event::RollBack {
            length: 1,
            disk_state: DiskState::Unconfirmed,
        };
        scenario.prefix.extend([
            (0, Event::Propose { stage: 1 }),
            (0, Event::SyncLog),
            replicate(1),
            replicate(4),
            (rollback_node, rollback),
        ]);
        assert_properties_hold(Scenario {
            candidate_node: Some(candidate_node),
            unpolled_nodes: vec![4],
            ..scenario
        });
    }
}

/// Nodes 0, 1 and 4 commit an entry. Then nodes 0 and 1 lose their disks, and no poll reaches node 4.
#[test]
fn two_empty_disks_beside_a_demoted_voter_lose_no_entry() {
    let mut scenario = create_five_voter_scenario();
    let rollback = Event::RollBack {
        length: 0,
        disk_state: DiskState::Unconfirmed,
    };
    let replicate = |peer| (0, Event::Replicate { peer, length: 3 });
    scenario.prefix.extend([
        (0, Event::Propose { stage: 1 }),
        (0, Event::SyncLog),
        replicate(1),
        replicate(4),
        (0, rollback),
        (1, rollback),
    ]);
    assert_safety_holds(Scenario {
        unpolled_nodes: vec![4],
        ..scenario
    });
}

mod large {
    use super::*;

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_a_demotion_and_a_write() {
        assert_properties_hold(Scenario {
            max_proposals: 2,
            has_revocation: true,
            ..create_demotion_scenario()
        });
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_the_end_of_a_demotion() {
        assert_properties_hold(Scenario {
            max_proposals: 3,
            ..create_demoted_scenario()
        });
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_a_revocation_and_a_rollback_of_any_node() {
        assert_properties_hold(Scenario {
            max_proposals: 3,
            ..create_revocation_scenario()
        });
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_a_revocation_a_rollback_and_a_reboot() {
        assert_properties_hold(Scenario {
            max_reboots: 1,
            rollback_node: Some(0),
            reboot_node: Some(1),
            candidate_node: Some(1),
            ..create_revocation_scenario()
        });
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_a_repair_of_the_demoted_voter() {
        assert_properties_hold(Scenario {
            has_repair: true,
            max_term: 3,
            rollback_node: Some(0),
            ..create_demoted_scenario()
        });
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_the_replacement_of_a_demoted_voter() {
        for (committed_stage, candidate_node) in [(1, 1), (1, 3), (2, 1), (2, 3)] {
            assert_properties_hold(Scenario {
                rollback_node: Some(0),
                candidate_node: Some(candidate_node),
                has_atomic_polls: true,
                has_revocation: true,
                ..create_replacement_scenario(committed_stage)
            });
        }
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_one_of_five_voters_demoted() {
        let scenario = Scenario {
            stages: list_demotion_stages(&[0, 1, 2, 3, 4], 4),
            rollback_node: Some(1),
            unpolled_nodes: vec![4],
            has_atomic_polls: true,
            candidate_node: Some(2),
            has_revocation: true,
            ..create_demotion_scenario()
        };
        assert_properties_hold(commit_stages(scenario, 1, &[1, 2, 3]));
    }

    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_five_voters_that_count_the_demoted_one() {
        for (rollback_node, candidate_node) in [(0, 2), (1, 2), (1, 4), (1, 1), (4, 2)] {
            assert_properties_hold(Scenario {
                rollback_node: Some(rollback_node),
                candidate_node: Some(candidate_node),
                unpolled_nodes: vec![4],
                ..create_five_voter_scenario()
            });
        }
    }

    /// The leader's entry is not synced, node 1 has acknowledged it, and the polls are not atomic.
    #[test]
    #[ignore = "large state space"]
    fn rule_holds_with_five_voters_while_the_leader_has_unsynced_entries() {
        let mut scenario = create_five_voter_scenario();
        let replicate = |peer| (0, Event::Replicate { peer, length: 3 });
        let rollback = Event::RollBack {
            length: 2,
            disk_state: DiskState::Unconfirmed,
        };
        let propose = (0, Event::Propose { stage: 1 });
        (scenario.prefix).extend([propose, replicate(1), (1, rollback)]);
        assert_properties_hold(Scenario {
            has_atomic_polls: false,
            candidate_node: Some(3),
            unpolled_nodes: vec![4],
            ..scenario
        });
    }
}
