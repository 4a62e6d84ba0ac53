//! Leaves the routing of a write to a node.

use raftvec_api::{Describe, ErrorCode, Result, Target, WriteRequest, WriteResponse};

use crate::attempts::outcome::call_shard;
use crate::attempts::selection::Destination;
use crate::read::describe_each_shard;
use crate::replicas::replica::RequestClass;
use crate::routing::Route;

/// Sends `request` without a route to the nodes of one of its shards. It must have a write id, which
/// makes the hedges and retries safe. See [`crate::NodeConnector::has_scoped_write_ids`].
pub(crate) async fn forward_write(
    route: &Route<'_>,
    request: &WriteRequest,
) -> Result<WriteResponse> {
    let name = &route.collection.spec.name;
    if (request.target.as_ref()).is_some_and(|target| target.collection != *name) {
        // Nodes could resolve an alias differently, so they get the collection's name. If the alias
        // was deleted with its collection, that name may belong to a new one.
        for result in describe_each_shard(route, Describe::default()).await {
            match result {
                Err(error) if error.code() != ErrorCode::NotFound => return Err(error),
                _ => {}
            }
        }
    }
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
            target: Some(Target {
                collection: name.clone(),
                tenant: route.tenant.to_owned(),
                route: None,
            }),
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
