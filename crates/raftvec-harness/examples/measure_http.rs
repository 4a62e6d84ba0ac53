//! Prints the CPU time that three local nodes spend on small and large requests, over the native API,
//! HTTP and Qdrant's gRPC API.
//!
//! `cargo run --release --workspace --example measure_http`, after building `raftvec`.

use std::time::{Duration, Instant};

use anyhow::Result;
use qdrant_client::qdrant::points_client::PointsClient;
use qdrant_client::qdrant::{
    NamedVectors, PointStruct, QueryPointsBuilder, ScrollPointsBuilder, UpsertPointsBuilder,
};
use raftvec_api::{CollectionSpec, GenerationSpec, Item, Projection, Query, Scroll, Vector};
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, find_raftvec_binary};
use reqwest::Method;
use serde_json::{Value, json};

const GENERATION: &str = "v1";
const ITEM_COUNT: u32 = 1_000;
const MEASUREMENT_DURATION: Duration = Duration::from_millis(800);
const PROJECTION: Option<Projection> = Some(Projection::new(true, true));

fn build_item(id: u32, dimension: u32) -> Item {
    let values = Vec::from_iter((0..dimension).map(|_| rand::random_range(-0.1..0.1)));
    Item {
        id: Some(u64::from(id).into()),
        vectors: vec![Vector::new(GENERATION, &values)],
        payload: build_payload().to_string().into(),
        version: 0,
        sparse_vectors: Vec::new(),
    }
}

fn build_payload() -> Value {
    json!({"text": "x".repeat(189)})
}

/// Python prints a float32 with the digits of a double.
fn format_vector(item: &Item) -> Value {
    item.vectors[0].iter_floats().map(f64::from).collect()
}

fn format_points(items: &[Item]) -> Value {
    let format_point = |(id, item)| json!({"id": id, "vector": {GENERATION: format_vector(item)}, "payload": build_payload()});
    items.iter().enumerate().map(format_point).collect()
}

struct Comparison<'a> {
    cluster: &'a LocalCluster,
    collection: String,
}

impl Comparison<'_> {
    async fn measure_cpu_ms<T>(&self, send: impl AsyncFn() -> Result<T>) -> Result<f64> {
        let get_cpu_time = || {
            self.cluster
                .nodes
                .iter()
                .map(LocalNode::get_cpu_time)
                .sum::<Result<Duration>>()
        };
        send().await?;
        let (start_time, start_cpu_time) = (Instant::now(), get_cpu_time()?);
        let mut request_count = 0;
        while start_time.elapsed() < MEASUREMENT_DURATION {
            send().await?;
            request_count += 1;
        }
        Ok(((get_cpu_time()? - start_cpu_time) / request_count).as_secs_f64() * 1e3)
    }

    async fn report_request<T, U>(
        &self,
        label: &str,
        (method, route, body): (Method, &str, Value),
        send_grpc: impl AsyncFn() -> raftvec_api::Result<T>,
        send_qdrant: impl AsyncFn() -> Result<U, tonic::Status>,
    ) -> Result<()> {
        let (address, collection) = (self.cluster.nodes[0].http_address, &self.collection);
        let client = reqwest::Client::builder().no_proxy().build()?;
        let url = format!("http://{address}/collections/{collection}/{route}");
        let request = client.request(method, url).json(&body);
        let send_http = async || {
            let request = request.try_clone().expect("the body is not a stream");
            Ok(request.send().await?.error_for_status()?.bytes().await?)
        };
        let grpc_ms = self.measure_cpu_ms(async || Ok(send_grpc().await?)).await?;
        let http_ms = self.measure_cpu_ms(send_http).await?;
        let qdrant_ms = self
            .measure_cpu_ms(async || Ok(send_qdrant().await?))
            .await?;
        println!(
            "{collection} {label:<14} native {grpc_ms:7.3} ms  HTTP {http_ms:7.3} ms  Qdrant's gRPC {qdrant_ms:7.3} ms"
        );
        Ok(())
    }
}

async fn compare_interfaces(cluster: &LocalCluster, dimension: u32) -> Result<()> {
    let collection = format!("{dimension}-d");
    let spec = CollectionSpec {
        name: collection.clone(),
        generations: vec![GenerationSpec {
            name: GENERATION.to_owned(),
            dimension,
            ..Default::default()
        }],
        ..Default::default()
    };
    let client = cluster.connect()?;
    client.create_collection(spec).await?;
    // Like the HTTP requests, a new session has no token.
    let open_session = || client.open_session(&collection);
    let comparison = Comparison {
        cluster,
        collection: collection.clone(),
    };
    let qdrant = PointsClient::connect(format!("http://{}", cluster.nodes[0].grpc_address)).await?;
    let items = Vec::from_iter((0..ITEM_COUNT).map(|id| build_item(id, dimension)));
    open_session().upsert(items.clone()).await?;

    for k in [10, ITEM_COUNT] {
        let query = Query {
            vector: Some(items[0].vectors[0].clone()),
            k,
            ..Query::default()
        };
        let body = json!({"query": {"nearest": format_vector(&items[0])}, "using": GENERATION, "limit": k});
        let request = QueryPointsBuilder::new(&collection)
            .query(items[0].vectors[0].to_floats())
            .using(GENERATION)
            .limit(k.into())
            .build();
        let send_qdrant = async || qdrant.clone().query(request.clone()).await;
        let send_grpc = async || open_session().query(query.clone()).await;
        comparison
            .report_request(
                &format!("query {k}"),
                (Method::POST, "points/query", body),
                send_grpc,
                send_qdrant,
            )
            .await?;
    }
    let scroll = Scroll {
        limit: ITEM_COUNT,
        projection: PROJECTION,
        ..Scroll::default()
    };
    let body = json!({"limit": ITEM_COUNT, "with_vector": true});
    let request = ScrollPointsBuilder::new(&collection)
        .limit(ITEM_COUNT)
        .with_vectors(true)
        .build();
    let send_qdrant = async || qdrant.clone().scroll(request.clone()).await;
    let send_grpc = async || open_session().scroll(scroll.clone()).await;
    comparison
        .report_request(
            "scroll 1000",
            (Method::POST, "points/scroll", body),
            send_grpc,
            send_qdrant,
        )
        .await?;
    for batch in [&items[..1], &items] {
        let body = json!({"points": format_points(batch)});
        let points = Vec::from_iter(std::iter::zip(0_u64.., batch).map(|(id, item)| {
            let vectors =
                NamedVectors::default().add_vector(GENERATION, item.vectors[0].to_floats());
            PointStruct::new(
                id,
                vectors,
                [(
                    "text",
                    build_payload()["text"].as_str().unwrap_or_default().into(),
                )],
            )
        }));
        let request = UpsertPointsBuilder::new(&collection, points).build();
        let send_qdrant = async || qdrant.clone().upsert(request.clone()).await;
        let send_grpc = async || open_session().upsert(batch.to_vec()).await;
        comparison
            .report_request(
                &format!("upsert {}", batch.len()),
                (Method::PUT, "points", body),
                send_grpc,
                send_qdrant,
            )
            .await?;
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    for dimension in [128, 768] {
        let cluster = LocalCluster::start(ClusterOptions::new(find_raftvec_binary()?, 3)).await?;
        compare_interfaces(&cluster, dimension).await?;
    }
    Ok(())
}
