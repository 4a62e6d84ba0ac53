//! Compares the peak allocation of each kind of request with what the memory budget reserves for it.
//!
//! A node and a proxy run in this process, which therefore has only one test.

#![recursion_limit = "256"]

mod allocator;
mod grpc_requests;
mod http_requests;
mod qdrant_requests;

use std::future::poll_fn;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Command, FromArgMatches};
use raftvec_api::{Error, ErrorCode};
use raftvec_client::build_channel;
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};
use raftvec_server::{run_node, run_proxy};
use serde_json::json;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tonic::codegen::{Service, http};
use tonic::{Code, Status};

use self::allocator::measure_peaks;

const TIMEOUT: Duration = Duration::from_secs(120);
const ELEMENT_COUNT: u64 = 50_000;
/// The buffers of connections and of the log.
const TOLERANCE_BYTES: u64 = 4 << 20;
/// On a busy machine, the queues can refuse a request or some of its parts. It is then repeated.
const OVERLOAD_STATUSES: [u16; 4] = [408, 429, 503, 504];
const OVERLOAD_CODES: [ErrorCode; 4] = [
    ErrorCode::DeadlineExceeded,
    ErrorCode::Overloaded,
    ErrorCode::Unavailable,
    ErrorCode::OutcomeUnknown,
];
const MAX_MEASUREMENT_COUNT: usize = 5;

fn parse_config<T: Args + FromArgMatches>(arguments: &[String]) -> Result<T> {
    let command = T::augment_args(Command::new("raftvec").no_binary_name(true));
    Ok(T::from_arg_matches(
        &command.try_get_matches_from(arguments)?,
    )?)
}

/// Serves at the addresses of the first two nodes of `cluster`, whose processes never start.
/// They stop when the sender of `stop` is dropped.
async fn start_servers(
    cluster: &LocalCluster,
    http: &reqwest::Client,
    stop: watch::Receiver<()>,
) -> Result<JoinSet<Result<()>>> {
    let (node, proxy) = (&cluster.nodes[0], &cluster.nodes[1]);
    let node_config = parse_config(&[
        format!("--name={}", node.name),
        format!("--data-dir={}", node.data_directory.display()),
        format!("--runtime-dir={}", node.runtime_directory.display()),
        format!("--http-addr={}", node.http_address),
        format!("--grpc-addr={}", node.grpc_address),
        format!("--peer-addr={}", node.peer_address),
    ])?;
    let proxy_config = parse_config(&[
        format!("--seeds={}", node.grpc_address),
        format!("--http-addr={}", proxy.http_address),
    ])?;
    let wait_for_stop = async |mut stop: watch::Receiver<()>| _ = stop.changed().await;
    let mut servers = JoinSet::new();
    servers.spawn(run_node(node_config, wait_for_stop(stop.clone())));
    servers.spawn(run_proxy(proxy_config, wait_for_stop(stop)));
    let url = format!("http://{}", node.http_address);
    let wait_for_success = async |request: reqwest::RequestBuilder| {
        wait_until(TIMEOUT, || async {
            let request = request.try_clone().context("the body is a stream")?;
            Ok(request.send().await?.error_for_status().map(drop)?)
        })
        .await
    };
    wait_for_success(http.post(format!("{url}/raftvec/cluster/init"))).await?;
    for (name, shard_count, method) in [
        ("single", 1, "auto"),
        ("sharded", 16, "auto"),
        ("tenants", 1, "custom"),
        ("hybrid", 16, "auto"),
    ] {
        let mut spec = json!({"vectors": {"size": 2, "distance": "Dot"}, "shard_number": shard_count, "sharding_method": method});
        if name == "hybrid" {
            spec["sparse_vectors"] = json!({"text": {"modifier": "idf"}});
        }
        let request = http.put(format!("{url}/collections/{name}"));
        wait_for_success(request.header("idempotency-key", name).json(&spec)).await?;
    }
    for address in [node.http_address, proxy.http_address] {
        wait_for_success(http.get(format!("http://{address}/readyz?full=true"))).await?;
    }
    Ok(servers)
}

