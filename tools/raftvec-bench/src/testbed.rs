//! The steps around every scenario: load the cluster, and afterwards check and report.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use raftvec_harness::{LoadRates, LocalNode, OpenLoop, Recovery, Workload, check_run, wait_until};
use serde::Serialize;

use crate::options::{ClusterSelection, CommonOptions};
use crate::report::{BulkLoad, NodeUsage, Report};

const STARTUP_TIMEOUT: Duration = Duration::from_mins(2);
const IDLE_TIMEOUT_PHASE_COUNT: u32 = 6;
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A fifth of a core during [`IDLE_SAMPLE_INTERVAL`].
const MAX_IDLE_CPU_TIME: Duration = Duration::from_millis(50);

/// What a benchmark does with a loaded and fully indexed shard.
pub trait Scenario {
    /// The name of the subcommand.
    const NAME: &str;
    /// The scenario's part of the report.
    type Figures: Serialize;

    fn get_options(&self) -> &CommonOptions;

    fn select_cluster(&self) -> ClusterSelection {
        ClusterSelection::default()
    }

    /// Returns with every node running and no request in flight.
    async fn measure_figures(&self, testbed: &mut Testbed) -> Result<Self::Figures>;

    /// Describes each of the scenario's own conditions for a valid run that does not hold.
    fn list_failed_conditions(_figures: &Self::Figures) -> Vec<String> {
        Vec::new()
    }
}

/// A collection, and the processes that hold it if they are ours.
pub struct Testbed<'a> {
    pub workload: Arc<Workload>,
    /// Empty with `--addresses`.
    pub nodes: &'a mut [LocalNode],
    pub recoveries: Vec<Recovery>,
    pub phase_duration: Duration,
}

impl Testbed<'_> {
    /// Prints a line of progress to standard error.
    pub fn log_step(&self, description: &str) {
        self.workload.log_step(description);
    }

    /// Starts the load, and lets it run for one phase.
    pub async fn start_load(&self, rates: LoadRates) -> OpenLoop {
        self.log_step("warming up");
        let load = OpenLoop::start(&self.workload, rates);
        tokio::time::sleep(self.phase_duration).await;
        load
    }

    /// Returns the CPU seconds of all server processes, if they are ours.
    pub fn get_cpu_seconds(&self) -> Result<Option<f64>> {
        let total: Duration = self
            .nodes
            .iter()
            .map(LocalNode::get_cpu_time)
            .sum::<Result<_>>()?;
        Ok((!self.nodes.is_empty()).then_some(total.as_secs_f64()))
    }

    /// Waits until the servers use little CPU, but for at most [`IDLE_TIMEOUT_PHASE_COUNT`] phases.
    pub async fn wait_until_idle(&self) -> Result<()> {
        let deadline = self.workload.get_time() + self.phase_duration * IDLE_TIMEOUT_PHASE_COUNT;
        for node in self.nodes.iter() {
            while self.workload.get_time() < deadline {
                let initial_cpu_time = node.get_cpu_time()?;
                tokio::time::sleep(IDLE_SAMPLE_INTERVAL).await;
                if node.get_cpu_time()? - initial_cpu_time < MAX_IDLE_CPU_TIME {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Waits until the replicas of nodes that have just started or resumed serve and are indexed.
    pub async fn wait_until_recovered(&self) -> Result<()> {
        wait_until(STARTUP_TIMEOUT, || self.workload.wait_until_indexed(None)).await
    }

    pub async fn load_rows(&self) -> Result<BulkLoad> {
        self.log_step("loading and indexing the rows");
        let started_at = self.workload.get_time();
        let get_elapsed_s = || (self.workload.get_time() - started_at).as_secs_f64();
        self.workload.load_rows(|_| {}).await?;
        let acknowledged_s = get_elapsed_s();
        self.workload.wait_until_indexed(None).await?;
        Ok(BulkLoad {
            acknowledged_s,
            indexed_s: get_elapsed_s(),
            cpu_s: self.get_cpu_seconds()?,
        })
    }

    pub async fn build_report<S: Scenario>(
        mut self,
        scenario: &S,
        bulk_load: Option<BulkLoad>,
    ) -> Result<Report<S::Figures>> {
        let figures = scenario.measure_figures(&mut self).await?;
        let options = scenario.get_options().clone();
        let raw_bytes = options.rows * self.workload.dataset.get_row_bytes() as u64;
        let nodes = self
            .nodes
            .iter()
            .map(|node| NodeUsage::measure(node, raw_bytes))
            .collect::<Result<_>>()?;

        self.log_step("checking answers, stored rows and recall");
        let check = check_run(&self.workload, &self.recoveries).await?;
        self.log_step("done");
        let mut failed_conditions = check.list_failed_conditions();
        failed_conditions.extend(S::list_failed_conditions(&figures));
        failed_conditions.extend(
            self.recoveries
                .iter()
                .flat_map(Recovery::list_failed_conditions),
        );
        Ok(Report {
            scenario: S::NAME,
            valid: failed_conditions.is_empty(),
            failed_conditions,
            figures,
            rows_per_s: bulk_load.map(|load| options.rows as f64 / load.indexed_s),
            options,
            bulk_load,
            recoveries: self.recoveries,
            check,
            nodes,
        })
    }
}
