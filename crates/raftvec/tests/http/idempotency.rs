//! `Idempotency-Key` on collection and cluster routes, and across a collection's re-creation.

use std::time::Duration;

use anyhow::ensure;
use raftvec_api::SaveSnapshotsRequest;
use raftvec_api::admin_client::AdminClient;
use raftvec_harness::wait_until;
use serde_json::{Value, json};

use crate::api::*;

const CREATE: &str = "PUT /collections/c";
const DELETE: &str = "DELETE /collections/c";
const UPSERT: &str = "PUT /collections/c/points";
const COUNT: &str = "POST /collections/c/points/count";
const TIMEOUT: Duration = Duration::from_mins(2);

async fn send_keyed(api: &Api, node_index: usize, route: &str, body: &Value) -> Reply {
    let request = api.build_request(node_index, route, body);
    send_request(request.header("Idempotency-Key", "key")).await
}

/// Repeats a keyed request through node 0 until its status is not that of a transient error.
async fn retry_keyed(api: &Api, route: &str, body: &Value) -> Reply {
    let send = || async {
        let reply = send_keyed(api, 0, route, body).await;
        ensure!(![429, 503, 504].contains(&reply.status), "{}", reply.body);
        Ok(reply)
    };
    wait_until(TIMEOUT, send).await.unwrap()
}

#[tokio::test]
async fn keyed_creation_and_deletion_apply_once() {
    let api = Api::start().await;
    let configuration = build_configuration("Dot");
    for node_index in 0..2 {
        let reply = send_keyed(&api, node_index, CREATE, &configuration).await;
        assert_eq!(reply.get_result(), true);
    }
    let reply = send_keyed(&api, 0, CREATE, &build_configuration("Euclid")).await;
    reply.assert_error(409, &["already exists"]);
    assert_eq!(
        send_keyed(&api, 0, DELETE, &json!({})).await.get_result(),
        true
    );
    assert_eq!(
        send_keyed(&api, 2, CREATE, &configuration)
            .await
            .get_result(),
        true
    );
    assert_eq!(
        api.call("GET /collections/c/exists", "").await["exists"],
        false
    );

    api.call(CREATE, &configuration).await;
    api.call(UPSERT, json!({"points": build_points(0..5)}))
        .await;
    assert_eq!(
        send_keyed(&api, 1, DELETE, &json!({})).await.get_result(),
        true
    );
    assert_eq!(api.call(COUNT, "").await["count"], 5);

    let route = "DELETE /collections/other";
    assert_eq!(
        send_keyed(&api, 0, route, &json!({})).await.get_result(),
        false
    );
    api.call("PUT /collections/other", &configuration).await;
    assert_eq!(
        send_keyed(&api, 1, route, &json!({})).await.get_result(),
        false
    );
    assert_eq!(
        api.call("GET /collections/other/exists", "").await["exists"],
        true
    );
}

#[tokio::test]
async fn keyed_cluster_changes_apply_once() {
    let configuration = json!({"vectors": {"size": 2, "distance": "Dot"}, "replication_factor": 1});
    let api = Api::start().await;
    let status = api.call("GET /raftvec/cluster", "").await;
    let node_name = status["nodes"][2]["node"]["name"].as_str().unwrap();
    let drain_route = format!("POST /raftvec/cluster/nodes/{node_name}/drain");
    let placement_route = "POST /raftvec/cluster/placement";
    for (route, field, value, pointer) in [
        (placement_route, "paused", true, "/is_balancing_paused"),
        (&drain_route, "cancel", false, "/nodes/2/draining"),
    ] {
        for (node_index, expected) in [(0, true), (1, false)] {
            send_keyed(&api, node_index, route, &json!({field: value}))
                .await
                .get_result();
            let request = api.build_request(node_index, "GET /raftvec/cluster", "");
            let status = send_request(request).await.get_result();
            assert_eq!(status.pointer(pointer), Some(&json!(expected)), "{route}");
            api.call(route, json!({field: !value})).await;
        }
    }

    let (route, body) = (
        "POST /raftvec/collections/c/add-shards",
        json!({"shard_count": 2}),
    );
    api.call(CREATE, &configuration).await;
    assert_eq!(send_keyed(&api, 0, route, &body).await.get_result(), body);
    api.call(route, json!({"shard_count": 3})).await;
    assert_eq!(send_keyed(&api, 1, route, &body).await.get_result(), body);
    api.call(DELETE, "").await;
    api.call(CREATE, &configuration).await;
    send_keyed(&api, 2, route, &body)
        .await
        .assert_error(409, &["deleted collection"]);
}

