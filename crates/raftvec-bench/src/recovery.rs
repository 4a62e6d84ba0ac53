//! The `restart`, `empty-disk` and `backlog` scenarios.

use std::sync::Arc;

use anyhow::{Context, Result};
use raftvec_harness::{LoadRates, LocalNode, OpenLoop, RecoveryPlan, Workload, measure_recovery};
use serde::Serialize;

use tokio::time::sleep;

use crate::options::CommonOptions;
use crate::testbed::{Scenario, Testbed};

/// The wait for full speed ends after this many phases.
const FULL_SPEED_PHASE_COUNT: u32 = 30;
const BACKLOG_CONCURRENCY: usize = 64;

#[derive(clap::Args)]
struct RecoveryOptions {
    #[command(flatten)]
    common: CommonOptions,
    /// Queries per second
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..))]
    query_rate: u32,
    /// Upserts and deletes per second
    #[arg(long, default_value_t = 4_000)]
    write_rate: u32,
}

/// The main figures of a recovery. The report's `recoveries` has the others.
#[derive(Serialize)]
pub struct RecoveryFigures {
    time_to_serve_s: f64,
    time_to_full_speed_s: Option<f64>,
    transferred_bytes: u64,
}

impl RecoveryOptions {
    /// Starts the load, and lets it run for one phase.
    async fn warm_up(&self, testbed: &Testbed<'_>) -> OpenLoop {
        testbed.log_step("warming up");
        let rates = LoadRates {
            queries_per_s: self.query_rate,
            operations_per_s: self.write_rate,
        };
        let load = OpenLoop::start(&testbed.workload, rates);
        sleep(testbed.phase_duration).await;
        load
    }

    /// Kills a follower under load, applies `prepare_node`, and starts it one phase after the kill.
    async fn measure_outage(
        &self,
        testbed: &mut Testbed<'_>,
        name: &'static str,
        prepare_node: fn(&LocalNode) -> Result<()>,
    ) -> Result<RecoveryFigures> {
        let load = self.warm_up(testbed).await;
        let node_index = kill_follower(testbed).await?;
        let downtime = sleep(testbed.phase_duration);
        prepare_node(&testbed.nodes[node_index])?;
        downtime.await;
        measure_return(testbed, name, node_index, load).await
    }
}

async fn kill_follower(testbed: &mut Testbed<'_>) -> Result<usize> {
    let node_index = testbed.workload.find_follower().await?;
    testbed.log_step(&format!("killing {}", testbed.nodes[node_index].name));
    testbed.nodes[node_index].kill()?;
    Ok(node_index)
}

async fn measure_return(
    testbed: &mut Testbed<'_>,
    name: &'static str,
    node_index: usize,
    load: OpenLoop,
) -> Result<RecoveryFigures> {
    testbed.log_step(&format!(
        "starting {} ({name})",
        testbed.nodes[node_index].name
    ));
    let plan = RecoveryPlan {
        name,
        node_index,
        minimum_window: testbed.phase_duration,
        full_speed_timeout: testbed.phase_duration * FULL_SPEED_PHASE_COUNT,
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
        &self.options.common
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<RestartFigures> {
        let warm = self
            .options
            .measure_outage(testbed, "warm", |_| Ok(()))
            .await?;
        let cold = self
            .options
            .measure_outage(testbed, "cold", LocalNode::evict_page_cache)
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
        &self.options.common
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<RecoveryFigures> {
        let replace_machine = |node: &LocalNode| node.wipe_disk().and(node.simulate_reboot());
        self.options
            .measure_outage(testbed, "empty_disk", replace_machine)
            .await
    }
}

#[derive(clap::Args)]
pub struct Backlog {
    #[command(flatten)]
    options: RecoveryOptions,
    /// Upserts and deletes that the node misses, besides those of the warm-up
    #[arg(long, default_value_t = 1_000_000)]
    operations: usize,
}

impl Scenario for Backlog {
    const NAME: &str = "backlog";
    type Figures = RecoveryFigures;

    fn get_options(&self) -> &CommonOptions {
        &self.options.common
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<RecoveryFigures> {
        let node_index = kill_follower(testbed).await?;
        testbed.log_step(&format!("writing {} operations", self.operations));
        write_backlog(&testbed.workload, self.operations)
            .await
            .context("cannot write the backlog")?;
        // At the normal write rate, the peers would have indexed the backlog as it arrived.
        testbed
            .workload
            .wait_until_indexed(Some(node_index))
            .await?;
        let load = self.options.warm_up(testbed).await;
        measure_return(testbed, "backlog", node_index, load).await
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
