//! Request and response messaging between raftvec nodes.
//!
//! Replication and cluster code depend on [`Transport`] alone, so they run unchanged over TCP
//! and in memory.

mod memory;
mod message;
mod tcp;

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::runtime::Handle;

pub use memory::MemoryNetwork;
pub use message::{
    decode_message, deserialize_or_default, encode_message, encode_versioned_message,
};
pub use tcp::{PeerServer, PeerTls, TcpConfig, TcpTransport, TlsError};

/// Size limit of a request or a response.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// The subsystem that a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Service {
    /// Log replication, elections, ReadIndex and rejoin polls.
    Raft = 0,
    /// Snapshot files.
    Transfer = 1,
    /// Node heartbeats and catalog requests.
    Cluster = 2,
}

impl Service {
    /// All services, in the order of their numbers.
    pub const ALL: [Self; 3] = [Self::Raft, Self::Transfer, Self::Cluster];
}

/// Why a call has no response. In every case the peer may have processed the request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    /// The connection was refused or lost.
    #[error("peer is unreachable: {0}")]
    Unreachable(String),
    /// No response arrived in time.
    #[error("peer did not respond before the timeout")]
    Timeout,
    /// The peer's handler failed, or a message could not be decoded.
    #[error("{0}")]
    Rejected(String),
}

/// Sends requests to other nodes.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Sends `request` to the node at `address` and returns its response. Concurrent calls may
    /// arrive in any order.
    async fn call(
        &self,
        address: &str,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, TransportError>;

    /// Like [`Transport::call`], but on other connections and at a lower CPU priority on both
    /// nodes, so that a large response never delays a heartbeat or a query.
    async fn call_bulk(
        &self,
        address: &str,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        self.call(address, service, request, timeout).await
    }

    /// Returns the runtime that drives bulk calls. Work on their data belongs there too, where it
    /// cannot delay the tasks that answer queries.
    fn get_bulk_runtime(&self) -> Handle {
        Handle::current()
    }
}

/// Answers the requests for one [`Service`].
#[async_trait]
pub trait Handler: Send + Sync + 'static {
    /// Returns the response to `request`. The future is dropped if the caller stops waiting.
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError>;
}
