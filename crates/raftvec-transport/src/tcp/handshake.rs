//! Establishment of a connection, on both ends: socket options, preface and TLS.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::either::Either;

use super::TcpConfig;

/// Magic and protocol version. No TLS or HTTP/2 connection starts with its first byte.
const PREFACE: [u8; 4] = *b"RVP\x01";
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The kernel repeats a lost SYN only after 1 s, which would delay the recovery from a partition.
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// The kernel closes a connection whose data or keepalive probes are unacknowledged for this long.
/// After a partition, a new connection is then not subject to the retransmission backoff.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(6);
/// Replaces that timeout at the calling end of [`TrafficClass::Small`], whose calls have expired by
/// then.
const SMALL_UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_millis(1_500);

/// An established connection.
pub(super) type PeerStream = Either<TcpStream, TlsStream<TcpStream>>;

/// What a connection carries. Frames are never interleaved, so each class has its own connections.
#[derive(Clone, Copy, Debug)]
pub(super) enum TrafficClass {
    /// Heartbeats, votes, ReadIndex and ordinary appends.
    Small = 0,
    /// Requests whose transmission would delay the small ones.
    Large = 1,
    /// [`crate::Transport::call_bulk`].
    Bulk = 2,
}

impl TrafficClass {
    /// All classes, in the order of their numbers.
    pub const ALL: [Self; 3] = [Self::Small, Self::Large, Self::Bulk];
}

/// Connects to `address` (host:port).
pub(super) async fn connect_stream(
    address: &str,
    class: TrafficClass,
    config: &TcpConfig,
) -> io::Result<PeerStream> {
    let mut stream = connect_to_host(address, config.local_ip).await?;
    let unacknowledged_timeout = match class {
        TrafficClass::Small => SMALL_UNACKNOWLEDGED_TIMEOUT,
        TrafficClass::Large | TrafficClass::Bulk => UNACKNOWLEDGED_TIMEOUT,
    };
    set_socket_options(&stream, unacknowledged_timeout)?;
    let preface = [PREFACE.as_slice(), &[class as u8]].concat();
    stream.write_all(&preface).await?;
    let Some(tls) = &config.tls else {
        return Ok(Either::Left(stream));
    };
    let handshake = tls.connector.connect(parse_server_name(address)?, stream);
    let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    Ok(Either::Right(stream.into()))
}

/// Consumes the preface, or returns `None` and consumes nothing if the client uses another protocol.
pub(super) async fn read_preface(stream: &mut TcpStream) -> io::Result<Option<TrafficClass>> {
    let read_class = async {
        let mut bytes = [0; PREFACE.len() + 1];
        stream.peek(&mut bytes).await?;
        if bytes[0] != PREFACE[0] {
            return Ok(None);
        }
        stream.read_exact(&mut bytes).await?;
        let [preface @ .., class_number] = bytes;
        match TrafficClass::ALL.get(usize::from(class_number)) {
            Some(&class) if preface == PREFACE => Ok(Some(class)),
            _ => Err(io::Error::other(format!(
                "preface={bytes:?} is not {PREFACE:?} followed by a traffic class"
            ))),
        }
    };
    timeout(HANDSHAKE_TIMEOUT, read_class).await?
}

/// Completes an incoming connection whose preface has been read.
pub(super) async fn accept_stream(stream: TcpStream, config: &TcpConfig) -> io::Result<PeerStream> {
    set_socket_options(&stream, UNACKNOWLEDGED_TIMEOUT)?;
    let Some(tls) = &config.tls else {
        return Ok(Either::Left(stream));
    };
    let stream = timeout(HANDSHAKE_TIMEOUT, tls.acceptor.accept(stream)).await??;
    Ok(Either::Right(stream.into()))
}

/// Tries each IP address of the host in turn.
async fn connect_to_host(address: &str, local_ip: Option<IpAddr>) -> io::Result<TcpStream> {
    let mut result = Err(io::Error::other("the host has no IP address"));
    for remote_address in lookup_host(address).await? {
        result = connect_to_address(remote_address, local_ip).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

/// The first attempt stays open beside the retries, because a round trip may exceed their interval.
async fn connect_to_address(
    address: SocketAddr,
    local_ip: Option<IpAddr>,
) -> io::Result<TcpStream> {
    let retries = async {
        sleep(CONNECT_RETRY_INTERVAL).await;
        loop {
            if let Ok(result) =
                timeout(CONNECT_RETRY_INTERVAL, connect_socket(address, local_ip)).await
            {
                return result;
            }
        }
    };
    tokio::select! {
        biased;
        result = timeout(CONNECT_TIMEOUT, connect_socket(address, local_ip)) => result?,
        result = retries => result,
    }
}

async fn connect_socket(address: SocketAddr, local_ip: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    if let Some(ip) = local_ip.filter(|ip| ip.is_ipv4() == address.is_ipv4()) {
        socket.bind((ip, 0).into())?;
    }
    socket.connect(address).await
}

fn set_socket_options(stream: &TcpStream, unacknowledged_timeout: Duration) -> io::Result<()> {
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_INTERVAL)
        .with_interval(KEEPALIVE_INTERVAL);
    let socket = SockRef::from(stream);
    socket.set_tcp_keepalive(&keepalive)?;
    socket.set_tcp_user_timeout(Some(unacknowledged_timeout))?;
    stream.set_nodelay(true)
}

pub(super) fn parse_server_name(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)
}
