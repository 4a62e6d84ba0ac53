//! A restarted node checks that no running machine has replaced it before its replicas contact a peer.
//!
//! Its own copy of the catalog cannot show that. A poll from its replicas would start an incarnation,
//! and so revoke the replacement's intact disk.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use raftvec_api::Result;
use raftvec_replication::{AddressResolver, NodeId};
use tokio::time::Instant;

use crate::catalog::NodeRecord;
use crate::context::{Freshness, NodeContext};

/// How long the replicas wait for the rest of a probe round after its first response. That response
/// may be from another replaced machine, and the last may never arrive.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct NameCheck {
    first_contact_at: OnceLock<Instant>,
    is_complete: AtomicBool,
}

impl NameCheck {
    /// Records that another member's copy of the catalog is not newer than this node's.
    pub(super) fn record_contact(&self) {
        self.first_contact_at.get_or_init(Instant::now);
    }

    pub(super) fn mark_complete(&self) {
        self.is_complete.store(true, Ordering::Relaxed);
    }
}

impl NodeContext {
    /// The catalog leader checks the name at the registration.
    fn is_name_checked(&self) -> bool {
        self.name_check.is_complete.load(Ordering::Relaxed)
            || self.get_freshness() == Freshness::ConfirmedByLeader
    }

    /// Returns this node's record if it has another address, at which a replacement may be running.
    pub(super) fn find_unchecked_replacement(&self) -> Option<NodeRecord> {
        let state = self.get_state().ok()?;
        let node = state.nodes.get(self.node_id.get()?)?;
        (node.peer_address != self.config.peer_address && !self.is_name_checked())
            .then(|| node.clone())
    }

    /// Completes the check after a probe round, unless no member has been in contact.
    pub(super) async fn check_own_name(&self) -> Result<()> {
        if self.name_check.first_contact_at.get().is_some() {
            if let Some(node) = self.find_unchecked_replacement() {
                self.check_name_is_unused(&node, self.process_id).await?;
            }
            self.name_check.mark_complete();
        }
        Ok(())
    }

    fn may_replicas_contact_peers(&self) -> bool {
        let first_contact_at = self.name_check.first_contact_at.get();
        self.is_name_checked()
            || (first_contact_at.is_some_and(|time| time.elapsed() >= RESPONSE_GRACE_PERIOD)
                && self.find_unchecked_replacement().is_none())
    }
}

/// Gives the replicas no peer's address until they may contact it.
pub(crate) struct ReplicaAddressResolver(pub Arc<NodeContext>);

impl AddressResolver for ReplicaAddressResolver {
    fn resolve_address(&self, node_id: NodeId) -> Option<String> {
        let is_allowed =
            self.0.may_replicas_contact_peers() || self.0.node_id.get() == Some(&node_id);
        is_allowed.then(|| self.0.resolve_address(node_id))?
    }

    fn get_node_name(&self, node_id: NodeId) -> String {
        self.0.get_node_name(node_id)
    }
}
