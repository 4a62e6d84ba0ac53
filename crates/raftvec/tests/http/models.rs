//! A generation refuses the requests that name another model than its own.

use raftvec_api::{ErrorCode, Item, Query, Vector};
use raftvec_client::{Client, GrpcConfig};
use serde_json::{Value, json};

use crate::api::*;

const BOTH_MODELS: &str = r#"{"v1": "minilm", "v2": "intfloat/e5"}"#;
const QUERY: &str = "POST /collections/c/points/query";
const UPSERT: &str = "PUT /collections/c/points";

async fn send_with_model(api: &Api, route: &str, model: &str, mut body: Value) -> Reply {
    body["shard_key"] = "acme".into();
    send_request(
        api.build_request(0, route, body)
            .header("x-raftvec-model", model),
    )
    .await
}

/// `v1` is the renamed, unnamed generation.
async fn start_with_two_models() -> Api {
    let vectors = json!({"size": 2, "distance": "Dot", "model": "minilm"});
    let configuration = json!({"vectors": vectors, "shard_number": 2, "sharding_method": "custom"});
    let api = Api::start_with_collection(configuration).await;
    api.call(
        "POST /raftvec/collections/c/rename-generation",
        json!({"name": "v1"}),
    )
    .await;
    let request = api.build_request(
        0,
        "PUT /raftvec/collections/c/generations/v2",
        json!({"size": 2, "distance": "Dot"}),
    );
    send_request(request.header("x-raftvec-model", BOTH_MODELS))
        .await
        .get_result();
    let points = (0..20).map(|id| json!({"id": id, "vector": {"v1": [id, 0], "v2": [0, id]}}));
    let body = json!({"points": Value::from_iter(points)});
    send_with_model(&api, UPSERT, BOTH_MODELS, body)
        .await
        .get_result();
    api
}

async fn assert_queries_check_the_model(api: &Api) {
    for (generation, model, other_model) in [
        ("", "minilm", "intfloat/e5"),
        ("v1", "minilm", "intfloat/e5"),
        ("v2", "intfloat/e5", "minilm"),
    ] {
        for query in [json!([1, 1]), json!(0)] {
            let body = json!({"query": query, "using": generation});
            send_with_model(api, QUERY, model, body.clone())
                .await
                .get_result();
            let reply = send_with_model(api, QUERY, other_model, body).await;
            reply.assert_error(400, &[model, other_model]);
        }
    }
}

#[tokio::test]
async fn write_that_names_another_model_changes_nothing() {
    let api = start_with_two_models().await;
    api.move_tenant("acme", &[0, 1]).await;
    let list_points = || {
        let body = json!({"shard_key": "acme", "limit": 100, "with_vector": true});
        api.call("POST /collections/c/points/scroll", body)
    };
    let expected = list_points().await;
    let points = json!([{"id": 0, "vector": [5, 5]}]);
    let backfilled =
        json!([{"id": 0, "version": expected["points"][0]["version"], "vector": [5, 5]}]);
    for (route, body) in [
        (UPSERT, json!({"points": points})),
        (
            UPSERT,
            json!({"points": points, "update_mode": "update_only"}),
        ),
        (
            "PUT /collections/c/points/vectors",
            json!({"points": points}),
        ),
        (
            "POST /raftvec/collections/c/backfill",
            json!({"points": backfilled}),
        ),
    ] {
        let reply = send_with_model(&api, route, "intfloat/e5", body.clone()).await;
        reply.assert_error(400, &["minilm", "intfloat/e5"]);
        let reply = send_with_model(&api, route, BOTH_MODELS, body).await;
        reply.assert_error(400, &["does not list generation \"\""]);
    }

    // Only the last item of a batch for both shards has the wrong model.
    let address = api.cluster.nodes[0].grpc_address.to_string();
    let client = Client::new([address], GrpcConfig::default()).unwrap();
    let session = client.open_session("c").with_tenant("acme");
    let create_vector = |model| Vector::new("v1", &[5.0, 5.0]).with_model(model);
    let items = (0..20).map(|id| Item {
        id: Some(id.into()),
        vectors: vec![create_vector(if id < 19 { "minilm" } else { "other" })],
        ..Item::default()
    });
    let error = session.upsert(items.collect()).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::InvalidArgument, "{error}");
    let query = Query {
        vector: Some(create_vector("other")),
        k: 1,
        ..Query::default()
    };
    let error = session.query(query).await.unwrap_err();
    assert!(error.message.contains("minilm"), "{error}");
    assert_eq!(list_points().await, expected);
}

#[tokio::test]
async fn models_survive_a_rename_and_a_split_to_added_shards() {
    let api = start_with_two_models().await;
    assert_queries_check_the_model(&api).await;
    api.call(
        "POST /raftvec/collections/c/add-shards",
        json!({"shard_count": 4}),
    )
    .await;
    api.move_tenant("acme", &[2, 3]).await;
    assert_queries_check_the_model(&api).await;

    let coverage = api.call("GET /raftvec/collections/c/generations", "").await;
    assert_eq!(coverage["generations"]["v2"]["model"], "intfloat/e5");
    let mut parameters = json!({"size": 2, "distance": "Dot", "model": "other"});
    let reply = api
        .send("PUT /raftvec/collections/c/generations/v2", &parameters)
        .await;
    reply.assert_error(409, &["intfloat/e5"]);

    parameters["model"] = Value::Null;
    api.call("PUT /raftvec/collections/c/generations/v3", parameters)
        .await;
    let body = json!({"query": [1, 1], "using": "v3"});
    let reply = send_with_model(&api, QUERY, "minilm", body).await;
    reply.assert_error(400, &["no recorded model"]);
}

#[tokio::test]
async fn lookup_from_a_generation_of_another_model_is_refused() {
    let api = start_with_two_models().await;
    let send_query = |generation: &str| {
        let lookup = json!({"collection": "c", "vector": generation, "shard_key": "acme"});
        let body = json!({"query": 1, "using": "v1", "lookup_from": lookup, "shard_key": "acme"});
        api.send(QUERY, body)
    };
    send_query("").await.get_result();
    (send_query("v2").await).assert_error(400, &["lookup_from", "minilm", "intfloat/e5"]);
}
