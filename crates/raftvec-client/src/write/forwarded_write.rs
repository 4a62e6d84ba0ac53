//! Leaves the routing of a write to a node.

use raftvec_api::{Result, WriteRequest, WriteResponse};

use crate::attempts::outcome::call_shard;
use crate::attempts::selection::Destination;
use crate::replicas::replica::RequestClass;
use crate::routing::Route;

/// Sends `request` without a route to the nodes of one of its shards. It must have a write id, which
/// makes the hedges and retries safe. See [`crate::NodeConnector::has_scoped_write_ids`].
pub(crate) async fn forward_write(
    route: &Route<'_>,
    request: &WriteRequest,
) -> Result<WriteResponse> {
    let destination = Destination {
        class: RequestClass::Write,
        node_id: None,
    };
    let shard = route.get_shard(route.shard_indexes[0])?;
    call_shard(route, shard, destination, |dispatch| async move {
        // Without a route the write has no collection UUID, which another cluster would refuse.
        route
            .topology
            .check_node_cluster_by_ping(&dispatch.replica.host.node)
            .await?;
        let request = WriteRequest {
            timeout_ms: Some(route.compute_node_timeout_ms()),
            ..request.clone()
        };
        let connector = &route.topology.connector;
        match connector.write(&dispatch.replica.host.node, request).await {
            // The node's router has retried already, and its error describes the applied parts.
            Err(error) if !error.is_refusal() && error.token.is_some() => Ok(Err(error)),
            result => result.map(Ok),
        }
    })
    .await?
}
