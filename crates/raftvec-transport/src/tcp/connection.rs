//! The calling end of one connection.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::TcpConfig;
use super::frame::{
    Frame, FrameKind, FrameReader, MAX_QUEUED_FRAME_COUNT, check_body_length, exchange_frames,
};
use super::handshake::{TrafficClass, connect_stream};
use crate::{Service, TransportError};

type CallResult = Result<Bytes, TransportError>;

/// Connects in the background. Its first failure ends it, and fails all its calls.
pub(super) struct Connection {
    outgoing: mpsc::Sender<Frame>,
    calls: Arc<Mutex<CallTable>>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct CallTable {
    last_call_id: u64,
    /// Empty once `failure` is set.
    pending: HashMap<u64, oneshot::Sender<CallResult>>,
    failure: Option<String>,
}

impl Connection {
    pub fn open(address: &str, class: TrafficClass, config: &TcpConfig) -> Self {
        let (outgoing, mut frames) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
        let calls = Arc::<Mutex<CallTable>>::default();
        let task = config.select_runtime(class).spawn({
            let (address, config, calls) = (address.to_owned(), config.clone(), calls.clone());
            async move {
                let exchange = async {
                    let stream = connect_stream(&address, class, &config).await?;
                    let read_frames = |reader| complete_calls(reader, &calls);
                    exchange_frames(stream, &mut frames, &Mutex::default(), read_frames).await
                };
                if let Err(error) = exchange.await {
                    let mut calls = calls.lock();
                    calls.failure = Some(format!("{address}: {error}"));
                    calls.pending.clear();
                }
            }
        });
        Self {
            outgoing,
            calls,
            _task: AbortOnDropHandle::new(task),
        }
    }

    pub fn has_failed(&self) -> bool {
        self.calls.lock().failure.is_some()
    }

    /// Dropping the future cancels the peer's handler.
    pub async fn call(&self, service: Service, body: Bytes) -> CallResult {
        check_body_length(body.len())?;
        let (sender, receiver) = oneshot::channel();
        let call = self.register_call(sender);
        let request = Frame {
            call_id: call.call_id,
            kind: FrameKind::Request(service),
            body,
        };
        // If the connection has failed, `receiver` reports that.
        _ = self.outgoing.send(request).await;
        receiver.await.map_err(|_| {
            TransportError::Unreachable(self.calls.lock().failure.clone().unwrap_or_default())
        })?
    }

    fn register_call(&self, sender: oneshot::Sender<CallResult>) -> CallGuard<'_> {
        let mut calls = self.calls.lock();
        calls.last_call_id += 1;
        let call_id = calls.last_call_id;
        if calls.failure.is_none() {
            calls.pending.insert(call_id, sender);
        }
        CallGuard {
            connection: self,
            call_id,
        }
    }
}

/// Cancels its call if that is still pending when the guard is dropped.
struct CallGuard<'a> {
    connection: &'a Connection,
    call_id: u64,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let sender = self.connection.calls.lock().pending.remove(&self.call_id);
        if sender.is_some() {
            // If the queue is full, the handler runs to its end and its response is discarded.
            _ = self.connection.outgoing.try_send(Frame {
                call_id: self.call_id,
                kind: FrameKind::Cancellation,
                body: Bytes::new(),
            });
        }
    }
}

async fn complete_calls(mut reader: FrameReader, calls: &Mutex<CallTable>) -> io::Result<()> {
    loop {
        let frame = Frame::read_from(&mut reader).await?;
        let result = match frame.kind {
            FrameKind::Response => Ok(frame.body),
            FrameKind::Rejection => Err(TransportError::Rejected(
                String::from_utf8_lossy(&frame.body).into_owned(),
            )),
            kind => return Err(kind.to_direction_error()),
        };
        let sender = calls.lock().pending.remove(&frame.call_id);
        if let Some(sender) = sender {
            _ = sender.send(result);
        }
    }
}
