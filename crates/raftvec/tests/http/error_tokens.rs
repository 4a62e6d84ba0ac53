//! An error that reveals state advances the session token.

use raftvec_api::SessionToken;
use serde_json::{Value, json};

use crate::api::*;

fn parse_token(reply: &Reply) -> SessionToken {
    reply.get_header("x-raftvec-session").parse().unwrap()
}

#[tokio::test]
async fn error_has_a_token_that_covers_the_write_that_caused_it() {
    let vectors = json!({"v1": {"size": 2, "distance": "Dot"}});
    let api = Api::start_with_collection(json!({"vectors": vectors, "shard_number": 3})).await;
    let points = Value::from_iter((0..30).map(|id| json!({"id": id, "vector": {"v1": [id, 1]}})));
    api.call("PUT /collections/c/points", json!({"points": points}))
        .await;
    api.call(
        "PUT /raftvec/collections/c/generations/v2",
        json!({"size": 2, "distance": "Dot"}),
    )
    .await;
    let delete = api
        .send("POST /collections/c/points/delete", json!({"points": [7]}))
        .await;
    let (shard_index, delete_index) = parse_token(&delete).positions.pop_first().unwrap();

    let by_id = json!({"query": 7, "using": "v1"});
    let vector_update = json!({"points": [{"id": 7, "vector": {"v1": [1, 1]}}]});
    let spanning_edit = json!({"points": Vec::from_iter(0..30), "payload": {"a": 1}});
    for (route, body, expected_status) in [
        ("GET /collections/c/points/7", json!({}), 404),
        ("POST /collections/c/points/query", by_id.clone(), 404),
        (
            "POST /collections/c/points/query/batch",
            json!({"searches": [by_id]}),
            404,
        ),
        ("PUT /collections/c/points/vectors", vector_update, 404),
        ("POST /collections/c/points/payload", spanning_edit, 404),
        // These two report the number of items that lack a vector.
        (
            "POST /collections/c/points/query",
            json!({"query": [1, 1], "using": "v2"}),
            409,
        ),
        (
            "POST /raftvec/collections/c/generations/v2/activate",
            json!({}),
            409,
        ),
    ] {
        let reply = api.send(route, body).await;
        reply.assert_error(expected_status, &[]);
        assert!(
            parse_token(&reply).positions[&shard_index] >= delete_index,
            "{route}"
        );
    }
}

#[tokio::test]
async fn response_that_reveals_a_collection_deletion_has_a_token_without_positions() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let count = api.send("POST /collections/c/points/count", "").await;
    let old_token = count.get_header("x-raftvec-session");
    api.call("DELETE /collections/c", "").await;
    for (route, body, expected_status) in [
        ("GET /collections/c/points/1", json!({}), 404),
        ("GET /collections/c", json!({}), 404),
        ("GET /collections/c/exists", json!({}), 200),
        ("GET /collections", json!({}), 200),
        (
            "POST /raftvec/collections/c/add-shards",
            json!({"shard_count": 4}),
            404,
        ),
        ("PUT /collections/c", build_configuration("Dot"), 200),
        ("PUT /collections/c", build_configuration("Dot"), 409),
    ] {
        let request = api.build_request(0, route, body);
        let reply = send_request(request.header("x-raftvec-session", old_token)).await;
        assert_eq!(reply.status, expected_status, "{route}: {}", reply.body);
        assert!(parse_token(&reply).positions.is_empty(), "{route}");
    }
}