#[tokio::test]
async fn keyed_write_does_not_apply_again_to_a_recreated_collection() {
    let mut configuration = build_configuration("Dot");
    configuration["sharding_method"] = "custom".into();
    let api = Api::start_with_collection(configuration.clone()).await;
    let declaration = json!({"shard_key": "declared", "shards_number": 2});
    api.call("PUT /collections/c/shards", declaration).await;
    let build_body =
        |tenant, point_count| json!({"shard_key": tenant, "points": build_points(0..point_count)});
    let tenants = ["declared", "implicit"];
    for tenant in tenants {
        send_keyed(&api, 0, UPSERT, &build_body(tenant, 10))
            .await
            .get_result();
    }
    for shard_count in [2, 1] {
        api.call(DELETE, "").await;
        configuration["shard_number"] = shard_count.into();
        api.call(CREATE, &configuration).await;
        for tenant in tenants {
            let reply = send_keyed(&api, 1, UPSERT, &build_body(tenant, 10)).await;
            reply.assert_error(409, &["deleted collection"]);
            send_keyed(&api, 2, UPSERT, &build_body(tenant, shard_count))
                .await
                .get_result();
            assert_eq!(
                api.call(COUNT, json!({"shard_key": tenant})).await["count"],
                shard_count
            );
        }
    }
}

#[tokio::test]
async fn recreated_collection_refuses_keys_from_every_shard_of_a_declared_tenant() {
    let mut configuration = build_configuration("Dot");
    configuration["sharding_method"] = "custom".into();
    let api = Api::start_with_collection(configuration.clone()).await;
    let declaration = json!({"shard_key": "declared", "shards_number": 2});
    api.call("PUT /collections/c/shards", declaration).await;
    let upsert = json!({"shard_key": "declared", "points": build_points(0..20)});
    api.call(UPSERT, &upsert).await;
    // Each deletion has one item, so only that item's shard records its key.
    let route = "POST /collections/c/points/delete";
    let deletions = (0..20).map(|item_id| json!({"shard_key": "declared", "points": [item_id]}));
    for deletion in deletions.clone() {
        send_keyed(&api, 0, route, &deletion).await.get_result();
    }

    // The tenant is not declared again, so the retries are scoped to a different layout version.
    api.call(DELETE, "").await;
    api.call(CREATE, &configuration).await;
    api.call(UPSERT, &upsert).await;
    for deletion in deletions {
        let reply = send_keyed(&api, 1, route, &deletion).await;
        reply.assert_error(409, &["deleted collection"]);
    }
    let result = api.call(COUNT, json!({"shard_key": "declared"})).await;
    assert_eq!(result["count"], 20);
}

#[tokio::test]
async fn retry_applies_once_with_and_without_the_tenant_header() {
    let mut configuration = build_configuration("Dot");
    configuration["sharding_method"] = "custom".into();
    let api = Api::start_with_collection(configuration).await;
    let declaration = json!({"shard_key": "declared", "shards_number": 2});
    api.call("PUT /collections/c/shards", declaration).await;
    for (tenant, header_flags) in [("declared", [true, false]), ("implicit", [false, true])] {
        let body = json!({"shard_key": tenant, "points": build_points(0..10)});
        for (has_header, expected_count) in header_flags.into_iter().zip([10, 0]) {
            let mut request = api.build_request(0, UPSERT, &body);
            if has_header {
                request = request.header("x-raftvec-tenant", tenant);
            }
            send_request(request.header("Idempotency-Key", "key"))
                .await
                .get_result();
            let selection = json!({"shard_key": tenant});
            assert_eq!(api.call(COUNT, &selection).await["count"], expected_count);
            api.call(
                "POST /collections/c/points/delete",
                json!({"shard_key": tenant, "points": Vec::from_iter(0..10)}),
            )
            .await;
        }
    }
}

/// Starts a cluster whose collection has one replica of each shard, and returns the bodies of its
/// keyed upserts. The first half of them are in snapshots, and the others only in the logs.
async fn start_with_keyed_writes() -> (Api, Vec<Value>) {
    let mut configuration = build_configuration("Dot");
    configuration["replication_factor"] = 1.into();
    let api = Api::start_with_collection(configuration).await;
    let bodies = Vec::from_iter((0..40).map(|id| json!({"points": build_points(id..=id)})));
    for (index, body) in bodies.iter().enumerate() {
        if index == bodies.len() / 2 {
            for address in api.cluster.list_grpc_addresses() {
                let client = AdminClient::connect(format!("http://{address}")).await;
                client
                    .unwrap()
                    .save_snapshots(SaveSnapshotsRequest::default())
                    .await
                    .unwrap();
            }
        }
        retry_keyed(&api, UPSERT, body).await.get_result();
    }
    (api, bodies)
}

