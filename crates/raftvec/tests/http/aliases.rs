//! Requests through an alias that is switched, or deleted with its collection.

use std::time::Duration;

use raftvec_harness::wait_until;
use serde_json::{Value, json};

use crate::api::*;

async fn create_collection(api: &Api, name: &str) {
    let configuration = json!({"vectors": {"size": 2, "distance": "Dot"}});
    api.call(&format!("PUT /collections/{name}"), configuration)
        .await;
}

async fn switch_alias(api: &Api, collection: &str) {
    let action = json!({"create_alias": {"alias_name": "live", "collection_name": collection}});
    call_node(
        api,
        0,
        "POST /collections/aliases",
        json!({"actions": [action]}),
    )
    .await;
}

async fn call_node(api: &Api, node_index: usize, route: &str, body: Value) -> Value {
    send_request(api.build_request(node_index, route, body))
        .await
        .get_result()
}

async fn count_points(api: &Api, node_index: usize, name: &str) -> Value {
    let route = format!("POST /collections/{name}/points/count");
    call_node(api, node_index, &route, json!({})).await["count"].clone()
}

#[tokio::test]
async fn batch_uses_one_collection_although_its_router_had_not_cached_the_alias() {
    let api = Api::start().await;
    for name in ["blue", "green"] {
        create_collection(&api, name).await;
    }
    switch_alias(&api, "blue").await;
    let operations = (0..1_000).map(|id| json!({"upsert": {"points": build_points(id..id + 1)}}));
    let body = json!({"operations": Value::from_iter(operations)});
    let batch = call_node(&api, 1, "POST /collections/live/points/batch", body);
    let switch = async {
        let check_start = || async {
            anyhow::ensure!(count_points(&api, 0, "blue").await != 0);
            Ok(())
        };
        wait_until(Duration::from_mins(2), check_start)
            .await
            .unwrap();
        switch_alias(&api, "green").await;
    };
    tokio::join!(batch, switch);
    assert_eq!(count_points(&api, 0, "blue").await, 1_000);
    assert_eq!(count_points(&api, 1, "live").await, 0);
}

#[tokio::test]
async fn lookup_by_another_name_of_the_collection_excludes_the_example() {
    let api = Api::start().await;
    for name in ["blue", "green"] {
        create_collection(&api, name).await;
        let body = json!({"points": build_points(1..3)});
        api.call(&format!("PUT /collections/{name}/points"), body)
            .await;
    }
    switch_alias(&api, "blue").await;
    for (name, lookup_name, expected_ids) in [
        ("live", "blue", json!([1])),
        ("blue", "live", json!([1])),
        ("live", "live", json!([1])),
        ("live", "green", json!([2, 1])),
    ] {
        let body = json!({"query": 2, "lookup_from": {"collection": lookup_name}});
        let result = api
            .call(&format!("POST /collections/{name}/points/query"), body)
            .await;
        assert_eq!(
            list_ids(&result["points"]),
            expected_ids,
            "{name}, {lookup_name}"
        );
    }
}

