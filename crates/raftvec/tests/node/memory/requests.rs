//! Requests and responses that are much larger in memory than on the wire, or than their request.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use futures::stream;
use prost::Message;
use raftvec_api::data_client::DataClient;
use raftvec_api::data_stream_client::DataStreamClient;
use raftvec_api::{
    Call, CallBatch, DataRequest, DataResponse, Error, ErrorCode, Filter, Item, Projection,
    ReadRequest, Scroll, Target, Upsert, WriteRequest, data_request, data_response, read_request,
    write_request,
};
use raftvec_client::build_channel;
use raftvec_harness::{LocalNode, wait_until};
use reqwest::{Method, Response};
use serde_json::{Value, json};
use tonic::transport::Channel;

use super::{
    PAYLOAD_BYTES, TIMEOUT, check_peak_usage, fill_memory, start_limited_cluster, start_nodes,
    upsert_batch, upsert_payloads,
};

pub(super) fn connect_channel(node: &LocalNode) -> Result<Channel> {
    Ok(build_channel(&node.grpc_address.to_string(), None, None)?)
}

pub(super) fn create_target() -> Option<Target> {
    Some(Target {
        collection: "a".into(),
        ..Target::default()
    })
}

/// Its response has 400 kB.
fn create_scroll() -> ReadRequest {
    let scroll = Scroll {
        limit: 20,
        projection: Some(Projection::new(true, false)),
        ..Scroll::default()
    };
    ReadRequest {
        target: create_target(),
        operation: Some(read_request::Operation::Scroll(scroll)),
        timeout_ms: Some(120_000),
        ..ReadRequest::default()
    }
}

