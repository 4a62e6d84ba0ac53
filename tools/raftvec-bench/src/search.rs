//! The `search` scenario.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_harness::{
    LatencySummary, LoadRates, OpenLoop, QueryMix, Workload, check_query_failures,
    check_query_latency, check_writes,
};
use serde::Serialize;

use crate::closed_loop::saturate_with_queries;
use crate::options::{ClusterSelection, CommonOptions};
use crate::testbed::{Scenario, Testbed};

#[derive(clap::Args)]
pub struct Search {
    #[command(flatten)]
    options: CommonOptions,
    #[command(flatten)]
    load: QueryLoad,
    /// Share of the queries that carry a session token
    #[arg(long, default_value_t = QueryMix::default().token_percent, value_parser = clap::value_parser!(u8).range(..=100))]
    token_percent: u8,
    /// Neighbors of every query [default: 10, or 40 for the filtered queries of --payloads]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1_000))]
    k: Option<u16>,
    /// Filter every query to this fraction of the rows
    #[arg(long, value_name = "FRACTION", requires = "payloads", value_parser = parse_selectivity)]
    selectivity: Option<f64>,
    #[command(flatten)]
    cluster: ClusterSelection,
}

/// The load under which queries are measured.
#[derive(clap::Args)]
pub struct QueryLoad {
    /// Queries in flight
    #[arg(long, default_value_t = 768, value_parser = clap::value_parser!(u16).range(1..))]
    pub concurrency: u16,
    /// Upserts and deletes per second beside the queries
    #[arg(long, default_value_t = 0)]
    pub write_rate: u32,
    /// Send this many queries per second on a schedule, instead of saturating the servers
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub query_rate: Option<u32>,
}

fn parse_selectivity(text: &str) -> Result<f64> {
    let fraction = text.parse()?;
    ensure!(
        (0.001..=1.0).contains(&fraction),
        "it must be between 0.001 and 1"
    );
    Ok(fraction)
}

impl QueryLoad {
    /// Warms up, and then measures for one phase.
    pub async fn measure_queries(&self, testbed: &Testbed<'_>) -> Result<SearchFigures> {
        let (workload, duration) = (&testbed.workload, testbed.phase_duration);
        testbed.log_step("warming up");
        self.send_queries(workload, duration / 5).await?;
        // The first queries start a calibration, which would last into the measurement if it had
        // to share the cores with further queries.
        testbed.wait_until_idle().await?;
        let rates = LoadRates {
            queries_per_s: 0,
            operations_per_s: self.write_rate,
        };
        let writes = OpenLoop::start(workload, rates);
        self.send_queries(workload, duration / 5).await?;

        testbed.log_step("measuring queries");
        let initial_cpu_s = testbed.get_cpu_seconds()?;
        let window = self.send_queries(workload, duration).await?;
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
            is_open_loop: self.query_rate.is_some(),
            queries,
            writes: workload.summarize_writes(&window),
        })
    }

    /// Returns the time from before the first query until after the last response.
    async fn send_queries(
        &self,
        workload: &Arc<Workload>,
        duration: Duration,
    ) -> Result<Range<Duration>> {
        let Some(queries_per_s) = self.query_rate else {
            return saturate_with_queries(workload, self.concurrency, duration).await;
        };
        let started_at = workload.get_time();
        let load = OpenLoop::start(
            workload,
            LoadRates {
                queries_per_s,
                operations_per_s: 0,
            },
        );
        tokio::time::sleep(duration).await;
        load.stop().await;
        Ok(started_at..workload.get_time())
    }
}

/// The CPU figures cover all server processes, and are absent with `--addresses`.
#[derive(Serialize)]
pub struct SearchFigures {
    queries_per_cpu_s: Option<f64>,
    pub cpu_per_query_us: Option<f64>,
    busy_cores: Option<f64>,
    queries_per_s: f64,
    queries: LatencySummary,
    writes: LatencySummary,
    #[serde(skip)]
    is_open_loop: bool,
}

impl SearchFigures {
    /// At saturation, latency follows from the concurrency, so only an open loop limits it.
    pub fn list_failed_conditions(&self) -> Vec<String> {
        let name = Search::NAME;
        let conditions = [
            check_query_failures(name, &self.queries),
            check_query_latency(name, &self.queries).filter(|_| self.is_open_loop),
            check_writes(name, &self.writes),
        ];
        conditions.into_iter().flatten().collect()
    }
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
        let workload = &testbed.workload;
        workload.set_query_mix(QueryMix {
            token_percent: self.token_percent,
            k: self.k.map(usize::from),
            selectivity: self.selectivity,
        });
        let figures = self.load.measure_queries(testbed).await;
        workload.set_query_mix(QueryMix::default());
        figures
    }

    fn list_failed_conditions(figures: &SearchFigures) -> Vec<String> {
        figures.list_failed_conditions()
    }
}

pub async fn send_query(workload: Arc<Workload>) -> Result<()> {
    workload
        .send_query(workload.plan_query(workload.get_time()))
        .await
}
