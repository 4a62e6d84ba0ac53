//! The side that answers calls.

use std::pin::pin;

use bytes::Bytes;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, stream};
use hashbrown::HashMap;
use raftvec_api::{Call, CallBatch, ReplyBatch};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use crate::ReplyStream;
use crate::outbox::Outbox;

type ReplySender = mpsc::Sender<Result<ReplyBatch, Status>>;

/// Runs `handle_call` for each call in `batches`, concurrently, and returns the replies.
///
/// All calls of the stream share one task, so `handle_call` must not block. It must also bound the
/// number of calls in progress. Its future is dropped if the client cancels the call or
/// disconnects. After `stop`, the calls in progress finish and the client learns that no later
/// call has started.
pub fn serve_calls<F>(
    batches: impl Stream<Item = Result<CallBatch, Status>> + Send + 'static,
    stop: CancellationToken,
    handle_call: impl Fn(Bytes) -> F + Send + 'static,
) -> ReplyStream
where
    F: Future<Output = Bytes> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(1);
    // The returned stream is not polled while the client does not read. Calls hold locks and
    // permits, so they need a task that continues meanwhile.
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        let batches = batches.take_until(stop.cancelled_owned());
        if let Err(status) = run_calls(batches, handle_call, &sender).await {
            _ = sender.send(Err(status)).await;
        }
    }));
    Box::pin(stream::poll_fn(move |context| {
        let _owned_task = &task;
        receiver.poll_recv(context)
    }))
}

async fn run_calls<F: Future<Output = Bytes>>(
    batches: impl Stream<Item = Result<CallBatch, Status>>,
    handle_call: impl Fn(Bytes) -> F,
    sender: &ReplySender,
) -> Result<(), Status> {
    let mut batches = pin!(batches);
    let mut running_calls = FuturesUnordered::new();
    let mut abort_handles = HashMap::<u64, AbortHandle>::new();
    let mut outbox = Outbox::default();
    let (mut last_call_id, mut is_accepting) = (0, true);
    loop {
        tokio::select! {
            biased;
            Some(result) = running_calls.next() => {
                if let Ok((call_id, response)) = result {
                    outbox.add_response(call_id, response);
                    abort_handles.remove(&call_id);
                }
            }
            Ok(permit) = sender.reserve(), if !outbox.is_empty() => {
                permit.send(Ok(outbox.take_batch()));
            }
            batch = batches.next(), if is_accepting && !outbox.is_full() => {
                let Some(CallBatch { calls, cancelled_call_ids }) = batch.transpose()? else {
                    is_accepting = false;
                    outbox.last_call_id = Some(last_call_id);
                    continue;
                };
                for call_id in cancelled_call_ids {
                    abort_handles.remove(&call_id).iter().for_each(AbortHandle::abort);
                }
                for Call { id, request } in calls {
                    last_call_id = check_call_id(id, last_call_id)?;
                    let call = handle_call(request).map(move |response| (id, response));
                    let (call, abort_handle) = abortable(call);
                    abort_handles.insert(id, abort_handle);
                    running_calls.push(call);
                }
            }
            else => return Ok(()),
        }
    }
}

fn check_call_id(call_id: u64, previous_id: u64) -> Result<u64, Status> {
    if call_id <= previous_id {
        return Err(Status::invalid_argument(format!(
            "call id is {call_id}; it must be greater than {previous_id}"
        )));
    }
    Ok(call_id)
}