#[tokio::test]
async fn keyed_retry_after_a_switch_does_not_apply_to_the_new_collection() {
    let api = Api::start().await;
    for name in ["blue", "green"] {
        let configuration = json!({"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 2});
        api.call(&format!("PUT /collections/{name}"), configuration)
            .await;
    }
    let send_upsert = |node_index, key| {
        let body = json!({"points": build_points(0..10)});
        let request = api.build_request(node_index, "PUT /collections/live/points", body);
        send_request(request.header("idempotency-key", key))
    };
    switch_alias(&api, "blue").await;
    send_upsert(1, "first").await.get_result();
    switch_alias(&api, "green").await;
    for node_index in [1, 2] {
        (send_upsert(node_index, "first").await).assert_error(409, &["former collection", "blue"]);
    }
    api.call("DELETE /collections/blue", "").await;
    (send_upsert(1, "first").await).assert_error(409, &["deleted collection", "blue"]);
    assert_eq!(count_points(&api, 0, "green").await, 0);
    send_upsert(1, "second").await.get_result();
    assert_eq!(count_points(&api, 0, "green").await, 10);
}

#[tokio::test]
async fn keyed_retry_of_an_interrupted_batch_does_not_continue_in_the_new_collection() {
    let api = Api::start().await;
    for name in ["blue", "green"] {
        create_collection(&api, name).await;
    }
    let body = json!({"points": build_points(5..6)});
    api.call("PUT /collections/green/points", body).await;
    // The edit fails in `blue`, which lacks its item, so the last operation has no result there.
    let send_batch = || {
        let body = json!({"operations": [
            {"delete": {"points": [1]}},
            {"set_payload": {"points": [5], "payload": {"a": 1}}},
            {"upsert": {"points": build_points(2..3)}},
        ]});
        let request = api.build_request(1, "POST /collections/live/points/batch", body);
        send_request(request.header("idempotency-key", "1"))
    };
    switch_alias(&api, "blue").await;
    send_batch().await.assert_error(504, &["operations[1]"]);
    switch_alias(&api, "green").await;
    (send_batch().await).assert_error(409, &["operations[0]", "former collection"]);
    assert_eq!(count_points(&api, 0, "green").await, 1);
}

#[tokio::test]
async fn refill_under_an_earlier_key_is_refused_after_an_alias_has_become_a_collection() {
    let api = Api::start().await;
    create_collection(&api, "blue").await;
    switch_alias(&api, "blue").await;
    let send_upsert = || {
        let body = json!({"points": build_points(0..10)});
        let request = api.build_request(1, "PUT /collections/live/points", body);
        send_request(request.header("idempotency-key", "1"))
    };
    send_upsert().await.get_result();
    let actions = json!({"actions": [{"delete_alias": {"alias_name": "live"}}]});
    api.call("POST /collections/aliases", actions).await;
    create_collection(&api, "live").await;
    (send_upsert().await).assert_error(409, &["former collection", "blue"]);
}

#[tokio::test]
async fn write_reaches_a_new_collection_that_has_the_name_of_an_alias_whose_removal_is_running() {
    let api = Api::start().await;
    create_collection(&api, "blue").await;
    switch_alias(&api, "blue").await;
    assert_eq!(count_points(&api, 2, "live").await, 0);
    let actions = json!({"actions": [{"delete_alias": {"alias_name": "live"}}]});
    let write_to_successor = async {
        let check_removal = || async {
            let result = call_node(&api, 0, "GET /aliases", json!({})).await;
            anyhow::ensure!(result["aliases"] == json!([]));
            Ok(())
        };
        wait_until(Duration::from_mins(2), check_removal)
            .await
            .unwrap();
        let configuration = json!({"vectors": {"size": 2, "distance": "Dot"}});
        call_node(&api, 0, "PUT /collections/live", configuration).await;
        let body = json!({"points": build_points(0..1)});
        call_node(&api, 2, "PUT /collections/live/points", body).await;
    };
    tokio::join!(
        call_node(&api, 1, "POST /collections/aliases", actions),
        write_to_successor
    );
    assert_eq!(count_points(&api, 0, "blue").await, 0);
    assert_eq!(count_points(&api, 0, "live").await, 1);
}

#[tokio::test]
async fn version_from_the_former_collection_does_not_match_an_item_of_the_new_one() {
    let api = Api::start().await;
    let mut versions = Vec::new();
    for name in ["blue", "green"] {
        create_collection(&api, name).await;
        let mut collection_versions = std::collections::BTreeSet::new();
        for _ in 0..20 {
            let route = format!("PUT /collections/{name}/points");
            api.call(&route, json!({"points": build_points(0..1)}))
                .await;
            let route = format!("POST /collections/{name}/points/query");
            let result = api.call(&route, json!({"query": [1, 0]})).await;
            collection_versions.insert(result["points"][0]["version"].as_u64().unwrap());
        }
        versions.push(collection_versions);
    }
    assert!(versions[0].is_disjoint(&versions[1]), "{versions:?}");
}

#[tokio::test]
async fn keyed_retry_is_refused_after_the_name_of_its_deleted_collection_has_become_an_alias() {
    let api = Api::start().await;
    for name in ["live", "green"] {
        create_collection(&api, name).await;
    }
    let send_upsert = || {
        let body = json!({"points": build_points(0..1)});
        let request = api.build_request(1, "PUT /collections/live/points", body);
        send_request(request.header("idempotency-key", "1"))
    };
    send_upsert().await.get_result();
    api.call("DELETE /collections/live", "").await;
    switch_alias(&api, "green").await;
    send_upsert()
        .await
        .assert_error(409, &["deleted collection"]);
}
