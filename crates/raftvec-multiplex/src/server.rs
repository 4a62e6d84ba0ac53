//! The side that answers calls.

use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, stream};
use hashbrown::HashMap;
use raftvec_api::{Call, CallBatch, ReplyBatch};
use tokio::sync::mpsc;
use tokio::task::{unconstrained, yield_now};
use tokio::time::{Sleep, sleep};
use tokio_util::sync::{CancellationToken, PollSender};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use crate::outbox::Outbox;
use crate::{BatchAdvisor, MAX_BATCH_DELAY, ReplyStream};

/// In one turn, the task starts this many bytes of calls and finishes as many of responses. Then
/// all other tasks run. A flood of calls therefore does not starve the tasks that answer them, and
/// large responses do not leave new calls in the connection, where nothing can refuse them.
const WORK_PER_TURN_BYTES: usize = 192 << 10;
/// The fixed work for a message, a call or a response, as an equivalent size.
const FIXED_WORK_BYTES: usize = 512;
/// Covers the responses of one turn.
const QUEUED_BATCH_COUNT: usize = 4;

/// Runs `handle_call` for each call in `batches`, concurrently, and returns the replies.
///
/// All calls of the stream share one task, so `handle_call` must not block. It must also bound the
/// number of calls in progress. Its future is dropped if the client cancels the call or
/// disconnects. After `stop`, the calls in progress finish and the client learns that no later
/// call has started.
pub fn serve_calls<F>(
    batches: impl Stream<Item = Result<CallBatch, Status>> + Send + 'static,
    stop: CancellationToken,
    advisor: Arc<BatchAdvisor>,
    handle_call: impl Fn(Bytes) -> F + Send + 'static,
) -> ReplyStream
where
    F: Future<Output = Bytes> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(QUEUED_BATCH_COUNT);
    let server = CallServer {
        batches: Some(Box::pin(batches.take_until(stop.cancelled_owned()))),
        handle_call,
        last_call_id: 0,
        running_calls: FuturesUnordered::from_iter([pending().boxed()]),
        abort_handles: HashMap::new(),
        outbox: Outbox::default(),
        advisor,
        max_reply_delay: Duration::ZERO,
        reply_timer: None,
        sender: PollSender::new(sender.clone()),
    };
    // The returned stream is not polled while the client does not read. Calls hold locks and
    // permits, so they need a task that continues meanwhile. Its turns replace tokio's budget.
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        if let Err(status) = unconstrained(server.run()).await {
            _ = sender.send(Err(status)).await;
        }
    }));
    Box::pin(stream::poll_fn(move |context| {
        let _owned_task = &task;
        receiver.poll_recv(context)
    }))
}

enum TurnOutcome {
    HasMoreWork,
    StreamEnded,
}

struct CallServer<S, H> {
    /// `None` once no further call may start.
    batches: Option<Pin<Box<S>>>,
    handle_call: H,
    last_call_id: u64,
    /// Each returns its id and its response, unless it is cancelled. One further element never
    /// wakes: after polling all its elements, the set would reschedule the task and wake a thread.
    running_calls: FuturesUnordered<BoxFuture<'static, Option<(u64, Bytes)>>>,
    abort_handles: HashMap<u64, AbortHandle>,
    outbox: Outbox,
    advisor: Arc<BatchAdvisor>,
    max_reply_delay: Duration,
    /// Runs while the responses in `outbox` wait for further ones.
    reply_timer: Option<Pin<Box<Sleep>>>,
    sender: PollSender<Result<ReplyBatch, Status>>,
}

