//! A starting node serves no client until it knows that it was not removed while it was stopped.
//!
//! Removed nodes may hold the majority of a deleted collection's shard. The catalog leader can tell,
//! and so can any set of the catalog's voters without which nothing commits. So can any node
//! that has passed this check: a deletion that relies on a removal ends only when every remaining
//! node knows of it.

use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use raftvec_api::{CLUSTER_VERSION_2, ReplicaStatus};
use raftvec_replication::{NodeId, ReplicaPhase};

use super::probe::{ProbeRound, select_addresses};
use crate::catalog::CatalogState;
use crate::context::{CatalogVerificationLevel, NodeContext, REMOVAL_CHECK_MESSAGE};

/// After this time from the node's start, the status asks for an operator.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

impl NodeContext {
    /// Raises the verification level if a verified node or half of the catalog's voters answer. The node then
    /// has their newest copy of the catalog, which must still list it.
    pub(super) async fn verify_membership(&self, round: &ProbeRound, round_index: usize) {
        let Ok(state) = self.get_state() else {
            return;
        };
        let is_compared = round.has_verified_member(state.cluster_id)
            || self.compare_with_catalog_voters(&state).await
            || self.compare_with_verified_node(&state, round_index).await;
        let newest = self.get_state().ok().zip(self.node_id.get());
        if is_compared && newest.is_some_and(|(state, id)| state.nodes.contains_key(id)) {
            self.raise_verification_level(CatalogVerificationLevel::MembershipVerified);
        }
    }

    /// Probes all nodes in rotation, because a probe round omits those that share no group with this one.
    async fn compare_with_verified_node(&self, state: &CatalogState, round_index: usize) -> bool {
        let node_ids = (state.nodes.keys()).filter(|&node_id| self.node_id.get() != Some(node_id));
        let addresses = Vec::from_iter(node_ids.filter_map(|&id| self.find_address(state, id)));
        let targets = select_addresses(&addresses, round_index);
        FuturesUnordered::from_iter(targets.iter().map(|address| self.send_probe(address)))
            .filter_map(ready)
            .any(|response| ready(response.is_from_verified_member(state.cluster_id)))
            .await
    }

    /// Returns whether half of the catalog's voters answer, and none has a newer copy.
    async fn compare_with_catalog_voters(&self, state: &CatalogState) -> bool {
        let voters = &state.catalog_group.voters;
        let probe_voter = |&node_id: &NodeId| {
            let (address, cluster_id) = (self.find_address(state, node_id), state.cluster_id);
            async move {
                if self.node_id.get() == Some(&node_id) {
                    return Some(());
                }
                let response = self.send_probe(&address?).await?;
                response.is_from_member(cluster_id, node_id).then_some(())
            }
        };
        // Before that version, `cluster recover` could not end the wait.
        let required_count = match state.extension.cluster_version {
            CLUSTER_VERSION_2.. => voters.len().div_ceil(2),
            _ => 0,
        };
        let probes = FuturesUnordered::from_iter(voters.iter().map(probe_voter));
        let answer_count = probes.filter_map(ready).take(required_count).count().await;
        let is_newest = (self.get_state()).is_ok_and(|newest| newest.version == state.version);
        answer_count == required_count && is_newest
    }

    /// Shows the wait on those of `replicas` that would otherwise serve.
    pub fn report_removal_check(&self, replicas: &mut [ReplicaStatus]) {
        for replica in replicas {
            if replica.phase == ReplicaPhase::Serving.to_string() {
                replica.phase = ReplicaPhase::PollingPeers.to_string();
                REMOVAL_CHECK_MESSAGE.clone_into(&mut replica.waiting_for);
                replica.is_stalled = self.started_at.elapsed() >= STALL_TIMEOUT;
            }
        }
    }
}
