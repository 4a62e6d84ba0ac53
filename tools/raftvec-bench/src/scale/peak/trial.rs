//! Measures and judges one rate after another. A trial is one rate, with one outage or none.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use raftvec_harness::{LoadRates, LocalNode, Period};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::PeakOptions;
use super::clients::{Load, QueryClients};
use super::meter::{Cost, Meter};
use super::rate_search::RateSearch;
use super::summary::{format_seconds, format_trial};
use crate::scale::generator::LoadGenerator;
use crate::scale::outage::Outage;
use crate::scale::outage_figures::{OutageFigures, summarize_outages};
use crate::scale::timeline::{Timeline, WindowFigures};
use crate::scale::verdict::{check_outage, check_steady_window, check_window_requests};

/// Load runs for one to two seconds before it is measured.
pub const WARM_UP_SECOND_COUNT: u64 = 2;
/// Nodes that take this long to return under the load make the rate invalid, and return without it.
const RETURN_TIMEOUT: Duration = Duration::from_secs(45);

#[derive(Serialize)]
pub struct Measurement {
    #[serde(flatten)]
    pub figures: WindowFigures,
    #[serde(flatten)]
    pub cost: Cost,
    /// Server CPU time over the answered queries, writes and background work included.
    pub cpu_us_per_query: f64,
    /// Its key in the recall of the final check.
    #[serde(skip)]
    pub period_name: String,
}

#[derive(Serialize)]
pub struct Trial {
    pub query_rate: u32,
    pub outage: Option<Outage>,
    pub failed_conditions: Vec<String>,
    /// Known after the final check.
    pub recall: Option<f64>,
    #[serde(flatten)]
    pub measurement: Measurement,
    pub observed_outages: Vec<OutageFigures>,
}

impl Trial {
    pub fn get_time_to_serve_s(&self) -> Option<f64> {
        let outages = self.observed_outages.iter();
        outages
            .filter_map(|outage| outage.time_to_serve_s)
            .reduce(f64::max)
    }
}

/// Returns the highest rate that has trials without an outage and with each of `outages`, all valid.
pub fn find_highest_valid_rate(trials: &[Trial], outages: &[Outage]) -> Option<u32> {
    let is_valid = |rate: u32, outage: Option<Outage>| {
        let mut matches = (trials.iter())
            .filter(|trial| (trial.query_rate, trial.outage) == (rate, outage))
            .peekable();
        matches.peek().is_some() && matches.all(|trial| trial.failed_conditions.is_empty())
    };
    let rates = trials.iter().map(|trial| trial.query_rate);
    rates
        .filter(|&rate| list_trial_outages(outages).all(|outage| is_valid(rate, outage)))
        .max()
}

/// The trial without an outage is last, because it is the least likely to end a rate early.
fn list_trial_outages(outages: &[Outage]) -> impl Iterator<Item = Option<Outage>> {
    outages.iter().copied().map(Some).chain([None])
}

pub struct TrialRunner<'a> {
    pub generator: &'a LoadGenerator<'a>,
    pub clients: QueryClients,
    pub trials: Vec<Trial>,
    /// One for each [`Measurement`].
    pub periods: Vec<Period>,
    nodes: &'a mut [LocalNode],
}

impl<'a> TrialRunner<'a> {
    pub fn new(
        generator: &'a LoadGenerator,
        nodes: &'a mut [LocalNode],
        clients: QueryClients,
    ) -> Self {
        Self {
            generator,
            clients,
            trials: Vec::new(),
            periods: Vec::new(),
            nodes,
        }
    }

    /// Runs the trials that `options` select, and returns the capacity.
    pub async fn measure_rates(&mut self, options: &PeakOptions) -> Result<Option<u32>> {
        let given_rate = options.query_rate.first().copied().or(options.capacity);
        let first_rate = given_rate.unwrap_or(options.first_rate);
        // The clients connect and learn the tenants' layouts.
        let load = self.start_load(first_rate.min(options.first_rate));
        self.wait_seconds(self.get_phase_second_count()).await;
        load.stop().await;

        for &rate in &options.query_rate {
            self.run_trial(rate, None).await?;
            for &outage in &options.outages {
                self.run_trial(rate, Some(outage)).await?;
            }
        }
        if options.query_rate.is_empty() {
            let mut search = RateSearch {
                first_rate,
                precision_percent: options.precision_percent,
                highest_valid_rate: None,
                lowest_invalid_rate: None,
            };
            match options.capacity {
                Some(capacity) => _ = self.run_trial(capacity, None).await?,
                None => {
                    self.search_rates(&mut search, &[], options.max_rate_count)
                        .await?
                }
            }
            if !options.outages.is_empty() {
                search.first_rate = search.highest_valid_rate.take().unwrap_or(first_rate);
                self.search_rates(&mut search, &options.outages, options.max_rate_count)
                    .await?;
            }
        }
        Ok(options
            .capacity
            .or(find_highest_valid_rate(&self.trials, &[])))
    }

