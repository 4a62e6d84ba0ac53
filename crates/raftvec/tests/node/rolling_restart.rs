//! Restarts every node in turn, as `docs/guides/operations.md` describes, while clients that never retry
//! a failed call write and read.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use raftvec_api::{Item, Query, Vector};
use raftvec_client::Session;
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};
use reqwest::Method;
use serde_json::{Value, json};

use crate::BINARY;

const NODE_COUNT: usize = 3;
const CLIENT_COUNT: usize = 8;
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(120);

/// Sends each HTTP request once, to the next node whose last `/readyz` succeeded.
struct LoadBalancer {
    http: reqwest::Client,
    backends: Vec<(String, AtomicBool)>,
    request_count: AtomicU64,
}

impl LoadBalancer {
    async fn probe_forever(&self) -> Result<()> {
        loop {
            for (url, is_ready) in &self.backends {
                let response = self.http.get(format!("{url}/readyz")).send().await;
                let is_success = response.is_ok_and(|response| response.status().is_success());
                is_ready.store(is_success, Ordering::Relaxed);
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    async fn send_request(&self, method: Method, path: &str, body: Value) -> Result<Value> {
        let first_index = self.request_count.fetch_add(1, Ordering::Relaxed) as usize % NODE_COUNT;
        let mut backends = self
            .backends
            .iter()
            .cycle()
            .skip(first_index)
            .take(NODE_COUNT);
        let (url, _) = backends
            .find(|(_, is_ready)| is_ready.load(Ordering::Relaxed))
            .unwrap();
        let request = self
            .http
            .request(method, format!("{url}/collections/passages{path}"));
        let mut response: Value = request.json(&body).send().await?.json().await?;
        ensure!(response["status"] == "ok", "{url}{path}: {response}");
        Ok(response["result"].take())
    }
}

/// Writes item `id`, whose vector is the longest so far, and returns the id that a query finds.
async fn write_and_query_over_http(
    balancer: &LoadBalancer,
    tenant: &str,
    id: u64,
) -> Result<Option<u64>> {
    let upsert = json!({"shard_key": tenant, "points": [{"id": id, "vector": [id]}]});
    balancer
        .send_request(Method::PUT, "/points", upsert)
        .await?;
    let query = json!({"shard_key": tenant, "query": [1], "limit": 1, "params": {"exact": true}});
    let result = balancer
        .send_request(Method::POST, "/points/query", query)
        .await?;
    Ok(result["points"][0]["id"].as_u64())
}

async fn write_and_query_over_grpc(session: &Session, id: u64) -> Result<Option<u64>> {
    let item = Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[id as f32])],
        ..Item::default()
    };
    session.upsert(vec![item]).await?;
    let query = Query {
        vector: Some(Vector::new("", &[1.0])),
        k: 1,
        exact: true,
        ..Query::default()
    };
    let hit = session.query(query).await?.hits.pop();
    Ok(hit.and_then(|hit| hit.item?.id?.as_number()))
}

async fn restart_nodes(cluster: &mut LocalCluster, last_ids: &[AtomicU64]) -> Result<()> {
    for node in &mut cluster.nodes {
        ensure!(node.terminate().await?.success());
        node.start()?;
        node.wait_until_ready().await?;
    }
    // The requests that were in progress during the last restart must finish too.
    for last_id in last_ids {
        let previous_id = last_id.load(Ordering::Relaxed);
        let check_progress = async || {
            ensure!(last_id.load(Ordering::Relaxed) > previous_id);
            Ok(())
        };
        wait_until(TIMEOUT, check_progress).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_restart_fails_no_grpc_or_http_request() -> Result<()> {
    let mut options = ClusterOptions::new(BINARY, NODE_COUNT);
    options.arguments = vec!["--shutdown-delay-ms=2000".into()];
    let mut cluster = LocalCluster::start(options).await?;
    let urls = cluster
        .nodes
        .iter()
        .map(|node| format!("http://{}", node.http_address));
    let balancer = LoadBalancer {
        http: reqwest::Client::new(),
        backends: urls.map(|url| (url, AtomicBool::new(true))).collect(),
        request_count: AtomicU64::new(0),
    };
    let vectors = json!({"size": 1, "distance": "Dot"});
    let collection = json!({"vectors": vectors, "shard_number": 3, "sharding_method": "custom"});
    balancer.send_request(Method::PUT, "", collection).await?;
    let session = cluster.connect()?.open_session("passages");
    let last_ids = [const { AtomicU64::new(0) }; CLIENT_COUNT];
    let run_client = async |client_index: usize| {
        let tenant = format!("tenant-{client_index}");
        for id in 1.. {
            let nearest_id = if client_index.is_multiple_of(2) {
                write_and_query_over_http(&balancer, &tenant, id).await?
            } else {
                write_and_query_over_grpc(&session.with_tenant(&tenant), id).await?
            };
            ensure!(nearest_id == Some(id));
            last_ids[client_index].store(id, Ordering::Relaxed);
        }
        Ok(())
    };
    let result = tokio::select! {
        result = balancer.probe_forever() => result,
        result = try_join_all((0..CLIENT_COUNT).map(&run_client)) => result.map(drop),
        result = restart_nodes(&mut cluster, &last_ids) => result,
    };
    println!("writes of each client: {last_ids:?}");
    // A panic prints the nodes' logs.
    result.unwrap();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn responses_during_the_shutdown_delay_close_their_connections() -> Result<()> {
    let mut options = ClusterOptions::new(BINARY, 1);
    options.arguments = vec!["--shutdown-delay-ms=600000".into()];
    let mut cluster = LocalCluster::start(options).await?;
    let url = format!("http://{}/collections", cluster.nodes[0].http_address);
    let http = reqwest::Client::new();
    let has_close_header = async || {
        let response = http.get(&url).send().await?.error_for_status()?;
        let header = response.headers().get("connection");
        anyhow::Ok(header.is_some_and(|value| value == "close"))
    };
    ensure!(!has_close_header().await?);
    let check_header = async || {
        ensure!(has_close_header().await?, "the connection stays open");
        Ok(())
    };
    tokio::select! {
        biased;
        status = cluster.nodes[0].terminate() => anyhow::bail!("the node exited with {status:?}"),
        result = wait_until(TIMEOUT, check_header) => result,
    }
}
