//! The routes under `/raftvec/`.

use serde_json::{Value, json};

use crate::api::*;

#[tokio::test]
async fn only_complete_generation_is_dropped_only_with_accept_data_loss() {
    let api = Api::start_with_collection(build_configuration("Euclid")).await;
    api.call(
        "PUT /collections/c/points",
        json!({"points": build_points(0..10)}),
    )
    .await;
    api.call(
        "POST /raftvec/collections/c/rename-generation",
        json!({"name": "v1"}),
    )
    .await;
    api.call(
        "PUT /raftvec/collections/c/generations/v2",
        json!({"size": 1, "distance": "Dot"}),
    )
    .await;
    api.call("POST /raftvec/collections/c/generations/v1/deactivate", "")
        .await;
    let route = "DELETE /collections/c/vectors/v1";
    api.send(route, "")
        .await
        .assert_error(409, &["\"v1\"", "accept_data_loss"]);
    api.call(route, json!({"accept_data_loss": true})).await;
    let coverage = api.call("GET /raftvec/collections/c/generations", "").await;
    assert_eq!(coverage["generations"].get("v1"), None);
}

#[tokio::test]
async fn declared_tenant_is_migrated_to_a_new_generation() {
    let mut configuration = build_configuration("Euclid");
    configuration["sharding_method"] = "custom".into();
    let api = Api::start_with_collection(configuration).await;
    let layout = api
        .call(
            "PUT /raftvec/collections/c/tenants/acme",
            json!({"expected_item_count": 6_000_000}),
        )
        .await;
    assert_eq!(layout["shard_indexes"].as_array().unwrap().len(), 2);
    api.call(
        "PUT /collections/c/points",
        json!({"shard_key": "acme", "points": build_points(0..10)}),
    )
    .await;

    let parameters = json!({"size": 1, "distance": "Dot"});
    api.send("PUT /raftvec/collections/c/generations/v2", &parameters)
        .await
        .assert_error(409, &["renamed"]);
    api.call(
        "POST /raftvec/collections/c/rename-generation",
        json!({"name": "v1"}),
    )
    .await;
    api.call("PUT /raftvec/collections/c/generations/v2", &parameters)
        .await;
    api.call(
        "PUT /collections/c/vectors/v2",
        json!({"dense": parameters}),
    )
    .await;
    let query = json!({"shard_key": "acme", "using": "v2", "query": [1], "limit": 2});
    let reply = api.send("POST /collections/c/points/query", &query).await;
    assert_eq!(
        (reply.status, &reply.body["status"]["missing_count"]),
        (409, &json!(10))
    );
    assert_eq!(reply.body["status"]["code"], "GENERATION_INCOMPLETE");

    let missing = api
        .call(
            "POST /raftvec/collections/c/generations/v2/missing",
            json!({"shard_key": "acme"}),
        )
        .await;
    let embed_point = |point: &Value| json!({"id": point["id"], "version": point["version"], "vector": {"v2": [point["payload"]["number"]]}});
    let points: Value = missing["points"]
        .as_array()
        .unwrap()
        .iter()
        .map(embed_point)
        .collect();
    let result = api
        .call(
            "POST /raftvec/collections/c/backfill",
            json!({"shard_key": "acme", "points": points}),
        )
        .await;
    assert_eq!(result["affected_count"], 10);

    api.call(
        "POST /raftvec/collections/c/generations/v2/activate",
        json!({"shard_key": "acme"}),
    )
    .await;
    let tenants = api.call("GET /raftvec/collections/c/tenants", "").await;
    assert_eq!(tenants["tenants"][0]["generations"]["v2"]["active"], true);
    assert_eq!(
        api.call("GET /raftvec/collections/c/generations", "").await["generations"]["v2"]["active"],
        false
    );
    api.call("POST /raftvec/collections/c/generations/v2/activate", "")
        .await;
    api.send("DELETE /collections/c/vectors/v1", "")
        .await
        .assert_error(409, &["\"v1\"", "active"]);
    api.call("POST /raftvec/collections/c/generations/v1/deactivate", "")
        .await;
    api.call("DELETE /raftvec/collections/c/generations/v1", "")
        .await;

    assert_eq!(
        api.call("GET /collections/c", "").await["config"]["params"]["vectors"],
        json!({"v2": parameters})
    );
    assert_eq!(
        list_ids(&api.call("POST /collections/c/points/query", &query).await["points"]),
        json!([9, 8])
    );
    assert_eq!(
        api.call("DELETE /raftvec/collections/c/tenants/acme", "")
            .await["affected_count"],
        10
    );
}

#[tokio::test]
async fn cluster_is_administered_through_any_node() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let status = api.call("GET /raftvec/cluster", "").await;
    assert_eq!(status["nodes"].as_array().unwrap().len(), 3);
    let expected =
        json!({"cluster_id": status["cluster_id"], "node_count": 3, "already_initialized": true});
    assert_eq!(api.call("POST /raftvec/cluster/init", "").await, expected);

    api.send("POST /raftvec/cluster/nodes/n9/drain", "")
        .await
        .assert_error(404, &["n9"]);
    let result = api
        .call(
            "POST /raftvec/cluster/nodes/n1/drain",
            json!({"cancel": true}),
        )
        .await;
    assert!(result["remaining_replica_count"].as_u64().unwrap() >= 3);
    api.send("DELETE /raftvec/cluster/nodes/n1", "")
        .await
        .assert_error(409, &["n1"]);
    api.send(
        "POST /raftvec/cluster/force-rejoin",
        json!({"collection": "c"}),
    )
    .await
    .assert_error(409, &["acknowledged"]);
    let result = api
        .call(
            "POST /raftvec/cluster/force-rejoin",
            json!({"collection": "c", "accept_data_loss": true}),
        )
        .await;
    assert_eq!(result["replica_count"], 0);
}
