//! The `spread` scenario: a collection of one shard, under load, while nodes are added.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_api::{CollectionSpec, Describe, GenerationSpec, Item, Projection, Query, Vector};
use raftvec_client::{Client, Session};
use raftvec_harness::{ClusterOptions, LocalCluster, find_raftvec_binary, wait_until};
use raftvec_synthetic::{Corpus, Model, Passage};
use rand::prelude::*;
use serde::Serialize;
use tokio::sync::watch;

use crate::report::print_report;

const COLLECTION: &str = "spread";
const BATCH_SIZE: usize = 1_000;
const CLIENT_COUNT: u64 = 8;
/// Each client writes once for this many queries.
const QUERIES_PER_WRITE: u64 = 5;
const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The collection has settled once nothing has moved for this long.
const SETTLED_DURATION: Duration = Duration::from_secs(10);
const LOAD_TIMEOUT: Duration = Duration::from_mins(30);

#[derive(clap::Args)]
pub struct Spread {
    /// Number of items
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    rows: u64,
    /// Number of tenants, whose sizes and traffic are skewed
    #[arg(long, value_name = "N", default_value_t = 200)]
    tenants: u32,
    /// Dimension of the vectors
    #[arg(long, value_name = "N", default_value_t = 128)]
    dimension: u32,
    /// Number of local nodes at the end; the load uses three
    #[arg(long, value_name = "N", default_value_t = 9)]
    nodes: usize,
    /// The collection's target_shard_item_count [default: that of a collection]
    #[arg(long, value_name = "N")]
    target_shard_item_count: Option<u64>,
    /// The run is invalid if the collection has not settled after this time
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout_s: u64,
    /// Seed of the data and of the requests
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    scenario: &'static str,
    valid: bool,
    /// From the start of the added nodes until no tenant and no replica moves.
    settled_s: f64,
    move_count: usize,
    moved_item_count: u64,
    shard_count: usize,
    items_by_node: Vec<u64>,
    queries: Latencies,
    writes: Latencies,
    failed_request_count: usize,
    first_failure: Option<String>,
}

#[derive(Serialize)]
struct Latencies {
    count: usize,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

impl Latencies {
    fn new(samples: impl Iterator<Item = Duration>) -> Self {
        let mut samples = Vec::from_iter(samples);
        samples.sort_unstable();
        let get_quantile = |share: f64| {
            let index = (share * samples.len().saturating_sub(1) as f64) as usize;
            samples
                .get(index)
                .map_or(0.0, |sample| sample.as_secs_f64() * 1e3)
        };
        Self {
            count: samples.len(),
            p50_ms: get_quantile(0.5),
            p99_ms: get_quantile(0.99),
            max_ms: get_quantile(1.0),
        }
    }
}

#[derive(Default)]
struct ClientRecord {
    query_latencies: Vec<Duration>,
    write_latencies: Vec<Duration>,
    failures: Vec<String>,
    /// The last acknowledged revision, by tenant and id.
    revisions: BTreeMap<(u32, u64), u32>,
}

struct Data {
    corpus: Corpus,
    model: Model,
}

impl Data {
    fn create_item(&self, tenant: u32, id: u64, revision: u32) -> Item {
        let latent = self.corpus.generate_passage(Passage {
            tenant,
            id,
            revision,
        });
        Item {
            id: Some(id.into()),
            vectors: vec![Vector::new("", &self.model.embed(&latent))],
            payload: format!(r#"{{"revision":{revision}}}"#).into(),
            version: 0,
            sparse_vectors: Vec::new(),
        }
    }
}

impl Spread {
    /// Prints the report, and fails if it is invalid.
    pub fn run(&self) -> Result<()> {
        let report = tokio::runtime::Runtime::new()?.block_on(self.create_report())?;
        print_report(&report, self.json)?;
        ensure!(report.valid, "the run is invalid");
        Ok(())
    }

