"""Approximate offset pages repeat ids on one unchanged replica, if the tenant has a graph.

A page repeats the searches of the earlier pages to exclude their hits, but an audited search
returns other hits than the graph does.
With --control, the table has no graph.
The low --graph-threshold stands for a table that is large enough to prefer its graph.
"""

import numpy as np

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script, wait_until

COLLECTION, QUERY_COUNT, PAGE_COUNT, LIMIT = "/collections/c", 200, 5, 10


def find_violations():
    rng = np.random.default_rng(1)
    centers = rng.normal(size=(16, 128))

    def generate_vectors(count):
        return (rng.normal(size=(count, 16)) @ centers).astype(np.float32)

    options = [] if IS_CONTROL else ["--graph-threshold=8000"]
    with Cluster(1, options=options) as cluster:
        config = {"size": 128, "distance": "Euclid"}
        cluster.create_collection("c", vectors=config, replication_factor=1)
        np.save(cluster.root / "vectors.npy", generate_vectors(60_000))
        cluster.check_command(0, "import", "c", cluster.root / "vectors.npy", "--first-id=0")
        wait_until(lambda: cluster.call(0, "GET", COLLECTION)["status"] == "green", 200)

        def has_repeated_id(vector):
            ids = []
            for page_index in range(PAGE_COUNT):
                body = {"query": vector, "limit": LIMIT, "offset": LIMIT * page_index}
                page = cluster.call(0, "POST", f"{COLLECTION}/points/query", body)
                ids += [hit["id"] for hit in page["points"]]
            return len(set(ids)) < len(ids)

        counts = [
            sum(map(has_repeated_id, generate_vectors(QUERY_COUNT).tolist())) for _ in range(2)
        ]
    return [f"{counts} of {QUERY_COUNT} queries each repeat an id"] if any(counts) else []


run_script(find_violations)
