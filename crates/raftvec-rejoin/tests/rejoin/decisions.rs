//! The decisions that the model does not cover: dead nodes, multiple damaged disks and the override.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_rejoin::DiskState::{Confirmed, DataLost, Unconfirmed};
use raftvec_rejoin::{
    DiskState, Membership, NodeId, Rejoin, RejoinConfig, ReplicaReport, Step, WaitReason,
};

const VOTERS: &[NodeId] = &[1, 2, 3];
const TERM: u64 = 4;
const START: Step = Step::Start {
    term: TERM,
    should_initialize: false,
};

fn create_report(
    voters: &[NodeId],
    disk_state: DiskState,
    last_log_id: Option<u64>,
) -> ReplicaReport<u64> {
    let membership = last_log_id.map(|_| Membership {
        log_id: 0,
        voter_sets: vec![voters.iter().copied().collect()],
        ..Membership::default()
    });
    ReplicaReport {
        disk_state,
        term: last_log_id.map_or(0, |_| TERM),
        last_log_id,
        committed_membership: membership.clone(),
        effective_membership: membership,
        admitting_voters: BTreeSet::new(),
    }
}

/// Node 1 in a group with the given voters.
struct TestReplica {
    voters: &'static [NodeId],
    local: ReplicaReport<u64>,
    rejoin: Rejoin<u64>,
}

impl TestReplica {
    fn new(voters: &'static [NodeId], disk_state: DiskState, last_log_id: Option<u64>) -> Self {
        let local = create_report(voters, disk_state, last_log_id);
        Self {
            voters,
            rejoin: Rejoin::new(create_config(voters, false), &local),
            local,
        }
    }

    fn poll_twice(&mut self, peers: &[(NodeId, DiskState, Option<u64>)]) -> Step {
        let replies: BTreeMap<_, _> = peers
            .iter()
            .map(|&(node_id, disk_state, log_id)| {
                (node_id, create_report(self.voters, disk_state, log_id))
            })
            .collect();
        match self.rejoin.finish_round(&self.local, replies.clone()) {
            Step::PollAgain | Step::Wait => self.rejoin.finish_round(&self.local, replies),
            start => start,
        }
    }
}

fn create_config(voters: &[NodeId], may_initialize: bool) -> RejoinConfig {
    RejoinConfig {
        node_id: 1,
        known_voters: voters.iter().copied().collect(),
        may_initialize,
        may_skip_members: true,
        ..RejoinConfig::default()
    }
}

#[test]
fn confirmed_disk_needs_no_poll() {
    assert!(
        TestReplica::new(VOTERS, Confirmed, Some(5))
            .rejoin
            .is_confirmed()
    );
}

#[test]
fn rebooted_replica_waits_for_a_dead_voter_until_forced() {
    let mut replica = TestReplica::new(VOTERS, Unconfirmed, Some(5));
    let peers = [(2, Confirmed, Some(9))];
    assert_eq!(replica.poll_twice(&peers), Step::Wait);
    assert_eq!(
        replica.rejoin.get_wait_reason(),
        Some(WaitReason::Replies([3].into()))
    );
    assert!(!replica.rejoin.may_vote(Some(&9)));

    replica.rejoin.force();
    assert_eq!(replica.poll_twice(&peers), START);
    assert_eq!(replica.rejoin.get_wait_reason(), Some(WaitReason::Floor(9)));
    assert!(replica.rejoin.may_vote(Some(&9)));
    assert!(!replica.rejoin.may_vote(Some(&8)));
}

#[test]
fn floor_does_not_rise_with_new_writes() {
    let mut replica = TestReplica::new(VOTERS, Unconfirmed, Some(5));
    replica.poll_twice(&[(2, Confirmed, Some(9)), (3, Confirmed, Some(7))]);
    replica.poll_twice(&[(2, Confirmed, Some(90)), (3, Confirmed, Some(70))]);
    assert!(!replica.rejoin.is_floor_reached(Some(&8)));
    assert!(replica.rejoin.is_floor_reached(Some(&9)));
}

