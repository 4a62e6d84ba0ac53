//! Requests whose router has an outdated layout or topology, or that span several shards.

use raftvec_api::SessionToken;
use raftvec_api::sharding::get_home_shard;
use serde_json::{Value, json};

use crate::api::*;

const UPSERT: &str = "PUT /collections/c/points";
const COUNT: &str = "POST /collections/c/points/count";
const ADD_SHARDS: &str = "POST /raftvec/collections/c/add-shards";
const ADD_V2: &str = "PUT /raftvec/collections/c/generations/v2";
const ACTIVATE_V2: &str = "POST /raftvec/collections/c/generations/v2/activate";
const DEACTIVATE_V2: &str = "POST /raftvec/collections/c/generations/v2/deactivate";
const DROP_V2: &str = "DELETE /raftvec/collections/c/generations/v2";
const SET_POLICY: &str = "PUT /raftvec/collections/c/tenant-policy";
const SESSION: &str = "x-raftvec-session";

fn build_parameters() -> Value {
    json!({"size": 2, "distance": "Dot"})
}

async fn start_with_tenants(shard_count: u32) -> Api {
    let vectors = json!({"v1": build_parameters()});
    let configuration =
        json!({"vectors": vectors, "shard_number": shard_count, "sharding_method": "custom"});
    Api::start_with_collection(configuration).await
}

fn build_upsert() -> Value {
    json!({"shard_key": "acme", "points": [{"id": 1, "vector": {"v1": [1, 0]}}]})
}

async fn call_with_key(api: &Api, node_index: usize, route: &str, body: &Value) -> Value {
    let request = api.build_request(node_index, route, body);
    send_request(request.header("idempotency-key", "key"))
        .await
        .get_result()
}

#[tokio::test]
async fn keyed_retry_applies_once_across_a_declaration_and_a_move() {
    let api = start_with_tenants(2).await;
    let route = "POST /collections/c/points/delete";
    let (tenant, deletion) = (
        json!({"shard_key": "acme"}),
        json!({"shard_key": "acme", "filter": {}}),
    );
    call_with_key(&api, 0, route, &deletion).await;
    let declaration = json!({"expected_item_count": 6_000_000});
    api.call("PUT /raftvec/collections/c/tenants/acme", declaration)
        .await;
    api.call(UPSERT, build_upsert()).await;
    api.move_tenant("acme", &[1 - get_home_shard("acme", 2)])
        .await;
    for node_index in 0..3 {
        // The count gives the node's router the new layout.
        send_request(api.build_request(node_index, COUNT, &tenant))
            .await
            .get_result();
        call_with_key(&api, node_index, route, &deletion).await;
        assert_eq!(api.call(COUNT, &tenant).await["count"], 1);
    }
}

#[tokio::test]
async fn keyed_change_for_all_tenants_does_not_apply_again_on_an_added_shard() {
    let api = start_with_tenants(1).await;
    api.call(ADD_V2, build_parameters()).await;
    api.call("PUT /collections/c/shards", json!({"shard_key": "acme"}))
        .await;
    call_with_key(&api, 0, DEACTIVATE_V2, &json!({})).await;
    api.call(ACTIVATE_V2, json!({})).await;
    api.call(ADD_SHARDS, json!({"shard_count": 2})).await;
    api.move_tenant("acme", &[1]).await;
    for node_index in 0..3 {
        call_with_key(&api, node_index, DEACTIVATE_V2, &json!({})).await;
        api.send(UPSERT, build_upsert())
            .await
            .assert_error(400, &["v2"]);
    }
    api.call(DEACTIVATE_V2, json!({})).await;
    api.call(UPSERT, build_upsert()).await;
}

