//! The `search` scenario.

use std::sync::Arc;

use anyhow::Result;
use raftvec_harness::{LatencySummary, LoadRates, OpenLoop, Workload};
use serde::Serialize;

use crate::closed_loop::run_closed_loop;
use crate::options::{ClusterSelection, CommonOptions};
use crate::testbed::{Scenario, Testbed};

#[derive(clap::Args)]
pub struct Search {
    #[command(flatten)]
    options: CommonOptions,
    /// Queries in flight
    #[arg(long, default_value_t = 192, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    /// Upserts and deletes per second beside the queries
    #[arg(long, default_value_t = 0)]
    write_rate: u32,
    #[command(flatten)]
    cluster: ClusterSelection,
}

/// The CPU figures cover all server processes, and are absent with `--addresses`.
#[derive(Serialize)]
pub struct SearchFigures {
    queries_per_cpu_s: Option<f64>,
    cpu_per_query_us: Option<f64>,
    busy_cores: Option<f64>,
    queries_per_s: f64,
    queries: LatencySummary,
    writes: LatencySummary,
}

impl Scenario for Search {
    const NAME: &str = "search";
    type Figures = SearchFigures;

    fn get_options(&self) -> &CommonOptions {
        &self.options
    }

    fn select_cluster(&self) -> ClusterSelection {
        self.cluster.clone()
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<SearchFigures> {
        let (workload, duration) = (&testbed.workload, testbed.phase_duration);
        testbed.log_step("warming up");
        run_closed_loop(workload, self.concurrency, duration / 5, send_query).await;
        // The first queries start a calibration, which would last into the measurement if it had
        // to share the cores with further queries.
        testbed.wait_until_idle().await?;
        let rates = LoadRates {
            queries_per_s: 0,
            operations_per_s: self.write_rate,
        };
        let writes = OpenLoop::start(workload, rates);
        run_closed_loop(workload, self.concurrency, duration / 5, send_query).await;

        testbed.log_step("measuring queries");
        let initial_cpu_s = testbed.get_cpu_seconds()?;
        let window = run_closed_loop(workload, self.concurrency, duration, send_query).await;
        let cpu_s = testbed
            .get_cpu_seconds()?
            .zip(initial_cpu_s)
            .map(|(end, start)| end - start);
        writes.stop().await;

        let queries = workload.summarize_queries(&window);
        let answered_count = queries.get_success_count() as f64;
        let elapsed_s = (window.end - window.start).as_secs_f64();
        Ok(SearchFigures {
            queries_per_cpu_s: cpu_s.map(|cpu_s| answered_count / cpu_s),
            cpu_per_query_us: cpu_s.map(|cpu_s| cpu_s * 1e6 / answered_count),
            busy_cores: cpu_s.map(|cpu_s| cpu_s / elapsed_s),
            queries_per_s: answered_count / elapsed_s,
            queries,
            writes: workload.summarize_writes(&window),
        })
    }
}

pub async fn send_query(workload: Arc<Workload>) -> Result<()> {
    workload
        .send_query(workload.plan_query(workload.get_time()))
        .await
}
