//! All reads of one request see one collection, at one log position on each shard.

use std::cell::Cell;
use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::api::*;

const QUERY: &str = "POST /collections/c/points/query";
const GROUPS: &str = "POST /collections/c/points/query/groups";
const UPSERT: &str = "PUT /collections/c/points";
const WRITE_BATCH: &str = "POST /collections/c/points/batch";
/// The least number of revisions, and of checks beside them.
const ROUND_COUNT: u64 = 300;

async fn start_with_one_shard(sharding_method: &str) -> Api {
    let vectors = json!({"size": 2, "distance": "Dot"});
    let configuration =
        json!({"vectors": vectors, "shard_number": 1, "sharding_method": sharding_method});
    Api::start_with_collection(configuration).await
}

#[cfg(debug_assertions)]
async fn start_without_pinned_views() -> Api {
    let api = Api::start_with_mutation("ReadWithoutPinnedViews").await;
    let configuration = json!({"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 1});
    api.call("PUT /collections/c", configuration).await;
    api
}

/// Calls `check_read` repeatedly while `write_revision` is called with ascending numbers.
async fn check_during_writes(write_revision: impl AsyncFn(u64), check_read: impl AsyncFn()) {
    write_revision(0).await;
    let (revision, check_count) = (Cell::new(0), Cell::new(0));
    let is_running = || revision.get().min(check_count.get()) < ROUND_COUNT;
    let write = async {
        while is_running() {
            revision.update(|number| number + 1);
            write_revision(revision.get()).await;
        }
    };
    let read = || async {
        while is_running() {
            check_read().await;
            check_count.update(|count| count + 1);
        }
    };
    tokio::join!(write, read(), read());
}

/// Gives an article new ids. The passages of a lower article, and then of a lower rank, score higher.
async fn replace_article(api: &Api, article: u64, revision: u64, passage_count: u64) {
    let points = Value::from_iter((0..passage_count).map(|rank| {
        let payload = json!({"article": article, "revision": revision, "rank": rank});
        let vector = [10_000 - 100 * article - rank, 0];
        json!({"id": format!("{article}-{revision}-{rank}"), "vector": vector, "payload": payload})
    }));
    let filter = json!({"must": {"key": "article", "match": {"value": article}}});
    let operations = json!([{"delete": {"filter": filter}}, {"upsert": {"points": points}}]);
    api.call(WRITE_BATCH, json!({"operations": operations}))
        .await;
}

fn list_payload_values(points: &Value, key: &str) -> Vec<u64> {
    let points = points.as_array().unwrap().iter();
    Vec::from_iter(points.map(|point| point["payload"][key].as_u64().unwrap()))
}

#[tokio::test]
async fn group_has_one_revision_of_a_replaced_article() {
    check_groups(start_with_one_shard("auto").await).await;
}

#[cfg(debug_assertions)]
#[tokio::test]
#[should_panic(expected = "no state has")]
async fn groups_without_pinned_views_are_caught() {
    check_groups(start_without_pinned_views().await).await;
}

async fn check_groups(api: Api) {
    for article in 1..10 {
        replace_article(&api, article, 0, 30).await;
    }
    let write_revision = async |revision| replace_article(&api, 0, revision, 2).await;
    check_during_writes(write_revision, async || {
        let body = json!({"query": [1, 0], "group_by": "article", "with_payload": true});
        let hits = &api.call(GROUPS, body).await["groups"][0]["hits"];
        let revisions = list_payload_values(hits, "revision");
        assert_eq!(revisions, [revisions[0]; 2], "no state has {hits}");
    })
    .await;
}

#[tokio::test]
async fn second_page_and_batch_read_one_revision_of_a_replaced_article() {
    check_pages(start_with_one_shard("auto").await).await;
}

#[cfg(debug_assertions)]
#[tokio::test]
#[should_panic(expected = "no state has")]
async fn pages_without_pinned_views_are_caught() {
    check_pages(start_without_pinned_views().await).await;
}

async fn check_pages(api: Api) {
    let write_revision = async |revision| replace_article(&api, 0, revision, 20).await;
    check_during_writes(write_revision, async || {
        let page = json!({"query": [1, 0], "offset": 10, "with_payload": true});
        let ranks = list_payload_values(&api.call(QUERY, &page).await["points"], "rank");
        assert_eq!(ranks, Vec::from_iter(10..20), "no state has this page");
        let searches =
            json!([{"query": [1, 0], "with_payload": true}, page, {"with_payload": true}]);
        let route = format!("{QUERY}/batch");
        let results = api.call(&route, json!({"searches": searches})).await;
        let revisions = (results.as_array().unwrap().iter())
            .flat_map(|result| list_payload_values(&result["points"], "revision"));
        assert_eq!(
            BTreeSet::from_iter(revisions).len(),
            1,
            "no state has {results}"
        );
    })
    .await;
}

#[tokio::test]
async fn query_by_id_searches_the_state_that_has_its_example() {
    check_queries_by_id(start_with_one_shard("auto").await).await;
}

#[cfg(debug_assertions)]
#[tokio::test]
#[should_panic(expected = "no state has")]
async fn queries_by_id_without_pinned_views_are_caught() {
    check_queries_by_id(start_without_pinned_views().await).await;
}

async fn check_queries_by_id(api: Api) {
    let write_revision = async |revision: u64| {
        let (x, y) = (revision % 2, 1 - revision % 2);
        let points = [(1, [x, y]), (2, [x, y]), (3, [y, x])];
        let points = points.map(|(id, vector)| json!({"id": id, "vector": vector}));
        api.call(UPSERT, json!({"points": points})).await;
    };
    check_during_writes(write_revision, async || {
        for body in [
            json!({"query": 1}),
            json!({"query": 1, "lookup_from": {"collection": "c"}}),
            json!({"prefetch": {"query": 1}, "query": {"fusion": "rrf"}}),
        ] {
            let points = &api.call(QUERY, body).await["points"];
            assert_eq!(list_ids(points), json!([2, 3]), "no state has {points}");
        }
    })
    .await;
}

#[tokio::test]
async fn query_of_many_tenants_finds_an_item_that_one_of_them_always_has() {
    let api = start_with_one_shard("custom").await;
    let tenants = Vec::from_iter((0..100).map(|index| format!("t{index}")));
    let write_revision = async |revision: u64| {
        let [source, target] = [0, 1].map(|step| &tenants[(revision + step) as usize % 2 * 99]);
        let points = json!([{"id": 1, "vector": [1, 0]}]);
        let operations = json!([
            {"upsert": {"shard_key": target, "points": points}},
            {"delete": {"shard_key": source, "points": [1]}},
        ]);
        api.call(WRITE_BATCH, json!({"operations": operations}))
            .await;
    };
    check_during_writes(write_revision, async || {
        let body = json!({"shard_key": tenants, "query": [1, 0]});
        assert_ne!(api.call(QUERY, body).await["points"], json!([]));
    })
    .await;
}

#[tokio::test]
async fn grouped_query_has_one_revision_while_its_tenant_moves() {
    let mut configuration = build_configuration("Dot");
    configuration["sharding_method"] = "custom".into();
    let api = Api::start_with_collection(configuration).await;
    let is_moving = Cell::new(true);
    let write_revision = async |revision: u64| {
        let points = Value::from_iter((0..100).map(|id| {
            let payload = json!({"article": id / 20, "revision": revision});
            json!({"id": id, "vector": [id, 0], "payload": payload})
        }));
        api.call(UPSERT, json!({"shard_key": "acme", "points": points}))
            .await;
    };
    write_revision(0).await;
    let write = async {
        for revision in (1..).take_while(|_| is_moving.get()) {
            write_revision(revision).await;
        }
    };
    let read = || async {
        while is_moving.get() {
            let body = json!({"shard_key": "acme", "query": [1, 0], "group_by": "article", "limit": 5, "group_size": 1, "with_payload": true});
            let groups = &api.call(GROUPS, body).await["groups"];
            let revisions = (groups.as_array().unwrap().iter())
                .flat_map(|group| list_payload_values(&group["hits"], "revision"));
            let revisions = Vec::from_iter(revisions);
            assert_eq!(revisions, [revisions[0]; 5], "{groups}");
        }
    };
    let move_tenant = async {
        let layouts = api.call("GET /raftvec/collections/c/layouts", "").await;
        let first_index = layouts["tenants"][0]["shard_indexes"][0].as_u64().unwrap() as u32;
        for step in 1..=3 {
            api.move_tenant("acme", &[(first_index + step) % 3]).await;
        }
        is_moving.set(false);
    };
    tokio::join!(write, read(), read(), move_tenant);
}

#[tokio::test]
async fn short_group_does_not_change_which_groups_win() {
    let api = start_with_one_shard("auto").await;
    let passages = (0..100).flat_map(|article| (0..3).map(move |rank| (article, rank)));
    let passages = passages.filter(|&(article, rank)| article != 0 || rank == 0);
    let points = Value::from_iter(passages.map(|(article, rank)| {
        let votes = if article < 20 { 50 - article } else { article };
        let (id, payload) = (
            3 * article + rank,
            json!({"article": article, "votes": votes}),
        );
        json!({"id": id, "vector": [1_000 - id, 0], "payload": payload})
    }));
    api.call(UPSERT, json!({"points": points})).await;
    // The second prefetch has only two groups, so a later round must add the third.
    for limit in [20, 2] {
        let prefetch = json!({"query": [1, 0], "limit": limit});
        let body = json!({"prefetch": prefetch, "query": {"formula": "votes"}, "group_by": "article", "group_size": 2, "limit": 3});
        let groups = &api.call(GROUPS, body).await["groups"];
        assert_eq!(list_ids(groups), json!([0, 1, 2]));
    }
}

#[tokio::test]
async fn lookup_refuses_another_generation_unless_both_record_one_model() {
    let build_spec = |model| json!({"size": 2, "distance": "Dot", "model": model});
    let vectors = json!({"v1": {"size": 2, "distance": "Dot"}, "v2": build_spec("new"), "v3": build_spec("new")});
    let api = Api::start_with_collection(json!({"vectors": vectors})).await;
    let vector = json!({"v1": [1, 0], "v2": [0, 1], "v3": [0, 1]});
    let points = [1, 2].map(|id| json!({"id": id, "vector": vector}));
    api.call(UPSERT, json!({"points": points})).await;
    let send_query = async |lookup_name: &str, name: &str| {
        let lookup = json!({"collection": "c", "vector": lookup_name});
        api.send(
            QUERY,
            json!({"query": 1, "using": name, "lookup_from": lookup}),
        )
        .await
    };
    for (lookup_name, name) in [("v1", "v2"), ("v2", "v1")] {
        (send_query(lookup_name, name).await).assert_error(400, &["lookup_from", "v1", "v2"]);
    }
    for (lookup_name, name) in [("v1", "v1"), ("v3", "v2")] {
        let result = send_query(lookup_name, name).await.get_result();
        assert_eq!(list_ids(&result["points"]), json!([2]));
    }
}

#[tokio::test]
async fn token_covers_what_a_lookup_has_read() {
    let mut configuration = build_configuration("Dot");
    configuration["sharding_method"] = "custom".into();
    let api = Api::start_with_collection(configuration.clone()).await;
    api.call("PUT /collections/d", configuration).await;
    let parse_tokens = |reply: &Reply| {
        let token: raftvec_api::SessionToken =
            reply.get_header("x-raftvec-session").parse().unwrap();
        [vec![token.clone()], token.other_tokens].concat()
    };
    for (collection, tenant) in ["c", "d"]
        .into_iter()
        .flat_map(|name| (0..6).map(move |index| (name, index)))
    {
        let route = format!("POST /collections/{collection}/points/delete");
        let delete = api
            .send(&route, json!({"shard_key": tenant, "points": [1]}))
            .await;
        let mut expected = parse_tokens(&delete).remove(0);
        let (shard_index, position) = expected.positions.pop_first().unwrap();
        let lookup = json!({"collection": collection, "shard_key": tenant});
        let body = json!({"query": 1, "shard_key": "searched", "lookup_from": lookup});
        let reply = api.send(QUERY, body).await;
        reply.assert_error(404, &["id 1"]);
        let mut tokens = parse_tokens(&reply).into_iter();
        let token = tokens.find(|token| token.collection_uuid == expected.collection_uuid);
        assert!(token.unwrap().positions.get(&shard_index) >= Some(&position));
    }
}

#[tokio::test]
async fn writes_of_other_items_do_not_shift_the_pages_of_a_bm25_query() {
    const MATCH_COUNT: usize = 40;
    let mut configuration = build_configuration("Dot");
    configuration["sharding_method"] = "custom".into();
    configuration["sparse_vectors"] = json!({"text": {"modifier": "idf"}});
    let api = Api::start_with_collection(configuration).await;
    let build_text = |text: &str| json!({"text": text, "model": "qdrant/bm25"});
    let upsert_text = async |tenant: &str, id: usize, text: &str| {
        let points = json!([{"id": id, "vector": {"": [1, 0], "text": build_text(text)}}]);
        api.call(UPSERT, json!({"shard_key": tenant, "points": points}))
            .await;
    };
    for id in 0..MATCH_COUNT {
        let text = ["disk", "timeout", "disk timeout"][id % 3].to_owned() + &" word".repeat(id % 5);
        upsert_text("acme", id, &text).await;
        upsert_text("globex", id, &text).await;
    }
    api.move_tenant("globex", &[0, 1, 2]).await;
    let mut next_id = 1_000;
    for tenants in [&["acme"][..], &["globex"], &["acme", "globex"]] {
        let mut body = json!({"shard_key": tenants, "using": "text", "query": build_text("disk timeout"), "limit": 7, "search_after": {}});
        let mut keys = Vec::new();
        while let points = api.call(QUERY, &body).await["points"].take()
            && let Some(last) = points.as_array().unwrap().last()
        {
            let hits = points.as_array().unwrap().iter();
            let hits = hits.filter(|hit| hit["id"].as_u64() < Some(1_000));
            keys.extend(hits.map(|hit| format!("{} {}", hit["shard_key"], hit["id"])));
            assert!(keys.len() <= MATCH_COUNT * tenants.len(), "{keys:?}");
            body["search_after"] =
                json!({"score": last["score"], "id": last["id"], "shard_key": last["shard_key"]});
            (api.send(QUERY, &body).await).assert_error(400, &["search_after.statistics"]);
            body["search_after"]["statistics"] = json!(vec![[1, 2, 1]; tenants.len()]);
            (api.send(QUERY, &body).await).assert_error(400, &["search_after.statistics", "2"]);
            body["search_after"]["statistics"] = last["statistics"].clone();
            next_id += 1;
            let text = ["invoice", "invoice", "disk"][next_id % 3];
            upsert_text(tenants[next_id % tenants.len()], next_id, text).await;
        }
        assert_eq!(BTreeSet::from_iter(keys).len(), MATCH_COUNT * tenants.len());
    }
}

#[tokio::test]
async fn ordered_page_of_large_items_with_several_values_is_returned() {
    let api = start_with_one_shard("auto").await;
    let text = "x".repeat(100_000);
    for first_id in (0..300).step_by(50) {
        let points = Value::from_iter((first_id..first_id + 50).map(|id| {
            let payload = json!({"values": [2 * id, 2 * id + 1, 1_000 + id], "text": text});
            json!({"id": id, "vector": [1, 0], "payload": payload})
        }));
        api.call(UPSERT, json!({"points": points})).await;
    }
    // The hits up to the end of the page exceed the size of a response.
    let body = json!({"query": {"order_by": "values"}, "offset": 800, "with_payload": true});
    let points = &api.call(QUERY, body).await["points"];
    assert_eq!(list_ids(points), Value::from_iter(200..210));
    assert_eq!(points[0]["payload"]["text"], text);
}

#[tokio::test]
async fn search_of_the_library_stays_with_the_collection_that_had_its_example() {
    use raftvec_query::{Example, Examples, QueryPlan, Scoring, Search};

    let api = start_with_one_shard("auto").await;
    api.call("PUT /collections/d", build_configuration("Dot"))
        .await;
    for (name, vector, other_vector) in [("c", [1, 0], [0, 1]), ("d", [0, 1], [1, 0])] {
        let points = [(1, vector), (2, vector), (3, other_vector)];
        let points = points.map(|(id, vector)| json!({"id": id, "vector": vector}));
        api.call(
            &format!("PUT /collections/{name}/points"),
            json!({"points": points}),
        )
        .await;
    }
    let switch_alias = async |name: &str| {
        let action = json!({"create_alias": {"alias_name": "live", "collection_name": name}});
        api.call("POST /collections/aliases", json!({"actions": [action]}))
            .await;
    };
    switch_alias("c").await;
    let address = api.cluster.nodes[0].grpc_address.to_string();
    let client = raftvec_client::Client::new([address], Default::default()).unwrap();
    let session = (client.open_session("live")).with_timeout(std::time::Duration::from_mins(1));
    let is_switching = Cell::new(true);
    let read = || async {
        let examples = Examples {
            positive: vec![Example::Item(1.into())],
            ..Examples::default()
        };
        let plan = QueryPlan {
            scoring: Some(Scoring::Examples(Box::new(examples))),
            ..QueryPlan::default()
        };
        let mut search = Search::new(plan, vec![session.clone()]).unwrap();
        while is_switching.get() {
            let hits = search.execute().await.unwrap().hits;
            assert_eq!(hits[0].hit.item.as_ref().unwrap().id, Some(2.into()));
        }
    };
    let switch = async {
        for name in ["d", "c"] {
            switch_alias(name).await;
        }
        is_switching.set(false);
    };
    tokio::join!(switch, read(), read(), read(), read());
}
