//! Threads that evaluate reads, behind a queue with a bounded delay.

use std::sync::Arc;
use std::time::Duration;

use raftvec_api::{Error, Result};
use tokio::sync::Semaphore;

use crate::wait_queue::WaitQueue;

/// Limits the number of reads that run at once, and refuses those that wait too long.
pub struct ReadPool {
    thread_permits: Arc<Semaphore>,
    queue: WaitQueue,
}

impl ReadPool {
    pub fn new(thread_count: usize, queue_timeout: Duration) -> Self {
        Self {
            thread_permits: Arc::new(Semaphore::new(thread_count)),
            queue: WaitQueue::new(queue_timeout),
        }
    }

    /// Runs `read` on a blocking thread. Dropping the future removes a waiting read from the queue.
    pub async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self
            .queue
            .wait_for(self.thread_permits.clone().acquire_owned())
            .await
            .ok_or_else(|| Error::overloaded("too many reads wait for a thread"))?;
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
        let (first, second) = tokio::join!(biased; pool.run_read(move || Ok(receiver.recv())), async {
            let result = pool.run_read(|| Ok(())).await;
            sender.send(1).unwrap();
            result
        });
        assert_eq!(first, Ok(Ok(1)));
        assert_eq!(second.unwrap_err().code(), ErrorCode::Overloaded);
        assert_eq!(pool.run_read(|| Ok(2)).await, Ok(2));
    }
}
