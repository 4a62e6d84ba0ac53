//! HTTP/2 clients that receive the headers of small responses, and never their bodies.

use std::future::poll_fn;
use std::net::SocketAddr;

use anyhow::{Result, bail, ensure};
use prost::Message;
use raftvec_api::read_request::Operation;
use raftvec_api::{Count, IdList, PingRequest, ReadRequest, WriteRequest, write_request};
use raftvec_harness::{LocalCluster, wait_until};
use reqwest::Method;
use serde_json::json;
use tonic::body::Body;
use tonic::codegen::Service;
use tonic::codegen::http::{Request, Response};
use tonic::transport::Endpoint;
use tonic::{Code, Status};

use super::requests::{create_target, send_json};
use super::{TIMEOUT, check_peak_usage, fill_memory, start_limited_cluster, upsert_payloads};

/// Below the server's limit on the streams of one connection.
const REQUESTS_PER_CONNECTION: usize = 100;

/// Returns the unread responses before the first `OVERLOADED`, which must come within `max_count`.
async fn send_until_refusal(
    address: SocketAddr,
    max_count: usize,
    create_request: impl Fn() -> Result<Request<Body>>,
) -> Result<Vec<Response<Body>>> {
    let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
    let endpoint = endpoint.initial_stream_window_size(1);
    let mut responses = Vec::new();
    while responses.len() < max_count {
        let mut channel = endpoint.connect().await?;
        for _ in 0..REQUESTS_PER_CONNECTION {
            poll_fn(|context| channel.poll_ready(context)).await?;
            let response = channel.call(create_request()?).await?;
            let code = Status::from_header_map(response.headers()).map(|status| status.code());
            if response.status() == 429 || code == Some(Code::ResourceExhausted) {
                return Ok(responses);
            }
            responses.push(response);
        }
    }
    bail!("none of {max_count} requests was refused")
}

fn create_get_request(path: &str) -> Result<Request<Body>> {
    Ok(Request::get(path).body(Body::empty())?)
}

fn create_grpc_request(method: &str, message: &impl Message) -> Result<Request<Body>> {
    let message = message.encode_to_vec();
    let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    let request =
        Request::post(format!("/raftvec.v1.{method}")).header("content-type", "application/grpc");
    Ok(request.body(Body::new(reqwest::Body::from(frame)))?)
}

/// Takes all memory for responses except the part for the smallest ones.
async fn stall_point_reads(cluster: &LocalCluster) -> Result<Vec<Response<Body>>> {
    let session = cluster.connect()?.open_session("a").with_timeout(TIMEOUT);
    upsert_payloads(&session, 1, |_| json!({"text": "x".repeat(200_000)})).await?;
    let create_request = || create_get_request("/collections/a/points/0?timeout=120");
    send_until_refusal(cluster.nodes[0].http_address, 1_500, create_request).await
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_points_stay_within_the_limit_and_admit_a_query_of_many_shards() -> Result<()> {
    let (cluster, _) = start_limited_cluster(1).await?;
    let session = super::stored_data::create_collection(&cluster, "b", 64).await?;
    upsert_payloads(&session, 50, |_| json!({})).await?;
    let _responses = stall_point_reads(&cluster).await?;
    let body = json!({"query": [1, 1]});
    let (status, text) = wait_until(TIMEOUT, || async {
        let response = send_json(&cluster.nodes[0], Method::POST, "b/points/query", &body).await?;
        let (status, text) = (response.status(), response.text().await?);
        // On a busy machine, the queues can refuse it.
        ensure!(status == 200 || text.contains("memory"), "{text}");
        Ok((status, text))
    })
    .await?;
    assert_eq!(status, 200, "{text}");
    check_peak_usage(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_metrics_stay_within_the_limit() -> Result<()> {
    let (cluster, _) = start_limited_cluster(1).await?;
    let _responses = stall_point_reads(&cluster).await?;
    let create_request = || create_get_request("/metrics");
    send_until_refusal(cluster.nodes[0].http_address, 15_000, create_request).await?;
    check_peak_usage(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_unary_reads_stay_within_the_limit() -> Result<()> {
    let (cluster, _) = start_limited_cluster(1).await?;
    let _responses = stall_point_reads(&cluster).await?;
    let request = ReadRequest {
        target: create_target(),
        operation: Some(Operation::Count(Count::default())),
        ..ReadRequest::default()
    };
    let create_request = || create_grpc_request("Data/Read", &request);
    send_until_refusal(cluster.nodes[0].grpc_address, 15_000, create_request).await?;
    check_peak_usage(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_admin_calls_and_writes_stay_within_the_limit_and_admit_a_delete() -> Result<()> {
    let (cluster, session) = start_limited_cluster(1).await?;
    fill_memory(&session).await?;
    let node = &cluster.nodes[0];
    let create_ping = || create_grpc_request("Admin/Ping", &PingRequest::default());
    let _pings = send_until_refusal(node.grpc_address, 15_000, create_ping).await?;
    let write = WriteRequest {
        target: create_target(),
        operation: Some(write_request::Operation::Delete(IdList::from_iter([0_u64]))),
        timeout_ms: Some(120_000),
        ..WriteRequest::default()
    };
    let create_write = || create_grpc_request("Data/Write", &write);
    let _writes = send_until_refusal(node.grpc_address, 15_000, create_write).await?;
    let create_http_write = || {
        let body = Body::new(reqwest::Body::from(r#"{"points":[0]}"#));
        Ok(Request::post("/collections/a/points/delete?timeout=120").body(body)?)
    };
    let _http_writes = send_until_refusal(node.http_address, 15_000, create_http_write).await?;
    assert_eq!(session.delete(vec![1_u64.into()]).await?.affected_count, 1);
    check_peak_usage(&cluster)
}
