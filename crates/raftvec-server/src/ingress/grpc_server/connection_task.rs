//! Polls a connection and its streams on one task, without the runtime's scheduler between them.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::AcqRel;
use std::task::{Context, Poll, Wake, Waker};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::task::AtomicWaker;
use parking_lot::Mutex;

/// A request takes two rounds. After this many, all other tasks get a turn.
const MAX_ROUND_COUNT: usize = 4;
/// Bounds the streams that one poll of the task opens before any of them is charged to the memory
/// budget: under 3,000, since a call takes at least 12 bytes.
const MAX_READ_BYTES_PER_POLL: u64 = 32 << 10;

// The bits of `Wakeups::flags`.
const CONNECTION_WOKEN: u8 = 1;
const STREAMS_WOKEN: u8 = 2;
const POLLING: u8 = 4;

/// Collects the future of each new stream.
#[derive(Clone, Default)]
pub struct StreamExecutor(Arc<Mutex<Vec<BoxFuture<'static, ()>>>>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, future: F) {
        self.0.lock().push(Box::pin(future));
    }
}

struct Wakeups {
    flags: AtomicU8,
    task: AtomicWaker,
}

/// Sets one flag, and wakes the task unless that is running or has been woken.
struct FlagWaker(Arc<Wakeups>, u8);

impl Wake for FlagWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.0.flags.fetch_or(self.1, AcqRel) == 0 {
            self.0.task.wake();
        }
    }
}

/// Runs `connection` and the streams that it gives to `executor`, which end with it. Calls
/// `poll_flush` whenever they have nothing more to write.
///
/// `set_read_limit` sets the bytes that `connection` may still read. The last round of a poll reads
/// nothing, so the task yields only after it has tried to write the refusals of all new streams.
pub async fn run_connection<T>(
    connection: impl Future<Output = T>,
    executor: &StreamExecutor,
    set_read_limit: impl Fn(u64),
    poll_flush: impl Fn(&mut Context<'_>) -> Poll<io::Result<()>>,
) -> io::Result<T> {
    let wakeups = Arc::new(Wakeups {
        flags: AtomicU8::new(CONNECTION_WOKEN),
        task: AtomicWaker::new(),
    });
    let [connection_waker, stream_waker] = [CONNECTION_WOKEN, STREAMS_WOKEN]
        .map(|flag| Waker::from(Arc::new(FlagWaker(wakeups.clone(), flag))));
    let (mut connection, mut streams) = (pin!(connection), FuturesUnordered::new());
    poll_fn(|context| {
        wakeups.task.register(context.waker());
        let connection_context = &mut Context::from_waker(&connection_waker);
        set_read_limit(MAX_READ_BYTES_PER_POLL);
        for round_number in 1..=MAX_ROUND_COUNT {
            let mut flags = wakeups.flags.swap(POLLING, AcqRel) & !POLLING;
            if flags == 0 {
                break;
            }
            if round_number == MAX_ROUND_COUNT {
                set_read_limit(0);
            }
            if flags & CONNECTION_WOKEN != 0
                && let Poll::Ready(output) = connection.as_mut().poll(connection_context)
            {
                return Poll::Ready(Ok(output));
            }
            for stream in executor.0.lock().drain(..) {
                streams.push(stream);
                flags |= STREAMS_WOKEN;
            }
            if flags & STREAMS_WOKEN != 0 {
                let stream_context = &mut Context::from_waker(&stream_waker);
                while streams.poll_next_unpin(stream_context) == Poll::Ready(Some(())) {}
            }
        }
        // The socket has one waker for writing, which the connection may be waiting for too.
        if let Poll::Ready(Err(error)) = poll_flush(connection_context) {
            return Poll::Ready(Err(error));
        }
        if wakeups.flags.fetch_and(!POLLING, AcqRel) != POLLING {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use hyper::rt::Executor;
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn no_wakeup_is_lost_between_threads() {
        const STREAM_COUNT: usize = 20_000;
        let (executor, (sender, mut receiver)) =
            (StreamExecutor::default(), mpsc::unbounded_channel());
        let connection = async {
            let mut sum = 0;
            for index in 0..STREAM_COUNT {
                let (sender, task) = (sender.clone(), tokio::spawn(async move { index }));
                executor.execute(async move { sender.send(task.await.unwrap()).unwrap() });
                sum += receiver.recv().await.unwrap();
            }
            sum
        };
        let sum = run_connection(connection, &executor, drop, |_| Poll::Ready(Ok(()))).await;
        assert_eq!(sum.unwrap(), (0..STREAM_COUNT).sum::<usize>());
    }

    #[tokio::test]
    async fn request_and_response_take_one_flush_and_a_failed_flush_ends_the_connection() {
        let (executor, (sender, mut receiver)) =
            (StreamExecutor::default(), mpsc::unbounded_channel());
        let response = Cell::new(None);
        let connection = async {
            executor.execute(async move { sender.send(7).unwrap() });
            response.set(receiver.recv().await);
            std::future::pending::<()>().await;
        };
        let fail_flush = |_: &mut Context<'_>| Poll::Ready(Err(io::Error::other("reset")));
        assert!(
            run_connection(connection, &executor, drop, fail_flush)
                .await
                .is_err()
        );
        assert_eq!(response.get(), Some(7));
    }
}
