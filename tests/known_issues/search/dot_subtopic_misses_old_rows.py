"""With Dot, queries of an upserted dense subtopic miss older items with greater products.

A deletion of the subtopic's best items lowers the recall further. The control uses Euclid.
"""

import os
import time

import numpy as np
from search_cluster import IS_CONTROL, MIN_RECALL, BruteForce, Cluster, run_main

DIMENSION, BASE_COUNT, QUERY_COUNT = 64, 130_000, 400
TOPIC_COUNT, TOPIC_SIZE, DELETED_COUNT = 8, 1100, 150
METRIC, SEED = "Euclid" if IS_CONTROL else "Dot", int(os.environ.get("SEED", "2"))


def find_failures():
    random, failures = np.random.default_rng(SEED), []

    def draw_noise(count):
        return random.standard_normal((count, DIMENSION))

    topics = draw_noise(40)
    vectors = topics[random.integers(40, size=BASE_COUNT)] + 0.7 * draw_noise(BASE_COUNT)
    centers = 0.9 * topics[:TOPIC_COUNT] + 0.7 * draw_noise(TOPIC_COUNT)
    subtopics = [center + 0.3 * draw_noise(TOPIC_SIZE) for center in centers]
    vectors = np.vstack([vectors, *subtopics]).astype("f4")
    is_live = np.ones(len(vectors), bool)
    for center in centers:
        is_live[BASE_COUNT + np.argsort(-vectors[BASE_COUNT:] @ center)[:DELETED_COUNT]] = False
    queries = [(center + 0.3 * draw_noise(QUERY_COUNT)).astype("f4") for center in centers]
    with Cluster(1) as cluster:

        def check_recall(label, mask):
            for k in (1, 10):
                for topic, topic_queries in enumerate(queries):
                    reference = BruteForce(vectors, topic_queries, METRIC, mask, max_k=10)
                    results = cluster.query_points("items", topic_queries, k)
                    recall, error, violations = reference.compute_recall(results, k)
                    summary = f"{label}: topic={topic} k={k} recall={recall:.3f} {violations or ''}"
                    print(summary)
                    if recall + 3 * error < MIN_RECALL or violations:
                        failures.append(summary)

        cluster.create_collection("items", DIMENSION, METRIC)
        cluster.import_vectors("items", vectors[:BASE_COUNT])
        cluster.wait_indexed("items")
        for start in range(BASE_COUNT, len(vectors), TOPIC_SIZE):
            ids = np.arange(start, start + TOPIC_SIZE)
            cluster.upsert_vectors("items", ids, vectors[ids])
            cluster.wait_indexed("items")
            time.sleep(0.5)
        check_recall("before the deletion", None)
        cluster.delete_ids("items", np.flatnonzero(~is_live))
        cluster.wait_indexed("items")
        time.sleep(3)
        check_recall("after the deletion", is_live)
    return failures


run_main(find_failures)
