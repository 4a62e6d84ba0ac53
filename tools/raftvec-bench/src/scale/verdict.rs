//! The conditions on latency, failures and the backfill that a valid rate meets. Each function
//! describes those that do not hold.

use raftvec_harness::{LatencySummary, check_query_failures, check_query_latency, check_writes};

use super::outage_figures::OutageFigures;
use super::timeline::{ShardLatency, WindowFigures};

/// A window of a few seconds has few pages, so the backfill may seem this much slower than offered.
const MIN_BACKFILL_SHARE: f64 = 0.8;

/// For a window without an outage.
pub fn check_steady_window(window: &WindowFigures, backfill_rate: u32) -> Vec<String> {
    let mut conditions = check_window_requests(window);
    let name = format_period(window.started_at_s);
    conditions.extend(check_backfill(
        &name,
        window.backfill_rows_per_s,
        backfill_rate,
    ));
    conditions
}

/// For a window in which the backfill may slow.
pub fn check_window_requests(window: &WindowFigures) -> Vec<String> {
    let name = format_period(window.started_at_s);
    check_requests(
        &name,
        &[&window.slowest_shard],
        &window.queries,
        &window.writes,
    )
}

pub fn check_outage(outage: &OutageFigures, backfill_rate: u32) -> Vec<String> {
    if !outage.has_kept_majorities {
        return Vec::new();
    }
    let name = format_period(outage.failed_at_s);
    let shards = [&outage.slowest_shard_while_down, &outage.slowest_shard];
    let mut conditions = check_requests(&name, &shards, &outage.queries, &outage.writes);
    conditions.extend(check_backfill(
        &name,
        outage.backfill_rows_per_s,
        backfill_rate,
    ));
    conditions
}

fn format_period(started_at_s: f64) -> String {
    format!("the period from {started_at_s:.0} s")
}

fn check_requests(
    name: &str,
    slowest_shards: &[&Option<ShardLatency>],
    queries: &LatencySummary,
    writes: &LatencySummary,
) -> Vec<String> {
    let latencies = slowest_shards.iter().copied().flatten().map(|shard| {
        let name = format!("shard {} in {name}", shard.shard_index);
        check_query_latency(&name, &shard.queries)
    });
    let failures = [
        check_query_failures(name, queries),
        check_writes(name, writes),
    ];
    latencies.chain(failures).flatten().collect()
}

fn check_backfill(name: &str, rows_per_s: Option<f64>, offered_rate: u32) -> Option<String> {
    let rate = rows_per_s.filter(|&rate| rate < MIN_BACKFILL_SHARE * f64::from(offered_rate))?;
    Some(format!(
        "backfill_rate: {name} has {rate:.0} rows/s, and {offered_rate} are offered"
    ))
}

/// Returns the name with which a condition's description begins.
pub fn get_condition_name(description: &str) -> &str {
    description.split(':').next().unwrap_or_default()
}

#[cfg(test)]
pub mod tests {
    use std::time::Duration;

    use raftvec_harness::RequestSample;

    use super::*;
    use crate::scale::monitor::NodeReturn;
    use crate::scale::outage_figures::summarize_outages;
    use crate::scale::timeline::Timeline;

    pub const BACKFILL_RATE: u32 = 100;

