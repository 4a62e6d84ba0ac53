//! The pool of outgoing connections.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::TcpConfig;
use super::connection::Connection;
use super::handshake::TrafficClass;
use crate::{Service, Transport, TransportError};

/// A request of this size occupies a 1 Gbit/s link for 1 ms.
const MIN_LARGE_REQUEST_BYTES: usize = 128 << 10;
/// One task on each side drives a connection, and networks limit the rate of a single TCP stream.
const MAX_BULK_CONNECTION_COUNT: usize = 4;
/// Probes and status requests reach many peers once, and each open connection costs both nodes
/// buffers and keepalive packets.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Peer {
    /// By [`TrafficClass`]. Each call in progress holds a reference, so the reference count is a
    /// connection's load.
    connections: [Vec<Arc<Connection>>; TrafficClass::ALL.len()],
    /// Whether a call has started since the last sweep.
    is_recently_used: bool,
    /// Its connections stay open, so that an election does not wait for a handshake.
    is_raft_peer: bool,
}

impl Peer {
    fn is_needed(&self) -> bool {
        let mut connections = self.connections.iter().flatten();
        connections.any(|connection| {
            !connection.has_failed()
                && (self.is_recently_used || self.is_raft_peer || Arc::strong_count(connection) > 1)
        })
    }
}

struct PeerTable {
    peers: HashMap<String, Peer>,
    swept_at: Instant,
}

impl PeerTable {
    fn record_call(&mut self, address: &str, service: Service) -> &mut Peer {
        if self.swept_at.elapsed() >= IDLE_TIMEOUT {
            self.remove_idle_peers();
        }
        let peer = self.peers.entry(address.to_owned()).or_default();
        peer.is_recently_used = true;
        peer.is_raft_peer |= service == Service::Raft;
        peer
    }

    fn remove_idle_peers(&mut self) {
        self.swept_at = Instant::now();
        self.peers.retain(|_, peer| peer.is_needed());
        for peer in self.peers.values_mut() {
            peer.is_recently_used = false;
        }
    }
}

/// Calls the [`crate::PeerServer`]s of other nodes. It connects on first use and after a failure,
/// and its calls close the idle connections to nodes with which it shares no Raft group.
pub struct TcpTransport {
    config: TcpConfig,
    peers: Mutex<PeerTable>,
}

impl TcpTransport {
    /// Creates a transport without connections.
    pub fn new(config: TcpConfig) -> Self {
        Self {
            config,
            peers: Mutex::new(PeerTable {
                peers: HashMap::new(),
                swept_at: Instant::now(),
            }),
        }
    }

    /// Returns the least loaded connection of `class`, or a new one if all are in use and the class
    /// may have another.
    fn select_connection(
        &self,
        address: &str,
        service: Service,
        class: TrafficClass,
    ) -> Arc<Connection> {
        let max_count = match class {
            TrafficClass::Small | TrafficClass::Large => 1,
            TrafficClass::Bulk => MAX_BULK_CONNECTION_COUNT,
        };
        let mut peers = self.peers.lock();
        let pool = &mut peers.record_call(address, service).connections[class as usize];
        pool.retain(|connection| !connection.has_failed());
        let least_loaded = pool
            .iter()
            .min_by_key(|connection| Arc::strong_count(connection));
        if let Some(connection) = least_loaded
            && (Arc::strong_count(connection) == 1 || pool.len() == max_count)
        {
            return connection.clone();
        }
        let connection = Arc::new(Connection::open(address, class, &self.config));
        pool.push(connection.clone());
        connection
    }

    async fn call_in_class(
        &self,
        class: TrafficClass,
        address: &str,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        let connection = self.select_connection(address, service, class);
        tokio::time::timeout(timeout, connection.call(service, request))
            .await
            .map_err(|_| TransportError::Timeout)?
    }
}

#[async_trait]
impl Transport for TcpTransport {
    async fn call(
        &self,
        address: &str,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        let class = if request.len() < MIN_LARGE_REQUEST_BYTES {
            TrafficClass::Small
        } else {
            TrafficClass::Large
        };
        self.call_in_class(class, address, service, request, timeout)
            .await
    }

    async fn call_bulk(
        &self,
        address: &str,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        self.call_in_class(TrafficClass::Bulk, address, service, request, timeout)
            .await
    }

    fn get_bulk_runtime(&self) -> Handle {
        self.config.bulk_runtime.clone()
    }
}
