"""After a shuffled import, queries miss the items of distant topics that have 15 or 50 of 150,000 items.

In the control, each of those topics has 500 items.
"""

import numpy as np
from search_cluster import (
    IS_CONTROL,
    MIN_RECALL,
    SEED,
    BruteForce,
    Cluster,
    normalize_rows,
    run_main,
)

ITEM_COUNT, DIMENSION, QUERY_COUNT = 150_000, 128, 150
TOPIC_SIZES = (500,) * 6 if IS_CONTROL else (15, 15, 15, 50, 50, 50)


def main():
    random = np.random.default_rng(SEED)

    def sample_spectrum(count):
        return random.standard_normal((count, DIMENSION)) / np.sqrt(np.arange(1, DIMENSION + 1))

    centers, projection = sample_spectrum(200), random.standard_normal((DIMENSION, DIMENSION))
    offsets = normalize_rows(random.standard_normal((len(TOPIC_SIZES) + 1, DIMENSION)))

    def generate_vectors(count, topic):
        content = (centers[random.integers(200, size=count)] + sample_spectrum(count)) @ projection
        return normalize_rows(content) + offsets[topic]

    sizes = enumerate((ITEM_COUNT, *TOPIC_SIZES))
    vectors, failures = np.vstack([generate_vectors(size, topic) for topic, size in sizes]), []
    random.shuffle(vectors)
    with Cluster(1) as cluster:
        cluster.create_collection("items", DIMENSION, "Cosine")
        cluster.import_vectors("items", vectors)
        cluster.wait_indexed("items")
        for topic, size in enumerate(TOPIC_SIZES, 1):
            queries = generate_vectors(QUERY_COUNT, topic)
            reference = BruteForce(vectors, queries, "Cosine", max_k=10)
            results = cluster.query_points("items", queries, 10)
            recall, error, _ = reference.compute_recall(results, 10)
            summary = f"topic={topic} size={size} recall={recall:.3f} error={error:.3f}"
            print(summary)
            if recall + 2 * error < MIN_RECALL:
                failures.append(summary)
    return failures


run_main(main)