    pub fn build_sample(latency_ms: u64, error: Option<&str>) -> RequestSample<'_> {
        RequestSample {
            tenant: 0,
            scheduled_at: Duration::ZERO,
            send_lag: Duration::ZERO,
            latency: Duration::from_millis(latency_ms),
            error,
        }
    }

    /// Returns 30 valid seconds, each with 1,000 queries of shard 0 and 10 of shard 1.
    pub fn build_valid_timeline() -> Timeline {
        let mut timeline = Timeline::default();
        for time_s in 0..30 {
            let second = timeline.seconds.entry(time_s).or_default();
            for index in 0..1_010 {
                second.record_query(&build_sample(5, None), &[index / 1_000]);
            }
            second.writes.record(&build_sample(990, None));
            second.migration.backfilled_row_count = BACKFILL_RATE.into();
        }
        timeline
    }

    pub fn add_query(timeline: &mut Timeline, time_s: u64, latency_ms: u64, error: Option<&str>) {
        let second = timeline.seconds.entry(time_s).or_default();
        second.record_query(&build_sample(latency_ms, error), &[1]);
    }

    fn stop_backfill(timeline: &mut Timeline, seconds: std::ops::Range<u64>) {
        for (_, second) in timeline.seconds.range_mut(seconds) {
            second.migration.backfilled_row_count = 0;
        }
    }

    #[track_caller]
    fn assert_names(conditions: Vec<String>, expected: &[&str]) {
        let names = conditions.iter().map(|text| get_condition_name(text));
        assert_eq!(Vec::from_iter(names), expected);
    }

    fn check_first_seconds(change: impl Fn(&mut Timeline)) -> Vec<String> {
        let mut timeline = build_valid_timeline();
        change(&mut timeline);
        let window = timeline.summarize_window(&(Duration::ZERO..Duration::from_secs(4)));
        check_steady_window(&window, BACKFILL_RATE)
    }

    #[test]
    fn each_condition_invalidates_a_steady_window() {
        assert_names(check_first_seconds(|_| {}), &[]);
        assert_names(
            check_first_seconds(|timeline| add_query(timeline, 4, 60, None)),
            &[],
        );
        // The p99 of all queries is 5 ms.
        assert_names(
            check_first_seconds(|timeline| add_query(timeline, 3, 60, None)),
            &["query_p99"],
        );
        assert_names(
            check_first_seconds(|timeline| {
                let second = timeline.get_second_mut(Duration::ZERO);
                second.record_query(&build_sample(10_000, Some("refused")), &[0]);
            }),
            &["failed_queries"],
        );
        assert_names(
            check_first_seconds(|timeline| {
                let second = timeline.get_second_mut(Duration::ZERO);
                second.writes.record(&build_sample(1_000, None));
            }),
            &["write_p99"],
        );
        assert_names(
            check_first_seconds(|timeline| stop_backfill(timeline, 0..1)),
            &["backfill_rate"],
        );
        assert_names(
            check_first_seconds(|timeline| {
                stop_backfill(timeline, 1..30);
                timeline.migration_ended_at = Some(Duration::from_secs(1));
            }),
            &[],
        );
    }

    /// A node of shard 0 fails at 10 s, starts at 14 s, serves at 16 s and is observed until 20 s.
    fn check_node_outage(change: impl Fn(&mut Timeline)) -> Vec<String> {
        let mut timeline = build_valid_timeline();
        timeline.returns.push(NodeReturn {
            node_index: 0,
            replicas: vec![(0, 0)],
            failed_at: Duration::from_secs(10),
            started_at: Some(Duration::from_secs(14)),
            served_at: Duration::from_secs(16),
            transferred_bytes: 0,
        });
        change(&mut timeline);
        check_outage(
            &summarize_outages(&timeline, Duration::from_secs(4))[0],
            BACKFILL_RATE,
        )
    }

    #[test]
    fn outage_limits_every_shard_and_the_backfill_only_afterwards() {
        assert_names(
            check_node_outage(|timeline| stop_backfill(timeline, 10..18)),
            &[],
        );
        assert_names(
            check_node_outage(|timeline| stop_backfill(timeline, 10..19)),
            &["backfill_rate"],
        );
        for time_s in [10, 19] {
            assert_names(
                check_node_outage(|timeline| add_query(timeline, time_s, 60, None)),
                &["query_p99"],
            );
        }
    }

    #[test]
    fn goodput_excludes_late_and_failed_queries() {
        let mut timeline = build_valid_timeline();
        add_query(&mut timeline, 0, 50, None);
        add_query(&mut timeline, 0, 51, None);
        add_query(&mut timeline, 0, 10_000, Some("refused"));
        let window = timeline.summarize_window(&(Duration::ZERO..Duration::from_secs(1)));
        assert_eq!(window.goodput_per_s, 1_011.0);
    }
}
