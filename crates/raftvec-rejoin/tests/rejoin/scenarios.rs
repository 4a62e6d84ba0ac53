//! The bounded scenarios that the model checks explore.

use crate::model::{Event, Scenario, create_stage};

pub fn create_static_scenario() -> Scenario {
    Scenario {
        stages: vec![create_stage(&[&[0, 1, 2]], &[])],
        may_skip_members: true,
        is_bootstrap: false,
        initial_leader: Some(2),
        prefix: Vec::new(),
        has_readmission: false,
        candidate_node: None,
        max_term: 2,
        max_proposals: 1,
        max_rollbacks: 1,
        max_reboots: 0,
        rollback_node: None,
        reboot_node: None,
        lost_nodes: Vec::new(),
        unpolled_nodes: Vec::new(),
        has_atomic_polls: false,
        has_revocation: false,
        has_repair: false,
        has_snapshots: false,
        has_delayed_append: false,
        has_statement: false,
        has_machine_return: false,
        has_placement_read: false,
        has_concurrent_disk_loss: false,
        max_overrides: 0,
        weakening: None,
    }
}

pub fn create_reboot_scenario() -> Scenario {
    Scenario {
        max_reboots: 1,
        rollback_node: Some(0),
        reboot_node: Some(2),
        ..create_static_scenario()
    }
}

pub fn create_snapshot_scenario() -> Scenario {
    Scenario {
        has_snapshots: true,
        rollback_node: Some(0),
        ..create_static_scenario()
    }
}

pub fn create_bootstrap_scenario() -> Scenario {
    Scenario {
        is_bootstrap: true,
        initial_leader: None,
        max_term: 1,
        rollback_node: Some(0),
        max_proposals: 0,
        ..create_static_scenario()
    }
}

/// Learner 3 replaces voter 2.
pub fn create_replacement_scenario() -> Scenario {
    let stages = vec![
        create_stage(&[&[0, 1, 2]], &[3]),
        create_stage(&[&[0, 1, 2], &[0, 1, 3]], &[]),
        create_stage(&[&[0, 1, 3]], &[]),
    ];
    Scenario {
        stages,
        initial_leader: Some(0),
        rollback_node: Some(0),
        ..create_static_scenario()
    }
}

/// A single voter adds an empty node as a learner and promotes it.
pub fn create_growth_scenario() -> Scenario {
    let stages = vec![
        create_stage(&[&[0]], &[]),
        create_stage(&[&[0]], &[1]),
        create_stage(&[&[0], &[0, 1]], &[]),
        create_stage(&[&[0, 1]], &[]),
    ];
    Scenario {
        stages,
        initial_leader: Some(0),
        max_proposals: 4,
        max_rollbacks: 0,
        max_reboots: 2,
        ..create_static_scenario()
    }
}

/// Two voters promote a learner.
pub fn create_addition_scenario() -> Scenario {
    let stages = vec![
        create_stage(&[&[0, 1]], &[2]),
        create_stage(&[&[0, 1], &[0, 1, 2]], &[]),
        create_stage(&[&[0, 1, 2]], &[]),
    ];
    Scenario {
        stages,
        initial_leader: Some(0),
        rollback_node: Some(0),
        max_proposals: 2,
        ..create_static_scenario()
    }
}

/// Node 3 has replaced all three voters. Node 2 has missed that, and may still campaign while the
/// others return with empty replicas or an old disk.
pub fn create_readmission_scenario() -> Scenario {
    let stages = vec![
        create_stage(&[&[0, 1, 2]], &[]),
        create_stage(&[&[0, 1, 2]], &[3]),
        create_stage(&[&[0, 1, 2], &[3]], &[]),
        create_stage(&[&[3]], &[]),
    ];
    let prefix = [
        [0, 1, 0, 1].map(|peer| (3, Event::Poll { peer })).to_vec(),
        list_stage_actions(0, 1, &[1, 3]),
        list_stage_actions(0, 2, &[1, 3]),
        vec![(3, Event::Campaign)],
        [0, 1].map(|peer| (3, Event::RequestVote { peer })).to_vec(),
        list_stage_actions(3, 3, &[]),
    ];
    Scenario {
        stages,
        prefix: prefix.concat(),
        has_readmission: true,
        candidate_node: Some(2),
        max_term: 3,
        ..create_replacement_scenario()
    }
}

/// Returns the actions by which `leader` proposes `stage` and replicates it to `peers`.
pub fn list_stage_actions(leader: usize, stage: u8, peers: &[usize]) -> Vec<(usize, Event)> {
    let length = usize::from(stage) + 1;
    let events = [Event::Propose { stage }, Event::SyncLog]
        .into_iter()
        .chain(peers.iter().map(|&peer| Event::Replicate { peer, length }));
    events.map(|event| (leader, event)).collect()
}
