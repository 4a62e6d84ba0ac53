"""With Dot, queries of a dense topic that has 1% of the items have a mean recall below 0.95, on unchanged data.

Trigger: one import with 150 ordinary topics, and four topics of 1,400 items that have a lower variance.
`--control` uses Euclid for the same vectors.
"""

import os

import numpy as np
from search_cluster import IS_CONTROL, MIN_RECALL, SEED, BruteForce, Cluster, run_main

DIMENSION, ROW_COUNT, RARE_TOPIC_COUNT, RARE_TOPIC_SIZE, QUERY_COUNT = 128, 130_000, 4, 1400, 300
RARE_NOISE = float(os.environ.get("RARE_NOISE", 0.35))
METRIC = "Euclid" if IS_CONTROL else "Dot"


def find_failures():
    rng, failures = np.random.default_rng(SEED), []
    spectrum = np.arange(1, DIMENSION + 1) ** -0.3
    spectrum = (spectrum / np.sqrt((spectrum**2).mean())).astype(np.float32)

    def draw_noise(count):
        return rng.standard_normal((count, DIMENSION), dtype=np.float32) * spectrum

    topics, rare_topics = draw_noise(150), draw_noise(RARE_TOPIC_COUNT) / spectrum
    rows = topics[rng.integers(len(topics), size=ROW_COUNT)] + 0.7 * draw_noise(ROW_COUNT)
    rare_rows = np.repeat(rare_topics, RARE_TOPIC_SIZE, 0)
    vectors = np.vstack([rows, rare_rows + RARE_NOISE * draw_noise(len(rare_rows))])
    with Cluster(1) as cluster:
        cluster.create_collection("c", DIMENSION, METRIC)
        cluster.import_vectors("c", vectors)
        cluster.wait_indexed("c")
        for index, topic in enumerate(rare_topics):
            queries = topic + RARE_NOISE * draw_noise(QUERY_COUNT)
            reference = BruteForce(vectors, queries, METRIC, max_k=45)
            for k in (10, 20, 30, 45):
                recall, error, violations = reference.compute_recall(
                    cluster.query_points("c", queries, k), k
                )
                line = f"topic={index} k={k} recall={recall:.3f} error={error:.3f}"
                print(line, violations or "")
                if recall + 3 * error < MIN_RECALL:
                    failures.append(line)
        lines = cluster.send_request(0, "GET", "/metrics")[1].decode().splitlines()
        names = ("graph_searches", "scans", "recall")
        print(
            *(
                line
                for line in lines
                if line.startswith(tuple(f"raftvec_replica_{name}" for name in names))
            ),
            sep="\n",
        )
    return failures


run_main(find_failures)
