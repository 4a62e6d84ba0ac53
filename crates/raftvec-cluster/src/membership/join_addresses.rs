//! Each node of a cluster of several nodes needs the address of another node in its `--join`.
//!
//! Otherwise a disk from when it was the only node looks current, and an empty disk looks like that
//! of a new cluster. Neither the disk nor the peers, which may be down, can show the difference.

use std::convert::Infallible;

use futures::future::join_all;
use raftvec_api::{CLUSTER_VERSION_4, Error, Result};
use tokio::time::sleep;

use super::heartbeat::HEARTBEAT_INTERVAL;
use crate::catalog::CatalogState;
use crate::context::{ContactKind, NodeContext};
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
        self.iter_other_join_addresses().next().is_none()
    }

    /// Returns whether each join address may yet answer as this process.
    pub fn may_lack_join_address(&self) -> bool {
        let answered_addresses = self.contacts.answered_join_addresses.lock().clone();
        let state = self.get_state().ok();
        let peers = (state.iter().flat_map(|state| state.nodes.values()))
            .filter(|node| node.name != self.config.name);
        !self.iter_other_join_addresses().any(|address| {
            answered_addresses.contains(address)
                || peers.clone().any(|node| node.peer_address == *address)
        })
    }

    /// Omits the addresses that are known to be this node's.
    fn iter_other_join_addresses(&self) -> impl Iterator<Item = &String> {
        self.config.join_addresses.iter().filter(|&address| {
            *address != self.config.peer_address && !self.contacts.is_own_address(address)
        })
    }

    /// Runs until the node must exit, which only the join addresses that answer at its start decide.
    /// A later exit could coincide with the failure of another node.
    pub(super) async fn watch_join_addresses(&self) -> Result<Infallible> {
        let probe_addresses = || {
            let addresses = Vec::from_iter(self.iter_other_join_addresses());
            join_all(
                addresses
                    .into_iter()
                    .map(|address| self.send_probe(address)),
            )
        };
        if self.may_lack_join_address() {
            probe_addresses().await;
        }
        if self.lacks_join_address() {
            loop {
                self.check_join_addresses(&*self.get_state()?)?;
                sleep(HEARTBEAT_INTERVAL).await;
            }
        }
        while self.may_lack_join_address() && !self.lacks_join_address() {
            sleep(HEARTBEAT_INTERVAL).await;
            probe_addresses().await;
        }
        std::future::pending().await
    }

    /// Returns the warning of a node that holds the cluster version until a join address answers.
    pub fn get_unanswered_join_warning(&self) -> Option<String> {
        let state = self.get_state().ok()?;
        let is_upgrading = state.extension.cluster_version < CLUSTER_VERSION_4;
        (is_upgrading && state.nodes.len() > 1 && self.may_lack_join_address()).then(|| {
            format!(
                "no other node has answered at the --join addresses {:?} of node {:?}; until one \
                 does, the cluster version does not rise above 3",
                self.config.join_addresses, self.config.name
            )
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
            let effect = match state.extension.cluster_version {
                CLUSTER_VERSION_4.. if state.nodes.len() > 1 => "it can exit at its next start",
                _ => "the cluster version does not rise above 3",
            };
            format!(
                "{}; until then no node can join, and {effect}",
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
