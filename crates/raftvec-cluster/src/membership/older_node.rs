//! Keeps this node from running beside a node of an unsupported release. One of the two exits.
//!
//! A node that does not support the cluster version can decode neither the catalog nor Raft's
//! messages. It retries every failure silently, except for a refusal of its registration or
//! heartbeat by the catalog leader. Each member therefore answers it as the leader of a catalog
//! that lists only that member.
//!
//! Below [`MIN_CLUSTER_VERSION`] the older nodes may be serving clients, so this node exits instead.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use raftvec_api::{
    Error, FULL_STOP_UPGRADE_STEP, MIN_CLUSTER_VERSION, Result, check_min_cluster_version,
};
use tokio::time::sleep;

use super::{HEARTBEAT_INTERVAL, WaitingNode};
use crate::catalog::{CatalogExtension, CatalogState};
use crate::context::NodeContext;
use crate::encoding::encode_result;
use crate::protocol::{LeaderRequest, Request};

impl NodeContext {
    /// Fails if a peer that answers does not support [`MIN_CLUSTER_VERSION`].
    pub async fn check_peer_releases(&self) -> Result<()> {
        if self.cluster_version.get() >= MIN_CLUSTER_VERSION {
            return Ok(());
        }
        let state = &self.get_state()?;
        let peer_ids = self.node_id.get().map(|&node_id| state.list_peers(node_id));
        let peer_ids = BTreeSet::from_iter(peer_ids.into_iter().flatten());
        let peers = (state.nodes.iter()).filter(|(node_id, _)| peer_ids.contains(node_id));
        let checks = peers.map(|(&node_id, node)| async move {
            match self.request_status(node_id, node).await {
                Some(status) if status.max_cluster_version < MIN_CLUSTER_VERSION => {
                    Err(Error::failed_precondition(format!(
                        "node {:?} runs a release before 0.4.0, and this release cannot run beside \
                         it; {FULL_STOP_UPGRADE_STEP}",
                        node.name
                    )))
                }
                _ => Ok(()),
            }
        });
        try_join_all(checks).await.map(drop)
    }

    /// Repeats [`Self::check_peer_releases`] until the cluster version excludes such peers.
    pub async fn watch_peer_releases(&self) -> Result<()> {
        while self.cluster_version.get() < MIN_CLUSTER_VERSION {
            sleep(HEARTBEAT_INTERVAL).await;
            self.check_peer_releases().await?;
        }
        Ok(())
    }

    pub fn answer_older_node(&self, sender_version: u32, request: &Request) -> Result<Bytes> {
        if matches!(request, Request::Discover) && self.get_state().is_err() {
            return Err(Error::failed_precondition(format!(
                "node {:?} cannot form a cluster with a release before 0.4.0; upgrade all nodes",
                self.config.name
            )));
        }
        check_min_cluster_version(self.cluster_version.get())?;
        match request {
            Request::Probe(_) => Ok(encode_result(Ok(self.create_probe_response(
                Some(self.create_referral()?),
                self.get_verification_level(),
            )))),
            Request::Discover => Ok(encode_result(Ok(None::<WaitingNode>))),
            Request::Leader(LeaderRequest::CheckLeadership) => Ok(encode_result(Ok(()))),
            _ => Err(Error::failed_precondition(format!(
                "the cluster has version {}, but this node's release supports at most version \
                 {sender_version}; start it with the release that the other nodes run",
                self.cluster_version.get()
            ))),
        }
    }

    /// No node installs the result: its `version` is below that of every copy.
    fn create_referral(&self) -> Result<Arc<CatalogState>> {
        let node_id = *self
            .node_id
            .get()
            .ok_or_else(|| self.create_not_joined_error())?;
        let nodes = [(node_id, self.config.to_node_record())];
        Ok(Arc::new(CatalogState {
            cluster_id: self.get_state()?.cluster_id,
            extension: CatalogExtension::default(),
            version: 0,
            ..CatalogState::new(nodes.into(), vec![node_id])
        }))
    }
}
