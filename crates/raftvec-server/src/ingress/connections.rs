//! Accepts the connections of a port, and runs each on a task.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::{Stream, StreamExt, TryFutureExt};
use hyper::rt::Executor;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use raftvec_resources::get_memory_budget;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::ingress::connection_eviction::{MeasuredStream, record_allocation, run_until_evicted};
use crate::ingress::connection_monitor::ConnectionMonitor;
use crate::ingress::draining::add_draining;
use crate::ingress::grpc_server::serve_http2;

/// An upper bound on what the first poll of a small request allocates.
const STREAM_TASK_BYTES: i64 = 64 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// A lack of descriptors would otherwise repeat at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

/// The protocol of a port.
#[derive(Clone)]
pub enum PortProtocol {
    Grpc,
    /// See [`add_draining`].
    Http {
        shutdown_request: CancellationToken,
    },
}

/// Serves `routes` until `stop` is cancelled and the requests in progress have finished.
pub async fn serve_connections(
    protocol: PortProtocol,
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
        let (budget, connection_count) = (get_memory_budget(), connections.len() as u64);
        match result {
            Ok(_) if !budget.has_memory_for_connection(connection_count) => {
                tracing::debug!("closed a new connection, because the memory is exhausted");
            }
            Ok(stream) => {
                let is_excess = connection_count >= budget.get_guaranteed_connection_count();
                let (routes, tls, stop) = (routes.clone(), tls.clone(), stop.child_token());
                let protocol = protocol.clone();
                let serve = run_until_evicted(stream, is_excess, move |stream, monitor| {
                    serve_connection(protocol, stream, monitor, routes, tls, stop)
                });
                connections.spawn(
                    serve.unwrap_or_else(|error| tracing::debug!(%error, "closed a connection")),
                );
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
    protocol: PortProtocol,
    stream: MeasuredStream,
    monitor: Arc<ConnectionMonitor>,
    routes: Router,
    tls: Option<TlsAcceptor>,
    stop: CancellationToken,
) -> io::Result<()> {
    let Some(tls) = tls else {
        return serve_protocol(protocol, stream, monitor, routes, &stop).await;
    };
    match stop
        .run_until_cancelled(timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)))
        .await
    {
        Some(stream) => serve_protocol(protocol, stream??, monitor, routes, &stop).await,
        None => Ok(()),
    }
}

async fn serve_protocol(
    protocol: PortProtocol,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    monitor: Arc<ConnectionMonitor>,
    routes: Router,
    stop: &CancellationToken,
) -> io::Result<()> {
    let PortProtocol::Http { shutdown_request } = protocol else {
        return serve_http2(stream, monitor, routes, stop).await;
    };
    let closed = CancellationToken::new();
    let _close_guard = closed.drop_guard_ref();
    let builder = Builder::new(ConnectionExecutor(closed.clone()));
    let service = add_draining(monitor.create_service(routes), shutdown_request);
    let connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let serve = monitor.supervise_connection(connection, stop, |connection| {
        connection.graceful_shutdown()
    });
    serve.await?.map_err(io::Error::other)
}

/// Ends the tasks of HTTP/2 streams with their connection. Those that have not started would
/// otherwise allocate after an eviction.
#[derive(Clone)]
struct ConnectionExecutor(CancellationToken);

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for ConnectionExecutor {
    fn execute(&self, future: F) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(async {
            // Thousands of tasks can start after the last read of a socket.
            if record_allocation(STREAM_TASK_BYTES).is_ok() {
                future.await;
            }
        }));
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn task_of_a_closed_connection_never_starts() {
        for is_closed in [false, true] {
            let executor = ConnectionExecutor(CancellationToken::new());
            let (sender, receiver) = oneshot::channel();
            executor.execute(async move { sender.send(()).unwrap() });
            if is_closed {
                executor.0.cancel();
            }
            assert_eq!(receiver.await.is_err(), is_closed);
        }
    }
}
