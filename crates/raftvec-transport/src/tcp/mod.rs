//! The transport between real nodes: calls multiplexed as frames on long-lived TCP connections.
//!
//! A connection starts with a plaintext preface, continues with a mutual TLS handshake if the nodes
//! have certificates, and then carries frames. Journal 045 compares this with a gRPC call for each
//! request.

mod client;
mod connection;
mod frame;
mod handshake;
mod server;
mod tls;

use std::net::IpAddr;

use tokio::runtime::Handle;

pub use self::client::TcpTransport;
use self::handshake::TrafficClass;
pub use self::server::PeerServer;
pub use self::tls::{PeerTls, TlsError};

/// The settings of both ends of a node's peer connections.
#[derive(Clone)]
pub struct TcpConfig {
    /// Connections are plaintext and unauthenticated without it.
    pub tls: Option<PeerTls>,
    /// Source address of outgoing connections.
    pub local_ip: Option<IpAddr>,
    /// Drives the connections of [`crate::Transport::call_bulk`] and runs their handlers.
    pub bulk_runtime: Handle,
}

impl TcpConfig {
    fn select_runtime(&self, class: TrafficClass) -> Handle {
        match class {
            TrafficClass::Small | TrafficClass::Large => Handle::current(),
            TrafficClass::Bulk => self.bulk_runtime.clone(),
        }
    }
}
