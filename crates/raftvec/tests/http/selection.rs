//! Filters, ids and payload selectors select exactly what they name.

use serde_json::json;

use crate::api::*;

const SCROLL: &str = "POST /collections/c/points/scroll";
const DELETE: &str = "POST /collections/c/points/delete";

async fn start_with_payloads(payloads: serde_json::Value) -> Api {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let payloads = payloads.as_array().unwrap().iter().enumerate();
    let points =
        payloads.map(|(id, payload)| json!({"id": id, "vector": [id, 0], "payload": payload}));
    let body = json!({"points": Vec::from_iter(points)});
    api.call("PUT /collections/c/points", body).await;
    api
}

#[tokio::test]
async fn is_empty_spares_an_array_with_any_element() {
    let payloads =
        json!([{}, {"a": null}, {"a": []}, {"a": [null]}, {"a": [[]]}, {"a": [1]}, {"a": {}}]);
    let api = start_with_payloads(payloads).await;
    let body = json!({"filter": {"must": {"is_empty": {"key": "a"}}}});
    assert_eq!(
        list_ids(&api.call(SCROLL, &body).await["points"]),
        json!([0, 1, 2])
    );
    api.call(DELETE, &body).await;
    assert_eq!(
        list_ids(&api.call(SCROLL, "").await["points"]),
        json!([3, 4, 5, 6])
    );
}

#[tokio::test]
async fn repeated_json_key_is_refused_and_changes_nothing() {
    let api = start_with_payloads(json!([{"a": 1}, {"a": 2}])).await;
    let expected = api.call(SCROLL, "").await;
    for (route, body, key) in [
        (
            DELETE,
            r#"{"filter": {"must": [{"has_id": [0]}], "must": []}}"#,
            "must",
        ),
        (
            "PUT /collections/c/points",
            r#"{"points": [{"id": 0, "vector": [0, 0], "payload": {"a": 1, "\u0061": 2}}]}"#,
            "a",
        ),
        (
            "POST /collections/c/points/payload",
            r#"{"points": [0], "payload": {"a": [{"b": 1, "b": 2}]}}"#,
            "b",
        ),
    ] {
        let reply = api.send(route, body).await;
        reply.assert_error(400, &[&format!("duplicate key {key:?}")]);
    }
    assert_eq!(api.call(SCROLL, "").await, expected);
}

#[tokio::test]
async fn payload_selector_follows_quotes_and_dots() {
    let api = start_with_payloads(json!([{"a b": 1, "k.x": 2, "k": {"x": 3}}])).await;
    for (selector, expected) in [
        (json!({"exclude": ["\"a b\"", "k"]}), json!({"k.x": 2})),
        (json!(["\"k.x\""]), json!({"k.x": 2})),
        (json!(["k.x"]), json!({"k": {"x": 3}})),
        (
            json!(["\"k\".\"x\"", "a b"]),
            json!({"a b": 1, "k": {"x": 3}}),
        ),
    ] {
        let page = api.call(SCROLL, json!({"with_payload": selector})).await;
        assert_eq!(page["points"][0]["payload"], expected, "{selector}");
    }
    for key in ["k[0]", "", "k.", "\"k", "\"k\"x"] {
        let body = json!({"with_payload": {"exclude": [key]}});
        (api.send(SCROLL, body).await).assert_error(400, &[&format!("{key:?}")]);
    }
}

#[tokio::test]
async fn id_in_a_path_is_a_number_only_as_a_number_is_printed() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let ids = [json!(7), json!("007"), json!("+7")];
    let points = ids.clone().map(|id| json!({"id": id, "vector": [0, 0]}));
    api.call("PUT /collections/c/points", json!({"points": points}))
        .await;
    for (text, expected) in ["7", "007", "+7"].into_iter().zip(ids) {
        let route = format!("GET /collections/c/points/{text}");
        assert_eq!(api.call(&route, "").await["id"], expected);
    }
}

#[tokio::test]
async fn item_with_an_unsigned_64_bit_value_is_in_no_group() {
    let api = start_with_payloads(json!([{"a": 1}, {"a": 2}, {"a": u64::MAX}])).await;
    let query = json!({"query": [1, 0], "group_by": "a"});
    let result = api
        .call("POST /collections/c/points/query/groups", query)
        .await;
    assert_eq!(list_ids(&result["groups"]), json!([2, 1]));
}

#[tokio::test]
async fn scroll_page_is_full_if_all_matches_are_on_one_shard() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let is_on_first_shard =
        |&id: &u64| raftvec_api::sharding::get_item_shard(&id.into(), &[0, 1, 2]) == 0;
    let ids = Vec::from_iter((0..).filter(is_on_first_shard).take(400));
    let body = json!({"points": build_points(ids.iter().copied())});
    api.call("PUT /collections/c/points", body).await;
    let page = api.call(SCROLL, json!({"limit": 300})).await;
    assert_eq!(list_ids(&page["points"]), json!(ids[..300]));
}

