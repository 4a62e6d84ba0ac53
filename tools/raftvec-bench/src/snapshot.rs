//! The `snapshot` scenario: what saving costs in latency and disk writes.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use raftvec_harness::{LatencySummary, LocalNode, Workload, check_query_latency, check_writes};
use serde::Serialize;
use tokio::time::sleep;

use crate::options::{ClusterSelection, CommonOptions, LoadOptions};
use crate::testbed::{Scenario, Testbed};

/// The length of the window without saves, and the least length of the one with requested saves.
const WINDOW_PHASE_COUNT: u32 = 2;
/// Saves are requested at most this often.
const SAVES_PER_PHASE: u32 = 10;

#[derive(clap::Args)]
pub struct Snapshot {
    #[command(flatten)]
    options: LoadOptions,
    /// Length of the measurement with default settings, in multiples of --phase-s
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..))]
    steady_phases: u32,
}

#[derive(Serialize)]
pub struct SnapshotFigures {
    /// `during_saves` over `without_saves`.
    query_p99_ratio: f64,
    write_p99_ratio: f64,
    /// A node's mean disk writes over the ingested bytes, with default settings.
    write_amplification: f64,
    /// Of the requested saves.
    save_count: usize,
    mean_save_s: f64,
    max_save_s: f64,
    /// The database decides when to save.
    default_settings: Latencies,
    without_saves: Latencies,
    /// Only the requests that were scheduled while a requested save ran.
    during_saves: Latencies,
}

#[derive(Serialize)]
struct Latencies {
    queries: LatencySummary,
    writes: LatencySummary,
}

impl Latencies {
    fn new(workload: &Workload, windows: &[Range<Duration>]) -> Self {
        let (queries, writes) = workload.summarize_windows(windows);
        Self { queries, writes }
    }
}

impl Scenario for Snapshot {
    type Figures = SnapshotFigures;
    const NAME: &str = "snapshot";

    fn get_options(&self) -> &CommonOptions {
        &self.options.common
    }

    fn select_cluster(&self) -> ClusterSelection {
        self.options.select_cluster()
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<SnapshotFigures> {
        let (steady_window, write_amplification) = self.measure_default_settings(testbed).await?;

        let arguments = testbed.workload.database.list_manual_snapshot_arguments();
        restart_nodes(testbed, &arguments).await?;
        let load = testbed.start_load(self.options.get_rates()).await;
        testbed.log_step("measuring without saves");
        let reference_window = wait_for_phases(testbed, WINDOW_PHASE_COUNT).await;
        testbed.log_step("saving each replica in turn");
        let save_windows = request_saves(testbed).await?;
        load.stop().await;
        restart_nodes(testbed, &[]).await?;

        let without_saves = Latencies::new(&testbed.workload, &[reference_window]);
        let during_saves = Latencies::new(&testbed.workload, &save_windows);
        let save_seconds = save_windows
            .iter()
            .map(|window| (window.end - window.start).as_secs_f64());
        Ok(SnapshotFigures {
            query_p99_ratio: during_saves.queries.p99_ms / without_saves.queries.p99_ms,
            write_p99_ratio: during_saves.writes.p99_ms / without_saves.writes.p99_ms,
            write_amplification,
            save_count: save_windows.len(),
            mean_save_s: save_seconds.clone().sum::<f64>() / save_windows.len() as f64,
            max_save_s: save_seconds.fold(0.0, f64::max),
            default_settings: Latencies::new(&testbed.workload, &[steady_window]),
            without_saves,
            during_saves,
        })
    }

    fn list_failed_conditions(figures: &SnapshotFigures) -> Vec<String> {
        let periods = [
            ("default_settings", &figures.default_settings),
            ("without_saves", &figures.without_saves),
            ("during_saves", &figures.during_saves),
        ];
        let conditions = periods.map(|(name, Latencies { queries, writes })| {
            [
                check_query_latency(name, queries),
                check_writes(name, writes),
            ]
        });
        conditions.into_iter().flatten().flatten().collect()
    }
}

impl Snapshot {
    /// Returns the window of the measurement and its write amplification.
    async fn measure_default_settings(
        &self,
        testbed: &Testbed<'_>,
    ) -> Result<(Range<Duration>, f64)> {
        // The save that follows the bulk load is not a cost of the measured writes.
        testbed.wait_until_idle().await?;
        let load = testbed.start_load(self.options.get_rates()).await;
        testbed.log_step("measuring with default settings");
        let sum_written_bytes = || {
            testbed
                .nodes
                .iter()
                .map(LocalNode::get_written_bytes)
                .sum::<Result<u64>>()
        };
        let initial_bytes = sum_written_bytes()?;
        let window = wait_for_phases(testbed, self.steady_phases).await;
        let bytes_per_node =
            (sum_written_bytes()? - initial_bytes) as f64 / testbed.nodes.len() as f64;
        load.stop().await;
        let ingested_bytes = testbed.workload.count_ingested_bytes(&window);
        Ok((window, bytes_per_node / ingested_bytes as f64))
    }
}

async fn wait_for_phases(testbed: &Testbed<'_>, phase_count: u32) -> Range<Duration> {
    let started_at = testbed.workload.get_time();
    sleep(testbed.phase_duration * phase_count).await;
    started_at..testbed.workload.get_time()
}

/// Restarts the nodes, unless they already run with `arguments`.
async fn restart_nodes(testbed: &mut Testbed<'_>, arguments: &[String]) -> Result<()> {
    if testbed.nodes.iter().all(|node| node.arguments == arguments) {
        return Ok(());
    }
    for node in testbed.nodes.iter_mut() {
        node.arguments = arguments.to_vec();
        node.restart()?;
    }
    testbed.wait_until_recovered().await?;
    testbed.wait_until_idle().await
}

/// Saves every replica equally often, one at a time, and returns the interval of each save.
async fn request_saves(testbed: &Testbed<'_>) -> Result<Vec<Range<Duration>>> {
    let workload = &testbed.workload;
    let deadline = workload.get_time() + testbed.phase_duration * WINDOW_PHASE_COUNT;
    let mut windows = Vec::new();
    while workload.get_time() < deadline {
        for replica_index in 0..testbed.nodes.len() {
            let interval = sleep(testbed.phase_duration / SAVES_PER_PHASE);
            let started_at = workload.get_time();
            workload.database.save_snapshot(replica_index).await?;
            windows.push(started_at..workload.get_time());
            interval.await;
        }
    }
    Ok(windows)
}
