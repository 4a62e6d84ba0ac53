//! Adds an excess of queries or writes to a load that the cluster sustains.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use raftvec_harness::LoadRates;
use serde::Serialize;

use super::PeakOptions;
use super::summary::format_measurement;
use super::trial::{Measurement, TrialRunner, WARM_UP_SECOND_COUNT};
use crate::scale::histogram::Histogram;
use crate::scale::timeline::Timeline;
use crate::scale::verdict::check_steady_window;

/// The load before, during and after each overload, over the capacity.
const BASE_LOAD_FACTOR: f64 = 0.8;
const OVERLOAD_FACTOR: f64 = 3.0;
const WRITE_BURST_SECOND_COUNT: u64 = 3;
/// The longest time until valid that is measured.
const MAX_RECOVERY_PHASE_COUNT: u64 = 2;
/// A tenant above this rate is judged by itself.
const MIN_BUSY_QUERIES_PER_S: f64 = 100.0;

#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum OverloadKind {
    /// All tenants together send 3 times the capacity
    Queries,
    /// One small tenant adds 3 times the capacity
    Tenant,
    /// Writes arrive at --burst-write-rate for 3 s
    Writes,
}

#[derive(Default, Serialize)]
pub struct OverloadFigures {
    pub queries: Option<QueryOverload>,
    pub tenant: Option<TenantOverload>,
    /// From the start of the burst until one phase after its end.
    pub writes: Option<Measurement>,
}

#[derive(Serialize)]
pub struct QueryOverload {
    /// Over the best goodput of any measured rate.
    pub goodput_ratio: f64,
    /// From the end of the overload until the start of a valid phase, in whole seconds. Absent if
    /// that takes more than two phases.
    pub time_until_valid_s: Option<u64>,
    #[serde(flatten)]
    pub measurement: Measurement,
}

#[derive(Serialize)]
pub struct TenantOverload {
    #[serde(flatten)]
    pub others: OtherTenants,
    /// The part of their latency that passed in the load generator.
    pub other_tenants_send_lag_p99_ms: f64,
    /// Of all tenants, the overloading one included.
    #[serde(flatten)]
    pub measurement: Measurement,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct OtherTenants {
    /// The highest of a tenant with over 100 queries per second.
    pub busy_tenant_p99_ms: f64,
    /// Of the remaining tenants together.
    pub remaining_tenants_p99_ms: f64,
    pub other_tenants_failed_count: usize,
}

/// An addition to the base load.
struct Excess {
    rates: LoadRates,
    hot_tenant: Option<u32>,
    /// The seconds before the measurement, in which the queues fill.
    onset_second_count: u64,
    /// The measured seconds with the excess, and then without it.
    measured_second_counts: [u64; 2],
    /// The seconds for which the base load continues after the measurement.
    recovery_second_count: u64,
}

impl TrialRunner<'_> {
    /// Measures nothing without a `capacity`.
    pub async fn measure_overloads(
        &mut self,
        options: &PeakOptions,
        capacity: Option<u32>,
    ) -> Result<OverloadFigures> {
        let mut figures = OverloadFigures::default();
        let Some(capacity) = capacity else {
            return Ok(figures);
        };
        for kind in &options.overloads {
            self.generator.monitor.wait_until_healthy().await?;
            self.generator
                .workload
                .log_step(&format!("overload={kind:?}"));
            match kind {
                OverloadKind::Queries => {
                    figures.queries = Some(self.send_excess_queries(capacity).await)
                }
                OverloadKind::Tenant => {
                    figures.tenant = Some(self.send_tenant_queries(capacity).await)
                }
                OverloadKind::Writes => {
                    figures.writes = Some(
                        self.send_write_burst(capacity, options.burst_write_rate)
                            .await,
                    );
                }
            }
        }
        Ok(figures)
    }

    async fn send_excess_queries(&mut self, capacity: u32) -> QueryOverload {
        let phase_s = self.get_phase_second_count();
        let excess = Excess {
            rates: build_query_rates(capacity, OVERLOAD_FACTOR - BASE_LOAD_FACTOR),
            hot_tenant: None,
            onset_second_count: WARM_UP_SECOND_COUNT,
            measured_second_counts: [phase_s, 0],
            recovery_second_count: (MAX_RECOVERY_PHASE_COUNT + 1) * phase_s,
        };
        let (timeline, window, measurement) = self.send_excess(capacity, excess).await;
        let goodput = measurement.figures.goodput_per_s;
        let goodputs = (self.trials.iter()).map(|trial| trial.measurement.figures.goodput_per_s);
        let backfill_rate = self.generator.options.get_backfill_rate();
        QueryOverload {
            goodput_ratio: goodput / goodputs.fold(goodput, f64::max),
            time_until_valid_s: find_valid_phase(
                &timeline,
                window.end.as_secs(),
                phase_s,
                backfill_rate,
            ),
            measurement,
        }
    }