#[tokio::test]
async fn stored_payload_with_the_reserved_key_is_returned_and_selected() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let field = r#""a":{"$serde_json::private::RawValue":"1"}"#;
    let item = raftvec_api::Item {
        id: Some(1.into()),
        vectors: vec![raftvec_api::Vector::new("", &[1.0, 0.0])],
        payload: format!(r#"{{{field},"b":2}}"#).into(),
        version: 0,
        sparse_vectors: Vec::new(),
    };
    let client = api.cluster.connect().unwrap().without_payload_key_check();
    let session = client
        .open_session("c")
        .with_timeout(std::time::Duration::from_mins(1));
    session.upsert(vec![item]).await.unwrap();
    for (selector, expected_payload) in [
        (json!(true), format!(r#"{{{field},"b":2}}"#)),
        (json!(["a"]), format!("{{{field}}}")),
        (json!({"exclude": ["a"]}), r#"{"b":2}"#.into()),
    ] {
        let body = json!({"with_payload": selector});
        let request = api.build_request(0, "POST /collections/c/points/scroll", body);
        let text = request.send().await.unwrap().text().await.unwrap();
        assert!(
            text.contains(&format!(r#""payload":{expected_payload}"#)),
            "{text}"
        );
    }
}

#[tokio::test]
async fn edit_at_the_reserved_key_is_refused_without_a_matching_item() {
    let api = Api::start_with_collection(build_configuration("Dot")).await;
    let key = "m.$serde_json::private::RawValue";
    let body = json!({"filter": {}, "key": key, "payload": {"x": 1}});
    let request = api.build_request(0, "POST /collections/c/points/payload", body);
    let response = request.send().await.unwrap();
    assert_eq!(response.status(), 400);
    assert!(response.text().await.unwrap().contains("is reserved"));
}

#[tokio::test]
async fn key_enters_an_array_only_at_brackets() {
    let owners = json!([{"owner": {"name": "a"}}, {"owner": [{"name": "a"}]}]);
    let api = start_with_payloads(owners).await;
    let build_filter = |key| json!({"must": {"key": key, "match": {"value": "a"}}});
    for (key, id) in [("owner.name", 0), ("owner[].name", 1)] {
        for (key, id) in [("owner.name", 0), ("owner[].name", 1)] {
            let page = api.call(SCROLL, json!({"filter": build_filter(key)})).await;
            assert_eq!(list_ids(&page["points"]), json!([id]), "{key}");
        }
        let index = json!({"field_name": key, "field_schema": "keyword"});
        api.call("PUT /collections/c/index", index).await;

        let body = json!({"query": [1, 0], "group_by": key});
        let result = api
            .call("POST /collections/c/points/query/groups", body)
            .await;
        assert_eq!(list_ids(&result["groups"][0]["hits"]), json!([id]), "{key}");

        let edit = json!({"filter": build_filter(key), "payload": {"key": key}});
        let result = api.call("POST /collections/c/points/payload", edit).await;
        assert_eq!(result["affected_count"], 1, "{key}");
    }
    let page = api
        .call(SCROLL, json!({"with_payload": ["owner.name", "key"]}))
        .await;
    let expected = json!({"owner": [], "key": "owner[].name"});
    assert_eq!(page["points"][1]["payload"], expected);
    api.call(DELETE, json!({"filter": build_filter("owner.name")}))
        .await;
    assert_eq!(list_ids(&api.call(SCROLL, "").await["points"]), json!([1]));
}

#[tokio::test]
async fn uuid_index_makes_all_spellings_match() {
    let uuid = "550e8400-e29b-41d4-a716-446655440000";
    let api = start_with_payloads(json!([
        {"user": uuid},
        {"user": uuid.to_uppercase()},
        {"user": [uuid.replace('-', "")]},
        {"user": format!("urn:uuid:{uuid}")},
        {"user": format!("{{{uuid}}}")},
        {"user": uuid.replace("55", "66")},
        {"user": "anonymous"},
    ]))
    .await;
    let build_body = |condition| json!({"filter": {"must": {"key": "user", "match": condition}}});
    let list_matches =
        async |condition| list_ids(&api.call(SCROLL, build_body(condition)).await["points"]);
    assert_eq!(list_matches(json!({"value": uuid})).await, json!([0]));

    let index = json!({"field_name": "user", "field_schema": "uuid"});
    api.call("PUT /collections/c/index", index).await;
    for (condition, expected) in [
        (
            json!({"value": uuid.to_uppercase()}),
            json!([0, 1, 2, 3, 4]),
        ),
        (
            json!({"any": [uuid, "anonymous"]}),
            json!([0, 1, 2, 3, 4, 6]),
        ),
        (json!({"except": [uuid]}), json!([5])),
        (json!({"value": "anonymous"}), json!([6])),
    ] {
        assert_eq!(list_matches(condition).await, expected);
    }
    // The other spellings fill each round of the search for the rest of group 0.
    let body = json!({"query": [-1, 0], "group_by": "user", "limit": 1, "group_size": 2});
    let result = api
        .call("POST /collections/c/points/query/groups", body)
        .await;
    assert_eq!(list_ids(&result["groups"][0]["hits"]), json!([0]));

    api.call(DELETE, build_body(json!({"value": uuid}))).await;
    assert_eq!(
        list_ids(&api.call(SCROLL, "").await["points"]),
        json!([5, 6])
    );
}

#[tokio::test]
async fn uuid_index_hides_no_group_with_another_kind_of_id() {
    let uuid = json!("550e8400-e29b-41d4-a716-446655440000");
    let ids = [uuid.clone(), json!("anonymous"), json!(17)];
    let users = std::iter::repeat_n(&uuid, 50).chain(&ids);
    let api = start_with_payloads(users.map(|user| json!({"user": user})).collect()).await;
    let index = json!({"field_name": "user", "field_schema": "uuid"});
    api.call("PUT /collections/c/index", index).await;
    let body = json!({"query": [-1, 0], "group_by": "user", "limit": 3, "group_size": 1});
    let result = api
        .call("POST /collections/c/points/query/groups", body)
        .await;
    assert_eq!(list_ids(&result["groups"]), json!(ids));
}