    async fn create_report(&self) -> Result<Report> {
        let data = &Data {
            corpus: Corpus::new(self.seed, self.rows, self.tenants),
            model: Model::new(self.seed, self.dimension as usize),
        };
        let mut cluster =
            LocalCluster::start(ClusterOptions::new(find_raftvec_binary()?, 3)).await?;
        let client = cluster.connect()?;
        self.load_collection(&client, data).await?;
        let sessions = (0..CLIENT_COUNT).map(|_| Ok(cluster.connect()?.open_session(COLLECTION)));
        let sessions = sessions.collect::<Result<Vec<_>>>()?;
        while cluster.nodes.len() < self.nodes {
            cluster.add_node()?;
        }
        cluster.start_nodes()?;
        let (stop_sender, stop) = watch::channel(());
        let clients = std::iter::zip(0.., &sessions)
            .map(|(index, session)| run_client(session, data, index, stop.clone()));
        let (settled, records) = tokio::join!(
            async {
                let _stop_sender = stop_sender;
                self.wait_until_settled(&client).await
            },
            join_all(clients)
        );
        let settled = settled.with_context(|| cluster.format_log_tails())?;
        let session = client.open_session(COLLECTION);
        check_contents(&session, data, &records).await?;

        let description = session.describe(Describe { list_tenants: true }).await?;
        let mut moved_tenants = description.tenants.clone();
        moved_tenants.retain(|tenant| description.find_placement(&tenant.name).is_some());
        let status = client.get_cluster_status().await?;
        let items_by_node = status
            .nodes
            .iter()
            .map(|node| node.replicas.iter().map(|replica| replica.item_count).sum());
        let items_by_node = Vec::from_iter(items_by_node);
        let failures = Vec::from_iter(records.iter().flat_map(|record| &record.failures));
        Ok(Report {
            scenario: "spread",
            valid: failures.is_empty() && !items_by_node.contains(&0),
            settled_s: settled.as_secs_f64(),
            move_count: moved_tenants.len(),
            moved_item_count: moved_tenants.iter().map(|tenant| tenant.item_count).sum(),
            shard_count: status
                .collections
                .iter()
                .map(|collection| collection.shards.len())
                .sum(),
            items_by_node,
            queries: Latencies::new(
                records
                    .iter()
                    .flat_map(|record| &record.query_latencies)
                    .copied(),
            ),
            writes: Latencies::new(
                records
                    .iter()
                    .flat_map(|record| &record.write_latencies)
                    .copied(),
            ),
            failed_request_count: failures.len(),
            first_failure: failures.first().copied().cloned(),
        })
    }

    async fn load_collection(&self, client: &Client, data: &Data) -> Result<()> {
        let spec = CollectionSpec {
            name: COLLECTION.into(),
            multi_tenant: true,
            generations: vec![GenerationSpec {
                dimension: self.dimension,
                ..GenerationSpec::default()
            }],
            target_shard_item_count: self.target_shard_item_count.unwrap_or(0),
            ..CollectionSpec::default()
        };
        client.create_collection(spec).await?;
        let session = &client.open_session(COLLECTION).with_timeout(LOAD_TIMEOUT);
        let batches = (0..self.tenants).flat_map(|tenant| {
            let row_count = data.corpus.get_row_count(tenant);
            let starts = (0..row_count).step_by(BATCH_SIZE);
            starts.map(move |start| (tenant, start..row_count.min(start + BATCH_SIZE as u64)))
        });
        let upserts = stream::iter(batches).map(|(tenant, ids)| async move {
            let items = ids.map(|id| data.create_item(tenant, id, 0)).collect();
            session
                .with_tenant(tenant.to_string())
                .upsert(items)
                .await
                .map(drop)
        });
        upserts.buffer_unordered(4).try_collect::<()>().await?;
        let check_indexed = || async {
            let status = client.get_cluster_status().await?;
            let mut replicas = status.nodes.iter().flat_map(|node| &node.replicas);
            ensure!(
                replicas.all(|replica| replica.unlinked_count == 0),
                "rows are not indexed"
            );
            Ok(())
        };
        wait_until(LOAD_TIMEOUT, check_indexed).await
    }

