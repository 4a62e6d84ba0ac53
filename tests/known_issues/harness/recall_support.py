"""Loading vectors, searching and measuring recall."""

import numpy as np

from harness.script import wait_until

MIN_RECALL = 0.95


def normalize_rows(vectors):
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def import_vectors(cluster, name, vectors, first_id=0):
    path = cluster.root / "vectors.npy"
    np.save(path, vectors.astype(np.float32))
    cluster.check_command(0, "import", name, path, f"--first-id={first_id}")
    path.unlink()


def wait_until_indexed(cluster, name, timeout_s=500):
    is_green = lambda: cluster.call(0, "GET", f"/collections/{name}")["status"] == "green"
    wait_until(is_green, timeout_s, f"status green of {name=}")


def load_collection(cluster, name, vectors, distance="Cosine"):
    config = {"size": vectors.shape[1], "distance": distance}
    cluster.create_collection(name, vectors=config, replication_factor=1)
    import_vectors(cluster, name, vectors)
    wait_until_indexed(cluster, name)


def search_ids(cluster, name, queries, k, batch_size=10, **fields):
    """Return the list of result ids of each query. `fields` are added to each search."""
    path, id_lists = f"/collections/{name}/points/query/batch?timeout=60", []
    for start in range(0, len(queries), batch_size):
        batch = queries[start : start + batch_size]
        searches = [{"query": query.tolist(), "limit": k} | fields for query in batch]
        results = cluster.call(0, "POST", path, {"searches": searches})
        id_lists += [[hit["id"] for hit in result["points"]] for result in results]
    return id_lists


def compute_recall(id_lists, expected_id_lists):
    pairs = zip(id_lists, expected_id_lists, strict=True)
    return float(
        np.mean([len(set(ids) & set(expected)) / len(expected) for ids, expected in pairs])
    )
