//! The options that `scale`, `peak` and `overload` share. The defaults are those of `scale`.

use std::time::Duration;

use anyhow::Result;
use raftvec_harness::{ClusterOptions, Dataset, LocalCluster, find_raftvec_binary};
use serde::{Deserialize, Serialize};

use crate::deployment::NodeCores;
use crate::options::parse_phase_seconds;

pub const FULL_ROW_COUNT: u64 = 150_000_000;
/// The hot tenant of the full deployment has rank 1,500, and about 10,000 rows.
const HOT_TENANT_RANK_DIVISOR: u32 = 6;

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct DeploymentOptions {
    /// Rows in the collection
    #[arg(long, default_value_t = FULL_ROW_COUNT)]
    pub rows: u64,
    /// Tenants, with Zipf-distributed sizes
    #[arg(long, default_value_t = 9_000)]
    pub tenants: u32,
    /// Values in each vector
    #[arg(long, alias = "dimensions", default_value_t = 128)]
    pub dimension: usize,
    /// Shards, of three replicas each
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u32).range(1..))]
    pub shards: u32,
    /// Declare the large tenants before the load, instead of letting the cluster split them
    #[arg(long)]
    pub declare_tenants: bool,
    /// Longest wait after the load for tenants and replicas to stop moving
    #[arg(long, value_name = "SECONDS", default_value_t = 600.0, value_parser = parse_phase_seconds)]
    pub settle_s: f64,
    /// Nodes of the local cluster
    #[arg(long, default_value_t = 144)]
    pub nodes: usize,
    /// Racks of the local cluster
    #[arg(long, default_value_t = 9)]
    pub racks: usize,
    /// Upserts and deletes per second [default: 1 for each 37,500 rows]
    #[arg(long)]
    pub write_rate: Option<u32>,
    /// Rows per second that get the second generation [default: 1 for each 7,500 rows]
    #[arg(long)]
    pub backfill_rate: Option<u32>,
    /// Length of each downtime, and of the observation after a node serves again
    #[arg(long, value_name = "SECONDS", default_value_t = 10.0, value_parser = parse_phase_seconds)]
    pub phase_s: f64,
    /// Seed of the data, the queries and the writes. The collection is named `scale-SEED`
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Print the report as one JSON object, with a timeline
    #[arg(long)]
    #[serde(skip)]
    pub json: bool,
}

impl DeploymentOptions {
    pub fn create_dataset(&self) -> Result<Dataset> {
        Ok(Dataset {
            has_payloads: true,
            is_migrating: true,
            ..Dataset::new(self.seed, self.rows, self.tenants, self.dimension, 2)?
        })
    }

    /// Creates the local cluster, without starting a node.
    pub fn create_cluster(&self, node_cores: NodeCores) -> Result<LocalCluster> {
        eprintln!("starting {} nodes", self.nodes);
        let mut cluster = LocalCluster::create(ClusterOptions {
            rack_count: self.racks,
            ..ClusterOptions::new(find_raftvec_binary()?, self.nodes)
        })?;
        for (node, cores) in cluster.nodes.iter_mut().zip(node_cores) {
            node.cores = cores;
        }
        Ok(cluster)
    }

    pub fn get_phase_duration(&self) -> Duration {
        Duration::from_secs_f64(self.phase_s)
    }

    pub fn get_hot_tenant(&self) -> u32 {
        self.tenants / HOT_TENANT_RANK_DIVISOR
    }

    /// Returns `rate`, or else one per second for each `rows_per_unit` rows.
    pub fn select_rate(&self, rate: Option<u32>, rows_per_unit: u64) -> u32 {
        rate.unwrap_or(self.rows.div_ceil(rows_per_unit) as u32)
    }

    pub fn get_write_rate(&self) -> u32 {
        self.select_rate(self.write_rate, 37_500)
    }

    pub fn get_backfill_rate(&self) -> u32 {
        self.select_rate(self.backfill_rate, 7_500)
    }
}
