//! Each node of a cluster of several nodes needs the address of another node in its `--join`.
//!
//! Otherwise a disk from when it was the only node looks current, and an empty disk looks like that
//! of a new cluster. Neither the disk nor the peers, which may be down, can show the difference.

use raftvec_api::{CLUSTER_VERSION_4, Error, Result};

use super::contacts::ContactKind;
use crate::catalog::CatalogState;
use crate::context::NodeContext;
use crate::planner::Observations;

pub(super) fn describe_missing_join_address(name: &str) -> String {
    format!(
        "the --join of node {name:?} lists no other node, so with an old or empty disk it could \
         start a second cluster and lose acknowledged writes; restart it with the peer address of \
         another node in --join"
    )
}

impl NodeContext {
    /// An address that does not answer counts as another node's, since a single voter and
    /// `cluster init` both wait for it.
    pub fn lacks_join_address(&self) -> bool {
        self.config.join_addresses.iter().all(|address| {
            *address == self.config.peer_address || self.contacts.is_own_address(address)
        })
    }

    /// Returns the warning of a node that lacks a join address, if other nodes have joined or wait to.
    pub fn get_join_address_warning(&self) -> Option<String> {
        let state = self.get_state().ok()?;
        let has_peer = || {
            // A node probes its own address before it joins.
            let waiting_addresses = self.contacts.list_senders(ContactKind::Waiting);
            let is_peer = |address: &String| *address != self.config.peer_address;
            state.nodes.len() > 1 || waiting_addresses.iter().any(is_peer)
        };
        (self.lacks_join_address() && has_peer()).then(|| {
            format!(
                "{}; until then no node can join, and the cluster version does not rise above 3",
                describe_missing_join_address(&self.config.name)
            )
        })
    }

    /// Fails if the node must not run in the cluster of `state`. An older cluster continues, so that
    /// it can be upgraded, but its version does not reach 4.
    pub(super) fn check_join_addresses(&self, state: &CatalogState) -> Result<()> {
        if state.extension.cluster_version >= CLUSTER_VERSION_4
            && state.nodes.len() > 1
            && self.lacks_join_address()
        {
            let message = describe_missing_join_address(&self.config.name);
            return Err(Error::failed_precondition(message));
        }
        Ok(())
    }

    /// On the catalog leader, fails with a retryable error if a member lacks a join address.
    pub async fn check_cluster_may_grow(
        &self,
        state: &CatalogState,
        observations: &Observations,
    ) -> Result<()> {
        if state.nodes.len() == 1 {
            // Finds the aliases of this node's own address.
            self.probe_join_addresses().await;
        }
        let lacks_join_address = |node_id| match self.node_id.get() == Some(&node_id) {
            true => self.lacks_join_address(),
            false => (observations.get_report(node_id))
                .is_some_and(|report| report.extension.lacks_join_address),
        };
        match (state.nodes.iter()).find(|&(&node_id, _)| lacks_join_address(node_id)) {
            Some((_, node)) => Err(Error::unavailable(describe_missing_join_address(
                &node.name,
            ))),
            None => Ok(()),
        }
    }

    /// Returns once each join address has answered as this process, or one has not.
    async fn probe_join_addresses(&self) {
        for address in &self.config.join_addresses {
            if *address != self.config.peer_address && !self.contacts.is_own_address(address) {
                self.send_probe(address).await;
                if !self.contacts.is_own_address(address) {
                    return;
                }
            }
        }
    }
}
