//! Probes: two nodes exchange identities, and the one with the older catalog copy updates it.
//!
//! They work without a catalog leader. A node in contact with the leader sends none.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use raftvec_api::{Error, Result};
use raftvec_replication::{AddressResolver, NodeId};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::catalog::{CatalogState, NodeRecord};
use crate::context::{
    CatalogCopy, CatalogVerificationLevel, ChangedAddress, ContactKind, NodeContext,
};
use crate::protocol::{
    MAX_ADDRESSES_PER_LIST, MemberIdentity, PEER_TIMEOUT, PeerIdentity, Request,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct ProbeResponse {
    responder: PeerIdentity,
    /// Set if the sender has no copy or an older one.
    state: Option<Arc<CatalogState>>,
    changed_addresses: Vec<(NodeId, String)>,
    /// The responder may have been removed. Releases before 0.3.0 serve without that check.
    #[serde(with = "crate::encoding::trailer")]
    is_unverified: bool,
}

impl ProbeResponse {
    pub(super) fn is_from_verified_member(&self, cluster_id: Uuid) -> bool {
        let member = self.responder.member;
        !self.is_unverified && member.is_some_and(|member| member.cluster_id == cluster_id)
    }

    pub(super) fn is_from_member(&self, cluster_id: Uuid, node_id: NodeId) -> bool {
        let member = self.responder.member;
        member.is_some_and(|member| (member.cluster_id, member.node_id) == (cluster_id, node_id))
    }
}

/// The responses to one round of probes.
pub(super) struct ProbeRound {
    /// One element for each probed join address.
    join_responses: Vec<Option<ProbeResponse>>,
    other_responses: Vec<Option<ProbeResponse>>,
}

impl NodeContext {
    fn get_identity(&self) -> PeerIdentity {
        let member = self.get_state().ok().zip(self.node_id.get());
        // Announcing this process's address would divert the peers from a running replacement.
        let replacement = self.find_unchecked_replacement();
        PeerIdentity {
            name: self.config.name.clone(),
            peer_address: replacement.map_or_else(
                || self.config.peer_address.clone(),
                |node| node.peer_address,
            ),
            process_id: self.process_id,
            member: member.map(|(state, &node_id)| MemberIdentity {
                cluster_id: state.cluster_id,
                node_id,
                catalog_version: state.version,
            }),
        }
    }

    pub fn handle_probe(&self, sender: PeerIdentity) -> ProbeResponse {
        let CatalogCopy {
            state: own_state,
            verification_level,
        } = self.catalog.borrow().clone();
        let state = match (sender.member, own_state) {
            (None, own_state) => {
                self.contacts
                    .add_sender(sender.peer_address, ContactKind::Waiting);
                own_state
            }
            (Some(_), None) => {
                let first_member_address = &self.contacts.first_member_address;
                first_member_address.get_or_init(|| sender.peer_address.clone());
                self.request_catalog_update(sender.peer_address);
                None
            }
            (Some(member), Some(state)) if member.cluster_id == state.cluster_id => {
                self.record_member(&state, member, &sender.peer_address);
                if member.catalog_version > state.version {
                    self.request_catalog_update(sender.peer_address);
                }
                (state.version > member.catalog_version).then_some(state)
            }
            (Some(_), Some(_)) => None,
        };
        self.create_probe_response(state, verification_level)
    }

    /// `verification_level` is that of the copy with which the sender's was compared.
    pub(super) fn create_probe_response(
        &self,
        state: Option<Arc<CatalogState>>,
        verification_level: CatalogVerificationLevel,
    ) -> ProbeResponse {
        ProbeResponse {
            responder: self.get_identity(),
            state,
            changed_addresses: self.contacts.list_direct_addresses(),
            is_unverified: verification_level < CatalogVerificationLevel::MembershipVerified,
        }
    }

    fn request_catalog_update(&self, peer_address: String) {
        self.contacts
            .add_sender(peer_address, ContactKind::NewerCatalog);
        self.contact_wakeup.notify_one();
    }

    /// A member with an older copy may not know that it was replaced. It announces its address again
    /// once it has `state`.
    fn record_member(&self, state: &CatalogState, member: MemberIdentity, peer_address: &str) {
        if member.catalog_version >= state.version {
            self.record_address(state, member.node_id, peer_address, true);
        }
        if member.catalog_version <= state.version && self.node_id.get() != Some(&member.node_id) {
            self.name_check.record_contact(member.node_id);
        }
    }

    fn record_address(
        &self,
        state: &CatalogState,
        node_id: NodeId,
        peer_address: &str,
        is_direct: bool,
    ) {
        let Some(node) = state.nodes.get(&node_id) else {
            return;
        };
        if node.peer_address != peer_address
            || self.resolve_address(node_id).as_deref() != Some(peer_address)
        {
            let peer_address = peer_address.to_owned();
            self.contacts.add_changed_address(
                node_id,
                ChangedAddress {
                    peer_address,
                    is_direct,
                },
            );
        }
    }

    /// Probes `address`. A member adopts what a member of the same cluster answers.
    pub async fn send_probe(&self, address: &str) -> Option<ProbeResponse> {
        let request = Request::Probe(self.get_identity());
        let response: ProbeResponse = self
            .call_address(address, &request, PEER_TIMEOUT)
            .await
            .ok()?;
        if response.responder.process_id == self.process_id {
            self.contacts.add_own_address(address);
        } else if self
            .config
            .join_addresses
            .iter()
            .any(|known| known == address)
        {
            (self.contacts.answered_join_addresses.lock()).insert(address.to_owned());
        }
        if let (Ok(own_state), Some(member)) = (self.get_state(), response.responder.member)
            && member.cluster_id == own_state.cluster_id
        {
            let state = response.state.as_ref().unwrap_or(&own_state);
            self.install_state(state);
            for (node_id, peer_address) in &response.changed_addresses {
                self.record_address(state, *node_id, peer_address, false);
            }
            self.record_member(state, member, &response.responder.peer_address);
        }
        Some(response)
    }

    /// Probes the join addresses, the peers that announced a newer catalog or that the name check
    /// waits for, and `other_addresses`.
    pub(super) async fn run_probe_round(
        &self,
        round_index: usize,
        other_addresses: Vec<String>,
    ) -> ProbeRound {
        let announcers = self.contacts.list_senders(ContactKind::NewerCatalog);
        let join_targets = select_addresses(&self.config.join_addresses, round_index);
        let mut other_targets = &select_addresses(&announcers, round_index)
            | &select_addresses(&other_addresses, round_index);
        other_targets.extend(self.list_unchecked_peer_addresses());
        let (join_responses, other_responses) = tokio::join!(
            join_all(join_targets.iter().map(|address| self.send_probe(address))),
            join_all(
                other_targets
                    .difference(&join_targets)
                    .map(|address| self.send_probe(address))
            ),
        );
        ProbeRound {
            join_responses,
            other_responses,
        }
    }

    /// Fails if a process other than `process_id` runs under the name of `node` at its address.
    pub async fn check_name_is_unused(&self, node: &NodeRecord, process_id: Uuid) -> Result<()> {
        match self.send_probe(&node.peer_address).await {
            Some(ProbeResponse { responder, .. })
                if responder.name == node.name && responder.process_id != process_id =>
            {
                Err(create_duplicate_name_error(node))
            }
            _ => Ok(()),
        }
    }
}

pub(super) fn create_duplicate_name_error(node: &NodeRecord) -> Error {
    Error::already_exists(format!(
        "name {:?} is in use by the node at {}; give each node its own name",
        node.name, node.peer_address
    ))
}

pub(super) fn select_addresses(addresses: &[String], round_index: usize) -> BTreeSet<String> {
    let start = round_index * MAX_ADDRESSES_PER_LIST % addresses.len().max(1);
    addresses
        .iter()
        .cycle()
        .skip(start)
        .take(MAX_ADDRESSES_PER_LIST)
        .cloned()
        .collect()
}

impl ProbeRound {
    pub fn has_verified_member(&self, cluster_id: Uuid) -> bool {
        let responses = self.join_responses.iter().chain(&self.other_responses);
        responses
            .flatten()
            .any(|response| response.is_from_verified_member(cluster_id))
    }

    fn list_join_cluster_ids(&self) -> impl Iterator<Item = Uuid> {
        let responses = self.join_responses.iter().flatten();
        responses.filter_map(|response| Some(response.responder.member?.cluster_id))
    }

    /// Fails if most join addresses belong to another cluster. A minority proves nothing, since
    /// those nodes may be the ones with the wrong disk.
    pub fn check_cluster_id(&self, cluster_id: Uuid) -> Result<()> {
        let other_ids: Vec<Uuid> = self
            .list_join_cluster_ids()
            .filter(|&id| id != cluster_id)
            .collect();
        if other_ids.len() > self.join_responses.len() / 2 {
            return Err(Error::failed_precondition(format!(
                "the data directory belongs to cluster {cluster_id}, but the join addresses belong \
                 to cluster {}; keep the directory, which may hold the only copy of \
                 its data, and check --data-dir, --join, and whether `cluster init` was run on a \
                 join address that had lost its disk",
                other_ids[0]
            )));
        }
        Ok(())
    }

    /// Returns the newest state of the cluster that the node `name` should join. A peer outside
    /// the join addresses counts only if its cluster has a node of that name.
    pub fn select_state(&self, name: &str) -> Option<Arc<CatalogState>> {
        let get_state = |response: &Option<ProbeResponse>| response.as_ref()?.state.clone();
        let other_states = self.other_responses.iter().filter_map(get_state);
        self.join_responses
            .iter()
            .filter_map(get_state)
            .chain(other_states.filter(|state| state.find_node_id(name).is_ok()))
            .max_by_key(|state| {
                let join_count = self
                    .list_join_cluster_ids()
                    .filter(|&id| id == state.cluster_id)
                    .count();
                (join_count, state.version)
            })
    }
}
