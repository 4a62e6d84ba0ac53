//! Determines a starting node's identity: from its disk, from its peers, or by registration.

use std::sync::Arc;
use std::time::Duration;

use raftvec_api::{Error, Result};
use tokio::time::timeout;

use crate::catalog::CatalogState;
use crate::context::{CatalogVerificationLevel, NodeContext, NodeFile, StoredNode};
use crate::protocol::{LeaderRequest, Registration};
use crate::retry::is_retryable;

/// Pause between the probe rounds of a node that has not joined.
pub(super) const JOIN_INTERVAL: Duration = Duration::from_millis(250);

/// Covers the leader's probe of the node's previous address, and a commit.
const REGISTRATION_TIMEOUT: Duration = Duration::from_millis(2_500);

/// How long a node with an empty disk and a new address insists on the catalog leader's check for
/// a duplicate name. It cannot wait forever, because the catalog may need its replica.
const ADDRESS_CHANGE_DELAY: Duration = Duration::from_secs(10);

impl NodeContext {
    /// Returns once the node has an id and a copy of the catalog. An error is fatal.
    pub async fn join_cluster(
        &self,
        stored: Option<StoredNode>,
        node_file: &NodeFile,
    ) -> Result<StoredNode> {
        let (node, verification_level) = match stored {
            Some(stored) => {
                self.check_address_change(&stored).await?;
                self.name_check.require_peer_contact(&stored);
                (stored, CatalogVerificationLevel::Unchecked)
            }
            None => {
                let (state, verification_level) = self.wait_for_cluster(node_file).await?;
                self.name_check.mark_complete();
                (self.find_own_identity(state)?, verification_level)
            }
        };
        self.check_join_addresses(&node.state)?;
        self.name_check.record_own_address(&node);
        self.node_id.get_or_init(|| node.node_id);
        self.install_state(&node.state);
        self.raise_verification_level(verification_level);
        tracing::info!(node_id = node.node_id, cluster_id = %node.state.cluster_id, "joined the cluster");
        Ok(node)
    }

    fn find_own_identity(&self, state: Arc<CatalogState>) -> Result<StoredNode> {
        let name = self.config.name.clone();
        Ok(StoredNode {
            node_id: state.find_node_id(&name)?,
            name,
            state,
        })
    }

    /// A disk at a new address may be a copy of a running node's, or be from another cluster.
    async fn check_address_change(&self, stored: &StoredNode) -> Result<()> {
        let node = stored.state.nodes.get(&stored.node_id);
        let Some(node) = node.filter(|node| node.peer_address != self.config.peer_address) else {
            return Ok(());
        };
        let (round, name_check) = tokio::join!(
            self.run_probe_round(0, Vec::new()),
            self.check_name_is_unused(node, self.process_id)
        );
        round
            .check_cluster_id(stored.state.cluster_id)
            .and(name_check)?;
        if let Some(state) = round.select_state(&node.name)
            && state.cluster_id == stored.state.cluster_id
            && state.version > stored.state.version
            && let Some(current) = state.nodes.get(&stored.node_id)
            && current.peer_address != node.peer_address
        {
            self.check_name_is_unused(current, self.process_id).await?;
        }
        self.name_check.mark_complete();
        Ok(())
    }

    async fn wait_for_cluster(
        &self,
        node_file: &NodeFile,
    ) -> Result<(Arc<CatalogState>, CatalogVerificationLevel)> {
        let mut round_index = 0;
        loop {
            // An existing cluster always takes precedence over a proposed one.
            let round = self.run_probe_round(round_index, Vec::new()).await;
            let result = match round.select_state(&self.config.name) {
                Some(state) => self.join_existing_cluster(state).await,
                None => self.adopt_proposed_cluster(node_file).await,
            };
            match result {
                Err(error) if is_retryable(&error) => self.set_join_wait_reason(error.message),
                result => return result,
            }
            round_index += 1;
            let _ = timeout(JOIN_INTERVAL, self.contact_wakeup.notified()).await;
        }
    }

    fn set_join_wait_reason(&self, reason: String) {
        let mut current = self.join_wait_reason.lock();
        if *current != reason {
            tracing::info!("waiting to join: {reason}");
            *current = reason;
        }
    }

    async fn join_existing_cluster(
        &self,
        peer_state: Arc<CatalogState>,
    ) -> Result<(Arc<CatalogState>, CatalogVerificationLevel)> {
        let error = match self.register(&peer_state).await {
            Ok(state) => return Ok((state, CatalogVerificationLevel::ConfirmedByLeader)),
            Err(error) if is_retryable(&error) => error,
            Err(error) => return Err(error),
        };
        // Without a catalog leader, only a node that the peer's copy lists can proceed.
        let Ok(node_id) = peer_state.find_node_id(&self.config.name) else {
            return Err(error);
        };
        let node = &peer_state.nodes[&node_id];
        if node.peer_address != self.config.peer_address {
            self.check_name_is_unused(node, self.process_id).await?;
            if self.started_at.elapsed() < ADDRESS_CHANGE_DELAY {
                return Err(error);
            }
        }
        Ok((peer_state, CatalogVerificationLevel::ComparedWithPeers))
    }

    /// The cluster exists from the moment at which this node's file is durable. No other node
    /// learns of it earlier, so a crash leaves either no cluster or one that `init` finds again.
    async fn adopt_proposed_cluster(
        &self,
        node_file: &NodeFile,
    ) -> Result<(Arc<CatalogState>, CatalogVerificationLevel)> {
        let proposed = self.proposed_cluster.lock().take();
        let state = proposed.map(Arc::new).ok_or_else(|| {
            Error::unavailable(
                "no join address answers as a member of a cluster; if the cluster is new, run \
                 `raftvec cluster init`",
            )
        })?;
        node_file
            .save(self.find_own_identity(state.clone())?)
            .await
            .map_err(|error| {
                Error::failed_precondition(format!("cannot save the new cluster: {error}"))
            })?;
        Ok((state, CatalogVerificationLevel::MembershipVerified))
    }

    /// Records this node's rack and addresses in the catalog, and returns the current state.
    pub(super) async fn register(&self, state: &CatalogState) -> Result<Arc<CatalogState>> {
        let registration = Registration {
            node_id: self.node_id.get().copied(),
            process_id: self.process_id,
            catalog_version: state.version,
            node: self.config.to_node_record(),
        };
        let request = LeaderRequest::Register(registration);
        let update = self
            .call_leader(state, request, REGISTRATION_TIMEOUT)
            .await?;
        self.apply_update(state, update).await
    }
}
