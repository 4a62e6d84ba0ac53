//! Bad input is refused with an error that names it, and nothing is stored.

use serde_json::json;

use crate::api::*;

const UPSERT: &str = "PUT /collections/c/points";
const QUERY: &str = "POST /collections/c/points/query";
const SCROLL: &str = "POST /collections/c/points/scroll";
const DELETE: &str = "POST /collections/c/points/delete";

#[tokio::test]
async fn bad_vector_in_a_batch_stores_nothing_on_any_shard() {
    let mut api = Api::start_with_collection(build_configuration("Cosine")).await;
    api.call(UPSERT, json!({"points": build_points(1..4)}))
        .await;
    let expected_page = api.call(SCROLL, json!({"with_vector": true})).await;
    let cases = [
        ("[1, NaN]", "points[30].vector", "line 1"),
        ("[1, null]", "id 77", "index 1: found null"),
        ("[1e39, 1]", "id 77", "index 0: found 1e39"),
        ("[1, 1e30]", "id 77", "1e30"),
        ("[1, \"2\"]", "id 77", "found \"2\""),
        ("null", "id 77", "found null"),
        ("[]", "id 77", "found []"),
        ("[1, 2, 3]", "id 77", "3"),
    ];
    let valid_points =
        String::from_iter((0..30).map(|id| format!(r#"{{"id": {id}, "vector": [1, 1]}}, "#)));
    for (vector, item, problem) in cases {
        let body = format!(r#"{{"points": [{valid_points}{{"id": 77, "vector": {vector}}}]}}"#);
        api.send(UPSERT, body)
            .await
            .assert_error(400, &[item, problem]);
        api.send(QUERY, format!(r#"{{"query": {{"nearest": {vector}}}}}"#))
            .await
            .assert_error(400, &[problem]);
    }
    for node in &mut api.cluster.nodes {
        node.restart().unwrap();
    }
    api.cluster.wait_until_ready().await.unwrap();
    assert_eq!(
        api.call(SCROLL, json!({"with_vector": true})).await,
        expected_page
    );
}

#[tokio::test]
async fn zero_cosine_vector_scores_zero() {
    let api = Api::start_with_collection(build_configuration("Cosine")).await;
    api.call(UPSERT, json!({"points": build_points(0..2)}))
        .await;
    for (vector, expected_scores) in [([5, 0], [1.0, 0.0]), ([0, 0], [0.0, 0.0])] {
        let result = api.call(QUERY, json!({"query": vector})).await;
        assert_eq!(
            [0, 1].map(|rank| result["points"][rank]["score"].as_f64().unwrap()),
            expected_scores
        );
    }
}

const CREATE: &str = "PUT /collections/other";
/// Each has a route, a body and a fragment of the expected error.
const INVALID_REQUESTS: &[(&str, &str, &str)] = &[
    (
        CREATE,
        r#"{"vectors": {"size": 2, "distance": "Manhattan"}}"#,
        "Manhattan",
    ),
    (
        CREATE,
        r#"{"vectors": {"size": 4097, "distance": "Dot"}}"#,
        "4097",
    ),
    (
        CREATE,
        r#"{"vectors": {"a": {"size": 2, "distance": "Dot", "datatype": "uint8"}}}"#,
        "a.datatype",
    ),
    (
        CREATE,
        r#"{"vectors": {}, "sparse_vectors": {"text": {}}}"#,
        "sparse_vectors",
    ),
    (
        UPSERT,
        r#"{"points": [{"id": -1, "vector": [1, 1]}]}"#,
        "points[0].id: found -1",
    ),
    (
        UPSERT,
        r#"{"points": [{"id": 9, "vector": [1, 1], "payload": [1]}]}"#,
        "id 9: payload",
    ),
    (UPSERT, r#"{"points": [{"id": 9, "vector": {}}]}"#, "id 9"),
    (
        UPSERT,
        r#"{"points": [], "update_filter": {"mustt": []}}"#,
        "update_filter",
    ),
    (
        UPSERT,
        r#"{"points": [], "update_mode": "replace_only"}"#,
        "replace_only",
    ),
    (UPSERT, r#"{"points": [], "shard_key": "acme"}"#, "acme"),
    (
        UPSERT,
        r#"{"batch": {"ids": [8, 9], "vectors": [[1, 1]]}}"#,
        "batch.vectors has 1",
    ),
    (UPSERT, r#"{"points": [{"id": 9, "vector": [1, 1]}"#, "EOF"),
    (
        "POST /raftvec/collections/c/backfill",
        r#"{"points": [{"id": 1, "vector": [1, 1]}]}"#,
        "version is missing",
    ),
    (
        "POST /raftvec/collections/c/backfill",
        r#"{"points": [{"id": 1, "version": 1, "vector": [1, 1], "embedded_fields": ["text"]}]}"#,
        "embedded_fields",
    ),
    (DELETE, "", "points or filter"),
    (DELETE, r#"{"filter": {"mustt": []}}"#, "mustt"),
    (
        DELETE,
        r#"{"filter": {"must": [{"key": "a", "match": {"text": "b"}}]}}"#,
        "cannot match the words",
    ),
    (
        DELETE,
        r#"{"filter": {"must": [{"key": "a", "match": {"value": 1.5}}]}}"#,
        "1.5",
    ),
    (
        DELETE,
        r#"{"filter": {"must": [{"key": "a", "range": {"gt": "2024-13-01"}}]}}"#,
        "2024-13-01",
    ),
    (
        DELETE,
        r#"{"filter": {"must": [{"nested": {"key": "a", "filter": {"must": {"has_id": [1]}}}}]}}"#,
        "nested",
    ),
    (
        DELETE,
        r#"{"filter": {"must": [{"has_id": null}]}}"#,
        "has_id",
    ),
    (
        QUERY,
        r#"{"query": {"nearest": [1, 1], "mmr": {"diversity": 2}}}"#,
        "mmr.diversity is 2",
    ),
    (QUERY, r#"{"query": {"fusion": "rrf"}}"#, "fusion"),
    (
        QUERY,
        r#"{"query": [1, 1], "prefetch": [{"limit": 1}]}"#,
        "prefetch",
    ),
    (QUERY, r#"{"query": [1, 1], "limit": 1001}"#, "limit 1001"),
    (QUERY, r#"{"query": [1, 1], "filtre": {}}"#, "filtre"),
    (SCROLL, r#"{"order_by": "number", "offset": 1}"#, "order_by"),
    (
        "POST /collections/c/points/count?timeout=soon",
        "",
        "timeout",
    ),
];

#[tokio::test]
async fn invalid_and_unsupported_fields_are_refused_by_name() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    api.call(UPSERT, json!({"points": build_points(0..3)}))
        .await;
    for &(route, body, expected_fragment) in INVALID_REQUESTS {
        api.send(route, body)
            .await
            .assert_error(400, &[expected_fragment]);
    }
    let deep_filter = format!(
        r#"{{"filter": {}{{}}{}}}"#,
        r#"{"must": "#.repeat(10_000),
        "}".repeat(10_000)
    );
    api.send(DELETE, deep_filter)
        .await
        .assert_error(400, &["recursion limit"]);
    let malformed_payload = format!(r#"{{"a": [{}x]}}"#, "0.5, ".repeat(30));
    api.send(
        UPSERT,
        format!(r#"{{"points": [{{"id": 9, "vector": [1, 1], "payload": {malformed_payload}}}]}}"#),
    )
    .await
    .assert_error(400, &["id 9", "payload"]);
    let large_point = json!({"id": 9, "vector": [1, 1], "payload": {"text": "x".repeat(1 << 20)}});
    api.send(UPSERT, json!({"points": [large_point]}))
        .await
        .assert_error(400, &["id 9", "payload size"]);
    api.send("POST /collections/c/points/recommend", "")
        .await
        .assert_error(405, &["points/recommend", "not supported"]);
    api.send(SCROLL, json!({"with_vector": ["v9"]}))
        .await
        .assert_error(404, &["with_vector", "v9"]);
    api.send("GET /snapshots", "")
        .await
        .assert_error(404, &["/snapshots", "not supported"]);
    assert_eq!(
        list_ids(&api.call(SCROLL, "").await["points"]),
        json!([0, 1, 2])
    );
}
