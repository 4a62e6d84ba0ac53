//! A write whose wider reading would destroy data is refused, and changes nothing.

use serde_json::{Value, json};

use crate::api::*;

const C: &str = "/collections/c";
const R: &str = "/raftvec/collections/c";

fn build_parameters() -> Value {
    json!({"size": 2, "distance": "Dot"})
}

async fn get_point(api: &Api) -> Value {
    api.call(&format!("GET {C}/points/1"), "").await
}

async fn upsert_point(api: &Api, vector: Value, payload: &Value) {
    let body = json!({"points": [{"id": 1, "vector": vector, "payload": payload}]});
    api.call(&format!("PUT {C}/points"), body).await;
}

#[tokio::test]
async fn field_that_a_route_would_ignore_is_refused() {
    let configuration = json!({"vectors": {"v1": build_parameters()}, "sharding_method": "custom"});
    let api = Api::start_with_collection(configuration).await;
    let points = json!([{"id": 1, "vector": {"v1": [1, 0]}, "payload": {"a": 1}}]);
    let upsert = json!({"shard_key": "globex", "points": points});
    api.call(&format!("PUT {C}/points"), &upsert).await;
    let index = json!({"field_name": "a", "field_schema": "integer"});
    api.call(&format!("PUT {C}/index"), index).await;

    let (acme, all) = (
        r#"{"shard_key": "acme"}"#,
        r#"{"shard_key": "globex", "filter": {}}"#,
    );
    let set_empty_key = r#"{"shard_key": "globex", "points": [1], "payload": {"a": 2}, "key": ""}"#;
    for (route, body, expected_text) in [
        (format!("DELETE {C}"), acme, "shard_key"),
        (format!("DELETE {C}?shard_key=acme"), "", "shard_key"),
        (format!("DELETE {C}/index/a"), acme, "shard_key"),
        (
            format!("DELETE {R}/tenants/globex"),
            r#"{"points": [2]}"#,
            "points",
        ),
        (
            format!("POST {R}/generations/v1/deactivate?shard_key=acme"),
            "",
            "shard_key",
        ),
        (
            format!("GET {R}/generations?shard_key=acme"),
            "",
            "shard_key",
        ),
        (
            format!("POST {C}/points/delete?dry_run=true"),
            all,
            "dry_run",
        ),
        (
            format!("POST {C}/points/delete"),
            r#"[null, {}, "globex"]"#,
            "list",
        ),
        (
            format!("POST {C}/points/payload"),
            set_empty_key,
            "key is empty",
        ),
        (
            "DELETE /raftvec/cluster/nodes/n1".into(),
            r#"{"cancel": true}"#,
            "cancel",
        ),
    ] {
        api.send(&route, body)
            .await
            .assert_error(400, &[expected_text]);
    }
    let request = api.build_request(
        0,
        &format!("PUT {R}/tenant-policy"),
        r#"{"explicit": true}"#,
    );
    let reply = send_request(request.header("x-raftvec-tenant", "acme")).await;
    reply.assert_error(400, &["for all tenants"]);

    let stored = api.call(&format!("POST {C}/points/scroll"), all).await;
    assert_eq!(stored["points"][0]["payload"], json!({"a": 1}));
    let route = format!("PUT {C}/points?wait=true&ordering=strong&timeout=60");
    api.call(&route, upsert).await;
    assert_eq!(
        api.call(&format!("DELETE {C}"), r#"{"shard_key": null}"#)
            .await,
        true
    );
}

#[tokio::test]
async fn update_of_one_vector_removes_another_only_on_request() {
    let api = Api::start_with_collection(json!({"vectors": {"text": build_parameters()}})).await;
    let dense = json!({"dense": build_parameters()});
    api.call(&format!("PUT {C}/vectors/image"), dense).await;
    upsert_point(&api, json!({"text": [1, 0], "image": [1, 0]}), &json!({})).await;
    let stored = get_point(&api).await;

    let route = format!("PUT {C}/points/vectors");
    let update = json!({"points": [{"id": 1, "vector": {"text": [0, 1]}}]});
    let header = "x-raftvec-remove-omitted-vectors";
    let reply = api.send(&route, &update).await;
    reply.assert_error(400, &["id 1", "\"image\"", header]);
    let request = api.build_request(0, &route, &update).header(header, "yes");
    send_request(request).await.assert_error(400, &[header]);
    assert_eq!(get_point(&api).await, stored);

    let request = api.build_request(0, &route, &update).header(header, "true");
    send_request(request).await.get_result();
    assert_eq!(get_point(&api).await["vector"], json!({"text": [0.0, 1.0]}));
}

#[tokio::test]
async fn update_that_would_remove_one_items_vector_applies_on_no_shard() {
    let configuration = json!({"vectors": {"text": build_parameters()}, "shard_number": 3});
    let api = Api::start_with_collection(configuration).await;
    let dense = json!({"dense": build_parameters()});
    api.call(&format!("PUT {C}/vectors/image"), dense).await;
    let build_body = |text: [u32; 2]| {
        let points = (0..30).map(|id| json!({"id": id, "vector": {"text": text}}));
        json!({"points": Value::from_iter(points)})
    };
    let scroll = json!({"limit": 30, "with_vector": true});
    for id in 0..6 {
        let mut upsert = build_body([1, 0]);
        upsert["points"][id]["vector"]["image"] = json!([1, 0]);
        api.call(&format!("PUT {C}/points"), upsert).await;
        let stored = api.call(&format!("POST {C}/points/scroll"), &scroll).await;
        let reply = api
            .send(&format!("PUT {C}/points/vectors"), build_body([0, 1]))
            .await;
        reply.assert_error(400, &["\"image\""]);
        assert_eq!(
            api.call(&format!("POST {C}/points/scroll"), &scroll).await,
            stored
        );
    }
}

#[tokio::test]
async fn backfill_replaces_a_vector_only_on_request() {
    let api = Api::start_with_collection(json!({"vectors": build_parameters()})).await;
    upsert_point(&api, json!([1, 0]), &json!({})).await;
    api.call(
        &format!("POST {R}/rename-generation"),
        json!({"name": "v1"}),
    )
    .await;
    api.call(&format!("PUT {R}/generations/v2"), build_parameters())
        .await;
    let stored = get_point(&api).await;

    let route = format!("POST {R}/backfill");
    let build_body = |vector, replace| json!({"points": [{"id": 1, "version": stored["version"], "vector": vector}], "replace": replace});
    for vector in [json!([0, 1]), json!({"v1": [0, 1]})] {
        let reply = api.send(&route, build_body(vector, false)).await;
        reply.assert_error(400, &["id 1", "\"v1\"", "replace"]);
    }
    assert_eq!(get_point(&api).await, stored);
    api.call(&route, build_body(json!({"v1": [0, 1]}), true))
        .await;
    assert_eq!(get_point(&api).await["vector"], json!({"v1": [0.0, 1.0]}));
}

#[tokio::test]
async fn mistyped_embedded_field_attaches_no_vector_to_an_edited_item() {
    let api = Api::start_with_collection(json!({"vectors": {"v1": build_parameters()}})).await;
    api.call(&format!("PUT {R}/generations/v2"), build_parameters())
        .await;
    upsert_point(
        &api,
        json!({"v1": [1, 0]}),
        &json!({"title": "a", "text": "old"}),
    )
    .await;
    let version = &get_point(&api).await["version"];
    upsert_point(
        &api,
        json!({"v1": [2, 0]}),
        &json!({"title": "a", "text": "new"}),
    )
    .await;

    for (embedded_fields, optional_fields, expected_count) in [
        (json!({"title": "a", "Text": null}), json!(null), 0),
        (
            json!({"title": "a", "summary": null}),
            json!(["summary"]),
            1,
        ),
    ] {
        let body = json!({"points": [{
            "id": 1, "version": version, "vector": {"v2": [1, 0]},
            "embedded_fields": embedded_fields, "optional_fields": optional_fields,
        }]});
        let result = api.call(&format!("POST {R}/backfill"), body).await;
        assert_eq!(result["affected_count"], expected_count);
    }
}

#[tokio::test]
async fn delete_by_filter_keeps_the_items_that_qdrant_keeps() {
    let api = Api::start_with_collection(json!({"vectors": build_parameters()})).await;
    let is_old =
        json!({"must_not": [{"key": "created", "range": {"gte": "2024-01-01T00:00:00Z"}}]});
    let build_nested = |filter| json!({"must": [{"nested": {"key": "grants", "filter": filter}}]});
    let grants = json!({"grants": [{"group": "agents"}]});
    let is_not_kept = json!({"must_not": [{"key": "$.status", "match": {"value": "keep"}}]});
    for (payload, filter, expected_status) in [
        (
            json!({"created": "2024-06-15 9:05:00"}),
            is_old.clone(),
            200,
        ),
        (json!({"created": "2024-6-15"}), is_old, 200),
        (grants.clone(), build_nested(json!({"should": []})), 400),
        (grants, build_nested(json!({"must": [{"should": []}]})), 400),
        (json!({"status": "keep"}), is_not_kept, 400),
        (
            json!({"a": {"b": 1}}),
            json!({"must": [{"is_empty": {"key": "a.*"}}]}),
            400,
        ),
        (
            json!({"$ref": 1}),
            json!({"must": [{"is_empty": {"key": "$ref"}}]}),
            200,
        ),
    ] {
        upsert_point(&api, json!([1, 0]), &payload).await;
        let reply = api
            .send(
                &format!("POST {C}/points/delete"),
                json!({"filter": filter}),
            )
            .await;
        assert_eq!(reply.status, expected_status, "{filter}: {}", reply.body);
        assert_eq!(get_point(&api).await["payload"], payload, "{filter}");
    }
}
