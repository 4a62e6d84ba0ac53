//! A TCP proxy in front of one node's peer port. It tells senders apart by their loopback IP.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

const BUFFER_BYTES: usize = 64 << 10;

/// What happens to the connections that one sender opens. Held bytes are delivered late, when the
/// fault ends, as TCP does after a partition.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkFault {
    Reset,
    HoldRequests,
    HoldResponses,
}

pub type LinkFaults = BTreeSet<(IpAddr, LinkFault)>;

/// A bandwidth that all connections of a proxy share.
struct RateLimit {
    bytes_per_s: u64,
    busy_until: Mutex<Instant>,
}

impl RateLimit {
    /// Returns the time at which `byte_count` further bytes have been transmitted.
    fn reserve_bytes(&self, byte_count: usize) -> Instant {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s as f64);
        let mut busy_until = self.busy_until.lock();
        *busy_until = Instant::now().max(*busy_until) + duration;
        *busy_until
    }
}

/// Relays connections to a node's peer port until it is dropped.
pub struct Proxy {
    /// The address that the node must advertise.
    pub address: SocketAddr,
    link_faults: watch::Sender<LinkFaults>,
    response_limit: Arc<OnceLock<RateLimit>>,
    _task: AbortOnDropHandle<()>,
}

impl Proxy {
    /// Listens on a free port of the IP of `target`.
    pub async fn start(target: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind((target.ip(), 0)).await?;
        let (link_faults, receiver) = watch::channel(LinkFaults::new());
        let response_limit = Arc::new(OnceLock::new());
        Ok(Self {
            response_limit: response_limit.clone(),
            address: listener.local_addr()?,
            link_faults,
            _task: AbortOnDropHandle::new(tokio::spawn(accept_connections(
                listener,
                target,
                receiver,
                response_limit,
            ))),
        })
    }

    /// Caps the node's responses, which include snapshot blocks. Only the first call has an effect.
    pub fn limit_response_rate(&self, bytes_per_s: u64) {
        self.response_limit.get_or_init(|| RateLimit {
            bytes_per_s,
            busy_until: Mutex::new(Instant::now()),
        });
    }

    pub(crate) fn set_link_faults(&self, link_faults: LinkFaults) {
        self.link_faults.send_replace(link_faults);
    }
}

async fn accept_connections(
    listener: TcpListener,
    target: SocketAddr,
    link_faults: watch::Receiver<LinkFaults>,
    response_limit: Arc<OnceLock<RateLimit>>,
) {
    let mut connections = JoinSet::new();
    loop {
        if let Ok((stream, sender)) = listener.accept().await {
            let link = Link {
                sender: sender.ip(),
                link_faults: link_faults.clone(),
                response_limit: response_limit.clone(),
            };
            connections.spawn(link.serve_connection(stream, target));
        }
        while connections.try_join_next().is_some() {}
    }
}

struct Link {
    sender: IpAddr,
    link_faults: watch::Receiver<LinkFaults>,
    response_limit: Arc<OnceLock<RateLimit>>,
}

impl Link {
    async fn serve_connection(self, inbound: TcpStream, target: SocketAddr) {
        tokio::select! {
            biased;
            () = self.wait_for_state(LinkFault::Reset, true) => {}
            // Closing both sockets passes an error on to the nodes.
            _ = self.relay_connection(inbound, target) => {}
        }
    }

    async fn relay_connection(
        &self,
        mut inbound: TcpStream,
        target: SocketAddr,
    ) -> io::Result<((), ())> {
        self.wait_for_state(LinkFault::HoldRequests, false).await;
        let mut outbound = TcpStream::connect(target).await?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        let (inbound_reader, inbound_writer) = inbound.split();
        let (outbound_reader, outbound_writer) = outbound.split();
        tokio::try_join!(
            self.relay_bytes(inbound_reader, outbound_writer, LinkFault::HoldRequests),
            self.relay_bytes(outbound_reader, inbound_writer, LinkFault::HoldResponses),
        )
    }

    async fn relay_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        hold: LinkFault,
    ) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let result = reader.read(&mut buffer).await;
            if let (LinkFault::HoldResponses, Some(limit), Ok(length)) =
                (hold, self.response_limit.get(), &result)
            {
                sleep_until(limit.reserve_bytes(*length)).await;
            }
            self.wait_for_state(hold, false).await;
            match result? {
                0 => return writer.shutdown().await,
                length => writer.write_all(&buffer[..length]).await?,
            }
        }
    }

    async fn wait_for_state(&self, link_fault: LinkFault, is_present: bool) {
        let mut receiver = self.link_faults.clone();
        // An error means that the proxy was dropped, which also aborts this task.
        _ = receiver
            .wait_for(|link_faults| link_faults.contains(&(self.sender, link_fault)) == is_present)
            .await;
    }
}
