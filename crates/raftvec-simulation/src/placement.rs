//! The catalog's part in a run: which nodes host the group.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use raftvec_replication::NodeId;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

pub(crate) type SharedPlacement = Arc<Mutex<Placement>>;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Placement {
    pub voters: BTreeSet<NodeId>,
    /// Differs from `voters` while a change is in progress.
    pub target_voters: BTreeSet<NodeId>,
    /// Clients send no requests while the group is being created.
    pub is_being_created: bool,
    min_voter_count: usize,
}

impl Placement {
    pub fn new(voter_count: usize) -> Self {
        let voters: BTreeSet<_> = (1..=voter_count as NodeId).collect();
        Self {
            target_voters: voters.clone(),
            voters,
            is_being_created: true,
            min_voter_count: voter_count,
        }
    }

    pub fn has_replica(&self, node_id: NodeId) -> bool {
        self.voters.contains(&node_id) || self.target_voters.contains(&node_id)
    }

    pub fn is_stable(&self) -> bool {
        !self.is_being_created && self.voters == self.target_voters
    }

    /// Starts to add, remove or replace a voter, unless a change is in progress.
    pub fn start_change(&mut self, node_count: usize, rng: &mut StdRng) {
        if !self.is_stable() {
            return;
        }
        if self.voters.len() == self.min_voter_count || rng.random() {
            let spare_nodes =
                (1..=node_count as NodeId).filter(|node_id| !self.voters.contains(node_id));
            self.target_voters.extend(spare_nodes.choose(rng));
        }
        if self.target_voters.len() > self.min_voter_count
            && rng.random_ratio(3, 4)
            && let Some(node_id) = self.voters.iter().choose(rng)
        {
            self.target_voters.remove(node_id);
        }
    }
}
