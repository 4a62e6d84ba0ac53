"""With a graph, a query misses its nearest passage if that is in another language.

A vector is the sum of a language's offset and a passage's content, whose variance decays over the
dimensions as in text embeddings. Each passage is stored once, and a query paraphrases one in another
language. With --control, it uses the passage's language. Further arguments that start with
--graph-threshold are passed to the node.
"""

import sys

import numpy as np

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script, wait_until

COLLECTION, MIN_RECALL = "/collections/c", 0.95
DIMENSION, LANGUAGE_COUNT, PASSAGE_COUNT, QUERY_COUNT = 128, 4, 520_000, 300
CONTENT_NORM, NOISE_NORM, VARIANCE_EXPONENT = 1.5, 0.2, 0.6


def normalize_rows(vectors):
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def generate_vectors():
    """Return the stored vectors and the queries."""
    rng = np.random.default_rng(1)

    def sample_directions(count, exponent=0):
        scales = np.arange(1, DIMENSION + 1) ** (-exponent / 2)
        return normalize_rows(rng.normal(size=(count, DIMENSION)) * scales)

    contents = CONTENT_NORM * sample_directions(PASSAGE_COUNT, VARIANCE_EXPONENT)
    offsets = sample_directions(LANGUAGE_COUNT)
    languages = rng.integers(LANGUAGE_COUNT, size=PASSAGE_COUNT)
    vectors = offsets[languages] + contents
    ids = rng.choice(PASSAGE_COUNT, QUERY_COUNT)
    query_languages = (languages[ids] + (0 if IS_CONTROL else 1)) % LANGUAGE_COUNT
    queries = offsets[query_languages] + contents[ids] + NOISE_NORM * sample_directions(QUERY_COUNT)
    return normalize_rows(vectors), normalize_rows(queries)


def find_violations():
    vectors, queries = generate_vectors()
    vectors = vectors.astype(np.float32)
    scores = -queries.astype(np.float32) @ vectors.T
    expected_ids = [np.argpartition(row, range(10))[:10].copy() for row in scores]
    options = [argument for argument in sys.argv if argument.startswith("--graph-threshold")]
    violations = []
    with Cluster(1, options=options) as cluster:
        config = {"size": DIMENSION, "distance": "Cosine"}
        cluster.create_collection("c", vectors=config, replication_factor=1)
        np.save(cluster.root / "vectors.npy", vectors)
        cluster.check_command(0, "import", "c", cluster.root / "vectors.npy", "--first-id=0")
        wait_until(lambda: cluster.call(0, "GET", COLLECTION)["status"] == "green", 200)
        for k in (1, 3, 5, 10):
            found_count = 0
            for query, ids in zip(queries, expected_ids):
                body = {"query": query.tolist(), "limit": k}
                hits = cluster.call(0, "POST", f"{COLLECTION}/points/query", body)["points"]
                found_count += len({hit["id"] for hit in hits} & set(ids[:k].tolist()))
            recall = found_count / (k * QUERY_COUNT)
            print(f"{k=} {recall=:.3f}")
            if recall < MIN_RECALL:
                violations.append(f"{k=}: {recall=:.3f} is under {MIN_RECALL}")
        metrics = cluster.send(0, "GET", "/metrics")[1].splitlines()
        print(*(line for line in metrics if line.startswith("raftvec_replica_graph_searches")))
    return violations


run_script(find_violations)
