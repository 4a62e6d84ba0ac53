//! The bounds of one model check.

use std::collections::BTreeSet;

use raftvec_rejoin::{Membership, NodeId, RejoinConfig};

use super::state::Action;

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
}

#[derive(Clone, Debug)]
pub struct Scenario {
    /// The configurations through which leaders move the group, in order.
    pub stages: Vec<Membership<()>>,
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
    pub has_snapshots: bool,
    pub has_delayed_append: bool,
    pub weakening: Option<Weakening>,
}

pub fn create_stage(voter_sets: &[&[NodeId]], learners: &[NodeId]) -> Membership<()> {
    Membership {
        log_id: (),
        voter_sets: voter_sets
            .iter()
            .map(|voters| voters.iter().copied().collect())
            .collect(),
        learners: learners.iter().copied().collect(),
    }
}

impl Scenario {
    pub fn is_weakened(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    pub fn count_nodes(&self) -> usize {
        let voters = self
            .stages
            .iter()
            .flat_map(|stage| stage.voter_sets.iter().flatten());
        voters.collect::<BTreeSet<_>>().len()
    }

    pub fn is_voter(&self, stage: u8, node_index: usize) -> bool {
        let voter_sets = &self.stages[usize::from(stage)].voter_sets;
        voter_sets
            .iter()
            .any(|voters| voters.contains(&(node_index as NodeId)))
    }

    pub fn is_member(&self, stage: u8, node_index: usize) -> bool {
        self.is_voter(stage, node_index)
            || self.stages[usize::from(stage)]
                .learners
                .contains(&(node_index as NodeId))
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
        RejoinConfig {
            node_id: node_index as NodeId,
            known_voters: self.stages[usize::from(placement_stage)].voter_sets[0].clone(),
            may_initialize: self.is_bootstrap,
        }
    }
}
