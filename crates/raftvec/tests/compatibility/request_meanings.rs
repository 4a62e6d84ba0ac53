//! During an upgrade, replicas of both releases give each request the same meaning.

use anyhow::{Result, ensure};
use raftvec_api::{ConditionalUpsert, Item, UpsertMode};
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use serde_json::{Value, json};

use crate::releases::{PREVIOUS_RELEASE, find_release_binary};
use crate::{BINARY, TIMEOUT};

const VERSION_REFUSAL: &str = "requires cluster version 5";
const UUID: &str = "550e8400-e29b-41d4-a716-446655440000";

/// Returns the response's body. `route` is a method and a path below `/collections`.
async fn send_request(node: &LocalNode, route: &str, body: Value) -> Result<Value> {
    let (method, path) = route.split_once(' ').unwrap_or_default();
    let url = format!("http://{}/collections{path}?timeout=60", node.http_address);
    let mut request = reqwest::Client::builder()
        .no_proxy()
        .build()?
        .request(method.parse()?, url);
    if path.ends_with("count") {
        request = request.header("x-raftvec-routing", "local");
    }
    Ok(request.json(&body).send().await?.json().await?)
}

/// Counts on each replica the matches of a dotted key, of a UUID, and of a datetime range.
async fn count_matches(cluster: &LocalCluster) -> Result<Vec<Value>> {
    let mut counts = Vec::new();
    for node in &cluster.nodes {
        for condition in [
            json!({"key": "owner.name", "match": {"value": "a"}}),
            json!({"key": "user", "match": {"value": UUID}}),
            json!({"key": "created", "range": {"gte": "2024-01-01T00:00:00Z"}}),
        ] {
            let body = json!({"filter": {"must": condition}});
            let response = send_request(node, "POST /c/points/count", body).await?;
            ensure!(response["status"] == "ok", "{response}");
            counts.push(response["result"]["count"].clone());
        }
    }
    Ok(counts)
}

/// Sends a write that only nodes of this release can apply.
async fn extend_marker(cluster: &LocalCluster) -> Result<()> {
    let item = Item {
        id: Some(9.into()),
        version: 1,
        ..Item::default()
    };
    let upsert = ConditionalUpsert {
        items: vec![item],
        mode: UpsertMode::ExtendMarker.into(),
        ..ConditionalUpsert::default()
    };
    let session = cluster.connect()?.open_session("c").with_timeout(TIMEOUT);
    session.upsert_conditionally(upsert).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the binary of the previous release"]
async fn filters_change_their_meaning_only_with_the_cluster_version() -> Result<()> {
    let previous_binary = find_release_binary(PREVIOUS_RELEASE)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(&previous_binary, 3)).await?;
    let points = json!([
        {"id": 1, "vector": [1], "payload": {"owner": {"name": "a"}, "user": UUID, "created": "2024-06-15"}},
        {"id": 2, "vector": [2], "payload": {"owner": [{"name": "a"}], "user": UUID.to_uppercase(), "created": "2024-6-15"}},
    ]);
    for (route, body) in [
        ("PUT /c", json!({"vectors": {"size": 1, "distance": "Dot"}})),
        (
            "PUT /c/index",
            json!({"field_name": "owner.name", "field_schema": "keyword"}),
        ),
        (
            "PUT /c/index",
            json!({"field_name": "user", "field_schema": "uuid"}),
        ),
        (
            "PUT /c/index",
            json!({"field_name": "created", "field_schema": "datetime"}),
        ),
        ("PUT /c/points", json!({"points": points})),
    ] {
        let response = send_request(&cluster.nodes[0], route, body).await?;
        ensure!(response["status"] == "ok", "{response}");
    }
    for node_index in 0..3 {
        let counts = wait_until(TIMEOUT, || count_matches(&cluster)).await?;
        ensure!(counts == [1, 2, 1].repeat(3), "{counts:?}");
        let error = extend_marker(&cluster).await.unwrap_err();
        ensure!(error.to_string().contains(VERSION_REFUSAL), "{error}");
        let node = &mut cluster.nodes[node_index];
        ensure!(node.terminate().await?.success());
        node.binary = BINARY.into();
        node.start()?;
        node.wait_until_ready().await?;
    }
    wait_until(TIMEOUT, || async {
        let counts = count_matches(&cluster).await?;
        ensure!(counts == [1, 2, 2].repeat(3), "{counts:?}");
        let result = extend_marker(&cluster).await;
        ensure!(
            !format!("{result:?}").contains(VERSION_REFUSAL),
            "{result:?}"
        );
        Ok(())
    })
    .await
}
