//! Ends an upgrade without the nodes that `force-rejoin` gives up.

use std::sync::Arc;

use futures::future::try_join_all;
use raftvec_api::{CLUSTER_VERSION_4, Error, Result};
use raftvec_replication::ReadConsistency;

use super::CatalogLeader;
use crate::catalog::{CatalogState, Command};

impl CatalogLeader {
    /// Raises the cluster version to 4 if every node that answers can run at it. Any other exits at
    /// its next start until it has been upgraded.
    pub(super) async fn force_version_raise(&self) -> Result<Arc<CatalogState>> {
        let state = self.read_state(ReadConsistency::Linearizable).await?;
        let observations = &self.observe_nodes();
        let checks = state.nodes.iter().map(|(&node_id, node)| async move {
            let Some(status) = self.context.request_status(node_id, node).await else {
                return Ok(());
            };
            let report = observations.get_report(node_id);
            if status.max_cluster_version >= CLUSTER_VERSION_4
                && report.is_some_and(|report| !report.extension.lacks_join_address)
            {
                return Ok(());
            }
            Err(Error::unavailable(format!(
                "node {:?} has not confirmed that it can run at cluster version 4",
                node.name
            )))
        });
        try_join_all(checks).await?;
        let command = Command::RaiseClusterVersion {
            version: CLUSTER_VERSION_4,
            node_ids: state.nodes.keys().copied().collect(),
        };
        self.execute_admin_command(command).await
    }
}