#[test]
fn replica_that_lost_data_abstains_until_forced() {
    let mut replica = TestReplica::new(VOTERS, DataLost, None);
    let peers = [(2, Confirmed, Some(9)), (3, Confirmed, Some(9))];
    assert_eq!(replica.poll_twice(&peers), START);
    assert!(!replica.rejoin.may_vote(Some(&9)));
    replica.rejoin.force();
    replica.poll_twice(&peers[..1]);
    assert!(replica.rejoin.may_vote(Some(&9)));
}

#[test]
fn replica_that_lost_data_votes_at_the_floor_during_a_membership_change() {
    let mut replica = TestReplica::new(VOTERS, DataLost, Some(5));
    replica.local.effective_membership = Some(Membership {
        log_id: 5,
        voter_sets: vec![[1, 2, 3].into(), [1, 2, 4].into()],
        ..Membership::default()
    });
    assert_eq!(
        replica.poll_twice(&[2, 3, 4].map(|node_id| (node_id, Confirmed, Some(9)))),
        START
    );
    assert!(replica.rejoin.may_vote(Some(&9)));
    assert!(!replica.rejoin.may_vote(Some(&8)));
}

#[test]
fn majority_that_lost_data_needs_the_override() {
    let mut replica = TestReplica::new(VOTERS, DataLost, Some(5));
    let peers = [(2, DataLost, Some(5)), (3, Confirmed, Some(5))];
    assert_eq!(replica.poll_twice(&peers), Step::Wait);
    assert_eq!(
        replica.rejoin.get_wait_reason(),
        Some(WaitReason::MajorityLostData([1, 2].into()))
    );
    replica.rejoin.force();
    assert_eq!(replica.poll_twice(&peers), START);
}

#[test]
fn majority_of_empty_disks_without_markers_needs_the_override() {
    let mut replica = TestReplica::new(VOTERS, Unconfirmed, None);
    let peers = [(2, Unconfirmed, None), (3, Confirmed, Some(5))];
    assert_eq!(replica.poll_twice(&peers), Step::Wait);
    assert_eq!(
        replica.rejoin.get_wait_reason(),
        Some(WaitReason::MajorityLostData([1, 2].into()))
    );
    replica.rejoin.force();
    assert_eq!(replica.poll_twice(&peers), START);
}

#[test]
fn empty_majority_joins_a_group_that_is_being_restored() {
    let mut replica = TestReplica::new(VOTERS, Unconfirmed, None);
    replica.rejoin.set_config(RejoinConfig {
        is_being_created: true,
        ..create_config(VOTERS, false)
    });
    let peers = [(2, Unconfirmed, None), (3, Confirmed, Some(5))];
    assert_eq!(replica.poll_twice(&peers), START);
}

#[test]
fn poll_of_six_voters_needs_three_disks_that_lost_no_data() {
    for (disk_state, log_id) in [(Unconfirmed, None), (DataLost, Some(5))] {
        let mut replica = TestReplica::new(&[1, 2, 3, 4, 5, 6], disk_state, log_id);
        let peers = [
            (2, disk_state, log_id),
            (3, Confirmed, Some(5)),
            (4, Confirmed, Some(5)),
            (5, Confirmed, Some(9)),
        ];
        assert_eq!(replica.poll_twice(&peers[..3]), Step::Wait);
        assert_eq!(replica.poll_twice(&peers), START);
    }
}

#[test]
fn override_keeps_its_floor_if_a_responder_returns_empty() {
    let mut replica = TestReplica::new(VOTERS, DataLost, None);
    replica.rejoin.force();
    let stale_peer = (2, Confirmed, Some(5));
    replica.poll_twice(&[stale_peer, (3, Confirmed, Some(9))]);
    replica.poll_twice(&[stale_peer, (3, Unconfirmed, None)]);
    assert_eq!(replica.rejoin.get_floor(), Some(9));
}

