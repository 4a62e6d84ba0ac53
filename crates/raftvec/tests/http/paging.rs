//! The kinds of paging that never repeat or skip an id.

use std::collections::HashSet;

use serde_json::{Value, json};

use crate::api::*;

const QUERY: &str = "POST /collections/c/points/query";
const ITEM_COUNT: u64 = 300;
const PAGE_LENGTH: usize = 7;

/// Five distinct vectors, so that every page boundary lies among equal scores. The ids descend, so
/// that their order differs from that of the rows.
async fn start_with_ties(shard_count: u32) -> Api {
    let vectors = json!({"size": 2, "distance": "Dot"});
    let api =
        Api::start_with_collection(json!({"vectors": vectors, "shard_number": shard_count})).await;
    let ids = (0..ITEM_COUNT).rev();
    let points = Value::from_iter(ids.map(|id| json!({"id": id, "vector": [id % 5, 1]})));
    api.call("PUT /collections/c/points", json!({"points": points}))
        .await;
    api
}

/// Requests pages until one is empty. `build_body` gets the ids of the earlier pages.
async fn assert_pages_list_each_id_once(api: &Api, build_body: impl Fn(&[u64]) -> Value) {
    let mut ids = Vec::new();
    loop {
        let page = list_ids(&api.call(QUERY, build_body(&ids)).await["points"]);
        let page: Vec<u64> = serde_json::from_value(page).unwrap();
        if page.is_empty() {
            break;
        }
        ids.extend(page);
    }
    let distinct_count = HashSet::<_>::from_iter(&ids).len();
    assert_eq!([ids.len(), distinct_count], [ITEM_COUNT as usize; 2]);
    assert!(ids.is_sorted_by_key(|id| 5 - id % 5), "{ids:?}");
}

#[tokio::test]
async fn pages_neither_repeat_nor_skip_an_id_among_equal_scores() {
    for shard_count in [1, 4] {
        let api = start_with_ties(shard_count).await;
        assert_pages_list_each_id_once(&api, |ids| {
            json!({"query": [1, 0], "limit": PAGE_LENGTH, "offset": ids.len(), "params": {"exact": true}})
        })
        .await;
        assert_pages_list_each_id_once(&api, |ids| {
            json!({"query": [1, 0], "limit": PAGE_LENGTH, "filter": {"must_not": [{"has_id": ids}]}})
        })
        .await;
        for is_exact in [false, true] {
            assert_pages_list_each_id_once(&api, |ids| {
                let cursor = ids.last().map_or(json!({}), |id| json!({"score": id % 5, "id": id}));
                json!({"query": [1, 0], "limit": PAGE_LENGTH, "search_after": cursor, "params": {"exact": is_exact}})
            })
            .await;
        }
    }
}

#[tokio::test]
async fn exact_pages_of_several_tenants_keep_their_order_across_a_split() {
    let mut configuration = build_configuration("Dot");
    configuration["sharding_method"] = "custom".into();
    let api = Api::start_with_collection(configuration).await;
    for (tenant, ids) in [("acme", 0..30), ("globex", 30..50)] {
        // The scores differ only beyond the precision of float32.
        let build_point = |id: u32| json!({"id": id, "vector": [1, f64::from(id) * 1e-12]});
        let body =
            json!({"shard_key": tenant, "points": Value::from_iter(ids.rev().map(build_point))});
        api.call("PUT /collections/c/points", body).await;
    }
    for offset in (0..50).step_by(10) {
        if offset == 10 {
            api.move_tenant("acme", &[0, 1, 2]).await;
        }
        let body = json!({"shard_key": ["acme", "globex"], "query": [1, 1], "limit": 10, "offset": offset, "params": {"exact": true}});
        let ids = list_ids(&api.call(QUERY, body).await["points"]);
        assert_eq!(ids, Value::from_iter(offset..offset + 10));
    }
}

#[tokio::test]
async fn cursor_passes_more_ties_than_one_search_returns_in_two_tenants() {
    const TENANTS: [&str; 2] = ["globex", "acme"];
    let vectors = json!({"size": 2, "distance": "Cosine"});
    let api =
        Api::start_with_collection(json!({"vectors": vectors, "sharding_method": "custom"})).await;
    let points = Value::from_iter(
        (0..1_100)
            .rev()
            .map(|id| json!({"id": id, "vector": [1, 3]})),
    );
    for tenant in TENANTS {
        let body = json!({"shard_key": tenant, "points": points});
        api.call("PUT /collections/c/points", body).await;
    }
    let mut body = json!({"shard_key": TENANTS, "query": [2, 1], "limit": 201, "search_after": {}});
    let mut keys = Vec::new();
    while let page @ [.., last] = &api.call(QUERY, &body).await["points"].as_array().unwrap()[..] {
        keys.extend(page.iter().map(|hit| json!([hit["id"], hit["shard_key"]])));
        body["search_after"] =
            json!({"score": last["score"], "id": last["id"], "shard_key": last["shard_key"]});
    }
    let expected = (0..1_100).flat_map(|id| TENANTS.map(|tenant| json!([id, tenant])));
    assert_eq!(keys, Vec::from_iter(expected));

    for (field, value, fragment) in [
        ("offset", json!(1), "neither offset"),
        ("search_after", json!({"id": 1}), "both score and id"),
        (
            "search_after",
            json!({"id": 1, "score": 0}),
            "shard_key is missing",
        ),
    ] {
        let mut body = body.clone();
        body[field] = value;
        api.send(QUERY, body).await.assert_error(400, &[fragment]);
    }
}

#[tokio::test]
async fn cursor_passes_scores_that_round_to_negative_zero() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let points = Value::from_iter((0..3).map(|id| json!({"id": id, "vector": [-1e-30, 0]})));
    api.call("PUT /collections/c/points", json!({"points": points}))
        .await;
    let body = json!({"query": [1e-30, 0], "search_after": {"score": 0, "id": 1}});
    assert_eq!(list_ids(&api.call(QUERY, body).await["points"]), json!([2]));
}

#[tokio::test]
async fn whole_value_of_a_float_key_is_a_float() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let points = [1.0, 1.5, 2.0].into_iter().enumerate();
    let points =
        points.map(|(id, price)| json!({"id": id, "vector": [1, 0], "payload": {"price": price}}));
    api.call(
        "PUT /collections/c/points",
        json!({"points": Value::from_iter(points)}),
    )
    .await;
    let index = json!({"field_name": "price", "field_schema": "float"});
    api.call("PUT /collections/c/index", index).await;
    let page = api
        .call(
            "POST /collections/c/points/scroll",
            json!({"order_by": "price"}),
        )
        .await;
    let values = page["points"].as_array().unwrap().iter();
    let values = Value::from_iter(values.map(|point| point["order_value"].clone()));
    assert_eq!(values.to_string(), "[1.0,1.5,2.0]");
}
