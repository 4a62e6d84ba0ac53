//! A running cluster with a loaded collection, on which scenarios run one after another.

use std::sync::Arc;

use anyhow::Result;
use raftvec_harness::{
    ClusterOptions, LocalCluster, LocalNode, RaftvecDatabase, Workload, list_allowed_cores,
    pin_current_thread,
};
use tokio::runtime::Runtime;

use crate::options::{CommonOptions, RemoteCluster};
use crate::report::{BulkLoad, Report};
use crate::system::System;
use crate::testbed::{Scenario, Testbed};

const MIN_LOAD_GENERATOR_CORE_COUNT: usize = 2;

/// The cores of each node. A node without any is not pinned.
pub type NodeCores = Vec<Vec<usize>>;

/// Gives each node its own cores and the returned runtime the rest, if there are enough.
pub fn partition_cores(node_count: usize, cores_per_node: usize) -> Result<(NodeCores, Runtime)> {
    // The checks run after the measurement, so their threads start before this one is pinned.
    rayon::ThreadPoolBuilder::new().build_global()?;
    let mut cores = list_allowed_cores()?;
    let node_core_count = node_count * cores_per_node;
    let node_cores = if cores.len() < node_core_count + MIN_LOAD_GENERATOR_CORE_COUNT {
        eprintln!(
            "warning: the nodes and the load generator share {} cores",
            cores.len()
        );
        vec![Vec::new(); node_count]
    } else {
        pin_current_thread(&cores.split_off(node_core_count))?;
        cores.chunks(cores_per_node).map(Vec::from).collect()
    };
    Ok((node_cores, Runtime::new()?))
}

pub struct Deployment {
    pub workload: Arc<Workload>,
    /// `None` with `--addresses`.
    cluster: Option<LocalCluster>,
    options: CommonOptions,
    /// `None` if the rows came from a cache.
    bulk_load: Option<BulkLoad>,
}

impl Deployment {
    /// Starts a local cluster of `system` and loads it.
    pub async fn start(
        system: &dyn System,
        node_cores: &NodeCores,
        options: &CommonOptions,
    ) -> Result<Self> {
        let dataset = options.create_dataset()?;
        let mut cluster =
            LocalCluster::create(ClusterOptions::new(system.get_binary(), node_cores.len()))?;
        for (node, cores) in cluster.nodes.iter_mut().zip(node_cores) {
            node.cores.clone_from(cores);
        }
        let database = system.start_cluster(&mut cluster, &dataset).await;
        let database = database.inspect_err(|_| eprint!("{}", cluster.format_log_tails()))?;
        let mut deployment = Self {
            workload: Workload::new(dataset, database),
            cluster: Some(cluster),
            options: options.clone(),
            bulk_load: None,
        };
        let result = deployment.restore_or_load_rows(system).await;
        result.inspect_err(|_| deployment.print_log_tails())?;
        Ok(deployment)
    }

    /// Creates an empty collection in a running cluster.
    pub async fn connect(remote: &RemoteCluster, options: &CommonOptions) -> Result<Self> {
        let (dataset, config) = (options.create_dataset()?, remote.build_grpc_config()?);
        let database = RaftvecDatabase::create(&remote.addresses, &config, &dataset).await?;
        Ok(Self {
            workload: Workload::new(dataset, Box::new(database)),
            cluster: None,
            options: options.clone(),
            bulk_load: None,
        })
    }

    async fn restore_or_load_rows(&mut self, system: &dyn System) -> Result<()> {
        let Some(cache) = system.get_row_cache() else {
            return self.load_rows().await;
        };
        if cache.restore_rows(self.create_testbed().nodes).await? {
            self.workload.record_restored_rows();
            return self.create_testbed().wait_until_recovered().await;
        }
        self.load_rows().await?;
        cache.save_rows(self.create_testbed().nodes).await
    }

    pub async fn load_rows(&mut self) -> Result<()> {
        self.bulk_load = Some(self.create_testbed().load_rows().await?);
        Ok(())
    }

    /// Measures and checks `scenario`.
    pub async fn build_report<S: Scenario>(&mut self, scenario: &S) -> Result<Report<S::Figures>> {
        let bulk_load = self.bulk_load;
        let result = self
            .create_testbed()
            .build_report(scenario, bulk_load)
            .await;
        result.inspect_err(|_| self.print_log_tails())
    }

    /// Lets the nodes finish their background work, then sends them SIGSTOP.
    pub async fn pause_nodes(&mut self) -> Result<()> {
        let testbed = self.create_testbed();
        testbed.wait_until_idle().await?;
        testbed.nodes.iter().try_for_each(LocalNode::pause)
    }

    /// Sends SIGCONT, and waits until every replica serves and is fully indexed.
    pub async fn resume_nodes(&mut self) -> Result<()> {
        let testbed = self.create_testbed();
        testbed.nodes.iter().try_for_each(LocalNode::resume)?;
        testbed.wait_until_recovered().await
    }

    fn create_testbed(&mut self) -> Testbed<'_> {
        let nodes = self.cluster.as_mut().map(|cluster| &mut cluster.nodes[..]);
        Testbed {
            workload: self.workload.clone(),
            nodes: nodes.unwrap_or_default(),
            recoveries: Vec::new(),
            phase_duration: self.options.get_phase_duration(),
        }
    }

    fn print_log_tails(&self) {
        if let Some(cluster) = &self.cluster {
            eprint!("{}", cluster.format_log_tails());
        }
    }
}
