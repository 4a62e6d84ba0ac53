//! The boundary between routing and the network.

use std::time::Duration;

use async_trait::async_trait;
use raftvec_api::admin_client::AdminClient;
use raftvec_api::{
    Error, ErrorCode, GetTopologyRequest, Node, PingRequest, ReadRequest, ReadResponse, Result,
    ShardRoute, Topology, WriteRequest, WriteResponse,
};
use tokio::time::Instant;

use crate::transport::grpc::{GrpcChannel, convert_response};

/// Precedes the cause in the error of a write whose shard has not answered.
pub(crate) const UNKNOWN_OUTCOME_PREFIX: &str = "the write may or may not apply: ";

/// Sends one request to one node, without retries.
///
/// If the node may have received a write but did not answer, the error must be `OUTCOME_UNKNOWN`.
/// The caller enforces timeouts by dropping the future.
#[async_trait]
pub trait NodeConnector: Send + Sync + 'static {
    /// Sends a routed write.
    async fn write(&self, node: &Node, request: WriteRequest) -> Result<WriteResponse>;

    /// Sends a routed read. Until `send_time`, it may wait for others to share its message.
    async fn read(
        &self,
        node: &Node,
        request: ReadRequest,
        send_time: Option<Instant>,
    ) -> Result<ReadResponse>;

    /// Returns how long `node` advises concurrent reads to wait for each other.
    fn get_batch_delay(&self, node: &Node) -> Duration;

    /// Fetches the topology.
    async fn get_topology(&self, node: &Node, request: GetTopologyRequest) -> Result<Topology>;

    /// Returns a client for the node's Admin service.
    fn get_admin_client(&self, node: &Node) -> Result<AdminClient<GrpcChannel>>;

    /// Checks that the node responds, with no side effect.
    async fn ping(&self, node: &Node) -> Result<()> {
        let response = self
            .get_admin_client(node)?
            .ping(PingRequest::default())
            .await;
        match response {
            // A node that lacks the call has responded too.
            Err(status) if status.code() == tonic::Code::Unimplemented => Ok(()),
            response => convert_response(node, response).map(drop),
        }
    }

    /// Returns whether `node` leads `shard` and can commit entries.
    async fn confirm_leadership(&self, node: &Node, shard: ShardRoute) -> Result<bool> {
        let request = PingRequest {
            shard: Some(shard),
            ..PingRequest::default()
        };
        let response = self.get_admin_client(node)?.ping(request).await;
        Ok(convert_response(node, response)?.leads_shard)
    }

    /// Returns the connector for a task that the current request spawns, if this one works only in
    /// the request's own task.
    fn bind_to_request(&self) -> Option<std::sync::Arc<dyn NodeConnector>> {
        None
    }

    /// Returns whether the connections to the nodes have TLS.
    fn uses_tls(&self) -> bool {
        false
    }

    /// Returns whether the client runs inside `node`. A seed has only its addresses set.
    fn is_local(&self, _node: &Node) -> bool {
        false
    }
}

/// Converts the error of a call that had no side effect, and therefore has no unknown outcome.
pub(crate) fn convert_to_refusal(error: Error) -> Error {
    if error.code() != ErrorCode::OutcomeUnknown {
        error
    } else {
        let cause = error.message.strip_prefix(UNKNOWN_OUTCOME_PREFIX);
        Error::unavailable(cause.unwrap_or(&error.message))
    }
}
