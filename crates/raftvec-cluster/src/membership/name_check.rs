//! A restarted node checks that no running machine has replaced it before its replicas contact a peer.
//!
//! Its own copy of the catalog cannot show that. A poll from its replicas would start an incarnation,
//! and so revoke the replacement's intact disk.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use raftvec_api::{Error, Result};
use raftvec_replication::{AddressResolver, NodeId};

use crate::catalog::{CatalogState, NodeRecord};
use crate::context::{CatalogVerificationLevel, NodeContext};

/// How long the replicas wait for the rest of a probe round after its first response. That response
/// may be from another replaced machine, and the last may never arrive.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_millis(100);

impl NodeContext {
    fn find_record_with_other_address<'a>(
        &self,
        state: &'a CatalogState,
    ) -> Option<&'a NodeRecord> {
        let node = state.nodes.get(self.node_id.get()?)?;
        (node.peer_address != self.config.peer_address).then_some(node)
    }

    /// Returns whether `state` shows that another machine has registered under this node's name since
    /// the disk's copy was saved, and that machine has not timed out.
    pub fn is_replaced(&self, state: &CatalogState) -> bool {
        self.find_record_with_other_address(state)
            .is_some_and(|node| node.peer_address != *self.name_check.former_address.lock())
    }

    /// The catalog leader checks the name at the registration.
    fn is_name_checked(&self) -> bool {
        self.name_check.is_complete.load(Ordering::Relaxed)
            || self.get_verification_level() == CatalogVerificationLevel::ConfirmedByLeader
    }

    /// Returns this node's record if it has another address, at which a replacement may be running.
    pub(super) fn find_unchecked_replacement(&self) -> Option<NodeRecord> {
        let state = self.get_state().ok()?;
        let node = self.find_record_with_other_address(&state)?;
        (self.is_replaced(&state) || !self.is_name_checked()).then(|| node.clone())
    }

    /// Completes the check after a probe round, unless no member has been in contact.
    pub(super) async fn check_own_name(&self) -> Result<()> {
        if self.name_check.first_contact_at.get().is_some() {
            if let Some(node) = self.find_unchecked_replacement() {
                self.check_name_is_unused(&node, self.process_id).await?;
                self.name_check.record_missed_probe(node.peer_address);
            }
            self.name_check.mark_complete();
        }
        Ok(())
    }

    /// Fails, with a retryable error, unless the leader's copy of the catalog shows no replacement.
    /// The leader itself would give the name away after one missed probe.
    pub(super) async fn check_registration(&self) -> Result<()> {
        let leader = self.find_leader(&*self.get_state()?).await?;
        let has_answered = match self.resolve_address(leader) {
            Some(address) => self.send_probe(&address).await.is_some(),
            None => false,
        };
        *self.catalog_leader.lock() = has_answered.then_some(leader);
        if !has_answered || self.is_replaced(&*self.get_state()?) {
            return Err(Error::unavailable(format!(
                "another machine may be running under the name {:?}",
                self.config.name
            )));
        }
        Ok(())
    }

    pub(super) fn list_unchecked_peer_addresses(&self) -> Vec<String> {
        if self.get_verification_level() == CatalogVerificationLevel::ConfirmedByLeader {
            return Vec::new();
        }
        let peer_ids = self.name_check.unchecked_peer_ids.lock().clone();
        Vec::from_iter(
            peer_ids
                .into_iter()
                .filter_map(|id| self.resolve_address(id)),
        )
    }

    fn may_replicas_contact(&self, node_id: NodeId) -> bool {
        let check = &self.name_check;
        if self.node_id.get() == Some(&node_id)
            || self.get_verification_level() == CatalogVerificationLevel::ConfirmedByLeader
        {
            return true;
        }
        // A contact is recorded after the peer's copy is installed, so it must be read first.
        let is_peer_checked = !check.unchecked_peer_ids.lock().contains(&node_id);
        let has_grace_period_ended = (check.first_contact_at.get())
            .is_some_and(|time| time.elapsed() >= RESPONSE_GRACE_PERIOD);
        is_peer_checked
            && (self.is_name_checked() || has_grace_period_ended)
            && self.find_unchecked_replacement().is_none()
    }
}

/// Gives the replicas no peer's address until they may contact it.
pub(crate) struct ReplicaAddressResolver(pub Arc<NodeContext>);

impl AddressResolver for ReplicaAddressResolver {
    fn resolve_address(&self, node_id: NodeId) -> Option<String> {
        let is_allowed = self.0.may_replicas_contact(node_id);
        is_allowed.then(|| self.0.resolve_address(node_id))?
    }

    fn get_node_name(&self, node_id: NodeId) -> String {
        self.0.get_node_name(node_id)
    }
}
