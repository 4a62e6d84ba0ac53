//! Serves gRPC with one task for each connection.
//!
//! tonic's server has a further task for each call. Their wakeups of each other wake a second
//! thread, and a unary response takes two packets. Journal 220 has the cost.

mod connection_task;
mod metered_socket;
mod read_throttle;
mod request_prefetch;
mod unsent_errors;

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use futures::{Stream, TryFutureExt};
use hyper::Request;
use hyper::body::{Body as _, Incoming};
use hyper::rt::Executor;
use hyper::server::conn::http2::Builder;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use raftvec_resources::get_memory_budget;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use self::connection_task::{StreamExecutor, run_connection};
use self::metered_socket::MeteredSocket;
use self::read_throttle::{ReadPause, compute_read_limit};
pub use self::request_prefetch::WindowRefusal;
use self::request_prefetch::prefetch_body;
use self::unsent_errors::UnsentErrors;
use crate::ingress::connection_eviction::get_read_limit;
use crate::ingress::connection_monitor::ConnectionMonitor;
use crate::ingress::connections::{PortProtocol, serve_connections};

const DATA_STREAM_PATH: &str = "/raftvec.v1.DataStream/Exchange";
/// The windows and the frame size apply to requests. The client sets those for responses.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const MAX_FRAME_BYTES: u32 = 256 << 10;
/// Frees the connections of clients that disappeared without closing them.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// After a pause, a node finds all the requests that its callers have since cancelled. The
/// library's default of 20 would close the connection, and fail the other requests on it.
const MAX_CANCELLED_STREAM_COUNT: usize = 16_384;
/// The reads and writes that a port admits.
const MAX_STREAM_COUNT: u32 = 16_384;

/// Serves `routes` until `stop` is cancelled and the requests in progress have finished.
pub async fn serve_grpc(
    incoming: impl Stream<Item = io::Result<TcpStream>>,
    routes: Router,
    tls: Option<TlsAcceptor>,
    stop: CancellationToken,
) -> anyhow::Result<()> {
    serve_connections(PortProtocol::Grpc, incoming, routes, tls, stop).await
}

pub async fn serve_http2(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    monitor: Arc<ConnectionMonitor>,
    routes: Router,
    stop: &CancellationToken,
) -> io::Result<()> {
    let (executor, stream) = (StreamExecutor::default(), MeteredSocket::new(stream));
    let unsent_errors = Arc::new(UnsentErrors::new(monitor.backlog.clone()));
    let service = {
        let (service, backlog) = (monitor.create_service(routes), monitor.backlog.clone());
        let (executor, unsent_errors) = (executor.clone(), unsent_errors.clone());
        service_fn(move |request: Request<Incoming>| {
            let mut request = request.map(Body::new);
            if request.uri().path() == DATA_STREAM_PATH {
                executor.execute(prefetch_body(&mut request, backlog.clone()));
            }
            let unsent_errors = unsent_errors.clone();
            service.call(request).inspect_ok(move |response| {
                if response.is_end_stream() {
                    unsent_errors.record_error();
                }
            })
        })
    };
    let connection = Builder::new(executor.clone())
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .max_pending_accept_reset_streams(MAX_CANCELLED_STREAM_COUNT)
        .serve_connection(TokioIo::new(stream.clone()), service);
    let connection = pin!(connection);
    let mut serve = pin!(
        monitor.supervise_connection(connection, stop, |connection| {
            connection.graceful_shutdown()
        })
    );
    let (budget, mut pause) = (get_memory_budget(), ReadPause::default());
    let serve = poll_fn(|context| {
        let (call_count, spare_bytes) = (
            monitor.backlog.count_running_calls(),
            budget.get_spare_backlog_bytes(),
        );
        stream.set_read_paused(pause.poll_is_paused(context, call_count, spare_bytes));
        let poll = serve.as_mut().poll(context);
        unsent_errors.update_charge(stream.is_blocked())?;
        poll
    });
    let result = run_connection(
        serve,
        &executor,
        |byte_count| {
            let max_bytes = compute_read_limit(budget.get_spare_backlog_bytes());
            stream.set_read_limit(byte_count.min(max_bytes).min(get_read_limit()));
        },
        |context| stream.poll_real_flush(context),
    )
    .await;
    result??.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn one_poll_opens_a_bounded_number_of_streams_and_writes_their_responses() {
        const CALL_COUNT: u32 = 16_000;
        // Each header is an index of HPACK's static table: `POST`, `http` and `/`.
        const HEADER_BLOCK: [u8; 3] = [0x83, 0x86, 0x84];
        let mut input = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
        for index in 0..CALL_COUNT {
            // A HEADERS frame with END_STREAM and END_HEADERS.
            input.extend([0, 0, HEADER_BLOCK.len() as u8, 1, 5]);
            input.extend((2 * index + 1).to_be_bytes());
            input.extend(HEADER_BLOCK);
        }
        let (mut client, server) = duplex(16 << 20);
        client.write_all(&input).await.unwrap();
        let call_count = Arc::new(AtomicUsize::new(0));
        let counter = call_count.clone();
        let routes = Router::new().fallback(async move || {
            counter.fetch_add(1, Relaxed);
        });
        let stop = CancellationToken::new();
        let mut serve = pin!(serve_http2(server, Arc::default(), routes, &stop));
        let (mut total_count, mut output) = (0, Vec::with_capacity(16 << 20));
        while total_count < CALL_COUNT as usize {
            assert!(futures::poll!(&mut serve).is_pending());
            let new_count = call_count.swap(0, Relaxed);
            assert!(new_count < 3_000, "new_count={new_count}");
            total_count += new_count;
            tokio::task::yield_now().await;
            let _ = futures::poll!(pin!(client.read_buf(&mut output)));
            // A response has at least a frame header.
            assert!(output.len() >= 9 * total_count, "total_count={total_count}");
        }
    }
}
