//! Unknown and explicit tenants, and retries across a declaration.

use std::time::Duration;

use raftvec_harness::wait_until;
use serde_json::{Value, json};

use crate::api::*;

const C: &str = "/collections/c";
const R: &str = "/raftvec/collections/c";

async fn start_with_tenants() -> Api {
    let mut configuration = build_configuration("Euclid");
    configuration["sharding_method"] = "custom".into();
    Api::start_with_collection(configuration).await
}

async fn upsert_points(api: &Api, tenant: &str) -> Reply {
    let body = json!({"shard_key": tenant, "points": build_points(0..10)});
    api.send(&format!("PUT {C}/points"), body).await
}

async fn count_points(api: &Api, tenant: &str) -> Reply {
    api.send(
        &format!("POST {C}/points/count"),
        json!({"shard_key": tenant}),
    )
    .await
}

#[tokio::test]
async fn retry_applies_once_across_a_declaration() {
    let api = start_with_tenants().await;
    let deletions = [
        json!({"shard_key": "large", "points": [1, 2, 3, 4]}),
        json!({"shard_key": "large", "filter": {}}),
    ];
    let send_deletions = async |node_index| {
        for body in &deletions {
            let request = api.build_request(node_index, &format!("POST {C}/points/delete"), body);
            let reply = send_request(request.header("idempotency-key", "once")).await;
            assert_eq!(reply.get_result()["affected_count"], 0);
        }
    };
    send_deletions(0).await;
    let declaration = json!({"expected_item_count": 6_000_000});
    api.call(&format!("PUT {R}/tenants/large"), declaration)
        .await;
    upsert_points(&api, "large").await.get_result();
    // Two of the routers have learned the layout, and the third has not.
    for node_index in 0..3 {
        send_deletions(node_index).await;
    }
    assert_eq!(count_points(&api, "large").await.get_result()["count"], 10);
}

#[tokio::test]
async fn changes_to_an_unknown_tenant_are_404() {
    let api = start_with_tenants().await;
    upsert_points(&api, "a").await.get_result();
    api.call(
        &format!("POST {R}/rename-generation"),
        json!({"name": "v1"}),
    )
    .await;
    let change_tenant = async |tenant: &str| {
        let scope = json!({"shard_key": tenant});
        [
            api.send(&format!("POST {R}/generations/v1/deactivate"), &scope)
                .await,
            api.send(&format!("POST {R}/generations/v1/activate"), &scope)
                .await,
            api.send(&format!("DELETE {R}/tenants/{tenant}"), "").await,
            api.send(&format!("POST {C}/shards/delete"), &scope).await,
        ]
    };
    for reply in change_tenant("A").await {
        reply.assert_error(404, &["tenant \"A\" does not exist"]);
    }
    assert_eq!(count_points(&api, "a").await.get_result()["count"], 10);

    api.call(&format!("PUT {C}/shards"), json!({"shard_key": "created"}))
        .await;
    api.call(
        &format!("PUT {C}/shards"),
        json!({"shard_key": "declared", "shards_number": 3}),
    )
    .await;
    for tenant in ["a", "created", "declared"] {
        for reply in change_tenant(tenant).await {
            reply.get_result();
        }
    }
}

