"""Query pages with an offset: MMR, and candidates that together exceed the response size limit."""

import pytest

TENANTS = ["acme", "globex"]


@pytest.fixture
def path(http, collection):
    """The URL path of a collection with tenants, which is deleted afterwards."""
    path = f"/collections/{collection}"
    body = {"vectors": {"size": 1, "distance": "Euclid"}, "sharding_method": "custom"}
    http.put(path, json=body).raise_for_status()
    yield path
    http.delete(path)


def upsert_points(http, path, tenant, points):
    body = {"shard_key": tenant, "points": points}
    http.put(f"{path}/points?timeout=60", json=body, timeout=90).raise_for_status()


def send_query(http, path, **fields):
    body = {"shard_key": TENANTS, **fields}
    return http.post(f"{path}/points/query?timeout=60", json=body, timeout=90)


def query_points(http, path, **fields):
    response = send_query(http, path, **fields)
    assert response.is_success, response.text
    return response.json()["result"]["points"]


@pytest.mark.parametrize("candidates_limit", [None, 50])
def test_mmr_pages_are_full_and_list_each_id_once(http, path, candidates_limit):
    upsert_points(http, path, "acme", [{"id": id_, "vector": [id_]} for id_ in range(50)])
    query = {"nearest": [0], "mmr": {"diversity": 0.9, "candidates_limit": candidates_limit}}
    pages = [query_points(http, path, query=query, offset=offset) for offset in range(0, 60, 10)]
    assert [len(page) for page in pages] == [10, 10, 10, 10, 10, 0]
    assert sorted(hit["id"] for page in pages for hit in page) == list(range(50))


def test_size_limit_applies_only_to_the_hits_of_the_page(http, path):
    payloads = {"acme": {"text": "x" * 100_000}, "globex": {"text": "y"}}
    for first_id in range(0, 700, 20):
        for tenant, payload in payloads.items():
            ids = range(first_id, first_id + 20)
            points = [{"id": id_, "vector": [id_], "payload": payload} for id_ in ids]
            upsert_points(http, path, tenant, points)
    for fields in [
        {"query": [0], "offset": 690, "shard_key": "acme"},
        {"query": [0], "offset": 691},
        {"offset": 691},
        {"query": {"nearest": [0], "mmr": {"candidates_limit": 700}}},
    ]:
        hits = query_points(http, path, with_payload=False, **fields)
        assert len(hits) == 10
        expected = [{**hit, "payload": payloads[hit["shard_key"]]} for hit in hits]
        assert query_points(http, path, with_payload=True, **fields) == expected
    response = send_query(
        http, path, query=[0], shard_key="acme", offset=1, limit=699, with_payload=True
    )
    assert response.status_code == 400
    assert "exceeds" in response.text