#[tokio::test]
async fn router_with_an_old_shard_count_checks_preconditions_on_added_shards() {
    use raftvec_api::generation_change::Kind;
    let api = start_with_tenants(1).await;
    api.call(UPSERT, build_upsert()).await;
    api.call(ADD_V2, build_parameters()).await;
    api.call(
        "POST /raftvec/collections/c/generations/v1/deactivate",
        json!({}),
    )
    .await;
    let idle_clients = [(); 2].map(|()| api.cluster.connect().unwrap());
    for client in &idle_clients {
        client.refresh_topology().await.unwrap();
    }
    api.call(ADD_SHARDS, json!({"shard_count": 2})).await;
    api.move_tenant("acme", &[1]).await;
    let changes = [Kind::Activate("v2".into()), Kind::Drop("v1".into())];
    for (client, change) in idle_clients.iter().zip(changes) {
        let error = client
            .open_session("c")
            .change_generation(change)
            .await
            .unwrap_err();
        assert!(
            error.is_refusal() && error.message.contains("generation"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn batch_with_one_invalid_vector_is_stored_on_no_shard() {
    let mut configuration = build_configuration("Dot");
    configuration["vectors"]["datatype"] = "float16".into();
    let api = Api::start_with_collection(configuration).await;
    api.call(
        "POST /raftvec/collections/c/rename-generation",
        json!({"name": "v1"}),
    )
    .await;
    for (vector, expected_fragment) in [
        (json!([70_000, 0]), "float16"),
        (json!({"": [1, 0], "v1": [1, 0]}), "alias"),
    ] {
        let mut points = build_points(0..40);
        points[17]["vector"] = vector;
        let reply = api.send(UPSERT, json!({"points": points})).await;
        reply.assert_error(400, &["id 17", expected_fragment]);
        assert_eq!(api.call(COUNT, json!({})).await["count"], 0);
    }
}

#[tokio::test]
async fn node_without_the_catalog_does_not_say_whether_a_collection_exists() {
    let mut api = Api::start_with_collection(build_configuration("Dot")).await;
    for node in &mut api.cluster.nodes[1..] {
        node.kill().unwrap();
    }
    let routes = [
        "GET /collections",
        "GET /collections/other",
        "GET /collections/other/exists",
        "GET /collections/c/exists?timeout=1",
        "PUT /collections/c",
    ];
    let requests =
        routes.map(|route| send_request(api.build_request(0, route, build_configuration("Dot"))));
    for reply in futures::future::join_all(requests).await {
        reply.assert_error(503, &[]);
    }
}

#[tokio::test]
async fn token_of_a_collection_deletion_has_no_position() {
    let api = start_with_tenants(1).await;
    let upsert = api.send(UPSERT, build_upsert()).await;
    let old_token = upsert.get_header(SESSION);
    let request = api.build_request(0, "DELETE /collections/c", "");
    let deletion = send_request(request.header(SESSION, old_token)).await;
    let tokens = format!("{},{old_token}", deletion.get_header(SESSION));
    let request = api.build_request(0, COUNT, json!({"shard_key": "acme"}));
    let count = send_request(request.header(SESSION, tokens)).await;
    count.assert_error(404, &[]);
    for reply in [deletion, count] {
        let token: SessionToken = reply.get_header(SESSION).parse().unwrap();
        assert!(token.positions.is_empty(), "{token:?}");
    }
}

#[tokio::test]
async fn drop_finishes_after_an_addition_that_reached_only_shard_zero() {
    use raftvec_api::{GenerationChange, GenerationSpec, Metric, generation_change, write_request};
    let api = start_with_tenants(2).await;
    api.call(UPSERT, build_upsert()).await;
    let client = api.cluster.connect().unwrap();
    let uuid = &client.refresh_topology().await.unwrap().collections[0].uuid;
    let kind = Some(generation_change::Kind::Add(GenerationSpec {
        name: "v2".into(),
        dimension: 2,
        metric: Metric::Dot.into(),
        ..GenerationSpec::default()
    }));
    let addition = write_request::Operation::ChangeGeneration(GenerationChange {
        kind,
        ..Default::default()
    });
    let caller = raftvec_client::ShardCaller::new(&client, "c", uuid, "")
        .await
        .unwrap();
    caller
        .write(0, &addition, std::time::Duration::from_mins(1))
        .await
        .unwrap();
    for node_index in 0..2 {
        call_with_key(&api, node_index, DROP_V2, &json!({})).await;
    }
    // A move needs equal schemas, which include the dropped names.
    api.move_tenant("acme", &[0, 1]).await;
}

#[tokio::test]
async fn activation_of_a_deleted_tenant_refuses_a_drop_on_every_shard() {
    let api = start_with_tenants(2).await;
    let mut names = (0..100).map(|index| format!("t{index}"));
    let tenant = json!({"shard_key": names.find(|name| get_home_shard(name, 2) == 1)});
    api.call(SET_POLICY, json!({"explicit": true})).await;
    api.call(ADD_V2, build_parameters()).await;
    for route in [
        "PUT /collections/c/shards",
        ACTIVATE_V2,
        "POST /collections/c/shards/delete",
    ] {
        api.call(route, &tenant).await;
    }
    api.send(DROP_V2, "")
        .await
        .assert_error(409, &["deleted tenant", "for all tenants"]);
    api.call(DEACTIVATE_V2, json!({})).await;
    api.call(DROP_V2, "").await;
}

#[tokio::test]
async fn shard_zero_refuses_the_second_of_two_drops_that_rely_on_each_other() {
    use raftvec_api::{ErrorCode, GenerationChange, generation_change, write_request};
    let parameters = json!({"size": 2, "distance": "Dot"});
    let vectors = json!({"v1": parameters, "v2": parameters, "v3": parameters});
    let api = Api::start_with_collection(json!({"vectors": vectors})).await;
    for name in ["v1", "v2"] {
        let route = format!("POST /raftvec/collections/c/generations/{name}/deactivate");
        api.call(&route, json!({})).await;
    }
    let client = api.cluster.connect().unwrap();
    let uuid = &client.refresh_topology().await.unwrap().collections[0].uuid;
    let caller = raftvec_client::ShardCaller::new(&client, "c", uuid, "")
        .await
        .unwrap();
    for (name, required_name, expected_code) in [
        ("v1", "v2", None),
        ("v2", "v1", Some(ErrorCode::FailedPrecondition)),
        ("v2", "v3", None),
        ("v1", "v2", None),
    ] {
        let operation = write_request::Operation::ChangeGeneration(GenerationChange {
            kind: Some(generation_change::Kind::Drop(name.into())),
            required_generations: vec![required_name.into()],
        });
        let result = caller
            .write(0, &operation, std::time::Duration::from_mins(1))
            .await;
        assert_eq!(result.err().map(|error| error.code()), expected_code);
    }
}

#[tokio::test]
async fn keyed_retry_of_a_refused_edit_stays_refused_on_every_shard() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let edit = json!({"points": Vec::from_iter(0..30), "payload": {"number": -1}});
    let count = json!({"filter": {"must": [{"key": "number", "match": {"value": -1}}]}});
    for (node_index, first_id) in [1, 0, 0].into_iter().enumerate() {
        api.call(UPSERT, json!({"points": build_points(first_id..30)}))
            .await;
        let request = api.build_request(node_index, "POST /collections/c/points/payload", &edit);
        let reply = send_request(request.header("idempotency-key", "key")).await;
        reply.assert_error(404, &["id 0"]);
        assert_eq!(api.call(COUNT, &count).await["count"], 0);
    }
}
