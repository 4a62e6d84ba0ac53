//! Imposes an exponential backoff on callers that retry before `Retry-After`.
//! See journal/1643-floods-and-retries.md.
//!
//! A refusal costs a router a good part of an answer's CPU time. Callers that retry at once would
//! otherwise keep its cores busy with refusals, and so prolong the overload.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// That of the header.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Below the default timeout of Qdrant's clients.
const MAX_BACKOFF: Duration = Duration::from_secs(4);

/// By the hash of each recently refused request, when its last refusal was or will be sent, and the
/// backoff of an early retry.
#[derive(Default)]
pub(crate) struct RetryPacer(Mutex<HashMap<u64, (Instant, Duration)>>);

impl RetryPacer {
    /// Returns at once, unless the same request was refused less than [`RETRY_AFTER`] ago.
    pub async fn delay_refusal(&self, request_hash: u64) {
        let now = Instant::now();
        let send_time = {
            let mut send_times = self.0.lock().expect("no holder panics");
            if send_times.len() == send_times.capacity() {
                send_times.retain(|_, (time, _)| *time + RETRY_AFTER > now);
                // Keeps the cost of this scan constant for each request.
                let count = send_times.len();
                send_times.shrink_to(2 * count);
                send_times.reserve(count);
            }
            let (send_time, next_backoff) = match send_times.get(&request_hash) {
                Some(&(time, backoff)) if now < time + RETRY_AFTER => {
                    (time.min(now) + backoff, MAX_BACKOFF.min(2 * backoff))
                }
                _ => (now, RETRY_AFTER),
            };
            send_times.insert(request_hash, (send_time, next_backoff));
            send_time
        };
        if send_time > now {
            sleep_until(send_time).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Returns the attempts of each of 500 callers in 3 s of simulated time.
    async fn count_attempts(interval: Duration, is_retry: bool) -> Vec<u64> {
        let (pacer, start_time) = (RetryPacer::default(), Instant::now());
        let attempt_counts = join_all((0..500).map(async |caller_index| {
            let mut attempt_count = 0;
            while start_time.elapsed() < 3 * RETRY_AFTER {
                let request_hash = caller_index + 500 * attempt_count * u64::from(!is_retry);
                pacer.delay_refusal(request_hash).await;
                sleep(interval).await;
                attempt_count += 1;
            }
            attempt_count
        }));
        let attempt_counts = attempt_counts.await;
        assert!(pacer.0.lock().unwrap().len() < 120_000);
        attempt_counts
    }

    #[tokio::test(start_paused = true)]
    async fn only_callers_that_retry_before_retry_after_are_slowed() {
        let short_interval = Duration::from_millis(10);
        assert_eq!(count_attempts(short_interval, true).await, [3; 500]);
        assert_eq!(count_attempts(RETRY_AFTER, true).await, [3; 500]);
        assert_eq!(count_attempts(short_interval, false).await, [300; 500]);
    }
}
