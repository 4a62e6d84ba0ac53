//! `points/batch`, and the write that replaces the items of an article.

use std::cell::Cell;
use std::collections::BTreeSet;

use raftvec_api::sharding::get_item_shard;
use serde_json::{Value, json};

use crate::api::*;

const BATCH: &str = "POST /collections/c/points/batch";

async fn start_with_tenants() -> Api {
    let vectors = json!({"size": 2, "distance": "Dot"});
    Api::start_with_collection(
        json!({"vectors": vectors, "shard_number": 3, "sharding_method": "custom"}),
    )
    .await
}

/// Revisions differ in their number of passages, and share some ids.
fn build_replacement(article: u64, revision: u64) -> Value {
    let points = Value::from_iter((0..count_passages(revision)).map(|index| {
        let payload = json!({"article": article, "revision": revision});
        json!({"id": 1_000 * article + revision % 3 + index, "vector": [1, index], "payload": payload})
    }));
    let filter = json!({"must": {"key": "article", "match": {"value": article}}});
    json!({"operations": [
        {"delete": {"filter": filter, "shard_key": "acme"}},
        {"upsert": {"points": points, "shard_key": "acme"}},
    ]})
}

fn count_passages(revision: u64) -> u64 {
    1 + revision % 2 * 20
}

/// Returns the revision of `article`, after checking that a query finds all of it and no other.
async fn read_revision(api: &Api, article: u64) -> u64 {
    let filter = json!({"must": {"key": "article", "match": {"value": article}}});
    let query = json!({"query": [1, 0], "filter": filter, "limit": 100, "with_payload": true, "shard_key": "acme"});
    let result = api.call("POST /collections/c/points/query", query).await;
    let hits = result["points"].as_array().unwrap();
    let revisions = BTreeSet::from_iter(hits.iter().map(|hit| hit["payload"]["revision"].as_u64()));
    let [Some(revision)] = Vec::from_iter(revisions)[..] else {
        panic!("expected one revision: {result}");
    };
    assert_eq!(hits.len() as u64, count_passages(revision), "{result}");
    revision
}

#[tokio::test]
async fn queries_see_one_whole_revision_under_concurrent_replacements() {
    let api = start_with_tenants().await;
    api.call(BATCH, build_replacement(1, 0)).await;
    let finished_count = Cell::new(0);
    let write_revisions = async |first_revision| {
        for revision in first_revision..first_revision + 50 {
            api.call(BATCH, build_replacement(1, revision)).await;
        }
        finished_count.update(|count| count + 1);
    };
    let read_revisions = async {
        while finished_count.get() < 2 {
            read_revision(&api, 1).await;
        }
    };
    tokio::join!(write_revisions(1), write_revisions(100), read_revisions);
}

#[tokio::test]
async fn replacement_reaches_every_shard_of_a_split_tenant_once() {
    let api = start_with_tenants().await;
    let send_keyed = async |node_index, revision| {
        let request = api.build_request(node_index, BATCH, build_replacement(1, revision));
        send_request(request.header("idempotency-key", "1"))
            .await
            .get_result()
    };
    api.call(BATCH, build_replacement(2, 7)).await;
    send_keyed(0, 1).await;
    api.move_tenant("acme", &[0, 1, 2]).await;

    // Its one passage goes to one shard. The others must not delete if that one refuses.
    let mut invalid = build_replacement(1, 2);
    invalid["operations"][1]["upsert"]["points"][0]["vector"] = json!([1, 2, 3]);
    api.send(BATCH, invalid)
        .await
        .assert_error(400, &["dimension"]);
    assert_eq!(read_revision(&api, 1).await, 1);

    assert_eq!(send_keyed(1, 2).await[1]["affected_count"], 21);
    assert_eq!(read_revision(&api, 1).await, 2);
    api.call(BATCH, build_replacement(1, 3)).await;
    send_keyed(2, 1).await;
    api.move_tenant("acme", &[1]).await;
    send_keyed(0, 2).await;
    assert_eq!(
        [read_revision(&api, 1).await, read_revision(&api, 2).await],
        [3, 7]
    );
}

async fn upsert_passages(api: &Api, ids: impl Iterator<Item = u64>) {
    let ids = Vec::from_iter(ids);
    let payloads = vec![json!({"article": 1, "revision": 0}); ids.len()];
    let batch = json!({"ids": ids, "vectors": vec![[1, 0]; ids.len()], "payloads": payloads});
    let body = json!({"batch": batch, "shard_key": "acme"});
    api.call("PUT /collections/c/points", body).await;
}

