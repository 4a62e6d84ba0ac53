//! Changes to a whole tenant that is on several shards, or not on its home shard.

use std::time::Duration;

use raftvec_api::sharding::get_home_shard;
use raftvec_api::write_request::Operation;
use raftvec_api::{Describe, TenantMoveState};
use raftvec_client::ShardCaller;
use raftvec_harness::wait_until;
use serde_json::json;

use crate::api::*;

const C: &str = "/collections/c";
const R: &str = "/raftvec/collections/c";

async fn start_with_tenants(replication_factor: u32) -> Api {
    Api::start_with_collection(json!({
        "vectors": {"v1": {"size": 2, "distance": "Dot"}},
        "shard_number": 2,
        "sharding_method": "custom",
        "replication_factor": replication_factor,
    }))
    .await
}

#[tokio::test]
async fn partly_deleted_tenant_moves_only_after_its_deletion_is_repeated() {
    let api = start_with_tenants(3).await;
    let tenant = json!({"shard_key": "acme"});
    api.call(&format!("PUT {R}/tenant-policy"), json!({"explicit": true}))
        .await;
    let creation = json!({"shard_key": "acme", "shards_number": 2});
    api.call(&format!("PUT {C}/shards"), creation).await;
    let client = api.cluster.connect().unwrap();
    let uuid = &client.refresh_topology().await.unwrap().collections[0].uuid;
    let caller = ShardCaller::new(&client, "c", uuid, "acme").await.unwrap();
    let deletion = Operation::DeleteTenant(Default::default());
    let shard_index = 1 - get_home_shard("acme", 2);
    let result = caller.write(shard_index, &deletion, Duration::from_mins(1));
    result.await.unwrap();

    let session = client.open_session("c").with_linearizable_reads();
    let get_final_state = || async {
        let mut description = session.describe(Describe { list_tenants: true }).await?;
        let tenant_move = description.placements.remove(0).tenant_move.unwrap();
        anyhow::ensure!(!tenant_move.is_running(), "{tenant_move:?}");
        Ok(tenant_move.state())
    };
    let move_tenant = async || {
        let request = json!({"shard_key": "acme", "shard_indexes": [0]});
        api.call(&format!("POST {R}/move-tenant"), request).await;
        wait_until(Duration::from_mins(2), get_final_state)
            .await
            .unwrap()
    };
    assert_eq!(move_tenant().await, TenantMoveState::Failed);
    let count = api.send(&format!("POST {C}/points/count"), &tenant).await;
    count.assert_error(404, &["has been deleted"]);
    api.call(&format!("POST {C}/shards/delete"), &tenant).await;
    assert_eq!(move_tenant().await, TenantMoveState::Finished);
}

#[tokio::test]
async fn tenant_list_has_the_activation_of_an_empty_declared_tenant() {
    let api = start_with_tenants(3).await;
    let parameters = json!({"size": 2, "distance": "Dot"});
    api.call(&format!("PUT {R}/generations/v2"), parameters)
        .await;
    // Both have the same home shard, so the second is declared on the other shard.
    let names = (0..).map(|index: u32| format!("t{index}"));
    let names = names.filter(|name| get_home_shard(name, 2) == 0);
    for (shard_index, name) in std::iter::zip(0..2, names) {
        let declaration = json!({"expected_item_count": 1000});
        let layout = api
            .call(&format!("PUT {R}/tenants/{name}"), declaration)
            .await;
        assert_eq!(layout["shard_indexes"], json!([shard_index]));
        let tenant = json!({"shard_key": name});
        api.call(&format!("POST {R}/generations/v2/activate"), tenant)
            .await;
    }
    let list = api.call(&format!("GET {R}/tenants"), "").await;
    for index in 0..2 {
        assert_eq!(list["tenants"][index]["generations"]["v2"]["active"], true);
    }
}

#[tokio::test]
async fn local_routing_reaches_a_moved_tenant() {
    // The two shards are on different nodes, and their leaders cannot change.
    let api = start_with_tenants(1).await;
    let upsert = json!({"points": [{"id": 1, "vector": {"v1": [1, 0]}}]});
    for (tenant, route, body) in [
        ("read", "POST /collections/c/points/count", &json!({})),
        ("unkeyed", "PUT /collections/c/points", &upsert),
        ("keyed", "PUT /collections/c/points", &upsert),
    ] {
        api.call(&format!("PUT {C}/shards"), json!({"shard_key": tenant}))
            .await;
        api.move_tenant(tenant, &[1 - get_home_shard(tenant, 2)])
            .await;
        let send_to_each_node = || async {
            let mut statuses = Vec::new();
            for node_index in 0..3 {
                let mut request = (api.build_request(node_index, route, body))
                    .header("x-raftvec-tenant", tenant)
                    .header("x-raftvec-routing", "local");
                if tenant == "keyed" {
                    request = request.header("idempotency-key", "key");
                }
                statuses.push(send_request(request).await.status);
            }
            statuses.sort_unstable();
            anyhow::ensure!(statuses == [200, 503, 503], "{tenant}: {statuses:?}");
            Ok(())
        };
        wait_until(Duration::from_mins(1), send_to_each_node)
            .await
            .unwrap();
    }
}
