//! The `operations` scenario: the operations other than search on one large tenant, and their effect
//! on another tenant of the same shard. A wrong answer ends the run with an error.

mod probe;
mod steps;
mod tenant;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use raftvec_api::{CollectionSpec, PayloadFieldType};
use raftvec_client::{Client, GrpcConfig};
use raftvec_harness::{
    BUCKET_FIELD, ClusterOptions, Dataset, LatencySummary, LocalCluster, find_raftvec_binary,
    wait_until,
};
use serde::Serialize;

use crate::deployment::partition_cores;
use crate::options::parse_phase_seconds;
use crate::report::print_report;
use probe::{ProbeLatencies, run_with_probes};
use tenant::{Tenant, build_generation_spec};

const COLLECTION: &str = "operations";
const NODE_COUNT: usize = 3;
const CORES_PER_NODE: usize = 4;
/// The mean size of a tenant in production.
const MAX_PROBED_ROW_COUNT: u64 = 16_000;
const REQUEST_TIMEOUT: Duration = Duration::from_mins(2);
const INDEXING_TIMEOUT: Duration = Duration::from_mins(30);

#[derive(clap::Args, Serialize)]
pub struct Operations {
    /// Rows of the large tenant
    #[arg(long, default_value_t = 300_000, value_parser = clap::value_parser!(u64).range(2..))]
    rows: u64,
    /// Values in each vector
    #[arg(long, default_value_t = 128)]
    dimension: usize,
    /// Seed of the data
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Items in a request; steps are repeated with ten times as many
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=1_000))]
    request_size: u32,
    /// Time for which a step repeats its request
    #[arg(long, value_name = "SECONDS", default_value_t = 3.0, value_parser = parse_phase_seconds)]
    phase_s: f64,
    /// Print the report as one JSON object
    #[arg(long)]
    #[serde(skip)]
    json: bool,
}

#[derive(Serialize)]
struct Report<'a> {
    scenario: &'static str,
    /// Whether every request of the other tenant succeeded.
    valid: bool,
    options: &'a Operations,
    steps: Vec<StepFigures>,
}

#[derive(Serialize)]
struct StepFigures {
    name: String,
    /// Items that the requests returned, counted or changed.
    item_count: u64,
    /// Of one client with one request in flight.
    items_per_s: f64,
    requests: LatencySummary,
    other_tenant: ProbeLatencies,
}

/// The durations of a step's requests, without their preparation and checks.
#[derive(Default)]
struct Timer(Vec<Duration>);

impl Timer {
    async fn time_request<T>(&mut self, request: impl Future<Output = T>) -> T {
        let start = Instant::now();
        let result = request.await;
        self.0.push(start.elapsed());
        result
    }
}

struct Run {
    client: Client,
    addresses: Vec<String>,
    tenant: Tenant,
    other_tenant: Arc<Tenant>,
    phase_duration: Duration,
    steps: Vec<StepFigures>,
}

impl Run {
    /// Runs `step`, which gets the end of one phase and returns its item count. The other tenant is
    /// probed until both have ended, which includes the background work that a short step causes.
    async fn measure_step(
        &mut self,
        name: String,
        step: impl AsyncFnOnce(&mut Tenant, &mut Timer, Instant) -> Result<u64>,
    ) -> Result<()> {
        eprintln!("{name}");
        let (mut timer, deadline) = (Timer::default(), Instant::now() + self.phase_duration);
        let (result, other_tenant) = run_with_probes(&self.other_tenant, async {
            let result = step(&mut self.tenant, &mut timer, deadline).await;
            tokio::time::sleep_until(deadline.into()).await;
            result
        })
        .await?;
        let item_count = result.with_context(|| format!("step {name:?} failed"))?;
        let duration: Duration = timer.0.iter().sum();
        eprintln!("  {item_count} items in {duration:.1?}");
        self.steps.push(StepFigures {
            name,
            item_count,
            items_per_s: item_count as f64 / duration.as_secs_f64(),
            requests: LatencySummary::new(timer.0.into_iter().map(|latency| (latency, None))),
            other_tenant,
        });
        Ok(())
    }

    async fn wait_until_linked(&self) -> Result<()> {
        wait_until(INDEXING_TIMEOUT, async || {
            for address in &self.addresses {
                for replica in self.client.get_node_status(address).await?.replicas {
                    let count = replica.unlinked_count;
                    ensure!(count == 0, "{address} has unlinked_count={count}");
                }
            }
            Ok(())
        })
        .await
    }
}

impl Operations {
    pub fn run(&self) -> Result<()> {
        let dataset = Arc::new(Dataset::new(self.seed, self.rows, 2, self.dimension, 2)?);
        let (node_cores, runtime) = partition_cores(NODE_COUNT, CORES_PER_NODE)?;
        let steps = runtime.block_on(async {
            let options = ClusterOptions::new(find_raftvec_binary()?, NODE_COUNT);
            let mut cluster = LocalCluster::create(options)?;
            for (node, cores) in cluster.nodes.iter_mut().zip(node_cores) {
                node.cores = cores;
            }
            let result = self.measure_steps(&mut cluster, dataset).await;
            result.inspect_err(|_| eprint!("{}", cluster.format_log_tails()))
        })?;
        let report = Report {
            scenario: "operations",
            valid: steps.iter().all(|step| step.other_tenant.has_no_failure()),
            options: self,
            steps,
        };
        print_report(&report, self.json)
    }

    async fn measure_steps(
        &self,
        cluster: &mut LocalCluster,
        dataset: Arc<Dataset>,
    ) -> Result<Vec<StepFigures>> {
        cluster.start_nodes()?;
        cluster.initialize().await?;
        let addresses = cluster.list_grpc_addresses();
        let client = Client::new(&addresses, GrpcConfig::default())?;
        let spec = CollectionSpec {
            name: COLLECTION.into(),
            multi_tenant: true,
            generations: vec![build_generation_spec(&dataset.generations[0])],
            ..CollectionSpec::default()
        };
        client.create_collection(spec).await?;
        let session = client.open_session(COLLECTION);
        session
            .create_payload_index(BUCKET_FIELD, PayloadFieldType::Integer)
            .await?;

        eprintln!("loading and indexing the rows");
        // Separate sessions keep one tenant's reads from waiting for the other's writes.
        let load_tenant = |index, row_count| {
            let session = client
                .open_session(COLLECTION)
                .with_timeout(REQUEST_TIMEOUT);
            Tenant::load(session, dataset.clone(), index, row_count)
        };
        let mut run = Run {
            tenant: load_tenant(0, self.rows).await?,
            other_tenant: load_tenant(1, self.rows.min(MAX_PROBED_ROW_COUNT))
                .await?
                .into(),
            client,
            addresses,
            phase_duration: Duration::from_secs_f64(self.phase_s),
            steps: Vec::new(),
        };
        run.measure_all_steps([self.request_size, 10 * self.request_size])
            .await?;
        Ok(run.steps)
    }
}
