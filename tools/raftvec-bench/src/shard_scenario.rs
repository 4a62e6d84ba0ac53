//! The scenarios that every system supports, and that can share one loaded shard.

use anyhow::Result;
use serde_json::Value;

use crate::deployment::Deployment;
use crate::options::ClusterSelection;
use crate::runner::run_scenario;
use crate::testbed::Scenario;
use crate::{churn, failover, ingest, recovery, search, snapshot};

#[derive(clap::Subcommand)]
pub enum ShardScenario {
    /// Kill a follower under load and restart it, with a warm and then a cold page cache
    Restart(recovery::Restart),
    /// Kill a follower under load and restart it without its data
    EmptyDisk(recovery::EmptyDisk),
    /// Restart a follower under load after it has missed many writes
    Backlog(recovery::Backlog),
    /// Measure latency and disk writes while snapshots are saved under load
    Snapshot(snapshot::Snapshot),
    /// Kill or pause the leader, and slow a follower, near the capacity of two replicas
    Failover(failover::Failover),
    /// Measure queries per CPU-second at saturation
    Search(search::Search),
    /// Measure a bulk load until it is fully indexed, then single upserts
    Ingest(ingest::Ingest),
    /// Replace every item several times, and compare the costs before and after
    Churn(churn::Churn),
}

/// Evaluates `$body` for the variant's [`Scenario`], which cannot be a trait object.
macro_rules! with_scenario {
    ($value:expr, $scenario:ident => $body:expr) => {
        match $value {
            Self::Restart($scenario) => $body,
            Self::EmptyDisk($scenario) => $body,
            Self::Backlog($scenario) => $body,
            Self::Snapshot($scenario) => $body,
            Self::Failover($scenario) => $body,
            Self::Search($scenario) => $body,
            Self::Ingest($scenario) => $body,
            Self::Churn($scenario) => $body,
        }
    };
}

impl ShardScenario {
    /// Runs the scenario on a cluster of its own and prints its report.
    pub fn run(&self) -> Result<()> {
        with_scenario!(self, scenario => run_scenario(scenario))
    }

    pub fn select_cluster(&self) -> ClusterSelection {
        with_scenario!(self, scenario => scenario.select_cluster())
    }

    pub async fn build_report(&self, deployment: &mut Deployment) -> Result<Value> {
        with_scenario!(self, scenario => {
            Ok(serde_json::to_value(deployment.build_report(scenario).await?)?)
        })
    }
}