    async fn send_tenant_queries(&mut self, capacity: u32) -> TenantOverload {
        let (hot_tenant, phase_s) = (
            self.generator.options.get_hot_tenant(),
            self.get_phase_second_count(),
        );
        let excess = Excess {
            rates: build_query_rates(capacity, OVERLOAD_FACTOR),
            hot_tenant: Some(hot_tenant),
            onset_second_count: 0,
            measured_second_counts: [phase_s, 0],
            recovery_second_count: 0,
        };
        let (_, window, measurement) = self.send_excess(capacity, excess).await;
        let (mut tenants, origin) = (
            BTreeMap::<u32, Histogram>::new(),
            self.generator.monitor.origin,
        );
        let mut send_lags = Histogram::default();
        self.generator.workload.visit_queries(|sample| {
            if sample.tenant != hot_tenant && window.contains(&(origin + sample.scheduled_at)) {
                tenants.entry(sample.tenant).or_default().record(&sample);
                send_lags.record_duration(sample.send_lag);
            }
        });
        TenantOverload {
            others: summarize_tenants(tenants.into_values(), phase_s),
            other_tenants_send_lag_p99_ms: send_lags.summarize().p99_ms,
            measurement,
        }
    }

    async fn send_write_burst(&mut self, capacity: u32, write_rate: u32) -> Measurement {
        let excess = Excess {
            rates: LoadRates {
                queries_per_s: 0,
                operations_per_s: write_rate
                    .saturating_sub(self.generator.options.get_write_rate()),
            },
            hot_tenant: None,
            onset_second_count: 0,
            measured_second_counts: [WRITE_BURST_SECOND_COUNT, self.get_phase_second_count()],
            recovery_second_count: 0,
        };
        self.send_excess(capacity, excess).await.2
    }

    /// Returns the timeline from the measured window on, that window, and its figures.
    async fn send_excess(
        &mut self,
        capacity: u32,
        excess: Excess,
    ) -> (Timeline, Range<Duration>, Measurement) {
        let base_load =
            self.start_load(build_query_rates(capacity, BASE_LOAD_FACTOR).queries_per_s);
        self.wait_seconds(WARM_UP_SECOND_COUNT).await;
        let excess_load = self.clients.start_load(excess.rates, excess.hot_tenant);
        self.wait_seconds(excess.onset_second_count).await;
        let initial_meter = self.read_meter();
        self.wait_seconds(excess.measured_second_counts[0]).await;
        let ((), (window, cost)) = tokio::join!(excess_load.stop(), async {
            self.wait_seconds(excess.measured_second_counts[1]).await;
            let final_meter = self.read_meter();
            self.wait_seconds(excess.recovery_second_count).await;
            base_load.stop().await;
            final_meter.subtract(&initial_meter)
        });
        let timeline = self.collect_timeline(&window).await;
        let measurement = self.summarize_window(&timeline, &window, cost);
        self.generator
            .workload
            .log_step(&format_measurement(&measurement));
        if let Some(error) = &measurement.figures.queries.first_error {
            eprintln!("    the first failed query: {error}");
        }
        (timeline, window, measurement)
    }
}

fn build_query_rates(capacity: u32, factor: f64) -> LoadRates {
    LoadRates {
        queries_per_s: (f64::from(capacity) * factor).round() as u32,
        operations_per_s: 0,
    }
}

/// Returns the seconds from `start_s` until the first valid window of `phase_s` seconds.
fn find_valid_phase(
    timeline: &Timeline,
    start_s: u64,
    phase_s: u64,
    backfill_rate: u32,
) -> Option<u64> {
    (0..=MAX_RECOVERY_PHASE_COUNT * phase_s).find(|delay_s| {
        let start = Duration::from_secs(start_s + delay_s);
        let figures = timeline.summarize_window(&(start..start + Duration::from_secs(phase_s)));
        figures.queries.request_count > 0 && check_steady_window(&figures, backfill_rate).is_empty()
    })
}

fn summarize_tenants(tenants: impl Iterator<Item = Histogram>, duration_s: u64) -> OtherTenants {
    let (mut figures, mut remaining) = (OtherTenants::default(), Histogram::default());
    for histogram in tenants {
        let queries = histogram.summarize();
        figures.other_tenants_failed_count += queries.failed_count;
        if queries.request_count as f64 > MIN_BUSY_QUERIES_PER_S * duration_s as f64 {
            figures.busy_tenant_p99_ms = figures.busy_tenant_p99_ms.max(queries.p99_ms);
        } else {
            remaining.merge(&histogram);
        }
    }
    figures.remaining_tenants_p99_ms = remaining.summarize().p99_ms;
    figures
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scale::verdict::tests::{
        BACKFILL_RATE, add_query, build_sample, build_valid_timeline,
    };

    #[test]
    fn time_until_valid_ends_after_the_last_failure_before_a_valid_phase() {
        for (failure_times_s, expected) in [
            (&[9][..], Some(0)),
            (&[10, 12], Some(3)),
            (&[10, 13, 16], None),
        ] {
            let mut timeline = build_valid_timeline();
            for &time_s in failure_times_s {
                add_query(&mut timeline, time_s, 10_000, Some("refused"));
            }
            assert_eq!(find_valid_phase(&timeline, 10, 3, BACKFILL_RATE), expected);
        }
    }

    #[test]
    fn busy_tenants_are_judged_alone_and_the_others_together() {
        let tenants = [(50_000, 2), (201, 70), (200, 3), (1, 90)].map(|(count, latency_ms)| {
            let mut histogram = Histogram::default();
            (0..count).for_each(|_| histogram.record(&build_sample(latency_ms, None)));
            histogram
        });
        let expected = OtherTenants {
            busy_tenant_p99_ms: 70.0,
            remaining_tenants_p99_ms: 3.0,
            other_tenants_failed_count: 0,
        };
        assert_eq!(summarize_tenants(tenants.into_iter(), 2), expected);
    }
}
