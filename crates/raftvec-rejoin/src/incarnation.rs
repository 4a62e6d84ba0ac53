//! Detects a replica whose marker is valid although another disk or host has taken its place since.
//!
//! Each rejoin starts a new *incarnation* of the replica, with a greater number. The first polling
//! round learns the greatest number that the peers know, and the second tells them the new one.

use std::collections::BTreeMap;

use raftvec_mutation::{Mutation, is_enabled};
use serde::{Deserialize, Serialize};

use crate::NodeId;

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
    /// The receiver did not know the sender's incarnation.
    pub is_sender_new: bool,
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

    /// Records the header of a message from `peer`. A replaced receiver gets a new incarnation, and
    /// must rejoin before it sends or answers another request of Raft.
    pub fn merge_header(&mut self, peer: NodeId, header: IncarnationHeader) -> IncarnationCheck {
        if is_enabled(Mutation::OmitIncarnationCheck) {
            return IncarnationCheck::default();
        }
        let known_sender = self.get_peer(peer);
        let check = IncarnationCheck {
            is_sender_new: header.sender > known_sender,
            is_sender_replaced: header.sender < known_sender,
            is_receiver_replaced: header.receiver > self.own,
        };
        if check.is_sender_new {
            self.peers.insert(peer, header.sender);
        }
        if check.is_receiver_replaced {
            self.own = header.receiver + 1;
        }
        check
    }
}
