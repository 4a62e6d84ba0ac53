//! Bounds the time that requests wait for a resource.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// Arrivals are refused once the oldest waiter has used the timeout divided by this. Up to this
/// multiple of the sustainable rate, every admitted request is then served before its timeout.
pub const ADMISSION_DELAY_DIVISOR: u32 = 4;

/// Refuses on arrival, so that an excess request holds no memory and its caller can try elsewhere.
pub struct WaitQueue {
    timeout: Duration,
    /// The arrival time of each waiter, under ascending keys.
    arrivals: Mutex<BTreeMap<u64, Instant>>,
    /// Held by the oldest waiter. Queues that compete for one resource therefore take turns.
    turn: tokio::sync::Mutex<()>,
}

struct Waiter<'a> {
    queue: &'a WaitQueue,
    key: u64,
}

impl WaitQueue {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            arrivals: Mutex::default(),
            turn: tokio::sync::Mutex::default(),
        }
    }

    /// Returns the output of `acquisition`, or `None` if the request is refused or times out.
    pub async fn wait_for<T>(&self, acquisition: impl Future<Output = T>) -> Option<T> {
        let _waiter = self.add_waiter()?;
        let acquisition_in_turn = async {
            let _turn = self.turn.lock().await;
            acquisition.await
        };
        timeout(self.timeout, acquisition_in_turn).await.ok()
    }

    fn add_waiter(&self) -> Option<Waiter<'_>> {
        let mut arrivals = self.arrivals.lock();
        let delay = arrivals
            .values()
            .next()
            .map_or(Duration::ZERO, Instant::elapsed);
        if delay > self.timeout / ADMISSION_DELAY_DIVISOR {
            return None;
        }
        let key = arrivals.last_key_value().map_or(0, |(key, _)| key + 1);
        arrivals.insert(key, Instant::now());
        Some(Waiter { queue: self, key })
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.queue.arrivals.lock().remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn arrivals_are_refused_only_while_the_oldest_waiter_is_delayed() {
        let queue = WaitQueue::new(Duration::from_secs(4));
        let mut oldest = queue.wait_for(pending::<()>()).boxed();
        assert_eq!((&mut oldest).now_or_never(), None);
        assert_eq!(queue.wait_for(ready(1)).now_or_never(), None);
        tokio::time::advance(Duration::from_secs(2)).await;
        assert_eq!(queue.wait_for(ready(2)).now_or_never(), Some(None));
        drop(oldest);
        assert_eq!(queue.wait_for(ready(3)).await, Some(3));
    }
}
