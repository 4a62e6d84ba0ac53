//! Compares the transfer rates that two backlog signals admit. See journal 107.

mod signal;

use signal::{Backlog, REPORT_LIFETIME_US};

const THROTTLED_MB_PER_S: f64 = 10.0;
/// What a receiver with idle donors reached in the deployment.
const UNTHROTTLED_MB_PER_S: f64 = 110.0;
const DURATION_MS: u64 = 60_000;

/// Returns the mean rate in MB/s of a donor whose queries report a backlog periodically.
fn simulate_rate(report_interval_ms: u64, is_throttled: fn(&Backlog, u64) -> bool) -> f64 {
    let mut backlog = Backlog::default();
    let rates = (0..DURATION_MS).map(|now_ms| {
        let now_us = now_ms * 1000;
        if now_ms % report_interval_ms == 0 {
            backlog.record_report(now_us);
        }
        if is_throttled(&backlog, now_us) {
            THROTTLED_MB_PER_S
        } else {
            UNTHROTTLED_MB_PER_S
        }
    });
    rates.sum::<f64>() / DURATION_MS as f64
}

fn main() {
    for report_interval_ms in [300, 60, 25, 10, 4] {
        println!(
            "backlog_percent={} current_mb_per_s={:.0} sustained_mb_per_s={:.0}",
            REPORT_LIFETIME_US / 10 / report_interval_ms,
            simulate_rate(report_interval_ms, Backlog::is_current),
            simulate_rate(report_interval_ms, Backlog::is_sustained),
        );
    }
}
