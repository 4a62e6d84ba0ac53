"""Reads that collect several responses stay within the memory limit of their proxy."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

import pytest
from local_cluster import TIMEOUT_S, run_cluster, run_proxy

LIMIT_MIB = 256
SHARD_COUNT, TAGGED_ITEM_COUNT, TAG_COUNT = 40, 6000, 500
DIMENSION, EXAMPLE_COUNT, CLIENT_COUNT = 3072, 100, 200


@pytest.fixture(scope="module")
def node(binary, tmp_path_factory):
    with run_cluster(binary, tmp_path_factory.mktemp("node"), racks=["r1"]) as cluster:
        yield cluster.nodes[0]


@pytest.fixture
def proxy(binary, tmp_path, node):
    """A proxy on two cores, which aborts if it exceeds `LIMIT_MIB`."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    launcher = tmp_path / "launch"
    launcher.write_text(
        f"#!/bin/sh\nulimit -d {LIMIT_MIB << 10} && exec taskset -c {cores} '{binary}' \"$@\"\n"
    )
    launcher.chmod(0o700)
    with run_proxy(launcher, tmp_path, [node]) as server:
        server.wait_until_ready()
        yield server
        assert server.process.poll() is None, server.log_path.read_text()


def create_collection(node, name, points, batch_size=500, **options):
    path = f"/collections/{name}"
    with node.connect() as http:
        body = {"vectors": {"size": 2, "distance": "Dot"}} | options
        http.put(path, json=body).raise_for_status()
        for start in range(0, len(points), batch_size):
            batch = points[start : start + batch_size]
            http.put(f"{path}/points", json={"points": batch}).raise_for_status()
    return path


def send_request(server, path, body):
    with server.connect() as http:
        return http.post(path, json=body)


def get_result(server, path, body):
    return send_request(server, path, body).raise_for_status().json()["result"]


def check_concurrent_requests(proxy, path, body, expected):
    def send_on_own_connection(_):
        # The pool of an httpx client can close a connection that another thread is reading.
        with closing(HTTPConnection(proxy.url.removeprefix("http://"), timeout=TIMEOUT_S)) as http:
            headers = {"content-type": "application/json"}
            http.request("POST", f"{path}?timeout={TIMEOUT_S}", json.dumps(body), headers)
            response = http.getresponse()
            return response.status, json.load(response)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        for status, content in executor.map(send_on_own_connection, range(CLIENT_COUNT)):
            assert status == 429 or content["result"] == expected


@pytest.fixture(scope="module")
def tagged_path(node):
    """Each shard has about 75,000 distinct tags. The items of one parity share a negative one."""

    def build_point(index):
        tags = [-1 - index % 2, *range(index * TAG_COUNT, (index + 1) * TAG_COUNT)]
        return {"id": index, "vector": [1, 0], "payload": {"tags": tags}}

    points = [build_point(index) for index in range(TAGGED_ITEM_COUNT)]
    return create_collection(node, "tagged", points, shard_number=SHARD_COUNT)


def test_facet_of_many_values_is_exact_or_refused(node, proxy, tagged_path):
    path, body = f"{tagged_path}/facet", {"key": "tags", "limit": 4}

    def build_hits(item_count):
        counts = [(-2, item_count // 2), (-1, item_count // 2), (0, 1), (1, 1)]
        return {"hits": [{"value": value, "count": count} for value, count in counts]}

    # Between these sizes, first the merged table and then the shards' lists exceed the memory.
    statuses = []
    for item_count in range(1000, TAGGED_ITEM_COUNT + 1, 1000):
        condition = {"must": [{"has_id": list(range(item_count))}]}
        response = send_request(proxy, path, body | {"filter": condition})
        assert response.status_code == 429 or response.json()["result"] == build_hits(item_count)
        statuses.append(response.status_code)
    assert (statuses[0], statuses[-1]) == (200, 429)
    assert get_result(node, path, body) == build_hits(TAGGED_ITEM_COUNT)


def test_long_ordered_page_of_many_shards_is_merged(proxy, tagged_path):
    limit = 25_000
    body = {"order_by": {"key": "tags", "start_from": 0}, "limit": limit, "with_payload": False}
    points = get_result(proxy, f"{tagged_path}/points/scroll", body)["points"]
    entries = [(point["order_value"], point["id"]) for point in points]
    assert entries == [(value, value // TAG_COUNT) for value in range(limit)]


@pytest.fixture(scope="module")
def groups_path(node):
    """One item with the longest sparse vector, 1,000 tags, and a text of 500 KB."""
    sparse_vector = {"indices": list(range(1 << 16)), "values": [1] * (1 << 16)}
    point = {"id": 1, "vector": {"v1": [1, 0], "text": sparse_vector}}
    point["payload"] = {"tags": [*range(1000), "x" * 500_000]}
    vectors = {"v1": {"size": 2, "distance": "Dot"}}
    path = create_collection(node, "groups", [point], vectors=vectors, sparse_vectors={"text": {}})
    return f"{path}/points/query/groups"


@pytest.mark.parametrize("has_prefetch", [False, True])
def test_item_in_many_groups_is_not_copied_past_the_limit(proxy, groups_path, has_prefetch):
    query = {"query": [1, 0], "using": "v1"}
    body = query | {"group_by": "tags", "limit": 1000, "group_size": 1}
    body |= {"prefetch": query} if has_prefetch else {}
    assert len(get_result(proxy, groups_path, body)["groups"]) == 1000
    body["with_vector"] = True
    assert len(get_result(proxy, groups_path, body | {"limit": 10})["groups"]) == 10
    assert send_request(proxy, groups_path, body).status_code in (400, 429)


@pytest.fixture(scope="module")
def examples_path(node):
    points = [{"id": index, "vector": [index] * DIMENSION} for index in range(3 * EXAMPLE_COUNT)]
    vectors = {"size": DIMENSION, "distance": "Dot"}
    return create_collection(node, "examples", points, vectors=vectors) + "/points/query"


@pytest.mark.parametrize("strategy", ["average_vector", "sum_scores"])
def test_concurrent_recommendations_are_answered_or_refused(proxy, examples_path, strategy):
    examples = {"positive": list(range(EXAMPLE_COUNT, 2 * EXAMPLE_COUNT)), "strategy": strategy}
    body = {"query": {"recommend": examples | {"negative": list(range(EXAMPLE_COUNT))}}, "limit": 1}
    expected = get_result(proxy, examples_path, body)
    assert expected["points"][0]["id"] == 3 * EXAMPLE_COUNT - 1
    check_concurrent_requests(proxy, examples_path, body, expected)


def test_concurrent_mmr_queries_are_answered_or_refused(proxy, examples_path):
    query = {"nearest": 1, "mmr": {"candidates_limit": 3 * EXAMPLE_COUNT}}
    body = {"query": query, "limit": 30, "params": {"exact": True}}
    check_concurrent_requests(proxy, examples_path, body, get_result(proxy, examples_path, body))


def test_batch_does_not_keep_the_hits_before_its_offsets(node, proxy):
    payload = {"text": "x" * 4500}
    points = [{"id": index, "vector": [-index, 0], "payload": payload} for index in range(100)]
    path = create_collection(node, "pages", points) + "/points/query/batch"
    search = {"query": [1, 0], "params": {"exact": True}, "with_payload": True}
    results = get_result(proxy, path, {"searches": 1000 * [search | {"offset": 99, "limit": 1}]})
    hits = [(hit["id"], hit["payload"]) for result in results for hit in result["points"]]
    assert hits == 1000 * [(99, payload)]
