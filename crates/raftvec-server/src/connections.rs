//! Accepts the connections of a port, and runs each on a task.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::{Stream, StreamExt};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use raftvec_resources::get_memory_budget;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::admission::Protocol;
use crate::connection_monitor::ConnectionMonitor;
use crate::grpc_server::serve_http2;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// A lack of descriptors would otherwise repeat at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Serves `routes` until `stop` is cancelled and the requests in progress have finished.
pub async fn serve_connections(
    protocol: Protocol,
    incoming: impl Stream<Item = io::Result<TcpStream>>,
    routes: Router,
    tls: Option<TlsAcceptor>,
    stop: CancellationToken,
) -> anyhow::Result<()> {
    let connections = TaskTracker::new();
    // Converts each handler to a service once, instead of for each request.
    let routes = routes.with_state(());
    let mut incoming = Box::pin(incoming.take_until(stop.cancelled()));
    while let Some(result) = incoming.next().await {
        match result {
            Ok(_) if !get_memory_budget().has_memory_for_connection(connections.len() as u64) => {
                tracing::debug!("closed a new connection, because the memory is exhausted");
            }
            Ok(stream) => {
                connections.spawn(serve_connection(
                    protocol,
                    stream,
                    routes.clone(),
                    tls.clone(),
                    stop.child_token(),
                ));
            }
            Err(error) => {
                tracing::debug!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
    // This closes the port.
    drop(incoming);
    connections.close();
    connections.wait().await;
    Ok(())
}

async fn serve_connection(
    protocol: Protocol,
    stream: TcpStream,
    routes: Router,
    tls: Option<TlsAcceptor>,
    stop: CancellationToken,
) {
    let serve = async {
        let Some(tls) = tls else {
            return serve_protocol(protocol, stream, routes, &stop).await;
        };
        match stop
            .run_until_cancelled(timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)))
            .await
        {
            Some(stream) => serve_protocol(protocol, stream??, routes, &stop).await,
            None => Ok(()),
        }
    };
    if let Err(error) = serve.await {
        tracing::debug!(%error, "closed a connection");
    }
}

async fn serve_protocol(
    protocol: Protocol,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    routes: Router,
    stop: &CancellationToken,
) -> io::Result<()> {
    if let Protocol::Grpc = protocol {
        return serve_http2(stream, routes, stop).await;
    }
    let (builder, monitor) = (
        Builder::new(TokioExecutor::new()),
        Arc::<ConnectionMonitor>::default(),
    );
    let connection =
        pin!(builder.serve_connection(TokioIo::new(stream), monitor.create_service(routes)));
    let serve = monitor.supervise_connection(connection, stop, |connection| {
        connection.graceful_shutdown()
    });
    serve.await?.map_err(io::Error::other)
}
