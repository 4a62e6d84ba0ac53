//! Collections and shard keys.

use serde_json::json;

use crate::api::*;

#[tokio::test]
async fn collection_is_created_described_and_deleted() {
    let api = Api::start().await;
    assert_eq!(api.send("GET /", "").await.body["title"], "raftvec");
    api.send("GET /collections/c", "")
        .await
        .assert_error(404, &["\"c\""]);
    let configuration = json!({"vectors": {"size": 2, "distance": "Dot", "on_disk": true}, "sparse_vectors": {}, "hnsw_config": {"m": 16}});
    api.call("PUT /collections/c", &configuration).await;
    api.send("PUT /collections/c", &configuration)
        .await
        .assert_error(409, &["already exists"]);
    assert_eq!(
        api.call("GET /collections", "").await,
        json!({"collections": [{"name": "c"}]})
    );
    api.call(
        "PUT /collections/c/index",
        json!({"field_name": "number", "field_schema": "integer"}),
    )
    .await;
    api.call(
        "PUT /collections/c/points",
        json!({"points": build_points(0..5)}),
    )
    .await;

    let info = api.call("GET /collections/c", "").await;
    assert_eq!(info["points_count"], 5);
    assert_eq!(
        info["config"]["params"]["vectors"],
        json!({"size": 2, "distance": "Dot", "on_disk": true})
    );
    assert_eq!(info["config"]["params"]["replication_factor"], 3);

    assert_eq!(api.call("DELETE /collections/c", "").await, true);
    assert_eq!(api.call("DELETE /collections/c", "").await, false);
    assert_eq!(
        api.call("GET /collections/c/exists", "").await,
        json!({"exists": false})
    );
    for _ in 0..3 {
        api.send("POST /collections/c/points/count", "")
            .await
            .assert_error(404, &["\"c\""]);
    }
    api.call("PUT /collections/c", &configuration).await;
    assert_eq!(
        api.call("POST /collections/c/points/count", "").await["count"],
        0
    );
}

#[tokio::test]
async fn shard_keys_are_tenants() {
    let mut configuration = build_configuration("Euclid");
    configuration["sharding_method"] = "custom".into();
    let api = Api::start_with_collection(configuration).await;
    api.call(
        "PUT /collections/c/shards",
        json!({"shard_key": "acme", "shards_number": 2}),
    )
    .await;
    api.call(
        "PUT /collections/c/points",
        json!({"shard_key": "acme", "points": build_points(0..10)}),
    )
    .await;
    api.call(
        "PUT /collections/c/points",
        json!({"shard_key": 7, "points": build_points(5..8)}),
    )
    .await;
    assert_eq!(
        api.call(
            "POST /collections/c/points/count",
            json!({"shard_key": ["acme"]})
        )
        .await["count"],
        10
    );
    assert_eq!(api.call("GET /collections/c", "").await["points_count"], 13);

    api.send("POST /collections/c/points/delete", json!({"points": [5]}))
        .await
        .assert_error(400, &["shard key", "missing"]);
    api.send(
        "POST /collections/c/points/count",
        json!({"shard_key": ["acme", 7]}),
    )
    .await
    .assert_error(400, &["shard_key"]);
    api.call(
        "POST /collections/c/shards/delete",
        json!({"shard_key": "acme"}),
    )
    .await;
    assert_eq!(
        api.call("GET /collections/c/shards", "").await,
        json!({"shard_keys": [{"key": "7"}]})
    );
    let result = api
        .call(
            "POST /collections/c/points/query",
            json!({"shard_key": 7, "query": [0, 0]}),
        )
        .await;
    assert_eq!(list_ids(&result["points"]), json!([5, 6, 7]));
}

#[tokio::test]
async fn request_for_one_tenant_cannot_delete_the_collection() {
    let configuration =
        json!({"vectors": {"size": 2, "distance": "Dot"}, "sharding_method": "custom"});
    let api = Api::start_with_collection(configuration).await;
    let request = api.build_request(0, "DELETE /collections/c", "");
    let reply = send_request(request.header("x-raftvec-tenant", "acme")).await;
    reply.assert_error(400, &["x-raftvec-tenant", "acme"]);
    assert_eq!(
        api.call("GET /collections/c/exists", "").await["exists"],
        true
    );
}

#[tokio::test]
async fn unnamed_alias_is_not_listed_again_after_a_rollback() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let list_vector_names = async || {
        let info = api.call("GET /collections/c", "").await;
        let vectors = info["config"]["params"]["vectors"].as_object().unwrap();
        Vec::from_iter(vectors.keys().cloned())
    };
    api.call(
        "POST /raftvec/collections/c/rename-generation",
        json!({"name": "v1"}),
    )
    .await;
    assert_eq!(list_vector_names().await, ["", "v1"]);
    let parameters = json!({"size": 2, "distance": "Dot"});
    api.call("PUT /raftvec/collections/c/generations/v2", parameters)
        .await;
    api.call("DELETE /raftvec/collections/c/generations/v2", "")
        .await;
    assert_eq!(list_vector_names().await, ["v1"]);
}

#[tokio::test]
async fn memory_overrides_on_disk_or_is_refused() {
    let build_configuration = |memory, on_disk| json!({"vectors": {"size": 2, "distance": "Dot", "memory": memory, "on_disk": on_disk}});
    let api = Api::start().await;
    for (memory, is_on_disk) in [("cold", true), ("cached", false)] {
        let path = format!("/collections/{memory}");
        api.call(
            &format!("PUT {path}"),
            build_configuration(memory, !is_on_disk),
        )
        .await;
        let collection = api.call(&format!("GET {path}"), "").await;
        let on_disk = &collection["config"]["params"]["vectors"]["on_disk"];
        assert_eq!(on_disk == true, is_on_disk, "{memory}");
    }
    let reply = api
        .send("PUT /collections/c", build_configuration("pinned", false))
        .await;
    reply.assert_error(400, &["memory", "pinned"]);
}
