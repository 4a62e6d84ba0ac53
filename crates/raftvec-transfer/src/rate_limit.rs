//! A limit on the sum of concurrent transfers.

use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// Requests may catch up by this much, which covers the timer's resolution.
const RATE_LIMIT_BURST: Duration = Duration::from_millis(5);

pub(crate) struct RateLimit {
    bytes_per_s: f64,
    next_start: Mutex<Instant>,
}

impl RateLimit {
    pub fn new(bytes_per_s: NonZeroU64) -> Self {
        Self {
            bytes_per_s: bytes_per_s.get() as f64,
            next_start: Mutex::new(Instant::now()),
        }
    }

    /// A request whose size is known only after it has waited is charged afterwards.
    pub async fn wait_for_credit(&self) {
        self.acquire_bytes(0).await;
    }

    /// Waits for the time at which the bytes that were charged earlier have been paid for.
    pub async fn acquire_bytes(&self, byte_count: usize) {
        let delay = *self.next_start.lock() - Instant::now();
        self.charge_bytes(byte_count);
        if delay > RATE_LIMIT_BURST {
            sleep(delay - RATE_LIMIT_BURST).await;
        }
    }

    pub fn charge_bytes(&self, byte_count: usize) {
        let mut next_start = self.next_start.lock();
        *next_start = Instant::now().max(*next_start)
            + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s);
    }
}
