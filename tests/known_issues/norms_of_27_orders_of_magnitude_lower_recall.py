"""With Euclid and norms from 1e-15 to 1e12 in one tenant, the mean recall is under 0.95.

`--control` keeps the norms equal.
"""

import numpy as np

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

ROW_COUNT, QUERY_COUNT, DIMENSION = 20_000, 500, 32


def find_violations():
    random, count = np.random.default_rng(1), ROW_COUNT + QUERY_COUNT
    vectors = random.standard_normal((40, DIMENSION))[random.integers(40, size=count)]
    vectors += 0.8 * random.standard_normal((count, DIMENSION))
    if not IS_CONTROL:
        vectors *= 10 ** random.uniform(-16, 11, (count, 1))
    vectors = vectors.astype(np.float32).tolist()
    with Cluster(node_count=1) as cluster:
        cluster.create_collection(
            "items", replication_factor=1, vectors={"size": DIMENSION, "distance": "Euclid"}
        )
        for start in range(0, ROW_COUNT, 500):
            points = [{"id": row, "vector": vectors[row]} for row in range(start, start + 500)]
            cluster.call(0, "PUT", "/collections/items/points?wait=true", {"points": points})

        def find_distance(vector, is_exact):
            body = {"query": vector, "limit": 1, "params": {"exact": is_exact}}
            result = cluster.call(0, "POST", "/collections/items/points/query", body)
            return result["points"][0]["score"]

        queries = vectors[ROW_COUNT:]
        recall = np.mean([find_distance(q, False) <= find_distance(q, True) for q in queries])
        return [] if recall >= 0.95 else [f"recall={recall:.3f} at k=1; expected at least 0.95"]


run_script(find_violations)
