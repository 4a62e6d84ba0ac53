//! Delays frequent responses with the status 429. See journal/1643-floods-and-retries.md.
//!
//! A refusal costs a router about as much CPU time as it spends on an answer. Callers that retry at
//! once would otherwise keep its cores busy with refusals, and so prolong the overload.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Refusals that are further apart on average are sent at once.
const MIN_INTERVAL: Duration = Duration::from_millis(5);
/// The refusals of this long a time may be sent together.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// A quarter of `Retry-After`. Each delayed refusal keeps a connection or an HTTP/2 stream.
const MAX_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct RefusalPacer {
    /// [`BURST_DURATION`] after the time at which the last refusal was due.
    end_time: Mutex<Option<Instant>>,
}

impl RefusalPacer {
    pub async fn delay_refusal(&self) {
        let now = Instant::now();
        let end_time = {
            let mut end_time = self.end_time.lock().expect("no holder panics");
            let next_time = end_time.map_or(now, |time| time.max(now)) + MIN_INTERVAL;
            *end_time.insert(next_time.min(now + BURST_DURATION + MAX_DELAY))
        };
        if end_time > now + BURST_DURATION {
            sleep_until(end_time - BURST_DURATION).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_that_retry_at_once_are_slowed_and_rare_refusals_are_not() {
        let (pacer, start_time) = (RefusalPacer::default(), Instant::now());
        let attempt_counts = join_all((0..500).map(async |_| {
            let mut attempt_count = 0;
            while start_time.elapsed() < Duration::from_secs(2) {
                pacer.delay_refusal().await;
                sleep(Duration::from_millis(10)).await;
                attempt_count += 1;
            }
            attempt_count
        }));
        // Each caller would make 200 attempts without the delay.
        assert!(attempt_counts.await.iter().all(|&count| count <= 10));

        sleep(MAX_DELAY).await;
        for _ in 0..1_000 {
            sleep(MIN_INTERVAL).await;
            let start_time = Instant::now();
            pacer.delay_refusal().await;
            assert_eq!(start_time.elapsed(), Duration::ZERO, "in simulated time");
        }
    }
}
