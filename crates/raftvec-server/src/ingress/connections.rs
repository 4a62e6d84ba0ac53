//! Accepts the connections of a port, and runs each on a task.

use std::future::{pending, poll_fn};
use std::io;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Router;
use futures::{Stream, StreamExt};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use raftvec_resources::get_memory_budget;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::ingress::admission::Protocol;
use crate::ingress::connection_monitor::ConnectionMonitor;
use crate::ingress::grpc_server::serve_http2;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// A lack of descriptors would otherwise repeat at once.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Closes the excess connections of all ports, each of which holds a receiver.
static EVICTION_SENDER: LazyLock<watch::Sender<()>> = LazyLock::new(watch::Sender::default);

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
        let (budget, connection_count) = (get_memory_budget(), connections.len() as u64);
        match result {
            Ok(_) if !budget.has_memory_for_connection(connection_count) => {
                tracing::debug!("closed a new connection, because the memory is exhausted");
            }
            Ok(stream) => {
                let is_excess = connection_count >= budget.get_guaranteed_connection_count();
                connections.spawn(serve_connection(
                    protocol,
                    stream,
                    routes.clone(),
                    tls.clone(),
                    stop.child_token(),
                    is_excess.then(|| EVICTION_SENDER.subscribe()),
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
    eviction_receiver: Option<watch::Receiver<()>>,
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
    let result = tokio::select! {
        biased;
        () = wait_for_eviction(eviction_receiver) => Err(io::ErrorKind::OutOfMemory.into()),
        result = serve => result,
    };
    if let Err(error) = result {
        tracing::debug!(%error, "closed a connection");
    }
}

/// Completes when the excess connections are evicted, or never if `receiver` is `None`.
///
/// The buffers and the guaranteed backlog of a connection grow after it was accepted, without a
/// reservation. Each poll of any connection's task therefore checks the memory first.
async fn wait_for_eviction(receiver: Option<watch::Receiver<()>>) {
    let mut eviction = pin!(async {
        match receiver {
            Some(mut receiver) => receiver.changed().await.expect("the sender is static"),
            None => pending().await,
        }
    });
    poll_fn(|context| {
        if EVICTION_SENDER.receiver_count() > 0
            && !get_memory_budget().has_memory_for_excess_connections()
        {
            EVICTION_SENDER.send_replace(());
        }
        eviction.as_mut().poll(context)
    })
    .await;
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
