//! The metadata of a group, which is stored whole in every batch that changes the group.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Identifies one replica of one Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupIdentity {
    /// The cluster's random id.
    pub cluster_id: u128,
    /// The node that hosts the replica.
    pub node_id: u64,
    /// The group, unique within the cluster.
    pub group_id: u64,
}

/// What the disk says about its own confirmation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Confirmation {
    Absent,
    /// Valid only together with a marker that holds the same token. Each confirmation draws a new
    /// token, so counters from different histories of a disk are never compared.
    Token(u64),
    /// Acknowledged data is known to be lost.
    Revoked,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupRecord {
    pub identity: GroupIdentity,
    pub confirmation: Confirmation,
    /// The number of batches that have changed this group.
    pub batch_count: u64,
    /// The entries that exist. The backend may hold more: raft-engine cannot remove a suffix
    /// except by overwriting it.
    pub index_range: Range<u64>,
    /// The total size of the entries in `index_range`.
    pub byte_count: u64,
    pub values: BTreeMap<String, Bytes>,
}

impl GroupRecord {
    pub fn new(identity: GroupIdentity) -> Self {
        Self {
            identity,
            confirmation: Confirmation::Absent,
            batch_count: 0,
            index_range: 0..0,
            byte_count: 0,
            values: BTreeMap::new(),
        }
    }
}
