//! The `faults` scenario.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use raftvec_faults::{
    Coverage, Endpoints, FaultClusterConfig, FaultKind, Report, WorkloadOptions,
    add_node_loss_rounds, generate_plan_of_kinds, observe_cluster, run_plan,
};

use crate::options::RemoteCluster;

#[derive(clap::Args)]
pub struct Faults {
    /// Seed of the faults and of the workload
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Number of faults
    #[arg(
        long,
        value_name = "N",
        default_value_t = 100,
        conflicts_with = "addresses"
    )]
    faults: usize,
    /// Omit edits, declarations, moves, backups and memory limits
    #[arg(long, conflicts_with = "check")]
    basic: bool,
    /// With --basic, still send conditional writes and edits
    #[arg(long, conflicts_with = "check")]
    edits: bool,
    /// Number of local nodes
    #[arg(long, value_name = "N", default_value_t = 4, conflicts_with = "addresses",
        value_parser = clap::value_parser!(u8).range(4..=16))]
    nodes: u8,
    #[command(flatten)]
    remote: RemoteCluster,
    /// Time for which the workload runs on --addresses, where no fault is injected
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = 60,
        requires = "addresses"
    )]
    duration_s: u64,
    /// Empty or new directory for the history and the nodes' logs [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
    /// Run nothing, and check this history of an earlier run
    #[arg(long, value_name = "FILE", conflicts_with_all = ["seed", "faults", "nodes", "addresses", "output_dir"])]
    check: Option<PathBuf>,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
}

impl Faults {
    /// Prints the report, and fails if it has a violation.
    pub fn run(&self) -> anyhow::Result<()> {
        let report = tokio::runtime::Runtime::new()?.block_on(self.create_report())?;
        if self.json {
            println!("{}", serde_json::to_string(&report)?);
        } else {
            print!("{report}");
        }
        ensure!(
            report.valid,
            "the history breaks {:?}",
            report.verdict.violation_counts.keys()
        );
        Ok(())
    }

    async fn create_report(&self) -> anyhow::Result<Report> {
        if let Some(history_path) = &self.check {
            return Report::check_file(history_path, Coverage::default());
        }
        let directory = self.select_output_directory()?;
        eprintln!("recording the history in {}", directory.display());
        let options = if self.basic {
            WorkloadOptions {
                has_edits: self.edits,
                ..self.seed.into()
            }
        } else {
            WorkloadOptions::new_full(self.seed)
        };
        if !self.remote.addresses.is_empty() {
            let endpoints = Endpoints {
                addresses: self.remote.addresses.clone(),
                config: self.remote.build_grpc_config()?,
            };
            return observe_cluster(
                endpoints,
                options,
                Duration::from_secs(self.duration_s),
                &directory,
            )
            .await;
        }
        let config = FaultClusterConfig {
            binary_path: raftvec_harness::find_raftvec_binary()?,
            directory,
            node_count: self.nodes.into(),
            environment: Vec::new(),
        };
        let kinds = if self.basic {
            FaultKind::BASIC
        } else {
            &FaultKind::ALL
        };
        let mut plan = generate_plan_of_kinds(kinds, self.seed, self.faults, config.node_count);
        if !self.basic {
            plan = add_node_loss_rounds(&plan, self.seed, config.node_count);
        }
        run_plan(&config, options, &plan).await
    }

    fn select_output_directory(&self) -> anyhow::Result<PathBuf> {
        let Some(directory) = &self.output_dir else {
            return Ok(tempfile::TempDir::with_prefix("raftvec-faults-")?.keep());
        };
        let has_entries = directory
            .read_dir()
            .is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!has_entries, "--output-dir {directory:?} is not empty");
        Ok(directory.clone())
    }
}
