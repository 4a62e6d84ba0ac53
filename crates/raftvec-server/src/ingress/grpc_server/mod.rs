//! Serves gRPC with one task for each connection.
//!
//! tonic's server has a further task for each call. Their wakeups of each other wake a second
//! thread, and a unary response takes two packets. Journal 220 has the cost.

mod connection_task;
mod deferred_flush;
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
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use self::connection_task::{StreamExecutor, run_connection};
use self::deferred_flush::DeferredFlush;
pub use self::request_prefetch::WindowRefusal;
use self::request_prefetch::prefetch_body;
use self::unsent_errors::UnsentErrors;
use crate::ingress::admission::Protocol;
use crate::ingress::connection_monitor::ConnectionMonitor;
use crate::ingress::connections::serve_connections;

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
/// Twice the requests that a port admits. It bounds the streams that one poll can open.
const MAX_STREAM_COUNT: u32 = 16_384;

/// Serves `routes` until `stop` is cancelled and the requests in progress have finished.
pub async fn serve_grpc(
    incoming: impl Stream<Item = io::Result<TcpStream>>,
    routes: Router,
    tls: Option<TlsAcceptor>,
    stop: CancellationToken,
) -> anyhow::Result<()> {
    serve_connections(Protocol::Grpc, incoming, routes, tls, stop).await
}

pub async fn serve_http2(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    routes: Router,
    stop: &CancellationToken,
) -> io::Result<()> {
    let (executor, stream) = (StreamExecutor::default(), DeferredFlush::new(stream));
    let monitor = Arc::<ConnectionMonitor>::default();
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
    let serve = poll_fn(|context| {
        let poll = serve.as_mut().poll(context);
        unsent_errors.update_charge(stream.get_write_state())?;
        poll
    });
    let result = run_connection(serve, &executor, |context| stream.poll_real_flush(context)).await;
    result??.map_err(io::Error::other)
}
