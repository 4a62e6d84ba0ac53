//! The catalog's part in a run: which nodes host the group.

use std::collections::{BTreeMap, BTreeSet};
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
    pub read_replicas: BTreeSet<NodeId>,
    pub target_read_replicas: BTreeSet<NodeId>,
    pub demotion_epoch: u64,
    pub incarnations: BTreeMap<NodeId, u64>,
    pub is_catalog_down: bool,
    /// In a node's copy, whether the catalog has confirmed a copy since the process started.
    pub is_verified: bool,
    /// Clients send no requests while the group is being created.
    pub is_being_created: bool,
    /// The first voters that have never served. The real catalog activates a collection only once
    /// there are none, but simulated clients start earlier.
    pub unstarted_voters: BTreeSet<NodeId>,
    min_voter_count: usize,
}

impl Placement {
    pub fn new(voter_count: usize) -> Self {
        let voters: BTreeSet<_> = (1..=voter_count as NodeId).collect();
        Self {
            target_voters: voters.clone(),
            unstarted_voters: voters.clone(),
            voters,
            read_replicas: BTreeSet::new(),
            target_read_replicas: BTreeSet::new(),
            demotion_epoch: 0,
            incarnations: BTreeMap::new(),
            is_catalog_down: false,
            is_verified: false,
            is_being_created: true,
            min_voter_count: voter_count,
        }
    }

    pub fn has_replica(&self, node_id: NodeId) -> bool {
        [
            &self.voters,
            &self.target_voters,
            &self.read_replicas,
            &self.target_read_replicas,
        ]
        .iter()
        .any(|node_ids| node_ids.contains(&node_id))
    }

    pub fn is_stable(&self) -> bool {
        !self.is_being_created
            && self.voters == self.target_voters
            && self.read_replicas == self.target_read_replicas
    }

    /// Starts to add or remove a read replica, also during a change of the voters. One that is a
    /// voter now becomes a read replica when that change removes it.
    pub fn start_read_replica_change(&mut self, node_count: usize, rng: &mut StdRng) {
        let node_ids = (1..=node_count as NodeId).filter(|id| !self.target_voters.contains(id));
        if !self.is_being_created
            && let Some(node_id) = node_ids.choose(rng)
            && !self.target_read_replicas.remove(&node_id)
        {
            self.target_read_replicas.insert(node_id);
        }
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
            self.target_read_replicas = &self.read_replicas - &self.target_voters;
        }
        if self.target_voters.len() > self.min_voter_count
            && rng.random_ratio(3, 4)
            && let Some(node_id) = self.voters.iter().choose(rng)
        {
            self.target_voters.remove(node_id);
        }
    }
}
