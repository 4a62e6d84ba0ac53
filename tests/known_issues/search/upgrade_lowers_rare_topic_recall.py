"""After an upgrade from 0.2.0, queries miss the items of topics that 0.2.0 linked in several components.

Release 0.2.0 imports 120,000 items. It then upserts a distant topic of 900 items, followed by
9,000 ordinary items. BINARY opens the data directory. The control performs the writes with BINARY too.
"""

import os
import time

import numpy as np
import search_cluster
from search_cluster import (
    IS_CONTROL,
    MIN_RECALL,
    SEED,
    BruteForce,
    Cluster,
    normalize_rows,
    run_main,
)

OLD_BINARY = os.environ["RAFTVEC_VERSION_2_BINARY"]
ITEM_COUNT, TOPIC_COUNT, TOPIC_SIZE, LATER_ITEM_COUNT, DIMENSION, QUERY_COUNT = (
    120_000,
    1,
    900,
    9000,
    128,
    800,
)


def main():
    random, new_binary = np.random.default_rng(SEED), search_cluster.BINARY

    def sample_spectrum(count):
        return random.standard_normal((count, DIMENSION)) / np.sqrt(np.arange(1, DIMENSION + 1))

    centers, projection = sample_spectrum(200), random.standard_normal((DIMENSION, DIMENSION))
    offsets = normalize_rows(random.standard_normal((TOPIC_COUNT + 1, DIMENSION)))

    def generate_vectors(count, source):
        content = (centers[random.integers(200, size=count)] + sample_spectrum(count)) @ projection
        return normalize_rows(normalize_rows(content) + offsets[source])

    parts, sources = [generate_vectors(ITEM_COUNT, 0)], range(1, TOPIC_COUNT + 1)
    for source in sources:
        parts += [generate_vectors(TOPIC_SIZE, source), generate_vectors(LATER_ITEM_COUNT, 0)]
    vectors, queries = (
        np.vstack(parts),
        [generate_vectors(QUERY_COUNT, source) for source in sources],
    )
    references = [BruteForce(vectors, part, "Cosine", max_k=10) for part in queries]
    search_cluster.BINARY, failures = new_binary if IS_CONTROL else OLD_BINARY, []
    with Cluster(1) as cluster:
        cluster.create_collection("items", DIMENSION, "Cosine")
        cluster.import_vectors("items", parts[0])
        cluster.wait_indexed("items")
        cluster.upsert_vectors(
            "items", range(ITEM_COUNT, len(vectors)), vectors[ITEM_COUNT:], batch_size=100
        )
        cluster.wait_indexed("items")
        time.sleep(10)
        cluster.processes[0].terminate()
        cluster.processes[0].wait()
        search_cluster.BINARY = new_binary
        cluster.start_node(0)
        cluster.wait_ready()
        # The ordinary queries complete the first query sample after the new calibration.
        for delay_s in (0, 25, 10):
            time.sleep(delay_s)
            cluster.query_points("items", generate_vectors(1000, 0), 10)
        for delay_s in (3, 10):
            time.sleep(delay_s)
            for k in (1, 10):
                results = [
                    reference.compute_recall(cluster.query_points("items", part, k), k)
                    for part, reference in zip(queries, references)
                ]
                summary = f"k={k} recalls={[round(float(result[0]), 3) for result in results]}"
                print(summary)
                if any(recall + 2 * error < MIN_RECALL for recall, error, _ in results):
                    failures.append(summary)
    return failures


run_main(main)
