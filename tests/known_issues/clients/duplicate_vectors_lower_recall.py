"""With 80 copies of each vector, recall at k = 30 is under 0.95.

A hit counts if it scores as well as the k-th nearest item. --control has no copies.
"""

import numpy as np
from harness import IS_CONTROL, Cluster, load_grpc_api, run_check, wait_until

COLLECTION = "/collections/passages"
ITEM_COUNT, COPY_COUNT, QUERY_COUNT, BATCH_SIZE = 160_000, 1 if IS_CONTROL else 80, 2_000, 5_000
TOPIC_COUNT, DIMENSION, K = 300, 64, 30


def find_violations() -> list[str]:
    api, generator = load_grpc_api(), np.random.default_rng(2)
    centers = generator.normal(size=(TOPIC_COUNT, DIMENSION))
    samples = generator.normal(generator.choice(centers, ITEM_COUNT // COPY_COUNT + QUERY_COUNT))
    samples = (samples / np.linalg.norm(samples, axis=1, keepdims=True)).astype("<f4")
    queries, vectors = (
        samples[:QUERY_COUNT],
        generator.permutation(np.repeat(samples[QUERY_COUNT:], COPY_COUNT, axis=0)),
    )
    with Cluster(node_count=1) as cluster:
        cluster.create_collection("passages", DIMENSION, has_tenants=False, distance="Cosine")
        for start in range(0, ITEM_COUNT, BATCH_SIZE):
            batch = {
                "ids": list(range(start, start + BATCH_SIZE)),
                "vectors": vectors[start : start + BATCH_SIZE].tolist(),
            }
            cluster.call(0, "PUT", COLLECTION + "/points?timeout=60", {"batch": batch})
        wait_until(lambda: cluster.call(0, "GET", COLLECTION)["status"] == "green", 180)
        stub, match_count = api.DataStub(cluster.open_grpc_channel(0)), 0
        for values in queries:
            query = api.Query(vector=api.Vector(values=values.tobytes()), k=K)
            hits = stub.Read(
                api.ReadRequest(target=api.Target(collection="passages"), query=query)
            ).query.hits
            min_score = np.sort(vectors @ values)[-K] - 1e-6
            match_count += sum(hit.score >= min_score for hit in hits)
        recall = match_count / (K * QUERY_COUNT)
        return [f"recall={recall:.3f}; expected at least 0.95"] if recall < 0.95 else []


run_check(find_violations)
