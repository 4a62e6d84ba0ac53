//! A client whose calls a test intercepts, so that a race has one order.

use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use raftvec_api::admin_client::AdminClient;
use raftvec_api::{
    GetTopologyRequest, Node, ReadRequest, ReadResponse, Result, Topology, WriteRequest,
    WriteResponse, read_request,
};
use raftvec_client::{Client, GrpcChannel, GrpcConfig, GrpcConnector, NodeConnector};
use tokio::time::Instant;

use super::{Duration, Fixture};

type Hook = Option<Shared<BoxFuture<'static, ()>>>;

#[derive(Default)]
pub struct Interception {
    /// Replaces every topology.
    pub topology: Option<Topology>,
    /// Completes before the first write is sent.
    pub before_write: Hook,
    /// Completes before the first scroll is sent.
    pub before_scroll: Hook,
}

impl Fixture {
    pub fn connect_intercepted(&self, interception: Interception) -> Result<Client> {
        let connector = InterceptingConnector {
            inner: GrpcConnector::new(GrpcConfig::default())?,
            interception,
        };
        let addresses = self.cluster.list_grpc_addresses();
        Ok(Client::with_connector(addresses, Arc::new(connector)))
    }
}

struct InterceptingConnector {
    inner: GrpcConnector,
    interception: Interception,
}

#[tonic::async_trait]
impl NodeConnector for InterceptingConnector {
    async fn write(&self, node: &Node, request: WriteRequest) -> Result<WriteResponse> {
        if let Some(hook) = self.interception.before_write.clone() {
            hook.await;
        }
        self.inner.write(node, request).await
    }

    async fn read(
        &self,
        node: &Node,
        request: ReadRequest,
        send_time: Option<Instant>,
    ) -> Result<ReadResponse> {
        if let Some(hook) = self.interception.before_scroll.clone()
            && matches!(request.operation, Some(read_request::Operation::Scroll(_)))
        {
            hook.await;
        }
        self.inner.read(node, request, send_time).await
    }

    fn get_batch_delay(&self, node: &Node) -> Duration {
        self.inner.get_batch_delay(node)
    }

    async fn get_topology(&self, node: &Node, request: GetTopologyRequest) -> Result<Topology> {
        match &self.interception.topology {
            Some(topology) => Ok(topology.clone()),
            None => self.inner.get_topology(node, request).await,
        }
    }

    fn get_admin_client(&self, node: &Node) -> Result<AdminClient<GrpcChannel>> {
        self.inner.get_admin_client(node)
    }
}
