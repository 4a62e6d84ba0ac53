//! The side that answers calls.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{BoxStream, Fuse};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use raftvec_api::{CallBatch, ReplyBatch};
use tokio::task::yield_now;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use crate::received_calls::{Progress, ReceivedCalls};
use crate::{BatchAdvisor, ReceivedCall, ReplyStream};

/// The fixed work for a message, a call or a cancellation, as an equivalent size.
const FIXED_WORK_BYTES: usize = 512;
/// After receiving this much, a stream lets all other tasks run. A flood of calls therefore does
/// not starve the tasks that answer them.
const YIELD_INTERVAL_BYTES: usize = 192 << 10;
/// The longest time that a reply waits for others.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(5);

/// Passes the calls of each message in `batches` to `handle_calls`, and returns the replies. Calls
/// are received only while the result is polled.
///
/// `handle_calls` must be brief, and must bound the number of calls in progress. After `stop`, the
/// calls in progress finish and the client learns that no later call has started.
pub fn serve_calls(
    batches: impl Stream<Item = Result<CallBatch, Status>> + Send + 'static,
    stop: CancellationToken,
    batch_advisor: Arc<BatchAdvisor>,
    handle_calls: impl Fn(Vec<ReceivedCall>) + Send + 'static,
) -> ReplyStream {
    let server = CallServer {
        batches: batches.take_until(stop.cancelled_owned()).boxed().fuse(),
        batch_advisor,
        handle_calls: Box::new(handle_calls),
        calls: Arc::default(),
        last_call_id: 0,
        work_bytes: 0,
        batch_delay: Duration::ZERO,
        reply_delay: ReplyDelay::default(),
    };
    Box::pin(stream::try_unfold(Box::new(server), |mut server| async {
        let batch = server.wait_for_replies().await?;
        Ok(batch.map(|batch| (batch, server)))
    }))
}

struct CallServer {
    batches: Fuse<BoxStream<'static, Result<CallBatch, Status>>>,
    batch_advisor: Arc<BatchAdvisor>,
    handle_calls: Box<dyn Fn(Vec<ReceivedCall>) + Send>,
    calls: Arc<ReceivedCalls>,
    last_call_id: u64,
    /// Received since the last yield.
    work_bytes: usize,
    /// The advice to the client.
    batch_delay: Duration,
    reply_delay: ReplyDelay,
}

impl CallServer {
    /// Receives calls until there is a message to send. Returns `None` at the stream's end.
    async fn wait_for_replies(&mut self) -> Result<Option<ReplyBatch>, Status> {
        loop {
            let is_receiving = !self.batches.is_done();
            let has_replies = poll_fn(|context| match self.calls.watch_progress(context) {
                Progress::Idle if !is_receiving => Poll::Ready(false),
                Progress::Idle | Progress::NoResponse => Poll::Pending,
                Progress::PartialBatch => self.reply_delay.poll_expiry(context).map(|()| true),
                Progress::CompleteBatch => Poll::Ready(true),
            });
            tokio::select! {
                has_replies = has_replies => return Ok(has_replies.then(|| self.take_batch(None))),
                batch = self.batches.try_next(), if is_receiving && !self.calls.is_outbox_full() => {
                    match batch? {
                        Some(batch) => self.receive_batch(batch)?,
                        None => return Ok(Some(self.take_batch(Some(self.last_call_id)))),
                    }
                }
            }
            if self.work_bytes >= YIELD_INTERVAL_BYTES {
                self.work_bytes = 0;
                yield_now().await;
            }
        }
    }

    fn receive_batch(&mut self, batch: CallBatch) -> Result<(), Status> {
        self.work_bytes += (1 + batch.cancelled_call_ids.len()) * FIXED_WORK_BYTES;
        for call in &batch.calls {
            if call.id <= self.last_call_id {
                return Err(Status::invalid_argument(format!(
                    "call id is {}; it must be greater than {}",
                    call.id, self.last_call_id
                )));
            }
            self.last_call_id = call.id;
            self.work_bytes += call.request.len() + FIXED_WORK_BYTES;
        }
        self.batch_delay = self.batch_advisor.record_message(batch.calls.len());
        let max_reply_delay = Duration::from_micros(batch.max_reply_delay_us.into());
        let calls = self.calls.register_batch(batch);
        if !calls.is_empty() {
            self.reply_delay.duration = max_reply_delay.min(MAX_REPLY_DELAY);
            (self.handle_calls)(calls);
        }
        Ok(())
    }

    fn take_batch(&mut self, last_call_id: Option<u64>) -> ReplyBatch {
        self.reply_delay.expiry = None;
        ReplyBatch {
            replies: self.calls.take_replies(),
            last_call_id,
            batch_delay_us: self.batch_delay.as_micros() as u32,
        }
    }
}

impl Drop for CallServer {
    fn drop(&mut self) {
        self.calls.cancel_calls();
    }
}

/// The time that a partial batch of responses waits for further ones.
#[derive(Default)]
struct ReplyDelay {
    /// If it is zero, the batch waits only for the tasks that are already runnable.
    duration: Duration,
    expiry: Option<BoxFuture<'static, ()>>,
}

impl ReplyDelay {
    fn poll_expiry(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let expiry = self.expiry.get_or_insert_with(|| match self.duration {
            Duration::ZERO => yield_now().boxed(),
            duration => sleep(duration).boxed(),
        });
        expiry.poll_unpin(context)
    }
}
