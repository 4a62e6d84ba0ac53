"""With default settings, rare paraphrases among 50 languages that share topics have a low recall.

It was 0.905 at k=1 (journal 2370). With --control there are four languages.
"""

import numpy as np

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script, wait_until

COLLECTION, MIN_RECALL, K = "/collections/c", 0.95, 1
DIMENSION, LANGUAGE_COUNT, PASSAGE_COUNT = 96, 4 if IS_CONTROL else 50, 600_000
POOL_SIZE, BATCH_SIZE, BATCH_COUNT = 400, 20, 400
MINORITY_SHARE = 0.05
rng = np.random.default_rng(1)


def normalize_rows(vectors):
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def sample_directions(count, exponent=0.0):
    scales = np.arange(1, DIMENSION + 1) ** (-exponent / 2)
    return normalize_rows(rng.normal(size=(count, DIMENSION)) * scales)


def generate_vectors():
    """Return the stored vectors, and POOL_SIZE ordinary queries followed by as many paraphrases."""
    contents = 1.5 * sample_directions(PASSAGE_COUNT + POOL_SIZE, 0.6)
    contents += 1.5 * sample_directions(300, 0.6)[rng.integers(300, size=len(contents))]
    contents *= 0.9
    offsets = sample_directions(LANGUAGE_COUNT)
    languages = rng.integers(LANGUAGE_COUNT, size=len(contents))
    vectors, ordinary = np.split(normalize_rows(offsets[languages] + contents), [PASSAGE_COUNT])
    ids = rng.choice(PASSAGE_COUNT, POOL_SIZE)
    other_offsets = offsets[(languages[ids] + 1) % LANGUAGE_COUNT]
    paraphrases = normalize_rows(other_offsets + contents[ids] + 0.2 * sample_directions(POOL_SIZE))
    return vectors, np.concatenate([ordinary, paraphrases])


def find_violations():
    vectors, queries = generate_vectors()
    expected_ids = [set(np.argpartition(-(vectors @ query), K)[:K].tolist()) for query in queries]
    recalls = []
    with Cluster(1) as cluster:
        config = {"size": DIMENSION, "distance": "Cosine"}
        cluster.create_collection("c", vectors=config, replication_factor=1)
        np.save(cluster.root / "vectors.npy", vectors)
        cluster.check_command(0, "import", "c", cluster.root / "vectors.npy", "--first-id=0")
        wait_until(lambda: cluster.call(0, "GET", COLLECTION)["status"] == "green", 500)
        for _ in range(BATCH_COUNT):
            is_paraphrase = rng.random(BATCH_SIZE) < MINORITY_SHARE
            indexes = rng.integers(POOL_SIZE, size=BATCH_SIZE) + POOL_SIZE * is_paraphrase
            body = {"searches": [{"query": queries[i].tolist(), "limit": K} for i in indexes]}
            results = cluster.call(0, "POST", f"{COLLECTION}/points/query/batch", body)
            recalls += [
                len({hit["id"] for hit in result["points"]} & expected_ids[index]) / K
                for index, result in zip(indexes, results)
                if index >= POOL_SIZE
            ]
    # The first half lets the audits adapt.
    recall = np.mean(recalls[len(recalls) // 2 :])
    print(f"paraphrases: {recall=:.3f}")
    return [f"paraphrases: {recall=:.3f} is under {MIN_RECALL}"] if recall < MIN_RECALL else []


run_script(find_violations)
