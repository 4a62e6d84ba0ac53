"""Query pages: approximate ones, MMR, and candidates that exceed the response size limit."""

import numpy as np
import pytest
from local_cluster import run_cluster, run_proxy, wait_until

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


def test_approximate_pages_repeat_no_id(binary, tmp_path):
    rng = np.random.default_rng(1)
    centers = rng.normal(size=(16, 128))

    def generate_vectors(count):
        return (rng.normal(size=(count, 16)) @ centers).round(2).tolist()

    path, local = "/collections/first", {"x-raftvec-routing": "local"}
    with run_cluster(binary, tmp_path) as cluster, cluster.nodes[0].connect() as http:
        http.put(path, json={"vectors": {"size": 128, "distance": "Euclid"}}).raise_for_status()
        for first_id in range(0, 60_000, 2_000):
            ids = list(range(first_id, first_id + 2_000))
            batch = {"ids": ids, "vectors": generate_vectors(2_000)}
            http.put(f"{path}/points?timeout=60", json={"batch": batch}).raise_for_status()
        wait_until(lambda: http.get(path, headers=local).json()["result"]["status"] == "green")
        vectors = generate_vectors(200)
        for vector in vectors:
            searches = [{"query": vector, "offset": offset} for offset in range(0, 50, 10)]
            url = f"{path}/points/query/batch?timeout=60"
            pages = http.post(url, json={"searches": searches}, headers=local).json()["result"]
            assert len({hit["id"] for page in pages for hit in page["points"]}) == 50

        # Each page of a cursor is read from another replica, or through the proxy.
        with (
            run_proxy(binary, tmp_path, cluster.nodes) as proxy,
            proxy.connect() as proxy_http,
            cluster.nodes[1].connect() as second_http,
            cluster.nodes[2].connect() as third_http,
        ):
            proxy.wait_until_ready()
            found_count = 0
            for vector in vectors[:20]:
                hits, cursor = [], {}
                for client in [http, second_http, proxy_http, third_http, http]:
                    body = {"query": vector, "search_after": cursor}
                    headers = {} if client is proxy_http else local
                    response = client.post(
                        f"{path}/points/query?timeout=60", json=body, headers=headers
                    )
                    hits += response.json()["result"]["points"]
                    cursor = {"score": hits[-1]["score"], "id": hits[-1]["id"]}
                keys = [(hit["score"], hit["id"]) for hit in hits]
                assert len(keys) == 50
                assert keys == sorted(set(keys))
                exact_hits = query_points(
                    http, path, shard_key=None, query=vector, limit=50, params={"exact": True}
                )
                found_count += sum(hit in hits for hit in exact_hits)
            assert found_count >= 0.95 * 20 * 50


def test_offset_pages_of_one_replica_with_a_graph_repeat_no_id(binary, tmp_path):
    """The low --graph-threshold stands for a table that is large enough to prefer its graph."""
    rng = np.random.default_rng(1)
    centers = rng.normal(size=(16, 128))

    def generate_vectors(count):
        return (rng.normal(size=(count, 16)) @ centers).round(2).tolist()

    path, arguments = "/collections/first", ["--graph-threshold=8000"]
    with (
        run_cluster(binary, tmp_path, racks=["r1"], arguments=arguments) as cluster,
        cluster.nodes[0].connect() as http,
    ):
        body = {"vectors": {"size": 128, "distance": "Euclid"}, "replication_factor": 1}
        http.put(path, json=body).raise_for_status()
        for first_id in range(0, 60_000, 2_000):
            ids = list(range(first_id, first_id + 2_000))
            batch = {"ids": ids, "vectors": generate_vectors(2_000)}
            http.put(f"{path}/points?timeout=60", json={"batch": batch}).raise_for_status()
        wait_until(lambda: http.get(path).json()["result"]["status"] == "green")
        for vector in generate_vectors(400):
            pages = [
                query_points(http, path, shard_key=None, query=vector, limit=10, offset=offset)
                for offset in range(0, 50, 10)
            ]
            assert len({hit["id"] for page in pages for hit in page}) == 50
