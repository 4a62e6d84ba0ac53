//! Sends each request to the nodes with its own caller's API key. The proxy has no key of its own.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use async_trait::async_trait;
use parking_lot::Mutex;
use raftvec_api::admin_client::AdminClient;
use raftvec_api::{
    Error, ErrorCode, GetTopologyRequest, Node, ReadRequest, ReadResponse, RefusalDetail, Result,
    Topology, WriteRequest, WriteResponse,
};
use raftvec_client::{GrpcChannel, GrpcConnector, NodeConnector};
use tokio::time::Instant;

/// How the requests of one API key reach the nodes.
pub struct KeyConnector {
    pub connector: Arc<GrpcConnector>,
    /// While it is not empty, a task waits to send it.
    pub unreported_refusals: Mutex<Vec<RefusalDetail>>,
}

tokio::task_local! {
    /// Set while a request is polled.
    pub static REQUEST_KEY: Arc<KeyConnector>;
}

/// Lets all keys share one client, and so its topology, its record of health and its connections.
pub struct ProxyConnector {
    pub without_key: Arc<GrpcConnector>,
    /// A key that was valid lately. Any key may read the topology, which is refreshed by a task.
    topology_key: ArcSwap<GrpcConnector>,
}

impl ProxyConnector {
    pub fn new(without_key: GrpcConnector) -> Self {
        let without_key = Arc::new(without_key);
        Self {
            topology_key: ArcSwap::new(without_key.clone()),
            without_key,
        }
    }

    pub fn set_topology_key(&self, connector: Arc<GrpcConnector>) {
        self.topology_key.store(connector);
    }
}

fn get_request_connector() -> Result<Arc<GrpcConnector>> {
    let connector = REQUEST_KEY.try_with(|key| key.connector.clone());
    connector.map_err(|_| Error::new(ErrorCode::Internal, "the call belongs to no request"))
}

#[async_trait]
impl NodeConnector for ProxyConnector {
    async fn write(&self, node: &Node, request: WriteRequest) -> Result<WriteResponse> {
        get_request_connector()?.write(node, request).await
    }

    async fn read(
        &self,
        node: &Node,
        request: ReadRequest,
        send_time: Option<Instant>,
    ) -> Result<ReadResponse> {
        get_request_connector()?
            .read(node, request, send_time)
            .await
    }

    fn get_batch_delay(&self, node: &Node) -> Duration {
        get_request_connector().map_or(Duration::ZERO, |connector| connector.get_batch_delay(node))
    }

    async fn get_topology(&self, node: &Node, request: GetTopologyRequest) -> Result<Topology> {
        let connector = get_request_connector().unwrap_or_else(|_| self.topology_key.load_full());
        connector.get_topology(node, request).await
    }

    fn bind_to_request(&self) -> Option<Arc<dyn NodeConnector>> {
        Some(get_request_connector().ok()?)
    }

    fn uses_tls(&self) -> bool {
        self.without_key.uses_tls()
    }

    fn get_admin_client(&self, node: &Node) -> Result<AdminClient<GrpcChannel>> {
        get_request_connector()?.get_admin_client(node)
    }

    async fn ping(&self, node: &Node) -> Result<()> {
        match self.without_key.ping(node).await {
            Err(error) if error.code() == ErrorCode::Unauthenticated => Ok(()),
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use raftvec_client::GrpcConfig;

    use super::*;

    #[tokio::test]
    async fn bound_connector_keeps_the_key_after_the_request_scope() {
        let create_connector = || GrpcConnector::new(GrpcConfig::default()).unwrap();
        let proxy = ProxyConnector::new(create_connector());
        let key = Arc::new(KeyConnector {
            connector: Arc::new(create_connector().with_api_key("key").unwrap()),
            unreported_refusals: Mutex::default(),
        });
        let bound = REQUEST_KEY.sync_scope(key.clone(), || proxy.bind_to_request());
        let expected = Arc::as_ptr(&key.connector);
        assert!(std::ptr::addr_eq(Arc::as_ptr(&bound.unwrap()), expected));
        assert!(proxy.bind_to_request().is_none());
    }
}
