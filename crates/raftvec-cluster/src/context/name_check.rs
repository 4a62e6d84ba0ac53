//! The progress of a restarted node's check that no running machine has replaced it.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_replication::NodeId;
use tokio::time::Instant;

use super::StoredNode;
use crate::protocol::MAX_ADDRESSES_PER_LIST;

/// A replaced machine takes its name back after its replacement has answered no probe for this long.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct NameCheck {
    pub first_contact_at: OnceLock<Instant>,
    pub is_complete: AtomicBool,
    /// Peers that may know of a replacement, and have not compared their copies with this node's.
    pub unchecked_peer_ids: Mutex<BTreeSet<NodeId>>,
    /// The address in this node's record at its start, or that of a replacement that timed out.
    pub former_address: Mutex<String>,
    /// The replacement's address, and the time of the first probe that it missed.
    first_missed_probe: Mutex<Option<(String, Instant)>>,
}

impl NameCheck {
    pub fn record_own_address(&self, node: &StoredNode) {
        if let Some(record) = node.state.nodes.get(&node.node_id) {
            self.former_address.lock().clone_from(&record.peer_address);
        }
    }

    /// Keeps the replicas from each peer until it has been in contact. It covers only as many peers
    /// as every probe round can include, the catalog's nodes first.
    pub fn require_peer_contact(&self, node: &StoredNode) {
        let mut peer_ids = self.unchecked_peer_ids.lock();
        for peer_id in node.state.list_peers(node.node_id) {
            if peer_ids.len() < MAX_ADDRESSES_PER_LIST {
                peer_ids.insert(peer_id);
            }
        }
    }

    /// Records that the copy of the catalog on `node_id` is not newer than this node's.
    pub fn record_contact(&self, node_id: NodeId) {
        self.first_contact_at.get_or_init(Instant::now);
        self.unchecked_peer_ids.lock().remove(&node_id);
    }

    pub fn mark_complete(&self) {
        self.is_complete.store(true, Ordering::Relaxed);
    }

    pub fn record_missed_probe(&self, replacement_address: String) {
        let mut first_missed_probe = self.first_missed_probe.lock();
        match &*first_missed_probe {
            Some((address, missed_at)) if *address == replacement_address => {
                if missed_at.elapsed() >= REPLACEMENT_TIMEOUT {
                    *self.former_address.lock() = replacement_address;
                }
            }
            _ => {
                tracing::warn!(
                    replacement_address,
                    timeout = ?REPLACEMENT_TIMEOUT,
                    "another machine has taken this node's name; waiting for its response"
                );
                *first_missed_probe = Some((replacement_address, Instant::now()));
            }
        }
    }
}
