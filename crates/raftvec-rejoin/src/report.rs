//! The state that replicas report to each other in a poll.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Membership;

/// Identifies a node in the cluster.
pub type NodeId = u64;

/// What a replica can prove about its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskState {
    /// The disk holds every vote and entry that the group relies on.
    Confirmed,
    /// The disk may or may not be current, as after a reboot.
    Unconfirmed,
    /// The disk is known to lack data that the replica acknowledged.
    DataLost,
}

/// One replica's reply to a poll.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaReport<L> {
    /// What the replica can prove about its disk.
    pub disk_state: DiskState,
    /// The term of the replica's vote.
    pub term: u64,
    /// The last accepted entry, whether synced or not, or the snapshot's position if that is
    /// greater. A leader can commit an entry that it has not synced, so the synced position is
    /// not sufficient.
    pub last_log_id: Option<L>,
    /// The newest configuration that the replica knows to be committed. It may lag.
    pub committed_membership: Option<Membership<L>>,
    /// The newest configuration at or before `last_log_id`.
    pub effective_membership: Option<Membership<L>>,
    /// For a replica that is being added to the group, the voters according to its placement.
    /// Otherwise empty.
    pub admitting_voters: BTreeSet<NodeId>,
}

impl<L> ReplicaReport<L> {
    /// Returns the reply to a peer's poll, given the stored [`crate::Rejoin::has_lost_log`].
    pub fn into_reply(mut self, has_lost_log: bool) -> Self {
        if has_lost_log {
            self.disk_state = DiskState::DataLost;
        }
        self
    }

    pub(crate) fn is_unconfirmed_and_empty(&self) -> bool {
        self.disk_state == DiskState::Unconfirmed && self.last_log_id.is_none()
    }

    pub(crate) fn iter_memberships(&self) -> impl Iterator<Item = &Membership<L>> {
        self.committed_membership
            .iter()
            .chain(&self.effective_membership)
    }
}
