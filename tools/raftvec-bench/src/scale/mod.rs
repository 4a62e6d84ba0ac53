//! The `scale` scenario: a whole deployment with many shards and tenants, through outages.
//!
//! On a local cluster it causes the outages itself. On a running cluster it observes whichever
//! occur, and several load generators may divide the tenants among them.

mod histogram;
mod merge;
mod monitor;
mod outage;
mod outage_figures;
mod report;
mod run;
mod trace;
mod trace_set;
mod usage;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_harness::{
    ClusterOptions, Dataset, LocalCluster, find_raftvec_binary, list_allowed_cores,
};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

pub use self::merge::MergeTraces;
use self::merge::print_traces;
use self::outage::Outage;
use self::run::ScaleRun;
use crate::options::{RemoteCluster, parse_phase_seconds};

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct Scale {
    /// Rows in the collection
    #[arg(long, default_value_t = 150_000_000)]
    rows: u64,
    /// Tenants, with Zipf-distributed sizes
    #[arg(long, default_value_t = 9_000)]
    tenants: u32,
    /// Values in each vector
    #[arg(long, default_value_t = 128)]
    dimension: usize,
    /// Shards, of three replicas each
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u32).range(1..))]
    shards: u32,
    /// Declare the large tenants before the load, instead of letting the cluster split them
    #[arg(long)]
    declare_tenants: bool,
    /// Longest wait after the load for tenants and replicas to stop moving
    #[arg(long, value_name = "SECONDS", default_value_t = 600.0, value_parser = parse_phase_seconds)]
    settle_s: f64,
    /// Nodes of the local cluster
    #[arg(long, default_value_t = 144, conflicts_with = "addresses")]
    nodes: usize,
    /// Racks of the local cluster
    #[arg(long, default_value_t = 9, conflicts_with = "addresses")]
    racks: usize,
    /// Cores that each local node may use, assigned in rotation. A node sizes its thread pools by
    /// them [default: all]
    #[arg(long, conflicts_with = "addresses")]
    cores_per_node: Option<NonZeroUsize>,
    /// The outages of the local cluster, at each query rate
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "node,rack,empty-rack,paused-rack,cluster", conflicts_with = "addresses")]
    outages: Vec<Outage>,
    /// Queries per second; several rates run one after another [default: 1 for each 6,000 rows]
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    query_rate: Vec<u32>,
    /// Queries per second that go to one small tenant at the last rate. They are part of those
    /// beyond the first rate, so there must be several load generators
    #[arg(long, default_value_t = 0)]
    hot_tenant_rate: u32,
    /// Upserts and deletes per second [default: 1 for each 37,500 rows]
    #[arg(long)]
    write_rate: Option<u32>,
    /// Rows per second that get the second generation [default: 1 for each 7,500 rows]
    #[arg(long)]
    backfill_rate: Option<u32>,
    /// Time at each query rate; the last value applies to the remaining rates, and SIGUSR1 ends
    /// the current one early [default: --phase-s]
    #[arg(long, value_name = "SECONDS", value_delimiter = ',', value_parser = parse_phase_seconds)]
    duration_s: Vec<f64>,
    /// Length of each downtime, and of the observation after a node serves again
    #[arg(long, value_name = "SECONDS", default_value_t = 10.0, value_parser = parse_phase_seconds)]
    phase_s: f64,
    /// Load generators that run this command at once; each takes a share of the tenants and rates
    #[arg(long, default_value_t = 1, requires_all = ["addresses", "trace_file"])]
    generator_count: usize,
    /// Which of those load generators this is, from 0
    #[arg(long, default_value_t = 0)]
    generator_index: usize,
    /// Save what this load generator observed, for `scale-report`
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    trace_file: Option<PathBuf>,
    /// Seed of the data, the queries and the writes. The collection is named `scale-SEED`
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Print the report as one JSON object, with a timeline
    #[arg(long)]
    #[serde(skip)]
    json: bool,
    #[command(flatten)]
    #[serde(skip)]
    remote: RemoteCluster,
}

impl Scale {
    pub fn run(&self) -> Result<()> {
        let (index, count, tenants) = (self.generator_index, self.generator_count, self.tenants);
        ensure!(
            index < count && count <= tenants as usize,
            "--generator-count={count} must be above --generator-index={index} and at most --tenants={tenants}"
        );
        let (rates, hot_rate) = (self.list_query_rates(), self.hot_tenant_rate);
        let max_hot_rate = u32::from(count > 1) * rates[rates.len() - 1].saturating_sub(rates[0]);
        ensure!(
            hot_rate <= max_hot_rate,
            "--hot-tenant-rate={hot_rate} exceeds the {max_hot_rate} queries per second that all load generators share"
        );
        Runtime::new()?.block_on(self.run_on_cluster(self.create_dataset()?))
    }

    fn create_dataset(&self) -> Result<Dataset> {
        Ok(Dataset {
            has_payloads: true,
            is_migrating: true,
            ..Dataset::new(self.seed, self.rows, self.tenants, self.dimension, 2)?
        })
    }

    async fn run_on_cluster(&self, dataset: Dataset) -> Result<()> {
        let (mut cluster, mut addresses) = (None, self.remote.addresses.clone());
        if addresses.is_empty() {
            addresses = cluster
                .insert(self.start_local_cluster().await?)
                .list_grpc_addresses();
        }
        let nodes = cluster
            .as_mut()
            .map(|cluster| &mut cluster.nodes[..])
            .unwrap_or_default();
        let run = ScaleRun::connect(self, &addresses, dataset).await?;
        let trace = run.record_trace(nodes).await?;
        if let Some(path) = &self.trace_file {
            trace.write_file(path)?;
        }
        if self.generator_count == 1 {
            print_traces(vec![trace], self.json)?;
        }
        Ok(())
    }

    fn get_stage_duration(&self, stage_index: usize) -> Duration {
        let seconds = self.duration_s.get(stage_index).or(self.duration_s.last());
        Duration::from_secs_f64(*seconds.unwrap_or(&self.phase_s))
    }

    async fn start_local_cluster(&self) -> Result<LocalCluster> {
        eprintln!("starting {} nodes", self.nodes);
        let mut cluster = LocalCluster::create(ClusterOptions {
            rack_count: self.racks,
            ..ClusterOptions::new(find_raftvec_binary()?, self.nodes)
        })?;
        if let Some(core_count) = self.cores_per_node {
            let mut cores = list_allowed_cores()?.into_iter().cycle();
            for node in &mut cluster.nodes {
                node.cores = cores.by_ref().take(core_count.get()).collect();
            }
        }
        cluster.start_nodes()?;
        cluster.initialize().await?;
        Ok(cluster)
    }

    fn get_phase_duration(&self) -> Duration {
        Duration::from_secs_f64(self.phase_s)
    }

    /// Returns `rate`, or else one per second for each `rows_per_unit` rows.
    fn select_rate(&self, rate: Option<u32>, rows_per_unit: u64) -> u32 {
        rate.unwrap_or(self.rows.div_ceil(rows_per_unit) as u32)
    }

    fn list_query_rates(&self) -> Vec<u32> {
        match self.query_rate[..] {
            [] => vec![self.select_rate(None, 6_000)],
            _ => self.query_rate.clone(),
        }
    }

    fn get_write_rate(&self) -> u32 {
        self.select_rate(self.write_rate, 37_500)
    }

    fn get_backfill_rate(&self) -> u32 {
        self.select_rate(self.backfill_rate, 7_500)
    }
}
