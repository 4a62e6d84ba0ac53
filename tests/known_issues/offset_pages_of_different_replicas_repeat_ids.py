"""Approximate offset pages repeat ids if they come from different replicas.

With --control, the table has no graph.
The low --graph-threshold stands for a table that is large enough to prefer its graph.
"""

import numpy as np

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script, wait_until

COLLECTION, LOCAL_ROUTING = "/collections/c", {"x-raftvec-routing": "local"}


def find_violations():
    rng = np.random.default_rng(1)
    centers = rng.normal(size=(16, 128))

    def generate_vectors(count):
        return (rng.normal(size=(count, 16)) @ centers).round(2).tolist()

    with Cluster(options=[] if IS_CONTROL else ["--graph-threshold=8000"]) as cluster:
        cluster.create_collection("c", vectors={"size": 128, "distance": "Euclid"})
        for first_id in range(0, 60_000, 2_000):
            ids = list(range(first_id, first_id + 2_000))
            batch = {"ids": ids, "vectors": generate_vectors(2_000)}
            cluster.call(0, "PUT", f"{COLLECTION}/points?timeout=60", {"batch": batch})

        def is_indexed(node):
            return cluster.call(node, "GET", COLLECTION, None, LOCAL_ROUTING)["status"] == "green"

        wait_until(lambda: all(map(is_indexed, range(3))), 200)
        repeating_count = 0
        for vector in generate_vectors(200):
            ids = set()
            for page_index in range(5):
                node = page_index % 3
                body = {"query": vector, "offset": 10 * page_index}
                page = cluster.call(node, "POST", f"{COLLECTION}/points/query", body, LOCAL_ROUTING)
                ids |= {hit["id"] for hit in page["points"]}
            repeating_count += len(ids) != 50
    return [f"{repeating_count} of 200 queries repeat an id"] if repeating_count else []


run_script(find_violations)
