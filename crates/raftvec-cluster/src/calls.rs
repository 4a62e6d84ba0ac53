//! Sends requests to a peer or to the catalog leader.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use raftvec_api::{Error, MAX_CLUSTER_VERSION, NodeStatus, Result};
use raftvec_replication::NodeId;
use raftvec_transport::{Service, encode_message};
use serde::de::DeserializeOwned;

use crate::catalog::{CatalogState, CatalogUpdate, NodeRecord};
use crate::context::NodeContext;
use crate::encoding::{Protobuf, decode_result};
use crate::protocol::{Envelope, LeaderRequest, PEER_TIMEOUT, Request};
use crate::retry::is_retryable;

impl NodeContext {
    pub async fn call_address<T: DeserializeOwned>(
        &self,
        address: &str,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        let cluster_id = self.get_state().ok().map(|state| state.cluster_id);
        let message = encode_message(&Envelope {
            cluster_id,
            request,
            max_cluster_version: MAX_CLUSTER_VERSION,
        });
        match self
            .transport
            .call(address, Service::Cluster, message, timeout)
            .await
        {
            Ok(response) => decode_result(&response),
            Err(error) => Err(Error::outcome_unknown(format!("{address}: {error}"))),
        }
    }

    pub async fn call_node<T: DeserializeOwned>(
        &self,
        node_id: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        self.call_listed_node(&*self.get_state()?, node_id, request, timeout)
            .await
    }

    /// Returns `None` if `node` does not answer. Another node may have taken over its address.
    pub async fn request_status(&self, node_id: NodeId, node: &NodeRecord) -> Option<NodeStatus> {
        let response = self.call_node(node_id, &Request::GetStatus, PEER_TIMEOUT);
        let Protobuf::<NodeStatus>(status) = response.await.ok()?;
        (status.node.as_ref()?.name == node.name).then_some(status)
    }

    async fn call_listed_node<T: DeserializeOwned>(
        &self,
        state: &CatalogState,
        node_id: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        let address = self
            .find_address(state, node_id)
            .ok_or_else(|| Error::unavailable(format!("node {node_id} has no known address")))?;
        self.call_address(&address, request, timeout).await
    }

    /// Sends `request` once to the leader among the catalog replicas that `state` lists.
    pub async fn call_leader<T: DeserializeOwned>(
        &self,
        state: &CatalogState,
        request: LeaderRequest,
        timeout: Duration,
    ) -> Result<T> {
        let leader = self.find_leader(state).await?;
        let response = self
            .call_listed_node(state, leader, &Request::Leader(request), timeout)
            .await;
        *self.catalog_leader.lock() =
            Some(leader).filter(|_| !response.as_ref().is_err_and(is_retryable));
        response
    }

    /// Returns the node that last answered as the leader, or else asks the catalog replicas.
    pub async fn find_leader(&self, state: &CatalogState) -> Result<NodeId> {
        let known_leader = *self.catalog_leader.lock();
        match known_leader {
            Some(leader) => Ok(leader),
            None => self.discover_leader(state).await,
        }
    }

    /// Applies the leader's `update` to `base`, or fetches the whole state if it does not apply.
    pub async fn apply_update(
        &self,
        base: &CatalogState,
        update: CatalogUpdate,
    ) -> Result<Arc<CatalogState>> {
        match update.apply_to(base) {
            Some(state) => Ok(state),
            None => {
                self.call_leader(base, LeaderRequest::GetState, PEER_TIMEOUT)
                    .await
            }
        }
    }

    /// Asks all catalog replicas at once, so that an unresponsive one causes no delay.
    pub async fn discover_leader(&self, state: &CatalogState) -> Result<NodeId> {
        let request = &Request::Leader(LeaderRequest::CheckLeadership);
        let check_node = |node_id| async move {
            self.call_listed_node(state, node_id, request, PEER_TIMEOUT)
                .await
                .map(|()| node_id)
        };
        let mut checks: FuturesUnordered<_> =
            state.catalog_group.list_members().map(check_node).collect();
        while let Some(check) = checks.next().await {
            if check.is_ok() {
                return check;
            }
        }
        Err(Error::unavailable(
            "the catalog has no reachable leader; `raftvec cluster status` shows what its replicas wait for",
        ))
    }
}
