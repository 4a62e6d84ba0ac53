//! Session, tenant, routing and idempotency headers, and the status codes of write outcomes.

use std::time::Duration;

use anyhow::ensure;
use raftvec_api::SessionToken;
use raftvec_harness::wait_until;
use serde_json::{Value, json};

use crate::api::*;

const UPSERT: &str = "PUT /collections/c/points";
const COUNT: &str = "POST /collections/c/points/count";
const SESSION: &str = "x-raftvec-session";

#[tokio::test]
async fn session_tokens_are_merged_and_checked() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let (mut tokens, mut merged_token) = (Vec::new(), SessionToken::default());
    for id in 0..10 {
        let token = api
            .send(UPSERT, json!({"points": build_points(id..id + 1)}))
            .await
            .get_header(SESSION)
            .to_owned();
        merged_token.merge(&token.parse().unwrap());
        tokens.push(token);
    }
    let request = api
        .build_request(0, "GET /collections/c/points/9", "")
        .header(SESSION, &tokens[0])
        .header(SESSION, tokens[1..].join(", "));
    let reply = send_request(request).await;
    assert_eq!(reply.get_result()["id"], 9);
    let response_token: SessionToken = reply.get_header(SESSION).parse().unwrap();
    assert!(
        (0..3).all(|shard_index| response_token.positions[&shard_index]
            >= merged_token.positions[&shard_index])
    );

    merged_token.positions.insert(0, 1_000_000);
    let count_with_token = |token: &str| {
        send_request(
            api.build_request(0, &format!("{COUNT}?timeout=1"), "")
                .header(SESSION, token),
        )
    };
    count_with_token(&merged_token.to_string())
        .await
        .assert_error(503, &["shard 0"]);
    count_with_token(&tokens[0][..20])
        .await
        .assert_error(400, &["malformed"]);
}

#[tokio::test]
async fn tenant_and_generation_headers_carry_utf8_names() {
    let api = Api::start_with_collection(
        json!({"vectors": {"modèle": {"size": 1, "distance": "Dot"}}, "sharding_method": "custom"}),
    )
    .await;
    let send_as_tenant = |route, body| {
        send_request(
            api.build_request(1, route, body)
                .header("x-raftvec-tenant", "société".as_bytes()),
        )
    };
    send_as_tenant(
        UPSERT,
        json!({"points": [{"id": 1, "vector": {"modèle": [1]}}]}),
    )
    .await
    .get_result();
    let reply = api
        .send(
            "POST /collections/c/points/query",
            json!({"shard_key": "société", "using": "modèle", "query": [1]}),
        )
        .await;
    assert_eq!(list_ids(&reply.get_result()["points"]), json!([1]));
    assert_eq!(reply.get_header("x-raftvec-generation"), "modèle");
    send_as_tenant(COUNT, json!({"shard_key": "other"}))
        .await
        .assert_error(400, &["other", "société"]);
}

#[tokio::test]
async fn idempotency_key_deduplicates_a_retry_through_another_node() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let upsert_with_key = async |node_index, point_count| {
        let request = api.build_request(
            node_index,
            UPSERT,
            json!({"points": build_points(0..point_count)}),
        );
        send_request(request.header("Idempotency-Key", "import-1"))
            .await
            .get_result();
        api.call(COUNT, "").await["count"].clone()
    };
    assert_eq!(upsert_with_key(0, 10).await, 10);
    api.call("POST /collections/c/points/delete", json!({"filter": {}}))
        .await;
    assert_eq!(upsert_with_key(1, 10).await, 0);
    assert_eq!(
        upsert_with_key(2, 5).await,
        5,
        "another body is another write"
    );
    api.call(UPSERT, json!({"points": build_points(0..10)}))
        .await;
    assert_eq!(api.call(COUNT, "").await["count"], 10);
}

#[tokio::test]
async fn retry_of_an_applied_edit_succeeds_after_its_item_is_deleted() {
    let api = Api::start().await;
    let updates = Value::from_iter((0..10).map(|id| json!({"id": id, "vector": [0, 1]})));
    let edits = [
        (
            "POST /collections/c/points/payload",
            json!({"points": Vec::from_iter(0..10), "payload": {"edited": true}}),
        ),
        (
            "PUT /collections/c/points/vectors",
            json!({"points": updates}),
        ),
    ];
    let read_points = || {
        api.call(
            "POST /collections/c/points/scroll",
            json!({"with_vector": true}),
        )
    };
    for shard_count in [1, 3] {
        let mut configuration = build_configuration("Dot");
        configuration["shard_number"] = shard_count.into();
        api.call("PUT /collections/c", configuration).await;
        for (route, body) in &edits {
            let send_edit = |node_index, key: &str| {
                send_request(
                    api.build_request(node_index, route, body)
                        .header("Idempotency-Key", format!("{key}-{shard_count}")),
                )
            };
            api.call(UPSERT, json!({"points": build_points(0..10)}))
                .await;
            let first_result = send_edit(0, "first").await.get_result();
            api.call(UPSERT, json!({"points": build_points(0..10)}))
                .await;
            api.call("POST /collections/c/points/delete", json!({"points": [7]}))
                .await;
            let expected_points = read_points().await;

            assert_eq!(send_edit(1, "first").await.get_result(), first_result);
            send_edit(2, "second").await.assert_error(404, &["id 7"]);
            assert_eq!(read_points().await, expected_points);
        }
        api.call("DELETE /collections/c", "").await;
    }
}

