//! The `compare` command, which runs scenarios on several systems alternately.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use raftvec_harness::find_raftvec_binary;
use serde_json::{Value, json};

use crate::deployment::{Deployment, NodeCores, partition_cores};
use crate::options::{ClusterSelection, CommonOptions, Interface, QdrantOptions};
use crate::report::print_report;
use crate::shard_scenario::ShardScenario;
use crate::system::{Raftvec, System};

#[derive(clap::Args)]
pub struct Compare {
    /// Scenarios with their own options, such as 'restart' 'backlog --operations 5000000'
    #[arg(value_name = "SCENARIO", required = true)]
    scenarios: Vec<String>,
    /// Another raftvec binary to compare with this build; may be repeated
    #[arg(long, value_name = "PATH")]
    raftvec_binary: Vec<PathBuf>,
    /// Runs of each scenario on each system
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repetitions: u32,
    #[command(flatten)]
    qdrant: QdrantOptions,
    #[command(flatten)]
    options: CommonOptions,
}

#[derive(Parser)]
#[command(no_binary_name = true)]
struct ScenarioLine {
    #[command(subcommand)]
    scenario: ShardScenario,
}

/// A system, and its paused cluster between runs.
struct Candidate {
    system: Box<dyn System>,
    deployment: Option<Deployment>,
}

impl Compare {
    /// Prints a report for each run. A failed run does not prevent the later ones.
    pub fn run(mut self) -> Result<()> {
        // Qdrant has no streams, and every system must get the same kind of call.
        if self.qdrant.qdrant_binary.is_some() && self.options.interface == Interface::Grpc {
            self.options.interface = Interface::Unary;
        }
        let scenarios = self.scenarios.iter().map(|line| {
            self.parse_scenario(line)
                .with_context(|| format!("SCENARIO={line:?} is invalid"))
        });
        let scenarios = scenarios.collect::<Result<Vec<_>>>()?;
        let mut candidates = self.list_candidates()?;
        let (node_cores, runtime) = partition_cores(
            ClusterSelection::default().get_local_node_count(),
            self.options.cores_per_node.into(),
        )?;
        let mut failure_count = 0;
        for repetition in 1..=self.repetitions {
            for (line, scenario) in self.scenarios.iter().zip(&scenarios) {
                for candidate in &mut candidates {
                    let binary = candidate.system.get_binary().display().to_string();
                    eprintln!("run {repetition} of `{line}` on {binary}");
                    let result = runtime.block_on(candidate.run_scenario(
                        scenario,
                        &node_cores,
                        &self.options,
                    ));
                    failure_count += usize::from(result.is_err());
                    let mut report = result.unwrap_or_else(
                        |error| json!({"valid": false, "error": format!("{error:#}")}),
                    );
                    report["arguments"] = json!(line);
                    report["binary"] = json!(binary);
                    report["repetition"] = json!(repetition);
                    print_report(&report, self.options.json)?;
                }
            }
        }
        ensure!(failure_count == 0, "{failure_count} runs failed");
        Ok(())
    }

    /// Appends the common options, so that clap refuses a second value for any of them in `line`.
    fn parse_scenario(&self, line: &str) -> Result<ShardScenario> {
        let arguments = line.split_whitespace().map(str::to_owned);
        let scenario =
            ScenarioLine::try_parse_from(arguments.chain(self.options.list_arguments()))?.scenario;
        ensure!(
            scenario.select_cluster() == ClusterSelection::default(),
            "a compared scenario cannot select a cluster"
        );
        Ok(scenario)
    }

    fn list_candidates(&self) -> Result<Vec<Candidate>> {
        let interface = self.options.interface;
        let mut systems: Vec<Box<dyn System>> = vec![Box::new(Raftvec {
            binary: find_raftvec_binary()?,
            interface,
        })];
        for path in &self.raftvec_binary {
            ensure!(path.is_file(), "--raftvec-binary={path:?} is not a file");
            systems.push(Box::new(Raftvec {
                binary: path.clone(),
                interface,
            }));
        }
        systems.extend(self.qdrant.create_system(&self.options)?);
        let candidates = systems.into_iter().map(|system| Candidate {
            system,
            deployment: None,
        });
        Ok(candidates.collect())
    }
}

impl Candidate {
    /// The cluster is kept for the next run, unless this one fails or a cache can replace it.
    async fn run_scenario(
        &mut self,
        scenario: &ShardScenario,
        node_cores: &NodeCores,
        options: &CommonOptions,
    ) -> Result<Value> {
        let mut deployment = match self.deployment.take() {
            Some(deployment) => deployment,
            None => Deployment::start(self.system.as_ref(), node_cores, options).await?,
        };
        deployment.resume_nodes().await?;
        let report = scenario.build_report(&mut deployment).await?;
        if self.system.get_row_cache().is_none() {
            deployment.pause_nodes().await?;
            self.deployment = Some(deployment);
        }
        Ok(report)
    }
}