async fn assert_only_new_keys_apply(api: &Api, earlier_bodies: &[Value]) {
    for body in earlier_bodies {
        let reply = retry_keyed(api, UPSERT, body).await;
        reply.assert_error(409, &["deleted collection"]);
    }
    let body = json!({"points": build_points(0..10)});
    retry_keyed(api, UPSERT, &body).await.get_result();
}

#[tokio::test]
async fn node_that_was_down_during_a_deletion_keeps_the_write_ids() {
    let (mut api, bodies) = start_with_keyed_writes().await;
    api.cluster.nodes[2].kill().unwrap();
    // The deletion is not acknowledged while a shard's only voter may still serve it.
    let check_deletion = || async {
        let reply = send_keyed(&api, 0, "GET /collections/c/exists", &json!({})).await;
        let text = reply.body.to_string();
        ensure!(text.contains("is being deleted"), "{text}");
        Ok(())
    };
    let body = json!({});
    tokio::select! {
        reply = retry_keyed(&api, DELETE, &body) => drop(reply.get_result()),
        result = wait_until(TIMEOUT, check_deletion) => result.unwrap(),
    }
    api.cluster.nodes[2].start().unwrap();
    api.cluster.wait_until_ready().await.unwrap();
    retry_keyed(&api, CREATE, &build_configuration("Dot"))
        .await
        .get_result();
    assert_only_new_keys_apply(&api, &bodies).await;
}

#[tokio::test]
async fn keyed_writes_do_not_need_the_voters_of_a_deleted_collection() {
    let (mut api, bodies) = start_with_keyed_writes().await;
    retry_keyed(&api, DELETE, &json!({})).await.get_result();
    retry_keyed(&api, CREATE, &build_configuration("Dot"))
        .await
        .get_result();
    let check_copies = || async {
        let directory = api.cluster.nodes[0].data_directory.join("cluster");
        let names = std::fs::read_dir(directory)?
            .flatten()
            .map(|entry| entry.file_name());
        let group_ids = names.filter_map(|name| {
            name.to_str()?
                .strip_prefix("deleted-writes-")?
                .parse::<u64>()
                .ok()
        });
        ensure!(
            group_ids.count() == 3,
            "node 0 lacks the write ids of a shard"
        );
        Ok(())
    };
    wait_until(TIMEOUT, check_copies).await.unwrap();
    api.cluster.wait_until_ready().await.unwrap();
    api.cluster.nodes[2].kill().unwrap();
    assert_only_new_keys_apply(&api, &bodies).await;
}

#[tokio::test]
async fn refused_keyed_creation_stays_refused_after_the_name_is_free() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let send_creation = |node_index| {
        let request =
            api.build_request(node_index, "PUT /collections/c", build_configuration("Dot"));
        send_request(request.header("idempotency-key", "1"))
    };
    send_creation(0)
        .await
        .assert_error(409, &["already exists"]);
    api.call("DELETE /collections/c", "").await;
    send_creation(1)
        .await
        .assert_error(409, &["already exists"]);
    assert_eq!(
        api.call("GET /collections/c/exists", "").await["exists"],
        false
    );
}

#[tokio::test]
async fn refill_of_a_recreated_tenant_under_an_earlier_key_is_refused() {
    let vectors = json!({"size": 2, "distance": "Dot"});
    let api =
        Api::start_with_collection(json!({"vectors": vectors, "sharding_method": "custom"})).await;
    let send_upsert = |key| {
        let body = json!({"shard_key": "acme", "points": build_points(0..9)});
        let request = api.build_request(0, "PUT /collections/c/points", body);
        send_request(request.header("idempotency-key", key))
    };
    send_upsert("first").await.get_result();
    for route in [
        "POST /collections/c/shards/delete",
        "PUT /collections/c/shards",
    ] {
        api.call(route, json!({"shard_key": "acme"})).await;
    }
    send_upsert("first")
        .await
        .assert_error(409, &["deleted", "acme"]);
    for _ in 0..2 {
        assert_eq!(
            send_upsert("second").await.get_result()["affected_count"],
            9
        );
    }
}
