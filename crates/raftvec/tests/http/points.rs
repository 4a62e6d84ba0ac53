//! Writing, reading and searching points.

use serde_json::{Value, json};

use crate::api::*;

async fn start_with_points() -> Api {
    let api = Api::start_with_collection(build_configuration("Euclid")).await;
    api.call(
        "PUT /collections/c/points?wait=false&ordering=weak&timeout=60",
        json!({"points": build_points(0..20)}),
    )
    .await;
    api
}

#[tokio::test]
async fn points_are_retrieved_scrolled_and_deleted() {
    let api = start_with_points().await;
    let batch = json!({"ids": ["ü/1", u64::MAX], "vectors": [[0.1, -2.5], [3, 4]], "payloads": [{"text": "a\n\"b\""}, null]});
    api.call(
        "PUT /collections/c/points",
        format!("\u{feff}{:#}\r\n", json!({"batch": batch})),
    )
    .await;
    let records = api
        .call(
            "POST /collections/c/points",
            json!({"ids": ["ü/1", 99, u64::MAX, "ü/1"], "with_vector": true}),
        )
        .await;
    assert_eq!(list_ids(&records), batch["ids"]);
    assert_eq!(
        [
            &records[0]["vector"],
            &records[0]["payload"],
            &records[1]["payload"]
        ],
        [&batch["vectors"][0], &batch["payloads"][0], &json!({})]
    );
    assert_eq!(
        api.call("GET /collections/c/points/%C3%BC%2F1", "").await,
        records[0]
    );

    api.call(
        "POST /collections/c/points/delete",
        json!({"points": [1, "ü/1", u64::MAX]}),
    )
    .await;
    api.send("GET /collections/c/points/1", "")
        .await
        .assert_error(404, &["id 1"]);
    let filter = json!({"must": {"key": "meta.even", "match": {"value": true}}});
    assert_eq!(
        api.call(
            "POST /collections/c/points/delete",
            json!({"filter": filter})
        )
        .await["affected_count"],
        10
    );

    let first_page = api
        .call(
            "POST /collections/c/points/scroll",
            json!({"limit": 5, "with_payload": ["number"]}),
        )
        .await;
    assert_eq!(list_ids(&first_page["points"]), json!([3, 5, 7, 9, 11]));
    assert_eq!(first_page["points"][0]["payload"], json!({"number": 3}));
    let last_page = api
        .call(
            "POST /collections/c/points/scroll",
            json!({"offset": first_page["next_page_offset"]}),
        )
        .await;
    assert_eq!(
        (
            list_ids(&last_page["points"]),
            &last_page["next_page_offset"]
        ),
        (json!([13, 15, 17, 19]), &Value::Null)
    );
}

#[tokio::test]
async fn query_options_and_filters_select_the_expected_points() {
    let api = start_with_points().await;
    let cases = [
        (json!({}), json!([0, 1, 2, 3, 4, 5, 6, 7, 8, 9])),
        (
            json!({"limit": 2, "offset": 3, "params": {"hnsw_ef": 64, "exact": true}}),
            json!([3, 4]),
        ),
        (json!({"score_threshold": 2.5}), json!([0, 1, 2])),
        (
            json!({"filter": {"must": [{"key": "number", "range": {"gt": 16, "lte": 18}}]}}),
            json!([17, 18]),
        ),
        (
            json!({"filter": {"should": [{"has_id": [9]}, {"key": "number", "match": {"any": [4, 30]}}]}}),
            json!([4, 9]),
        ),
        (
            json!({"limit": 2, "filter": {"must": {"key": "number", "match": {"except": [0, 2]}}}}),
            json!([1, 3]),
        ),
        (
            json!({"limit": 2, "filter": {"must_not": [{"has_id": [1]}, {"key": "meta.even", "match": {"value": true}}]}}),
            json!([3, 5]),
        ),
        (
            json!({"limit": 1, "filter": {"must": [{"is_empty": {"key": "absent"}}, {"has_vector": ""}]}}),
            json!([0]),
        ),
        (
            json!({"filter": {"must": {"is_empty": {"key": "number"}}}}),
            json!([]),
        ),
    ];
    let (mut searches, mut results) = (Vec::new(), Vec::new());
    for (mut search, expected_ids) in cases {
        search["query"] = json!({"nearest": [0, 0]});
        let result = api.call("POST /collections/c/points/query", &search).await;
        assert_eq!(list_ids(&result["points"]), expected_ids, "{search}");
        searches.push(search);
        results.push(result);
    }
    assert_eq!(
        api.call(
            "POST /collections/c/points/query/batch",
            json!({"searches": searches})
        )
        .await,
        json!(results)
    );

    let search = json!({"query": [7, 2], "limit": 1, "with_payload": {"exclude": ["meta"]}, "with_vector": true});
    let point = &api.call("POST /collections/c/points/query", search).await["points"][0];
    assert_eq!(
        *point,
        json!({"id": 7, "version": point["version"].as_u64().unwrap(), "score": 2.0, "payload": {"number": 7}, "vector": [7.0, 0.0]})
    );
}

#[tokio::test]
async fn id_that_equals_a_route_name_is_retrieved() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let ids = [
        "count", "delete", "payload", "query", "scroll", "search", "vectors",
    ];
    let points = ids.map(|id| json!({"id": id, "vector": [1, 0]}));
    api.call("PUT /collections/c/points", json!({"points": points}))
        .await;
    for id in ids {
        let point = api
            .call(&format!("GET /collections/c/points/{id}"), "")
            .await;
        assert_eq!(point["id"], id);
    }
}

#[tokio::test]
async fn batch_has_one_deadline() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    api.call(
        "PUT /collections/c/points",
        json!({"points": build_points(0..20_000)}),
    )
    .await;
    // No index has a string of this length, so the batch parses payloads 400 million times.
    let build_condition =
        |index| json!({"key": format!("key{index}"), "match": {"value": "x".repeat(257)}});
    let search = json!({"query": [1, 0], "filter": {"should": Vec::from_iter((0..20).map(build_condition))}});
    let body = json!({"searches": vec![search; 1_000]});
    let reply = api
        .send("POST /collections/c/points/query/batch?timeout=1", body)
        .await;
    reply.assert_error(408, &["timeout"]);
}
