//! Times out connections whose client sends no request, or does not read a response.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::Body;
use axum::{BoxError, Router};
use bytes::Bytes;
use futures::TryFutureExt;
use hyper::body::{Frame, SizeHint};
use hyper::service::{Service, service_fn};
use hyper::{Request, Response};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use raftvec_resources::attach_guard;
use tokio_util::sync::CancellationToken;

use crate::ingress::connection_backlog::ConnectionBacklog;

/// The timeouts count these intervals, so a pause of the process does not expire them.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A part of a response must be sent within 60 s, as a request must be received.
const SEND_TIMEOUT_INTERVAL_COUNT: usize = 12;
/// 120 s exceeds the idle timeouts of common connection pools, which therefore close first.
const IDLE_TIMEOUT_INTERVAL_COUNT: usize = 24;

#[derive(Debug, PartialEq)]
enum Timeout {
    Idle,
    Send,
}

/// Observes the requests of one connection, without a timer for each.
#[derive(Default)]
pub struct ConnectionMonitor {
    /// Unsent data holds a clone of the token of the interval in which it became ready.
    interval_token: Mutex<Arc<()>>,
    /// Each request holds a clone until its response body has ended.
    request_token: Arc<()>,
    has_new_request: AtomicBool,
    peak_request_count: AtomicUsize,
    pub backlog: ConnectionBacklog,
}

impl ConnectionMonitor {
    /// Returns the service of the connection.
    pub fn create_service<B>(
        self: &Arc<Self>,
        routes: Router,
    ) -> impl Service<
        Request<B>,
        Response = Response<MonitoredBody>,
        Error = Infallible,
        Future: Send + 'static,
    > + Send
    + use<B>
    where
        B: hyper::body::Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
    {
        let (monitor, service) = (self.clone(), TowerToHyperService::new(routes));
        service_fn(move |mut request: Request<B>| {
            request.extensions_mut().insert(monitor.backlog.clone());
            let wrap_body = monitor.clone().start_request();
            service
                .call(request)
                .map_ok(|response| response.map(wrap_body))
        })
    }

    /// Runs `connection` until it ends or a response times out. Calls `shut_down` to end it
    /// gracefully once it is idle, or `stop` is cancelled.
    pub async fn supervise_connection<C: Future>(
        &self,
        mut connection: Pin<&mut C>,
        stop: &CancellationToken,
        shut_down: impl Fn(Pin<&mut C>),
    ) -> io::Result<C::Output> {
        tokio::select! {
            biased;
            output = &mut connection => return Ok(output),
            timeout = stop.run_until_cancelled(self.wait_for_timeout()) => {
                if timeout == Some(Timeout::Send) {
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
        shut_down(connection.as_mut());
        tokio::select! {
            output = connection => Ok(output),
            _ = self.wait_for_timeout() => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    pub fn get_peak_request_count(&self) -> usize {
        self.peak_request_count.load(Relaxed)
    }

    fn start_request(self: Arc<Self>) -> impl FnOnce(Body) -> MonitoredBody {
        self.has_new_request.store(true, Relaxed);
        let request_count = Arc::strong_count(&self.request_token);
        if request_count > self.get_peak_request_count() {
            self.peak_request_count.store(request_count, Relaxed);
        }
        let request_token = self.request_token.clone();
        move |body| MonitoredBody {
            body,
            interval_token: Some(self.get_interval_token()),
            _request_token: request_token,
            monitor: self,
        }
    }

    fn get_interval_token(&self) -> Arc<()> {
        self.interval_token.lock().clone()
    }

    async fn wait_for_timeout(&self) -> Timeout {
        let (mut tokens, mut idle_count) = (VecDeque::new(), 0);
        while idle_count < IDLE_TIMEOUT_INTERVAL_COUNT {
            tokio::time::sleep(CHECK_INTERVAL).await;
            tokens.push_front(std::mem::take(&mut *self.interval_token.lock()));
            let expired_token = tokens.remove(SEND_TIMEOUT_INTERVAL_COUNT);
            if expired_token.is_some_and(|token| Arc::strong_count(&token) > 1) {
                return Timeout::Send;
            }
            let is_active = self.has_new_request.swap(false, Relaxed)
                || Arc::strong_count(&self.request_token) > 1;
            idle_count = if is_active { 0 } else { idle_count + 1 };
        }
        Timeout::Idle
    }
}

pub struct MonitoredBody {
    body: Body,
    monitor: Arc<ConnectionMonitor>,
    /// Set while the body waits for the connection to poll it.
    interval_token: Option<Arc<()>>,
    _request_token: Arc<()>,
}

impl hyper::body::Body for MonitoredBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let poll = Pin::new(&mut self.body).poll_frame(context);
        self.interval_token = poll.is_ready().then(|| self.monitor.get_interval_token());
        poll.map_ok(|frame| frame.map_data(|data| attach_guard(data, self.interval_token.clone())))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use futures::{StreamExt, stream};
    use http_body_util::BodyExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::{pause, resume, sleep, timeout};

    use super::*;
    use crate::ingress::listeners::serve_http;

    const LARGE_BODY_BYTES: usize = 64 << 20;

    /// Requests `body_bytes`, stops reading for `delay_s`, and counts the bytes until the server closes.
    async fn count_bytes_until_closure(body_bytes: usize, delay_s: u64) -> anyhow::Result<usize> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut client = TcpStream::connect(listener.local_addr()?).await?;
        let routes = Router::new().route("/", get(async move || vec![0_u8; body_bytes]));
        tokio::spawn(serve_http(
            listener,
            routes,
            None,
            CancellationToken::new(),
            CancellationToken::new(),
        ));
        client
            .write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n")
            .await?;
        client.read_u8().await?;
        pause();
        sleep(Duration::from_secs(delay_s)).await;
        resume();
        Ok(timeout(Duration::from_secs(30), client.read_to_end(&mut Vec::new())).await??)
    }

    #[tokio::test]
    async fn unread_response_closes_its_connection() {
        assert!(
            count_bytes_until_closure(LARGE_BODY_BYTES, 70)
                .await
                .unwrap()
                < LARGE_BODY_BYTES
        );
    }

    #[tokio::test]
    async fn idle_connection_is_closed() {
        assert!(count_bytes_until_closure(1_000, 130).await.unwrap() > 1_000);
    }

    #[tokio::test(start_paused = true)]
    async fn stream_times_out_only_while_its_data_is_unsent() {
        let monitor = Arc::<ConnectionMonitor>::default();
        let frames = stream::iter([Ok::<_, Infallible>("a")]).chain(stream::pending());
        let mut body = monitor.clone().start_request()(Body::from_stream(frames));
        let frame = body.frame().await;
        assert!(futures::poll!(body.frame()).is_pending());
        assert_eq!(monitor.wait_for_timeout().await, Timeout::Send);
        drop(frame);
        assert!(
            timeout(Duration::from_secs(3_600), monitor.wait_for_timeout())
                .await
                .is_err()
        );
    }
}
