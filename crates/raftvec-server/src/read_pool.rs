//! Threads that evaluate reads, behind a queue with a bounded delay.

use std::sync::Arc;
use std::time::Duration;

use raftvec_api::{Error, Result};
use tokio::sync::{Mutex, Semaphore};

use crate::wait_queue::WaitQueue;

/// A read that waited longer than this for the log counts as delayed.
const MAX_LOG_WAIT: Duration = Duration::from_millis(30);
const DELAYED_QUEUE_TIMEOUT: Duration = Duration::from_secs(4);

/// Limits the number of reads that run at once, and refuses those that wait too long.
pub struct ReadPool {
    thread_permits: Arc<Semaphore>,
    queue: WaitQueue,
    /// The reads that waited for an election all become ready at once. Only the holder of this lock
    /// waits for a thread, so they use the spare capacity and do not delay new reads.
    delayed_read_lock: Mutex<()>,
    delayed_queue: WaitQueue,
}

impl ReadPool {
    pub fn new(thread_count: usize, queue_timeout: Duration) -> Self {
        Self {
            thread_permits: Arc::new(Semaphore::new(thread_count)),
            queue: WaitQueue::new(queue_timeout),
            delayed_read_lock: Mutex::new(()),
            delayed_queue: WaitQueue::new(DELAYED_QUEUE_TIMEOUT),
        }
    }

    /// Runs `read` on a blocking thread. Dropping the future removes a waiting read from the queue.
    pub async fn run_read<T: Send + 'static>(
        &self,
        log_wait: Duration,
        read: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let acquisition = self.thread_permits.clone().acquire_owned();
        let permit = if log_wait <= MAX_LOG_WAIT {
            self.queue.wait_for(acquisition).await
        } else {
            let serialized_acquisition = async {
                let _guard = self.delayed_read_lock.lock().await;
                acquisition.await
            };
            self.delayed_queue.wait_for(serialized_acquisition).await
        };
        let permit = permit.ok_or_else(|| Error::overloaded("too many reads wait for a thread"))?;
        tokio::task::spawn_blocking(move || {
            let _permit = permit;
            read()
        })
        .await
        .map_err(|error| Error::unavailable(format!("the read did not finish: {error}")))?
    }
}

#[cfg(test)]
mod tests {
    use raftvec_api::ErrorCode;

    use super::*;

    #[tokio::test]
    async fn read_is_refused_only_while_all_threads_are_busy() {
        let pool = ReadPool::new(1, Duration::from_millis(1));
        let (sender, receiver) = std::sync::mpsc::channel();
        let (first, second) = tokio::join!(biased; pool.run_read(Duration::ZERO, move || Ok(receiver.recv())), async {
            let result = pool.run_read(Duration::ZERO, || Ok(())).await;
            sender.send(1).unwrap();
            result
        });
        assert_eq!(first, Ok(Ok(1)));
        assert_eq!(second.unwrap_err().code(), ErrorCode::Overloaded);
        assert_eq!(pool.run_read(Duration::ZERO, || Ok(2)).await, Ok(2));
    }

    #[tokio::test]
    async fn new_read_waits_for_only_one_delayed_read() {
        let pool = ReadPool::new(0, Duration::from_secs(60));
        let (sender, receiver) = std::sync::mpsc::channel();
        let reads = [1, 1, 1, 0].map(|log_wait_s| {
            let sender = sender.clone();
            pool.run_read(Duration::from_secs(log_wait_s), move || {
                Ok(sender.send(log_wait_s))
            })
        });
        tokio::join!(biased; futures::future::join_all(reads), async {
            pool.thread_permits.add_permits(1);
        });
        assert_eq!(Vec::from_iter(receiver.try_iter()), [1, 0, 1, 1]);
    }
}
