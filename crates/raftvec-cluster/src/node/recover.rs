//! Resumes every group that waits only because a reboot and a restored disk look the same.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use raftvec_api::{Error, RecoverClusterRequest, RecoverClusterResponse, Result};
use tokio::time::{Instant, sleep};

use crate::catalog::CatalogState;
use crate::context::CatalogVerificationLevel;
use crate::member::Member;
use crate::protocol::Request;
use crate::{ClusterNode, ShardMachine};

/// How long the response waits for the groups to serve.
const RECOVER_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

impl<S: ShardMachine> ClusterNode<S> {
    /// Lets each waiting group, the catalog included, continue with a majority of its voters. If
    /// none of their disks is old, as the operator states, no acknowledged write is lost.
    pub async fn recover_cluster(
        &self,
        request: RecoverClusterRequest,
    ) -> Result<RecoverClusterResponse> {
        if !request.no_disk_restored {
            return Err(Error::failed_precondition(
                "no_disk_restored is false: the command is safe only if no running node's disk was \
                 restored, replaced or rolled back since its replicas last served; otherwise it can \
                 lose acknowledged writes, so start the unreachable nodes instead",
            ));
        }
        let state = self.collect_newest_state().await?;
        let node_ids = Vec::from_iter(state.nodes.keys().copied());
        if request.no_former_machine_returns {
            // A node that misses this keeps waiting, and is listed among the outages.
            _ = (self.call_nodes::<()>(&node_ids, Request::ForgetFormerMachines)).await;
        }
        let replica_count = self
            .send_override(&state, node_ids, Request::ConfirmDisksNotRestored)
            .await;
        let deadline = Instant::now() + RECOVER_TIMEOUT;
        loop {
            let outages = self.get_cluster_status().await?.outages;
            if outages.is_empty() || Instant::now() >= deadline {
                return Ok(RecoverClusterResponse {
                    replica_count,
                    outages,
                });
            }
            sleep(STATUS_INTERVAL).await;
        }
    }

    /// Probes every node, which exchanges the newest copy of the catalog without its leader.
    pub(crate) async fn collect_newest_state(&self) -> Result<Arc<CatalogState>> {
        let context = self.get_context();
        let state = context.get_state()?;
        let addresses = state.nodes.values().map(|node| &node.peer_address);
        join_all(addresses.map(|address| context.send_probe(address))).await;
        context.get_state()
    }
}

impl<S: ShardMachine> Member<S> {
    pub fn forget_former_machines(&self) {
        for (replica, _) in self.view.load().list_replicas() {
            replica.forget_former_machine();
        }
    }

    /// Returns how many of the node's replicas were waiting.
    pub fn confirm_disks_not_restored(&self) -> u32 {
        self.context
            .raise_verification_level(CatalogVerificationLevel::MembershipVerified);
        let view = self.view.load();
        let replicas = view.list_replicas().into_iter();
        let waiting = replicas.filter(|(replica, _)| replica.confirm_disks_not_restored());
        let group_ids = Vec::from_iter(waiting.map(|(replica, _)| replica.get_group_id()));
        if !group_ids.is_empty() {
            tracing::warn!(?group_ids, "an operator stated that no disk was restored");
        }
        group_ids.len() as u32
    }
}