#[tokio::test]
async fn explicit_tenants_exist_only_between_creation_and_deletion() {
    let api = start_with_tenants().await;
    upsert_points(&api, "earlier").await.get_result();
    api.call(&format!("PUT {R}/tenant-policy"), json!({"explicit": true}))
        .await;
    let list_keys = async || -> Value {
        let result = api.call(&format!("GET {C}/shards"), "").await;
        let keys = result["shard_keys"].as_array().unwrap().iter();
        keys.map(|entry| entry["key"].clone()).collect()
    };
    for (tenant, shard_count) in [("small", 1), ("large", 2)] {
        let scope = json!({"shard_key": tenant});
        let assert_refused = async |reason| {
            let query = json!({"shard_key": tenant, "query": [0, 0]});
            for reply in [
                upsert_points(&api, tenant).await,
                count_points(&api, tenant).await,
                api.send(&format!("POST {C}/points/query"), query).await,
                api.send(&format!("POST {C}/points/scroll"), &scope).await,
                api.send(&format!("POST {C}/shards/delete"), &scope).await,
            ] {
                reply.assert_error(404, &[tenant, reason]);
            }
            assert_eq!(list_keys().await, json!(["earlier"]));
        };
        assert_refused("does not exist").await;
        for _ in 0..2 {
            let creation = json!({"shard_key": tenant, "shards_number": shard_count});
            api.call(&format!("PUT {C}/shards"), creation).await;
            assert_eq!(list_keys().await, json!(["earlier", tenant]));
            assert_eq!(count_points(&api, tenant).await.get_result()["count"], 0);
            upsert_points(&api, tenant).await.get_result();
            api.call(&format!("POST {C}/shards/delete"), &scope).await;
            assert_refused("has been deleted").await;
        }
    }
    api.call(
        &format!("PUT {R}/tenant-policy"),
        json!({"explicit": false}),
    )
    .await;
    upsert_points(&api, "large").await.get_result();
    api.call(&format!("PUT {R}/tenant-policy"), json!({"explicit": true}))
        .await;
    assert_eq!(count_points(&api, "large").await.get_result()["count"], 10);
}

#[tokio::test]
async fn deleted_explicit_tenant_is_created_with_more_shards() {
    let api = start_with_tenants().await;
    api.call(&format!("PUT {R}/tenant-policy"), json!({"explicit": true}))
        .await;
    let scope = json!({"shard_key": "a"});
    api.call(&format!("PUT {C}/shards"), &scope).await;
    upsert_points(&api, "a").await.get_result();
    api.call(&format!("POST {C}/shards/delete"), &scope).await;
    let creation = json!({"shard_key": "a", "shards_number": 2});
    api.call(&format!("PUT {C}/shards"), &creation).await;
    assert_eq!(count_points(&api, "a").await.get_result()["count"], 0);
    upsert_points(&api, "a").await.get_result();
    let check_move = || async {
        let layouts = api.call(&format!("GET {R}/layouts"), "").await;
        let layout = &layouts["tenants"][0];
        anyhow::ensure!(layout["move"]["state"] == "finished", "{layout}");
        assert_eq!(layout["shard_indexes"].as_array().unwrap().len(), 2);
        Ok(())
    };
    wait_until(Duration::from_mins(2), check_move)
        .await
        .unwrap();
    api.call(&format!("PUT {C}/shards"), &creation).await;
    assert_eq!(count_points(&api, "a").await.get_result()["count"], 10);
}

#[tokio::test]
async fn deleted_explicit_tenant_is_resized_from_any_shards() {
    let api = start_with_tenants().await;
    api.call(&format!("PUT {R}/tenant-policy"), json!({"explicit": true}))
        .await;
    let create_tenant = async |tenant: &str, shard_count: usize| {
        let creation = json!({"shard_key": tenant, "shards_number": shard_count});
        api.call(&format!("PUT {C}/shards"), creation).await;
    };
    // Each tenant's shards, as offsets from its home shard, and its new number of shards.
    let cases: [(_, &[u32], _); 4] = [
        ("a", &[0, 1, 2], 1),
        ("b", &[1, 2], 1),
        ("c", &[1], 2),
        ("d", &[1, 2], 3),
    ];
    for (index, (tenant, offsets, shard_count)) in cases.into_iter().enumerate() {
        let home_shard = raftvec_api::sharding::get_home_shard(tenant, 3);
        create_tenant(tenant, 1).await;
        upsert_points(&api, tenant).await.get_result();
        let shard_indexes = Vec::from_iter(offsets.iter().map(|offset| (home_shard + offset) % 3));
        api.move_tenant(tenant, &shard_indexes).await;
        let get_layout =
            async || api.call(&format!("GET {R}/layouts"), "").await["tenants"][index].clone();
        create_tenant(tenant, 1).await;
        assert_eq!(get_layout().await["shard_indexes"], json!(shard_indexes));
        assert_eq!(get_layout().await["move"]["state"], "finished");

        api.call(
            &format!("POST {C}/shards/delete"),
            json!({"shard_key": tenant}),
        )
        .await;
        create_tenant(tenant, shard_count).await;
        let check_move = || async {
            let layout = get_layout().await;
            anyhow::ensure!(layout["move"]["state"] == "finished", "{layout}");
            Ok(layout)
        };
        let layout = wait_until(Duration::from_mins(2), check_move)
            .await
            .unwrap();
        assert_eq!(
            layout["shard_indexes"].as_array().unwrap().len(),
            shard_count
        );
        assert_eq!(count_points(&api, tenant).await.get_result()["count"], 0);
        upsert_points(&api, tenant).await.get_result();
    }
}

