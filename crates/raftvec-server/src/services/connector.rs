//! Lets the node forward requests with the client's routing code.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use prost::Message;
use raftvec_api::admin_client::AdminClient;
use raftvec_api::{
    Error, ErrorCode, GetTopologyRequest, Node, ReadRequest, ReadResponse, Result, ShardRoute,
    Topology, WriteRequest, WriteResponse,
};
use raftvec_client::{GrpcChannel, GrpcConnector, NodeConnector};
use tokio::time::{Instant, sleep, timeout};

use crate::ClusterNode;
use crate::memory::reserve_response;
use crate::services::admin_service::{confirm_leadership, read_topology};
use crate::services::shard_service::ShardService;

const PING_TIMEOUT: Duration = Duration::from_millis(500);
const RELAY_TIMEOUT: Duration = Duration::from_secs(5);

/// Calls this node's replicas directly, and other nodes on their peer ports.
pub struct ForwardingConnector {
    pub cluster: ClusterNode,
    pub peer_address: String,
    pub shards: Arc<ShardService>,
    pub peers: GrpcConnector,
}

impl ForwardingConnector {
    /// Executes a routed write. A follower passes it on to a leader that the sender cannot reach.
    pub async fn write_or_relay(&self, mut request: WriteRequest) -> Result<WriteResponse> {
        let route = request
            .target
            .as_mut()
            .and_then(|target| target.route.as_mut());
        let Some(node_id) = route.and_then(|route| route.unreachable_leader_node_id.take()) else {
            return self.shards.write(request).await;
        };
        Box::pin(self.relay_write(node_id, request)).await
    }

    async fn relay_write(&self, node_id: u64, request: WriteRequest) -> Result<WriteResponse> {
        let refusal = match self.shards.write(request.clone()).await {
            Err(error)
                if error.code() == ErrorCode::NotLeader
                    && error.leader_node_id == Some(node_id) =>
            {
                error
            }
            result => return result,
        };
        let topology = self.cluster.get_topology()?;
        let Some(leader) = topology.nodes.iter().find(|node| node.id == node_id) else {
            return Err(refusal);
        };
        // A write that is sent to a failed node has an unknown outcome.
        let answers_ping =
            async |duration| matches!(timeout(duration, self.peers.ping(leader)).await, Ok(Ok(())));
        if !answers_ping(PING_TIMEOUT).await {
            return Err(refusal);
        }
        // A leader that is only slow may yet refuse the write, which a timeout would hide.
        let wait_for_silence = async {
            sleep(PING_TIMEOUT).await;
            while answers_ping(RELAY_TIMEOUT).await {
                sleep(PING_TIMEOUT).await;
            }
        };
        tokio::select! {
            result = self.peers.write(leader, request) => result,
            () = wait_for_silence => Err(Error::outcome_unknown(format!(
                "node {node_id} did not answer a ping within {RELAY_TIMEOUT:?}"
            ))),
        }
    }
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

    fn uses_tls(&self) -> bool {
        self.peers.uses_tls()
    }

    fn get_admin_client(&self, node: &Node) -> Result<AdminClient<GrpcChannel>> {
        self.peers.get_admin_client(node)
    }

    async fn confirm_leadership(&self, node: &Node, shard: ShardRoute) -> Result<bool> {
        if self.is_local(node) {
            Ok(confirm_leadership(&self.cluster, &shard).await)
        } else {
            self.peers.confirm_leadership(node, shard).await
        }
    }

    fn is_local(&self, node: &Node) -> bool {
        node.peer_address == self.peer_address
    }
}
