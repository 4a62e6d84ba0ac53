//! The `peak` and `overload` scenarios: the deployment of `scale` on one machine, with TLS, several
//! clients, Poisson arrivals and aged data. They differ only in their defaults.

mod clients;
mod meter;
mod overload;
mod rate_search;
mod report;
mod summary;
mod trial;

use std::num::NonZeroUsize;

use anyhow::Result;
use raftvec_harness::{LocalCluster, check_run_by_period};
use serde::Serialize;

use self::clients::{ClientRuntimes, QueryClients, create_runtimes};
use self::overload::OverloadKind;
use self::report::{LoadFigures, PeakReport};
use self::summary::format_summary;
use self::trial::TrialRunner;
use super::generator::LoadGenerator;
use super::options::{DeploymentOptions, FULL_ROW_COUNT};
use super::outage::Outage;
use crate::deployment::partition_cores;
use crate::report::print_report;

#[derive(clap::Args)]
#[command(mut_arg("outages", |argument| argument.default_value("empty-rack,rack")))]
pub struct Peak {
    #[command(flatten)]
    options: PeakOptions,
}

#[derive(clap::Args)]
#[command(mut_arg("overloads", |argument| argument.default_value("queries,tenant,writes")))]
pub struct Overload {
    #[command(flatten)]
    options: PeakOptions,
}

impl Peak {
    pub fn run(&self) -> Result<()> {
        self.options.run("peak")
    }
}

impl Overload {
    pub fn run(&self) -> Result<()> {
        self.options.run("overload")
    }
}

#[derive(clap::Args, Serialize)]
#[command(
    mut_arg("rows", |argument| argument
        .help("Rows in the collection; 1500000 by default with --dimension 768")
        .default_value("4500000")
        .default_value_if("dimension", "768", "1500000")),
    mut_arg("nodes", |argument| argument.default_value("12")),
    mut_arg("racks", |argument| argument.default_value("6")),
    mut_arg("write_rate", |argument| argument
        .help("Upserts and deletes per second")
        .default_value("4000")),
    mut_arg("backfill_rate", |argument| argument
        .help("Rows per second that get the second generation")
        .default_value("2000")),
    mut_arg("settle_s", |argument| argument.default_value("300")),
    mut_arg("phase_s", |argument| argument
        .help("Length of each measurement and downtime, and of the observation after a node serves again")
        .default_value("6")),
    mut_arg("json", |argument| argument.help("Print the whole report as one JSON object, instead of the summary")),
)]
struct PeakOptions {
    #[command(flatten)]
    #[serde(flatten)]
    deployment: DeploymentOptions,
    /// Cores that each node is pinned to, if two remain for the load generator
    #[arg(long, default_value = "2")]
    cores_per_node: NonZeroUsize,
    /// Clients that send the queries, each with its own thread and connections
    #[arg(long, default_value = "8")]
    clients: NonZeroUsize,
    /// Share of the rows that is replaced before the measurement
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u8).range(..=100))]
    aged_percent: u8,
    /// Measure these rates of queries per second, instead of searching for the highest valid one
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    query_rate: Vec<u32>,
    /// The rate at which the search begins
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    first_rate: u32,
    /// The search ends when an invalid rate is at most this much above a valid one
    #[arg(long, default_value_t = 12)]
    precision_percent: u8,
    /// The most rates that the search tries without outages, and again with them
    #[arg(long, default_value_t = 8)]
    max_rate_count: usize,
    /// Take this as the highest valid rate without outages, instead of searching for it
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    capacity: Option<u32>,
    /// The outages that a valid rate must sustain. The search tries them in this order
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    outages: Vec<Outage>,
    /// The overloads that are measured afterwards
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    overloads: Vec<OverloadKind>,
    /// Upserts and deletes per second during the overload by writes
    #[arg(long, default_value_t = 40_000)]
    burst_write_rate: u32,
}

impl PeakOptions {
    fn run(&self, scenario: &'static str) -> Result<()> {
        let (node_cores, runtime) =
            partition_cores(self.deployment.nodes, self.cores_per_node.get())?;
        let client_runtimes = create_runtimes(self.clients.get())?;
        let mut cluster = self.deployment.create_cluster(node_cores)?;
        let report =
            runtime.block_on(self.build_report(scenario, &mut cluster, &client_runtimes))?;
        if self.deployment.json {
            return print_report(&report, true);
        }
        print!("{}", format_summary(&report));
        Ok(())
    }

    async fn build_report(
        &self,
        scenario: &'static str,
        cluster: &mut LocalCluster,
        client_runtimes: &ClientRuntimes,
    ) -> Result<PeakReport<'_>> {
        let dataset = self.deployment.create_dataset()?;
        cluster.enable_tls()?;
        cluster.start_nodes()?;
        cluster.initialize().await?;
        let (addresses, config) = (
            cluster.list_grpc_addresses(),
            cluster.nodes[0].build_grpc_config(),
        );
        let generator =
            &LoadGenerator::connect(&self.deployment, &addresses, config, dataset, (0, 1)).await?;
        let load = self.prepare_collection(generator).await?;

        let clients = QueryClients::connect(&generator.workload, client_runtimes)?;
        let mut runner = TrialRunner::new(generator, &mut cluster.nodes, clients);
        let measurement = async {
            let capacity = runner.measure_rates(self).await?;
            runner.measure_overloads(self, capacity).await
        };
        let overload = generator.run_measurement(measurement).await?;

        generator
            .workload
            .log_step("checking answers, stored rows and recall");
        let check = check_run_by_period(&generator.workload, &[], &runner.periods).await?;
        generator.workload.log_step("done");
        Ok(PeakReport::new(
            scenario,
            self,
            load,
            runner.trials,
            overload,
            check,
        ))
    }

    /// Loads the rows, lets the cluster reshard them, and ages them.
    async fn prepare_collection(&self, generator: &LoadGenerator<'_>) -> Result<LoadFigures> {
        let LoadGenerator {
            workload,
            database,
            options,
            ..
        } = generator;
        if !options.declare_tenants {
            // The planner then gives each tenant as many shards as at full size.
            let scale_target = |target| target * options.rows / FULL_ROW_COUNT;
            database.update_shard_target(scale_target).await?;
        }
        let acknowledged_s = generator.load_rows().await?.as_secs_f64();
        let indexed_s = workload.get_time().as_secs_f64();
        // A new target ends the planner's pause of up to a minute, which would look like a settled placement.
        database.update_shard_target(|target| target + 1).await?;
        let is_settled = generator.wait_for_placement().await;
        let settled_s = workload.get_time().as_secs_f64();
        generator.migration.add_generation().await?;

        workload.log_step(&format!("replacing {}% of the rows", self.aged_percent));
        let batches = workload.plan_replacements(f64::from(self.aged_percent) / 100.0);
        generator.send_bulk_batches(batches).await?;
        generator.wait_until_indexed().await?;
        database.refresh_layouts().await?;
        Ok(LoadFigures {
            rows_per_s: options.rows as f64 / indexed_s,
            acknowledged_s,
            indexed_s,
            settled_s: is_settled.then_some(settled_s),
            aged_s: workload.get_time().as_secs_f64(),
            shard_count: database.get_shard_count(),
        })
    }
}
