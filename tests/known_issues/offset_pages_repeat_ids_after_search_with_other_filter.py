"""`offset` pages of one unchanged replica repeat ids if the same vector is searched with another filter.

Two users page through one query, each with a filter that selects half of the items.
With --control, the second user searches for another vector.
The low --graph-threshold stands for a table that is large enough to prefer its graph.
"""

import numpy as np

from harness.cluster import Cluster
from harness.recall_support import search_ids, wait_until_indexed
from harness.script import IS_CONTROL, run_script

COLLECTION, ITEM_COUNT, QUERY_COUNT, BATCH_SIZE, LIMIT = "/collections/c", 30_000, 4_000, 50, 10
rng = np.random.default_rng(1)
BASIS = rng.normal(size=(24, 128))


def generate_vectors(count):
    return (rng.normal(size=(count, len(BASIS))) @ BASIS).round(2)


def read_pages(cluster, queries, team, offset):
    condition = {"must": [{"key": "team", "match": {"value": team}}]}
    return search_ids(cluster, "c", queries, LIMIT, BATCH_SIZE, filter=condition, offset=offset)


def find_violations():
    with Cluster(1, options=["--graph-threshold=8000"]) as cluster:
        config = {"size": 128, "distance": "Euclid"}
        cluster.create_collection("c", vectors=config, replication_factor=1)
        schema = {"field_name": "team", "field_schema": "keyword"}
        cluster.call(0, "PUT", f"{COLLECTION}/index?wait=true", schema)
        for first_id in range(0, ITEM_COUNT, 2_000):
            ids = list(range(first_id, first_id + 2_000))
            payloads = [{"team": "ab"[item_id % 2]} for item_id in ids]
            batch = {"ids": ids, "vectors": generate_vectors(2_000).tolist(), "payloads": payloads}
            cluster.call(0, "PUT", f"{COLLECTION}/points?timeout=60", {"batch": batch})
        wait_until_indexed(cluster, "c", 150)
        repeating_count = 0
        for _ in range(QUERY_COUNT // BATCH_SIZE):
            queries, other_queries = generate_vectors(BATCH_SIZE), generate_vectors(BATCH_SIZE)
            first_pages = read_pages(cluster, queries, "a", 0)
            read_pages(cluster, other_queries if IS_CONTROL else queries, "b", 0)
            second_pages = read_pages(cluster, queries, "a", LIMIT)
            pairs = zip(first_pages, second_pages)
            repeating_count += sum(not set(first).isdisjoint(second) for first, second in pairs)
    return [f"{repeating_count} of {QUERY_COUNT} queries repeat an id"] if repeating_count else []


run_script(find_violations)
