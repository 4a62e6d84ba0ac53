//! The recent wait of this process's queries for a thread. See journal/1640-write-admission.md.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The mean covers about this long, at any query rate.
const TIME_CONSTANT: Duration = Duration::from_millis(10);
/// After this long without a query, no query waits.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(100);

pub(crate) static QUERY_DELAY: Mutex<QueryDelay> = Mutex::new(QueryDelay::new());

pub(crate) struct QueryDelay {
    mean_s: f32,
    sample_time: Option<Instant>,
}

impl QueryDelay {
    const fn new() -> Self {
        Self {
            mean_s: 0.0,
            sample_time: None,
        }
    }

    pub fn record_wait(&mut self, now: Instant, wait: Duration) {
        let interval = self.sample_time.map_or(SAMPLE_LIFETIME, |time| now - time);
        let weight = interval.div_duration_f32(interval + TIME_CONSTANT);
        self.mean_s += (wait.as_secs_f32() - self.mean_s) * weight;
        self.sample_time = self.sample_time.max(Some(now));
    }

    fn get_mean(&self, now: Instant) -> Duration {
        match self.sample_time {
            Some(time) if now - time < SAMPLE_LIFETIME => {
                Duration::from_micros((self.mean_s * 1e6) as u64)
            }
            _ => Duration::ZERO,
        }
    }
}

/// Returns the mean time that queries have waited for a thread in about the last 10 ms.
pub fn get_query_delay() -> Duration {
    let now = Instant::now();
    QUERY_DELAY.lock().get_mean(now)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mean_follows_a_step_equally_fast_at_any_query_rate_and_then_expires() {
        const WAIT: Duration = Duration::from_millis(20);
        for interval in [10, 100, 1_000].map(Duration::from_micros) {
            let (mut delay, start_time) = (QueryDelay::new(), Instant::now());
            delay.record_wait(start_time, Duration::ZERO);
            let mut now = start_time;
            while now < start_time + TIME_CONSTANT {
                now += interval;
                delay.record_wait(now, WAIT);
            }
            assert_eq!(delay.get_mean(now).as_millis(), 12, "interval={interval:?}");
            assert_eq!(delay.get_mean(now + SAMPLE_LIFETIME), Duration::ZERO);
        }
    }
}
