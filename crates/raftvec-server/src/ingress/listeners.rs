//! Binds the node's three ports and serves routes on them.

use std::future::ready;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::AsRawFd;

use anyhow::Context;
use axum::Router;
use axum_server::tls_rustls::RustlsConfig;
use futures::{Stream, TryStreamExt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::sync::CancellationToken;
use tonic::transport::server::TcpIncoming;

use crate::NodeConfig;
use crate::ingress::connections::{PortProtocol, serve_connections};
use crate::ingress::credentials::Credentials;

/// When a cluster starts, all its nodes connect to the catalog's nodes at once.
const LISTEN_BACKLOG: u32 = 4_096;

pub struct Listeners {
    pub http: TcpListener,
    pub grpc: TcpListener,
    pub peer: TcpListener,
}

impl Listeners {
    pub fn bind(config: &NodeConfig, credentials: &Credentials) -> anyhow::Result<Self> {
        raise_descriptor_limit();
        let bind = |flag, address| {
            bind_listener(flag, address, |address| {
                credentials.check_listen_address(flag, address)
            })
        };
        Ok(Self {
            http: bind("--http-addr", &config.http_addr)?,
            grpc: bind("--grpc-addr", &config.grpc_addr)?,
            peer: bind("--peer-addr", &config.peer_addr)?,
        })
    }
}

pub fn bind_listener(
    flag: &str,
    address: &str,
    check_address: impl FnOnce(SocketAddr) -> anyhow::Result<()>,
) -> anyhow::Result<TcpListener> {
    let describe_failure = || format!("cannot listen on {flag} {address:?}");
    let socket_address = address
        .to_socket_addrs()
        .with_context(describe_failure)?
        .next()
        .with_context(describe_failure)?;
    check_address(socket_address)?;
    listen_on_address(socket_address).with_context(describe_failure)
}

fn listen_on_address(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!(%error, maximum, "cannot raise the limit of open files");
    }
}

/// The percentage of the file descriptors up to which a port accepts connections. The rest remains
/// for the log, snapshots and outgoing connections.
#[derive(Clone, Copy)]
pub enum DescriptorShare {
    Client = 75,
    /// Greater, so that clients cannot keep a restarted peer from connecting.
    Peer = 85,
}

/// The kernel assigns the lowest free number, so all below that of `stream` are in use.
fn has_descriptor_reserve(stream: &TcpStream, share: DescriptorShare) -> bool {
    getrlimit(Resource::Nofile)
        .current
        .is_none_or(|limit| (stream.as_raw_fd() as u64) < limit.saturating_mul(share as u64) / 100)
}

/// Yields the connections of `listener` that leave the descriptor reserve, with `TCP_NODELAY` set.
pub fn accept_connections(
    listener: TcpListener,
    share: DescriptorShare,
) -> impl Stream<Item = io::Result<TcpStream>> {
    TcpIncoming::from(listener)
        .with_nodelay(Some(true))
        .try_filter(move |stream| ready(has_descriptor_reserve(stream, share)))
}

/// Serves HTTP until `stop` is cancelled and the requests in progress have finished.
pub async fn serve_http(
    listener: TcpListener,
    routes: Router,
    tls: Option<RustlsConfig>,
    shutdown_request: CancellationToken,
    stop: CancellationToken,
) -> anyhow::Result<()> {
    let incoming = accept_connections(listener, DescriptorShare::Client);
    let tls = tls.map(|config| config.get_inner().into());
    serve_connections(
        PortProtocol::Http { shutdown_request },
        incoming,
        routes,
        tls,
        stop,
    )
    .await
}
