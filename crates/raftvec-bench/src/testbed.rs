//! The steps around every scenario: start a cluster, load it, and afterwards check and report.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use raftvec_harness::{
    ClusterOptions, Dataset, LocalCluster, LocalNode, RaftvecDatabase, Recovery, Workload,
    check_run, find_raftvec_binary, list_allowed_cores, pin_current_thread,
};
use serde::Serialize;

use crate::options::{ClusterSelection, CommonOptions};
use crate::report::{BulkLoad, NodeUsage, Report};

const CORES_PER_NODE: usize = 4;
const MIN_LOAD_GENERATOR_CORE_COUNT: usize = 2;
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
        eprintln!(
            "[{:7.1} s] {description}",
            self.workload.get_time().as_secs_f64()
        );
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

    async fn load_rows(&self) -> Result<BulkLoad> {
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

    async fn build_report<S: Scenario>(mut self, scenario: &S) -> Result<Report<S::Figures>> {
        let bulk_load = self.load_rows().await?;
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
            rows_per_s: options.rows as f64 / bulk_load.indexed_s,
            options,
            bulk_load,
            recoveries: self.recoveries,
            check,
            nodes,
        })
    }
}

/// Runs `scenario` and prints its report.
pub fn run_scenario(scenario: &impl Scenario) -> Result<()> {
    let options = scenario.get_options();
    let dataset = Dataset::new(
        options.seed,
        options.rows,
        options.tenants,
        options.dimension,
        1,
    )?;
    // The checks run after the measurement, so their threads start before this one is pinned.
    rayon::ThreadPoolBuilder::new().build_global()?;
    let mut cluster = match scenario.select_cluster().get_local_node_count() {
        0 => None,
        node_count => Some(create_pinned_cluster(node_count)?),
    };
    let result = tokio::runtime::Runtime::new()?.block_on(run_on_cluster(
        scenario,
        dataset,
        cluster.as_mut(),
    ));
    if let (Err(_), Some(cluster)) = (&result, &cluster) {
        eprint!("{}", cluster.format_log_tails());
    }
    result
}

/// Gives each node its own cores and this thread the rest, if there are enough.
fn create_pinned_cluster(node_count: usize) -> Result<LocalCluster> {
    let mut cluster =
        LocalCluster::create(ClusterOptions::new(find_raftvec_binary()?, node_count))?;
    let cores = list_allowed_cores()?;
    let node_core_count = node_count * CORES_PER_NODE;
    if cores.len() < node_core_count + MIN_LOAD_GENERATOR_CORE_COUNT {
        eprintln!(
            "warning: the nodes and the load generator share {} cores",
            cores.len()
        );
        return Ok(cluster);
    }
    for (node, node_cores) in cluster.nodes.iter_mut().zip(cores.chunks(CORES_PER_NODE)) {
        node.cores = node_cores.to_vec();
    }
    pin_current_thread(&cores[node_core_count..])?;
    Ok(cluster)
}

async fn run_on_cluster(
    scenario: &impl Scenario,
    dataset: Dataset,
    cluster: Option<&mut LocalCluster>,
) -> Result<()> {
    let selection = scenario.select_cluster();
    let config = selection.remote.build_grpc_config()?;
    let (addresses, nodes) = match cluster {
        Some(cluster) => {
            cluster.start_nodes()?;
            cluster.initialize().await?;
            (cluster.list_grpc_addresses(), cluster.nodes.as_mut_slice())
        }
        None => (selection.remote.addresses, Default::default()),
    };
    let is_local = !nodes.is_empty();
    let database = RaftvecDatabase::create(&addresses, &config, &dataset).await?;
    let workload = Workload::new(dataset, Box::new(database));
    let testbed = Testbed {
        workload: workload.clone(),
        nodes,
        recoveries: Vec::new(),
        phase_duration: scenario.get_options().get_phase_duration(),
    };
    let run = async { testbed.build_report(scenario).await?.print() };
    if is_local {
        return run.await;
    }
    let result = tokio::select! {
        result = run => result,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    };
    result.and(workload.database.delete_collection().await)
}
