//! The bounds of one model check.

use std::collections::BTreeSet;

use raftvec_rejoin::{Demotion, Membership, NodeId, RejoinConfig};

use super::actions::Action;

/// A deviation from the rule, applied to the inputs or outputs of the real code.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weakening {
    TrustOldDisk,
    SkipOneMember,
    ReportSyncedPosition,
    PollOneRound,
    WriteMarkerBeforeFloor,
    KeepFirstFloor,
    ReportInitialMembership,
    OmitLearners,
    LeaderRemovesItself,
    InitializeWithoutPoll,
    OmitSnapshotPosition,
    OmitAdmittingVoters,
    /// A poll takes the epoch in its own log for the catalog's.
    SkipEpochRead,
    /// One read of the epoch serves all later rounds.
    ReuseEpochRead,
    CountDemotedVoter,
    /// A demoted voter that has obtained the log campaigns.
    DemotedVoterCampaigns,
    /// A disk counts as current before its replica has applied an entry proposed after its start.
    OmitBarrierEntry,
    OmitStoredFloor,
    /// Every poll of a catch-up has the override anew.
    RepeatOverride,
    OmitIncarnations,
    /// A leader's entries come without the incarnations of the other members.
    OmitRelayedIncarnations,
    /// A poll skips the demoted voter without recording its incarnation in the catalog.
    OmitCatalogIncarnations,
    /// An acknowledgement comes without the follower's incarnation.
    OmitResponseHeader,
    /// A single voter does not verify its placement.
    TrustOldPlacement,
    /// An empty disk without a marker does not count as a data loss.
    TrustEmptyDisk,
    OmitLostLogFlag,
    /// The override keeps the term that its poll found.
    OmitOverrideEpoch,
    /// The override does not compare the log's voters with those of the placement.
    OmitOverridePlacement,
    /// The configuration that replaces obsolete voters has a term of the new override epoch.
    ReplaceVotersInNewEpoch,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    /// The configurations through which leaders move the group, in order.
    pub stages: Vec<Membership<()>>,
    /// False is the rule of cluster version 1.
    pub may_skip_members: bool,
    /// Whether every disk starts empty. `may_initialize` then stays set forever, as it does on a
    /// node with a stale placement.
    pub is_bootstrap: bool,
    /// A node that starts as the leader of term 1.
    pub initial_leader: Option<usize>,
    /// Actions that lead to the initial state.
    pub prefix: Vec<Action>,
    /// Whether a removed node may delete its replica and create an empty one.
    pub has_readmission: bool,
    /// Restricts later campaigns to one node.
    pub candidate_node: Option<usize>,
    pub max_term: u8,
    /// The number of proposals, configuration changes included.
    pub max_proposals: u8,
    pub max_rollbacks: u8,
    pub max_reboots: u8,
    /// Restricts rollbacks to one node.
    pub rollback_node: Option<usize>,
    /// Restricts reboots to one node.
    pub reboot_node: Option<usize>,
    /// Nodes that stop for good after the prefix.
    pub lost_nodes: Vec<usize>,
    /// Nodes that no poll reaches, except in the check of electability.
    pub unpolled_nodes: Vec<usize>,
    /// Whether both rounds of a poll are one step, which shrinks the search. Any one node may fail
    /// to reply.
    pub has_atomic_polls: bool,
    /// Whether the catalog may revoke a demotion.
    pub has_revocation: bool,
    /// Whether a replica may download a peer's snapshot without a leader's request, as in a repair.
    pub has_repair: bool,
    pub has_snapshots: bool,
    pub has_delayed_append: bool,
    /// Whether an operator's statement may cover a disk whose Raft has started since its last rollback.
    pub has_statement: bool,
    /// Whether a rollback is another machine, after which the first may return with its marker.
    pub has_machine_return: bool,
    /// Whether the catalog lists the voters of the last stage, which a node may read at any time.
    pub has_placement_read: bool,
    /// Whether each rollback empties a disk, and any number of disks may be damaged at once.
    pub has_concurrent_disk_loss: bool,
    /// How often a replica gets the override. The placement then has the voters of the last stage,
    /// and any other node that is lost has deleted its replica.
    pub max_overrides: u8,
    pub weakening: Option<Weakening>,
}