#[tokio::test]
async fn replacement_of_many_items_is_atomic() {
    let api = start_with_tenants().await;
    upsert_passages(&api, 0..33_000).await;
    let is_finished = Cell::new(false);
    let replace_passages = async {
        let result = api.call(BATCH, build_replacement(1, 1)).await;
        is_finished.set(true);
        assert_eq!(result[1]["affected_count"], 33_000);
    };
    let check_counts = async {
        while !is_finished.get() {
            let body = json!({"shard_key": "acme"});
            let result = api.call("POST /collections/c/points/count", body).await;
            assert!(
                matches!(result["count"].as_u64(), Some(33_000 | 21)),
                "{result}"
            );
        }
    };
    tokio::join!(replace_passages, check_counts);
    assert_eq!(read_revision(&api, 1).await, 1);
}

#[tokio::test]
async fn replacement_of_many_items_on_one_shard_applies_once_on_all() {
    let api = start_with_tenants().await;
    let creation = json!({"shard_key": "acme", "shards_number": 2});
    api.call("PUT /collections/c/shards", creation).await;
    let list_ids = |shard_index| {
        (10_000_u64..).filter(move |&id| get_item_shard(&id.into(), &[0, 1]) == shard_index)
    };
    // The delete on the first shard is too large for one log entry.
    upsert_passages(&api, list_ids(0).take(32_769)).await;
    upsert_passages(&api, list_ids(1).take(10)).await;
    let send_keyed = async |node_index| {
        let request = api.build_request(node_index, BATCH, build_replacement(1, 1));
        (send_request(request.header("idempotency-key", "1")).await).get_result()
    };
    let result = send_keyed(0).await;
    assert_eq!(read_revision(&api, 1).await, 1);

    api.call(BATCH, build_replacement(1, 2)).await;
    assert_eq!(send_keyed(1).await, result);
    assert_eq!(read_revision(&api, 1).await, 2);
}

#[tokio::test]
async fn batch_applies_in_order_and_reports_where_it_stopped() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let upsert = |id| json!({"upsert": {"points": [{"id": id, "vector": [1, 0]}]}});
    let edit = |id| json!({"set_payload": {"points": [id], "payload": {"a": 1}}});
    let list_points = async || {
        let page = api.call("POST /collections/c/points/scroll", "").await;
        let points = page["points"].as_array().unwrap().iter();
        Value::from_iter(points.map(|point| json!([point["id"], point["payload"]])))
    };
    let send_keyed = async || {
        let operations = [
            upsert(1),
            edit(1),
            upsert(2),
            json!({"delete": {"points": [2]}}),
        ];
        let request = api.build_request(0, BATCH, json!({"operations": operations}));
        send_request(request.header("idempotency-key", "1"))
            .await
            .get_result()
    };
    assert_eq!(send_keyed().await.as_array().unwrap().len(), 4);
    api.call("PUT /collections/c/points", &upsert(2)["upsert"])
        .await;
    send_keyed().await;
    assert_eq!(list_points().await, json!([[1, {"a": 1}], [2, {}]]));

    let send_batch = |operations: &[Value]| api.send(BATCH, json!({"operations": operations}));
    let invalid_edit = json!({"delete_payload": {"points": [1], "keys": ["a..b"]}});
    send_batch(&[upsert(3), invalid_edit])
        .await
        .assert_error(400, &["operations[1]"]);
    send_batch(&[edit(9), upsert(3)])
        .await
        .assert_error(404, &["operations[0]"]);
    send_batch(&[upsert(4), edit(9), upsert(3)])
        .await
        .assert_error(504, &["operations[1]", "NOT_FOUND"]);
    assert_eq!(
        list_points().await,
        json!([[1, {"a": 1}], [2, {}], [4, {}]])
    );
}

#[tokio::test]
async fn concurrent_replacements_on_a_split_tenant_leave_one_whole_revision() {
    let api = start_with_tenants().await;
    let creation = json!({"shard_key": "acme", "shards_number": 3});
    api.call("PUT /collections/c/shards", creation).await;
    for article in 0..100 {
        let replace = async |node_index: usize| {
            let body = build_replacement(article, 2 * node_index as u64 + 1);
            (send_request(api.build_request(node_index, BATCH, body)).await).get_result()
        };
        tokio::join!(replace(0), replace(1), replace(2));
        read_revision(&api, article).await;
    }
}
