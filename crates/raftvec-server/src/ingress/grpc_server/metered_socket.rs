//! Limits the bytes that one poll of a connection's task reads, and joins its frames into one write.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, BufWriter, ReadBuf, Take};
use tokio::task::coop::unconstrained;

/// A larger write is not copied.
const BUFFER_BYTES: usize = 32 << 10;

struct State<S> {
    stream: Take<BufWriter<S>>,
    /// The HTTP/2 library's last write found the socket's send buffer full.
    is_blocked: bool,
    is_read_paused: bool,
}

/// Ignores flushes, which the HTTP/2 library makes after each data frame. Clones share the stream.
pub struct MeteredSocket<S>(Arc<Mutex<State<S>>>);

impl<S> Clone for MeteredSocket<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> MeteredSocket<S> {
    pub fn new(stream: S) -> Self {
        Self(Arc::new(Mutex::new(State {
            stream: BufWriter::with_capacity(BUFFER_BYTES, stream).take(0),
            is_blocked: false,
            is_read_paused: false,
        })))
    }

    /// After `byte_count` further bytes, a read is pending and wakes its task at once.
    pub fn set_read_limit(&self, byte_count: u64) {
        self.0.lock().stream.set_limit(byte_count);
    }

    /// A paused read is pending, and registers no waker.
    pub fn set_read_paused(&self, is_paused: bool) {
        self.0.lock().is_read_paused = is_paused;
    }

    pub fn is_blocked(&self) -> bool {
        self.0.lock().is_blocked
    }

    pub fn poll_real_flush(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self.0.lock().stream.get_mut()).poll_flush(context)
    }

    /// Exempts `write` from tokio's cooperative scheduling, so only a full socket makes it pending.
    fn poll_write_with(
        &self,
        context: &mut Context<'_>,
        write: impl Fn(Pin<&mut BufWriter<S>>, &mut Context<'_>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.lock();
        let write = poll_fn(|context| write(Pin::new(state.stream.get_mut()), context));
        let poll = pin!(unconstrained(write)).poll(context);
        state.is_blocked = poll.is_pending();
        poll
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for MeteredSocket<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        if state.is_read_paused {
            return Poll::Pending;
        }
        let stream = &mut state.stream;
        if stream.limit() == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Pin::new(stream).poll_read(context, buffer)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for MeteredSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_with(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_with(context, |stream, context| {
            stream.poll_write_vectored(context, slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self.0.lock().stream.get_mut()).poll_shutdown(context)
    }
}