    async fn search_rates(
        &mut self,
        search: &mut RateSearch,
        outages: &[Outage],
        max_rate_count: usize,
    ) -> Result<()> {
        for _ in 0..max_rate_count {
            let Some(rate) = search.select_rate() else {
                break;
            };
            let mut is_valid = true;
            for outage in list_trial_outages(outages) {
                is_valid = is_valid && self.run_trial(rate, outage).await?;
            }
            search.record_verdict(rate, is_valid);
        }
        Ok(())
    }

    /// Returns whether the trial is valid so far. The final check adds the answers and the recall.
    async fn run_trial(&mut self, query_rate: u32, outage: Option<Outage>) -> Result<bool> {
        let (generator, mut failed_conditions) = (self.generator, Vec::new());
        let load = self.start_load(query_rate);
        self.wait_seconds(WARM_UP_SECOND_COUNT).await;
        let initial_meter = self.read_meter();
        let (window, cost) = if let Some(outage) = outage {
            (load.loops.iter()).for_each(|part| generator.route_to_returned_replicas(part));
            let max_duration = 2 * generator.options.get_phase_duration() + RETURN_TIMEOUT;
            let mut recovery = pin!(generator.apply_outage(outage, self.nodes));
            let result = timeout(max_duration, &mut recovery).await;
            let final_meter = Meter::read(generator, &[]);
            load.stop().await;
            match result {
                Ok(result) => result?,
                Err(_) => {
                    failed_conditions.push(format!("time_to_serve: over {RETURN_TIMEOUT:?}"));
                    recovery.await?;
                }
            }
            final_meter.subtract(&initial_meter)
        } else {
            self.wait_seconds(self.get_phase_second_count()).await;
            let final_meter = self.read_meter();
            load.stop().await;
            final_meter.subtract(&initial_meter)
        };

        let timeline = self.collect_timeline(&window).await;
        let measurement = self.summarize_window(&timeline, &window, cost);
        let backfill_rate = generator.options.get_backfill_rate();
        let observed_outages = summarize_outages(&timeline, generator.options.get_phase_duration());
        for observed in &observed_outages {
            failed_conditions.extend(check_outage(observed, backfill_rate));
        }
        // An overloaded node looks like a failed one, so no observed outage exempts a request.
        failed_conditions.extend(match outage {
            Some(_) => check_window_requests(&measurement.figures),
            None => check_steady_window(&measurement.figures, backfill_rate),
        });
        let is_valid = failed_conditions.is_empty();
        let trial = Trial {
            query_rate,
            outage,
            failed_conditions,
            recall: None,
            measurement,
            observed_outages,
        };
        generator.workload.log_step(&format_trial(&trial));
        (trial.failed_conditions.iter()).for_each(|condition| eprintln!("    {condition}"));
        eprintln!("    {}", format_seconds(&timeline, &window));
        self.trials.push(trial);
        Ok(is_valid)
    }

    /// Starts `query_rate` queries per second, and the deployment's writes.
    pub fn start_load(&self, query_rate: u32) -> Load {
        let rates = LoadRates {
            queries_per_s: query_rate,
            operations_per_s: self.generator.options.get_write_rate(),
        };
        self.clients.start_load(rates, None)
    }

    pub fn get_phase_second_count(&self) -> u64 {
        self.generator.options.phase_s.ceil() as u64
    }

    /// Waits until the timeline has begun `count` more seconds.
    pub async fn wait_seconds(&self, count: u64) {
        let now = self.generator.monitor.get_time();
        sleep(Duration::from_secs(now.as_secs() + count).saturating_sub(now)).await;
    }

    pub fn read_meter(&self) -> Meter {
        Meter::read(self.generator, self.nodes)
    }

    /// Collects the timeline from `window` on. No load may be running.
    pub async fn collect_timeline(&self, window: &Range<Duration>) -> Timeline {
        // If the cluster is still overloaded, the last layouts stay in use.
        _ = self.generator.database.refresh_layouts().await;
        let start_time = Duration::from_secs(window.start.as_secs());
        (self.generator).collect_timeline(&[&self.generator.workload], start_time)
    }

    /// Also adds `window` to the periods whose recall is measured.
    pub fn summarize_window(
        &mut self,
        timeline: &Timeline,
        window: &Range<Duration>,
        cost: Cost,
    ) -> Measurement {
        let (figures, origin) = (
            timeline.summarize_window(window),
            self.generator.monitor.origin,
        );
        let period_name = format!("period_from_{:.0}_s", figures.started_at_s);
        self.periods.push(Period {
            name: period_name.clone(),
            window: window.start - origin..window.end - origin,
        });
        let cpu_s = cost.server_cores * (window.end - window.start).as_secs_f64();
        Measurement {
            cpu_us_per_query: cpu_s * 1e6 / figures.queries.get_success_count() as f64,
            figures,
            cost,
            period_name,
        }
    }
}
