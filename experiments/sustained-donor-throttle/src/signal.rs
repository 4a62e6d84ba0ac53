//! The two signals that can throttle a donor. Times are in microseconds.

/// Covers the time between two batches of queries.
pub const REPORT_LIFETIME_US: u64 = 3_000;
/// Time with a backlog adds this multiple of itself to a leaky bucket, which drains in real time.
/// The level therefore rises while queries wait for more than a tenth of the time.
const FILL_FACTOR: u64 = 10;
/// One pause of the machine stays below this.
const MIN_SUSTAINED_LEVEL_US: u64 = 500_000;
const MAX_LEVEL_US: u64 = 2_000_000;

/// The recent backlogs of a node's queries.
#[derive(Default)]
pub struct Backlog {
    expiry_time_us: u64,
    drained_time_us: u64,
}

impl Backlog {
    /// Records that queries wait for a core at `now_us`.
    pub fn record_report(&mut self, now_us: u64) {
        let expiry_time_us = now_us + REPORT_LIFETIME_US;
        let added_us = expiry_time_us - self.expiry_time_us.max(now_us);
        let level_us = MAX_LEVEL_US.min(self.get_level_us(now_us) + added_us * FILL_FACTOR);
        self.expiry_time_us = expiry_time_us;
        self.drained_time_us = now_us + level_us;
    }

    /// The product's signal: whether the last report has not expired.
    pub fn is_current(&self, now_us: u64) -> bool {
        now_us < self.expiry_time_us
    }

    /// The rejected signal: whether reports have been frequent.
    pub fn is_sustained(&self, now_us: u64) -> bool {
        self.get_level_us(now_us) > MIN_SUSTAINED_LEVEL_US
    }

    fn get_level_us(&self, now_us: u64) -> u64 {
        self.drained_time_us.saturating_sub(now_us)
    }
}
