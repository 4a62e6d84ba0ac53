//! The `restart`, `empty-disk` and `backlog` scenarios.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use raftvec_harness::{OpenLoop, RecoveryPlan, Workload, measure_recovery};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::options::{ClusterSelection, CommonOptions, LoadOptions};
use crate::testbed::{Scenario, Testbed};

const BACKLOG_CONCURRENCY: usize = 64;

#[derive(clap::Args)]
pub struct RecoveryOptions {
    #[command(flatten)]
    pub load: LoadOptions,
    /// The run fails if the node does not serve within this time
    #[arg(long, value_name = "SECONDS", default_value_t = 1_200)]
    serve_timeout_s: u64,
    /// The longest wait for full speed, in multiples of --phase-s
    #[arg(long, default_value_t = 30)]
    full_speed_phases: u32,
}

/// What a killed node has on its disk when it returns.
#[derive(Clone, Copy)]
pub enum DiskState {
    Warm,
    /// As after a reboot: no file is cached, and the runtime directory is gone.
    Cold,
    Empty,
}

/// The main figures of a recovery. The report's `recoveries` has the others.
#[derive(Serialize)]
pub struct RecoveryFigures {
    pub time_to_serve_s: f64,
    time_to_full_speed_s: Option<f64>,
    transferred_bytes: u64,
}

impl RecoveryOptions {
    /// Kills a follower under load, and starts it one phase after the kill.
    pub async fn measure_outage(
        &self,
        testbed: &mut Testbed<'_>,
        disk_state: DiskState,
    ) -> Result<RecoveryFigures> {
        let load = testbed.start_load(self.load.get_rates()).await;
        let node_index = kill_follower(testbed).await?;
        let downtime = sleep(testbed.phase_duration);
        let node = &testbed.nodes[node_index];
        let name = match disk_state {
            DiskState::Warm => "warm",
            DiskState::Cold => {
                node.evict_page_cache()?;
                node.simulate_reboot()?;
                "cold"
            }
            DiskState::Empty => {
                node.wipe_disk()?;
                node.simulate_reboot()?;
                testbed
                    .workload
                    .database
                    .report_disk_loss(node_index)
                    .await?;
                "empty_disk"
            }
        };
        downtime.await;
        self.measure_return(testbed, name, node_index, load).await
    }

    async fn measure_return(
        &self,
        testbed: &mut Testbed<'_>,
        name: &'static str,
        node_index: usize,
        load: OpenLoop,
    ) -> Result<RecoveryFigures> {
        let node_name = &testbed.nodes[node_index].name;
        testbed.log_step(&format!("starting {node_name} ({name})"));
        let plan = RecoveryPlan {
            name,
            node_index,
            minimum_window: testbed.phase_duration,
            serve_timeout: Duration::from_secs(self.serve_timeout_s),
            full_speed_timeout: testbed.phase_duration * self.full_speed_phases,
        };
        let recovery = measure_recovery(plan, testbed.nodes, load).await?;
        let figures = RecoveryFigures {
            time_to_serve_s: recovery.time_to_serve_s,
            time_to_full_speed_s: recovery.time_to_full_speed_s,
            transferred_bytes: recovery.transferred_bytes,
        };
        testbed.recoveries.push(recovery);
        Ok(figures)
    }
}

async fn kill_follower(testbed: &mut Testbed<'_>) -> Result<usize> {
    let node_index = testbed.workload.find_follower().await?;
    testbed.log_step(&format!("killing {}", testbed.nodes[node_index].name));
    testbed.nodes[node_index].kill()?;
    Ok(node_index)
}

#[derive(clap::Args)]
pub struct Restart {
    #[command(flatten)]
    options: RecoveryOptions,
}

#[derive(Serialize)]
pub struct RestartFigures {
    #[serde(flatten)]
    warm: RecoveryFigures,
    cold_time_to_serve_s: f64,
}

impl Scenario for Restart {
    const NAME: &str = "restart";
    type Figures = RestartFigures;

    fn get_options(&self) -> &CommonOptions {
        &self.options.load.common
    }

    fn select_cluster(&self) -> ClusterSelection {
        self.options.load.select_cluster()
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<RestartFigures> {
        let warm = self
            .options
            .measure_outage(testbed, DiskState::Warm)
            .await?;
        let cold = self
            .options
            .measure_outage(testbed, DiskState::Cold)
            .await?;
        Ok(RestartFigures {
            warm,
            cold_time_to_serve_s: cold.time_to_serve_s,
        })
    }
}

#[derive(clap::Args)]
pub struct EmptyDisk {
    #[command(flatten)]
    options: RecoveryOptions,
}

impl Scenario for EmptyDisk {
    const NAME: &str = "empty-disk";
    type Figures = RecoveryFigures;

    fn get_options(&self) -> &CommonOptions {
        &self.options.load.common
    }

    fn select_cluster(&self) -> ClusterSelection {
        self.options.load.select_cluster()
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<RecoveryFigures> {
        self.options.measure_outage(testbed, DiskState::Empty).await
    }
}

#[derive(clap::Args)]
pub struct Backlog {
    #[command(flatten)]
    options: RecoveryOptions,
    /// Upserts and deletes that the node misses, besides those of the warm-up
    #[arg(long, default_value_t = 1_000_000)]
    operations: usize,
    /// The longest wait for the other nodes to index them, after which the run continues
    #[arg(long, value_name = "SECONDS", default_value_t = 7_200)]
    indexing_timeout_s: u64,
}

impl Scenario for Backlog {
    const NAME: &str = "backlog";
    type Figures = RecoveryFigures;

    fn get_options(&self) -> &CommonOptions {
        &self.options.load.common
    }

    fn select_cluster(&self) -> ClusterSelection {
        self.options.load.select_cluster()
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<RecoveryFigures> {
        let node_index = kill_follower(testbed).await?;
        testbed.log_step(&format!("writing {} operations", self.operations));
        write_backlog(&testbed.workload, self.operations)
            .await
            .context("cannot write the backlog")?;
        // At the normal write rate, the peers would have indexed the backlog as it arrived.
        let indexed = testbed.workload.wait_until_indexed(Some(node_index));
        match timeout(Duration::from_secs(self.indexing_timeout_s), indexed).await {
            Ok(result) => result?,
            Err(_) => testbed.log_step("the other nodes are still indexing"),
        }
        let load = testbed.start_load(self.options.load.get_rates()).await;
        self.options
            .measure_return(testbed, "backlog", node_index, load)
            .await
    }
}

/// Sends the ordinary mix of writes, as fast as the cluster accepts them.
async fn write_backlog(workload: &Arc<Workload>, operation_count: usize) -> Result<()> {
    let mut remaining_count = operation_count;
    let batches = std::iter::from_fn(|| {
        let batch = (remaining_count > 0).then(|| workload.plan_mixed_write())?;
        remaining_count = remaining_count.saturating_sub(batch.get_operation_count());
        Some(batch)
    });
    workload
        .send_batches(batches, BACKLOG_CONCURRENCY, |_| {})
        .await
}
