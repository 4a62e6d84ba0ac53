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
