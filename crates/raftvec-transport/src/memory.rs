//! A network within one process, for tests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Handler, Service, Transport, TransportError};

/// Lets a paused tokio clock advance while nodes exchange messages.
const ONE_WAY_DELAY: Duration = Duration::from_millis(1);

/// Connects handlers by address, with directed partitions.
#[derive(Clone, Default)]
pub struct MemoryNetwork {
    state: Arc<Mutex<NetworkState>>,
}

#[derive(Default)]
struct NetworkState {
    handlers: BTreeMap<String, BTreeMap<Service, Arc<dyn Handler>>>,
    blocked_links: BTreeSet<(String, String)>,
}

impl MemoryNetwork {
    /// Returns the transport with which the node at `address` sends.
    pub fn create_transport(&self, address: &str) -> Arc<dyn Transport> {
        Arc::new(MemoryTransport {
            network: self.clone(),
            source: address.to_owned(),
        })
    }

    /// Routes the requests for `service` at `address` to `handler`.
    pub fn register_handler(&self, address: &str, service: Service, handler: Arc<dyn Handler>) {
        self.state
            .lock()
            .handlers
            .entry(address.to_owned())
            .or_default()
            .insert(service, handler);
    }

    /// Makes `address` refuse connections, as after its process has exited.
    pub fn remove_handlers(&self, address: &str) {
        self.state.lock().handlers.remove(address);
    }

    /// Drops the requests and responses that `source` sends to `destination`.
    pub fn block_link(&self, source: &str, destination: &str) {
        self.state
            .lock()
            .blocked_links
            .insert((source.to_owned(), destination.to_owned()));
    }

    /// Undoes every [`Self::block_link`].
    pub fn unblock_links(&self) {
        self.state.lock().blocked_links.clear();
    }

    async fn traverse_link(&self, source: &str, destination: &str) {
        tokio::time::sleep(ONE_WAY_DELAY).await;
        let link = (source.to_owned(), destination.to_owned());
        if self.state.lock().blocked_links.contains(&link) {
            std::future::pending().await
        }
    }

    fn find_handler(&self, address: &str, service: Service) -> Option<Arc<dyn Handler>> {
        self.state
            .lock()
            .handlers
            .get(address)?
            .get(&service)
            .cloned()
    }
}

struct MemoryTransport {
    network: MemoryNetwork,
    source: String,
}

#[async_trait]
impl Transport for MemoryTransport {
    async fn call(
        &self,
        address: &str,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        let exchange = async {
            self.network.traverse_link(&self.source, address).await;
            let response = match self.network.find_handler(address, service) {
                Some(handler) => handler
                    .handle(request)
                    .await
                    .map_err(|error| TransportError::Rejected(error.to_string())),
                None => Err(TransportError::Unreachable(format!(
                    "{address} has no handler"
                ))),
            };
            self.network.traverse_link(address, &self.source).await;
            response
        };
        tokio::time::timeout(timeout, exchange)
            .await
            .map_err(|_| TransportError::Timeout)?
    }
}
