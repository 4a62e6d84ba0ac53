//! Measures the CPU time per call of both peer transports.

mod grpc;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use async_trait::async_trait;
use bytes::{Buf, Bytes};
use futures::StreamExt;
use raftvec_transport::{
    Handler, PeerServer, Service, TcpConfig, TcpTransport, Transport, TransportError,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Endpoint, Server};

use crate::grpc::{GrpcTransport, create_peer_service};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUND_COUNT: usize = 3;
const RUN_DURATION: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: u32 = 1 << 20;
/// Response bytes and concurrent calls: a heartbeat, many heartbeats, a paced part, whole blocks.
const WORKLOADS: [(u32, usize); 4] = [(64, 1), (64, 16), (32 << 10, 1), (MAX_RESPONSE_BYTES, 8)];

/// Responds with as many bytes as the request asks for.
struct SizedResponder(Bytes);

#[async_trait]
impl Handler for SizedResponder {
    async fn handle(&self, mut request: Bytes) -> Result<Bytes, TransportError> {
        Ok(self.0.slice(..request.get_u32() as usize))
    }
}

fn create_handler(_: Service) -> Arc<dyn Handler> {
    Arc::new(SizedResponder(vec![1; MAX_RESPONSE_BYTES as usize].into()))
}

#[derive(Clone)]
struct Candidate {
    name: &'static str,
    address: String,
    transport: Arc<dyn Transport>,
}

fn bind_listener() -> Result<(String, TcpIncoming)> {
    let incoming = TcpIncoming::bind("127.0.0.1:0".parse()?)?.with_nodelay(Some(true));
    Ok((incoming.local_addr()?.to_string(), incoming))
}

fn start_grpc() -> Result<Candidate> {
    let (address, incoming) = bind_listener()?;
    let service = create_peer_service(create_handler);
    tokio::spawn(Server::builder().serve_with_incoming(service, incoming));
    let transport = GrpcTransport::new(|address| {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|error| TransportError::Unreachable(error.to_string()))?
            .initial_stream_window_size(8 << 20)
            .initial_connection_window_size(32 << 20)
            .max_frame_size(1 << 20);
        Ok(endpoint.connect_lazy())
    });
    Ok(Candidate {
        name: "grpc",
        address,
        transport: Arc::new(transport),
    })
}

fn start_frames() -> Result<Candidate> {
    let (address, incoming) = bind_listener()?;
    let config = TcpConfig {
        tls: None,
        local_ip: None,
        bulk_runtime: Handle::current(),
    };
    let server = PeerServer::new(config.clone(), create_handler, CancellationToken::new());
    tokio::spawn(server.intercept_connections(incoming).count());
    Ok(Candidate {
        name: "frames",
        address,
        transport: Arc::new(TcpTransport::new(config)),
    })
}

/// Returns the number of calls completed before `deadline`.
async fn send_calls(candidate: Candidate, response_bytes: u32, deadline: Instant) -> Result<u32> {
    let (transport, address) = (&candidate.transport, &candidate.address);
    let mut call_count = 0;
    while Instant::now() < deadline {
        let request = Bytes::copy_from_slice(&response_bytes.to_be_bytes());
        let call = if response_bytes < MAX_RESPONSE_BYTES {
            transport.call(address, Service::Transfer, request, CALL_TIMEOUT)
        } else {
            transport.call_bulk(address, Service::Transfer, request, CALL_TIMEOUT)
        };
        call.await?;
        call_count += 1;
    }
    Ok(call_count)
}

fn get_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}

async fn measure_calls(
    candidate: &Candidate,
    response_bytes: u32,
    concurrency: usize,
) -> Result<()> {
    let (deadline, initial_cpu_time) = (Instant::now() + RUN_DURATION, get_cpu_time()?);
    let callers = (0..concurrency).map(|_| send_calls(candidate.clone(), response_bytes, deadline));
    let call_counts = JoinSet::from_iter(callers).join_all().await;
    let call_count = call_counts.into_iter().sum::<Result<u32>>()?;
    println!(
        "response_bytes={response_bytes} concurrency={concurrency} transport={} \
         calls_per_s={:.0} cpu_per_call={:.1?}",
        candidate.name,
        f64::from(call_count) / RUN_DURATION.as_secs_f64(),
        (get_cpu_time()? - initial_cpu_time) / call_count
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let candidates = [start_grpc()?, start_frames()?];
    for (response_bytes, concurrency) in WORKLOADS {
        for _ in 0..ROUND_COUNT {
            for candidate in &candidates {
                measure_calls(candidate, response_bytes, concurrency).await?;
            }
        }
    }
    Ok(())
}
