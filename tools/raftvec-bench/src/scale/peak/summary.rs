//! The text form of a report. It is about 2,000 characters long, and has the main figures last.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use super::report::PeakReport;
use super::trial::{Measurement, Trial};
use crate::scale::timeline::Timeline;
use crate::scale::verdict::get_condition_name;

/// Threads that use less are left out.
const MIN_THREAD_CORES: f64 = 0.05;

fn format_option(value: Option<impl Display>) -> String {
    value.map_or("none".to_owned(), |value| format!("{value:.1}"))
}

fn format_trial_name(trial: &Trial) -> String {
    let outage = trial.outage.map(|outage| format!("{outage:?}"));
    format!(
        "{} {}",
        trial.query_rate,
        outage.as_deref().unwrap_or("Steady")
    )
}

fn format_verdict(trial: &Trial) -> String {
    let names = (trial.failed_conditions.iter()).map(|text| get_condition_name(text));
    match Vec::from_iter(BTreeSet::from_iter(names)) {
        names if names.is_empty() => "valid".to_owned(),
        names => names.join(","),
    }
}

/// Returns the highest p99 of a shard, in the whole window or in a part of an outage.
fn get_shard_p99_ms(trial: &Trial) -> f64 {
    let outages = trial.observed_outages.iter();
    let shards =
        outages.flat_map(|outage| [&outage.slowest_shard_while_down, &outage.slowest_shard]);
    let shards = shards
        .chain([&trial.measurement.figures.slowest_shard])
        .flatten();
    shards.map(|shard| shard.queries.p99_ms).fold(0.0, f64::max)
}

/// A line of progress.
pub fn format_trial(trial: &Trial) -> String {
    let (name, verdict) = (format_trial_name(trial), format_verdict(trial));
    format!(
        "{name}: {verdict} {}",
        format_measurement(&trial.measurement)
    )
}

/// A line of progress.
pub fn format_measurement(measurement: &Measurement) -> String {
    let Measurement { figures, cost, .. } = measurement;
    format!(
        "goodput={:.0} p50_ms={} p99_ms={} failed={}/{} write_p99_ms={} backfill={} {} {}",
        figures.goodput_per_s,
        figures.queries.p50_ms,
        figures.queries.p99_ms,
        figures.queries.failed_count,
        figures.queries.request_count,
        figures.writes.p99_ms,
        format_option(figures.backfill_rows_per_s),
        format_load(measurement),
        if cost.server_cores > 0.0 {
            format_cpu(measurement)
        } else {
            String::new()
        },
    )
}

/// Lists the p99 of all queries in each second of `window`, and the count of any that failed.
pub fn format_seconds(timeline: &Timeline, window: &Range<Duration>) -> String {
    let seconds = timeline.iter_seconds(window).map(|second| {
        let queries = second.queries.summarize();
        match queries.failed_count {
            0 => queries.p99_ms.to_string(),
            failed_count => format!("{}/{failed_count}", queries.p99_ms),
        }
    });
    format!(
        "p99_ms/failed by second: {}",
        Vec::from_iter(seconds).join(" ")
    )
}

fn format_load(Measurement { figures, cost, .. }: &Measurement) -> String {
    format!(
        "attempts={:.2} lag_ms={} generator_cores={:.1}",
        cost.attempts_per_shard_request, figures.send_lag_p99_ms, cost.generator_cores
    )
}

fn format_cpu(
    Measurement {
        cost,
        cpu_us_per_query,
        ..
    }: &Measurement,
) -> String {
    let threads = (cost.cores_by_thread.iter()).filter(|(_, cores)| **cores >= MIN_THREAD_CORES);
    let threads = Vec::from_iter(threads.map(|(name, cores)| format!("{name}={cores:.1}")));
    format!(
        "us_per_query={cpu_us_per_query:.0} shard_requests={:.2} cores={:.1} ({})",
        cost.shard_requests_per_query,
        cost.server_cores,
        threads.join(" ")
    )
}

