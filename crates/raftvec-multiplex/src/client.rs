//! The side that makes calls.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::{Mutex, RwLock};
use raftvec_api::{CallBatch, ReplyBatch};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};
use tonic::Status;

use crate::pending_calls::{PendingCalls, ResponseSender};
use crate::{CallError, MAX_CALL_BYTES, ReplyStream};

/// A stream without calls for this long is closed, since an open one needs keepalive pings.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

type Opening = BoxFuture<'static, Result<ReplyStream, Status>>;

/// The messages from a client. It is no alias, because rustc cannot prove that tonic's future is
/// `Send` if the request type names a trait object.
pub struct CallStream(BoxStream<'static, CallBatch>);

impl Stream for CallStream {
    type Item = CallBatch;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<CallBatch>> {
        self.0.poll_next_unpin(context)
    }
}

/// Sends calls to one server. It opens a stream on demand, and another after that one ends.
pub struct Multiplexer {
    open_stream: Box<dyn Fn(CallStream) -> Opening + Send + Sync>,
    current_stream: RwLock<Arc<StreamState>>,
}

impl Multiplexer {
    /// `open_stream` makes the streaming gRPC call, and completes when the server has accepted it.
    pub fn new<F>(open_stream: impl Fn(CallStream) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<ReplyStream, Status>> + Send + 'static,
    {
        let mut closed_stream = StreamState::default();
        closed_stream.calls.get_mut().is_closed = true;
        Self {
            open_stream: Box::new(move |calls| open_stream(calls).boxed()),
            current_stream: RwLock::new(Arc::new(closed_stream)),
        }
    }

    /// Sends `request`, of at most [`MAX_CALL_BYTES`], once. Dropping the future cancels the call.
    pub async fn call(&self, request: Bytes) -> Result<Bytes, CallError> {
        self.call_at(request, None).await
    }

    /// Like [`Self::call`], but `request` waits for other calls until `send_time`, or until one of
    /// them is sent. Its reply may wait as long again.
    pub async fn call_at(
        &self,
        request: Bytes,
        send_time: Option<Instant>,
    ) -> Result<Bytes, CallError> {
        if request.len() > MAX_CALL_BYTES {
            return Err(CallError::NotStarted(Status::out_of_range(format!(
                "request has {} bytes; the limit is {MAX_CALL_BYTES}",
                request.len()
            ))));
        }
        let (sender, receiver) = oneshot::channel();
        let mut guard = self.add_call(request, send_time, sender);
        let result = receiver.await;
        guard.is_finished = true;
        result.expect("only cancellation removes a call without a result")
    }

    /// Returns how long the server last advised concurrent calls to wait for each other.
    pub fn get_batch_delay(&self) -> Duration {
        Duration::from_micros(
            self.current_stream
                .read()
                .batch_delay_us
                .load(Relaxed)
                .into(),
        )
    }

    fn add_call(
        &self,
        request: Bytes,
        send_time: Option<Instant>,
        sender: ResponseSender,
    ) -> CallGuard {
        loop {
            let stream = self.current_stream.read().clone();
            let mut calls = stream.calls.lock();
            if calls.is_closed {
                drop(calls);
                let mut current_stream = self.current_stream.write();
                if Arc::ptr_eq(&current_stream, &stream) {
                    let guard = self.start_stream(request, sender);
                    *current_stream = guard.stream.clone();
                    return guard;
                }
                continue;
            }
            let awaited_send_time = calls.has_unsent_data().then_some(calls.send_time);
            let call_id = calls.add_call(request, send_time, sender);
            let is_sender_notified = awaited_send_time == Some(calls.send_time);
            drop(calls);
            if !is_sender_notified {
                stream.sender_wakeup.notify_one();
            }
            return CallGuard::new(stream, call_id);
        }
    }

    /// Starts a stream with its first call, which therefore shares the stream's failure.
    fn start_stream(&self, request: Bytes, sender: ResponseSender) -> CallGuard {
        let stream = Arc::new(StreamState::default());
        let call_id = stream.calls.lock().add_call(request, None, sender);
        // Nothing is sent before the server accepts the stream. A failure to connect or to
        // authenticate then proves that no call has started.
        let (acceptance_sender, acceptance) = oneshot::channel();
        let batches = stream::once(acceptance)
            .filter_map(async |accepted_stream| accepted_stream.ok())
            .flat_map(StreamState::stream_batches);
        let opening = (self.open_stream)(CallStream(batches.boxed()));
        let owner = StreamOwner(stream.clone());
        tokio::spawn(async move {
            let stream = &owner.0;
            let exchange = async {
                let replies = opening.await?;
                _ = acceptance_sender.send(stream.clone());
                stream.receive_replies(replies).await
            };
            tokio::select! {
                biased;
                result = exchange => result.unwrap_or_else(|status| stream.close(&status)),
                () = stream.close_when_idle() => {}
            }
            drop(owner);
        });
        CallGuard::new(stream, call_id)
    }
}

impl Drop for Multiplexer {
    fn drop(&mut self) {
        let stream = self.current_stream.get_mut();
        stream.close(&Status::cancelled("the client was dropped"));
    }
}

#[derive(Default)]
struct StreamState {
    calls: Mutex<PendingCalls>,
    sender_wakeup: Notify,
    batch_delay_us: AtomicU32,
}

impl StreamState {
    fn stream_batches(self: Arc<Self>) -> BoxStream<'static, CallBatch> {
        stream::unfold(self, |stream| async {
            Some((stream.wait_for_batch().await?, stream))
        })
        .boxed()
    }

    /// Returns `None` once the stream is closed.
    async fn wait_for_batch(&self) -> Option<CallBatch> {
        loop {
            let send_time = {
                let mut calls = self.calls.lock();
                if calls.is_closed {
                    return None;
                }
                let send_time = calls.send_time.filter(|&time| time > Instant::now());
                if calls.has_unsent_data() && send_time.is_none() {
                    return Some(calls.take_batch());
                }
                send_time
            };
            if let Some(send_time) = send_time {
                _ = timeout_at(send_time, self.sender_wakeup.notified()).await;
                continue;
            }
            self.sender_wakeup.notified().await;
            // tokio runs a woken task next. The callers that are already runnable go first, so
            // that their calls join the batch.
            tokio::task::yield_now().await;
        }
    }

    async fn receive_replies(&self, mut batches: ReplyStream) -> Result<(), Status> {
        while let Some(ReplyBatch {
            replies,
            last_call_id,
            batch_delay_us,
        }) = batches.try_next().await?
        {
            self.batch_delay_us.store(batch_delay_us, Relaxed);
            let responses = {
                let mut calls = self.calls.lock();
                Vec::from_iter(
                    replies
                        .into_iter()
                        .filter_map(|reply| calls.receive_reply(reply)),
                )
            };
            for (sender, response) in responses {
                _ = sender.send(Ok(response));
            }
            if let Some(last_call_id) = last_call_id {
                let status = Status::unavailable("the node is stopping, or is short of memory");
                self.calls.lock().refuse_calls_after(last_call_id, &status);
                self.sender_wakeup.notify_one();
            }
        }
        Ok(())
    }

    async fn close_when_idle(&self) {
        loop {
            let last_call_id = self.calls.lock().last_call_id;
            tokio::time::sleep(IDLE_TIMEOUT).await;
            let mut calls = self.calls.lock();
            if calls.is_empty() && calls.last_call_id == last_call_id {
                calls.is_closed = true;
                return;
            }
        }
    }

    fn close(&self, status: &Status) {
        self.calls.lock().fail_calls(status);
        self.sender_wakeup.notify_one();
    }
}

/// Fails the remaining calls when the stream's task ends, also if its runtime shuts down.
struct StreamOwner(Arc<StreamState>);

impl Drop for StreamOwner {
    fn drop(&mut self) {
        self.0.close(&Status::unavailable("the stream has ended"));
    }
}

/// Cancels an unfinished call when it is dropped.
struct CallGuard {
    stream: Arc<StreamState>,
    call_id: u64,
    is_finished: bool,
}

impl CallGuard {
    fn new(stream: Arc<StreamState>, call_id: u64) -> Self {
        Self {
            stream,
            call_id,
            is_finished: false,
        }
    }
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        if !self.is_finished {
            self.stream.calls.lock().cancel_call(self.call_id);
            self.stream.sender_wakeup.notify_one();
        }
    }
}
