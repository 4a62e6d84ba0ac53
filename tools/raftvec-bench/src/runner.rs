//! Runs one scenario on the cluster that its options select, and prints the report.

use anyhow::{Result, anyhow, ensure};
use raftvec_harness::find_raftvec_binary;

use crate::deployment::{Deployment, partition_cores};
use crate::options::{QdrantOptions, RemoteCluster};
use crate::report::print_report;
use crate::system::Raftvec;
use crate::testbed::Scenario;

/// Runs `scenario` and prints its report.
pub fn run_scenario(scenario: &impl Scenario) -> Result<()> {
    let (options, selection) = (scenario.get_options(), scenario.select_cluster());
    let (node_cores, runtime) = partition_cores(
        selection.get_local_node_count(),
        options.cores_per_node.into(),
    )?;
    if node_cores.is_empty() {
        ensure!(
            selection.qdrant == QdrantOptions::default(),
            "--addresses cannot be used with --qdrant-binary"
        );
        return runtime.block_on(run_on_remote_cluster(scenario, &selection.remote));
    }
    let system = match selection.qdrant.create_system(options)? {
        Some(qdrant) => qdrant,
        None => Box::new(Raftvec {
            binary: find_raftvec_binary()?,
            interface: options.interface,
        }),
    };
    runtime.block_on(async {
        let mut deployment = Deployment::start(system.as_ref(), &node_cores, options).await?;
        print_report(&deployment.build_report(scenario).await?, options.json)
    })
}

async fn run_on_remote_cluster(scenario: &impl Scenario, remote: &RemoteCluster) -> Result<()> {
    let options = scenario.get_options();
    let mut deployment = Deployment::connect(remote, options).await?;
    let run = async {
        deployment.load_rows().await?;
        print_report(&deployment.build_report(scenario).await?, options.json)
    };
    let result = tokio::select! {
        result = run => result,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    };
    result.and(deployment.workload.database.delete_collection().await)
}
