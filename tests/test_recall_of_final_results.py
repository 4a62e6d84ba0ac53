"""Recall with a graph, for queries whose final result is a small part of what each shard returns.

A vector is the sum of a product's offset and a text's content. A duplicate has a query's content
and another product, so a graph search mostly misses it.
"""

import numpy as np
import pytest
from local_cluster import run_cluster, wait_until

DIMENSION, ITEM_COUNT = 128, 80_000
WARMUP_COUNT, MEASURED_COUNT, BATCH_SIZE = 400, 400, 20
PATH = "/collections/products"
# Only a duplicate has a greater score.
SCORE_THRESHOLD = 0.62


def normalize_rows(vectors):
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


class Products:
    def __init__(self, product_count):
        self.rng = np.random.default_rng(1)
        self.offsets = self.sample_directions(product_count)
        self.contents = 1.4 * self.sample_directions(ITEM_COUNT, 0.3)
        self.vectors = self.add_products(self.contents)

    def sample_directions(self, count, exponent=0.0):
        scales = np.arange(1, DIMENSION + 1) ** (-exponent / 2)
        return normalize_rows(self.rng.normal(size=(count, DIMENSION)) * scales)

    def add_products(self, contents):
        offsets = self.offsets[self.rng.integers(len(self.offsets), size=len(contents))]
        return normalize_rows(offsets + contents).round(4)

    def generate_queries(self, count):
        contents = self.contents[self.rng.integers(ITEM_COUNT, size=count)]
        return self.add_products(contents + 0.2 * self.sample_directions(count))


@pytest.fixture(scope="module", params=[(1, 400, 4000), (8, 200, 1000)], ids=["whole", "split"])
def tenant(request, binary, tmp_path_factory):
    """An HTTP client and the products of a tenant on one shard or on several.

    The low --graph-threshold stands for shards that are large enough to prefer their graphs.
    """
    shard_count, product_count, graph_threshold = request.param
    products, directory = Products(product_count), tmp_path_factory.mktemp("cluster")
    arguments = [f"--graph-threshold={graph_threshold}"]
    with (
        run_cluster(binary, directory, racks=["r1"], arguments=arguments) as cluster,
        cluster.nodes[0].connect() as http,
    ):
        vectors = {"size": DIMENSION, "distance": "Cosine"}
        spec = {"vectors": vectors, "shard_number": shard_count, "replication_factor": 1}
        http.put(PATH, json=spec).raise_for_status()
        index = {"field_name": "document", "field_schema": "integer"}
        http.put(f"{PATH}/index", json=index).raise_for_status()
        for ids in np.arange(ITEM_COUNT).reshape(-1, 2_000):
            batch = {"ids": ids.tolist(), "vectors": products.vectors[ids].tolist()}
            batch["payloads"] = [{"document": item_id // 2} for item_id in batch["ids"]]
            http.put(f"{PATH}/points?timeout=60", json={"batch": batch}).raise_for_status()
        wait_until(lambda: http.get(PATH).json()["result"]["status"] == "green")
        yield http, products


def build_threshold_query(vector):
    return {"query": vector, "limit": 50, "score_threshold": SCORE_THRESHOLD}


def build_prefetch_query(vector):
    return {"prefetch": {"query": vector, "limit": 50}, "query": vector, "limit": 2}


def build_mmr_query(vector):
    mmr = {"diversity": 0.0, "candidates_limit": 100}
    return {"query": {"nearest": vector, "mmr": mmr}, "limit": 2}


def build_plain_query(vector):
    return {"query": vector, "limit": 1}


@pytest.mark.parametrize(
    "build_query", [build_threshold_query, build_prefetch_query, build_mmr_query, build_plain_query]
)
def test_recall_holds_for_the_hits_that_the_caller_receives(tenant, build_query):
    http, products = tenant
    queries = products.generate_queries(WARMUP_COUNT + MEASURED_COUNT)
    recalls = measure_recalls(http, products, queries, build_query)
    assert len(recalls) > MEASURED_COUNT / 2
    assert np.mean(recalls) >= 0.95


def measure_recalls(http, products, queries, build_query):
    """Return the recall of each query after the warmup whose expected result is not empty."""
    searches, actual = list(map(build_query, queries.tolist())), []
    for start in range(0, len(searches), BATCH_SIZE):
        url = f"{PATH}/points/query/batch?timeout=60"
        response = http.post(url, json={"searches": searches[start:][:BATCH_SIZE]}, timeout=90)
        actual += [result["points"] for result in response.raise_for_status().json()["result"]]
    limit, threshold, recalls = searches[0]["limit"], searches[0].get("score_threshold", -1), []
    for query, hits in zip(queries[WARMUP_COUNT:], actual[WARMUP_COUNT:], strict=True):
        scores = products.vectors @ query
        ids = np.argpartition(-scores, limit)[:limit]
        if expected := set(ids[scores[ids] > threshold + 1e-3].tolist()):
            recalls.append(len(expected & {hit["id"] for hit in hits}) / len(expected))
    return recalls


def build_two_threshold_query(vector):
    prefetch = {"query": vector, "limit": 50, "score_threshold": 0.3}
    return build_threshold_query(vector) | {"prefetch": prefetch}


def build_formula_threshold_query(vector):
    prefetch = {"query": vector, "limit": 50}
    return build_threshold_query({"formula": "$score"}) | {"prefetch": prefetch}


@pytest.mark.parametrize("build_query", [build_two_threshold_query, build_formula_threshold_query])
def test_recall_holds_if_few_queries_pass_a_threshold_above_a_prefetch(tenant, build_query):
    http, products = tenant
    queries = products.add_products(1.4 * products.sample_directions(2_400, 0.3))
    queries[::40] = products.generate_queries(60)
    recalls = measure_recalls(http, products, queries, build_query)
    assert len(recalls) > 25
    assert np.mean(recalls) >= 0.95


def test_recall_holds_for_groups(tenant):
    http, products = tenant
    limit, recalls = 2, []
    for query in products.generate_queries(WARMUP_COUNT + MEASURED_COUNT):
        body = {"query": query.tolist(), "limit": limit, "group_by": "document", "group_size": 15}
        response = http.post(f"{PATH}/points/query/groups?timeout=60", json=body, timeout=90)
        actual = {group["id"] for group in response.raise_for_status().json()["result"]["groups"]}
        scores = products.vectors @ query
        expected = np.argpartition(-np.maximum(scores[::2], scores[1::2]), limit)[:limit]
        recalls.append(len(actual & set(expected.tolist())) / limit)
    assert np.mean(recalls[WARMUP_COUNT:]) >= 0.95