impl<S, H, F> CallServer<S, H>
where
    S: Stream<Item = Result<CallBatch, Status>>,
    H: Fn(Bytes) -> F,
    F: Future<Output = Bytes> + Send + 'static,
{
    async fn run(mut self) -> Result<(), Status> {
        while let TurnOutcome::HasMoreWork = poll_fn(|context| self.poll_turn(context)).await? {
            yield_now().await;
        }
        Ok(())
    }

    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<Result<TurnOutcome, Status>> {
        let was_full = self.outbox.is_full();
        let has_more_calls = !was_full && self.receive_batches(context)?;
        let has_more_responses = self.collect_responses(context);
        let may_send = self.poll_reply_delay(context).is_ready();
        while may_send && !self.outbox.is_empty() && self.sender.poll_reserve(context).is_ready() {
            if self.sender.send_item(Ok(self.outbox.take_batch())).is_err() {
                return Poll::Ready(Ok(TurnOutcome::StreamEnded));
            }
        }
        if has_more_calls || has_more_responses || (was_full && !self.outbox.is_full()) {
            Poll::Ready(Ok(TurnOutcome::HasMoreWork))
        } else if self.batches.is_none() && self.abort_handles.is_empty() && self.outbox.is_empty()
        {
            Poll::Ready(Ok(TurnOutcome::StreamEnded))
        } else {
            Poll::Pending
        }
    }

    /// Is pending while the responses in the outbox should wait for the calls in progress.
    fn poll_reply_delay(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let delay = self.max_reply_delay;
        if !delay.is_zero() && !self.abort_handles.is_empty() && self.outbox.has_partial_batch() {
            let timer = self
                .reply_timer
                .get_or_insert_with(|| Box::pin(sleep(delay)));
            ready!(timer.poll_unpin(context));
        }
        self.reply_timer = None;
        Poll::Ready(())
    }

    /// Returns whether it stopped at the turn's limit.
    fn receive_batches(&mut self, context: &mut Context<'_>) -> Result<bool, Status> {
        let mut work_bytes = 0;
        while work_bytes < WORK_PER_TURN_BYTES
            && let Some(batches) = &mut self.batches
            && let Poll::Ready(batch) = batches.poll_next_unpin(context)?
        {
            let Some(batch) = batch else {
                self.batches = None;
                self.outbox.last_call_id = Some(self.last_call_id);
                break;
            };
            self.outbox.batch_delay_us = self.advisor.record_message().as_micros() as u32;
            if !batch.calls.is_empty() {
                let delay = Duration::from_micros(batch.max_reply_delay_us.into());
                self.max_reply_delay = delay.min(MAX_BATCH_DELAY);
            }
            work_bytes += (1 + batch.cancelled_call_ids.len()) * FIXED_WORK_BYTES;
            for call_id in batch.cancelled_call_ids {
                if let Some(abort_handle) = self.abort_handles.remove(&call_id) {
                    abort_handle.abort();
                }
            }
            for call in batch.calls {
                work_bytes += call.request.len() + FIXED_WORK_BYTES;
                self.start_call(call)?;
            }
        }
        Ok(work_bytes >= WORK_PER_TURN_BYTES)
    }

    /// Polls the call at once, so that only calls that the handler has admitted are kept.
    fn start_call(&mut self, Call { id, request }: Call) -> Result<(), Status> {
        if id <= self.last_call_id {
            return Err(Status::invalid_argument(format!(
                "call id is {id}; it must be greater than {}",
                self.last_call_id
            )));
        }
        self.last_call_id = id;
        let (call, abort_handle) = abortable((self.handle_call)(request));
        let mut call = call.map(move |response| Some((id, response.ok()?))).boxed();
        if let Some((_, response)) = (&mut call).now_or_never().flatten() {
            self.outbox.add_response(id, response);
        } else {
            self.abort_handles.insert(id, abort_handle);
            self.running_calls.push(call);
        }
        Ok(())
    }

    /// Returns whether it stopped at the turn's limit.
    fn collect_responses(&mut self, context: &mut Context<'_>) -> bool {
        let mut work_bytes = 0;
        while work_bytes < WORK_PER_TURN_BYTES
            && let Poll::Ready(Some(output)) = self.running_calls.poll_next_unpin(context)
        {
            if let Some((call_id, response)) = output {
                work_bytes += response.len() + FIXED_WORK_BYTES;
                self.abort_handles.remove(&call_id);
                self.outbox.add_response(call_id, response);
            }
        }
        work_bytes >= WORK_PER_TURN_BYTES
    }
}
