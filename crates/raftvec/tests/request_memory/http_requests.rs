//! HTTP requests that take much more memory than their size. None adds an item, so all that they
//! allocate belongs to the request.

use serde_json::{Map, Value, json};

use crate::ELEMENT_COUNT;

pub struct HttpRequest {
    pub name: &'static str,
    /// The method, a space, and the path after `/collections/`.
    pub route: String,
    pub body: Value,
    pub expected_status: u16,
}

fn repeat_value(value: Value, count: u64) -> Value {
    vec![value; count as usize].into()
}

fn list_names(count: u64, length: usize) -> Value {
    Value::from_iter((0..count).map(|index| format!("{index:0length$}")))
}

pub fn list_http_requests() -> Vec<HttpRequest> {
    let ids = Value::from_iter(0..ELEMENT_COUNT);
    let vectors = repeat_value(json!([1, 1]), ELEMENT_COUNT);
    let points = Value::from_iter((0..ELEMENT_COUNT).map(|id| json!({"id": id, "vector": [1, 1]})));
    let versioned_points = Value::from_iter(
        (0..ELEMENT_COUNT).map(|id| json!({"id": id, "version": 1, "vector": [1, 1]})),
    );
    let long_vectors =
        Value::from_iter((0..300).map(|id| json!({"id": id, "vector": vec![1; 4_096]})));
    let matches =
        json!({"must_not": repeat_value(json!({"key": "k", "match": {"value": 1}}), 1_700)});
    let empty_checks = json!({"should": repeat_value(json!({"is_empty": {"key": "k"}}), 4_000)});
    let many_keys =
        Map::from_iter((0..ELEMENT_COUNT).map(|index| (format!("{index:x}"), json!(0))));
    let tenant_search = json!({"query": [1, 1], "limit": 1, "shard_key": list_names(100, 1)});
    let mut requests = Vec::new();
    let mut add_request = |name, route: &str, expected_status, body| {
        requests.push(HttpRequest {
            name,
            route: route.to_owned(),
            body,
            expected_status,
        });
    };
    for collection in ["single", "sharded"] {
        let mut add_request = |name, method, path, expected_status, body| {
            add_request(
                name,
                &format!("{method} {collection}/points{path}"),
                expected_status,
                body,
            );
        };
        add_request(
            "points",
            "PUT",
            "",
            200,
            json!({"points": points, "update_mode": "update_only"}),
        );
        add_request(
            "columns",
            "PUT",
            "",
            200,
            json!({"batch": {"ids": ids, "vectors": vectors}, "update_mode": "update_only"}),
        );
        add_request(
            "long vectors",
            "PUT",
            "",
            400,
            json!({"points": long_vectors}),
        );
        add_request(
            "long generation",
            "PUT",
            "",
            404,
            json!({"batch": {"ids": ids, "vectors": {"g".repeat(255): vectors}}}),
        );
        add_request("vectors", "PUT", "/vectors", 404, json!({"points": points}));
        add_request("ids", "POST", "", 200, json!({"ids": ids}));
        add_request("ids", "POST", "/delete", 200, json!({"points": ids}));
        add_request("ids", "POST", "/payload/clear", 404, json!({"points": ids}));
        for (name, ids) in [
            ("string ids", list_names(ELEMENT_COUNT, 36)),
            ("long ids", list_names(5_000, 1_024)),
        ] {
            add_request(name, "POST", "", 200, json!({"ids": ids}));
            add_request(name, "POST", "/delete", 200, json!({"points": ids}));
        }
        add_request(
            "id filter",
            "POST",
            "/delete",
            200,
            json!({"filter": {"must": {"has_id": ids}}}),
        );
        add_request(
            "id filter",
            "POST",
            "/scroll",
            200,
            json!({"filter": {"must": {"has_id": ids}}}),
        );
        add_request(
            "conditions",
            "POST",
            "/count",
            200,
            json!({"filter": empty_checks}),
        );
        add_request(
            "conditions",
            "POST",
            "/delete",
            200,
            json!({"filter": empty_checks}),
        );
        add_request(
            "payload keys",
            "POST",
            "/payload",
            200,
            json!({"filter": {}, "payload": many_keys}),
        );
        add_request(
            "deleted keys",
            "POST",
            "/payload/delete",
            200,
            json!({"filter": {}, "keys": list_names(256, 1_024)}),
        );
        add_request(
            "selected keys",
            "POST",
            "/query",
            200,
            json!({"query": [1, 1], "with_payload": list_names(2_000, 1)}),
        );
        add_request(
            "filters",
            "POST",
            "/query/batch",
            200,
            json!({"searches": repeat_value(json!({"query": [1, 1], "filter": matches}), 10)}),
        );
        add_request(
            "searches",
            "POST",
            "/query/batch",
            200,
            json!({"searches": repeat_value(json!({"query": [1, 1]}), 200)}),
        );
    }
    add_request(
        "backfill",
        "POST ../raftvec/collections/single/backfill",
        200,
        json!({"points": versioned_points}),
    );
    add_request(
        "tenants",
        "POST tenants/points/query/batch",
        200,
        json!({"searches": repeat_value(tenant_search.clone(), 100)}),
    );
    add_request(
        "long collection name",
        &format!("POST {}/points/query/batch", "c".repeat(5_000)),
        400,
        json!({"searches": repeat_value(tenant_search, 100)}),
    );
    add_request(
        "objects",
        "POST single/points/count",
        400,
        json!({"filter": repeat_value(json!({"a": 0}), ELEMENT_COUNT)}),
    );
    add_request(
        "generations",
        "PUT single/points",
        400,
        json!({"points": [{"id": 1, "vector": many_keys}]}),
    );
    add_request(
        "quoted string",
        "POST single/points/query",
        400,
        json!({"query": [], "using": "\u{7f}".repeat(2 << 20)}),
    );
    add_request(
        "shard indexes",
        "POST ../raftvec/collections/tenants/move-tenant",
        400,
        json!({"shard_key": "a", "shard_indexes": repeat_value(json!(0), 500_000)}),
    );
    requests.extend(list_hybrid_requests());
    requests
}