#[tokio::test]
async fn local_routing_does_not_forward() {
    let api = Api::start_with_collection(
        json!({"vectors": {"size": 2, "distance": "Dot"}, "replication_factor": 1}),
    )
    .await;
    for (route, body) in [
        (UPSERT, json!({"points": build_points(0..1)})),
        (COUNT, json!({})),
    ] {
        let mut statuses = Vec::new();
        for node_index in 0..3 {
            statuses.push(
                send_request(
                    api.build_request(node_index, route, &body)
                        .header("x-raftvec-routing", "local"),
                )
                .await
                .status,
            );
            send_request(api.build_request(node_index, route, &body))
                .await
                .get_result();
        }
        statuses.sort_unstable();
        assert_eq!(statuses, [200, 503, 503], "{route}");
    }
}

#[tokio::test]
async fn partly_applied_write_is_504() {
    let mut configuration = build_configuration("Dot");
    configuration["replication_factor"] = 1.into();
    let mut api = Api::start_with_collection(configuration).await;
    api.cluster.nodes[2].kill().unwrap();
    let request = api.build_request(
        0,
        &format!("{UPSERT}?timeout=2"),
        json!({"points": build_points(0..30)}),
    );
    let reply = send_request(request).await;
    assert_eq!(
        (reply.status, &reply.body["status"]["code"]),
        (504, &json!("OUTCOME_UNKNOWN"))
    );
    let unfinished_indexes = reply.body["status"]["unfinished_shard_indexes"].as_array();
    let unfinished_indexes = unfinished_indexes.unwrap();
    assert!(unfinished_indexes[0].is_u64());
    let token: SessionToken = reply.get_header(SESSION).parse().unwrap();
    assert_eq!(token.positions.len(), 3 - unfinished_indexes.len());
}

#[tokio::test]
async fn write_without_a_majority_is_503_and_never_applies() {
    let mut api = Api::start_with_collection(build_configuration("Dot")).await;
    api.call(UPSERT, json!({"points": build_points(0..30)}))
        .await;
    let count_locally = || async {
        let reply = send_request(
            api.build_request(0, COUNT, "")
                .header("x-raftvec-routing", "local"),
        )
        .await;
        ensure!(reply.status == 200, "{}", reply.body);
        Ok(reply.get_header(SESSION).to_owned())
    };
    let token = wait_until(Duration::from_mins(1), count_locally)
        .await
        .unwrap();
    for node in &mut api.cluster.nodes[1..] {
        node.kill().unwrap();
    }
    // This read waits out its timeout, during which the surviving leader detects the loss.
    send_request(api.build_request(0, &format!("{COUNT}?timeout=4"), ""))
        .await
        .assert_error(503, &[]);
    let upsert = api.build_request(
        0,
        &format!("{UPSERT}?wait=true"),
        json!({"points": build_points(30..60)}),
    );
    send_request(upsert).await.assert_error(503, &["majority"]);
    let stale_count = api
        .build_request(0, &format!("{COUNT}?max_staleness_ms=3600000"), "")
        .header(SESSION, token);
    assert_eq!(send_request(stale_count).await.get_result()["count"], 30);

    api.cluster.start_nodes().unwrap();
    api.cluster.wait_until_ready().await.unwrap();
    assert_eq!(api.call(COUNT, "").await["count"], 30);
}

#[tokio::test]
async fn session_keeps_its_positions_across_requests_to_another_collection() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    api.call("PUT /collections/other", build_configuration("Dot"))
        .await;
    let upsert = api
        .send(UPSERT, json!({"points": build_points(0..20)}))
        .await;
    let mut header = upsert.get_header(SESSION).to_owned();
    let write_token: SessionToken = header.parse().unwrap();
    assert!(write_token.positions.len() > 1);
    for (route, body) in [
        ("POST /collections/other/points/count", json!({})),
        ("POST /collections/other/points/count", json!({})),
        ("POST /collections/c/points", json!({"ids": [1]})),
    ] {
        let reply = send_request(api.build_request(0, route, body).header(SESSION, &header)).await;
        reply.get_result();
        reply.get_header(SESSION).clone_into(&mut header);
    }
    let token: SessionToken = header.parse().unwrap();
    let mut expected_token = token.clone();
    expected_token.merge(&write_token);
    assert_eq!(token, expected_token);
}

#[tokio::test]
async fn session_with_too_many_collections_keeps_linearizable_reads() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let tokens = (0..17).map(|index| SessionToken::new(format!("uuid{index}"), 0, 1).to_string());
    let mut header = Vec::from_iter(tokens).join(",");
    for _ in 0..2 {
        let request = api.build_request(0, COUNT, json!({}));
        let reply = send_request(request.header(SESSION, &header)).await;
        reply.get_result();
        let mut token: SessionToken = reply.get_header(SESSION).parse().unwrap();
        assert_eq!(token.other_tokens, [SessionToken::for_linearizable_reads()]);
        // A session read would never reach this position.
        token.positions.insert(0, 1 << 40);
        header = token.to_string();
    }
}
