//! The answering end of connections.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use futures::{FutureExt, Stream, TryStreamExt, future};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio_util::sync::CancellationToken;

use super::TcpConfig;
use super::frame::{
    Frame, FrameKind, FrameReader, LocalFrames, MAX_QUEUED_FRAME_COUNT, check_body_length,
    exchange_frames,
};
use super::handshake::{accept_stream, read_preface};
use crate::{Handler, Service};

/// A connection is not read while this many of its calls are in progress.
const MAX_CONCURRENT_CALL_COUNT: usize = 4_096;
/// ReadIndex requests and heartbeats are smaller, and appends of vectors larger.
const MAX_INLINE_REQUEST_BYTES: usize = 128;

/// Answers the calls of [`crate::TcpTransport`]s.
pub struct PeerServer {
    config: TcpConfig,
    handlers: [Arc<dyn Handler>; Service::ALL.len()],
    stop: CancellationToken,
}

impl PeerServer {
    /// Creates a server that closes its connections when `stop` is cancelled.
    pub fn new(
        config: TcpConfig,
        get_handler: impl FnMut(Service) -> Arc<dyn Handler>,
        stop: CancellationToken,
    ) -> Self {
        Self {
            config,
            handlers: Service::ALL.map(get_handler),
            stop,
        }
    }

    /// Serves the connections of `incoming` that use the peer protocol, and yields the others
    /// unread, so that one port can carry gRPC too. The caller must keep polling the result, and
    /// must limit the number of open connections.
    pub fn intercept_connections(
        self,
        incoming: impl Stream<Item = io::Result<TcpStream>>,
    ) -> impl Stream<Item = io::Result<TcpStream>> {
        let server = Arc::new(self);
        let route_connection = move |stream| {
            let routing = server.clone().route_connection(stream);
            async { Ok(routing.await.inspect_err(log_closure).unwrap_or_default()) }
        };
        // With a lower limit, silent clients could occupy every slot and keep peers out.
        incoming
            .map_ok(route_connection)
            .try_buffer_unordered(usize::MAX)
            .try_filter_map(future::ok)
    }

    /// Returns `stream` if it uses another protocol.
    async fn route_connection(
        self: Arc<Self>,
        mut stream: TcpStream,
    ) -> io::Result<Option<TcpStream>> {
        let Some(class) = read_preface(&mut stream).await? else {
            return Ok(Some(stream));
        };
        // A socket is registered with the I/O driver of one runtime.
        let stream = stream.into_std()?;
        self.config.select_runtime(class).spawn(async move {
            let serving = self.serve_connection(stream);
            if let Some(Err(error)) = self.stop.run_until_cancelled(serving).await {
                log_closure(&error);
            }
        });
        Ok(None)
    }

    async fn serve_connection(&self, stream: std::net::TcpStream) -> io::Result<()> {
        let stream = accept_stream(TcpStream::from_std(stream)?, &self.config).await?;
        let (responses, mut outgoing) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
        let local_frames = LocalFrames::default();
        let dispatch_requests = |reader| self.dispatch_requests(reader, &responses, &local_frames);
        exchange_frames(stream, &mut outgoing, &local_frames, dispatch_requests).await
    }

    /// Runs each request in a task, which ends with the connection at the latest. A small Raft request
    /// gets one only if it waits, so the responses to those that arrive together share a write.
    async fn dispatch_requests(
        &self,
        mut reader: FrameReader,
        responses: &mpsc::Sender<Frame>,
        local_frames: &LocalFrames,
    ) -> io::Result<()> {
        let mut tasks = JoinSet::new();
        let mut calls = HashMap::<u64, AbortHandle>::new();
        loop {
            let frame = Frame::read_from(&mut reader).await?;
            let call_id = frame.call_id;
            match frame.kind {
                FrameKind::Request(service) => {
                    let handler = self.handlers[service as usize].clone();
                    let is_inline = service == Service::Raft
                        && frame.body.len() <= MAX_INLINE_REQUEST_BYTES
                        && local_frames.lock().len() < MAX_QUEUED_FRAME_COUNT;
                    let mut answer = Box::pin(answer_request(handler, frame));
                    // The task's first poll replaces the waker that this one registers.
                    if is_inline && let Some(response) = answer.as_mut().now_or_never() {
                        local_frames.lock().push_back(response);
                        continue;
                    }
                    let responses = responses.clone();
                    let task = tasks.spawn(async move {
                        // An error means that the connection has ended, which the caller observes.
                        _ = responses.send(answer.await).await;
                        call_id
                    });
                    calls.insert(call_id, task);
                }
                FrameKind::Cancellation => {
                    if let Some(task) = calls.remove(&call_id) {
                        task.abort();
                    }
                }
                kind => return Err(kind.to_direction_error()),
            }
            while let Some(result) = match tasks.len() {
                ..MAX_CONCURRENT_CALL_COUNT => tasks.try_join_next(),
                _ => tasks.join_next().await,
            } {
                if let Ok(finished_call_id) = result {
                    calls.remove(&finished_call_id);
                }
            }
        }
    }
}

async fn answer_request(handler: Arc<dyn Handler>, Frame { call_id, body, .. }: Frame) -> Frame {
    let result = handler.handle(body).await;
    let (kind, body) = match result.and_then(|body| check_body_length(body.len()).map(|()| body)) {
        Ok(body) => (FrameKind::Response, body),
        Err(error) => (FrameKind::Rejection, error.to_string().into()),
    };
    Frame {
        call_id,
        kind,
        body,
    }
}

fn log_closure(error: &io::Error) {
    tracing::debug!(%error, "closed an incoming peer connection");
}
