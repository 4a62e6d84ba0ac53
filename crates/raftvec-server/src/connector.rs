//! Lets the node forward requests with the client's routing code.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use prost::Message;
use raftvec_api::admin_client::AdminClient;
use raftvec_api::{
    GetTopologyRequest, Node, ReadRequest, ReadResponse, Result, Topology, WriteRequest,
    WriteResponse,
};
use raftvec_client::{GrpcChannel, GrpcConnector, NodeConnector};
use tokio::time::Instant;

use crate::ClusterNode;
use crate::admin_service::read_topology;
use crate::memory::reserve_response;
use crate::shard_service::ShardService;

/// Calls this node's replicas directly, and other nodes on their peer ports.
pub struct ForwardingConnector {
    pub cluster: ClusterNode,
    pub peer_address: String,
    pub shards: Arc<ShardService>,
    pub peers: GrpcConnector,
}

#[async_trait]
impl NodeConnector for ForwardingConnector {
    async fn write(&self, node: &Node, request: WriteRequest) -> Result<WriteResponse> {
        if self.is_local(node) {
            self.shards.write(request).await
        } else {
            self.peers.write(node, request).await
        }
    }

    async fn read(
        &self,
        node: &Node,
        request: ReadRequest,
        send_time: Option<Instant>,
    ) -> Result<ReadResponse> {
        if self.is_local(node) {
            self.shards
                .read(request.into(), Instant::now().into_std())
                .await
        } else {
            let response = self.peers.read(node, request, send_time).await?;
            // The node that built it has charged only its own memory.
            drop(reserve_response(response.encoded_len())?);
            Ok(response)
        }
    }

    fn get_batch_delay(&self, node: &Node) -> Duration {
        if self.is_local(node) {
            Duration::ZERO
        } else {
            self.peers.get_batch_delay(node)
        }
    }

    async fn get_topology(&self, _node: &Node, request: GetTopologyRequest) -> Result<Topology> {
        read_topology(&self.cluster, request).await
    }

    fn get_admin_client(&self, node: &Node) -> Result<AdminClient<GrpcChannel>> {
        self.peers.get_admin_client(node)
    }

    fn is_local(&self, node: &Node) -> bool {
        node.peer_address == self.peer_address
    }
}
