"""Each documented limit on size and nesting accepts its value, and refuses the next one."""

import json

import pytest


def nest_value(value, depth, wrap):
    for _ in range(depth):
        value = wrap(value)
    return value


def build_upsert(**fields):
    return "PUT", "points", {"points": [{"id": 1, "vector": [1], **fields}]}


def build_count(condition):
    return "POST", "points/count", {"filter": condition}


def build_filter_of_size(byte_count):
    overhead = len('{"must":{"key":"a","match":{"value":""}}}')
    return build_count({"must": {"key": "a", "match": {"value": "x" * (byte_count - overhead)}}})


def build_nested_filter(depth):
    return build_count(nest_value({"has_id": [1]}, depth - 1, lambda inner: {"must_not": [inner]}))


LIMITS = {
    "id bytes": (1024, lambda size: build_upsert(id="x" * size)),
    "payload bytes": (1 << 20, lambda size: build_upsert(payload={"a": "x" * (size - 8)})),
    "payload depth": (
        127,
        lambda depth: build_upsert(payload=nest_value(1, depth, lambda inner: {"a": inner})),
    ),
    "ids": (100_000, lambda count: ("POST", "points/delete", {"points": list(range(count))})),
    "k": (1000, lambda k: ("POST", "points/query", {"query": [1], "limit": k})),
    "page": (100_000, lambda limit: ("POST", "points/scroll", {"limit": limit})),
    "searches": (
        1000,
        lambda count: ("POST", "points/query/batch", {"searches": count * [{"query": [1]}]}),
    ),
    "selector bytes": (
        16 << 10,
        lambda size: ("POST", "points/scroll", {"with_payload": ["x" * (size - 4)]}),
    ),
    "filter bytes": (4 << 20, build_filter_of_size),
    "filter depth": (40, build_nested_filter),
    "conditions": (4096, lambda count: build_count({"must": (count - 1) * [{"has_id": [1]}]})),
}


@pytest.fixture
def path(http, collection):
    path = f"/collections/{collection}"
    http.put(path, json={"vectors": {"size": 1, "distance": "Dot"}}).raise_for_status()
    yield path
    http.delete(path)


@pytest.mark.parametrize("name", LIMITS)
def test_limit_is_exact(http, path, name):
    limit, build_request = LIMITS[name]

    def send_request(size):
        method, route, body = build_request(size)
        content = json.dumps(body, separators=(",", ":"))
        return http.request(method, f"{path}/{route}", content=content)

    refusal = send_request(limit + 1)
    assert refusal.status_code == 400
    assert ("recursion limit" if name == "payload depth" else str(limit)) in refusal.text
    assert http.get(path).json()["result"]["points_count"] == 0
    send_request(limit).raise_for_status()
    http.post(f"{path}/points/scroll", json={"with_payload": ["a"]}).raise_for_status()


def test_body_size_is_limited(http, path):
    limit = 64 << 20
    assert http.post(f"{path}/points/count", content=b"{}".ljust(limit)).status_code == 200
    refusal = http.post(f"{path}/points/count", content=b"{}".ljust(limit + 1))
    assert refusal.status_code == 400
    assert str(limit) in refusal.text


def test_status_counts_the_refusals_of_an_incomplete_generation(http, collection):
    path, parameters = f"/collections/{collection}", {"size": 1, "distance": "Dot"}
    http.put(path, json={"vectors": {"v1": parameters}}).raise_for_status()
    points = [{"id": 1, "vector": {"v1": [1]}}]
    http.put(f"{path}/points", json={"points": points}).raise_for_status()
    http.put(f"/raftvec{path}/generations/v2", json=parameters).raise_for_status()
    response = http.post(f"{path}/points/query", json={"query": [1], "using": "v2"})
    assert response.json()["status"]["code"] in http.get("/raftvec/cluster").text
    http.delete(path).raise_for_status()
