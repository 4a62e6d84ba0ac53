//! Detects a replica whose marker is valid although another disk or host has taken its place since.
//!
//! Each rejoin starts a new *incarnation* of the replica, with a greater number. The first polling
//! round learns the greatest number that the peers know, and the second tells them the new one.
//!
//! A leader that the poll has skipped gets the number with the replica's acknowledgements, and a
//! voter that joins later with the leader's entries. A demoted voter gets it from the catalog, with
//! the revocation of its demotion.

use std::collections::BTreeMap;

use raftvec_mutation::{Mutation, is_enabled};
use serde::{Deserialize, Serialize};

use crate::{Membership, NodeId};

/// Bounds the step between two incarnations while the clock is behind the previous one.
const MAX_INCARNATION_STEP: u64 = 1 << 20;

/// The incarnations of both ends of a message, as far as its sender knows them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IncarnationHeader {
    sender: u64,
    receiver: u64,
}

/// What a header proves to its receiver.
#[derive(Clone, Copy, Debug, Default)]
pub struct IncarnationCheck {
    /// The receiver has learned of a peer's later incarnation.
    pub has_new_peer: bool,
    /// The sender has a successor, so Raft must not get its request.
    pub is_sender_replaced: bool,
    /// The receiver had a successor, whose votes and acknowledgements it lacks.
    pub is_receiver_replaced: bool,
}

/// The incarnation of a replica, and the greatest that it has seen of each peer. It is persisted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnations {
    own: u64,
    peers: BTreeMap<NodeId, u64>,
}

impl Incarnations {
    /// Starts a new incarnation. `clock_ns` usually makes it exceed a number that only a peer outside
    /// the poll knows, and separates two starts from the same disk.
    pub fn start_incarnation(&mut self, clock_ns: u64) {
        self.own = clock_ns.max(self.own + 1 + clock_ns % MAX_INCARNATION_STEP);
    }

    /// Returns this replica's incarnation.
    pub fn get_own(&self) -> u64 {
        self.own
    }

    /// Returns the greatest known incarnation of `peer`, or 0.
    pub fn get_peer(&self, peer: NodeId) -> u64 {
        self.peers.get(&peer).copied().unwrap_or(0)
    }

    /// Returns the header of a message to `peer`.
    pub fn create_header(&self, peer: NodeId) -> IncarnationHeader {
        IncarnationHeader {
            sender: self.own,
            receiver: self.get_peer(peer),
        }
    }

    /// Returns what a leader relays with its entries to `receiver`: the incarnations of the other
    /// voters and learners of `membership`.
    pub fn list_relayed<L>(
        &self,
        membership: &Membership<L>,
        receiver: NodeId,
    ) -> Vec<(NodeId, u64)> {
        let is_relayed = |node_id| {
            node_id != receiver
                && (membership.has_voter(node_id) || membership.learners.contains(&node_id))
        };
        let peers = self
            .peers
            .iter()
            .map(|(&node_id, &number)| (node_id, number));
        peers.filter(|&(node_id, _)| is_relayed(node_id)).collect()
    }

    /// Records the header of a message from `peer`. A replaced receiver gets a new incarnation, and
    /// must rejoin before it sends or answers another request of Raft.
    pub fn merge_header(&mut self, peer: NodeId, header: IncarnationHeader) -> IncarnationCheck {
        if is_enabled(Mutation::OmitIncarnationCheck) {
            return IncarnationCheck::default();
        }
        IncarnationCheck {
            is_sender_replaced: header.sender < self.get_peer(peer),
            has_new_peer: self.raise_peer(peer, header.sender),
            is_receiver_replaced: self.exceed_successor(header.receiver),
        }
    }

    /// Like [`Self::merge_header`], for the incarnations that a leader or the catalog relays to the
    /// replica on `own_id`.
    pub fn merge_relayed(&mut self, own_id: NodeId, relayed: &[(NodeId, u64)]) -> IncarnationCheck {
        let mut check = IncarnationCheck::default();
        if is_enabled(Mutation::OmitIncarnationCheck) {
            return check;
        }
        for &(node_id, number) in relayed {
            if node_id == own_id {
                check.is_receiver_replaced |= self.exceed_successor(number);
            } else {
                check.has_new_peer |= self.raise_peer(node_id, number);
            }
        }
        check
    }

    /// Returns whether `number` is greater than the known incarnation of `peer`.
    fn raise_peer(&mut self, peer: NodeId, number: u64) -> bool {
        let is_new = number > self.get_peer(peer);
        if is_new {
            self.peers.insert(peer, number);
        }
        is_new
    }

    /// Returns whether `number` is that of a successor, after which this replica starts another.
    fn exceed_successor(&mut self, number: u64) -> bool {
        let is_replaced = number > self.own;
        if is_replaced {
            self.own = number.saturating_add(1);
        }
        is_replaced
    }
}
