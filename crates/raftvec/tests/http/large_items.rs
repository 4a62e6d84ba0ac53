//! Reads of a small part of large items.

use serde_json::{Value, json};

use crate::api::*;

#[tokio::test]
async fn selection_of_keys_is_not_limited_by_the_size_of_whole_payloads() {
    let api = Api::start_with_collection(
        json!({"vectors": {"size": 2, "distance": "Euclid"}, "replication_factor": 1}),
    )
    .await;
    let body = "x".repeat(1_000_000);
    for first_id in (0..70).step_by(10) {
        let create_point =
            |id| json!({"id": id, "vector": [id, 0], "payload": {"title": id, "body": body}});
        let points = Value::from_iter((first_id..first_id + 10).map(create_point));
        api.call("PUT /collections/c/points", json!({"points": points}))
            .await;
    }
    let expected = Vec::from_iter((0..70).map(|id| json!({"title": id})));
    for selector in [json!(["title"]), json!({"exclude": ["body"]})] {
        for (route, mut request) in [
            ("/query", json!({"query": [0, 0], "limit": 1000})),
            ("/scroll", json!({"limit": 1000})),
            ("", json!({"ids": Vec::from_iter(0..70)})),
        ] {
            request["with_payload"] = selector.clone();
            let result = api
                .call(&format!("POST /collections/c/points{route}"), request)
                .await;
            let points = result.get("points").unwrap_or(&result).as_array().unwrap();
            assert!(
                points.iter().map(|point| &point["payload"]).eq(&expected),
                "{route}"
            );
        }
    }
}

#[tokio::test]
async fn scroll_page_is_full_or_refused() {
    let api = Api::start_with_collection(json!({"vectors": {"size": 2, "distance": "Dot"}})).await;
    let payload = json!({"body": "x".repeat(1_000_000)});
    for id in 0..70 {
        let body = json!({"points": [{"id": id, "vector": [0, 0], "payload": payload}]});
        api.call("PUT /collections/c/points", body).await;
    }
    let route = "POST /collections/c/points/scroll";
    let page = api.call(route, json!({"limit": 20})).await;
    assert_eq!(list_ids(&page["points"]), json!(Vec::from_iter(0..20)));
    assert_eq!(page["next_page_offset"], 20);
    (api.send(route, json!({"limit": 70})).await)
        .assert_error(400, &["limit=70", "request fewer results"]);
}

#[tokio::test]
async fn large_scroll_page_shows_all_of_a_batch_or_none() {
    let api = Api::start_with_collection(json!({"vectors": {"size": 2, "distance": "Dot"}})).await;
    let upsert_payload = async |ids: &[u64], payload: serde_json::Value| {
        let points = ids
            .iter()
            .map(|id| json!({"id": id, "vector": [0, 0], "payload": payload}));
        api.call(
            "PUT /collections/c/points",
            json!({"points": Vec::from_iter(points)}),
        )
        .await;
    };
    upsert_payload(
        &Vec::from_iter(0..20),
        json!({"body": "x".repeat(1_000_000)}),
    )
    .await;
    let write_revisions = async {
        for revision in 0_u64.. {
            upsert_payload(&[0, 19], json!({"revision": revision})).await;
        }
    };
    let read_pages = async {
        for _ in 0..10 {
            let page = api
                .call("POST /collections/c/points/scroll", json!({"limit": 20}))
                .await;
            let [first, last] = [0, 19].map(|index| &page["points"][index]["payload"]["revision"]);
            assert_eq!(first, last);
        }
    };
    tokio::select! { () = write_revisions => {}, () = read_pages => {} }
}

#[tokio::test]
async fn grouped_query_is_not_limited_by_the_size_of_unselected_fields() {
    let api = Api::start_with_collection(
        json!({"vectors": {"size": 2, "distance": "Euclid"}, "replication_factor": 1}),
    )
    .await;
    let text = "x".repeat(1_000_000);
    for id in 0..70 {
        let payload = json!({"metadata": {"document": id, "text": text}});
        let body = json!({"points": [{"id": id, "vector": [id, 0], "payload": payload}]});
        api.call("PUT /collections/c/points", body).await;
    }
    let document = json!({"metadata": {"document": 0}});
    for (selector, expected_payload) in [
        (json!(false), &Value::Null),
        (json!(["metadata.document"]), &document),
        (json!({"exclude": ["metadata.text"]}), &document),
        (
            json!({"exclude": ["metadata.text", "metadata.document"]}),
            &json!({"metadata": {}}),
        ),
        (json!({"exclude": ["metadata"]}), &json!({})),
    ] {
        let body = json!({"query": [0, 0], "group_by": "metadata.document", "limit": 70, "group_size": 1, "with_payload": selector, "params": {"exact": true}});
        let result = api
            .call("POST /collections/c/points/query/groups", body)
            .await;
        assert_eq!(list_ids(&result["groups"]), Value::from_iter(0..70));
        assert_eq!(&result["groups"][0]["hits"][0]["payload"], expected_payload);
    }
}

#[tokio::test]
async fn edit_that_makes_one_payload_too_large_applies_on_no_shard() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let upsert_points = async |text_bytes| {
        let mut points = build_points(0..20);
        points[7]["payload"] = json!({"text": "x".repeat(text_bytes)});
        api.call("PUT /collections/c/points", json!({"points": points}))
            .await;
    };
    let count_edited = async || {
        let body = json!({"filter": {"must_not": [{"is_empty": {"key": "note"}}]}});
        api.call("POST /collections/c/points/count", body).await["count"].clone()
    };
    let route = "POST /collections/c/points/payload";
    for mut edit in [
        json!({"points": Vec::from_iter(0..20)}),
        json!({"filter": {}}),
    ] {
        edit["payload"] = json!({"note": "x".repeat(200)});
        // The retry stays refused, although its edit would fit.
        for text_bytes in [raftvec_api::limits::MAX_PAYLOAD_BYTES - 100, 0] {
            upsert_points(text_bytes).await;
            let request = api.build_request(0, route, &edit);
            let reply = send_request(request.header("idempotency-key", "key")).await;
            reply.assert_error(400, &["id 7"]);
            assert_eq!(count_edited().await, 0);
        }
        assert_eq!(api.call(route, &edit).await["affected_count"], 20);
        assert_eq!(count_edited().await, 20);
    }
}
