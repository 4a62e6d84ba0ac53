//! Slows a donor while its queries have a backlog.
//!
//! Thread priorities cannot do that, because much of the cost of sending is the kernel's.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// An overloaded shard needs its returning replica most, so a donor never stops.
const MIN_BYTES_PER_S: f64 = 10e6;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct BacklogThrottle {
    /// Responses wait one after another, so the limit applies to their sum.
    queue: Mutex<()>,
}

impl BacklogThrottle {
    /// Waits until `has_backlog` is false, or for as long as `byte_count` takes at the least rate.
    pub async fn wait_for_admission(&self, byte_count: usize, has_backlog: impl Fn() -> bool) {
        let _guard = self.queue.lock().await;
        let deadline =
            Instant::now() + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_S);
        while has_backlog() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn responses_share_the_least_rate_until_the_backlog_ends() {
        for (backlog_ms, expected_ms) in [(0, 0), (150, 150), (9_000, 400)] {
            let (throttle, start_time) = (BacklogThrottle::default(), Instant::now());
            let has_backlog = || start_time.elapsed().as_millis() < backlog_ms;
            join_all((0..4).map(|_| throttle.wait_for_admission(1_000_000, has_backlog))).await;
            assert_eq!(start_time.elapsed().as_millis(), expected_ms);
        }
    }
}