fn format_trial_row(trial: &Trial) -> String {
    let Measurement { figures, cost, .. } = &trial.measurement;
    format!(
        "{} {:.0} {} {} {} {:.2} {} {} {}",
        format_trial_name(trial),
        figures.goodput_per_s,
        get_shard_p99_ms(trial),
        figures.queries.failed_count,
        figures.writes.p99_ms,
        cost.attempts_per_shard_request,
        figures.send_lag_p99_ms,
        (trial.get_time_to_serve_s()).map_or("-".to_owned(), |time_s| format!("{time_s:.1}")),
        format_verdict(trial),
    )
}

fn list_overload_lines(report: &PeakReport) -> impl Iterator<Item = String> {
    let queries = report.overload.queries.as_ref().map(|overload| {
        format!(
            "3x queries: goodput={:.0} ({:.0}%) time_until_valid_s={} {}",
            overload.measurement.figures.goodput_per_s,
            100.0 * overload.goodput_ratio,
            format_option(overload.time_until_valid_s),
            format_load(&overload.measurement)
        )
    });
    let tenant = report.overload.tenant.as_ref().map(|overload| {
        format!(
            "3x tenant: busy_p99_ms={} remaining_p99_ms={} others_failed={} others_lag_ms={} {}",
            overload.others.busy_tenant_p99_ms,
            overload.others.remaining_tenants_p99_ms,
            overload.others.other_tenants_failed_count,
            overload.other_tenants_send_lag_p99_ms,
            format_load(&overload.measurement)
        )
    });
    let writes = report.overload.writes.as_ref().map(|measurement| {
        format!(
            "write burst: failed_queries={} p99_ms={} failed_writes={} write_p99_ms={} {}",
            measurement.figures.queries.failed_count,
            measurement.figures.queries.p99_ms,
            measurement.figures.writes.failed_count,
            measurement.figures.writes.p99_ms,
            format_load(measurement)
        )
    });
    [queries, tenant, writes].into_iter().flatten()
}

pub fn format_summary(report: &PeakReport) -> String {
    let PeakReport {
        load,
        check,
        trials,
        ..
    } = report;
    let header =
        "rate outage goodput shard_p99_ms failed write_p99_ms attempts lag_ms serve_s verdict";
    let mut lines = vec![header.to_owned()];
    lines.extend(trials.iter().map(format_trial_row));

    let steady_trials = trials.iter().filter(|trial| trial.outage.is_none());
    for (index, trial) in steady_trials.enumerate() {
        if index == 0 || Some(trial.query_rate) == report.capacity {
            lines.push(format!(
                "at {}: {}",
                trial.query_rate,
                format_cpu(&trial.measurement)
            ));
        }
    }
    lines.extend(list_overload_lines(report));
    lines.push(format!(
        "load: rows_per_s={:.0} acknowledged_s={:.0} indexed_s={:.0} settled_s={} aged_s={:.0} shards={}",
        load.rows_per_s,
        load.acknowledged_s,
        load.indexed_s,
        format_option(load.settled_s),
        load.aged_s,
        load.shard_count
    ));
    let recalls = check.recall.values().map(|recall| recall.mean);
    let recalls = recalls.chain(trials.iter().filter_map(|trial| trial.recall));
    lines.push(format!(
        "check: answers={} violations={} min_recall={:.3}",
        check.checked_answer_count,
        check.violation_count,
        recalls.fold(1.0, f64::min)
    ));
    lines.extend(
        report
            .failed_conditions
            .iter()
            .map(|text| format!("{text:.300}")),
    );
    let options = &report.options.deployment;
    lines.push(format!(
        "{}: rows={} dimension={} declared={} capacity={} valid_query_rate={}\n",
        report.scenario,
        options.rows,
        options.dimension,
        options.declare_tenants,
        format_option(report.capacity),
        format_option(report.valid_query_rate)
    ));
    lines.join("\n")
}