/// Returns the shards of the only tenant once it has no running move.
async fn wait_for_final_shards(api: &Api) -> Vec<Value> {
    let read_shards = || async {
        let layouts = api.call(&format!("GET {R}/layouts"), "").await;
        let layout = &layouts["tenants"][0];
        anyhow::ensure!(layout["move"]["state"] == "finished", "{layout}");
        Ok(layout["shard_indexes"].as_array().unwrap().clone())
    };
    wait_until(Duration::from_mins(2), read_shards)
        .await
        .unwrap()
}

#[tokio::test]
async fn keyed_retry_of_a_creation_does_not_move_the_deleted_tenant() {
    let api = start_with_tenants().await;
    api.call(&format!("PUT {R}/tenant-policy"), json!({"explicit": true}))
        .await;
    let send_creation = async |node_index| {
        let body = json!({"shard_key": "a", "shards_number": 1});
        let request = api.build_request(node_index, &format!("PUT {C}/shards"), body);
        send_request(request.header("Idempotency-Key", "key"))
            .await
            .get_result()
    };
    send_creation(0).await;
    api.move_tenant("a", &[0, 1, 2]).await;
    api.call(
        &format!("POST {C}/shards/delete"),
        json!({"shard_key": "a"}),
    )
    .await;
    send_creation(1).await;
    count_points(&api, "a")
        .await
        .assert_error(404, &["has been deleted"]);
    api.call(&format!("PUT {C}/shards"), json!({"shard_key": "a"}))
        .await;
    assert_eq!(wait_for_final_shards(&api).await, [0, 1, 2]);
}

#[tokio::test]
async fn creation_during_a_resize_gets_its_own_size() {
    for shard_counts in [[3, 1, 3], [1, 3, 1], [2, 3, 2]] {
        let api = start_with_tenants().await;
        api.call(&format!("PUT {R}/tenant-policy"), json!({"explicit": true}))
            .await;
        for (index, shard_count) in shard_counts.into_iter().enumerate() {
            if index > 0 {
                api.call(
                    &format!("POST {C}/shards/delete"),
                    json!({"shard_key": "a"}),
                )
                .await;
            }
            let creation = json!({"shard_key": "a", "shards_number": shard_count});
            api.call(&format!("PUT {C}/shards"), creation).await;
        }
        assert_eq!(wait_for_final_shards(&api).await.len(), shard_counts[2]);
    }
}

#[tokio::test]
async fn declaration_of_a_deleted_tenant_replaces_its_size() {
    check_declaration_of_deleted_tenant(true).await;
}

#[tokio::test]
async fn first_declaration_of_a_deleted_tenant_can_be_repeated_after_a_move() {
    check_declaration_of_deleted_tenant(false).await;
}