/// One of the four nodes has no replica, so it forwards as a proxy does.
#[tokio::test(flavor = "multi_thread")]
async fn unread_json_responses_stay_within_the_limit() -> Result<()> {
    let (cluster, session) = start_limited_cluster(4).await?;
    upsert_payloads(
        &session,
        500,
        |_| json!({"text": "x".repeat(PAYLOAD_BYTES)}),
    )
    .await?;
    let http = reqwest::Client::builder().no_proxy().build()?;
    // This many ids are forwarded in a unary call.
    let body = json!({"ids": Value::from_iter(0..10_000)});
    for node in &cluster.nodes {
        let url = format!(
            "http://{}/collections/a/points?timeout=120",
            node.http_address
        );
        let send_request = || http.post(&url).json(&body).send();
        let mut responses = vec![send_request().await?.error_for_status()?];
        for _ in 0..4 {
            responses.extend(try_join_all((0..10).map(|_| send_request())).await?);
        }
        check_peak_usage(&cluster)?;
        for response in responses
            .into_iter()
            .filter(|response| response.status() != 429)
        {
            let body: Value = response.error_for_status()?.json().await?;
            assert_eq!(body["result"].as_array().map(Vec::len), Some(500));
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn burst_of_reads_on_one_stream_stays_within_the_limit() -> Result<()> {
    const CALL_COUNT: u64 = 1_500;
    let (cluster, session) = start_limited_cluster(4).await?;
    upsert_batch(&session, 0).await?;
    let request = DataRequest {
        kind: Some(data_request::Kind::Read(create_scroll().into())),
    };
    let calls = (1..=CALL_COUNT).map(|id| Call {
        id,
        request: request.encode_to_vec().into(),
    });
    let batch = CallBatch {
        calls: calls.collect(),
        ..CallBatch::default()
    };
    for node in &cluster.nodes {
        let mut client = DataStreamClient::new(connect_channel(node)?);
        let mut batches = client
            .exchange(stream::iter([batch.clone()]))
            .await?
            .into_inner();
        // The responses accumulate while the client does not read.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let mut responses = HashMap::<u64, Vec<u8>>::new();
        while let Some(batch) = batches.message().await? {
            for reply in batch.replies {
                responses
                    .entry(reply.call_id)
                    .or_default()
                    .extend_from_slice(&reply.fragment);
            }
        }
        check_peak_usage(&cluster)?;
        assert_eq!(responses.len() as u64, CALL_COUNT);
        let mut page_count = 0;
        for response in responses.values() {
            match DataResponse::decode(&**response)?.kind {
                Some(data_response::Kind::Read(_)) => page_count += 1,
                Some(data_response::Kind::Error(error)) if error.is_refusal() => {}
                kind => bail!("unexpected response: {kind:?}"),
            }
        }
        assert!(page_count > 0);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn request_whose_elements_exceed_the_memory_is_refused_before_it_is_decoded() -> Result<()> {
    use write_request::Operation;
    let (cluster, session) = start_limited_cluster(3).await?;
    upsert_batch(&session, 0).await?;
    let response = session
        .delete_by_filter(Filter::has_id(1..100_000_u64))
        .await?;
    assert_eq!(response.affected_count, 49);
    for operation in [
        Operation::DeleteByFilter(Filter::match_any("group", 0..2_000_000)),
        Operation::Upsert(Upsert {
            items: vec![Item::default(); 4_000_000],
        }),
    ] {
        let request = WriteRequest {
            target: create_target(),
            operation: Some(operation),
            ..WriteRequest::default()
        };
        let result = DataClient::new(connect_channel(&cluster.nodes[0])?)
            .write(request)
            .await;
        check_peak_usage(&cluster)?;
        assert_eq!(
            Error::from(result.unwrap_err()).code(),
            ErrorCode::Overloaded
        );
    }
    assert_eq!(session.count(None).await?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn client_makes_unary_calls_while_the_node_has_no_free_stream() -> Result<()> {
    let (cluster, _) = start_nodes(1, &[]).await?;
    let mut client = DataStreamClient::new(connect_channel(&cluster.nodes[0])?);
    let mut streams = Vec::new();
    let refusal = loop {
        match client.exchange(stream::pending()).await {
            Ok(stream) => streams.push(stream),
            Err(status) => break Error::from(status),
        }
    };
    assert!(refusal.message.contains("open streams"), "{refusal}");
    let session = cluster.connect()?.open_session("a");
    upsert_payloads(&session, 1, |_| json!({})).await?;
    assert_eq!(session.count(None).await?, 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_a_filter_for_many_shards_stay_within_the_limit() -> Result<()> {
    let (cluster, _) = start_limited_cluster(1).await?;
    super::stored_data::create_collection(&cluster, "b", 64).await?;
    let http = reqwest::Client::builder().no_proxy().build()?;
    let body = json!({"filter": {"must": [{"has_id": Value::from_iter(0..200_000)}]}});
    for route in ["count", "delete"] {
        let url = format!(
            "http://{}/collections/b/points/{route}?timeout=120",
            cluster.nodes[0].http_address
        );
        let status = http.post(url).json(&body).send().await?.status();
        check_peak_usage(&cluster)?;
        assert_eq!(status, 429);
    }
    Ok(())
}

/// Sends `body` to `/collections/{path}` on `node`.
pub(super) async fn send_json(
    node: &LocalNode,
    method: Method,
    path: &str,
    body: &Value,
) -> Result<Response> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    let url = format!(
        "http://{}/collections/{path}?timeout=120",
        node.http_address
    );
    Ok(http.request(method, url).json(body).send().await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_long_filter_strings_stay_within_the_limit() -> Result<()> {
    let (cluster, session) = start_limited_cluster(1).await?;
    upsert_payloads(
        &session,
        2_000,
        |_| json!({"text": "x".repeat(PAYLOAD_BYTES)}),
    )
    .await?;
    let node = &cluster.nodes[0];
    super::stored_data::create_collection(&cluster, "b", 64).await?;
    let spec = json!({"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1, "sharding_method": "custom"});
    send_json(node, Method::PUT, "c", &spec)
        .await?
        .error_for_status()?;
    let tenants = Value::from_iter((0..16).map(|index| format!("tenant{index}")));
    for (value_count, expected_status) in [(10, 200), (4_000, 429)] {
        let values = Value::from_iter((0..value_count).map(|index| format!("{index:01000}")));
        let filter = json!({"must": [{"key": "url", "match": {"any": values}}]});
        let query = json!({"query": [1, 1], "filter": filter, "shard_key": tenants});
        for (path, body) in [
            ("c/points/query", query),
            ("b/points/count", json!({"filter": filter})),
        ] {
            let status = send_json(node, Method::POST, path, &body).await?.status();
            check_peak_usage(&cluster).context(path)?;
            assert_eq!(status, expected_status, "{path}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn results_of_concurrent_query_batches_stay_within_the_limit() -> Result<()> {
    let (cluster, session) = start_limited_cluster(1).await?;
    upsert_payloads(&session, 10, |_| json!({"text": "x".repeat(6_000)})).await?;
    let send_batch = async |search_count| {
        let search = json!({"query": [1, 2], "limit": 10, "with_payload": true});
        let body = json!({"searches": vec![search; search_count]});
        send_json(
            &cluster.nodes[0],
            Method::POST,
            "a/points/query/batch",
            &body,
        )
        .await
    };
    let responses = try_join_all((0..16).map(|_| send_batch(1_000))).await?;
    check_peak_usage(&cluster)?;
    for response in responses {
        assert!(
            matches!(response.status().as_u16(), 200 | 429),
            "{response:?}"
        );
    }
    wait_until(TIMEOUT, || async {
        let body: Value = send_batch(100).await?.error_for_status()?.json().await?;
        assert_eq!(body["result"].as_array().map(Vec::len), Some(100));
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn responses_of_many_shards_stay_within_the_limit() -> Result<()> {
    let (cluster, _) = start_limited_cluster(1).await?;
    let session = super::stored_data::create_collection(&cluster, "b", 64).await?;
    upsert_payloads(&session, 2_000, |_| json!({"text": "x".repeat(10_000)})).await?;
    let body = json!({"limit": 1_000});
    let send_scroll = || send_json(&cluster.nodes[0], Method::POST, "b/points/scroll", &body);
    for response in try_join_all((0..64).map(|_| send_scroll())).await? {
        assert!(
            matches!(response.status().as_u16(), 200 | 429),
            "{response:?}"
        );
    }
    check_peak_usage(&cluster)?;
    let page: Value = wait_until(TIMEOUT, || async {
        Ok(send_scroll().await?.error_for_status()?.json().await?)
    })
    .await?;
    assert_eq!(
        page["result"]["points"].as_array().map(Vec::len),
        Some(1_000)
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn open_streams_are_limited_by_the_memory() -> Result<()> {
    let (cluster, _) = start_limited_cluster(1).await?;
    let mut client = DataStreamClient::new(connect_channel(&cluster.nodes[0])?);
    let mut streams = Vec::new();
    let refusal = loop {
        let (sender, batches) = futures::channel::mpsc::unbounded();
        match client.exchange(batches).await {
            Ok(stream) => streams.push((sender, stream)),
            Err(status) => break Error::from(status),
        }
    };
    assert!(refusal.message.contains("memory"), "{refusal}");
    let session = cluster.connect()?.open_session("a").with_timeout(TIMEOUT);
    upsert_payloads(&session, 1, |_| json!({})).await?;
    assert_eq!(session.count(None).await?, 1);
    drop(streams);
    wait_until(TIMEOUT, || async {
        Ok(client.clone().exchange(stream::pending()).await.map(drop)?)
    })
    .await
}

/// The router reserves for the page before it knows how many items there are.
#[tokio::test(flavor = "multi_thread")]
async fn concurrent_pages_of_small_items_stay_within_the_limit() -> Result<()> {
    const ITEM_COUNT: u64 = 50_000;
    let (cluster, session) = start_limited_cluster(4).await?;
    for first_id in (0..ITEM_COUNT).step_by(10_000) {
        let items = (first_id..first_id + 10_000).map(|id| Item {
            id: Some(id.into()),
            vectors: vec![raftvec_api::Vector::new("", &[1.0, id as f32])],
            ..Item::default()
        });
        let items = Vec::from_iter(items);
        wait_until(TIMEOUT, || async {
            Ok(session.upsert(items.clone()).await?)
        })
        .await?;
    }
    let body = json!({"limit": ITEM_COUNT, "with_vector": true});
    for node in &cluster.nodes {
        let send_scroll = || send_json(node, Method::POST, "a/points/scroll", &body);
        for response in try_join_all((0..96).map(|_| send_scroll())).await? {
            assert!(
                matches!(response.status().as_u16(), 200 | 429),
                "{response:?}"
            );
        }
        check_peak_usage(&cluster)?;
        let page: Value = wait_until(TIMEOUT, || async {
            Ok(send_scroll().await?.error_for_status()?.json().await?)
        })
        .await?;
        assert_eq!(
            page["result"]["points"].as_array().map(Vec::len),
            Some(ITEM_COUNT as usize)
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn full_node_retrieves_and_deletes_the_maximum_number_of_ids() -> Result<()> {
    let (cluster, session) = start_limited_cluster(1).await?;
    let (item_count, _) = fill_memory(&session).await?;
    let ids = Value::from_iter(0..100_000);
    let string_ids = Value::from_iter((0..100_000).map(|id| format!("{id:036}")));
    let mut results = Vec::new();
    for (path, body) in [
        ("a/points", json!({"ids": ids, "with_payload": false})),
        ("a/points/delete", json!({"points": string_ids})),
        ("a/points/delete", json!({"points": ids})),
    ] {
        let mut body: Value = wait_until(TIMEOUT, || async {
            let response = send_json(&cluster.nodes[0], Method::POST, path, &body).await?;
            Ok(response.error_for_status()?.json().await?)
        })
        .await?;
        results.push(body["result"].take());
    }
    assert_eq!(
        results[0].as_array().map(Vec::len),
        Some(item_count as usize)
    );
    assert_eq!(session.count(None).await?, 0);
    check_peak_usage(&cluster)
}