pub fn create_stage(voter_sets: &[&[NodeId]], learners: &[NodeId]) -> Membership<()> {
    Membership {
        voter_sets: voter_sets
            .iter()
            .map(|voters| voters.iter().copied().collect())
            .collect(),
        learners: learners.iter().copied().collect(),
        ..Membership::default()
    }
}

pub fn create_demotion_stage(
    stage: Membership<()>,
    node_id: NodeId,
    is_ending: bool,
) -> Membership<()> {
    Membership {
        demotion: Some(Demotion {
            node_id,
            epoch: 0,
            is_ending,
        }),
        ..stage
    }
}

impl Scenario {
    pub fn is_weakened(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    pub fn has_incarnations(&self) -> bool {
        self.has_machine_return && !self.is_weakened(Weakening::OmitIncarnations)
    }

    pub fn count_nodes(&self) -> usize {
        let node_ids = self.stages.iter().flat_map(Membership::list_nodes);
        node_ids.collect::<BTreeSet<_>>().len()
    }

    pub fn is_voter(&self, stage: u8, node_index: usize) -> bool {
        let voter_sets = &self.stages[usize::from(stage)].voter_sets;
        voter_sets
            .iter()
            .any(|voters| voters.contains(&(node_index as NodeId)))
    }

    pub fn is_member(&self, stage: u8, node_index: usize) -> bool {
        let (membership, node_id) = (&self.stages[usize::from(stage)], node_index as NodeId);
        membership.has_voter(node_id)
            || membership.learners.contains(&node_id)
            || membership.read_replicas.contains(&node_id)
    }

    /// Returns whether `source`, whose effective configuration is `stage`, sends Raft's requests
    /// to `target`.
    pub fn may_count(&self, stage: u8, source: usize, target: usize, epoch: u8) -> bool {
        let membership = &self.stages[usize::from(stage)];
        let source = if self.is_weakened(Weakening::DemotedVoterCampaigns) {
            target
        } else {
            source
        };
        self.is_weakened(Weakening::CountDemotedVoter)
            || membership.may_count(source as NodeId, target as NodeId, epoch.into())
    }

    /// A leader demotes only another voter, and ends a demotion only when that voter answers.
    pub fn may_change_demotion(&self, next_stage: u8, leader: usize) -> bool {
        let demotion = self.stages[usize::from(next_stage)].demotion;
        demotion.is_none_or(|demotion| {
            let node_index = demotion.node_id as usize;
            if demotion.is_ending {
                !self.lost_nodes.contains(&node_index)
            } else {
                node_index != leader
            }
        })
    }

    pub fn needs_barrier_entry(&self) -> bool {
        !self.is_weakened(Weakening::OmitBarrierEntry)
            && self
                .stages
                .iter()
                .any(Membership::may_poll_skip_counted_voter)
    }

    pub fn is_quorum(&self, stage: u8, predicate: impl Fn(usize) -> bool) -> bool {
        self.stages[usize::from(stage)]
            .voter_sets
            .iter()
            .all(|voters| {
                2 * voters
                    .iter()
                    .filter(|&&node_id| predicate(node_id as usize))
                    .count()
                    > voters.len()
            })
    }

    /// A replica keeps the placement of its creation, and must discover later configurations.
    pub fn create_rejoin_config(&self, node_index: usize, placement_stage: u8) -> RejoinConfig {
        let placement_stage = match self.max_overrides {
            0 => placement_stage,
            _ => self.stages.len() as u8 - 1,
        };
        let known_voters = self.stages[usize::from(placement_stage)].voter_sets[0].clone();
        let has_override_voters =
            self.max_overrides > 0 && !self.is_weakened(Weakening::OmitOverridePlacement);
        RejoinConfig {
            node_id: node_index as NodeId,
            override_voters: known_voters
                .iter()
                .copied()
                .filter(|_| has_override_voters)
                .collect(),
            known_voters,
            may_initialize: self.is_bootstrap,
            is_being_created: self.is_weakened(Weakening::TrustEmptyDisk),
            may_skip_members: self.may_skip_members,
            is_single_voter_unverified: self.has_placement_read
                && self.is_quorum(placement_stage, |index| index == node_index)
                && !self.is_weakened(Weakening::TrustOldPlacement),
            ..RejoinConfig::default()
        }
    }
}
