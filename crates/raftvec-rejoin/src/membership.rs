//! A Raft configuration with the roles that the rejoin rule depends on.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A Raft configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Membership<L> {
    /// The id of the log entry that holds this configuration.
    pub log_id: L,
    /// One set of voters, or two in a joint configuration.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// Members that do not vote, and that the next configuration may make voters.
    pub learners: BTreeSet<NodeId>,
    /// Members that do not vote and are never polled. One becomes a voter only after a committed
    /// configuration has made it a learner.
    pub read_replicas: BTreeSet<NodeId>,
    /// The voter that polls may skip.
    pub demotion: Option<Demotion>,
}

/// Keeps one voter from leading, and among three voters excludes it from every quorum. It cannot
/// then hold the only intact copy of a committed entry, so polls need not wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Demotion {
    /// The demoted voter.
    pub node_id: NodeId,
    /// The group's demotion epoch in the catalog. A greater epoch revokes this demotion.
    pub epoch: u64,
    /// The voter is still demoted, but polls need it again. The demotion is removed only after
    /// this has been committed, so that no poll skips a voter that some leader counts.
    pub is_ending: bool,
}

impl<L> Membership<L> {
    /// Returns the same configuration with another log id.
    pub fn with_log_id<M>(&self, log_id: M) -> Membership<M> {
        Membership {
            log_id,
            voter_sets: self.voter_sets.clone(),
            learners: self.learners.clone(),
            read_replicas: self.read_replicas.clone(),
            demotion: self.demotion,
        }
    }

    /// Returns whether `node_id` is in one of the voter sets.
    pub fn has_voter(&self, node_id: NodeId) -> bool {
        self.voter_sets
            .iter()
            .any(|voters| voters.contains(&node_id))
    }

    /// Returns the voters of all voter sets.
    pub fn list_voters(&self) -> BTreeSet<NodeId> {
        self.voter_sets.iter().flatten().copied().collect()
    }

    /// Returns every node that receives the log.
    pub fn list_nodes(&self) -> BTreeSet<NodeId> {
        let read_replicas = self.read_replicas.iter().copied();
        self.iter_polled_members().chain(read_replicas).collect()
    }

    pub(crate) fn iter_polled_members(&self) -> impl Iterator<Item = NodeId> {
        self.voter_sets
            .iter()
            .flatten()
            .chain(&self.learners)
            .copied()
    }

    /// Returns whether `node_ids` include a majority of each voter set.
    pub fn has_quorum(&self, node_ids: &[NodeId]) -> bool {
        let is_included = |node_id: &NodeId| node_ids.contains(node_id);
        self.voter_sets
            .iter()
            .all(|voters| is_majority(voters, is_included))
    }

    /// Returns the demotion unless `known_epoch` revokes it.
    pub fn get_active_demotion(&self, known_epoch: u64) -> Option<Demotion> {
        self.demotion
            .filter(|demotion| demotion.epoch >= known_epoch)
    }

    /// Returns whether a candidate or leader `source` with this effective configuration may ask
    /// `target` for a vote or an acknowledgement. Raft counts every response.
    pub fn may_count(&self, source: NodeId, target: NodeId, known_epoch: u64) -> bool {
        self.get_active_demotion(known_epoch)
            .is_none_or(|demotion| {
                demotion.node_id != source
                    && (demotion.node_id != target || self.may_count_demoted_voter())
            })
    }

    /// Returns whether every quorum has two voters beside the demoted one. A poll that skips the
    /// demoted voter needs both of them, and one of them is intact.
    pub(crate) fn may_count_demoted_voter(&self) -> bool {
        self.voter_sets.iter().all(|voters| voters.len() >= 5)
    }

    /// Returns whether a poll can succeed without a voter that quorums count. That voter may hold
    /// a forgotten vote or acknowledgement, which only a later commit makes harmless.
    pub fn may_poll_skip_counted_voter(&self) -> bool {
        self.voter_sets
            .iter()
            .any(|voters| is_even(voters) && voters.len() > 2)
    }
}

/// Any two majorities of an even set share two voters. One of those has an intact disk, and
/// enforces Raft's rules although the other may have forgotten its promises.
pub(crate) fn is_even(voters: &BTreeSet<NodeId>) -> bool {
    voters.len().is_multiple_of(2)
}

pub(crate) fn is_majority(voters: &BTreeSet<NodeId>, predicate: impl Fn(&NodeId) -> bool) -> bool {
    2 * voters.iter().filter(|node_id| predicate(node_id)).count() > voters.len()
}
