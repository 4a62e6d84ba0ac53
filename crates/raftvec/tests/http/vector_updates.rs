//! Vector updates and backfill while two generations exist.

use raftvec_api::sharding::get_item_shard;
use serde_json::{Value, json};

use crate::api::*;

const UPDATE: &str = "PUT /collections/c/points/vectors";
const R: &str = "/raftvec/collections/c";

async fn get_point(api: &Api, id: u64) -> Value {
    api.call(&format!("GET /collections/c/points/{id}"), "")
        .await
}

fn build_update(ids: impl Iterator<Item = u64>, vectors: &Value) -> Value {
    json!({"points": Value::from_iter(ids.map(|id| json!({"id": id, "vector": vectors})))})
}

#[tokio::test]
async fn replacing_a_vector_leaves_no_generation_stale() {
    let parameters = json!({"size": 2, "distance": "Euclid"});
    let configuration = json!({"vectors": {"v1": parameters, "v2": parameters}, "shard_number": 3});
    let api = Api::start_with_collection(configuration).await;
    let old_vectors = json!({"v1": [1.0, 0.0], "v2": [1.0, 0.0]});
    api.call(
        "PUT /collections/c/points",
        build_update(0..10, &old_vectors),
    )
    .await;
    let edit = json!({"points": [9], "payload": {"text": "new"}});
    api.call("POST /collections/c/points/payload", edit).await;
    let edited = get_point(&api, 9).await;
    let new_v1 = json!({"v1": [0.0, 1.0]});
    let backfill_point = async |version: &Value, vectors: &Value| {
        let body = json!({"points": [{"id": 9, "version": version, "vector": vectors}]});
        api.call(&format!("POST {R}/backfill"), body).await["affected_count"].clone()
    };

    let reply = api.send(UPDATE, build_update(0..10, &new_v1)).await;
    reply.assert_error(400, &["active generation \"v2\""]);
    assert_eq!(backfill_point(&edited["version"], &new_v1).await, 0);
    assert_eq!(get_point(&api, 9).await, edited);

    api.call(&format!("POST {R}/generations/v2/deactivate"), "")
        .await;
    let request = api.build_request(0, UPDATE, build_update(9..10, &new_v1));
    let reply = send_request(request.header("x-raftvec-remove-omitted-vectors", "true")).await;
    reply.get_result();
    let replaced = get_point(&api, 9).await;
    assert_eq!(
        (&replaced["vector"], &replaced["payload"]),
        (&new_v1, &edited["payload"])
    );
    assert!(replaced["version"].as_u64() > edited["version"].as_u64());
    assert_eq!(
        backfill_point(&edited["version"], &json!({"v2": [1, 0]})).await,
        0
    );

    // The other shards would attach their missing vectors, but one shard refuses a replacement.
    let new_v2 = json!({"v2": [0.0, 2.0]});
    let reply = api
        .send(UPDATE, build_update([9].into_iter().chain(0..9), &new_v2))
        .await;
    reply.assert_error(400, &["active generation \"v1\""]);
    assert_eq!(get_point(&api, 9).await, replaced);

    for _ in 0..2 {
        assert_eq!(
            api.call(UPDATE, build_update(9..10, &new_v2)).await["affected_count"],
            1
        );
        assert_eq!(backfill_point(&replaced["version"], &new_v2).await, 1);
        let point = get_point(&api, 9).await;
        assert_eq!(point["vector"], json!({"v1": [0.0, 1.0], "v2": [0.0, 2.0]}));
        assert_eq!(point["version"], replaced["version"]);
    }
}

#[tokio::test]
async fn refused_replacement_applies_on_no_shard_although_another_vector_is_identical() {
    let parameters = json!({"size": 2, "distance": "Cosine"});
    let configuration = json!({"vectors": {"v1": parameters}, "shard_number": 2});
    let api = Api::start_with_collection(configuration).await;
    api.call(&format!("PUT {R}/generations/v2"), &parameters)
        .await;
    let find_id = |shard_index| {
        (0..20)
            .find(|&id: &u64| get_item_shard(&id.into(), &[0, 1]) == shard_index)
            .unwrap()
    };
    let ids = [0, 1].map(find_id);
    for body in [
        build_update(0..20, &json!({"v1": [1, 2]})),
        build_update(ids.into_iter(), &json!({"v1": [1, 2], "v2": [3, 4]})),
    ] {
        api.call("PUT /collections/c/points", body).await;
    }
    let update = build_update(0..20, &json!({"v2": [3, 4]}));
    for replaced_id in ids {
        let mut body = update.clone();
        body["points"][replaced_id as usize]["vector"]["v2"] = json!([4, 3]);
        let reply = api.send(UPDATE, body).await;
        reply.assert_error(400, &["active generation \"v1\""]);
        let status = api.call(&format!("GET {R}/generations"), "").await;
        assert_eq!(status["generations"]["v2"]["missing_count"], 18);
    }
    assert_eq!(api.call(UPDATE, update).await["affected_count"], 20);
}

#[tokio::test]
async fn backfill_with_embedded_fields_ignores_edits_of_other_fields() {
    let vectors = json!({"v1": {"size": 2, "distance": "Dot"}});
    let spec = json!({"vectors": vectors, "shard_number": 2});
    let api = Api::start_with_collection(spec).await;
    let payload = json!({"text": "é", "tags": [1, 2.5]});
    let points = (0..10).map(|id| json!({"id": id, "vector": {"v1": [1, 0]}, "payload": payload}));
    let points = json!({"points": Vec::from_iter(points)});
    api.call("PUT /collections/c/points", points).await;
    api.call(&format!("PUT {R}/generations/v2"), vectors["v1"].clone())
        .await;
    let list_missing = format!("POST {R}/generations/v2/missing");
    let missing = api.call(&list_missing, "").await;
    for edit in [
        json!({"filter": {}, "payload": {"view_count": 1}}),
        json!({"points": [4], "payload": {"text": "new"}}),
    ] {
        api.call("POST /collections/c/points/payload", edit).await;
    }

    let points = missing["points"].as_array().unwrap().iter().map(|point| {
        json!({"id": point["id"], "version": point["version"], "vector": {"v2": [0, 1]}, "embedded_fields": payload})
    });
    let body = json!({"points": Vec::from_iter(points)});
    let result = api.call(&format!("POST {R}/backfill"), body).await;
    assert_eq!(result["affected_count"], 9);
    let missing = api.call(&list_missing, "").await;
    assert_eq!(missing["points"][0]["id"], 4);
}