#[test]
fn single_voter_resumes_after_a_reboot_but_not_after_data_loss() {
    assert_eq!(
        TestReplica::new(&[1], Unconfirmed, Some(5)).poll_twice(&[]),
        START
    );
    assert_eq!(
        TestReplica::new(&[1], DataLost, Some(5)).poll_twice(&[]),
        Step::Wait
    );
    assert_eq!(
        TestReplica::new(&[1], Unconfirmed, None).poll_twice(&[]),
        Step::Wait
    );
}

#[test]
fn former_single_voter_waits_for_the_voters_of_its_placement() {
    let mut replica = TestReplica::new(&[1], Unconfirmed, Some(5));
    replica.rejoin.set_config(create_config(VOTERS, false));
    assert_eq!(replica.poll_twice(&[]), Step::Wait);
}

#[test]
fn new_learner_needs_only_a_confirmed_majority() {
    let mut replica = TestReplica::new(&[2, 3, 4], Unconfirmed, None);
    assert_eq!(
        replica.poll_twice(&[(2, Confirmed, Some(9)), (3, Unconfirmed, Some(9))]),
        Step::Wait
    );
    assert_eq!(
        replica.poll_twice(&[(2, Confirmed, Some(9)), (3, Confirmed, Some(9))]),
        START
    );
}

#[test]
fn empty_group_is_initialized_only_on_command_and_with_every_reply() {
    let mut replica = TestReplica::new(VOTERS, Unconfirmed, None);
    let peers = [(2, Unconfirmed, None), (3, Unconfirmed, None)];
    assert_eq!(replica.poll_twice(&peers), Step::Wait);
    assert_eq!(
        replica.rejoin.get_wait_reason(),
        Some(WaitReason::NoHistory)
    );
    replica.rejoin.set_config(create_config(VOTERS, true));
    assert_eq!(replica.poll_twice(&peers[..1]), Step::Wait);
    assert_eq!(
        replica.poll_twice(&peers),
        Step::Start {
            term: 0,
            should_initialize: true
        }
    );
}

#[test]
fn override_does_not_initialize_beside_an_unreachable_voter() {
    let mut replica = TestReplica::new(VOTERS, DataLost, None);
    replica.rejoin.force();
    assert_eq!(replica.poll_twice(&[(2, DataLost, None)]), Step::Wait);
}

#[test]
fn even_set_needs_every_reply_before_cluster_version_2() {
    let voters = &[1, 2, 3, 4];
    let peers = [2, 3].map(|node_id| (node_id, Unconfirmed, Some(5)));
    let mut replica = TestReplica::new(voters, Unconfirmed, Some(5));
    replica.rejoin.set_config(RejoinConfig {
        may_skip_members: false,
        ..create_config(voters, false)
    });
    assert_eq!(replica.poll_twice(&peers), Step::Wait);
    replica.rejoin.set_config(create_config(voters, false));
    assert_eq!(replica.poll_twice(&peers[..1]), Step::Wait);
    assert_eq!(replica.poll_twice(&peers), START);
}

#[test]
fn operator_statement_covers_only_a_majority_of_disks_that_have_a_log_and_no_known_loss() {
    let poll_with_statement = |(disk_state, log_id), peers: &[_]| {
        let mut replica = TestReplica::new(VOTERS, disk_state, log_id);
        replica.rejoin.set_config(RejoinConfig {
            are_disks_confirmed_not_restored: true,
            ..create_config(VOTERS, false)
        });
        replica.poll_twice(peers)
    };
    let intact = (Unconfirmed, Some(5));
    let intact_peer = [(2, Unconfirmed, Some(9))];
    assert_eq!(poll_with_statement(intact, &intact_peer), START);
    assert_eq!(poll_with_statement(intact, &[]), Step::Wait);
    for damaged in [(DataLost, Some(5)), (Unconfirmed, None)] {
        assert_eq!(poll_with_statement(damaged, &intact_peer), Step::Wait);
        let damaged_peer = [(2, damaged.0, damaged.1)];
        assert_eq!(poll_with_statement(intact, &damaged_peer), Step::Wait);
    }
}
