//! The `churn` scenario, which compares a shard before and after every item is replaced.

use anyhow::Result;
use raftvec_harness::LocalNode;
use serde::Serialize;

use crate::options::{ClusterSelection, CommonOptions};
use crate::recovery::{DiskState, RecoveryOptions};
use crate::search::QueryLoad;
use crate::testbed::{Scenario, Testbed};

/// Query CPU and time to serve vary by more than their limits allow, so each is a median.
const SAMPLE_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct Churn {
    #[command(flatten)]
    options: RecoveryOptions,
    /// Times that every item is replaced
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Queries in flight while their CPU time is measured
    #[arg(long, default_value_t = 192, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
}

#[derive(Serialize)]
pub struct ChurnFigures {
    /// Until every replica has indexed them.
    replacements_per_s: f64,
    fresh: ShardCosts,
    churned: ShardCosts,
    /// This and the following are `churned` over `fresh`.
    query_cpu_ratio: f64,
    memory_ratio: f64,
    disk_ratio: f64,
    time_to_serve_ratio: f64,
}

#[derive(Serialize)]
struct ShardCosts {
    /// At saturation, without writes.
    cpu_per_query_us: f64,
    /// The greatest among the nodes, as is `disk_bytes`.
    resident_bytes: u64,
    disk_bytes: u64,
    /// Of a warm restart under load.
    time_to_serve_s: f64,
    /// Of the query measurements.
    #[serde(skip)]
    failed_conditions: Vec<String>,
}

impl Churn {
    async fn measure_costs(&self, testbed: &mut Testbed<'_>) -> Result<ShardCosts> {
        let load = QueryLoad {
            concurrency: self.concurrency,
            write_rate: 0,
            query_rate: None,
        };
        let mut cpu_per_query_us = [0.0; SAMPLE_COUNT];
        let mut failed_conditions = Vec::new();
        for sample in &mut cpu_per_query_us {
            let figures = load.measure_queries(testbed).await?;
            *sample = figures.cpu_per_query_us.unwrap_or(f64::NAN);
            failed_conditions.extend(figures.list_failed_conditions());
        }
        let mut resident_bytes = 0;
        for node in testbed.nodes.iter() {
            resident_bytes = resident_bytes.max(node.get_memory_usage()?.resident_bytes);
        }
        let disk_bytes = testbed.nodes.iter().map(LocalNode::get_disk_bytes).max();
        let mut time_to_serve_s = [0.0; SAMPLE_COUNT];
        for sample in &mut time_to_serve_s {
            let restart = self.options.measure_outage(testbed, DiskState::Warm);
            *sample = restart.await?.time_to_serve_s;
            testbed.wait_until_recovered().await?;
        }
        Ok(ShardCosts {
            cpu_per_query_us: compute_median(cpu_per_query_us),
            resident_bytes,
            disk_bytes: disk_bytes.unwrap_or(0),
            time_to_serve_s: compute_median(time_to_serve_s),
            failed_conditions,
        })
    }
}

fn compute_median(mut samples: [f64; SAMPLE_COUNT]) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[SAMPLE_COUNT / 2]
}

impl Scenario for Churn {
    const NAME: &str = "churn";
    type Figures = ChurnFigures;

    fn get_options(&self) -> &CommonOptions {
        &self.options.load.common
    }

    fn select_cluster(&self) -> ClusterSelection {
        self.options.load.select_cluster()
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<ChurnFigures> {
        let fresh = self.measure_costs(testbed).await?;
        let started_at = testbed.workload.get_time();
        let mut replacement_count = 0;
        for round in 1..=self.rounds {
            testbed.log_step(&format!("replacing every item, round {round}"));
            replacement_count += testbed.workload.replace_all_rows().await?;
        }
        testbed.workload.wait_until_indexed(None).await?;
        let duration = testbed.workload.get_time() - started_at;
        let churned = self.measure_costs(testbed).await?;
        Ok(ChurnFigures {
            replacements_per_s: replacement_count as f64 / duration.as_secs_f64(),
            query_cpu_ratio: churned.cpu_per_query_us / fresh.cpu_per_query_us,
            memory_ratio: churned.resident_bytes as f64 / fresh.resident_bytes as f64,
            disk_ratio: churned.disk_bytes as f64 / fresh.disk_bytes as f64,
            time_to_serve_ratio: churned.time_to_serve_s / fresh.time_to_serve_s,
            fresh,
            churned,
        })
    }

    fn list_failed_conditions(figures: &ChurnFigures) -> Vec<String> {
        let costs = [&figures.fresh, &figures.churned];
        costs.map(|costs| &costs.failed_conditions[..]).concat()
    }
}
