//! Joins the frames of one poll of a connection into one write.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};
use tokio::task::coop::has_budget_remaining;

/// A larger write is not copied.
const BUFFER_BYTES: usize = 32 << 10;

/// The result of the HTTP/2 library's last write.
#[derive(Clone, Copy, PartialEq)]
pub enum WriteState {
    Complete,
    /// The socket's send buffer is full.
    Blocked,
    /// The task had used up its budget in tokio's cooperative scheduling.
    Preempted,
}

struct Writer<S> {
    stream: BufWriter<S>,
    state: WriteState,
}

impl<S> Writer<S> {
    fn record_write<T>(&mut self, poll: Poll<T>) -> Poll<T> {
        self.state = match poll {
            Poll::Ready(_) => WriteState::Complete,
            Poll::Pending if has_budget_remaining() => WriteState::Blocked,
            Poll::Pending => WriteState::Preempted,
        };
        poll
    }
}

/// Ignores flushes, which the HTTP/2 library makes after each data frame. Clones share the stream.
pub struct DeferredFlush<S>(Arc<Mutex<Writer<S>>>);

impl<S> Clone for DeferredFlush<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: AsyncWrite + Unpin> DeferredFlush<S> {
    pub fn new(stream: S) -> Self {
        Self(Arc::new(Mutex::new(Writer {
            stream: BufWriter::with_capacity(BUFFER_BYTES, stream),
            state: WriteState::Complete,
        })))
    }

    pub fn get_write_state(&self) -> WriteState {
        self.0.lock().state
    }

    pub fn poll_real_flush(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_flush(context)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for DeferredFlush<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for DeferredFlush<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut writer = self.0.lock();
        let poll = Pin::new(&mut writer.stream).poll_write(context, bytes);
        writer.record_write(poll)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut writer = self.0.lock();
        let poll = Pin::new(&mut writer.stream).poll_write_vectored(context, slices);
        writer.record_write(poll)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_shutdown(context)
    }
}