fn list_hybrid_requests() -> Vec<HttpRequest> {
    let create_document = |term_count: u64| {
        let words = Vec::from_iter((0..term_count).map(|index| format!("{index:x}")));
        json!({"text": words.join(" "), "model": "qdrant/bm25"})
    };
    let create_upsert = |count: u64, vector: Value| {
        let points = (0..count).map(|id| json!({"id": id, "vector": {"": [1, 1], "text": vector}}));
        json!({"points": Value::from_iter(points), "update_mode": "update_only"})
    };
    let create_fusion =
        |part: Value| json!({"prefetch": repeat_value(part, 64), "query": {"fusion": "rrf"}});
    let terms =
        json!({"indices": Value::from_iter(0..1_000), "values": repeat_value(json!(1), 1_000)});
    let formula = json!({"sum": repeat_value(json!(1), 1_000)});
    let formula_part = json!({"prefetch": {"query": [1, 1]}, "query": {"formula": formula}});
    let writes = [
        (
            "short texts",
            create_upsert(ELEMENT_COUNT, create_document(1)),
        ),
        ("long texts", create_upsert(200, create_document(4_000))),
        ("sparse vectors", create_upsert(800, terms.clone())),
    ];
    let queries = [
        (
            "texts",
            create_fusion(json!({"query": create_document(1_000), "using": "text"})),
        ),
        (
            "sparse vectors",
            create_fusion(json!({"query": terms, "using": "text"})),
        ),
        (
            "formulas",
            json!({"prefetch": repeat_value(formula_part, 32), "query": {"fusion": "rrf"}}),
        ),
    ];
    let writes = writes.map(|request| ("PUT hybrid/points", request));
    let queries = queries.map(|request| ("POST hybrid/points/query", request));
    Vec::from_iter(
        writes
            .into_iter()
            .chain(queries)
            .map(|(route, (name, body))| HttpRequest {
                name,
                route: route.to_owned(),
                body,
                expected_status: 200,
            }),
    )
}
