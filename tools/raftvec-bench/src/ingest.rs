//! The `ingest` scenario. Its bulk load is the one that precedes every scenario.

use std::sync::Arc;

use anyhow::Result;
use raftvec_harness::{LatencySummary, Workload, check_writes};
use serde::Serialize;

use crate::closed_loop::run_closed_loop;
use crate::options::{ClusterSelection, CommonOptions};
use crate::search::send_query;
use crate::testbed::{Scenario, Testbed};

const RECALL_QUERY_CONCURRENCY: u16 = 8;

#[derive(clap::Args)]
pub struct Ingest {
    #[command(flatten)]
    options: CommonOptions,
    /// Single upserts in flight
    #[arg(long, default_value_t = 192, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    #[command(flatten)]
    cluster: ClusterSelection,
}

#[derive(Serialize)]
pub struct IngestFigures {
    /// Until the last acknowledgement.
    single_upserts_per_s: f64,
    /// Until every replica has indexed them too.
    indexed_single_upserts_per_s: f64,
    single_upserts: LatencySummary,
}

impl Scenario for Ingest {
    const NAME: &str = "ingest";
    type Figures = IngestFigures;

    fn get_options(&self) -> &CommonOptions {
        &self.options
    }

    fn select_cluster(&self) -> ClusterSelection {
        self.cluster.clone()
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<IngestFigures> {
        let (workload, duration) = (&testbed.workload, testbed.phase_duration);
        testbed.log_step("querying the new index, for its recall");
        run_closed_loop(workload, RECALL_QUERY_CONCURRENCY, duration / 5, send_query).await;

        testbed.log_step("measuring single upserts");
        let window =
            run_closed_loop(workload, self.concurrency, duration, send_single_upsert).await;
        workload.wait_until_indexed(None).await?;
        let indexed_at = workload.get_time();

        let single_upserts = workload.summarize_writes(&window);
        let upsert_count = single_upserts.get_success_count() as f64;
        Ok(IngestFigures {
            single_upserts_per_s: upsert_count / (window.end - window.start).as_secs_f64(),
            indexed_single_upserts_per_s: upsert_count / (indexed_at - window.start).as_secs_f64(),
            single_upserts,
        })
    }

    fn list_failed_conditions(figures: &IngestFigures) -> Vec<String> {
        Vec::from_iter(check_writes(Self::NAME, &figures.single_upserts))
    }
}

async fn send_single_upsert(workload: Arc<Workload>) -> Result<()> {
    workload
        .send_write(workload.plan_single_upsert(), workload.get_time())
        .await
}