async fn check_declaration_of_deleted_tenant(is_declared: bool) {
    let api = start_with_tenants().await;
    api.call(&format!("PUT {R}/tenant-policy"), json!({"explicit": true}))
        .await;
    let declare_tenant = async |item_count: u64| {
        let body = json!({"expected_item_count": item_count});
        api.call(&format!("PUT {R}/tenants/a"), body).await["shard_indexes"].clone()
    };
    if is_declared {
        declare_tenant(5).await;
    } else {
        api.call(&format!("PUT {C}/shards"), json!({"shard_key": "a"}))
            .await;
    }
    api.call(&format!("DELETE {R}/tenants/a"), "").await;
    let reported_shards = declare_tenant(6_000_000).await;
    assert_eq!(reported_shards, json!(wait_for_final_shards(&api).await));
    api.move_tenant("a", &[0, 1, 2]).await;
    assert_eq!(declare_tenant(6_000_000).await, json!([0, 1, 2]));
}

#[tokio::test]
async fn deleted_shard_key_outside_its_home_shard_gets_a_new_size() {
    for (old_shard_count, new_shard_count) in [(1, 2), (2, 1)] {
        let api = start_with_tenants().await;
        upsert_points(&api, "a").await.get_result();
        let home_shard = raftvec_api::sharding::get_home_shard("a", 3);
        let other_shards = Vec::from_iter((0..3).filter(|&index| index != home_shard));
        api.move_tenant("a", &other_shards[..old_shard_count]).await;
        api.call(
            &format!("POST {C}/shards/delete"),
            json!({"shard_key": "a"}),
        )
        .await;
        let creation = json!({"shard_key": "a", "shards_number": new_shard_count});
        api.call(&format!("PUT {C}/shards"), creation).await;
        upsert_points(&api, "a").await.get_result();
        assert_eq!(wait_for_final_shards(&api).await.len(), new_shard_count);
    }
}

#[tokio::test]
async fn deleted_shard_key_is_revived_only_by_its_creation() {
    let api = start_with_tenants().await;
    // The last tenant's deletion takes several steps.
    for (tenant, shard_count, item_count) in
        [("small", 1, 1), ("split", 2, 10), ("bulk", 1, 33_000)]
    {
        let scope = json!({"shard_key": tenant});
        let creation = json!({"shard_key": tenant, "shards_number": shard_count});
        api.call(&format!("PUT {C}/shards"), &creation).await;
        let batch =
            json!({"ids": Vec::from_iter(0..item_count), "vectors": vec![[1, 0]; item_count]});
        api.call(
            &format!("PUT {C}/points"),
            json!({"shard_key": tenant, "batch": batch}),
        )
        .await;
        api.call(&format!("POST {C}/shards/delete"), &scope).await;
        upsert_points(&api, tenant)
            .await
            .assert_error(404, &["deleted"]);
        let target = json!({"shard_key": tenant, "shard_indexes": [0, 1, 2]});
        api.call(&format!("POST {R}/move-tenant"), target).await;
        // The layouts do not list a deleted tenant.
        let session = api
            .cluster
            .connect()
            .unwrap()
            .open_session("c")
            .with_linearizable_reads();
        let check_move = || async {
            let description = session
                .describe(raftvec_api::Describe { list_tenants: true })
                .await?;
            let mut moves = description
                .placements
                .iter()
                .flat_map(|placement| &placement.tenant_move);
            let is_finished = moves.any(|known| {
                known.tenant == tenant && known.state() == raftvec_api::TenantMoveState::Finished
            });
            anyhow::ensure!(is_finished, "{description:?}");
            Ok(())
        };
        wait_until(Duration::from_mins(2), check_move)
            .await
            .unwrap();
        upsert_points(&api, tenant)
            .await
            .assert_error(404, &["deleted"]);

        api.call(&format!("PUT {C}/shards"), &scope).await;
        assert_eq!(count_points(&api, tenant).await.get_result()["count"], 0);
        upsert_points(&api, tenant).await.get_result();
        api.call(&format!("DELETE {R}/tenants/{tenant}"), "").await;
        upsert_points(&api, tenant).await.get_result();
    }
}
