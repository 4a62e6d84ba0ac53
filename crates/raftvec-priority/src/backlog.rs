//! Whether the queries of this process wait for a core.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

/// Covers the time between two batches of queries.
const REPORT_LIFETIME_US: u64 = 3_000;
/// Time with a backlog adds this multiple of itself to a debt, which all time repays. The debt
/// therefore grows while queries wait for more than a tenth of the time.
const DEBT_FACTOR: u64 = 10;
/// One pause of the machine stays below this.
const MIN_SUSTAINED_DEBT_US: u64 = 500_000;
const MAX_DEBT_US: u64 = 2_000_000;

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
static BACKLOG: LazyLock<Backlog> = LazyLock::new(Backlog::default);

/// Makes the backlog last for the next few milliseconds.
pub fn report_query_backlog() {
    BACKLOG.record_report(get_time_us());
}

/// Returns whether background work should leave the cores to queries.
pub(crate) fn has_query_backlog() -> bool {
    get_time_us() < BACKLOG.expiry_time_us.load(Relaxed)
}

/// Returns whether queries have often waited lately. This suits work that cannot stop at once, such
/// as data that the kernel has yet to send.
pub fn has_sustained_query_backlog() -> bool {
    BACKLOG.is_sustained(get_time_us())
}

fn get_time_us() -> u64 {
    EPOCH.elapsed().as_micros() as u64
}

/// Concurrent reports may lose an update, which an estimate tolerates.
#[derive(Default)]
struct Backlog {
    expiry_time_us: AtomicU64,
    repayment_time_us: AtomicU64,
}

impl Backlog {
    fn record_report(&self, now_us: u64) {
        let expiry_time_us = now_us + REPORT_LIFETIME_US;
        let previous_us = self.expiry_time_us.swap(expiry_time_us, Relaxed);
        let added_us = expiry_time_us.saturating_sub(previous_us.max(now_us));
        let debt_us = MAX_DEBT_US.min(self.get_debt_us(now_us) + added_us * DEBT_FACTOR);
        self.repayment_time_us.store(now_us + debt_us, Relaxed);
    }

    fn get_debt_us(&self, now_us: u64) -> u64 {
        self.repayment_time_us.load(Relaxed).saturating_sub(now_us)
    }

    fn is_sustained(&self, now_us: u64) -> bool {
        self.get_debt_us(now_us) > MIN_SUSTAINED_DEBT_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_frequent_backlog_is_sustained_and_it_expires() {
        for (interval_us, duration_us, expected) in [
            (10_000, 5_000_000, true),
            (50_000, 5_000_000, false),
            (100, 30_000, false),
        ] {
            let backlog = Backlog::default();
            for now_us in (0..duration_us).step_by(interval_us) {
                backlog.record_report(now_us);
            }
            assert_eq!(backlog.is_sustained(duration_us), expected);
            assert!(!backlog.is_sustained(duration_us + MAX_DEBT_US));
        }
    }
}
