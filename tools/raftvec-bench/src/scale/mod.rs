//! The `scale` scenario: a whole deployment with many shards and tenants, through outages.
//!
//! On a local cluster it causes the outages itself. On a running cluster it observes whichever
//! occur, and several load generators may divide the tenants among them. `peak` and `overload` run
//! the same deployment on one machine.

mod generator;
mod histogram;
mod merge;
mod monitor;
mod options;
mod outage;
mod outage_figures;
mod peak;
mod report;
mod run;
mod timeline;
mod trace;
mod usage;
mod verdict;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_harness::{LocalCluster, list_allowed_cores};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

pub use self::merge::MergeTraces;
use self::merge::print_traces;
use self::options::DeploymentOptions;
use self::outage::Outage;
pub use self::peak::{Overload, Peak};
use self::run::ScaleRun;
use crate::options::{RemoteCluster, parse_phase_seconds};

#[derive(Clone, clap::Args, Serialize, Deserialize)]
#[command(mut_arg("addresses", |argument| argument.conflicts_with_all(["nodes", "racks"])))]
pub struct Scale {
    #[command(flatten)]
    #[serde(flatten)]
    deployment: DeploymentOptions,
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
    /// Time at each query rate; the last value applies to the remaining rates, and SIGUSR1 ends
    /// the current one early [default: --phase-s]
    #[arg(long, value_name = "SECONDS", value_delimiter = ',', value_parser = parse_phase_seconds)]
    duration_s: Vec<f64>,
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
    #[command(flatten)]
    #[serde(skip)]
    remote: RemoteCluster,
}

impl Scale {
    pub fn run(&self) -> Result<()> {
        let (index, count, tenants) = (
            self.generator_index,
            self.generator_count,
            self.deployment.tenants,
        );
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
        Runtime::new()?.block_on(self.run_on_cluster())
    }

    async fn run_on_cluster(&self) -> Result<()> {
        let dataset = self.deployment.create_dataset()?;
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
            print_traces(vec![trace], self.deployment.json)?;
        }
        Ok(())
    }

    fn get_stage_duration(&self, stage_index: usize) -> Duration {
        let seconds = self.duration_s.get(stage_index).or(self.duration_s.last());
        Duration::from_secs_f64(*seconds.unwrap_or(&self.deployment.phase_s))
    }

    async fn start_local_cluster(&self) -> Result<LocalCluster> {
        let mut cores = list_allowed_cores()?.into_iter().cycle();
        let core_count = self.cores_per_node.map_or(0, NonZeroUsize::get);
        let node_cores =
            (0..self.deployment.nodes).map(|_| cores.by_ref().take(core_count).collect());
        let mut cluster = self.deployment.create_cluster(node_cores.collect())?;
        cluster.start_nodes()?;
        cluster.initialize().await?;
        Ok(cluster)
    }

    fn list_query_rates(&self) -> Vec<u32> {
        match self.query_rate[..] {
            [] => vec![self.deployment.select_rate(None, 6_000)],
            _ => self.query_rate.clone(),
        }
    }
}