    /// Returns the time of the last change.
    async fn wait_until_settled(&self, client: &Client) -> Result<Duration> {
        let (start_time, mut last_change) = (Instant::now(), Duration::ZERO);
        let mut previous_moves = Vec::new();
        while start_time.elapsed() < last_change + SETTLED_DURATION {
            ensure!(
                last_change.as_secs() < self.timeout_s,
                "the collection has not settled"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
            let status = client.get_cluster_status().await?;
            let replicas = status.nodes.iter().flat_map(|node| &node.replicas);
            let moves = Vec::from_iter(replicas.flat_map(|replica| replica.tenant_moves.clone()));
            let is_moving =
                !status.moves.is_empty() || moves.iter().any(|known| known.is_running());
            if is_moving || moves != previous_moves || status.nodes.len() < self.nodes {
                last_change = start_time.elapsed();
            }
            previous_moves = moves;
        }
        Ok(last_change)
    }
}

/// Sends requests until `stop` closes. Each client writes its own ids.
async fn run_client(
    session: &Session,
    data: &Data,
    client_index: u64,
    stop: watch::Receiver<()>,
) -> ClientRecord {
    let (mut record, mut rng) = (ClientRecord::default(), StdRng::seed_from_u64(client_index));
    for request_index in (0..).take_while(|_| stop.has_changed().is_ok()) {
        tokio::time::sleep(REQUEST_INTERVAL).await;
        let (tenant, latent) = data
            .corpus
            .generate_query(request_index * CLIENT_COUNT + client_index);
        let (session, row_count) = (
            session.with_tenant(tenant.to_string()),
            data.corpus.get_row_count(tenant),
        );
        let query = Query {
            vector: Some(Vector::new("", &data.model.embed(&latent))),
            k: 10,
            ..Query::default()
        };
        let start_time = Instant::now();
        match session.query(query).await {
            Ok(result) if result.hits.len() as u64 == row_count.min(10) => {}
            result => record
                .failures
                .push(format!("query of tenant {tenant}: {result:?}")),
        }
        record.query_latencies.push(start_time.elapsed());
        if request_index % QUERIES_PER_WRITE == 0 && row_count >= CLIENT_COUNT {
            let id = rng.random_range(0..row_count / CLIENT_COUNT) * CLIENT_COUNT + client_index;
            let revision = request_index as u32 + 1;
            let (item, start_time) = (data.create_item(tenant, id, revision), Instant::now());
            match session.upsert(vec![item]).await {
                Ok(_) => drop(record.revisions.insert((tenant, id), revision)),
                Err(error) => record
                    .failures
                    .push(format!("upsert of tenant {tenant}: {error}")),
            }
            record.write_latencies.push(start_time.elapsed());
        }
    }
    record
}

/// Checks each tenant's size, and each item that the clients wrote.
async fn check_contents(session: &Session, data: &Data, records: &[ClientRecord]) -> Result<()> {
    for tenant in 0..data.corpus.get_tenant_count() {
        let item_count = session.with_tenant(tenant.to_string()).count(None).await?;
        let expected_count = data.corpus.get_row_count(tenant);
        ensure!(
            item_count == expected_count,
            "tenant {tenant} has {item_count} items; expected {expected_count}"
        );
    }
    for (&(tenant, id), &revision) in records.iter().flat_map(|record| &record.revisions) {
        let session = session.with_tenant(tenant.to_string());
        let items = session
            .get(vec![id.into()], Projection::new(true, false))
            .await?;
        let expected_payload = data.create_item(tenant, id, revision).payload;
        ensure!(
            items
                .iter()
                .map(|item| &item.payload)
                .eq([&expected_payload]),
            "id {id} of tenant {tenant} is {items:?}; expected revision {revision}"
        );
    }
    Ok(())
}
