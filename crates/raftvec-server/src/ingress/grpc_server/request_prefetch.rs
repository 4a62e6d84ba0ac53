//! Charges the requests of a `DataStream` that wait in the HTTP/2 window.
//!
//! The HTTP/2 library buffers them without reporting their size, and hyper stops polling a stream
//! whose client does not read. A separate future therefore reads ahead. If its queue fills, the
//! window may fill too, so it reserves the whole window.

use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::{FutureExt, StreamExt};
use hyper::Request;
use raftvec_api::Result;
use raftvec_multiplex::MAX_CALL_BATCH_BYTES;
use raftvec_resources::attach_guard;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::STREAM_WINDOW_BYTES;
use crate::ingress::admission::MIN_CHUNK_MEMORY_BYTES;
use crate::ingress::connection_backlog::ConnectionBacklog;

const QUEUE_BYTES: usize = MAX_CALL_BATCH_BYTES;

/// An extension of a request. It is cancelled if the budget refuses the window. The body then ends,
/// possibly within a message, so the service must stop reading it.
#[derive(Clone, Default)]
pub struct WindowRefusal(pub CancellationToken);

/// Replaces the body of `request`, and returns the future that fills the new one. It must run on
/// the task that reads the body, so that the reader sees a [`WindowRefusal`] before the body's end.
pub fn prefetch_body(
    request: &mut Request<Body>,
    backlog: ConnectionBacklog,
) -> impl Future<Output = ()> + use<> {
    let ((sender, receiver), refusal) = (unbounded(), WindowRefusal::default());
    let body_dropped = CancellationToken::new();
    let drop_guard = body_dropped.clone().drop_guard();
    let chunks = receiver.inspect(move |_| {
        let _drop_guard = &drop_guard;
    });
    let body = std::mem::replace(request.body_mut(), Body::from_stream(chunks));
    request.extensions_mut().insert(refusal.clone());
    async move {
        let forwarding = forward_chunks(body, &sender, &backlog);
        if let Some(Err(error)) = body_dropped.run_until_cancelled(forwarding).await {
            tracing::debug!(%error, "ending a data stream");
            refusal.0.cancel();
        }
    }
}

/// Dropping `body` frees the chunks in the window, and discards later ones.
async fn forward_chunks(
    body: Body,
    sender: &UnboundedSender<Result<Bytes, axum::Error>>,
    backlog: &ConnectionBacklog,
) -> Result<()> {
    let queue_permits = Arc::new(Semaphore::new(QUEUE_BYTES));
    let (mut chunks, mut window_charge) = (body.into_data_stream(), None);
    loop {
        let next_chunk = match chunks.next().now_or_never() {
            Some(next_chunk) => next_chunk,
            None => {
                window_charge = None;
                chunks.next().await
            }
        };
        let chunk = match next_chunk {
            Some(Ok(chunk)) => chunk,
            Some(Err(error)) => {
                _ = sender.unbounded_send(Err(error));
                return Ok(());
            }
            None => return Ok(()),
        };
        let byte_count = chunk.len().max(MIN_CHUNK_MEMORY_BYTES);
        let permit_count = byte_count.min(QUEUE_BYTES) as u32;
        let permit = match queue_permits.clone().try_acquire_many_owned(permit_count) {
            Ok(permit) => permit,
            Err(_) => {
                if window_charge.is_none() {
                    window_charge = Some(backlog.reserve_bytes(STREAM_WINDOW_BYTES as usize)?);
                }
                let permit = queue_permits.clone().acquire_many_owned(permit_count).await;
                permit.expect("the semaphore is never closed")
            }
        };
        let guard = (permit, backlog.charge_bytes(byte_count));
        _ = sender.unbounded_send(Ok(attach_guard(chunk, guard)));
    }
}