/// Returns the result of `send_request`, and a message if it allocates more than it reserves.
/// Background work can only add to the heap's growth, so the lowest of a few measurements counts.
async fn measure_excess<T>(
    description: &str,
    mut send_request: impl AsyncFnMut() -> Result<T>,
) -> Result<(T, Option<String>)> {
    let mut attempt_count = 1;
    loop {
        let (result, peaks) = measure_peaks(send_request()).await;
        let message = format!("{description:.80}: {peaks:?}");
        println!("{message}");
        let is_exceeded = peaks.allocated_bytes > peaks.reserved_bytes + TOLERANCE_BYTES;
        if !is_exceeded || attempt_count == MAX_MEASUREMENT_COUNT {
            return Ok((result?, is_exceeded.then_some(message)));
        }
        attempt_count += 1;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_request_allocates_more_than_it_reserves() -> Result<()> {
    let cluster = LocalCluster::create(ClusterOptions::new(env!("CARGO_BIN_EXE_raftvec"), 2))?;
    let http = reqwest::Client::builder().no_proxy().build()?;
    let (stop_sender, stop) = watch::channel(());
    let servers = start_servers(&cluster, &http, stop).await?;
    let mut failures = Vec::new();
    for request in http_requests::list_http_requests() {
        let (method, path) = request
            .route
            .split_once(' ')
            .context("the route has no method")?;
        // The clone keeps the body allocated until the measurement has ended.
        let body = tonic::codegen::Bytes::from(request.body.to_string());
        for (server, node) in ["node", "proxy"].iter().zip(&cluster.nodes) {
            let url = format!(
                "http://{}/collections/{path}?timeout=120",
                node.http_address
            );
            let description = format!("{server}: {}: {}", request.name, request.route);
            let send_request = async || {
                wait_until(TIMEOUT, || async {
                    let response = http
                        .request(method.parse()?, &url)
                        .body(body.clone())
                        .send()
                        .await?;
                    ensure!(
                        !OVERLOAD_STATUSES.contains(&response.status().as_u16()),
                        "{}",
                        response.text().await?
                    );
                    Ok(response)
                })
                .await
            };
            let (response, excess) = measure_excess(&description, send_request).await?;
            failures.extend(excess);
            let (status, text) = (response.status(), response.text().await?);
            if status != request.expected_status {
                failures.push(format!("{description:.80}: {status}: {text:.200}"));
            }
        }
    }
    let channel = build_channel(&cluster.nodes[0].grpc_address.to_string(), None, None)?;
    for request in grpc_requests::list_grpc_requests()
        .into_iter()
        .chain(qdrant_requests::list_qdrant_requests())
    {
        let body = tonic::codegen::Bytes::from(request.body.clone());
        let description = format!("{}: {}", request.name, request.method);
        let send_request = async || {
            wait_until(TIMEOUT, || async {
                let call = http::Request::post(request.get_path())
                    .header(
                        "grpc-encoding",
                        if body.first() == Some(&1) {
                            "gzip"
                        } else {
                            "identity"
                        },
                    )
                    .body(tonic::body::Body::new(reqwest::Body::from(body.clone())))?;
                let mut channel = channel.clone();
                poll_fn(|context| channel.poll_ready(context)).await?;
                let status = Status::from_header_map(channel.call(call).await?.headers());
                // The statuses of tonic itself have no details.
                if let Some(status) = status.clone().filter(|status| !status.details().is_empty()) {
                    let error = Error::from(status);
                    ensure!(!OVERLOAD_CODES.contains(&error.code()), error);
                }
                Ok(status)
            })
            .await
        };
        let (status, excess) = measure_excess(&description, send_request).await?;
        failures.extend(excess);
        if status.as_ref().map_or(Code::Ok, Status::code) != request.expected_code {
            failures.push(format!("{description}: {status:?}"));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    drop((channel, http, stop_sender));
    servers.join_all().await.into_iter().collect()
}
